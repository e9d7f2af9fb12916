#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <type_traits>
#include <utility>

namespace interlock {

namespace task_internal {

template <typename T>
struct ValueStorage {
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }

  std::optional<T> value;
};

template <>
struct ValueStorage<void> {
  void return_void() {}
  void take_value() {}
};

}  // namespace task_internal

// A lazy coroutine that returns T or throws. It has no scheduler and performs no I/O: it runs when
// it is awaited or started, on the thread that resumes it.
//
// Destroying a suspended task destroys the tasks that it awaits. The owner of a handle to one of
// them must not resume it afterwards.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  // NOLINTNEXTLINE(readability-identifier-naming): the language requires this name.
  struct promise_type : task_internal::ValueStorage<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().caller;
      }
    };

    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { exception = std::current_exception(); }

    std::coroutine_handle<> caller = std::noop_coroutine();
    std::exception_ptr exception;
  };

  Task() = default;
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // False for a default-constructed or moved-from task.
  explicit operator bool() const { return static_cast<bool>(handle_); }

  // Runs the task until it first suspends or ends. For a task that no coroutine awaits.
  void start() { handle_.resume(); }
  bool is_done() const { return handle_.done(); }
  // Returns the value or rethrows the exception. Requires is_done().
  T take_result() {
    if (handle_.promise().exception) std::rethrow_exception(handle_.promise().exception);
    return handle_.promise().take_value();
  }

  // The task runs inside await_ready(), so a loop over tasks that end without suspending uses
  // constant stack space even where the compiler emits no tail call for symmetric transfer.
  //
  // An empty Task<> stands for work that has needed no coroutine, and is done.
  bool await_ready() {
    if (!handle_) return true;
    start();
    return is_done();
  }
  void await_suspend(std::coroutine_handle<> caller) noexcept { handle_.promise().caller = caller; }
  T await_resume() {
    if constexpr (std::is_void_v<T>) {
      if (!handle_) return;
    }
    return take_result();
  }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

}  // namespace interlock
