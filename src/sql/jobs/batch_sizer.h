#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/error.h"

namespace interlock::sql {

// Chooses how many rows one transaction of background work takes. A batch that cannot finish gets
// smaller, and so does one that holds its locks over a round trip for each of its rows.
class BatchSizer {
 public:
  // True if a transaction with fewer rows may avoid `error`.
  static bool is_caused_by_size(const Error& error);

  std::uint32_t limit_row_count(std::uint32_t row_count) const;
  // Returns the argument of JobTransaction::limit_rounds() for a batch of at most `row_count` rows.
  std::optional<std::size_t> get_round_limit(std::uint32_t row_count) const;

  // Returns false if the batch, which had `row_count` rows, cannot get smaller.
  bool record_failure(const Error& error, std::uint32_t row_count);
  void record_success(std::size_t round_count);

 private:
  std::size_t get_max_round_count() const;

  std::uint32_t max_row_count_ = UINT32_MAX;
  std::size_t single_row_round_count_ = 0;  // The rounds that no smaller batch avoids.
  std::uint32_t growth_delay_ = 0;          // In successes.
};

// The error of JobTransaction::limit_rounds().
Error make_round_limit_error();
bool is_deadline_error(const Error& error);

}  // namespace interlock::sql
