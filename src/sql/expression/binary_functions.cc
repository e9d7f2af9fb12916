// The functions on bytea, and hashes.

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>

#include "base/ascii.h"
#include "base/check.h"
#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/types/bytea_text.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

using enum TypeId;

constexpr std::size_t base64_line_length = 76;

// A text result has the digest in hexadecimal.
template <const EVP_MD* (*get_algorithm)()>
Value compute_digest(const Call& call) {
  std::array<char, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  CHECK(EVP_Digest(call.get_string(0).data(), call.get_string(0).size(),
                   reinterpret_cast<unsigned char*>(digest.data()), &size, get_algorithm(),
                   nullptr) == 1);
  const std::string_view bytes(digest.data(), size);
  return Value(call.result_type == text ? format_hex(bytes) : std::string(bytes));
}

[[noreturn]] void throw_unknown_encoding(std::string_view name) {
  throw_error(error_code::invalid_parameter_value, "unrecognized encoding: \"{}\"", name);
}

std::string format_base64(std::string_view bytes) {
  std::string text;
  constexpr std::size_t bytes_per_line = base64_line_length / 4 * 3;
  for (; bytes.size() >= bytes_per_line; bytes.remove_prefix(bytes_per_line)) {
    text += absl::Base64Escape(to_absl(bytes.substr(0, bytes_per_line))) + '\n';
  }
  return text + absl::Base64Escape(to_absl(bytes));
}

Value encode_bytes(const Call& call) {
  const std::string format = to_lower_case(call.get_string(1));
  check_string_size(call.get_string(0).size());
  if (format == "hex") return Value(format_hex(call.get_string(0)));
  if (format == "escape") return Value(format_escaped_bytes(call.get_string(0)));
  if (format != "base64") throw_unknown_encoding(format);
  return Value(format_base64(call.get_string(0)));
}

Value decode_bytes(const Call& call) {
  const std::string format = to_lower_case(call.get_string(1));
  if (format == "hex") return Value(parse_hex(call.get_string(0)));
  if (format == "escape") return Value(parse_escaped_bytes(call.get_string(0)));
  if (format != "base64") throw_unknown_encoding(format);
  std::string digits(call.get_string(0));
  std::erase_if(digits, [](char byte) {
    return byte == ' ' || byte == '\t' || byte == '\n' || byte == '\r';
  });
  // Abseil also accepts missing padding, "." as padding, and other white space.
  const bool is_well_formed =
      digits.size() % 4 == 0 && digits.find_first_of(".\f\v") == digits.npos;
  std::string bytes;
  if (!is_well_formed || !absl::Base64Unescape(digits, &bytes))
    throw Error(error_code::invalid_parameter_value, "invalid base64 sequence");
  return Value(std::move(bytes));
}

Value convert_utf8(const Call& call) {
  const std::string encoding = to_lower_case(call.get_string(1));
  if (encoding != "utf8" && encoding != "utf-8") {
    throw_error(error_code::feature_not_supported, "encoding \"{}\" is not supported",
                call.get_string(1));
  }
  validate_utf8(call.get_string(0));
  return Value(std::string(call.get_string(0)));
}

Value count_bytes(const Call& call) { return Value(call.get_string(0).size()); }

Value concatenate_bytes(const Call& call) {
  check_string_size(call.get_string(0).size() + call.get_string(1).size());
  return Value(std::string(call.get_string(0)).append(call.get_string(1)));
}

Value get_byte_range(const Call& call) {
  std::string_view bytes = call.get_string(0);
  const std::int64_t start = call.get_integer(1) - 1;
  if (call.arguments.size() > 2) {
    if (call.get_integer(2) < 0)
      throw Error(error_code::substring_error, "negative substring length not allowed");
    bytes = bytes.substr(0, std::max<std::int64_t>(start + call.get_integer(2), 0));
  }
  return Value(std::string(bytes.substr(std::clamp<std::int64_t>(start, 0, std::ssize(bytes)))));
}

Value get_byte(const Call& call) {
  const std::string_view bytes = call.get_string(0);
  const std::int64_t index = call.get_integer(1);
  if (index < 0 || index >= std::ssize(bytes)) {
    throw_error(error_code::array_subscript_error, "index {} out of valid range, 0..{}", index,
                std::ssize(bytes) - 1);
  }
  return Value(static_cast<unsigned char>(bytes[index]));
}

template <typename Unsigned>
Value format_integer_as_hex(const Call& call) {
  return Value(fmt::format("{:x}", static_cast<Unsigned>(call.get_integer(0))));
}

}  // namespace

std::vector<BuiltinFunction> get_binary_functions() {
  return {
      {"md5", {text}, text, compute_digest<EVP_md5>},
      {"md5", {bytea}, text, compute_digest<EVP_md5>},
      {"sha224", {bytea}, bytea, compute_digest<EVP_sha224>},
      {"sha256", {bytea}, bytea, compute_digest<EVP_sha256>},
      {"sha384", {bytea}, bytea, compute_digest<EVP_sha384>},
      {"sha512", {bytea}, bytea, compute_digest<EVP_sha512>},
      {"encode", {bytea, text}, text, encode_bytes},
      {"decode", {text, text}, bytea, decode_bytes},
      {"convert_from", {bytea, text}, text, convert_utf8},
      {"convert_to", {text, text}, bytea, convert_utf8},
      {"length", {bytea}, integer, count_bytes},
      {"octet_length", {bytea}, integer, count_bytes},
      {"||", {bytea, bytea}, bytea, concatenate_bytes},
      {"substr", {bytea, integer}, bytea, get_byte_range},
      {"substr", {bytea, integer, integer}, bytea, get_byte_range},
      {"substring", {bytea, integer}, bytea, get_byte_range},
      {"substring", {bytea, integer, integer}, bytea, get_byte_range},
      {"get_byte", {bytea, integer}, integer, get_byte},
      {"to_hex", {integer}, text, format_integer_as_hex<std::uint32_t>},
      {"to_hex", {bigint}, text, format_integer_as_hex<std::uint64_t>},
  };
}

}  // namespace interlock::sql
