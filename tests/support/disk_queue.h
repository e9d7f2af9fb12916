#pragma once

#include <deque>
#include <functional>
#include <utility>

#include "base/random.h"
#include "support/event_loop.h"

namespace interlock::support {

// What an in-memory store needs from the simulated process that owns it. After a crash the process
// runs none of the tasks that it scheduled.
struct DiskEnvironment {
  ScheduleFunction schedule;
  std::function<Duration()> draw_latency;
  Random& random;
};

// Completes disk operations in order, in groups that share one latency.
class DiskQueue {
 public:
  explicit DiskQueue(const DiskEnvironment& environment) : environment_(environment) {}

  // `change` modifies the durable state. Either function may be null.
  void add_operation(std::function<void()> change, std::function<void()> on_done) {
    operations_.push_back({std::move(change), std::move(on_done)});
    if (operations_.size() == 1) start_group();
  }

  bool is_empty() const { return operations_.empty(); }
  Duration get_last_latency() const { return last_latency_; }

  // Keeps a random prefix of the unfinished changes, as a power loss does.
  void simulate_crash() {
    operations_.resize(environment_.random.draw_below(operations_.size() + 1));
    for (const Operation& operation : std::exchange(operations_, {})) {
      if (operation.change) operation.change();
    }
  }

 private:
  struct Operation {
    std::function<void()> change;
    std::function<void()> on_done;
  };

  void start_group() {
    last_latency_ = environment_.draw_latency();
    environment_.schedule(last_latency_, [this, count = operations_.size()] {
      for (std::size_t index = 0; index < count; ++index) {
        Operation operation = std::move(operations_.front());
        operations_.pop_front();
        if (operation.change) operation.change();
        if (operation.on_done) environment_.schedule(Duration(0), std::move(operation.on_done));
      }
      if (!operations_.empty()) start_group();
    });
  }

  const DiskEnvironment& environment_;
  std::deque<Operation> operations_;
  Duration last_latency_{};
};

}  // namespace interlock::support
