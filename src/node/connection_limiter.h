#pragma once

#include <cstddef>
#include <cstdint>
#include <mutex>

namespace interlock::node {

struct ConnectionCounters {
  std::size_t open_count = 0;
  std::uint64_t accepted_count = 0;
  std::uint64_t refused_count = 0;
};

// Enforces sql.max_connections. A connection counts once it has authenticated, so a client without
// a password cannot take an administrator's slot. Thread-safe.
class ConnectionLimiter {
 public:
  // The slots beyond the limit. They are for administrators, unless those fill the limit alone.
  static constexpr std::size_t reserved_count = 3;

  explicit ConnectionLimiter(std::size_t max_count) : max_count_(max_count) {}

  // After true, call release_connection() with the same argument.
  bool try_admit_connection(bool is_administrator) {
    const std::lock_guard lock(mutex_);
    const bool can_use_reserve = is_administrator && administrator_count_ < max_count_;
    if (counters_.open_count >= max_count_ + (can_use_reserve ? reserved_count : 0)) {
      ++counters_.refused_count;
      return false;
    }
    ++counters_.accepted_count;
    ++counters_.open_count;
    if (is_administrator) ++administrator_count_;
    return true;
  }

  void release_connection(bool is_administrator) {
    const std::lock_guard lock(mutex_);
    --counters_.open_count;
    if (is_administrator) --administrator_count_;
  }

  // Returns true, and counts a refusal, if not even an administrator could be admitted.
  bool refuse_if_full() {
    const std::lock_guard lock(mutex_);
    const bool is_full = counters_.open_count >= max_count_ + reserved_count;
    if (is_full) ++counters_.refused_count;
    return is_full;
  }

  void record_refusal() {
    const std::lock_guard lock(mutex_);
    ++counters_.refused_count;
  }

  ConnectionCounters get_counters() const {
    const std::lock_guard lock(mutex_);
    return counters_;
  }

 private:
  const std::size_t max_count_;
  mutable std::mutex mutex_;
  ConnectionCounters counters_;
  std::size_t administrator_count_ = 0;
};

}  // namespace interlock::node
