#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "net/event_loop.h"

namespace interlock::net {

// Handles signals for as long as it exists. It must not outlive its loop.
class SignalListener {
 public:
  // Runs `callback` on the thread of `loop`, for each of these signals.
  SignalListener(EventLoop& loop, const std::vector<int>& signal_numbers,
                 std::function<void()> callback);
  ~SignalListener();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace interlock::net
