#pragma once

#include <atomic>
#include <cstddef>
#include <limits>
#include <utility>

namespace interlock {

// Counts the bytes that its users hold, against one limit. Thread-safe.
class MemoryBudget {
 public:
  explicit MemoryBudget(std::size_t limit = std::numeric_limits<std::size_t>::max() / 2)
      : limit_(limit) {}

  // Reserves nothing, and returns false, if the total would exceed the limit.
  [[nodiscard]] bool try_reserve(std::size_t byte_count) {
    std::size_t used = get_used_bytes();
    while (used + byte_count <= limit_) {
      if (used_.compare_exchange_weak(used, used + byte_count)) return true;
    }
    return false;
  }
  // For memory that is already in use. The total may exceed the limit.
  void reserve(std::size_t byte_count) { used_ += byte_count; }
  void release(std::size_t byte_count) { used_ -= byte_count; }

  std::size_t get_limit() const { return limit_; }
  std::size_t get_used_bytes() const { return used_.load(std::memory_order_relaxed); }

 private:
  const std::size_t limit_;
  std::atomic<std::size_t> used_ = 0;
};

// One user's share of a budget, which must outlive it. Not thread-safe.
class MemoryReservation {
 public:
  // `owner_total`, if not null, is the sum of the sizes of one owner's reservations.
  explicit MemoryReservation(MemoryBudget& budget, std::size_t* owner_total = nullptr)
      : budget_(&budget), owner_total_(owner_total) {}
  MemoryReservation(MemoryReservation&& other) noexcept
      : budget_(other.budget_),
        owner_total_(other.owner_total_),
        size_(std::exchange(other.size_, 0)) {}
  MemoryReservation& operator=(MemoryReservation other) noexcept {
    std::swap(budget_, other.budget_);
    std::swap(owner_total_, other.owner_total_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~MemoryReservation() { resize(0); }

  // Changes nothing, and returns false, if the budget lacks the additional bytes.
  [[nodiscard]] bool try_resize(std::size_t size) {
    if (size > size_ && !budget_->try_reserve(size - size_)) return false;
    finish_resize(size);
    return true;
  }
  // As try_resize(), but it may exceed the limit.
  void resize(std::size_t size) {
    if (size > size_) budget_->reserve(size - size_);
    finish_resize(size);
  }

  std::size_t get_size() const { return size_; }

 private:
  void finish_resize(std::size_t size) {
    if (size < size_) budget_->release(size_ - size);
    if (owner_total_ != nullptr) *owner_total_ += size - size_;
    size_ = size;
  }

  MemoryBudget* budget_;
  std::size_t* owner_total_;
  std::size_t size_ = 0;
};

}  // namespace interlock
