#include "sql/types/datetime_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <iterator>
#include <utility>

#include "base/ascii.h"
#include "base/error.h"
#include "sql/types/datetime.h"
#include "sql/types/zone_abbreviations.h"

namespace interlock::sql {
namespace {

constexpr int max_utc_offset_seconds = 16 * 3600 - 1;

[[noreturn]] void throw_field_overflow(std::string_view text) {
  throw_error(error_code::datetime_field_overflow, "date/time field value out of range: \"{}\"",
              text);
}

struct Number {
  std::int64_t value = 0;
  std::size_t digit_count = 0;  // 0 if there is no number.
};

Number consume_number(std::string_view& text) {
  constexpr std::size_t max_digit_count = 9;
  Number number;
  while (!text.empty() && absl::ascii_isdigit(text.front()) &&
         number.digit_count < max_digit_count) {
    number = {number.value * 10 + (text.front() - '0'), number.digit_count + 1};
    text.remove_prefix(1);
  }
  return number;
}

template <typename Predicate>
std::string_view consume_while(std::string_view& text, Predicate predicate) {
  const std::string_view prefix(text.begin(), std::ranges::find_if_not(text, predicate));
  text.remove_prefix(prefix.size());
  return prefix;
}

// Returns the month's number, or 0 and leaves `text` unchanged.
int consume_month_name(std::string_view& text) {
  std::string_view rest = text;
  const std::string_view word = consume_while(rest, absl::ascii_isalpha);
  for (std::size_t index = 0; index < month_names.size() && !word.empty(); ++index) {
    if (equals_ignoring_case(word, month_names[index]) ||
        equals_ignoring_case(word, month_names[index].substr(0, 3))) {
      text = rest;
      return static_cast<int>(index + 1);
    }
  }
  return 0;
}

struct DateFields {
  Number year;
  std::int64_t month = 0;
  std::int64_t day = 0;
};

// Accepts YYYYMMDD, year-month-day, month-day-year, and day-month-year with a month name.
std::optional<DateFields> consume_date(std::string_view& text) {
  std::array<Number, 3> fields;
  std::optional<std::size_t> month_name_index;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    if (index > 0) {
      consume_while(text, [](char byte) { return absl::StrContains("-/., ", byte); });
    }
    fields[index] = consume_number(text);
    const std::int64_t value = fields[index].value;
    if (index == 0 && fields[0].digit_count == 8) {
      return DateFields{{value / 10000, 4}, value / 100 % 100, value % 100};
    }
    if (fields[index].digit_count > 0) continue;
    fields[index].value = consume_month_name(text);
    if (fields[index].value == 0 || month_name_index || index == 2) return std::nullopt;
    month_name_index = index;
  }
  if (fields[0].digit_count > 2) return DateFields{fields[0], fields[1].value, fields[2].value};
  if (month_name_index == 1) return DateFields{fields[2], fields[1].value, fields[0].value};
  return DateFields{fields[2], fields[0].value, fields[1].value};
}

bool consume_word(std::string_view& text, std::string_view word) {
  if (!equals_ignoring_case(text.substr(0, word.size()), word)) return false;
  if (text.size() > word.size() && absl::ascii_isalpha(text[word.size()])) return false;
  text = trim_whitespace(text.substr(word.size()));
  return true;
}

std::optional<absl::CivilDay> consume_day(std::string_view& text, const Environment& environment) {
  for (const auto& [word, offset] : {std::pair{"yesterday", -1}, {"today", 0}, {"tomorrow", 1}}) {
    if (!consume_word(text, word)) continue;
    const std::int64_t now =
        convert_to_local(environment.transaction_timestamp, environment.time_zone);
    return split_timestamp(now).day + offset;
  }
  const std::string_view whole_text = text;
  bool is_bc = skip_suffix(text, " bc");
  const bool has_era = is_bc || skip_suffix(text, " ad");
  const std::optional<DateFields> fields = consume_date(text);
  if (!fields) return std::nullopt;
  // JDBC writes the era of a date before its zone.
  if (std::string_view rest = trim_whitespace(text); !has_era) {
    is_bc = consume_word(rest, "bc");
    if (is_bc || consume_word(rest, "ad")) text = rest;
  }
  std::int64_t year = fields->year.value;
  if (fields->year.digit_count <= 2 && !is_bc) year += year < 70 ? 2000 : 1900;
  if (year == 0) throw_field_overflow(whole_text);
  return make_civil_day(is_bc ? 1 - year : year, fields->month, fields->day);
}

// Returns 0 if `text` does not start with a time.
std::int64_t consume_time_of_day(std::string_view& text) {
  const std::string_view whole_text = text;
  std::string_view rest = text;
  skip_prefix(rest, "T");
  std::optional<std::int64_t> time = consume_clock_time(rest);
  if (!time) return 0;
  text = trim_whitespace(rest);
  constexpr std::int64_t noon = 12 * microseconds_per_hour;
  // PostgreSQL reads PM-5 as a POSIX zone that is named PM, so it stays for the caller to refuse.
  const bool is_zone = text.find('-') == std::string_view("pm").size();
  if (const bool is_pm = !is_zone && consume_word(text, "pm");
      is_pm || (!is_zone && consume_word(text, "am"))) {
    if (*time >= noon + microseconds_per_hour) throw_field_overflow(whole_text);
    time = *time % noon + (is_pm ? noon : 0);
  }
  if (*time > microseconds_per_day) throw_field_overflow(whole_text);
  return *time;
}

// Returns nullopt for a syntax error.
std::optional<std::int64_t> convert_from_zone(std::int64_t timestamp, std::string_view zone_text) {
  if (const std::optional<int> offset = parse_utc_offset(zone_text)) {
    if (std::abs(*offset) > max_utc_offset_seconds) {
      throw_error(error_code::invalid_time_zone_displacement_value,
                  "time zone displacement out of range: \"{}\"", zone_text);
    }
    return check_timestamp(timestamp - *offset * microseconds_per_second);
  }
  const bool is_name =
      absl::ascii_isalpha(zone_text.front()) &&
      (absl::StrContains(to_absl(zone_text), '/') ||
       find_abbreviated_zone(zone_text, timestamp, true) || find_time_zone(zone_text));
  if (!is_name) return std::nullopt;
  return convert_to_utc(timestamp, get_zone_by_name_or_abbreviation(zone_text, timestamp, true));
}

// True if `zone_text` is the full name of a zone whose offset depends on the date.
bool has_varying_offset(std::string_view zone_text) {
  if (find_abbreviated_zone(zone_text, 0, true)) return false;
  const std::optional<TimeZone> zone = find_time_zone(zone_text);
  TimeZone::CivilTransition transition;
  return zone && zone->NextTransition(absl::InfinitePast(), &transition);
}

std::optional<std::int64_t> find_special_value(std::string_view text, TypeId type,
                                               const Environment& environment) {
  if (equals_ignoring_case(text, "infinity")) return infinite_future;
  if (equals_ignoring_case(text, "-infinity")) return infinite_past;
  std::int64_t timestamp = -unix_epoch_offset_seconds * microseconds_per_second;
  if (equals_ignoring_case(text, "now")) {
    timestamp = convert_to_local(environment.transaction_timestamp,
                                 type == TypeId::timestamptz ? TimeZone() : environment.time_zone);
  } else if (!equals_ignoring_case(text, "epoch")) {
    return std::nullopt;
  }
  return type == TypeId::date ? convert_timestamp_to_date(timestamp) : timestamp;
}

// Several times faster than fmt's padding.
void append_padded(std::string& output, std::uint64_t number, int width) {
  if (width == 2 && number < 100) {
    output += static_cast<char>('0' + number / 10);
    output += static_cast<char>('0' + number % 10);
    return;
  }
  const fmt::format_int digits(number);
  for (auto size = static_cast<int>(digits.size()); size < width; ++size) output += '0';
  output.append(digits.data(), digits.size());
}

void append_utc_offset(std::string& output, int offset) {
  const int seconds = std::abs(offset);
  append_padded(output += offset < 0 ? '-' : '+', seconds / 3600, 2);
  if (seconds % 3600 != 0) append_padded(output += ':', seconds / 60 % 60, 2);
  if (seconds % 60 != 0) append_padded(output += ':', seconds % 60, 2);
}

}  // namespace

