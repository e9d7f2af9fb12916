#pragma once

#include <cstddef>

#include "base/error.h"
#include "base/memory_budget.h"
#include "sql/operators/frame.h"

namespace interlock::sql {

// `subject` says what lacks the memory.
Error make_memory_error(Frame& frame, std::string_view subject);

// One data structure's share of the node's query memory.
class MemoryGrant {
 public:
  explicit MemoryGrant(Frame& frame) : frame_(frame), reservation_(frame.make_reservation()) {}

  // Returns false if a structure of `byte_count` bytes should move to disk. Throws Error if it can
  // neither grow nor move.
  bool try_grow(std::size_t byte_count) {
    return byte_count <= allowed_bytes_ || request_bytes(byte_count);
  }
  // For a structure that cannot move to disk. Throws Error if the budget lacks the bytes.
  void grow(std::size_t byte_count) {
    if (byte_count > allowed_bytes_) require_bytes(byte_count);
  }
  void release();

 private:
  // A structure of this size is not counted, so that small statements never wait or fail.
  static constexpr std::size_t uncounted_bytes = std::size_t{256} << 10;

  bool request_bytes(std::size_t byte_count);
  void require_bytes(std::size_t byte_count);

  Frame& frame_;
  MemoryReservation reservation_;
  std::size_t allowed_bytes_ = uncounted_bytes;
};

}  // namespace interlock::sql
