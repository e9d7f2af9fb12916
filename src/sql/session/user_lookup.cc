#include "sql/session/user_lookup.h"

#include <optional>
#include <utility>

#include "kv/error_conversion.h"
#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/session/future.h"

namespace interlock::sql {
namespace {

constexpr Duration read_timeout = 2s;

// Runs `operation`, or an empty round if it is null, at the home site.
Task<Result<proto::RoundResult>> run_read(Engine& engine, const proto::Operation* operation) {
  proto::Round round;
  round.set_commit(true);
  round.set_lock_timeout_us(catalog_lock_timeout.count());
  if (operation != nullptr) {
    proto::Part& part = *round.add_parts();
    part.set_site(engine.transactions.get_home_site());
    *part.add_operations() = *operation;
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

Task<std::shared_ptr<const User>> read_current_user(Engine& engine, std::string name) {
  const std::string key = make_user_key(name);
  proto::Operation operation = make_get_operation(key);
  Result<proto::RoundResult> result = co_await run_read(engine, &operation);
  if (!result.has_value()) {
    operation = make_unlocked_scan_operation({key, key + '\0'});
    result = co_await run_read(engine, &operation);
  }
  if (!result.has_value()) throw result.error();
  if (result->parts(0).has_error()) throw kv::decode_error(result->parts(0).error());
  co_return decode_catalog(result->parts(0).results(0)).find_user(name);
}

}  // namespace interlock::sql
