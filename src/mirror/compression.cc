#include "mirror/compression.h"

#include <lz4.h>

#include <memory>
#include <utility>

#include "base/check.h"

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
  const std::string block = std::exchange(bytes, std::string(uncompressed_size, '\0'));
  CHECK(
      std::cmp_equal(LZ4_decompress_safe(block.data(), bytes.data(), static_cast<int>(block.size()),
                                         static_cast<int>(uncompressed_size)),
                     uncompressed_size));
}

}  // namespace interlock::mirror
