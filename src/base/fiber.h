#pragma once

#include <functional>
#include <memory>

namespace interlock {

// A function with its own stack, which it can leave at any depth and return to later, on any
// thread. It has no scheduler: it runs only inside resume(). One thread at a time may use it.
//
// Destroying a suspended fiber unwinds its stack with an exception that the body must not catch.
// The body must not suspend inside a catch block, whose state belongs to the thread.
class Fiber {
 public:
  // A large stack is as large as a thread's.
  enum class StackSize { normal, large };

  explicit Fiber(std::function<void()> body, StackSize stack_size = StackSize::normal);
  ~Fiber();

  // Runs the body until it calls suspend() or ends. Rethrows an exception that ends it.
  void resume();
  bool is_done() const;

  // For the body.
  void suspend();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace interlock
