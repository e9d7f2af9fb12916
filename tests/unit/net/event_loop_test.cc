#include "net/event_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <array>
#include <optional>
#include <thread>
#include <vector>

namespace interlock::net {
namespace {

// Counts the events of one urgency, which another thread raises through a descriptor or by posting.
class EventLoopTest : public testing::TestWithParam<bool> {
 protected:
  // Raises `event_count` events, 1 ms apart. Returns the number of turns until all are handled.
  int count_turns(Urgency urgency, int event_count) {
    const Descriptor counter(::eventfd(0, EFD_NONBLOCK));
    eventfd_t handled_count = 0;
    EventLoop::Watcher watcher(loop, counter.get(), [&](bool, bool) {
      eventfd_t count = 0;
      ::eventfd_read(counter.get(), &count);
      handled_count += count;
    });
    watcher.set_interest(true, false, urgency);
    const std::jthread source([&, is_posted = GetParam()] {
      for (int index = 0; index < event_count; ++index) {
        std::this_thread::sleep_for(1ms);
        if (is_posted) {
          loop.post_with(urgency, [&] { ++handled_count; });
        } else {
          ::eventfd_write(counter.get(), 1);
        }
      }
    });
    int turn_count = 0;
    const TimePoint start_time = read_clock();
    loop.run([&] {
      ++turn_count;
      if (std::cmp_equal(handled_count, event_count)) loop.stop();
      return TimePoint::max();
    });
    duration = read_clock() - start_time;
    return turn_count;
  }

  EventLoop loop;
  Duration duration{};
};

INSTANTIATE_TEST_SUITE_P(, EventLoopTest, testing::Bool());

TEST_P(EventLoopTest, FrequentEventsShareTheTurnsOfTicks) {
  constexpr Duration interval = 100ms;
  loop.set_tick_interval(interval);
  const int turn_count = count_turns(Urgency::next_tick, 300);
  // After a tick without an event, two events can each have a turn.
  EXPECT_LE(turn_count, 3 * (duration / interval + 2));
}

TEST_P(EventLoopTest, ImmediateEventsDoNotWaitForTicks) {
  loop.set_tick_interval(1h);
  const int turn_count = count_turns(Urgency::immediate, 300);
  EXPECT_GT(turn_count, duration / 1s + 3);  // A loop also has a turn each second.
}

TEST_P(EventLoopTest, NextTurnEventsWakeNoThread) {
  const int turn_count = count_turns(Urgency::next_turn, 100);
  EXPECT_LE(turn_count, duration / 1s + 3);
}

TEST_F(EventLoopTest, HandlerMayDestroyAnotherReadyWatcher) {
  const std::array descriptors{Descriptor(::eventfd(1, 0)), Descriptor(::eventfd(1, 0))};
  std::array<std::optional<EventLoop::Watcher>, 2> watchers;
  int call_count = 0;
  for (std::size_t index = 0; index < watchers.size(); ++index) {
    watchers[index]
        .emplace(loop, descriptors[index].get(),
                 [&](bool, bool) {
                   ++call_count;
                   for (auto& watcher : watchers) watcher.reset();
                 })
        .set_interest(true, false);
  }
  loop.stop();
  loop.run([] { return TimePoint::max(); });
  EXPECT_EQ(call_count, 1);
}

TEST_F(EventLoopTest, TimersRunInOrderUnlessDestroyed) {
  std::vector<int> calls;
  const EventLoop::Timer first(loop, 1ms, [&] { calls.push_back(1); });
  std::optional<EventLoop::Timer> second(std::in_place, loop, 2ms, [&] { calls.push_back(2); });
  const EventLoop::Timer third(loop, 3ms, [&] {
    calls.push_back(3);
    loop.stop();
  });
  second.reset();
  loop.run([] { return TimePoint::max(); });
  EXPECT_EQ(calls, (std::vector{1, 3}));
}

}  // namespace
}  // namespace interlock::net
