// The functions that build text from values of any type, and that read it by a template.

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/ascii.h"
#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/datetime_template.h"
#include "sql/expression/number_template.h"
#include "sql/parse/quoting.h"
#include "sql/types/cast.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

using enum TypeId;

constexpr std::size_t max_template_bytes = 4096;
constexpr kv::Work template_work_per_byte{1000};

// Implements format(), whose specifiers are %[position$][-][width](s|I|L).
class Formatter {
 public:
  explicit Formatter(const Call& call) : call_(call), input_(call.get_string(0)) {}

  std::string format_arguments() {
    while (!input_.empty()) {
      if (!skip_prefix(input_, "%") || input_.starts_with('%')) {
        output_ += consume_character(input_);
      } else {
        append_specifier();
      }
    }
    return std::move(output_);
  }

 private:
  [[noreturn]] static void throw_invalid_format(std::string_view message) {
    throw Error(error_code::invalid_parameter_value, std::string(message));
  }

  std::optional<std::int64_t> read_number() {
    const std::string_view digits = input_.substr(0, input_.find_first_not_of("0123456789"));
    if (digits.empty()) return std::nullopt;
    std::int32_t number = 0;
    if (!absl::SimpleAtoi(to_absl(digits), &number))
      throw Error(error_code::numeric_value_out_of_range, "number is out of range");
    input_.remove_prefix(digits.size());
    return number;
  }

  std::optional<std::int64_t> read_position() {
    const std::string_view start = input_;
    const std::optional<std::int64_t> position = read_number();
    if (position && skip_prefix(input_, "$")) return position;
    input_ = start;
    return std::nullopt;
  }

  // Returns the index of the argument at `position`, or of the one after the last that was used.
  std::size_t take_argument(std::optional<std::int64_t> position) {
    last_index_ = position.value_or(last_index_ + 1);
    if (last_index_ == 0)
      throw_invalid_format("format specifies argument 0, but arguments are numbered from 1");
    if (last_index_ >= std::ssize(call_.arguments))
      throw_invalid_format("too few arguments for format()");
    return last_index_;
  }

  std::int64_t read_width() {
    if (!skip_prefix(input_, "*")) return read_number().value_or(0);
    const std::size_t index = take_argument(read_position());
    if (call_.is_null(index)) return 0;
    return cast_value(Value(call_.format_argument(index)), text, integer,
                      CastContext::explicit_cast, call_.environment)
        .get_integer();
  }

  void append_specifier() {
    const std::optional<std::int64_t> position = read_position();
    bool is_left_aligned = false;
    while (skip_prefix(input_, "-")) is_left_aligned = true;
    const std::int64_t width = read_width();
    if (input_.empty()) throw_invalid_format("unterminated format() type specifier");
    const std::string_view conversion = consume_character(input_);
    if (conversion != "s" && conversion != "I" && conversion != "L")
      throw_invalid_format(fmt::format("unrecognized format() type specifier \"{}\"", conversion));
    const std::string piece = convert_argument(take_argument(position), conversion);
    const auto padding = std::max<std::int64_t>(
        std::abs(width) - static_cast<std::int64_t>(count_characters(piece)), 0);
    check_string_size(output_.size() + piece.size() + padding);
    call_.charge_bytes(piece.size() + padding);
    is_left_aligned |= width < 0;
    output_.append(is_left_aligned ? 0 : padding, ' ')
        .append(piece)
        .append(is_left_aligned ? padding : 0, ' ');
  }

  std::string convert_argument(std::size_t index, std::string_view conversion) const {
    if (call_.is_null(index)) {
      if (conversion == "I")
        throw Error(error_code::null_value_not_allowed,
                    "null values cannot be formatted as an SQL identifier");
      return conversion == "L" ? "NULL" : "";
    }
    std::string piece = call_.format_argument(index);
    if (conversion == "s") return piece;
    return conversion == "I" ? quote_identifier(piece) : quote_literal(piece);
  }

