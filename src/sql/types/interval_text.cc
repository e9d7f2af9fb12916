#include "sql/types/interval_text.h"

#include <fmt/format.h>

#include <cmath>
#include <cstdlib>
#include <iterator>

#include "base/ascii.h"
#include "base/error.h"
#include "sql/types/datetime.h"
#include "sql/types/datetime_text.h"

namespace interlock::sql {
namespace {

struct Quantity {
  __int128 whole = 0;
  double fraction = 0;
};

std::string_view consume_characters(std::string_view& text, std::string_view characters) {
  const std::string_view prefix = text.substr(0, text.find_first_not_of(characters));
  text.remove_prefix(prefix.size());
  return prefix;
}

void skip_spaces(std::string_view& text) { consume_characters(text, " \t\n\r,"); }

int consume_sign(std::string_view& text) {
  const bool is_negative = skip_prefix(text, "-");
  if (!is_negative) skip_prefix(text, "+");
  skip_spaces(text);
  return is_negative ? -1 : 1;
}

std::optional<Quantity> consume_quantity(std::string_view& text, int sign) {
  const std::string_view number = consume_characters(text, "0123456789.");
  const std::string_view whole_text = number.substr(0, number.find('.'));
  const std::string_view fraction_text = number.substr(whole_text.size());
  std::int64_t whole = 0;
  double fraction = 0;
  if (number.empty() || (!whole_text.empty() && !absl::SimpleAtoi(to_absl(whole_text), &whole)) ||
      (fraction_text.size() > 1 && !absl::SimpleAtod(to_absl(fraction_text), &fraction))) {
    return std::nullopt;
  }
  return Quantity{sign * whole, sign * fraction};
}

// Sums the fields of an interval. Each unit may occur once.
class IntervalBuilder {
 public:
  // A fraction of a year becomes months; any other becomes days and microseconds.
  bool add_quantity(const Quantity& quantity, TimeUnit unit) {
    if (unit == TimeUnit::quarter || !claim_unit(unit)) return false;
    const Interval length = get_unit_length(unit);
    months_ += quantity.whole * length.months;
    days_ += quantity.whole * length.days;
    microseconds_ += quantity.whole * length.microseconds;
    if (unit >= TimeUnit::year) {
      months_ += std::llrint(quantity.fraction * length.months);
      return true;
    }
    const double days = quantity.fraction * (length.months * days_per_month + length.days);
    days_ += static_cast<std::int64_t>(days);
    const double microseconds =
        std::fmod(days, 1) * microseconds_per_day + quantity.fraction * length.microseconds;
    // As in PostgreSQL, a tie rounds toward zero.
    microseconds_ += std::llround(std::nextafter(microseconds, 0.0));
    return true;
  }

  bool add_clock_time(std::int64_t microseconds) {
    microseconds_ += microseconds;
    return claim_unit(TimeUnit::hour) && claim_unit(TimeUnit::minute) &&
           claim_unit(TimeUnit::second);
  }

  std::optional<Interval> build_interval(int sign) const {
    if (used_units_ == 0) return std::nullopt;
    return make_interval(sign * months_, sign * days_, sign * microseconds_);
  }

 private:
  bool claim_unit(TimeUnit unit) {
    const unsigned bit = 1U << static_cast<unsigned>(unit);
    const bool is_unused = (used_units_ & bit) == 0;
    used_units_ |= bit;
    return is_unused;
  }

