#include "sql/session/catalog_check.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/big_endian.h"
#include "base/future.h"
#include "kv/error_conversion.h"
#include "kv/site_calls.h"
#include "kv/write_batch.h"
#include "sql/catalog/access.h"
#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/parse/nodes.h"
#include "sql/session/session_functions.h"

namespace interlock::sql {
namespace {

enum class ReadMode { snapshot, unlocked };

// A schema change is prepared for one round trip, unless the links to its site drop messages.
constexpr Duration prepared_change_timeout = 1s;

// With `start_timer`, the error after prepared_change_timeout is query_canceled.
Task<Result<proto::OperationResult>> read_version_row(
    kv::TransactionService& transactions, ReadMode mode,
    const CatalogChecker::TimerStarter* start_timer = nullptr) {
  proto::Round round;
  round.set_commit(true);
  if (mode == ReadMode::snapshot) round.mutable_read_options()->set_is_read_only(true);
  proto::Part& part = *round.add_parts();
  part.set_site(transactions.get_home_site());
  *part.add_operations() =
      mode == ReadMode::snapshot
          ? make_get_operation(make_catalog_version_key())
          : make_unlocked_scan_operation(get_catalog_range(CatalogRowKind::catalog_version));
  const Future<Result<proto::RoundResult>> finished;
  const std::unique_ptr<kv::Transaction> transaction = transactions.begin_transaction(0);
  transaction->run_round(std::move(round), finished.get_resolver());
  std::optional<TimerQueue::Timer> timer;
  if (start_timer != nullptr) {
    timer.emplace((*start_timer)(prepared_change_timeout, [resolve = finished.get_resolver()] {
      resolve(Error(error_code::query_canceled, "a schema change is waiting for its commit"));
    }));
  }
  Result<proto::RoundResult> result = co_await finished;
  if (!result.has_value()) {
    if (timer && result.error().code == error_code::query_canceled) co_return result.error();
    // The read wrote nothing, so an unknown outcome is as retryable as an abort.
    if (!result.error().is_retryable()) result.error().code = error_code::serialization_failure;
    co_return result.error();
  }
  if (result->parts(0).has_error()) co_return kv::decode_error(result->parts(0).error());
  co_return std::move(*result->mutable_parts(0)->mutable_results(0));
}

CatalogChange decode_change(std::string_view writes) {
  CatalogChange change;
  kv::visit_writes(writes, [&](const kv::Write& write) {
    if (write.key == make_catalog_version_key()) {
      change.version = load_big_endian(write.value);
    } else {
      std::optional<std::string>& row = change.writes[std::string(write.key)];
      row =
          write.kind == kv::WriteKind::put ? std::optional(std::string(write.value)) : std::nullopt;
    }
  });
  return change;
}

// The grants of an object that `change` creates or drops do not count: its name is marked.
bool changes_privileges(const Catalog& catalog, const CatalogChange& change) {
  const auto list_access_keys = [](const Catalog& source) {
    absl::flat_hash_set<std::string> keys;
    for (OwnedObject& object : list_owned_objects(source))
      keys.insert(std::move(object.access_key));
    return keys;
  };
  const auto earlier_keys = list_access_keys(catalog);
  const auto later_keys = list_access_keys(catalog.apply_change(change));
  return std::ranges::any_of(change.writes, [&](const auto& write) {
    const std::optional<CatalogRowKind> kind = get_catalog_row_kind(write.first);
    return kind == CatalogRowKind::user ||
           (kind == CatalogRowKind::access &&
            earlier_keys.contains(write.first) == later_keys.contains(write.first));
  });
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
  Result<proto::OperationResult> row =
      co_await read_version_row(transactions_, ReadMode::snapshot, &start_timer_);
  if (!row.has_value() && row.error().code == error_code::query_canceled) {
    row.error().code = error_code::serialization_failure;
    Task<CatalogLoad> bypass = bypass_prepared_change(row.error());
    CatalogLoad marked = co_await bypass;
    if (marked.is_usable) co_return marked;
  }
  if (!row.has_value()) {
    // The site has failed, or a change is in doubt. It is the latter if the site answers without a
    // lock, and the snapshot then fails again.
    const Result<proto::OperationResult> unlocked =
        co_await read_version_row(transactions_, ReadMode::unlocked);
    if (!unlocked.has_value()) co_return CatalogLoad{.error = unlocked.error()};
    row = co_await read_version_row(transactions_, ReadMode::snapshot);
    if (!row.has_value()) check.error = std::exchange(row, unlocked).error();
  }
  if (decode_catalog(*row).get_version() != cache_.get_catalog()->get_version()) {
    const Future<CatalogLoad> loaded;
    cache_.request_load(loaded.get_resolver());
    CatalogLoad load = co_await loaded;
    // A usable catalog lacks at most a change that follows the version in `row`.
    if (!load.is_usable) co_return load;
  }
  if (!check.error) {
    marked_catalog_.reset();
    co_return check;
  }
  Task<CatalogLoad> marking = mark_in_doubt_change(std::move(*check.error));
  co_return co_await marking;
}

// The committed version is the same before and after the prepared change is read, so the marked
// catalog lacks nothing else. Otherwise the result is not usable. Nor is it for a change of
// privileges, which may have been acknowledged, and which no mark covers.
Task<CatalogLoad> CatalogChecker::bypass_prepared_change(Error error) {
  Result<proto::OperationResult> row = co_await read_version_row(transactions_, ReadMode::unlocked);
  if (!row.has_value()) co_return {};
  const std::uint64_t version = decode_catalog(*row).get_version();
  if (version != cache_.get_catalog()->get_version()) {
    const Future<CatalogLoad> loaded;
    cache_.request_load(loaded.get_resolver());
    co_await loaded;
  }
  Task<CatalogLoad> marking = mark_in_doubt_change(std::move(error));
  CatalogLoad check = co_await marking;
  if (!check.is_usable || check.marked_catalog->get_version() != version ||
      has_unmarked_privileges_)
    co_return {};
  row = co_await read_version_row(transactions_, ReadMode::unlocked);
  if (!row.has_value() || decode_catalog(*row).get_version() != version) co_return {};
  co_return check;
}

Task<CatalogLoad> CatalogChecker::mark_in_doubt_change(Error in_doubt_error) {
  proto::SiteCall call;
  call.set_site(transactions_.get_home_site());
  call.set_name(std::string(kv::site_call::read_prepared_writes));
  call.add_arguments(get_catalog_range().begin);
  call.add_arguments(get_catalog_range().end);
  const Future<Result<proto::TextTable>> answered;
  transactions_.call_site(std::move(call), answered.get_resolver());
  const Result<proto::TextTable> answer = co_await answered;
  CatalogLoad check{.error = std::move(in_doubt_error)};
  if (!answer.has_value()) co_return check;
  const CatalogChange change = decode_change(answer->rows(0).values(0));
  if (change.version == 0) co_return check;  // It has just been decided.
  const Catalog& catalog = *cache_.get_catalog();
  if (!marked_catalog_ || marked_catalog_->get_version() != catalog.get_version() ||
      marked_catalog_->get_in_doubt_version() != change.version) {
    marked_catalog_ = std::make_shared<Catalog>(catalog.mark_in_doubt(change));
    has_unmarked_privileges_ = changes_privileges(catalog, change);
  }
  check.is_usable = true;
  check.marked_catalog = marked_catalog_;
  co_return check;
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
