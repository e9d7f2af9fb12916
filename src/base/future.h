#pragma once

#include <coroutine>
#include <memory>
#include <optional>
#include <utility>

namespace interlock {

// Lets one coroutine await a callback. Not thread-safe.
template <typename T>
class Future {
  struct State {
    std::optional<T> value;
    std::coroutine_handle<> waiter;
  };

 public:
  // Resumes the waiter inside the call. Only the first call of any copy has an effect, and none has
  // after the future is destroyed.
  class Resolver {
   public:
    explicit Resolver(std::shared_ptr<State> state) : state_(std::move(state)) {}

    void operator()(T value) const {
      if (state_->value) return;
      state_->value.emplace(std::move(value));
      // The waiter may destroy this resolver.
      if (const auto waiter = std::exchange(state_->waiter, nullptr)) waiter.resume();
    }

   private:
    std::shared_ptr<State> state_;
  };

  Future() = default;
  Future(const Future&) = delete;
  Future& operator=(const Future&) = delete;
  ~Future() { state_->waiter = nullptr; }

  Resolver get_resolver() const { return Resolver(state_); }

  struct Awaiter {
    bool await_ready() const { return state->value.has_value(); }
    void await_suspend(std::coroutine_handle<> waiter) const { state->waiter = waiter; }
    T await_resume() const { return std::move(*state->value); }

    State* state;
  };
  Awaiter operator co_await() const { return Awaiter{state_.get()}; }

 private:
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace interlock
