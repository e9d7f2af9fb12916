#pragma once

#include <chrono>
#include <cstddef>
#include <mutex>

namespace interlock::cli {

// Shows progress on standard error: a bar on a terminal, otherwise a line every few seconds.
// Thread-safe.
class ProgressBar {
 public:
  explicit ProgressBar(std::size_t total_row_count);
  ~ProgressBar();

  void add_rows(std::size_t row_count);

 private:
  using Clock = std::chrono::steady_clock;

  const std::size_t total_row_count_;
  const bool is_terminal_;
  const Clock::time_point start_time_ = Clock::now();
  std::mutex mutex_;
  std::size_t row_count_ = 0;                        // Guarded by mutex_.
  Clock::time_point last_print_time_ = start_time_;  // Guarded by mutex_.
};

}  // namespace interlock::cli
