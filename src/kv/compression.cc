#include "kv/compression.h"

#include <lz4.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/error.h"

namespace interlock::kv {
namespace {

// Returns false, and appends nothing, if compression gains little.
bool append_lz4_block(std::string_view bytes, std::string& output) {
  constexpr int min_size = 1024;
  const auto size = static_cast<int>(bytes.size());
  if (size < min_size) return false;
  // LZ4 is faster if it need not test for the end of its output.
  const int capacity = LZ4_compressBound(size);
  const auto block = std::make_unique_for_overwrite<char[]>(capacity);
  // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): `size` is that of `bytes`.
  const int block_size = LZ4_compress_default(bytes.data(), block.get(), size, capacity);
  if (block_size == 0 || block_size > size / 8 * 7) return false;
  output.append(block.get(), block_size);
  return true;
}

}  // namespace

std::uint32_t append_compressed(std::string_view bytes, std::string& output) {
  if (append_lz4_block(bytes, output)) return bytes.size();
  output += bytes;
  return 0;
}

std::string decompress_block(std::string_view block, std::uint32_t uncompressed_size) {
  if (uncompressed_size == 0) return std::string(block);
  constexpr std::size_t max_compression_ratio = 255;
  std::string bytes(std::min<std::size_t>(uncompressed_size, max_compression_ratio * block.size()),
                    '\0');
  const int size = LZ4_decompress_safe(block.data(), bytes.data(), static_cast<int>(block.size()),
                                       static_cast<int>(bytes.size()));
  if (std::cmp_not_equal(size, uncompressed_size)) {
    throw_error(error_code::data_corrupted, "an LZ4 block does not have uncompressed_size={}",
                uncompressed_size);
  }
  return bytes;
}

std::uint32_t compress_bytes(std::string& bytes) {
  std::string block;
  return append_lz4_block(bytes, block) ? std::exchange(bytes, std::move(block)).size() : 0;
}

void decompress_bytes(std::string& bytes, std::uint32_t uncompressed_size) {
  if (uncompressed_size != 0) bytes = decompress_block(bytes, uncompressed_size);
}

}  // namespace interlock::kv