  __int128 months_ = 0;
  __int128 days_ = 0;
  __int128 microseconds_ = 0;
  unsigned used_units_ = 0;
};

// `text` is in lower case, without the leading "p".
std::optional<Interval> parse_iso_interval(std::string_view text) {
  IntervalBuilder builder;
  bool is_time = false;
  while (!text.empty()) {
    if (skip_prefix(text, "t")) is_time = true;
    const std::optional<Quantity> quantity = consume_quantity(text, consume_sign(text));
    std::optional<TimeUnit> unit = find_time_unit(text.substr(0, 1));
    if (unit == TimeUnit::minute && !is_time) unit = TimeUnit::month;
    if (!quantity || !unit || (*unit < TimeUnit::day) != is_time ||
        !builder.add_quantity(*quantity, *unit)) {
      return std::nullopt;
    }
    text.remove_prefix(1);
  }
  return builder.build_interval(1);
}

// Consumes a clock time, "years-months", or a quantity with its unit.
bool consume_field(std::string_view& text, TimeUnit default_unit, IntervalBuilder& builder) {
  const int sign = consume_sign(text);
  if (const auto time = consume_clock_time(text)) return builder.add_clock_time(sign * *time);
  const std::optional<Quantity> quantity = consume_quantity(text, sign);
  if (!quantity) return false;
  if (skip_prefix(text, "-")) {
    const std::optional<Quantity> months = consume_quantity(text, sign);
    if (!months || quantity->fraction != 0 || months->fraction != 0 || text.starts_with('-'))
      return false;
    return sign * months->whole < 12 && builder.add_quantity(*quantity, TimeUnit::year) &&
           builder.add_quantity(*months, TimeUnit::month);
  }
  skip_spaces(text);
  const std::string_view unit_name = consume_characters(text, "abcdefghijklmnopqrstuvwxyz");
  if (const auto unit = find_time_unit(unit_name)) return builder.add_quantity(*quantity, *unit);
  if (!unit_name.empty()) return false;
  if (text.empty()) return builder.add_quantity(*quantity, default_unit);
  std::string_view next_field = text;
  consume_sign(next_field);
  return consume_clock_time(next_field) && builder.add_quantity(*quantity, TimeUnit::day);
}

std::optional<Interval> parse_fields(std::string_view text, TimeUnit default_unit) {
  const std::string lower_case_text = to_lower_case(text);
  std::string_view rest = lower_case_text;
  if (text.starts_with('P')) return parse_iso_interval(rest.substr(1));
  skip_prefix(rest, "@");
  const int sign = skip_suffix(rest, " ago") ? -1 : 1;
  IntervalBuilder builder;
  for (skip_spaces(rest); !rest.empty(); skip_spaces(rest)) {
    if (!consume_field(rest, default_unit, builder)) return std::nullopt;
  }
  return builder.build_interval(sign);
}

}  // namespace

std::optional<Interval> parse_interval(std::string_view text, TimeUnit default_unit) {
  try {
    return parse_fields(text, default_unit);
  } catch (const Error&) {
    throw_error(error_code::interval_field_overflow, "interval field value out of range: \"{}\"",
                text);
  }
}

void append_interval(std::string& output, const Interval& interval) {
  const std::size_t start_size = output.size();
  bool follows_negative = false;
  const auto append_separator = [&](std::int64_t value) {
    if (output.size() > start_size) output += ' ';
    if (follows_negative && value > 0) output += '+';
    follows_negative = value < 0;
  };
  for (const auto& [value, unit] : {std::pair{interval.months / 12, "year"},
                                    {interval.months % 12, "mon"},
                                    {interval.days, "day"}}) {
    if (value == 0) continue;
    append_separator(value);
    fmt::format_to(std::back_inserter(output), "{} {}{}", value, unit, value == 1 ? "" : "s");
  }
  if (interval.microseconds == 0 && output.size() > start_size) return;
  append_separator(interval.microseconds);
  const auto microseconds = static_cast<std::uint64_t>(interval.microseconds);
  if (interval.microseconds < 0) output += '-';
  append_clock_time(output, interval.microseconds < 0 ? -microseconds : microseconds);
}

Value convert_to_iso_8601(const Value& value) {
  if (value.is_null()) return {};
  if (value.get_kind() == ValueKind::array) {
    Array array = value.get_array();
    for (Value& element : array.elements) element = convert_to_iso_8601(element);
    return Value(std::move(array));
  }
  const auto [months, days, microseconds] = value.get_interval();
  std::string text = "P";
  const auto append_field = [&](std::int64_t count, char unit) {
    if (count != 0) text += fmt::format("{}{}", count, unit);
  };
  append_field(months / 12, 'Y');
  append_field(months % 12, 'M');
  append_field(days, 'D');
  if (microseconds != 0) text += 'T';
  const std::int64_t minutes = microseconds / (60 * microseconds_per_second);
  append_field(minutes / 60, 'H');
  append_field(minutes % 60, 'M');
  if (const std::int64_t rest = std::abs(microseconds % (60 * microseconds_per_second))) {
    text += fmt::format("{}{}", microseconds < 0 ? "-" : "", rest / microseconds_per_second);
    const std::string fraction = fmt::format(".{:06}", rest % microseconds_per_second);
    text += fraction.substr(0, fraction.find_last_not_of(".0") + 1) + 'S';
  }
  return Value(text == "P" ? "PT0S" : text);
}

}  // namespace interlock::sql
