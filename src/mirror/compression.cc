#include "mirror/compression.h"

#include <lz4.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/error.h"

namespace interlock::mirror {

std::uint32_t compress_bytes(std::string& bytes) {
  constexpr int min_size = 1024;
  const auto size = static_cast<int>(bytes.size());
  if (size < min_size) return 0;
  const int capacity = size / 8 * 7;
  const auto block = std::make_unique_for_overwrite<char[]>(capacity);
  const int block_size = LZ4_compress_default(bytes.data(), block.get(), size, capacity);
  if (block_size == 0) return 0;
  bytes = std::string(block.get(), block_size);
  return size;
}

void decompress_bytes(std::string& bytes, std::uint32_t uncompressed_size) {
  if (uncompressed_size == 0) return;
  constexpr std::size_t max_compression_ratio = 255;
  const std::string block = std::move(bytes);
  bytes.assign(std::min<std::size_t>(uncompressed_size, max_compression_ratio * block.size()),
               '\0');
  const int size = LZ4_decompress_safe(block.data(), bytes.data(), static_cast<int>(block.size()),
                                       static_cast<int>(bytes.size()));
  if (std::cmp_not_equal(size, uncompressed_size)) {
    throw_error(error_code::data_corrupted, "an LZ4 block does not have uncompressed_size={}",
                uncompressed_size);
  }
}

}  // namespace interlock::mirror
