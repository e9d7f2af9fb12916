#include "base/fiber.h"

#include <absl/base/config.h>
#include <sanitizer/asan_interface.h>
#include <sanitizer/tsan_interface.h>

#include <boost/context/fiber.hpp>
#include <boost/context/protected_fixedsize_stack.hpp>
#include <exception>
#include <utility>
#include <vector>

#include "base/stack_guard.h"

namespace interlock {
namespace {

namespace context = boost::context;

// Saves the system calls that map and protect a stack. Only the pages that a fiber touches take
// memory.
struct StackPool {
  ~StackPool() {
    for (context::stack_context& stack : stacks) allocator.deallocate(stack);
  }

  std::size_t stack_bytes;
  std::size_t max_stack_count;
  context::protected_fixedsize_stack allocator{stack_bytes};
  std::vector<context::stack_context> stacks;
};

StackPool& get_stack_pool(Fiber::StackSize size) {
  thread_local StackPool normal_pool{std::size_t{1920} << 10, 512};
  thread_local StackPool large_pool{std::size_t{8} << 20, 4};
  return size == Fiber::StackSize::normal ? normal_pool : large_pool;
}

context::stack_context take_stack(StackPool& pool) {
  if (pool.stacks.empty()) return pool.allocator.allocate();
  const context::stack_context stack = pool.stacks.back();
  pool.stacks.pop_back();
  return stack;
}

void return_stack(StackPool& pool, context::stack_context stack) {
  ASAN_UNPOISON_MEMORY_REGION(static_cast<char*>(stack.sp) - pool.stack_bytes, pool.stack_bytes);
  if (pool.stacks.size() < pool.max_stack_count) return pool.stacks.push_back(stack);
  pool.allocator.deallocate(stack);
}

// The stack belongs to Fiber::State.
struct BorrowedStack {
  static void deallocate(context::stack_context&) {}
};

struct Unwinding {};

// Tells a sanitizer about each change of stack.
class SanitizerNotifier {
 public:
#if defined(ABSL_HAVE_ADDRESS_SANITIZER)
  void begin_entry(const context::stack_context& stack) {
    __sanitizer_start_switch_fiber(&caller_state_, static_cast<char*>(stack.sp) - stack.size,
                                   stack.size);
  }
  void end_entry() { __sanitizer_finish_switch_fiber(fiber_state_, &caller_stack_, &caller_size_); }
  void begin_exit(bool is_last) {
    __sanitizer_start_switch_fiber(is_last ? nullptr : &fiber_state_, caller_stack_, caller_size_);
  }
  void end_exit() { __sanitizer_finish_switch_fiber(caller_state_, nullptr, nullptr); }

 private:
  void* caller_state_ = nullptr;
  void* fiber_state_ = nullptr;
  const void* caller_stack_ = nullptr;
  std::size_t caller_size_ = 0;
#elif defined(ABSL_HAVE_THREAD_SANITIZER)
  ~SanitizerNotifier() { __tsan_destroy_fiber(fiber_); }
  [[gnu::always_inline]] void begin_entry(const context::stack_context&) {
    caller_ = __tsan_get_current_fiber();
    __tsan_switch_to_fiber(fiber_, 0);
  }
  void end_entry() {}
  void begin_exit(bool) {}
  [[gnu::always_inline]] void end_exit() { __tsan_switch_to_fiber(caller_, 0); }

 private:
  void* fiber_ = __tsan_create_fiber(0);
  void* caller_ = nullptr;
#else
  void begin_entry(const context::stack_context&) {}
  void end_entry() {}
  void begin_exit(bool) {}
  void end_exit() {}
#endif
};

}  // namespace

struct Fiber::State {
  context::fiber run_body(context::fiber first_caller) {
    sanitizer.end_entry();
    caller = std::move(first_caller);
    try {
      body();
    } catch (const Unwinding&) {
      exception = nullptr;
    } catch (...) {
      exception = std::current_exception();
    }
    is_done = true;
    sanitizer.begin_exit(true);
    return std::move(caller);
  }

  void enter() {
    const StackScope scope(stack.sp, stack.size);
    sanitizer.begin_entry(stack);
    if (!fiber) {
      fiber = context::fiber(std::allocator_arg, context::preallocated(stack.sp, stack.size, stack),
                             BorrowedStack(), std::bind_front(&State::run_body, this));
    }
    fiber = std::move(fiber).resume();
    sanitizer.end_exit();
  }

  std::function<void()> body;
  StackSize stack_size;
  context::stack_context stack = take_stack(get_stack_pool(stack_size));
  context::fiber fiber;  // Set while the body is suspended.
  context::fiber caller;
  std::exception_ptr exception;
  bool is_done = false;
  bool should_unwind = false;
  [[no_unique_address]] SanitizerNotifier sanitizer;
};

Fiber::Fiber(std::function<void()> body, StackSize stack_size)
    : state_(new State{std::move(body), stack_size}) {}

Fiber::~Fiber() {
  state_->should_unwind = true;
  if (state_->fiber) state_->enter();
  return_stack(get_stack_pool(state_->stack_size), state_->stack);
}

void Fiber::resume() {
  state_->enter();
  if (state_->exception) std::rethrow_exception(std::exchange(state_->exception, nullptr));
}

bool Fiber::is_done() const { return state_->is_done; }

void Fiber::suspend() {
  state_->sanitizer.begin_exit(false);
  state_->caller = std::move(state_->caller).resume();
  state_->sanitizer.end_entry();
  if (state_->should_unwind) throw Unwinding();
}

}  // namespace interlock