std::optional<std::int64_t> parse_datetime(std::string_view text, TypeId type,
                                           const Environment& environment) {
  if (const auto value = find_special_value(text, type, environment)) return value;
  const std::optional<absl::CivilDay> day = consume_day(text, environment);
  // What follows a hyphen here could be a time of day or a UTC offset.
  if (!day || text.starts_with('-')) return std::nullopt;
  text = trim_whitespace(text);
  const std::int64_t time_of_day = consume_time_of_day(text);

  if (type == TypeId::timestamptz) {
    const std::int64_t timestamp = join_timestamp({*day, time_of_day});
    return text.empty() ? convert_to_utc(timestamp, environment.time_zone)
                        : convert_from_zone(timestamp, text);
  }
  // The other types validate a zone and ignore it.
  if (!text.empty() && !convert_from_zone(0, text)) return std::nullopt;
  return type == TypeId::date ? check_date(*day - epoch_day) : join_timestamp({*day, time_of_day});
}

std::optional<std::int64_t> parse_time_of_day(std::string_view text,
                                              const Environment& environment) {
  if (equals_ignoring_case(text, "allballs")) return 0;
  if (equals_ignoring_case(text, "now")) {
    return split_timestamp(*find_special_value(text, TypeId::timestamp, environment)).time_of_day;
  }
  const bool has_day = text.find_first_of("-/") < text.find(':');
  if (has_day && !consume_day(text, environment)) return std::nullopt;
  text = trim_whitespace(text);
  const std::size_t size = text.size();
  const std::int64_t time_of_day = consume_time_of_day(text);
  if (text.size() == size || (!text.empty() && !convert_from_zone(0, text))) return std::nullopt;
  if (!has_day && !text.empty() && has_varying_offset(text)) return std::nullopt;
  return time_of_day;
}

