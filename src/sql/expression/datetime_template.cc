#include "sql/expression/datetime_template.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <span>
#include <vector>

#include "base/ascii.h"
#include "base/error.h"
#include "sql/expression/datetime_fields.h"
#include "sql/expression/number_template.h"
#include "sql/types/datetime.h"
#include "sql/types/datetime_text.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

constexpr auto weekday_names = std::to_array<std::string_view>(
    {"sunday", "monday", "tuesday", "wednesday", "thursday", "friday", "saturday"});

struct Field {
  std::string_view name;
  std::string_view source;  // The field of extract() that it shows.
  int width = 0;            // In digits; 0 for a word.
};

// A name precedes every name that it starts with.
constexpr auto fields = std::to_array<Field>({
    {"HH24", "hour", 2},
    {"HH12", "hour", 2},
    {"HH", "hour", 2},
    {"MI", "minute", 2},
    {"SSSSS", "hour", 1},
    {"SSSS", "hour", 1},
    {"SS", "second", 2},
    {"MS", "microsecond", 3},
    {"US", "microsecond", 6},
    {"FF1", "microsecond", 1},
    {"FF2", "microsecond", 2},
    {"FF3", "microsecond", 3},
    {"FF4", "microsecond", 4},
    {"FF5", "microsecond", 5},
    {"FF6", "microsecond", 6},
    {"A.M.", "hour"},
    {"P.M.", "hour"},
    {"AM", "hour"},
    {"PM", "hour"},
    {"A.D.", "year"},
    {"B.C.", "year"},
    {"AD", "year"},
    {"BC", "year"},
    {"Y,YYY", "year", 4},
    {"YYYY", "year", 4},
    {"YYY", "year", 3},
    {"YY", "year", 2},
    {"Y", "year", 1},
    {"IYYY", "isoyear", 4},
    {"IYY", "isoyear", 3},
    {"IY", "isoyear", 2},
    {"IDDD", "week", 3},
    {"ID", "isodow", 1},
    {"IW", "week", 2},
    {"I", "isoyear", 1},
    {"MONTH", "month"},
    {"MON", "month"},
    {"MM", "month", 2},
    {"RM", "month"},
    {"DAY", "dow"},
    {"DY", "dow"},
    {"DDD", "doy", 3},
    {"DD", "day", 2},
    {"D", "dow", 1},
    {"WW", "doy", 2},
    {"W", "day", 1},
    {"CC", "century", 2},
    {"J", "julian", 1},
    {"Q", "quarter", 1},
    {"TZH", "timezone_hour", 2},
    {"TZM", "timezone_minute", 2},
    {"TZ", "timezone"},
    {"OF", "timezone"},
});

struct Item {
  const Field* field = nullptr;     // Null for literal text.
  std::string_view text;            // As written, which decides the letter case of a word.
  bool is_unpadded = false;         // After "FM".
  std::string_view ordinal_suffix;  // "TH", "th" or empty.
};

// Applies the letter case of the template's `model`: upper, lower or capitalized.
std::string apply_case(std::string_view word, std::string_view model) {
  if (absl::ascii_islower(model.front())) return to_lower_case(word);
  return absl::ascii_islower(model[1]) ? capitalize_words(word) : to_upper_case(word);
}

const Field* find_field(std::string_view format) {
  const auto* found = std::ranges::find_if(fields, [&](const Field& field) {
    const std::string_view text = format.substr(0, field.name.size());
    const bool is_word = field.width == 0 && (field.source == "month" || field.source == "dow") &&
                         field.name != "RM";
    return text == field.name || text == to_lower_case(field.name) ||
           (is_word && text == capitalize_words(field.name));
  });
  return found == fields.end() ? nullptr : found;
}

