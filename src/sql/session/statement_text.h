#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

// The forms in which other users and the log see a statement.
namespace interlock::sql {

// Equal for statements that differ only in constants, comments, spacing or the case of words. Not
// 0.
std::uint64_t compute_query_id(std::string_view text);
// Returns the start of `text`, with a parameter in place of each constant.
std::string replace_constants(std::string_view text);
// Replaces the strings that contain or follow the word PASSWORD. `text` may be truncated.
std::string redact_passwords(std::string_view text);

// Returns the longest prefix of `text` that has whole characters and at most `max_size` bytes.
std::string_view truncate_text(std::string_view text, std::size_t max_size);

}  // namespace interlock::sql
