#include "sql/types/bytea_text.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "base/ascii.h"
#include "base/error.h"

namespace interlock::sql {

std::string parse_bytea(std::string_view text) {
  return text.starts_with("\\x") ? parse_hex(text.substr(2)) : parse_escaped_bytes(text);
}

std::string parse_hex(std::string_view text) {
  std::string digits;
  for (const char byte : text) {
    if (digits.size() % 2 == 0 && absl::StrContains(" \t\n\r", byte)) continue;
    if (!absl::ascii_isxdigit(byte))
      throw Error(error_code::invalid_parameter_value, "invalid hexadecimal digit");
    digits += byte;
  }
  if (digits.size() % 2 != 0) {
    throw Error(error_code::invalid_parameter_value,
                "invalid hexadecimal data: odd number of digits");
  }
  return absl::HexStringToBytes(digits);
}

std::string parse_escaped_bytes(std::string_view text) {
  std::string bytes;
  while (!text.empty()) {
    if (!skip_prefix(text, "\\") || text.starts_with('\\')) {
      bytes += text.front();
      text.remove_prefix(1);
      continue;
    }
    const std::string digits(text.substr(0, 3));
    if (digits.size() < 3 || digits.front() > '3' ||
        digits.find_first_not_of("01234567") != digits.npos) {
      throw Error(error_code::invalid_text_representation, "invalid input syntax for type bytea");
    }
    bytes += static_cast<char>(std::stoi(digits, nullptr, 8));
    text.remove_prefix(3);
  }
  return bytes;
}

std::string format_hex(std::string_view bytes) { return absl::BytesToHexString(to_absl(bytes)); }

std::string format_escaped_bytes(std::string_view bytes) {
  std::string text;
  for (const unsigned char byte : bytes) {
    if (byte == 0 || byte >= 0x80) {
      text += fmt::format("\\{:03o}", byte);
    } else {
      text.append(byte == '\\' ? 2 : 1, static_cast<char>(byte));
    }
  }
  return text;
}

}  // namespace interlock::sql