std::vector<Item> split_template(std::string_view format) {
  std::vector<Item> items;
  bool is_quoted = false;
  while (!format.empty()) {
    if (skip_prefix(format, "\"")) {
      is_quoted = !is_quoted;
      continue;
    }
    const auto skip_modifier = [&](std::string_view name) {
      return !is_quoted && (format.starts_with(name) || format.starts_with(to_lower_case(name))) &&
             skip_prefix(format, name);
    };
    bool is_unpadded = skip_modifier("FM");
    const bool is_translated = !is_unpadded && skip_modifier("TM");
    if (skip_modifier("FX")) continue;
    if (const Field* field = is_quoted ? nullptr : find_field(format)) {
      is_unpadded |= is_translated && (field->name == "MONTH" || field->name == "DAY");
      Item& item = items.emplace_back(field, format.substr(0, field->name.size()), is_unpadded);
      format.remove_prefix(item.text.size());
      if (format.starts_with("TH") || format.starts_with("th"))
        item.ordinal_suffix = format.substr(0, 2);
      format.remove_prefix(item.ordinal_suffix.size());
    } else if (!format.empty()) {
      if (format.size() > 1 && format.front() == '\\' && (is_quoted || format[1] == '"'))
        format.remove_prefix(1);
      items.push_back({.text = consume_character(format)});
    }
  }
  return items;
}

class TemplateFormatter {
 public:
  TemplateFormatter(const Value& value, TypeId type, const Environment& environment)
      : value_(value),
        type_(type),
        time_zone_(environment.time_zone),
        style_(environment.output_style) {}

  std::string format_item(const Item& item) const {
    if (item.field == nullptr) return std::string(item.text);
    if (type_ == TypeId::interval) check_interval_field(*item.field);
    if (item.field->width == 0) return format_word(item);
    const std::string_view name = item.field->name;
    const std::int64_t number = get_number(*item.field);
    if (name == "TZH")
      return fmt::format("{}{:02}", get_source("timezone") < 0 ? '-' : '+', std::abs(number));
    if (name == "TZM") return fmt::format("{:02}", std::abs(number));
    const bool is_padded = !item.is_unpadded || item.field->source == "microsecond";
    const int width = item.field->width + (number < 0 && name != "DD" ? 1 : 0);
    const std::string text = name == "Y,YYY" ? fmt::format("{},{:03}", number / 1000, number % 1000)
                                             : fmt::format("{:0{}}", number, is_padded ? width : 1);
    return text + format_ordinal_suffix(text, item.ordinal_suffix);
  }

 private:
  static void check_interval_field(const Field& field) {
    if (field.source.ends_with("dow") || field.source.starts_with("timezone") ||
        (field.width == 0 && field.source != "hour" && field.name != "RM")) {
      throw Error(error_code::invalid_datetime_format,
                  "invalid format specification for an interval value");
    }
    if (field.source == "doy" ||
        std::string_view("IJQRW").find(field.name.front()) != std::string_view::npos) {
      throw_error(error_code::feature_not_supported,
                  "the template field \"{}\" is not supported for an interval", field.name);
    }
  }

  std::int64_t get_source(std::string_view source) const {
    if (source.starts_with("timezone") && type_ != TypeId::timestamptz) return 0;
    return *extract_field(source, value_, type_, time_zone_)
                .get_numeric()
                .rescale(0, Rounding::toward_zero)
                .get_coefficient();
  }

  std::int64_t get_number(const Field& field) const {
    const std::int64_t number = get_source(field.source);
    const std::string_view name = field.name;
    if (name == "HH" || name == "HH12") return number % 12 == 0 ? 12 : number % 12;
    if (name.starts_with("SSSS"))
      return number * 3600 + get_source("minute") * 60 + get_source("second");
    if (name == "D") return number + 1;
    if (name == "W" || name == "WW") return (number + 6) / 7;
    if (name == "IDDD") return (number - 1) * 7 + get_source("isodow");
    if (field.source == "microsecond")
      return number % microseconds_per_second / get_power_of_ten(6 - field.width);
    if (!field.source.ends_with("year")) return number;
    const std::int64_t year = type_ == TypeId::interval ? number : std::abs(number);
    return field.width == 4 ? year : year % get_power_of_ten(field.width);
  }

