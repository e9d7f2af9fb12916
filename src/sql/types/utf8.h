#pragma once

#include <cstddef>
#include <string_view>

namespace interlock::sql {

// Throws Error unless `text` is UTF-8 without NUL characters.
void validate_utf8(std::string_view text);

// These require valid UTF-8.
std::size_t count_characters(std::string_view text);
// Returns the size in bytes of the first `character_count` characters, or of all if there are
// fewer.
std::size_t get_prefix_size(std::string_view text, std::size_t character_count);

}  // namespace interlock::sql
