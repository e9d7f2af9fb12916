#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/error.h"
#include "base/ids.h"
#include "base/task.h"
#include "base/time.h"
#include "kv/round.h"
#include "sql/execute/advisory_lock.h"

namespace interlock::sql {

struct Engine;

// One acquisition of an advisory lock. Its task belongs to the engine, and so outlives the session.
class AdvisoryLease {
 public:
  // It receives false if another session has the lock, and an Error if the site gave no answer.
  using AnswerCallback = std::function<void(Result<bool>)>;

  AdvisoryLease(Engine& engine, SiteId site, AdvisoryLockRequest request)
      : engine_(engine), site_(site), request_(std::move(request)) {}

  // Tries to acquire the lock until `deadline`, renews it until request_release(), and releases it.
  static Task<> run(std::shared_ptr<AdvisoryLease> lease, TimePoint deadline,
                    AnswerCallback on_answer);

  // The session holds other locks, so its position in the queue may close a cycle.
  void mark_session_as_holder() { is_session_holder_ = true; }
  // The timeout of an acquisition's wait for the lock's row, in place of the site's. 0 is that.
  void set_row_lock_timeout(Duration timeout) { row_lock_timeout_ = timeout; }
  bool is_valid() const;
  void request_release();
  void set_transaction_deadline(TimePoint deadline) { transaction_deadline_ = deadline; }
  // Returns once the site has confirmed the release, or `timeout` after the earlier of `start_time`
  // and the transaction's deadline. One caller at a time.
  Task<> wait_for_release(TimePoint start_time, Duration timeout);
  bool has_ended() const { return has_ended_; }

 private:
  using Action = AdvisoryLockRequest::Action;

  Task<Result<bool>> acquire_lock(TimePoint deadline);
  Task<Result<AdvisoryLockResult>> send_request(Action action);
  // The lock's site coordinates the first, and the home site the second.
  Task<Result<proto::OperationResult>> run_at_lock_site(kv::Part part);
  Task<Result<proto::OperationResult>> run_transaction(kv::Part part);
  Task<> sleep_for(Duration duration);  // request_release() ends it early.
  TimePoint get_time() const;

  Engine& engine_;
  SiteId site_;
  AdvisoryLockRequest request_;
  Duration row_lock_timeout_{};
  TimePoint renewal_time_;
  WallTime renewal_wall_time_;  // The monotonic clock stops while the machine is suspended.
  TimePoint transaction_deadline_ = TimePoint::max();
  bool may_be_listed_ = false;  // In the lock's row, as a holder or a waiter.
  bool is_session_holder_ = false;
  bool is_held_ = false;
  bool is_released_ = false;
  bool has_ended_ = false;
  std::function<void()> wake_;
  std::function<void()> on_end_;
};

}  // namespace interlock::sql
