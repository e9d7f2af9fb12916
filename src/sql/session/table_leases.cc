#include "sql/session/table_leases.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/future.h"
#include "kv/error_conversion.h"
#include "sql/catalog/keys.h"
#include "sql/execute/advisory_lock.h"
#include "sql/execute/raw_operations.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

constexpr Duration poll_interval = 50ms;
// These apply without lock_timeout. The locks of a waiting transaction block others.
constexpr Duration timeout_without_locks = 10s;
constexpr Duration timeout_with_locks = 2s;

// Runs `round` in a transaction of its own. Throws Error.
Task<proto::RoundResult> run_probe(Session& session, kv::Round round) {
  round.commit = true;
  const Future<Result<proto::RoundResult>> finished;
  const std::unique_ptr<kv::Transaction> transaction =
      session.get_engine().transactions.begin_transaction(0);
  transaction->run_round(std::move(round), finished.get_resolver());
  Result<proto::RoundResult> result = co_await session.get_scheduler().wait_for_event(finished);
  if (!result.has_value()) {
    if (result.error().code == error_code::statement_completion_unknown)
      result.error().code = error_code::serialization_failure;
    throw Error(result.error());
  }
  for (const proto::PartResult& part : result->parts()) {
    if (part.has_error()) throw kv::decode_error(part.error());
  }
  co_return std::move(*result);
}

}  // namespace

bool uses_table_leases(Session& session) {
  return session.get_settings().is_read_only() && !session.get_scheduler().has_written();
}

Task<> acquire_table_lease(Session& session, std::shared_ptr<const Table> table,
                           bool refuses_waits) {
  if (refuses_waits) {
    // The lease's row would not do for this: its other holders lock it to renew their leases.
    kv::Round round;
    kv::Part& part = round.get_part(session.get_engine().transactions.get_home_site());
    part.operations.emplace_back(make_definition_lock_operation(table->id, true));
    co_await run_probe(session, std::move(round));
  }
  co_await session.get_transaction().get_advisory_locks().acquire_table_lease(session, *table,
                                                                              refuses_waits);
}

Task<> wait_for_table_leases(Session& session, std::vector<std::shared_ptr<const Table>> tables) {
  Engine& engine = session.get_engine();
  // The transaction has created or changed these, so it has excluded leases already.
  std::erase_if(tables, [&](const std::shared_ptr<const Table>& table) {
    const auto committed = session.get_transaction_catalog().get_cached()->find_table(table->name);
    return !committed || committed->version != table->version;
  });
  if (tables.empty()) co_return;
  kv::Round round;
  for (const SiteId site : session.get_transaction_catalog().get_site_map().get_catalog_sites()) {
    kv::Part& part = round.get_part(site);
    for (const std::shared_ptr<const Table>& table : tables) {
      part.operations.emplace_back(make_table_lease_operation(AdvisoryLockRequest::Action::inspect,
                                                              table->id, session.get_process_id()));
    }
  }
  Duration timeout = session.get_settings().get_lock_timeout();
  if (timeout == 0s)
    timeout = session.get_scheduler().has_sent_round() ? timeout_with_locks : timeout_without_locks;
  const TimePoint deadline = engine.environment.get_time() + timeout;
  while (true) {
    kv::Round reservations;
    const proto::RoundResult result = co_await run_probe(session, round);
    const Duration remaining_time = deadline - engine.environment.get_time();
    for (int site_index = 0; site_index < result.parts_size(); ++site_index) {
      kv::Part part{round.parts[site_index].site};
      for (std::size_t index = 0; const auto& inspection : result.parts(site_index).results()) {
        const Table& table = *tables[index++];
        const AdvisoryLockResult lease = decode_advisory_lock_result(inspection);
        if (lease.blocker_count == 0) continue;
        part.operations.emplace_back(make_table_lease_operation(
            AdvisoryLockRequest::Action::reserve, table.id, session.get_process_id()));
        if (remaining_time > 0s) continue;
        Error error(error_code::deadlock_detected,
                    fmt::format("lock wait timed out on table \"{}\", at site {}", table.name,
                                site_index + 1));
        error.detail = fmt::format(
            "Waited {} ms for the LOCK TABLE of a read-only transaction, in process {}.",
            to_milliseconds(timeout), lease.blocker_session_id);
        error.hint = "Retry the transaction.";
        throw std::move(error);
      }
      if (!part.operations.empty()) reservations.parts.push_back(std::move(part));
    }
    if (reservations.parts.empty()) co_return;
    // New leases must wait, or overlapping ones would keep the change out.
    co_await run_probe(session, std::move(reservations));
    co_await session.get_scheduler().sleep_for(std::min(poll_interval, remaining_time), true);
  }
}

}  // namespace interlock::sql
