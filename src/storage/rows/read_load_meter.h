#pragma once

#include <atomic>
#include <chrono>

namespace interlock::storage {

// Measures the share of one thread's time that uncached point reads take. Thread-safe.
class ReadLoadMeter {
 public:
  using Clock = std::chrono::steady_clock;

  void record_read(Clock::time_point start_time) {
    const Clock::time_point now = Clock::now();
    const Clock::rep busy_ticks = busy_ticks_ += (now - start_time).count();
    if (now - start_time > min_disk_read_duration) ++disk_read_count_;
    Clock::time_point window_start = window_start_;
    const Clock::duration elapsed = now - window_start;
    if (elapsed < window_duration || !window_start_.compare_exchange_strong(window_start, now)) {
      return;
    }
    busy_ticks_ -= busy_ticks;
    percent_ = static_cast<int>(100 * busy_ticks / elapsed.count());
    is_slow_ = disk_read_count_.exchange(0) * max_disk_read_interval > elapsed;
  }

  int get_percent() const { return percent_ != 0 && has_recent_window() ? percent_.load() : 0; }
  // True while many of the reads wait for the disk.
  bool is_slow() const { return is_slow_ && has_recent_window(); }

 private:
  // Only an uncached read ends a window, so an old window means that there has been none.
  bool has_recent_window() const {
    return Clock::now() - window_start_.load() < 2 * window_duration;
  }

  // Together they mean that a thread would wait for at least a fifth of its time.
  static constexpr Clock::duration min_disk_read_duration = std::chrono::microseconds(200);
  static constexpr Clock::duration max_disk_read_interval = std::chrono::milliseconds(1);
  static constexpr Clock::duration window_duration = std::chrono::milliseconds(100);

  std::atomic<Clock::time_point> window_start_;
  std::atomic<Clock::rep> busy_ticks_ = 0;
  std::atomic<int> disk_read_count_ = 0;
  std::atomic<int> percent_ = 0;
  std::atomic<bool> is_slow_ = false;
};

}  // namespace interlock::storage
