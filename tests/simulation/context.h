#pragma once

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <cmath>
#include <coroutine>
#include <cstdint>
#include <initializer_list>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>
#include <utility>

#include "base/ids.h"
#include "base/random.h"
#include "support/event_loop.h"

namespace interlock::simulation {

// A broken promise. Its message starts with the name of the check.
struct Violation : std::runtime_error {
  template <typename... Arguments>
  explicit Violation(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

enum class TraceLevel { none, events, messages };

// Counts of what happened, by name. They show which paths a set of seeds has exercised.
using Statistics = std::map<std::string, std::uint64_t, std::less<>>;

// Runs the work of the gateways, which a node does on its SQL threads. A benchmark overrides it.
class GatewayMeter {
 public:
  virtual ~GatewayMeter() = default;
  virtual void measure_work(absl::FunctionRef<void()> work) { work(); }
  // For the simulated sockets and queues that a gateway calls.
  virtual void exclude_work(absl::FunctionRef<void()> work) { work(); }
};

// What every part of one run shares.
struct Context {
  Context(std::uint64_t seed, TraceLevel level) : random(seed), trace_level(level) {}

  TimePoint get_time() const { return loop.get_time(); }

  Duration draw_duration(Duration low, Duration high) {
    return support::draw_duration(random, low, high);
  }
  Duration draw_exponential(Duration mean) {
    return from_milliseconds(-to_milliseconds(mean) * std::log(1 - random.draw_uniform()));
  }

  // Returns an awaitable that resumes after `duration`.
  auto sleep_for(Duration duration) {
    struct Awaiter : std::suspend_always {
      void await_suspend(std::coroutine_handle<> handle) const {
        loop.schedule_task(delay, handle);
      }
      support::EventLoop& loop;
      Duration delay;
    };
    return Awaiter{{}, loop, duration};
  }

  template <typename... Arguments>
  void trace_event(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (trace_level == TraceLevel::none) return;
    fmt::print("{:10.3f} {}\n", to_milliseconds(get_time().time_since_epoch()),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  support::EventLoop loop;
  Random random;
  const TraceLevel trace_level;
  Statistics statistics;
  std::shared_ptr<GatewayMeter> gateway_meter = std::make_shared<GatewayMeter>();
  bool checks_replica_invariants = true;  // If Scenario::checks_invariants.
};

template <typename T>
T draw_choice(Random& random, std::initializer_list<T> choices) {
  return choices.begin()[random.draw_below(choices.size())];
}

}  // namespace interlock::simulation

template <>
struct fmt::formatter<interlock::NodeAddress> : fmt::formatter<std::string> {
  auto format(interlock::NodeAddress address, fmt::format_context& context) const {
    return fmt::format_to(context.out(), "node {}.{}", address.site, address.node);
  }
};
