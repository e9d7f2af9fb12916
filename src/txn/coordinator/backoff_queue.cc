#include "txn/coordinator/backoff_queue.h"

#include <algorithm>

namespace interlock::txn {
namespace {

constexpr Duration max_serial_interval = 50ms;

}  // namespace

void BackoffQueue::add_retry(TransactionId id, TimePoint first_start_time, Backoff backoff,
                             TimePoint now) {
  first_start_times_.emplace(Key(now + backoff.delay, id), first_start_time);
  if (backoff.is_serial) serial_end_times_.emplace(Key(first_start_time, id), now + backoff.delay);
}

std::optional<TransactionId> BackoffQueue::take_due_retry(TimePoint now) {
  if (!serial_end_times_.empty() && now >= next_serial_time_) {
    const auto [key, end_time] = *serial_end_times_.begin();
    serial_end_times_.erase(serial_end_times_.begin());
    first_start_times_.erase({end_time, key.second});
    next_serial_time_ = now + max_serial_interval;
    return running_serial_id_ = key.second;
  }
  if (first_start_times_.empty() || now < first_start_times_.begin()->first.first) {
    return std::nullopt;
  }
  const auto [key, first_start_time] = *first_start_times_.begin();
  first_start_times_.erase(first_start_times_.begin());
  serial_end_times_.erase({first_start_time, key.second});
  return key.second;
}

TimePoint BackoffQueue::get_next_deadline() const {
  if (first_start_times_.empty()) return TimePoint::max();
  const TimePoint end_time = first_start_times_.begin()->first.first;
  return serial_end_times_.empty() ? end_time : std::min(end_time, next_serial_time_);
}

}  // namespace interlock::txn
