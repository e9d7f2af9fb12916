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
#include "sql/session/session.h"
#include "sql/session/session_functions.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

constexpr Duration lease_duration = 60s;
constexpr Duration renewal_interval = 5s;
// The rest of a lease covers the longest commit, and the difference between the nodes' clocks.
constexpr Duration trusted_duration = 25s;
constexpr Duration poll_interval = 50ms;
constexpr std::size_t max_lock_count = 1000;
constexpr int max_release_attempt_count = 20;

std::string encode_lock_name(const Row& key) {
  std::string name;
  append_row(name, key);
  return name;
}

}  // namespace

class AdvisoryLease {
 public:
  using Action = AdvisoryLockRequest::Action;

  AdvisoryLease(Engine& engine, SiteId site, AdvisoryLockRequest request)
      : engine_(engine), site_(site), request_(std::move(request)) {}

  // The whole life of a lock. It tries until `deadline`, or without `should_wait` until a site
  // answers.
  static Task<> run(std::shared_ptr<AdvisoryLease> lease, bool should_wait, TimePoint deadline) {
    AdvisoryLease& self = *lease;
    bool may_hold = false;
    std::optional<bool> is_granted;
    while (true) {
      is_granted = co_await self.send_request(Action::acquire);
      may_hold = is_granted.value_or(true);
      if (is_granted == true || (is_granted && !should_wait) || self.is_released_ ||
          self.engine_.environment.get_time() >= deadline)
        break;
      co_await self.sleep_for(poll_interval);
    }
    self.is_held_ = is_granted.value_or(false);
    self.on_answer();
    while (self.is_held_ && !self.is_released_) {
      co_await self.sleep_for(is_granted ? renewal_interval : 10 * poll_interval);
      if (!self.is_released_) is_granted = co_await self.send_request(Action::renew);
      self.is_held_ = is_granted.value_or(true);
    }
    for (int count = 0; may_hold && count < max_release_attempt_count; ++count) {
      if (count > 0) co_await self.sleep_for(poll_interval);
      may_hold = !(co_await self.send_request(Action::release)).has_value();
    }
    self.has_ended = true;
    self.on_end();
  }

  bool is_valid() const {
    return is_held_ && engine_.environment.get_time() < renewal_time_ + trusted_duration;
  }

  void request_release() {
    is_released_ = true;
    if (const auto wake = std::exchange(wake_, nullptr)) wake();
  }

  std::function<void()> on_answer;
  std::function<void()> on_end = [] {};
  bool has_ended = false;

 private:
  // Returns nullopt if the outcome is unknown.
  Task<std::optional<bool>> send_request(Action action) {
    const TimePoint start_time = engine_.environment.get_time();
    request_.action = action;
    request_.current_time = to_timestamp(engine_.environment.get_wall_time());
    request_.expiry_time = request_.current_time + lease_duration / 1us;
    proto::Round round;
    round.set_commit(true);
    proto::Part& part = *round.add_parts();
    part.set_site(site_);
    *part.add_operations() = make_advisory_lock_operation(request_);
    const Future<Result<proto::RoundResult>> finished;
    const std::unique_ptr<kv::Transaction> transaction = engine_.transactions.begin_transaction(0);
    transaction->run_round(std::move(round), finished.get_resolver());
    const Result<proto::RoundResult> result = co_await finished;
    if (!result.has_value() || result->parts(0).has_error()) co_return std::nullopt;
    renewal_time_ = start_time;
    co_return result->parts(0).results(0).row_count() != 0;
  }

  // request_release() ends it early.
  Task<> sleep_for(Duration duration) {
    const Future<bool> woken;
    wake_ = [resolve = woken.get_resolver()] { resolve(true); };
    const auto timer = engine_.start_timer(duration, wake_);
    co_await woken;
  }

  Engine& engine_;
  SiteId site_;
  AdvisoryLockRequest request_;
  TimePoint renewal_time_;
  bool is_held_ = false;
  bool is_released_ = false;
  std::function<void()> wake_;
};

AdvisoryLocks::~AdvisoryLocks() {
  for (const Lock& lock : locks_) lock.lease->request_release();
}

Task<bool> AdvisoryLocks::acquire_lock(Session& session, Row key, Mode mode, bool should_wait) {
  Engine& engine = session.get_engine();
  co_await session.refresh_catalog(InDoubtChange::ignore);  // It updates the cluster version.
  refuse_if(engine.transactions.get_cluster_version() < ClusterVersion::v3,
            "an advisory lock before every node is upgraded");
  if (locks_.size() == max_lock_count)
    throw_error(error_code::program_limit_exceeded, "a session can hold at most {} advisory locks",
                max_lock_count);
  Environment& environment = session.get_environment();
  if (session_id_ == 0) session_id_ = environment.draw_random_bits();
  const std::string name = encode_lock_name(key);
  const auto site = static_cast<SiteId>(
      compute_key_site(key, Value(engine.transactions.get_site_count()).get_integer()));
  const auto lease = std::make_shared<AdvisoryLease>(
      engine, site,
      AdvisoryLockRequest{.key = make_advisory_lock_key(name),
                          .session_id = session_id_,
                          .holder_id = environment.draw_random_bits(),
                          .is_exclusive = mode.is_exclusive});
  const Duration lock_timeout = session.get_settings().get_lock_timeout();
  const Duration timeout = lock_timeout != 0s ? lock_timeout : kv::transaction_timeout;
  const Future<bool> answered;
  lease->on_answer = [resolve = answered.get_resolver()] { resolve(true); };
  std::erase_if(engine.background_tasks, [](const Task<>& task) { return task.is_done(); });
  engine.background_tasks
      .emplace_back(AdvisoryLease::run(lease, should_wait, engine.environment.get_time() + timeout))
      .start();

  absl::Cleanup abandon_lease = [&lease] { lease->request_release(); };
  co_await session.get_scheduler().wait_for_event(answered);
  if (lease->is_valid()) {
    std::move(abandon_lease).Cancel();
    locks_.push_back({name, mode, lease});
    co_return true;
  }
  if (!should_wait) co_return false;
  throw_error(error_code::deadlock_detected, "could not acquire the advisory lock within {} ms",
              to_milliseconds(timeout));
}

