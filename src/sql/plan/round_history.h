#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace interlock::sql {

// Which rounds of one plan's executions have ever needed a site other than the home site. It only
// grows, so each prediction from it is wrong at most once. Thread-safe.
class RoundHistory {
 public:
  void record_remote_round(std::size_t index) {
    const std::uint64_t bit = std::uint64_t{1} << std::min(index, last_index);
    if ((remote_rounds_ & bit) == 0) remote_rounds_ |= bit;
  }
  void record_completion() {
    if (!has_completed_) has_completed_ = true;
  }

  bool is_last_remote_round(std::size_t index) const {
    return has_completed_ && index < last_index && remote_rounds_ >> (index + 1) == 0;
  }

 private:
  static constexpr std::size_t last_index = 63;  // Stands for all later rounds too.

  std::atomic<std::uint64_t> remote_rounds_ = 0;
  std::atomic<bool> has_completed_ = false;
};

}  // namespace interlock::sql
