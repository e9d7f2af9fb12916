#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <new>
#include <type_traits>
#include <vector>

#include "base/time.h"

namespace interlock::tuning {

// Runs callbacks in virtual time. It is a calendar queue with a resolution of one tick: callbacks
// that are due in the same tick run in the order of scheduling.
class EventQueue {
 public:
  static constexpr Duration tick = 250us;

  TimePoint get_time() const { return TimePoint(tick * current_tick_); }

  // `callback` must be small and trivially copyable, so that scheduling does not allocate.
  template <typename Callback>
  void schedule_callback(Duration delay, Callback callback) {
    static_assert(sizeof(Callback) <= sizeof(Event::storage));
    static_assert(std::is_trivially_copyable_v<Callback>);
    const std::int64_t due_tick = current_tick_ + std::max(0us, delay + tick / 2) / tick;
    Event& event = buckets_[due_tick % bucket_count].emplace_back();
    event.due_tick = due_tick;
    event.invoke = [](void* storage) { (*std::launder(static_cast<Callback*>(storage)))(); };
    new (event.storage) Callback(callback);
  }

  void run_until(TimePoint end) {
    for (; get_time() < end; ++current_tick_) {
      std::vector<Event>& bucket = buckets_[current_tick_ % bucket_count];
      std::size_t kept_count = 0;
      for (std::size_t index = 0; index < bucket.size(); ++index) {  // Callbacks may append.
        Event event = bucket[index];
        if (event.due_tick == current_tick_) {
          event.invoke(event.storage);
        } else {
          bucket[kept_count++] = event;
        }
      }
      bucket.resize(kept_count);
    }
  }

 private:
  static constexpr std::int64_t bucket_count = 1024;

  struct Event {
    std::int64_t due_tick;
    void (*invoke)(void*);
    alignas(8) std::byte storage[32];
  };

  std::vector<std::vector<Event>> buckets_{bucket_count};
  std::int64_t current_tick_ = 0;
};

}  // namespace interlock::tuning
