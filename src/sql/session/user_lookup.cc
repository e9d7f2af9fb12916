#include "sql/session/user_lookup.h"

#include <optional>
#include <utility>
#include <vector>

#include "base/future.h"
#include "kv/error_conversion.h"
#include "sql/catalog/access.h"
#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

constexpr Duration read_timeout = 2s;

Task<Result<proto::RoundResult>> run_read(Engine& engine, const std::string& name,
                                          bool takes_locks) {
  kv::Round round;
  round.commit = true;
  round.lock_timeout_us = catalog_decision_timeout.count();
  kv::Part& part = round.get_part(engine.transactions.get_home_site());
  for (const std::string& key : {make_user_key(name), make_database_access_key(initial_database)}) {
    part.operations.emplace_back(takes_locks ? make_get_operation(key)
                                             : make_unlocked_scan_operation({key, key + '\0'}));
  }
  const Future<Result<proto::RoundResult>> finished;
  const std::unique_ptr<kv::Transaction> transaction = engine.transactions.begin_transaction(0);
  transaction->run_round(std::move(round), finished.get_resolver());
  const auto timer = engine.start_timer(read_timeout, [resolve = finished.get_resolver()] {
    resolve(Error(error_code::serialization_failure, "the home site did not answer"));
  });
  co_return co_await finished;
}

}  // namespace

Task<Catalog> read_login_rows(Engine& engine, std::string name) {
  Result<proto::RoundResult> result = co_await run_read(engine, name, true);
  if (!result.has_value()) result = co_await run_read(engine, name, false);
  if (!result.has_value()) throw result.error();
  if (result->parts(0).has_error()) throw kv::decode_error(result->parts(0).error());
  std::vector<KeyValue> rows;
  for (const proto::OperationResult& read : result->parts(0).results()) {
    for (KeyValue& row : decode_scanned_rows(read)) rows.push_back(std::move(row));
  }
  co_return Catalog(rows);
}

}  // namespace interlock::sql
