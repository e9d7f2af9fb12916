#include "cli/import/value_normalizer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <stdexcept>

namespace interlock::cli {
namespace {

constexpr int month_count = 12;
constexpr std::size_t max_date_length = 64;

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
std::optional<std::string> read_number(std::string_view text, char decimal_mark) {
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

}  // namespace

std::string normalize_number(std::string_view text, std::optional<char> decimal_mark,
                             bool is_point_ambiguous) {
  std::string number(text);
  if (is_digits(text)) return number;
  absl::StrReplaceAll({{"\u00A0", " "}, {"\u202F", " "}, {"\u2019", "'"}, {"\u2212", "-"}},
                      &number);
  const std::optional<std::string> with_point = read_number(number, '.');
  const std::optional<std::string> with_comma = read_number(number, ',');
  if (!with_point && !with_comma) return number;
  if (decimal_mark) {
    if (const auto& reading = *decimal_mark == '.' ? with_point : with_comma) return *reading;
    throw std::invalid_argument(
        fmt::format("\"{}\" is not a number with the decimal mark '{}'", text, *decimal_mark));
  }
  if (!with_point || !with_comma || with_point == with_comma) {
    return with_point ? *with_point : *with_comma;
  }
  if (number.find('.') != number.npos && !is_point_ambiguous) return *with_point;
  throw std::invalid_argument(
      fmt::format("\"{}\" could be {} or {}; pass --decimal-mark point or --decimal-mark comma",
                  text, *with_point, *with_comma));
}

std::string remove_zero_fraction(std::string number) {
  const std::size_t last = number.find_last_not_of('0');
  if (last != number.npos && last > 0 && number[last] == '.') number.resize(last);
  return number;
}

std::string normalize_date(std::string_view text, std::optional<DateOrder> order) {
  const bool is_iso = text.size() > 4 && text[4] == '-' && is_digits(text.substr(0, 4));
  if (is_iso || text.size() > max_date_length) return std::string(text);
  static const std::regex pattern(R"((\d{1,4})([./-])(\d{1,2})\2(\d{1,4})([ T].*)?)");
  std::match_results<std::string_view::const_iterator> match;
  if (!std::regex_match(text.begin(), text.end(), match, pattern)) return std::string(text);

  const auto format_date = [&](int year_group, int month_group, int day_group) {
    return fmt::format("{}-{:0>2}-{:0>2}{}", match.str(year_group), match.str(month_group),
                       match.str(day_group), match.str(5));
  };
  if (match.length(1) == 4) return format_date(1, 3, 4);
  if (match.length(4) != 4) {
    throw std::invalid_argument(fmt::format("\"{}\" has no four-digit year", text));
  }
  const int first = std::stoi(match.str(1));
  const int second = std::stoi(match.str(3));
  if (!order && (first > month_count || first == second)) order = DateOrder::day_month_year;
  if (!order && second > month_count) order = DateOrder::month_day_year;
  if (!order) {
    throw std::invalid_argument(
        fmt::format("\"{}\" could be {} or {}; pass --date-order dmy or --date-order mdy", text,
                    format_date(4, 3, 1), format_date(4, 1, 3)));
  }
  return order == DateOrder::day_month_year ? format_date(4, 3, 1) : format_date(4, 1, 3);
}

}  // namespace interlock::cli