  std::string format_word(const Item& item) const {
    const std::string_view name = item.field->name;
    const bool has_periods = name.ends_with('.');
    const std::int64_t number = get_source(item.field->source);
    if (item.field->source == "hour")
      return apply_case(
          fmt::format("{0}{1}M{1}", number % 24 >= 12 ? 'P' : 'A', has_periods ? "." : ""),
          item.text);
    if (item.field->source == "year")
      return apply_case(number < 0 ? (has_periods ? "B.C." : "BC") : (has_periods ? "A.D." : "AD"),
                        item.text);
    if (name == "OF") {
      const std::int64_t minutes = std::abs(number) / 60;
      return fmt::format("{}{:0{}}{}", number < 0 ? '-' : '+', minutes / 60,
                         item.is_unpadded ? 1 : 2,
                         minutes % 60 == 0 ? "" : fmt::format(":{:02}", minutes % 60));
    }
    if (name == "TZ")
      return type_ == TypeId::timestamptz
                 ? apply_case(style_.zone_abbreviation.value_or(
                                  time_zone_.At(to_absl_time(value_.get_integer())).zone_abbr),
                              item.text)
                 : "";
    if (name == "RM")
      return fmt::format("{:{}}", apply_case(format_roman_numeral(number), item.text),
                         item.is_unpadded ? 1 : 4);
    const std::string word = apply_case(
        item.field->source == "month" ? month_names[number - 1] : weekday_names[number], item.text);
    return name == "MON" || name == "DY" ? word.substr(0, 3)
                                         : fmt::format("{:{}}", word, item.is_unpadded ? 1 : 9);
  }

  static std::int64_t get_power_of_ten(int exponent) {
    return exponent == 0 ? 1 : 10 * get_power_of_ten(exponent - 1);
  }

  const Value& value_;
  TypeId type_;
  const TimeZone& time_zone_;
  const OutputStyle& style_;
};

class TemplateParser {
 public:
  explicit TemplateParser(std::string_view text) : text_(text), input_(text) {}

  void read_items(std::span<const Item> items) {
    for (std::size_t index = 0; index < items.size() && !input_.empty(); ++index) {
      const Item& item = items[index];
      if (item.field == nullptr) {
        // A separator matches any one separator, or none. A letter matches any character.
        if (absl::ascii_isalnum(item.text.front()) || item.text.size() > 1 ||
            !absl::ascii_isalnum(input_.front())) {
          consume_character(input_);
        }
        continue;
      }
      input_.remove_prefix(std::min(input_.find_first_not_of(' '), input_.size()));
      const bool is_width_fixed = !item.is_unpadded && index + 1 < items.size() &&
                                  items[index + 1].field != nullptr &&
                                  items[index + 1].field->width > 0;
      if (item.field->width > 0) {
        read_number(*item.field, is_width_fixed);
      } else {
        read_word(*item.field);
      }
      input_.remove_prefix(std::min(item.ordinal_suffix.size(), input_.size()));
    }
  }

  std::int64_t build_value(TypeId type, const TimeZone& time_zone) const {
    std::int64_t year = get_field("year", 0);
    if (get_field("era", 0) == 1) year = -year;
    absl::CivilDay day =
        make_civil_day(year < 0 ? year + 1 : year, get_field("month", 1), get_field("day", 1));
    if (values_.contains("doy")) day = absl::CivilDay(day.year(), 1, get_field("doy", 1));
    std::int64_t hour = get_field("hour", 0);
    if (values_.contains("half_day") || is_hour_of_half_day_) {
      if (hour < 1 || hour > 12) throw_invalid_value("HH12");
      hour = hour % 12 + 12 * get_field("half_day", 0);
    }
    if (hour > 23 || get_field("minute", 0) > 59 || get_field("second", 0) > 59 ||
        get_field("microsecond", 0) >= microseconds_per_second ||
        (values_.contains("doy") && absl::GetYearDay(day) != get_field("doy", 1))) {
      throw_error(error_code::datetime_field_overflow, "date/time field value out of range: \"{}\"",
                  text_);
    }
    if (type == TypeId::date) return check_date(day - epoch_day);
    const std::int64_t seconds = hour * 3600 + get_field("minute", 0) * 60 + get_field("second", 0);
    const std::int64_t timestamp =
        join_timestamp({day, seconds * microseconds_per_second + get_field("microsecond", 0)});
    if (!values_.contains("timezone_hour") && !values_.contains("timezone_minute"))
      return convert_to_utc(timestamp, time_zone);
    const std::int64_t offset_minutes =
        get_field("timezone_hour", 0) * 60 + get_field("timezone_minute", 0);
    return check_timestamp(timestamp -
                           __int128{offset_sign_} * offset_minutes * microseconds_per_minute);
  }

