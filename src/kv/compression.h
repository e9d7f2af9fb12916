#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace interlock::kv {

// Appends `bytes` as an LZ4 block and returns their size. If that gains little, appends them as
// they are and returns 0.
std::uint32_t append_compressed(std::string_view bytes, std::string& output);
// Reverses append_compressed(), which returned `uncompressed_size`. Throws Error.
std::string decompress_block(std::string_view block, std::uint32_t uncompressed_size);

// The same in place.
std::uint32_t compress_bytes(std::string& bytes);
void decompress_bytes(std::string& bytes, std::uint32_t uncompressed_size);

}  // namespace interlock::kv
