#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace interlock::pgwire {

inline constexpr std::size_t scram_salt_size = 16;

// Returns a verifier in PostgreSQL's format, "SCRAM-SHA-256$iterations:salt$stored:server".
// `salt` is scram_salt_size bytes from a secure random source. Thread-safe; takes about 1 ms.
std::string create_scram_verifier(std::string_view password, std::string_view salt);

// Returns true if `verifier` was created from `password`. Thread-safe; takes about 1 ms.
bool verify_password(std::string_view password, std::string_view verifier);

}  // namespace interlock::pgwire
