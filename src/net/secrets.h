#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>

namespace interlock::net {

// Returns `size` bytes from a cryptographically secure generator. Thread-safe.
std::string generate_random_bytes(std::size_t size);

// Returns `size` random bytes as hexadecimal digits, for cluster ids and passwords.
std::string generate_random_hex(std::size_t size);

// Replaces `path` atomically and durably with a file that only its owner can read. Throws Error.
void write_private_file(const std::filesystem::path& path, std::string_view contents);

}  // namespace interlock::net
