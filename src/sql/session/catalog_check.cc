#include "sql/session/catalog_check.h"

#include <algorithm>
#include <cstddef>
#include <string>
#include <utility>

#include "base/future.h"
#include "kv/error_conversion.h"
#include "kv/site_calls.h"
#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/parse/nodes.h"
#include "sql/session/session_functions.h"

namespace interlock::sql {
namespace {

enum class ReadMode { snapshot, unlocked };

// Returns the result of the first of `operations`.
Task<Result<proto::OperationResult>> read_home_site(kv::TransactionService& transactions,
                                                    std::vector<proto::Operation> operations,
                                                    ReadMode mode) {
  proto::Round round;
  round.set_commit(true);
  if (mode == ReadMode::snapshot) round.mutable_read_options()->set_is_read_only(true);
  proto::Part& part = *round.add_parts();
  part.set_site(transactions.get_home_site());
  for (proto::Operation& operation : operations) *part.add_operations() = std::move(operation);
  const Future<Result<proto::RoundResult>> finished;
  const std::unique_ptr<kv::Transaction> transaction = transactions.begin_transaction(0);
  transaction->run_round(std::move(round), finished.get_resolver());
  Result<proto::RoundResult> result = co_await finished;
  if (!result.has_value()) {
    // The read wrote nothing, so an unknown outcome is as retryable as an abort.
    if (!result.error().is_retryable()) result.error().code = error_code::serialization_failure;
    co_return result.error();
  }
  if (result->parts(0).has_error()) co_return kv::decode_error(result->parts(0).error());
  co_return std::move(*result->mutable_parts(0)->mutable_results(0));
}

Task<Result<proto::OperationResult>> read_version_row(kv::TransactionService& transactions,
                                                      ReadMode mode) {
  return read_home_site(
      transactions,
      {mode == ReadMode::snapshot
           ? make_get_operation(make_catalog_version_key())
           : make_unlocked_scan_operation(get_catalog_range(CatalogRowKind::catalog_version))},
      mode);
}

bool may_name_user_object(const ProtobufCMessage& message) {
  if (message.descriptor == &pg_query__range_var__descriptor) {
    const auto& relation = reinterpret_cast<const PgQuery__RangeVar&>(message);
    return is_set(relation.schemaname) ||
           std::ranges::count(kv::get_system_views(), std::string_view(relation.relname),
                              &kv::SystemView::name) == 0;
  }
  if (message.descriptor == &pg_query__func_call__descriptor) {
    const auto& call = reinterpret_cast<const PgQuery__FuncCall&>(message);
    return call.n_funcname != 1 ||
           std::ranges::count(get_session_functions(), get_string(*call.funcname[0]),
                              &SessionFunction::name) == 0;
  }
  return message.descriptor == &pg_query__type_name__descriptor ||
         message.descriptor == &pg_query__sqlvalue_function__descriptor;
}

}  // namespace

void CatalogChecker::request_check(CatalogCache::LoadCallback on_checked) {
  queued_callbacks_.push_back(std::move(on_checked));
  if (task_ && !task_.is_done()) return;
  task_ = serve_requests();
  task_.start();
}

Task<> CatalogChecker::serve_requests() {
  while (!queued_callbacks_.empty()) {
    const std::vector<CatalogCache::LoadCallback> callbacks = std::exchange(queued_callbacks_, {});
    const CatalogLoad load = co_await check_version();
    for (const CatalogCache::LoadCallback& callback : callbacks) callback(load);
  }
}

Task<CatalogLoad> CatalogChecker::check_version() {
  CatalogLoad check{.is_usable = true};
  Result<proto::OperationResult> row = co_await read_version_row(transactions_, ReadMode::snapshot);
  if (!row.has_value()) {
    // The site has failed, or a change is in doubt. It is the latter if the site answers without a
    // lock, and the snapshot then fails again.
    const Result<proto::OperationResult> unlocked =
        co_await read_version_row(transactions_, ReadMode::unlocked);
    if (!unlocked.has_value()) co_return CatalogLoad{.error = unlocked.error()};
    row = co_await read_version_row(transactions_, ReadMode::snapshot);
    if (!row.has_value()) check.error = std::exchange(row, unlocked).error();
  }
  if (decode_catalog(*row).get_version() == cache_.get_catalog()->get_version()) co_return check;
  const Future<CatalogLoad> loaded;
  cache_.request_load(loaded.get_resolver());
  const CatalogLoad load = co_await loaded;
  // A usable catalog lacks at most a change that follows the version in `row`.
  co_return load.is_usable ? check : load;
}

Task<std::optional<Error>> find_in_doubt_name(kv::TransactionService& transactions,
                                              std::shared_ptr<const Catalog> catalog,
                                              SearchPath schemas) {
  std::vector<proto::Operation> operations;
  for (const std::string& schema : schemas) {
    if (!catalog->has_schema(schema))
      operations.push_back(make_get_operation(make_schema_key(schema)));
  }
  // Tables are stored by id, so no key tells whether an earlier schema has gained a given name.
  if (catalog->get_search_path().size() > 1) {
    using enum CatalogRowKind;
    for (const CatalogRowKind kind : {routine, sequence, table_version, type, view})
      operations.push_back(make_scan_operation(get_catalog_range(kind)));
  }
  if (operations.empty()) co_return std::nullopt;
  Task<Result<proto::OperationResult>> read =
      read_home_site(transactions, std::move(operations), ReadMode::snapshot);
  const Result<proto::OperationResult> result = co_await read;
  if (result.has_value()) co_return std::nullopt;
  co_return result.error();
}

bool may_use_catalog(const ParsedStatement& parsed) {
  constexpr std::size_t max_inspected_bytes = 1024;
  if (parsed.node->node_case != PG_QUERY__NODE__NODE_SELECT_STMT ||
      parsed.text.size() > max_inspected_bytes) {
    return true;
  }
  bool has_name = false;
  visit_messages(parsed.node->base, [&](const ProtobufCMessage& message) {
    has_name = has_name || may_name_user_object(message);
  });
  return has_name;
}

}  // namespace interlock::sql
