#include "net/event_loop.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>
#include <utility>

#include "base/error.h"

namespace interlock::net {
namespace {

// Unlike CLOCK_MONOTONIC, it counts a suspension of the machine, so no lease outlasts one.
constexpr clockid_t clock_id = CLOCK_BOOTTIME;

// These bound a turn, so that a stream of events cannot starve timers and writes.
constexpr std::size_t max_descriptors_per_turn = 256;
constexpr std::size_t max_callbacks_per_turn = 256;  // Those posted before the turn all run.
constexpr Duration max_wait = 1s;
// An alarm that is too early is left alone if it is at least this far away. A gateway's deadline
// moves with each request, and an occasional empty turn costs less than a system call for each.
constexpr Duration min_stale_alarm_delay = 80ms;

int check_system_call(int result, const char* name) {
  if (result >= 0) return result;
  throw_error(error_code::io_error, "{} failed: {}", name, std::system_category().message(errno));
}

Descriptor create_poll_set() {
  return Descriptor(check_system_call(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1"));
}

void update_poll_set(const Descriptor& poll_set, int operation, int descriptor,
                     std::uint32_t events, EventLoop::Watcher* watcher = nullptr) {
  epoll_event event{.events = events, .data = {.ptr = watcher}};
  check_system_call(::epoll_ctl(poll_set.get(), operation, descriptor, &event), "epoll_ctl");
}

}  // namespace

TimePoint read_clock() {
  timespec time{};
  ::clock_gettime(clock_id, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000));
}

WallTime read_wall_clock() {
  return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

EventLoop::Watcher::~Watcher() {
  set_interest(false, false);
  for (epoll_event& event : loop_.ready_events_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

// A descriptor without interest is in no set, which would report its hangup in every turn.
void EventLoop::Watcher::set_interest(bool reads, bool writes, Urgency urgency) {
  const std::uint32_t events = (reads ? EPOLLIN : 0U) | (writes ? EPOLLOUT : 0U);
  if (events == events_ && urgency == urgency_) return;
  if (events_ != 0) {
    update_poll_set(loop_.get_poll_set(urgency_), EPOLL_CTL_DEL, descriptor_, 0);
    loop_.next_tick_watcher_count_ -= urgency_ == Urgency::next_tick ? 1 : 0;
    loop_.next_turn_watcher_count_ -= urgency_ == Urgency::next_turn ? 1 : 0;
    events_ = 0;
  }
  if (events == 0) return;
  update_poll_set(loop_.get_poll_set(urgency), EPOLL_CTL_ADD, descriptor_, events, this);
  loop_.next_tick_watcher_count_ += urgency == Urgency::next_tick ? 1 : 0;
  loop_.next_turn_watcher_count_ += urgency == Urgency::next_turn ? 1 : 0;
  events_ = events;
  urgency_ = urgency;
}

EventLoop::Timer::Timer(EventLoop& loop, Duration delay, std::function<void()> callback)
    : loop_(loop),
      callback_(std::move(callback)),
      entry_(loop.timers_.emplace(read_clock() + delay, this)) {}

EventLoop::Timer::~Timer() {
  if (entry_) loop_.timers_.erase(*entry_);
}

EventLoop::EventLoop()
    : immediate_set_(create_poll_set()),
      next_tick_set_(create_poll_set()),
      next_turn_set_(create_poll_set()),
      wake_event_(check_system_call(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      alarm_(check_system_call(::timerfd_create(clock_id, TFD_CLOEXEC), "timerfd_create")) {
  // These are edge-triggered, so they need not be read.
  update_poll_set(immediate_set_, EPOLL_CTL_ADD, wake_event_.get(), EPOLLIN | EPOLLET);
  update_poll_set(immediate_set_, EPOLL_CTL_ADD, alarm_.get(), EPOLLIN | EPOLLET);
  update_poll_set(immediate_set_, EPOLL_CTL_ADD, next_tick_set_.get(), 0);
}

// Callbacks own watchers and timers, which use the other members.
EventLoop::~EventLoop() {
  deferred_.clear();
  std::exchange(posted_callbacks_, {}).clear();
}

void EventLoop::run(const std::function<TimePoint()>& finish_turn) {
  TimePoint deadline = TimePoint::min();
  do {
    wait_for_events(timers_.empty() ? deadline : std::min(deadline, timers_.begin()->first));
    run_posted_callbacks();
    run_due_timers();
    deadline = finish_turn();
    run_deferred_callbacks();
    delay_meter_.record_turn(turn_start_time_, read_clock(),
                             !std::exchange(has_remaining_events_, false));
  } while (!is_stopped_.exchange(false));
}

void EventLoop::stop() {
  is_stopped_ = true;
  post([] {});
}

void EventLoop::post_with(Urgency urgency, std::function<void()> callback) {
  {
    const std::lock_guard lock(mutex_);
    posted_callbacks_.push_back(std::move(callback));
    has_posted_next_tick_callback_ |= urgency == Urgency::next_tick;
    if (!waking_urgency_ || urgency > *waking_urgency_) return;
    waking_urgency_.reset();
  }
  ::eventfd_write(wake_event_.get(), 1);
}

const Descriptor& EventLoop::get_poll_set(Urgency urgency) const {
  if (urgency == Urgency::immediate) return immediate_set_;
  return urgency == Urgency::next_tick ? next_tick_set_ : next_turn_set_;
}

void EventLoop::wait_for_events(TimePoint deadline) {
  const TimePoint now = read_clock();
  // Waiting for a tick costs an empty turn if no further event comes, so a single one does not.
  if (std::exchange(has_next_tick_event_, false) &&
      turn_start_time_ - std::exchange(last_next_tick_event_time_, turn_start_time_) <
          2 * tick_interval_) {
    awaited_tick_ = find_next_multiple(turn_start_time_, tick_interval_);
  }
  awaited_tick_ = std::min(awaited_tick_, now + tick_interval_);  // The interval may have shrunk.
  const bool awaits_tick = now < awaited_tick_;
  if (awaits_tick) deadline = std::min(deadline, awaited_tick_);
  bool is_blocking = deadline > now;
  if (is_blocking) {
    const std::lock_guard lock(mutex_);
    is_blocking = posted_callbacks_.empty();
    if (is_blocking) waking_urgency_ = awaits_tick ? Urgency::immediate : Urgency::next_tick;
  }
  if (is_blocking) {
    set_alarm(deadline, now);
    if (std::exchange(is_next_tick_set_nested_, !awaits_tick) == awaits_tick) {
      update_poll_set(immediate_set_, EPOLL_CTL_MOD, next_tick_set_.get(),
                      awaits_tick ? 0U : EPOLLIN);
    }
  }
  turn_start_time_ = now;
  handle_ready_descriptors(Urgency::immediate, is_blocking ? -1 : 0);
  if (next_tick_watcher_count_ > 0)
    has_next_tick_event_ = handle_ready_descriptors(Urgency::next_tick, 0) > 0;
  if (next_turn_watcher_count_ > 0) handle_ready_descriptors(Urgency::next_turn, 0);
}

void EventLoop::set_alarm(TimePoint deadline, TimePoint now) {
  deadline = std::min(deadline, now + max_wait);  // TimePoint::max() overflows in nanoseconds.
  if (alarm_time_ == deadline ||
      (alarm_time_ < deadline && alarm_time_ >= now + min_stale_alarm_delay)) {
    return;
  }
  alarm_time_ = deadline;
  const std::chrono::nanoseconds time = deadline - now;
  const itimerspec alarm{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  check_system_call(::timerfd_settime(alarm_.get(), 0, &alarm, nullptr), "timerfd_settime");
}

int EventLoop::handle_ready_descriptors(Urgency urgency, int timeout_ms) {
  std::array<epoll_event, max_descriptors_per_turn> events;
  int count = ::epoll_wait(get_poll_set(urgency).get(), events.data(), events.size(), timeout_ms);
  count = count < 0 && errno == EINTR ? 0 : check_system_call(count, "epoll_wait");
  if (timeout_ms != 0) {
    turn_start_time_ = read_clock();
    const std::lock_guard lock(mutex_);
    waking_urgency_.reset();
  }
  ready_events_ = std::span(events).first(count);
  for (const epoll_event& event : ready_events_) {
    const auto* watcher = static_cast<const Watcher*>(event.data.ptr);
    if (watcher == nullptr) continue;
    const Watcher::Handler handler = watcher->handler_;
    handler((event.events & ~EPOLLOUT) != 0, (event.events & ~EPOLLIN) != 0);
  }
  ready_events_ = {};
  has_remaining_events_ |= std::cmp_equal(count, events.size());
  return count;
}

void EventLoop::run_posted_callbacks() {
  for (std::size_t callback_count = 0;;) {
    {
      const std::lock_guard lock(mutex_);
      if (posted_callbacks_.empty()) return;
      if (callback_count >= max_callbacks_per_turn) break;
      running_callbacks_.swap(posted_callbacks_);
      has_next_tick_event_ |= std::exchange(has_posted_next_tick_callback_, false);
    }
    callback_count += running_callbacks_.size();
    for (std::function<void()>& callback : running_callbacks_) std::exchange(callback, nullptr)();
    running_callbacks_.clear();
  }
  has_remaining_events_ = true;
}

void EventLoop::run_due_timers() {
  while (!timers_.empty() && timers_.begin()->first <= read_clock()) {
    Timer& timer = *timers_.extract(timers_.begin()).mapped();
    timer.entry_.reset();
    std::exchange(timer.callback_, nullptr)();
  }
}

void EventLoop::run_deferred_callbacks() {
  // A callback may defer another, which invalidates iterators.
  for (std::size_t index = 0; index < deferred_.size(); ++index) {
    const std::function<void()> callback = std::move(deferred_[index]);
    callback();
  }
  deferred_.clear();
}

}  // namespace interlock::net