void AdvisoryLocks::release_lock_at(std::size_t index) {
  if (releases_.size() == max_lock_count) releases_.clear();
  releases_.push_back(locks_[index].lease);
  locks_.erase(locks_.begin() + static_cast<std::ptrdiff_t>(index));
  releases_.back()->request_release();
}

bool AdvisoryLocks::release_lock(const Row& key, Mode mode) {
  const std::string name = encode_lock_name(key);
  const auto lock = std::ranges::find_if(
      locks_, [&](const Lock& held) { return held.name == name && held.mode == mode; });
  if (lock == locks_.end()) return false;
  release_lock_at(lock - locks_.begin());
  return true;
}

void AdvisoryLocks::release_locks(bool ends_with_transaction) {
  for (std::size_t index = locks_.size(); index-- > 0;) {
    if (locks_[index].mode.ends_with_transaction == ends_with_transaction) release_lock_at(index);
  }
}

Task<> AdvisoryLocks::wait_for_releases() {
  for (const auto leases = std::exchange(releases_, {});
       const std::shared_ptr<AdvisoryLease>& lease : leases) {
    const Future<bool> ended;
    lease->on_end = [resolve = ended.get_resolver()] { resolve(true); };
    if (!lease->has_ended) co_await ended;
  }
}

bool AdvisoryLocks::has_valid_leases() const {
  return std::ranges::all_of(locks_, &AdvisoryLease::is_valid, &Lock::lease);
}

void AdvisoryLocks::check_leases() const {
  if (has_valid_leases()) return;
  Error error(error_code::lock_not_available,
              "an advisory lock of this session could not be renewed, and may have expired");
  error.hint = "Release the lock, and acquire it again.";
  throw std::move(error);
}

namespace {

Value make_void_value() { return Value(std::string()); }

AdvisoryLocks& get_locks_for_change(Session& session) {
  session.get_changes().mark_irreversible();
  return session.get_transaction().get_advisory_locks();
}

Task<Value> call_lock(AdvisoryLocks::Mode mode, bool should_wait, Session& session, Row key) {
  if (std::ranges::any_of(key, &Value::is_null)) co_return Value();
  AdvisoryLocks& locks = session.get_transaction().get_advisory_locks();
  const bool is_granted = co_await locks.acquire_lock(session, key, mode, should_wait);
  if (is_granted)
    session.get_changes().add_undo_action([&locks, key, mode] { locks.release_lock(key, mode); });
  co_return should_wait ? make_void_value() : Value(is_granted);
}

Task<Value> call_unlock(AdvisoryLocks::Mode mode, Session& session, Row key) {
  if (std::ranges::any_of(key, &Value::is_null)) co_return Value();
  AdvisoryLocks& locks = get_locks_for_change(session);
  const bool was_held = locks.release_lock(key, mode);
  if (!was_held) {
    session.send_notice(
        NoticeLevel::warning,
        Error(error_code::warning, fmt::format("you don't own a lock of type {}Lock",
                                               mode.is_exclusive ? "Exclusive" : "Share")));
  }
  Task<> release = session.get_scheduler().wait_for_task(locks.wait_for_releases());
  co_await release;
  co_return Value(was_held);
}

Task<Value> call_unlock_all(Session& session, Row) {
  AdvisoryLocks& locks = get_locks_for_change(session);
  locks.release_locks(false);
  Task<> release = session.get_scheduler().wait_for_task(locks.wait_for_releases());
  co_await release;
  co_return make_void_value();
}

std::vector<SessionFunctionDefinition> define_functions() {
  std::vector<SessionFunctionDefinition> functions = {
      {{"pg_advisory_unlock_all", {}, TypeId::text}, call_unlock_all}};
  for (const auto& types :
       {std::vector<Type>{TypeId::bigint}, std::vector<Type>(2, TypeId::integer)}) {
    for (const std::string_view suffix : {"", "_shared"}) {
      for (const std::string_view scope : {"", "_xact"}) {
        const AdvisoryLocks::Mode mode{suffix.empty(), !scope.empty()};
        functions.push_back(
            {{fmt::format("pg_advisory{}_lock{}", scope, suffix), types, TypeId::text},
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
