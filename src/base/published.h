#pragma once

#include <memory>
#include <mutex>

namespace interlock {

// The newest of a series of immutable objects. The mutex only covers the copy of a pointer, so
// neither side waits for the other's work. Thread-safe.
template <typename Value>
class Published {
 public:
  std::shared_ptr<const Value> load() const {
    const std::lock_guard lock(mutex_);
    return value_;
  }

  void store(std::shared_ptr<const Value> value) {
    const std::lock_guard lock(mutex_);
    value_.swap(value);  // The previous one is freed after the lock ends.
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const Value> value_;  // Guarded by mutex_.
};

}  // namespace interlock
