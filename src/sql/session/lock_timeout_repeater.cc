#include "sql/session/lock_timeout_repeater.h"

#include "sql/session/session.h"

namespace interlock::sql {
namespace {

// The coordinator's copy of the deadline may pass first.
constexpr Duration repeat_deadline_margin = 200ms;

}  // namespace

bool LockTimeoutRepeater::should_repeat(Session& session, Error& error) {
  Scheduler& scheduler = session.get_scheduler();
  const bool is_timeout = error.code == error_code::deadlock_detected && !error.is_raised;
  if (!error.is_retryable() || (!is_timeout && !last_timeout_)) return false;
  if (session.get_engine().environment.get_time() + repeat_deadline_margin >=
      scheduler.get_deadline()) {
    if (!is_timeout) error = *last_timeout_;
    return false;
  }
  if (!is_timeout || !is_first_batch_ || !scheduler.can_repeat_after_timeout() ||
      session.get_settings().get_lock_timeout() != 0us) {
    return false;
  }
  last_timeout_ = error;
  return true;
}

}  // namespace interlock::sql
