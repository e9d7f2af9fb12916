#pragma once

#include <cstddef>
#include <string>

namespace interlock::net {

// Returns `size` bytes from a cryptographically secure generator. Thread-safe.
std::string generate_random_bytes(std::size_t size);

// Returns `size` random bytes as hexadecimal digits, for cluster ids and passwords.
std::string generate_random_hex(std::size_t size);

}  // namespace interlock::net
