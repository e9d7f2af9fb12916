#include "support/event_loop.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

namespace interlock::support {
namespace {

constexpr auto is_later = [](const auto& left, const auto& right) {
  return std::tie(left.time, left.sequence_number) > std::tie(right.time, right.sequence_number);
};

}  // namespace

void EventLoop::schedule_task(Duration delay, std::function<void()> task) {
  heap_.push_back({now_ + std::max(delay, Duration(0)), next_sequence_number_++, std::move(task)});
  std::push_heap(heap_.begin(), heap_.end(), is_later);
}

bool EventLoop::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  while (!is_done()) {
    if (heap_.empty() || heap_.front().time > deadline) {
      now_ = deadline;
      return false;
    }
    std::pop_heap(heap_.begin(), heap_.end(), is_later);
    const Event event = std::move(heap_.back());
    heap_.pop_back();
    now_ = event.time;
    event.task();
  }
  return true;
}

void EventLoop::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

Duration draw_duration(Random& random, Duration low, Duration high) {
  const double ratio = to_milliseconds(high) / to_milliseconds(low);
  return from_milliseconds(to_milliseconds(low) * std::pow(ratio, random.draw_uniform()));
}

}  // namespace interlock::support
