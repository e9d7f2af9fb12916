#include "sql/types/json_scanner.h"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <array>
#include <cstring>

namespace interlock::sql {
namespace {

using ByteVector [[gnu::vector_size(16)]] = signed char;

// Returns one bit for each element of the result of a comparison.
std::uint64_t pack_matches(ByteVector matches) {
#ifdef __SSE2__
  return _mm_movemask_epi8(std::bit_cast<__m128i>(matches));
#else
  std::uint64_t bits = 0;
  for (std::size_t index = 0; index < sizeof(matches); ++index)
    bits |= static_cast<std::uint64_t>(matches[index] & 1) << index;
  return bits;
#endif
}

}  // namespace

void JsonScanner::scan_block() {
  std::array<char, block_size> padded;
  const char* block = text_.data() + block_end_;
  if (text_.size() - block_end_ < block_size) {
    padded = {};
    text_.copy(padded.data(), block_size, block_end_);
    block = padded.data();
  }
  block_end_ += block_size;

  std::uint64_t quotes = 0;
  std::uint64_t backslashes = 0;
  std::uint64_t symbols = 0;
#pragma GCC unroll 4
  for (std::size_t offset = 0; offset < block_size; offset += sizeof(ByteVector)) {
    ByteVector bytes;
    std::memcpy(&bytes, block + offset, sizeof(bytes));
    const ByteVector folded = bytes | ('{' - '[');  // Brackets become braces.
    quotes |= pack_matches(bytes == '"') << offset;
    backslashes |= pack_matches(bytes == '\\') << offset;
    symbols |= pack_matches((folded == '{') | (folded == '}') | (bytes == ',') | (bytes == ':'))
               << offset;
  }

  std::uint64_t escaped = is_escaped_ ? 1 : 0;
  is_escaped_ = false;
  while ((backslashes &= ~escaped) != 0) {
    const std::uint64_t first = backslashes & -backslashes;
    backslashes ^= first;
    escaped |= first << 1;
    is_escaped_ = (first << 1) == 0;
  }
  // A byte is in a string if an odd number of quotes precedes it.
  std::uint64_t strings = (quotes & ~escaped) ^ (is_in_string_ ? 1 : 0);
#pragma GCC unroll 6
  for (std::size_t shift = 1; shift < block_size; shift *= 2) strings ^= strings << shift;
  is_in_string_ = (strings >> (block_size - 1)) != 0;
  symbols_ = symbols & ~strings;
}

}  // namespace interlock::sql
