#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>

#include "kv/worker_task.h"

namespace interlock::storage {

// Measures the share of one thread's time that uncached point reads take, and whether they wait for
// the disk. Thread-safe.
class ReadLoadMeter {
 public:
  using Clock = std::chrono::steady_clock;

  // Measures one read of a file, during its lifetime. While reads are slow, it is a disk wait of
  // the thread's kv::WorkerTask.
  class [[nodiscard]] Scope {
   public:
    explicit Scope(ReadLoadMeter& meter)
        : meter_(meter), task_(meter.is_slow() ? kv::WorkerTask::get_current() : nullptr) {
      if (task_ != nullptr) task_->begin_disk_wait();
      start_time_ = Clock::now();
    }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() {
      meter_.record_read(start_time_, Clock::now(), key_count);
      if (task_ != nullptr) task_->end_disk_wait();
    }

    std::size_t key_count = 1;

   private:
    ReadLoadMeter& meter_;
    kv::WorkerTask* const task_;
    Clock::time_point start_time_;
  };

  void record_read(Clock::time_point start_time, Clock::time_point now, std::size_t key_count) {
    const Clock::duration duration = now - start_time;
    busy_ticks_ += duration.count();
    key_count_ += key_count;
    if (duration > key_count * min_disk_read_duration) {
      slow_ticks_ += duration.count();
      slow_key_count_ += key_count;
    }
    Clock::time_point window_start = window_start_;
    const Clock::duration elapsed = now - window_start;
    if (elapsed < window_duration || !window_start_.compare_exchange_strong(window_start, now)) {
      return;
    }
    percent_ = static_cast<int>(100 * busy_ticks_.exchange(0) / elapsed.count());
    const bool are_many_slow =
        slow_key_count_.exchange(0) * slow_key_divisor >= key_count_.exchange(0);
    is_slow_ = slow_ticks_.exchange(0) * slow_time_divisor > elapsed.count() && are_many_slow;
  }

  int get_percent() const { return percent_ != 0 && has_recent_window() ? percent_.load() : 0; }
  // True while many of the reads wait for the disk.
  bool is_slow() const { return is_slow_ && has_recent_window(); }

 private:
  // Only an uncached read ends a window, so an old window means that there has been none.
  bool has_recent_window() const {
    return Clock::now() - window_start_.load() < 2 * window_duration;
  }

  static constexpr Clock::duration min_disk_read_duration = std::chrono::microseconds(200);
  // A thread would wait for a fifth of its time.
  static constexpr int slow_time_divisor = 5;
  // Fewer slow reads are those of a preempted thread.
  static constexpr std::size_t slow_key_divisor = 8;
  static constexpr Clock::duration window_duration = std::chrono::milliseconds(100);

  // Of the current window.
  std::atomic<Clock::time_point> window_start_;
  std::atomic<Clock::rep> busy_ticks_ = 0;
  std::atomic<Clock::rep> slow_ticks_ = 0;
  std::atomic<std::size_t> key_count_ = 0;
  std::atomic<std::size_t> slow_key_count_ = 0;

  // Of the previous window.
  std::atomic<int> percent_ = 0;
  std::atomic<bool> is_slow_ = false;
};

}  // namespace interlock::storage
