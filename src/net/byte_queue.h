#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace interlock::net {

// A first-in, first-out queue of bytes in two buffers: one is consumed while the other grows, so no
// byte moves.
class ByteQueue {
 public:
  std::size_t get_size() const { return head_.size() - head_offset_ + tail_.size(); }

  // Returns the buffer to append to, which is always the same object.
  std::string& get_tail() { return tail_; }

  // Returns some of the oldest bytes; none only if the queue is empty.
  std::string_view get_head() {
    if (head_.empty()) head_.swap(tail_);
    return std::string_view(head_).substr(head_offset_);
  }

  // Removes the first `size` bytes of get_head().
  void consume_bytes(std::size_t size) {
    head_offset_ += size;
    if (head_offset_ < head_.size()) return;
    head_offset_ = 0;
    head_.clear();
    if (head_.capacity() > max_retained_capacity) head_.shrink_to_fit();
  }

 private:
  static constexpr std::size_t max_retained_capacity = std::size_t{64} << 10;

  std::string head_;
  std::size_t head_offset_ = 0;
  std::string tail_;
};

}  // namespace interlock::net
