#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace interlock::txn {

// Keeps the request that carries deferred operations a small one.
inline constexpr std::size_t max_deferred_bytes = std::size_t{32} << 10;

// Operations that were answered at the home site, and have yet to run at their own.
struct DeferredOperations {
  // An encoded proto::Part. The concatenation of two encoded parts has the operations of both.
  std::string part;
  std::string results;  // An encoded proto::PartResult, which the site must reproduce.
  bool has_writes = false;
  bool is_speculative = false;  // Some of the results were computed without locks.
};

// True if deferred operations may be put at the start of `encoded_part`. They may not if the part
// has an instruction for all of its operations, such as a savepoint.
bool is_plain_part(std::string_view encoded_part);

}  // namespace interlock::txn
