#pragma once

#include <string>
#include <string_view>

// The text encodings of binary strings. The parsers throw Error.
namespace interlock::sql {

// Accepts the hex format, "\x" and digits, and the escape format.
std::string parse_bytea(std::string_view text);
std::string parse_hex(std::string_view text);
std::string parse_escaped_bytes(std::string_view text);
std::string format_hex(std::string_view bytes);
std::string format_escaped_bytes(std::string_view bytes);

}  // namespace interlock::sql
