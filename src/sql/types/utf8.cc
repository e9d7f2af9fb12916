#include "sql/types/utf8.h"

#include <fmt/format.h>
#include <unicode/uchar.h>
#include <unicode/utf8.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <utility>

#include "base/error.h"

namespace interlock::sql {
namespace {

bool is_continuation(char byte) { return (byte & 0xc0) == 0x80; }

std::size_t get_sequence_size(unsigned char first_byte) {
  if (first_byte < 0xc0 || first_byte >= 0xf8) return 1;
  return first_byte < 0xe0 ? 2 : (first_byte < 0xf0 ? 3 : 4);
}

// Rejects overlong forms, surrogates and code points above U+10FFFF.
bool is_valid_sequence(std::span<const unsigned char> bytes) {
  const unsigned char first = bytes[0];
  if (first < 0xc2 || first > 0xf4 || bytes.size() != get_sequence_size(first)) return false;
  const unsigned char min_second = first == 0xe0 ? 0xa0 : (first == 0xf0 ? 0x90 : 0x80);
  const unsigned char max_second = first == 0xed ? 0x9f : (first == 0xf4 ? 0x8f : 0xbf);
  return bytes[1] >= min_second && bytes[1] <= max_second &&
         std::ranges::all_of(bytes.subspan(2), is_continuation);
}

template <typename Function>
std::string map_code_points(std::string_view text, Function map_code_point) {
  std::string result;
  result.reserve(text.size());
  while (!text.empty())
    append_code_point(result, map_code_point(static_cast<UChar32>(consume_code_point(text))));
  return result;
}

// True if each of 8 bytes is from 1 to 127.
bool is_plain_ascii_word(const unsigned char* bytes) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return ((word | (word - 0x0101'0101'0101'0101)) & 0x8080'8080'8080'8080) == 0;
}

}  // namespace

void validate_utf8(std::string_view text) {
  const auto* data = reinterpret_cast<const unsigned char*>(text.data());
  for (std::size_t position = 0; position < text.size();) {
    if (position + sizeof(std::uint64_t) <= text.size() && is_plain_ascii_word(data + position)) {
      position += sizeof(std::uint64_t);
      continue;
    }
    if (data[position] > 0 && data[position] < 0x80) {
      ++position;
      continue;
    }
    const std::span bytes(data + position,
                          std::min(get_sequence_size(data[position]), text.size() - position));
    if (!is_valid_sequence(bytes)) {
      throw_error(error_code::character_not_in_repertoire,
                  "invalid byte sequence for encoding \"UTF8\": {:#04x}", fmt::join(bytes, " "));
    }
    position += bytes.size();
  }
}

std::size_t count_characters(std::string_view text) {
  return text.size() - std::ranges::count_if(text, is_continuation);
}

std::size_t get_prefix_size(std::string_view text, std::size_t character_count) {
  std::size_t size = 0;
  for (; character_count > 0 && size < text.size(); --character_count) {
    size += get_sequence_size(text[size]);
  }
  return std::min(size, text.size());
}

std::string_view consume_character(std::string_view& text) {
  const std::string_view character = text.substr(0, get_prefix_size(text, 1));
  text.remove_prefix(character.size());
  return character;
}

char32_t consume_code_point(std::string_view& text) {
  std::size_t size = 0;
  UChar32 code_point = 0;
  U8_NEXT_UNSAFE(text, size, code_point);
  text.remove_prefix(size);
  return code_point;
}

void append_code_point(std::string& output, char32_t code_point) {
  std::array<char, U8_MAX_LENGTH> bytes{};
  std::size_t size = 0;
  U8_APPEND_UNSAFE(bytes, size, code_point);
  output.append(bytes.data(), size);
}

std::string convert_to_lower_case(std::string_view text) {
  return map_code_points(text, u_tolower);
}

std::string convert_to_upper_case(std::string_view text) {
  return map_code_points(text, u_toupper);
}

std::string capitalize_words(std::string_view text) {
  return map_code_points(text, [is_in_word = false](UChar32 code_point) mutable {
    const bool is_alphanumeric = u_hasBinaryProperty(code_point, UCHAR_POSIX_ALNUM) != 0;
    return std::exchange(is_in_word, is_alphanumeric) ? u_tolower(code_point)
                                                      : u_toupper(code_point);
  });
}

}  // namespace interlock::sql
