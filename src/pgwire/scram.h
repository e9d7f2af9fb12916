#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

namespace interlock::pgwire {

inline constexpr std::size_t scram_salt_size = 16;

// Returns a verifier in PostgreSQL's format, "SCRAM-SHA-256$iterations:salt$stored:server".
// `salt` is scram_salt_size bytes from a secure random source. Thread-safe; takes about 1 ms.
std::string create_scram_verifier(std::string_view password, std::string_view salt);

// Returns true if `verifier` was created from `password`. Thread-safe; takes about 1 ms.
bool verify_password(std::string_view password, std::string_view verifier);

// Returns true if `text` has the format of create_scram_verifier()'s result.
bool is_scram_verifier(std::string_view text);

// Returns a verifier that no password matches, with a salt that depends only on `user_name` and
// `secret`. An exchange with it does not reveal that the user does not exist.
std::string create_mock_verifier(std::string_view user_name, std::string_view secret);

// The server side of one SCRAM-SHA-256 exchange (RFC 5802, RFC 7677), without channel binding.
// Both methods throw Error (08P01) for a malformed message.
class ScramExchange {
 public:
  // `nonce_bytes` come from a secure random source.
  ScramExchange(std::string verifier, std::string_view nonce_bytes);

  // Returns the server-first-message.
  std::string process_first_message(std::string_view client_first);
  // Returns the server-final-message, or nullopt if the client's proof is wrong.
  std::optional<std::string> process_final_message(std::string_view client_final) const;

 private:
  std::string verifier_;
  std::string nonce_;
  std::string gs2_header_;
  std::string transcript_;  // client-first-message-bare and server-first-message.
};

}  // namespace interlock::pgwire