 private:
  [[noreturn]] void throw_invalid_value(std::string_view name) const {
    throw_error(error_code::invalid_datetime_format, "invalid value in \"{}\" for \"{}\"", text_,
                name);
  }

  [[noreturn]] static void throw_unsupported_field(const Field& field) {
    throw_error(error_code::feature_not_supported,
                "the template field \"{}\" is not supported in input", field.name);
  }

  std::int64_t get_field(std::string_view source, std::int64_t default_value) const {
    const auto found = values_.find(source);
    return found == values_.end() ? default_value : found->second;
  }

  void set_field(std::string_view source, std::int64_t value, const Field& field) {
    if (values_.try_emplace(source, value).first->second != value) throw_invalid_value(field.name);
  }

  void read_number(const Field& field, bool is_width_fixed) {
    constexpr auto unsupported_names =
        std::to_array<std::string_view>({"SSSS", "SSSSS", "Y,YYY", "YYY", "Y", "W", "WW", "CC", "J",
                                         "FF1", "FF2", "FF3", "FF4", "FF5"});
    if (field.name.front() == 'I' || std::ranges::count(unsupported_names, field.name) > 0)
      throw_unsupported_field(field);
    if (field.name == "TZH" && !skip_prefix(input_, "+") && skip_prefix(input_, "-"))
      offset_sign_ = -1;
    std::string_view digits = input_.substr(0, input_.find_first_not_of("0123456789"));
    if (is_width_fixed) digits = digits.substr(0, field.width);
    std::int32_t parsed = 0;
    if (!absl::SimpleAtoi(to_absl(digits), &parsed) ||
        (is_width_fixed && std::ssize(digits) < field.width))
      throw_invalid_value(field.name);
    input_.remove_prefix(digits.size());
    std::int64_t number = parsed;
    if (field.name == "YY" && digits.size() < 4 && number < 100)
      number += number < 70 ? 2000 : 1900;
    // The digits are a fraction, unless there are more than the field has.
    for (auto size = std::min<std::int64_t>(std::ssize(digits), field.width);
         field.source == "microsecond" && size < 6; ++size)
      number *= 10;
    is_hour_of_half_day_ |= field.name == "HH" || field.name == "HH12";
    set_field(field.source, number, field);
  }

  void read_word(const Field& field) {
    const auto read_one_of = [&](std::span<const std::string_view> words, std::size_t max_size) {
      for (std::size_t index = 0; index < words.size(); ++index) {
        if (skip_prefix(input_, words[index].substr(0, max_size)))
          return static_cast<std::int64_t>(index);
      }
      throw_invalid_value(field.name);
    };
    using Words = std::array<std::string_view, 4>;
    const std::size_t max_size =
        field.name == "MON" || field.name == "DY" ? 3 : std::string_view::npos;
    if (field.source == "hour")
      return set_field("half_day", read_one_of(Words{"am", "pm", "a.m.", "p.m."}, max_size) % 2,
                       field);
    if (field.source == "year")
      return set_field("era", read_one_of(Words{"ad", "bc", "a.d.", "b.c."}, max_size) % 2, field);
    if (field.source == "timezone" || field.name == "RM") throw_unsupported_field(field);
    const std::span<const std::string_view> words =
        field.source == "month" ? std::span<const std::string_view>(month_names) : weekday_names;
    set_field(field.source, read_one_of(words, max_size) + 1, field);
  }

  std::string_view text_;
  std::string_view input_;
  std::map<std::string_view, std::int64_t> values_;  // By Field::source, "era" and "half_day".
  bool is_hour_of_half_day_ = false;
  int offset_sign_ = 1;
};

}  // namespace

Value format_with_template(const Value& value, TypeId type, std::string_view format,
                           const Environment& environment) {
  if (format.empty() || (type != TypeId::interval && is_infinite(value.get_integer()))) return {};
  const TemplateFormatter formatter(value, type, environment);
  std::string text;
  for (const Item& item : split_template(format)) text += formatter.format_item(item);
  return Value(std::move(text));
}

std::int64_t parse_with_template(std::string_view text, TypeId type, std::string_view format,
                                 const TimeZone& time_zone) {
  TemplateParser parser(text);
  parser.read_items(split_template(format));
  return parser.build_value(type, time_zone);
}

}  // namespace interlock::sql
