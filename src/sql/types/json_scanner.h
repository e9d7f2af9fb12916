#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace interlock::sql {

// Finds the brackets, braces, commas and colons outside the strings of valid JSON. It classifies 64
// bytes at a time, so its cost depends little on the lengths of strings and numbers.
class JsonScanner {
 public:
  explicit JsonScanner(std::string_view text) : text_(text) {}

  std::string_view get_text() const { return text_; }

  // Returns the offset of the next symbol, or the size of the text if none remains.
  std::size_t find_next_symbol() {
    while (symbols_ == 0) {
      if (block_end_ >= text_.size()) return text_.size();
      scan_block();
    }
    const std::size_t offset = block_end_ - block_size + std::countr_zero(symbols_);
    symbols_ &= symbols_ - 1;
    return offset;
  }

 private:
  static constexpr std::size_t block_size = 64;

  void scan_block();

  std::string_view text_;
  std::size_t block_end_ = 0;
  std::uint64_t symbols_ = 0;  // One bit for each byte of the block, until it is returned.
  // These describe the first byte of the next block.
  bool is_in_string_ = false;
  bool is_escaped_ = false;
};

}  // namespace interlock::sql
