#include "sql/session/advisory_locks.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/future.h"
#include "sql/catalog/keys.h"
#include "sql/execute/advisory_lock.h"
#include "sql/expression/key_site.h"
#include "sql/parse/nodes.h"
#include "sql/session/advisory_lease.h"
#include "sql/session/session.h"
#include "sql/session/session_functions.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_lock_count = 1000;
// A write or a setting can move the transaction's deadline.
constexpr Duration deadline_check_interval = 1s;
// Holders that do not conflict with a request also lock the lock's row, each for one commit.
constexpr Duration min_row_lock_timeout = 100ms;

std::string encode_lock_key(DatabaseId database, const Row& key) {
  std::string name;
  append_row(name, key);
  if (database != initial_database) append_varint(name, get_database_oid(database));
  return make_advisory_lock_key(name);
}

}  // namespace

AdvisoryLocks::~AdvisoryLocks() {
  for (const Lock& lock : locks_) lock.lease->request_release();
}

Task<bool> AdvisoryLocks::acquire_lock(Session& session, Row key, Mode mode, bool should_wait) {
  Engine& engine = session.get_engine();
  if (locks_.size() >= max_lock_count)
    throw_error(error_code::program_limit_exceeded, "a session can hold at most {} advisory locks",
                max_lock_count);
  if (session_id_ == 0) session_id_ = session.get_environment().draw_random_bits();
  const auto site = static_cast<SiteId>(
      compute_key_site(key, Value(engine.transactions.get_founding_site_count()).get_integer()));
  Task<bool> acquisition = acquire_lease(session, site,
                                         {.key = encode_lock_key(session.get_database().id, key),
                                          .session_id = session_id_,
                                          .should_wait = should_wait},
                                         mode, "the advisory lock");
  co_return co_await acquisition;
}

Task<> AdvisoryLocks::acquire_table_lease(Session& session, const Table& table,
                                          bool may_pass_waiters) {
  const std::string key = make_table_lease_key(table.id);
  if (std::ranges::count(locks_, key, &Lock::key) != 0) co_return;
  Task<bool> acquisition = acquire_lease(session, session.get_engine().transactions.get_home_site(),
                                         {.key = key,
                                          .session_id = session.get_process_id(),
                                          .should_wait = true,
                                          .may_pass_waiters = may_pass_waiters},
                                         {.is_exclusive = false, .ends_with_transaction = true},
                                         fmt::format("the lock on table \"{}\"", table.name));
  co_await acquisition;
}

Task<bool> AdvisoryLocks::acquire_lease(Session& session, SiteId site, AdvisoryLockRequest request,
                                        Mode mode, std::string description) {
  Engine& engine = session.get_engine();
  request.holder_id = session.get_environment().draw_random_bits();
  request.is_exclusive = mode.is_exclusive;
  const auto lease = std::make_shared<AdvisoryLease>(engine, site, request);
  if (!locks_.empty() || session.get_scheduler().has_written()) lease->mark_session_as_holder();
  const Duration lock_timeout = session.get_settings().get_lock_timeout();
  const Duration timeout = lock_timeout != 0s ? lock_timeout : kv::transaction_timeout;
  if (request.should_wait && lock_timeout != 0s)
    lease->set_row_lock_timeout(std::max(lock_timeout, min_row_lock_timeout));
  // It runs after `answered` is destroyed, whose interrupted waiter it would otherwise resume.
  absl::Cleanup abandon_lease = [&lease] { lease->request_release(); };
  const Future<Result<bool>> answered;
  std::erase_if(engine.background_tasks, [](const Task<>& task) { return task.is_done(); });
  engine.background_tasks
      .emplace_back(AdvisoryLease::run(lease, engine.environment.get_time() + timeout,
                                       answered.get_resolver()))
      .start();

  // A request that fails or is canceled must leave the waiters, so it counts as a release.
  std::erase_if(releases_, std::mem_fn(&AdvisoryLease::has_ended));
  releases_.push_back(lease);
  const Result<bool> answer = co_await session.get_scheduler().wait_for_event(answered);
  if (lease->is_valid()) {
    std::move(abandon_lease).Cancel();
    std::erase(releases_, lease);
    locks_.push_back({request.key, mode, lease, session.get_scheduler().get_last_savepoint(),
                      acquisition_count_++});
    if (mode.ends_with_transaction) {
      lease->set_transaction_deadline(session.get_scheduler().get_deadline());
      enforce_deadline(session);
      if (deadline_error_) throw Error(*deadline_error_);
    }
    co_return true;
  }
  if (!answer.has_value()) {
    // A schema change keeps the row of a table lease locked.
    const bool is_timeout =
        request.should_wait && answer.error().code == error_code::deadlock_detected;
    throw_error(is_timeout ? error_code::deadlock_detected : error_code::serialization_failure,
                "could not acquire {} at site {}: {}", description, site, answer.error().message);
  }
  if (!request.should_wait) co_return false;
  throw_error(error_code::deadlock_detected, "could not acquire {} within {} ms", description,
              to_milliseconds(timeout));
}

