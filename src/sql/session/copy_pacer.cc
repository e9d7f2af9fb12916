#include "sql/session/copy_pacer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace interlock::sql {
namespace {

// The data gets one part in this many of the thread's time.
constexpr int copy_time_divisor = 8;
// Work may run ahead by this much, so that small messages share a pause.
constexpr Duration max_copy_lead = copy_time_divisor * 1ms;

}  // namespace

bool CopyPacer::must_wait(TimePoint chunk_start_time, TimePoint now) const {
  return idle_time_ > now + max_copy_lead ||
         (!waiters_.empty() && waiters_.begin()->first.first < chunk_start_time);
}

Task<> CopyPacer::wait_for_turn(TimePoint chunk_start_time, TimePoint deadline) {
  const Future<bool> turn;
  const Key key(chunk_start_time, ++wait_count_);
  waiters_.emplace(key, turn.get_resolver());
  const absl::Cleanup remove_waiter = [&] {
    waiters_.erase(key);
    schedule_turn();
  };
  schedule_turn();
  const TimerQueue::Timer timer =
      timers_.start_timer(deadline, [resolve = turn.get_resolver()] { resolve(false); });
  co_await turn;
}

void CopyPacer::record_work(TimePoint start_time, TimePoint end_time) {
  // A stall of the thread is no work.
  constexpr Duration max_copy_debt = 250ms;
  idle_time_ =
      std::min(std::max(idle_time_, start_time) + copy_time_divisor * (end_time - start_time),
               end_time + max_copy_debt);
  schedule_turn();
}

void CopyPacer::schedule_turn() {
  turn_timer_ = {};
  if (waiters_.empty()) return;
  turn_timer_ =
      timers_.start_timer(idle_time_, [resolve = waiters_.begin()->second] { resolve(true); });
}

}  // namespace interlock::sql
