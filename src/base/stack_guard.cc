#include "base/stack_guard.h"

#include <pthread.h>

#include <utility>

#include "base/check.h"
#include "base/error.h"

namespace interlock {
namespace {

// The middle of the running stack, or 0 until the thread's own is needed. Its users are not inline:
// a caller on a fiber could keep its address across a change of threads.
constinit thread_local std::uintptr_t stack_limit = 0;

[[gnu::noinline]] std::uintptr_t find_thread_limit() {
  pthread_attr_t attributes;
  void* bottom = nullptr;
  std::size_t byte_count = 0;
  CHECK(pthread_getattr_np(pthread_self(), &attributes) == 0);
  CHECK(pthread_attr_getstack(&attributes, &bottom, &byte_count) == 0);
  pthread_attr_destroy(&attributes);
  return reinterpret_cast<std::uintptr_t>(bottom) + byte_count / 2;
}

}  // namespace

[[gnu::noinline]] void check_stack_depth() {
  if (stack_limit == 0) [[unlikely]]
    stack_limit = find_thread_limit();
  if (reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0)) < stack_limit) [[unlikely]]
    throw Error(error_code::statement_too_complex, "stack depth limit exceeded");
}

[[gnu::noinline]] StackScope::StackScope(const void* stack_top, std::size_t stack_bytes)
    : previous_limit_(std::exchange(
          stack_limit, reinterpret_cast<std::uintptr_t>(stack_top) - stack_bytes / 2)) {}

[[gnu::noinline]] StackScope::~StackScope() { stack_limit = previous_limit_; }

}  // namespace interlock