// Like its row locks, a transaction's advisory locks end at its deadline, even if its client
// stalls.
void AdvisoryLocks::enforce_deadline(Session& session) {
  if (std::ranges::none_of(locks_, &Mode::ends_with_transaction, &Lock::mode)) return;
  Engine& engine = session.get_engine();
  Scheduler& scheduler = session.get_scheduler();
  const Duration remaining_time = scheduler.get_deadline() - engine.environment.get_time();
  if (remaining_time <= 0s) {
    release_locks(true);
    deadline_error_ = scheduler.make_deadline_error();
    return;
  }
  deadline_timer_ = engine.start_timer(std::min(remaining_time, deadline_check_interval),
                                       [this, &session] { enforce_deadline(session); });
}

void AdvisoryLocks::release_lock_at(std::size_t index) {
  releases_.push_back(locks_[index].lease);
  locks_.erase(locks_.begin() + static_cast<std::ptrdiff_t>(index));
  releases_.back()->request_release();
}

AdvisoryLocks::Release AdvisoryLocks::release_lock(DatabaseId database, const Row& key, Mode mode) {
  const std::string lock_key = encode_lock_key(database, key);
  for (std::size_t index = locks_.size(); index-- > 0;) {
    if (locks_[index].key != lock_key || locks_[index].mode != mode) continue;
    const bool is_valid = locks_[index].lease->is_valid();
    release_lock_at(index);
    return is_valid ? Release::released : Release::lapsed;
  }
  return Release::not_held;
}

void AdvisoryLocks::release_locks(bool ends_with_transaction) {
  for (std::size_t index = locks_.size(); index-- > 0;) {
    if (locks_[index].mode.ends_with_transaction == ends_with_transaction) release_lock_at(index);
  }
  if (!ends_with_transaction) return;
  deadline_timer_ = {};
  deadline_error_.reset();
}

void AdvisoryLocks::roll_back_to_savepoint(std::uint64_t savepoint) {
  for (std::size_t index = locks_.size(); index-- > 0;) {
    if (locks_[index].mode.ends_with_transaction && locks_[index].savepoint >= savepoint)
      release_lock_at(index);
  }
}

Task<> AdvisoryLocks::wait_for_releases(Session& session, Duration timeout) {
  const TimePoint start_time = session.get_engine().environment.get_time();
  for (const auto leases = std::exchange(releases_, {});
       const std::shared_ptr<AdvisoryLease>& lease : leases) {
    co_await lease->wait_for_release(start_time, timeout);
  }
}

bool AdvisoryLocks::holds_exclusive_lock_among(std::uint64_t count) const {
  return std::ranges::any_of(locks_, [count](const Lock& lock) {
    return lock.mode.is_exclusive && lock.acquisition_index < count;
  });
}

bool AdvisoryLocks::has_valid_leases() const {
  return !deadline_error_ && std::ranges::all_of(locks_, &AdvisoryLease::is_valid, &Lock::lease);
}

