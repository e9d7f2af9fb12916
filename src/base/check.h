#pragma once

namespace interlock {

// Prints the failed `condition` with its location, and aborts the process.
[[noreturn]] void fail_check(const char* condition, const char* file, int line);

}  // namespace interlock

// Detects programming errors, in every build type. Invalid input returns an Error instead.
#define CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::interlock::fail_check(#condition, __FILE__, __LINE__))
