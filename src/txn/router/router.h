#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/cluster_version.h"
#include "base/task.h"
#include "kv/operation_executor.h"
#include "kv/round.h"
#include "mirror/mirror_set.h"
#include "txn/admission/gateway_admission.h"
#include "txn/router/locking_attempt.h"
#include "txn/router/round_trip_log.h"
#include "txn/router/snapshot_client.h"
#include "txn/router/statement_history.h"
#include "txn/speculation/local_copies.h"

namespace interlock::txn {

// What a router needs from its gateway. No method calls back before it returns.
class RouterEnvironment : public SnapshotClient::Environment {
 public:
  virtual ClusterVersion get_cluster_version() const = 0;
  virtual std::unique_ptr<LockingAttempt> begin_attempt(std::uint32_t session_id,
                                                        TimePoint start_time) = 0;
  virtual GatewayAdmission& get_admission() = 0;
  // Counts a client's read-only transaction that has committed without a coordinator.
  virtual void record_uncoordinated_commit() = 0;
  virtual void request_position(std::uint64_t request_number) = 0;
  // Runs `work` on a worker thread, then `on_done` on the gateway's.
  virtual void run_in_background(std::function<void()> work, std::function<void()> on_done) = 0;
  // Thread-safe. Runs `task` on the gateway's thread.
  virtual void post_task(std::function<void()> task) = 0;
};

// True if `report`, a position or a site's reply, has the catalog version of `round`.
template <typename Report>
bool has_catalog_of(const Report& report, const kv::Round& round) {
  return report.has_catalog_version() &&
         report.catalog_version() == round.catalog_version.value_or(0);
}

// What the RoutedTransactions of one gateway share: timers, read positions and statistics. Not
// thread-safe. Performs no I/O.
class Router {
 public:
  // Runs a callback at a time, unless it is destroyed or set again first.
  class Timer {
   public:
    Timer(Router& router, std::function<void()> on_due)
        : router_(router), on_due_(std::move(on_due)) {}
    Timer(const Timer&) = delete;
    Timer& operator=(const Timer&) = delete;
    ~Timer() { set_time(TimePoint::max()); }

    void set_time(TimePoint time);  // TimePoint::max() stops it.

   private:
    friend class Router;

    Router& router_;
    std::function<void()> on_due_;  // It may destroy the timer.
    std::pair<TimePoint, std::uint64_t> key_{TimePoint::max(), 0};
  };

  Router(SiteId home, const mirror::MirrorSet& mirror_set,
         kv::OperationExecutor& operation_executor, StatementHistory& statement_history,
         RouterEnvironment& router_environment)
      : home_site(home),

        mirrors(mirror_set),
        executor(operation_executor),
        history(statement_history),
        environment(router_environment),
        snapshot_client(home, router_environment) {}

  // A transaction waits this long for this node's copies, and then asks the rows' sites.
  static constexpr Duration max_local_wait = 250ms;

  // Returns a position that was requested after this call, or null after `timeout` or
  // fail_position_requests(). All callers of one turn share a request.
  Task<LocalCopies::Position> confirm_position(Duration timeout = max_local_wait) {
    has_urgent_position_waiter_ = true;
    return wait_for_position(timeout);
  }
  // Likewise, for a transaction that begins to speculate with `program_hash`. Those that usually
  // commit at other sites share one request for each tick of the leader: see journal/sql_thread.md.
  Task<LocalCopies::Position> confirm_first_position(std::uint64_t program_hash);
  void record_commit(std::uint64_t program_hash, bool is_cross_site);
  void fail_position_requests();
  const LocalCopies::Position& get_position() const { return position_; }  // The newest one.
  // For stale reads, which wait for no request. Returns the newest position, or null if that is not
  // recent. While it is called, positions are requested often enough to stay recent.
  const proto::ReadPosition* use_recent_position();
  // As mvcc::VersionView::find_timestamp_since(), for the home site and from the recent positions.
  std::optional<LogicalTime> find_home_timestamp_since(TimePoint time) const;
  // Returns once `site` has another view than `seen_view`, at `deadline`, or, if `needs_position`,
  // once there is a new position.
  Task<> wait_for_view(SiteId site, const std::shared_ptr<const mirror::SiteView>& seen_view,
                       bool needs_position, TimePoint deadline);
  void receive_position(proto::ReadPosition position);
  // The site has a new leader, so requests may have been lost.
  void resend_requests();

  // Returns the newest timestamp that every current mirror has closed, or 0 if none is current.
  LogicalTime get_initial_timestamp();

  // As in kv::TransactionService.
  std::optional<std::string> peek_mirrored_row(SiteId site, std::string_view key) const;

  // Sites keep `timestamp` readable for as long as the result exists.
  std::shared_ptr<const LogicalTime> hold_timestamp(LogicalTime timestamp);

  // Returns false once so many rounds have been answered inline that other clients need a turn.
  bool admit_inline_round();

  // Callbacks run only here, in the calls that end position requests, and in the snapshot client.
  void run_timers();
  TimePoint get_next_deadline() const;

  const SiteId home_site;

  const mirror::MirrorSet& mirrors;
  kv::OperationExecutor& executor;
  StatementHistory& history;
  RouterEnvironment& environment;
  SnapshotClient snapshot_client;
  RoundTripLog round_trip_log;
  proto::RoundResult inline_result;  // See kv::Transaction::try_inline_round().

 private:
  using Holds = std::vector<std::weak_ptr<const LogicalTime>>;

  using PositionWaiters = std::vector<std::function<void(bool is_confirmed)>>;
  struct PositionRequest {
    std::uint64_t number = 0;
    PositionWaiters waiters;
    TimePoint first_send_time;
  };

  Task<LocalCopies::Position> wait_for_position(Duration timeout);
  TimePoint get_position_request_time() const;
  void finish_position_requests(std::uint64_t last_number, bool is_confirmed);
  bool needs_sweep() const;
  void send_held_timestamps();

  absl::btree_map<std::pair<TimePoint, std::uint64_t>, Timer*> timers_;
  std::uint64_t timer_count_ = 0;
  std::size_t inline_round_count_ = 0;  // Since the last refusal.

  LocalCopies::Position position_;
  TimePoint position_request_time_;                   // Of `position_`.
  std::deque<mvcc::ClockSample> home_clock_samples_;  // Oldest first.
  std::uint64_t position_request_number_ = 0;
  TimePoint position_send_time_;
  // In flight. An answer also serves the waiters of the earlier ones.
  std::deque<PositionRequest> position_requests_;
  PositionWaiters next_position_waiters_;
  bool has_urgent_position_waiter_ = false;  // Among those.
  // By the first program of a transaction. It rises with each commit that needs another site.
  absl::flat_hash_map<std::uint64_t, int> cross_site_scores_;

  LogicalTime initial_timestamp_ = 0;
  TimePoint initial_timestamp_expiry_;

  Holds old_holds_;
  Holds new_holds_;  // Since send_held_timestamps().
  TimePoint next_hold_time_;
  TimePoint next_sweep_time_;
};

}  // namespace interlock::txn
