#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <utility>

#include "base/time.h"

namespace interlock::sql {

// Callbacks ordered by deadline. Not thread-safe. Must outlive its timers.
class TimerQueue {
  using Key = std::pair<TimePoint, std::uint64_t>;

 public:
  // Destroying or overwriting a timer cancels it.
  class Timer {
   public:
    Timer() = default;
    Timer(TimerQueue& queue, Key key) : queue_(&queue), key_(std::move(key)) {}
    Timer(Timer&& other) noexcept
        : queue_(std::exchange(other.queue_, nullptr)), key_(std::move(other.key_)) {}
    Timer& operator=(Timer other) noexcept {
      std::swap(queue_, other.queue_);
      std::swap(key_, other.key_);
      return *this;
    }
    ~Timer() {
      if (queue_ != nullptr) queue_->callbacks_.erase(key_);
    }

   private:
    TimerQueue* queue_ = nullptr;
    Key key_;
  };

  [[nodiscard]] Timer start_timer(TimePoint deadline, std::function<void()> callback) {
    const Key key(deadline, ++timer_count_);
    callbacks_.emplace(key, std::move(callback));
    return {*this, key};
  }

  TimePoint get_next_deadline() const {
    return callbacks_.empty() ? TimePoint::max() : callbacks_.begin()->first.first;
  }

  // A callback may start and cancel timers.
  void run_timers(TimePoint now) {
    while (get_next_deadline() <= now) {
      const std::function<void()> callback = std::move(callbacks_.begin()->second);
      callbacks_.erase(callbacks_.begin());
      callback();
    }
  }

 private:
  absl::btree_map<Key, std::function<void()>> callbacks_;
  std::uint64_t timer_count_ = 0;
};

}  // namespace interlock::sql
