#include "cli/import/progress_bar.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/time.h"

namespace interlock::cli {
namespace {

constexpr std::size_t bar_width = 24;
constexpr Duration log_interval = 5s;

}  // namespace

ProgressBar::ProgressBar(std::size_t total_row_count)
    : total_row_count_(total_row_count), is_terminal_(isatty(STDERR_FILENO) != 0) {}

ProgressBar::~ProgressBar() {
  if (is_terminal_ && row_count_ > 0) std::fputc('\n', stderr);
}

void ProgressBar::add_rows(std::size_t row_count) {
  const std::scoped_lock lock(mutex_);
  row_count_ += row_count;
  const Clock::time_point now = Clock::now();
  if (!is_terminal_ && now < last_print_time_ + log_interval) return;
  last_print_time_ = now;
  const double rows_per_second =
      row_count_ / std::chrono::duration<double>(now - start_time_).count();
  const std::string line =
      fmt::format("[{:<{}}] {:3}% {} rows, {:.0f}/s, {:.0f} s left",
                  std::string(bar_width * row_count_ / total_row_count_, '#'), bar_width,
                  100 * row_count_ / total_row_count_, row_count_, rows_per_second,
                  (total_row_count_ - row_count_) / rows_per_second);
  if (is_terminal_) {
    fmt::print(stderr, "\r{}\033[K", line);
  } else {
    fmt::print(stderr, "{}\n", line);
  }
}

}  // namespace interlock::cli