  const Call& call_;
  std::string_view input_;
  std::string output_;
  std::int64_t last_index_ = 0;
};

Value format_arguments(const Call& call) {
  return call.is_null(0) ? Value() : Value(Formatter(call).format_arguments());
}

Value join_arguments(const Call& call) {
  if (call.is_null(0)) return {};
  std::string result;
  std::string_view separator;
  for (std::size_t index = 1; index < call.arguments.size(); ++index) {
    if (call.is_null(index)) continue;
    result.append(std::exchange(separator, call.get_string(0))).append(call.format_argument(index));
    check_string_size(result.size());
  }
  return Value(std::move(result));
}

Value format_record(const Call& call) {
  std::string result = "(";
  for (std::size_t index = 0; index < call.arguments.size(); ++index) {
    if (index != 0) result += ',';
    if (call.is_null(index)) continue;
    const std::string field = call.format_argument(index);
    const bool needs_quotes =
        field.empty() || field.find_first_of("\"\\(), \t\n\v\f\r") != field.npos;
    result += needs_quotes
                  ? '"' + absl::StrReplaceAll(field, {{"\"", "\"\""}, {"\\", "\\\\"}}) + '"'
                  : field;
    check_string_size(result.size());
  }
  return Value(result + ')');
}

Value quote_argument(const Call& call) {
  if (call.is_null(0)) return Value(std::string("NULL"));
  if (is_interval_output(call.get_type(0), text))  // It follows IntervalStyle.
    return Value(quote_literal(call.format_argument(0)));
  return Value(quote_literal(cast_value(call.get_value(0), call.get_type(0), text,
                                        CastContext::explicit_cast, call.environment)
                                 .get_string()));
}

std::string_view get_template(const Call& call) {
  const std::string_view format = call.get_string(1);
  if (format.size() > max_template_bytes) {
    throw_error(error_code::program_limit_exceeded, "template of {} bytes exceeds the limit of {}",
                format.size(), max_template_bytes);
  }
  call.environment.charge_work(template_work_per_byte * format.size());
  return format;
}

Value format_datetime(const Call& call) {
  return format_with_template(call.get_value(0), call.get_type(0).id, get_template(call),
                              call.environment);
}

Value format_number(const Call& call) {
  const Type type = call.get_type(0);
  if (!type.is_integer())
    return Value(format_with_template(call.get_value(0), type.id, get_template(call)));
  return Value(
      format_with_template(Value(Numeric(call.get_integer(0), 0)), numeric, get_template(call)));
}

Value parse_datetime_argument(const Call& call) {
  return Value(parse_with_template(call.get_string(0), call.result_type, get_template(call),
                                   call.environment.time_zone));
}

}  // namespace

std::vector<BuiltinFunction> get_formatting_functions() {
  constexpr Volatility stable = Volatility::stable;
  return {
      accept_nulls({"format", {text}, text, format_arguments}),
      accept_any_count({"format", {text, any}, text, format_arguments, stable}),
      accept_any_count({"concat_ws", {text, any}, text, join_arguments, stable}),
      accept_any_count({record_text_function_name, {any}, text, format_record, stable}),
      {"quote_ident",
       {text},
       text,
       [](const Call& call) { return Value(quote_identifier(call.get_string(0))); }},
      {"quote_literal", {any}, text, quote_argument, stable},
      accept_nulls({"quote_nullable", {any}, text, quote_argument, stable}),
      {"to_char", {timestamp, text}, text, format_datetime},
      {"to_char", {timestamptz, text}, text, format_datetime, stable},
      {"to_char", {interval, text}, text, format_datetime},
      {"to_char", {bigint, text}, text, format_number},
      {"to_char", {numeric, text}, text, format_number},
      {"to_char", {double_precision, text}, text, format_number},
      {"to_date", {text, text}, date, parse_datetime_argument},
      {"to_timestamp", {text, text}, timestamptz, parse_datetime_argument, stable},
  };
}

}  // namespace interlock::sql
