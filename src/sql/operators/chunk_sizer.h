#pragma once

#include <algorithm>
#include <cstdint>

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// Sizes the chunks of an input that reads a WITH query with side effects, for a consumer that may
// stop early. A chunk takes a round, and a row that the consumer does not need has its side effects
// in vain. So the first chunks have only the rows that it is expected to need, and the later ones
// grow, which keeps the number of rounds logarithmic.
class ChunkSizer {
 public:
  // `row_bound` is the number of output rows that the consumer needs, or no_row_limit if unknown.
  explicit ChunkSizer(std::uint64_t row_bound) : row_bound_(row_bound) {}

  // Returns the size of the next chunk, given the rows of all earlier ones. The first has one row.
  std::uint64_t compute_next_size(std::uint64_t input_row_count, std::uint64_t output_row_count) {
    const bool knows_demand = row_bound_ != no_row_limit && output_row_count < row_bound_ &&
                              output_row_count <= input_row_count;
    return std::max(knows_demand ? row_bound_ - output_row_count : 1,
                    ++chunk_count_ < exact_chunk_count ? 1 : 3 * input_row_count);
  }

 private:
  static constexpr std::uint64_t exact_chunk_count = 8;

  std::uint64_t row_bound_;
  std::uint64_t chunk_count_ = 0;
};

}  // namespace interlock::sql
