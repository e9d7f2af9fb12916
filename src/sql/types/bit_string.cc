#include "sql/types/bit_string.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "base/big_endian.h"
#include "base/error.h"
#include "sql/types/binary_format.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

constexpr std::size_t bit_length_size = 4;  // In the binary format.

}  // namespace

Value parse_bit_string(std::string_view text) {
  const char prefix = text.empty() ? '\0' : absl::ascii_tolower(text.front());
  if (prefix == 'b' || prefix == 'x') text.remove_prefix(1);
  const std::string_view valid_digits = prefix == 'x' ? "0123456789abcdef" : "01";
  std::string digits;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const std::size_t digit = valid_digits.find(absl::ascii_tolower(text[index]));
    if (digit == std::string_view::npos) {
      throw_error(error_code::invalid_text_representation, "\"{}\" is not a valid {} digit",
                  text.substr(index, get_prefix_size(text.substr(index), 1)),
                  prefix == 'x' ? "hexadecimal" : "binary");
    }
    prefix == 'x' ? digits += fmt::format("{:04b}", digit) : digits += text[index];
  }
  return Value(std::move(digits));
}

Value parse_binary_bit_string(std::string_view bytes) {
  const std::uint64_t length = load_big_endian(bytes.substr(0, bit_length_size));
  if (bytes.size() != bit_length_size + (length + 7) / 8) throw_invalid_binary(TypeId::varbit);
  std::string digits(length, '0');
  for (std::size_t index = 0; index < length; ++index) {
    if ((bytes[bit_length_size + index / 8] & (0x80 >> index % 8)) != 0) digits[index] = '1';
  }
  return Value(std::move(digits));
}

void append_binary_bit_string(std::string& output, std::string_view digits) {
  append_big_endian(output, digits.size(), bit_length_size);
  for (std::size_t index = 0; index < digits.size(); ++index) {
    if (index % 8 == 0) output.push_back('\0');
    if (digits[index] == '1') output.back() = static_cast<char>(output.back() | 0x80 >> index % 8);
  }
}

Value fit_bit_string(std::string_view digits, Type type, CastContext context) {
  const auto length = static_cast<std::size_t>(type.modifier);
  std::string result(digits);
  if (type.id == TypeId::bit || digits.size() > length) result.resize(length, '0');
  if (context == CastContext::explicit_cast || result.size() == digits.size())
    return Value(std::move(result));
  if (type.id == TypeId::varbit)
    throw_error(error_code::string_data_right_truncation, "bit string too long for type {}",
                format_type(type));
  throw_error(error_code::string_data_length_mismatch,
              "bit string length {} does not match type {}", digits.size(), format_type(type));
}

Value convert_integer_to_bits(std::int64_t value, std::size_t length) {
  std::string digits(length, '0');
  for (auto digit = digits.rbegin(); digit != digits.rend(); ++digit, value >>= 1) {
    if ((value & 1) != 0) *digit = '1';
  }
  return Value(std::move(digits));
}

std::int64_t convert_bits_to_integer(std::string_view digits, TypeId type) {
  if (digits.size() > (type == TypeId::integer ? 32 : 64)) throw_out_of_range(type);
  std::uint64_t bits = 0;
  for (const char digit : digits) bits = bits << 1 | (digit == '1' ? 1 : 0);
  return type == TypeId::integer ? static_cast<std::int32_t>(bits)
                                 : static_cast<std::int64_t>(bits);
}

}  // namespace interlock::sql
