#pragma once

#include <cstddef>
#include <span>

#include "sql/types/value.h"

namespace interlock::sql {

// Returns an estimate of the memory that a Row with these values uses.
std::size_t estimate_row_bytes(std::span<const Value> row);

// Counts what one execution computes on the gateway. Nothing is ever subtracted, so it bounds both
// the memory and the time for which the statement occupies the gateway's thread.
//
// Its methods throw Error past the limit, so a step that uses them can fail.
class GatewayBudget {
 public:
  static constexpr std::size_t max_byte_count = std::size_t{1} << 30;

  void add_bytes(std::size_t byte_count);
  void add_row(std::span<const Value> row) { add_bytes(estimate_row_bytes(row)); }

 private:
  std::size_t byte_count_ = 0;
};

}  // namespace interlock::sql