void AdvisoryLocks::prepare_commit() {
  if (deadline_error_) throw Error(*deadline_error_);
  deadline_timer_ = {};
  if (has_valid_leases()) return;
  Error error(error_code::lock_not_available,
              "an advisory lock of this session could not be renewed, and may have expired");
  error.hint = "Release the lock, and acquire it again.";
  throw std::move(error);
}

namespace {

Value make_void_result() { return Value(std::string()); }

AdvisoryLocks& get_locks_for_change(Session& session) {
  session.get_changes().mark_irreversible();
  return session.get_transaction().get_advisory_locks();
}

Task<Value> call_lock(AdvisoryLocks::Mode mode, bool should_wait, Session& session, Row key) {
  if (std::ranges::any_of(key, &Value::is_null)) co_return Value();
  AdvisoryLocks& locks = session.get_transaction().get_advisory_locks();
  const bool is_granted = co_await locks.acquire_lock(session, key, mode, should_wait);
  if (is_granted)
    session.get_changes().add_undo_action([&locks, database = session.get_database().id, key,
                                           mode] { locks.release_lock(database, key, mode); });
  co_return should_wait ? make_void_result() : Value(is_granted);
}

Task<Value> call_unlock(AdvisoryLocks::Mode mode, Session& session, Row key) {
  if (std::ranges::any_of(key, &Value::is_null)) co_return Value();
  AdvisoryLocks& locks = get_locks_for_change(session);
  const AdvisoryLocks::Release outcome = locks.release_lock(session.get_database().id, key, mode);
  if (outcome == AdvisoryLocks::Release::lapsed) {
    session.send_notice(
        NoticeLevel::warning,
        Error(error_code::warning, "the advisory lock could not be renewed, and may have expired"));
  } else if (outcome == AdvisoryLocks::Release::not_held) {
    session.send_notice(
        NoticeLevel::warning,
        Error(error_code::warning, fmt::format("you don't own a lock of type {}Lock",
                                               mode.is_exclusive ? "Exclusive" : "Share")));
  }
  Task<> release = session.get_scheduler().wait_for_task(locks.wait_for_releases(session));
  co_await release;
  co_return Value(outcome == AdvisoryLocks::Release::released);
}

Task<Value> call_unlock_all(Session& session, Row) {
  AdvisoryLocks& locks = get_locks_for_change(session);
  locks.release_locks(false);
  Task<> release = session.get_scheduler().wait_for_task(locks.wait_for_releases(session));
  co_await release;
  co_return make_void_result();
}

std::vector<SessionFunctionDefinition> define_functions() {
  std::vector<SessionFunctionDefinition> functions = {
      {{"pg_advisory_unlock_all", {}, TypeId::void_type}, call_unlock_all}};
  for (const auto& types :
       {std::vector<Type>{TypeId::bigint}, std::vector<Type>(2, TypeId::integer)}) {
    for (const std::string_view suffix : {"", "_shared"}) {
      for (const std::string_view scope : {"", "_xact"}) {
        const AdvisoryLocks::Mode mode{suffix.empty(), !scope.empty()};
        functions.push_back(
            {{fmt::format("pg_advisory{}_lock{}", scope, suffix), types, TypeId::void_type},
             std::bind_front(call_lock, mode, true)});
        functions.push_back(
            {{fmt::format("pg_try_advisory{}_lock{}", scope, suffix), types, TypeId::boolean},
             std::bind_front(call_lock, mode, false)});
      }
      functions.push_back({{fmt::format("pg_advisory_unlock{}", suffix), types, TypeId::boolean},
                           std::bind_front(call_unlock, AdvisoryLocks::Mode{suffix.empty()})});
    }
  }
  return functions;
}

}  // namespace

std::span<const SessionFunctionDefinition> get_advisory_lock_functions() {
  static const std::vector<SessionFunctionDefinition> functions = define_functions();
  return functions;
}

}  // namespace interlock::sql
