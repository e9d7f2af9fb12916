#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include <string>
#include <string_view>

// Abseil's string functions for std::string_view, which Debian's build of Abseil does not accept.
namespace interlock {

inline absl::string_view to_absl(std::string_view text) { return {text.data(), text.size()}; }

inline std::string to_lower_case(std::string_view text) {
  return absl::AsciiStrToLower(to_absl(text));
}

inline std::string to_upper_case(std::string_view text) {
  return absl::AsciiStrToUpper(to_absl(text));
}

inline bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return left.size() == right.size() && absl::EqualsIgnoreCase(to_absl(left), to_absl(right));
}

inline std::string_view trim_whitespace(std::string_view text) {
  // Abseil calls a function for each character that it tests.
  if (text.empty() || (text.front() > ' ' && text.back() > ' ')) return text;
  const absl::string_view trimmed = absl::StripAsciiWhitespace(to_absl(text));
  return {trimmed.data(), trimmed.size()};
}

// These ignore letter case, and return false if `text` lacks the affix.
inline bool skip_prefix(std::string_view& text, std::string_view prefix) {
  if (text.size() < prefix.size()) return false;
  for (std::size_t index = 0; index < prefix.size(); ++index) {
    if (absl::ascii_tolower(text[index]) != absl::ascii_tolower(prefix[index])) return false;
  }
  text.remove_prefix(prefix.size());
  return true;
}

inline bool skip_suffix(std::string_view& text, std::string_view suffix) {
  if (!absl::EndsWithIgnoreCase(to_absl(text), to_absl(suffix))) return false;
  text.remove_suffix(suffix.size());
  return true;
}

}  // namespace interlock
