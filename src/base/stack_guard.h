#pragma once

#include <cstddef>
#include <cstdint>

namespace interlock {

// Throws Error (54001) if over half of the running thread's or fiber's stack is in use. A recursion
// whose depth a user controls must call it at each level, unless a limit on its input keeps it
// within the other half.
void check_stack_depth();

// Tells check_stack_depth() that the thread runs on another stack until the end of the scope.
class [[nodiscard]] StackScope {
 public:
  StackScope(const void* stack_top, std::size_t stack_bytes);
  StackScope(const StackScope&) = delete;
  StackScope& operator=(const StackScope&) = delete;
  ~StackScope();

 private:
  std::uintptr_t previous_limit_;
};

}  // namespace interlock
