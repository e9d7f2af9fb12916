#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace interlock::sql {

// Throws Error unless `text` is UTF-8 without NUL characters.
void validate_utf8(std::string_view text);

// These require valid UTF-8.
std::size_t count_characters(std::string_view text);
// Returns the size in bytes of the first `character_count` characters, or of all if there are
// fewer.
std::size_t get_prefix_size(std::string_view text, std::size_t character_count);

// Removes the first character of `text`, which is not empty.
std::string_view consume_character(std::string_view& text);
char32_t consume_code_point(std::string_view& text);
void append_code_point(std::string& output, char32_t code_point);

// These map each character to one character, as PostgreSQL does in a UTF-8 locale of the C library.
std::string convert_to_lower_case(std::string_view text);
std::string convert_to_upper_case(std::string_view text);
// Gives the first letter of each word upper case, and the others lower case.
std::string capitalize_words(std::string_view text);

}  // namespace interlock::sql
