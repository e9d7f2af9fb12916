#include "site/log_page.h"

#include <xxhash.h>
#include <zstd.h>

#include <algorithm>
#include <string>

#include "base/check.h"
#include "base/serialization.h"

namespace interlock::site {

// An entry starts with a transaction id and ends with its leader's clocks, so both ends suffice to
// tell apart the entries of two leaders.
std::uint32_t compute_entry_checksum(std::string_view payload) {
  const std::size_t size = std::min<std::size_t>(payload.size(), 128);
  const std::uint64_t prefix_hash = XXH3_64bits_withSeed(payload.data(), size, payload.size());
  const std::string_view suffix = payload.substr(payload.size() - size);
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(suffix.data(), size, prefix_hash)) | 1;
}

proto::LogPage compress_page(const proto::LogPage& page) {
  constexpr int compression_level = 1;
  const std::string encoded = serialize_message(page);
  proto::LogPage result;
  std::string& frame = *result.mutable_compressed();
  frame.resize(ZSTD_compressBound(encoded.size()));
  const std::size_t size =
      ZSTD_compress(frame.data(), frame.size(), encoded.data(), encoded.size(), compression_level);
  CHECK(ZSTD_isError(size) == 0);
  frame.resize(size);
  return result;
}

bool decompress_page(proto::LogPage& page) {
  const std::string& frame = page.compressed();
  if (frame.empty()) return true;
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > max_message_bytes) return false;  // So are the library's error values.
  std::string encoded(size, '\0');
  return ZSTD_decompress(encoded.data(), size, frame.data(), frame.size()) == size &&
         parse_message(encoded, page);
}

}  // namespace interlock::site