void append_datetime(std::string& output, std::int64_t value, TypeId type,
                     const TimeZone& time_zone) {
  if (is_infinite(value)) {
    output += value > 0 ? "infinity" : "-infinity";
    return;
  }
  const int offset = type == TypeId::timestamptz ? get_utc_offset(value, time_zone) : 0;
  const CivilTime time = type == TypeId::date
                             ? CivilTime{epoch_day + value}
                             : split_timestamp(value + offset * microseconds_per_second);
  const std::int64_t year = time.day.year();
  append_padded(output, year > 0 ? year : 1 - year, 4);
  append_padded(output += '-', time.day.month(), 2);
  append_padded(output += '-', time.day.day(), 2);
  if (type != TypeId::date) {
    output += ' ';
    append_clock_time(output, time.time_of_day);
  }
  if (type == TypeId::timestamptz) append_utc_offset(output, offset);
  if (year <= 0) output += " BC";
}

std::optional<std::int64_t> consume_clock_time(std::string_view& text) {
  std::string_view rest = text;
  const Number hours = consume_number(rest);
  if (hours.digit_count == 0 || !skip_prefix(rest, ":")) return std::nullopt;
  const Number minutes = consume_number(rest);
  if (minutes.digit_count == 0) return std::nullopt;
  Number seconds;
  double fraction = 0;
  if (skip_prefix(rest, ":")) {
    seconds = consume_number(rest);
    const char* point = rest.data();
    if (skip_prefix(rest, ".") &&
        !absl::SimpleAtod({point, consume_while(rest, absl::ascii_isdigit).size() + 1},
                          &fraction)) {
      return std::nullopt;
    }
  }
  if (minutes.value > 59 || seconds.value > 60) throw_field_overflow(text);
  text = rest;
  return hours.value * microseconds_per_hour + minutes.value * microseconds_per_minute +
         seconds.value * microseconds_per_second + std::llrint(fraction * 1e6);
}

void append_clock_time(std::string& output, std::uint64_t microseconds) {
  const std::uint64_t seconds = microseconds / microseconds_per_second;
  append_padded(output, seconds / 3600, 2);
  append_padded(output += ':', seconds / 60 % 60, 2);
  append_padded(output += ':', seconds % 60, 2);
  if (const std::uint64_t fraction = microseconds % microseconds_per_second; fraction != 0) {
    append_padded(output += '.', fraction, 6);
    output.resize(output.find_last_not_of('0') + 1);
  }
}

std::optional<int> parse_utc_offset(std::string_view text) {
  const bool is_negative = skip_prefix(text, "-");
  if (!is_negative && !skip_prefix(text, "+")) return std::nullopt;
  const Number first = consume_number(text);
  if (first.digit_count == 0 || first.digit_count > 4) return std::nullopt;
  std::array<std::int64_t, 3> fields = {first.value, 0, 0};
  if (first.digit_count > 2) {
    fields = {first.value / 100, first.value % 100, 0};
  } else {
    for (int index = 1; index < 3 && skip_prefix(text, ":"); ++index) {
      fields[index] = consume_number(text).value;
    }
  }
  if (!text.empty() || fields[0] > 23 || fields[1] > 59 || fields[2] > 59) return std::nullopt;
  const auto seconds = static_cast<int>(fields[0] * 3600 + fields[1] * 60 + fields[2]);
  return is_negative ? -seconds : seconds;
}

std::optional<int> parse_posix_offset(std::string_view text) {
  constexpr std::size_t max_size = std::string_view("+HH").size();
  if (text.substr(0, text.find(':')).size() > max_size || text.ends_with(':')) return std::nullopt;
  return parse_utc_offset(text);
}

TimeZone get_zone_by_name_or_abbreviation(std::string_view name, std::int64_t timestamp,
                                          bool is_local) {
  if (const std::optional<TimeZone> zone = find_abbreviated_zone(name, timestamp, is_local))
    return *zone;
  // Unlike in the TimeZone setting, a bare number is a POSIX offset here.
  if (const std::optional<int> offset = parse_posix_offset(name))
    return absl::FixedTimeZone(-*offset);
  // PostgreSQL would read Abseil's name of a fixed offset with the opposite sign.
  if (double hours = 0; !absl::SimpleAtod(to_absl(name), &hours) && !name.starts_with("Fixed/")) {
    if (const std::optional<TimeZone> zone = find_time_zone(name)) return *zone;
  }
  throw_error(error_code::invalid_parameter_value, "time zone \"{}\" not recognized", name);
}

}  // namespace interlock::sql
