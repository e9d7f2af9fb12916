#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace interlock::net {

// A first-in, first-out queue of bytes in two buffers: one is consumed while the other grows, so no
// byte moves. The queues of a thread share their empty buffers, so that most writes go to memory
// that is in the processor's cache, and an idle queue holds none.
class ByteQueue {
 public:
  std::size_t get_size() const { return head_.size() - head_offset_ + tail_.size(); }

  // Returns the buffer to append to, which is always the same object.
  std::string& get_tail() {
    std::vector<std::string>& spares = get_spare_buffers();
    if (tail_.empty() && !is_allocated(tail_) && !spares.empty()) {
      tail_ = std::move(spares.back());
      spares.pop_back();
    }
    return tail_;
  }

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
    std::string buffer;
    buffer.swap(head_);
    buffer.clear();
    std::vector<std::string>& spares = get_spare_buffers();
    if (is_allocated(buffer) && buffer.capacity() <= max_spare_capacity &&
        spares.size() < max_spare_count) {
      spares.push_back(std::move(buffer));
    }
  }

 private:
  static constexpr std::size_t max_spare_capacity = std::size_t{64} << 10;
  static constexpr std::size_t max_spare_count = 32;

  static bool is_allocated(const std::string& buffer) {
    return buffer.capacity() > std::string().capacity();
  }
  static std::vector<std::string>& get_spare_buffers() {
    thread_local std::vector<std::string> buffers;
    return buffers;
  }

  std::string head_;
  std::size_t head_offset_ = 0;
  std::string tail_;
};

}  // namespace interlock::net
