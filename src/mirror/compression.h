#pragma once

#include <cstdint>
#include <string>

namespace interlock::mirror {

// Replaces `bytes` by an LZ4 block and returns their former size, or returns 0 if that gains
// little.
std::uint32_t compress_bytes(std::string& bytes);
// Reverses compress_bytes(), which returned `uncompressed_size`. Throws Error.
void decompress_bytes(std::string& bytes, std::uint32_t uncompressed_size);

}  // namespace interlock::mirror
