#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "base/time.h"

namespace interlock::txn {

// A site is overloaded once events wait this long for one of its threads.
inline constexpr Duration target_queue_delay = 20ms;
inline constexpr Duration admission_interval = 50ms;

Error make_overload_error(SiteId site);

// Limits the running transactions that use a resource, while that has a standing queue. The others
// wait, oldest first, except that the backlog of a spike that has ended delays no later arrival.
// See docs/overload.md. Not thread-safe. Reads no clock.
class AdmissionQueue {
 public:
  // The start of the transaction's first attempt, and an id.
  using Key = std::pair<TimePoint, std::uint64_t>;

  // This many always run, so a machine that is slow for another reason keeps its throughput.
  static constexpr std::size_t min_limit = 32;

  explicit AdmissionQueue(Duration target_delay) : target_delay_(target_delay) {}

  // Call it every admission_interval while is_limited(), and otherwise before has_room(). Further
  // calls do nothing.
  void update_limit(Duration queue_delay, TimePoint now) {
    if (now >= next_update_time_) adjust_limit(queue_delay, now);
  }
  bool is_limited() const { return limit_.has_value(); }
  TimePoint get_next_update_time() const { return next_update_time_; }

  // True if a new transaction may start without waiting.
  bool has_room() const { return !limit_ || (waiters_.empty() && has_free_slot()); }
  void record_start() {
    ++running_count_;
    ++started_count_;
  }
  void record_end() {
    --running_count_;
    has_ended_transaction_ = true;
  }

  // A running transaction was aborted by a lock timeout or a failed validation.
  void record_conflict() { ++conflict_count_; }

  // The waiter is refused at `refusal_time`, or earlier if it is unlikely to start by then.
  void add_waiter(Key key, TimePoint now, TimePoint refusal_time);
  void remove_waiter(Key key) { waiters_.erase(key); }
  bool can_start_waiter() const { return !waiters_.empty() && (!limit_ || has_free_slot()); }
  // Requires can_start_waiter(). Removes the waiter that is to start, and returns its id.
  std::uint64_t take_next_waiter();
  // Removes the waiters that must be refused, and returns their ids.
  std::vector<std::uint64_t> take_refused_waiters(TimePoint now);

  std::size_t get_running_count() const { return running_count_; }
  std::size_t get_waiting_count() const { return waiters_.size(); }

 private:
  struct Waiter {
    TimePoint arrival_time;
    TimePoint refusal_time;
  };

  bool has_free_slot() const { return static_cast<double>(running_count_) + 1 <= *limit_; }
  Duration compute_target_delay() const;
  void update_drain(TimePoint now);
  void adjust_limit(Duration queue_delay, TimePoint now);

  Duration target_delay_;
  std::optional<double> limit_;
  std::size_t running_count_ = 0;
  absl::btree_map<Key, Waiter> waiters_;

  TimePoint last_update_time_;
  TimePoint next_update_time_;
  TimePoint next_refusal_time_;
  TimePoint limit_start_time_;
  TimePoint last_delayed_time_;            // Of an update with more than the target delay.
  TimePoint last_needed_time_;             // Of an update with such a delay, or with waiters.
  std::size_t started_count_ = 0;          // Since the last update.
  bool has_ended_transaction_ = false;     // Likewise.
  std::size_t conflict_count_ = 0;         // Likewise.
  std::size_t earlier_waiting_count_ = 0;  // At the last update.
  // Set while the queue shrinks steadily. Transactions that began before it use the spare capacity.
  std::optional<TimePoint> drain_start_time_;
  // These decay by conflict_count_decay at each update.
  double recent_conflict_count_ = 0;
  double recent_start_count_ = 0;
  double recent_drained_count_ = 0;  // The fall of the number of waiters, refusals excepted.
  double start_rate_ = 0;            // Per second, while there is a limit.
};

}  // namespace interlock::txn
