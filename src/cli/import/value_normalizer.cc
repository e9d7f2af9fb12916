#include "cli/import/value_normalizer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <stdexcept>

namespace interlock::cli {
namespace {

constexpr int month_count = 12;
constexpr std::string_view digit_characters = "0123456789";
constexpr std::string_view date_separators = "-/., ";

bool is_digits(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, absl::ascii_isdigit);
}

// Returns the digits of `text` if they are ungrouped, or grouped in threes by one of `marks`.
std::optional<std::string> remove_grouping(std::string_view text, std::string_view marks) {
  if (text.empty() || is_digits(text)) return std::string(text);
  const std::size_t first_mark = text.find_first_of(marks);
  if (first_mark > 3 || text.front() == '0') return std::nullopt;
  std::string digits(text.substr(0, first_mark));
  if (!is_digits(digits)) return std::nullopt;
  for (std::size_t offset = first_mark; offset < text.size(); offset += 4) {
    const std::string_view group = text.substr(offset + 1, 3);
    if (text[offset] != text[first_mark] || group.size() != 3 || !is_digits(group)) {
      return std::nullopt;
    }
    digits += group;
  }
  return digits;
}

// Returns `text` with a decimal point and no grouping, if it is a number with `decimal_mark`.
std::optional<std::string> parse_number(std::string_view text, char decimal_mark) {
  const std::size_t sign_size = text.starts_with('-') || text.starts_with('+') ? 1 : 0;
  const std::size_t mark = text.find(decimal_mark);
  std::optional<std::string> number =
      remove_grouping(text.substr(0, mark).substr(sign_size), decimal_mark == '.' ? ", '" : ". '");
  if (!number) return std::nullopt;
  number = std::string(text.substr(0, sign_size)) + *number;
  if (mark == text.npos) return number;
  const std::string_view fraction = text.substr(mark + 1);
  const std::size_t exponent = fraction.find_first_of("eE");
  if (!is_digits(fraction.substr(0, exponent))) return std::nullopt;
  return number->append(".").append(fraction);
}

std::string replace_typographic_characters(std::string_view text) {
  std::string result(text);
  if (std::ranges::all_of(text, absl::ascii_isascii)) return result;
  absl::StrReplaceAll({{"\u00A0", " "}, {"\u202F", " "}, {"\u2019", "'"}, {"\u2212", "-"}},
                      &result);
  return result;
}

std::string_view consume_span(std::string_view& text, std::string_view characters) {
  const std::string_view prefix = text.substr(0, text.find_first_not_of(characters));
  text.remove_prefix(prefix.size());
  return prefix;
}

// The server takes a date with a month name as it is, and would choose the century, and which
// number is the day, of "01-Feb-26".
bool lacks_full_year(std::string_view text) {
  for (int index = 0; index < 2; ++index) {
    text.remove_prefix(std::min(text.find_first_of(digit_characters), text.size()));
    const std::size_t digit_count = consume_span(text, digit_characters).size();
    if (digit_count == 0 || digit_count >= 4) return false;
  }
  return true;
}

std::invalid_argument make_short_year_error(std::string_view text) {
  return std::invalid_argument(fmt::format("\"{:.80}\" has no four-digit year", text));
}

}  // namespace

Readings read_number(std::string_view text) {
  if (is_digits(text)) return {std::string(text), std::string(text)};
  const std::string number = replace_typographic_characters(text);
  Readings readings{parse_number(number, '.'), parse_number(number, ',')};
  return readings[0] || readings[1] ? readings : Readings{number, number};
}

std::string remove_zero_fraction(std::string number) {
  const std::size_t last = number.find_last_not_of('0');
  if (last != number.npos && last > 0 && number[last] == '.') number.resize(last);
  return number;
}

Readings read_date(std::string_view text) {
  const std::string date = replace_typographic_characters(text);
  std::string_view rest = date;
  std::array<std::string_view, 3> fields;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    if (index > 0) consume_span(rest, date_separators);
    fields[index] = consume_span(rest, digit_characters);
  }
  const auto [first, second, third] = fields;
  if (first.empty() || third.empty() || first.size() > 4) {
    if (lacks_full_year(date)) throw make_short_year_error(text);
    return {date, date};
  }

  // As in "2026. 02. 01." and "2/1/2026, 08:30".
  if (rest == "." || rest.starts_with(". ") || rest.starts_with(", ")) rest.remove_prefix(1);
  const auto format_date = [&](auto year, auto month, auto day) {
    return fmt::format("{}-{:0>2}-{:0>2}{}", year, month, day, rest);
  };
  if (first.size() == 4) {
    const std::string iso_date = format_date(first, second, third);
    return {iso_date, iso_date};
  }
  if (third.size() != 4) throw make_short_year_error(text);
  const auto is_month = [](std::string_view field) {
    return field.size() <= 2 && std::stoi(std::string(field)) <= month_count;
  };
  Readings readings{format_date(third, second, first), format_date(third, first, second)};
  if (is_month(first) == is_month(second)) {
    if (!is_month(first)) readings[1] = readings[0];  // The server rejects it.
  } else {
    readings[is_month(first) ? 0 : 1].reset();
  }
  return readings;
}

}  // namespace interlock::cli
