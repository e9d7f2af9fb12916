#include "pgwire/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>
#include <stringprep.h>

#include <cstdlib>
#include <memory>
#include <vector>

#include "base/ascii.h"
#include "base/check.h"
#include "base/error.h"

namespace interlock::pgwire {
namespace {

constexpr int default_iteration_count = 4096;
constexpr int max_iteration_count = 1'000'000;
constexpr std::size_t key_size = SHA256_DIGEST_LENGTH;

struct Verifier {
  int iteration_count = default_iteration_count;
  std::string salt;
  std::string stored_key;
  std::string server_key;
};

const unsigned char* to_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

unsigned char* to_mutable_bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

std::string encode_base64(std::string_view bytes) { return absl::Base64Escape(to_absl(bytes)); }

std::string compute_hmac(std::string_view key, std::string_view data) {
  std::string digest(key_size, '\0');
  CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), to_bytes(data), data.size(),
             to_mutable_bytes(digest), nullptr) != nullptr);
  return digest;
}

std::string compute_hash(std::string_view data) {
  std::string digest(key_size, '\0');
  SHA256(to_bytes(data), data.size(), to_mutable_bytes(digest));
  return digest;
}

bool are_keys_equal(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

// As in PostgreSQL's clients, a password that SASLprep rejects or empties is used unchanged.
std::string normalize_password(std::string_view password) {
  std::string original(password);
  if (original.find('\0') != std::string::npos) return original;
  char* prepared = nullptr;
  const int status =
      stringprep_profile(original.c_str(), &prepared, "SASLprep", STRINGPREP_NO_UNASSIGNED);
  const std::unique_ptr<char, decltype(&std::free)> owner(prepared, &std::free);
  return status == STRINGPREP_OK && *prepared != '\0' ? std::string(prepared) : original;
}

Verifier derive_verifier(std::string_view password, std::string_view salt, int iteration_count) {
  const std::string normalized = normalize_password(password);
  std::string salted_password(key_size, '\0');
  CHECK(PKCS5_PBKDF2_HMAC(normalized.data(), static_cast<int>(normalized.size()), to_bytes(salt),
                          static_cast<int>(salt.size()), iteration_count, EVP_sha256(), key_size,
                          to_mutable_bytes(salted_password)) == 1);
  return {iteration_count, std::string(salt),
          compute_hash(compute_hmac(salted_password, "Client Key")),
          compute_hmac(salted_password, "Server Key")};
}

std::string format_verifier(const Verifier& verifier) {
  return fmt::format("SCRAM-SHA-256${}:{}${}:{}", verifier.iteration_count,
                     encode_base64(verifier.salt), encode_base64(verifier.stored_key),
                     encode_base64(verifier.server_key));
}

std::optional<Verifier> parse_verifier(std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), absl::ByAnyChar("$:"));
  Verifier verifier;
  if (fields.size() == 5 && fields[0] == "SCRAM-SHA-256" &&
      absl::SimpleAtoi(fields[1], &verifier.iteration_count) && verifier.iteration_count > 0 &&
      verifier.iteration_count <= max_iteration_count &&
      absl::Base64Unescape(fields[2], &verifier.salt) &&
      absl::Base64Unescape(fields[3], &verifier.stored_key) &&
      absl::Base64Unescape(fields[4], &verifier.server_key) &&
      verifier.stored_key.size() == key_size && verifier.server_key.size() == key_size) {
    return verifier;
  }
  return std::nullopt;
}

[[noreturn]] void throw_malformed_message(std::string detail) {
  Error error(error_code::protocol_violation, "malformed SCRAM message");
  error.detail = std::move(detail);
  throw error;
}

// Removes "`name`=value," from the front of `message`, and returns the value.
std::string_view read_attribute(std::string_view& message, char name) {
  if (message.size() < 2 || message[0] != name || message[1] != '=') {
    throw_malformed_message(fmt::format("Expected attribute \"{}\".", name));
  }
  const std::string_view attribute = message.substr(0, message.find(','));
  message.remove_prefix(std::min(attribute.size() + 1, message.size()));
  return attribute.substr(2);
}

}  // namespace

std::string create_scram_verifier(std::string_view password, std::string_view salt) {
  return format_verifier(derive_verifier(password, salt, default_iteration_count));
}

bool verify_password(std::string_view password, std::string_view verifier) {
  const std::optional<Verifier> expected = parse_verifier(verifier);
  return expected &&
         are_keys_equal(
             derive_verifier(password, expected->salt, expected->iteration_count).stored_key,
             expected->stored_key);
}

bool is_scram_verifier(std::string_view text) { return parse_verifier(text).has_value(); }

std::string create_mock_verifier(std::string_view user_name, std::string_view secret) {
  const std::string zero_key(key_size, '\0');  // No preimage is known.
  return format_verifier({default_iteration_count,
                          compute_hmac(secret, user_name).substr(0, scram_salt_size), zero_key,
                          zero_key});
}

ScramExchange::ScramExchange(std::string verifier, std::string_view nonce_bytes)
    : verifier_(std::move(verifier)), nonce_(encode_base64(nonce_bytes)) {
  CHECK(is_scram_verifier(verifier_));
}

std::string ScramExchange::process_first_message(std::string_view client_first) {
  gs2_header_ = client_first.substr(0, 3);
  if (gs2_header_ != "n,," && gs2_header_ != "y,,") {
    throw_malformed_message("Channel binding and authorization identities are not supported.");
  }
  const std::string_view bare_message = client_first.substr(3);
  std::string_view remaining = bare_message;
  read_attribute(remaining, 'n');  // The user name of the start-up message applies instead.
  nonce_.insert(0, read_attribute(remaining, 'r'));

  const Verifier verifier = *parse_verifier(verifier_);
  std::string server_first =
      fmt::format("r={},s={},i={}", nonce_, encode_base64(verifier.salt), verifier.iteration_count);
  transcript_ = fmt::format("{},{}", bare_message, server_first);
  return server_first;
}

std::optional<std::string> ScramExchange::process_final_message(
    std::string_view client_final) const {
  std::string_view remaining = client_final;
  if (read_attribute(remaining, 'c') != encode_base64(gs2_header_)) {
    throw_malformed_message("The channel binding differs from the first message.");
  }
  if (read_attribute(remaining, 'r') != nonce_)
    throw_malformed_message("The nonce does not match.");
  const std::size_t proof_offset = client_final.rfind(",p=");
  std::string client_key;
  if (proof_offset == std::string_view::npos ||
      !absl::Base64Unescape(std::string(client_final.substr(proof_offset + 3)), &client_key) ||
      client_key.size() != key_size) {
    throw_malformed_message("The proof is missing or invalid.");
  }

  const Verifier verifier = *parse_verifier(verifier_);
  const std::string signed_text =
      fmt::format("{},{}", transcript_, client_final.substr(0, proof_offset));
  const std::string signature = compute_hmac(verifier.stored_key, signed_text);
  for (std::size_t index = 0; index < key_size; ++index) {
    client_key[index] = static_cast<char>(client_key[index] ^ signature[index]);
  }
  if (!are_keys_equal(compute_hash(client_key), verifier.stored_key)) return std::nullopt;
  return "v=" + encode_base64(compute_hmac(verifier.server_key, signed_text));
}

}  // namespace interlock::pgwire
