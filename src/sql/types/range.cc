#include "sql/types/range.h"

#include <fmt/format.h>

#include <optional>
#include <utility>

#include "base/ascii.h"
#include "base/big_endian.h"
#include "base/error.h"
#include "sql/types/binary_format.h"
#include "sql/types/cast.h"
#include "sql/types/datetime.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

// The bits of the first byte of the binary format.
constexpr unsigned char empty_range_flag = 1;
constexpr unsigned char includes_lower_flag = 2;
constexpr unsigned char includes_upper_flag = 4;
constexpr unsigned char lacks_lower_flag = 8;
constexpr unsigned char lacks_upper_flag = 16;
constexpr std::size_t bound_size_bytes = 4;

const Value* find_bound(const Value& bound) { return bound.is_null() ? nullptr : &bound; }

// Replaces the cut after a discrete `bound` by the equal one before its successor.
void canonicalize_bound(Value& bound, bool& is_after, TypeId subtype) {
  if (bound.is_null() || !is_after) return;
  if (subtype == TypeId::date && !is_infinite(bound.get_integer())) {
    bound = Value(check_date(bound.get_integer() + 1));
    is_after = false;
  } else if (Type(subtype).is_integer()) {
    if (bound.get_integer() == get_integer_range(subtype).max) throw_out_of_range(subtype);
    bound = Value(bound.get_integer() + 1);
    is_after = false;
  }
}

class RangeParser {
 public:
  RangeParser(std::string_view text, TypeId type, const Environment& environment)
      : text_(text), unread_(trim_whitespace(text)), type_(type), environment_(environment) {}

  Value parse_range() {
    if (skip_prefix(unread_, "empty")) {
      if (!unread_.empty()) throw_malformed("Junk after \"empty\" key word.");
      return make_empty_range();
    }
    const bool includes_lower = skip_prefix(unread_, "[");
    if (!includes_lower && !skip_prefix(unread_, "("))
      throw_malformed("Missing left parenthesis or bracket.");
    const std::optional<std::string> lower = read_bound();
    if (!skip_prefix(unread_, ",")) throw_malformed("Missing comma after lower bound.");
    const std::optional<std::string> upper = read_bound();
    const bool includes_upper = skip_prefix(unread_, "]");
    if (!includes_upper && !skip_prefix(unread_, ")")) throw_malformed("Too many commas.");
    if (!unread_.empty()) throw_malformed("Junk after right parenthesis or bracket.");
    Value lower_value = parse_bound(lower);
    return make_range(type_, std::move(lower_value), includes_lower, parse_bound(upper),
                      includes_upper);
  }

 private:
  [[noreturn]] void throw_malformed(std::string_view detail) const {
    Error error(error_code::invalid_text_representation,
                fmt::format("malformed range literal: \"{}\"", text_));
    error.detail = detail;
    throw std::move(error);
  }

  bool is_at_delimiter() const { return unread_.substr(0, 1).find_first_of(",)]") == 0; }

  char read_character() {
    if (unread_.empty()) throw_malformed("Unexpected end of input.");
    const char character = unread_.front();
    unread_.remove_prefix(1);
    return character;
  }

  std::optional<std::string> read_bound() {
    if (is_at_delimiter()) return std::nullopt;
    std::string bound;
    for (bool is_quoted = false; is_quoted || !is_at_delimiter();) {
      const char character = read_character();
      if (character == '\\' || (character == '"' && is_quoted && unread_.starts_with('"'))) {
        bound += read_character();
      } else if (character == '"') {
        is_quoted = !is_quoted;
      } else {
        bound += character;
      }
    }
    return bound;
  }

  Value parse_bound(const std::optional<std::string>& text) const {
    return text ? parse_text(*text, get_range_subtype(type_), environment_) : Value();
  }

  std::string_view text_;
  std::string_view unread_;
  TypeId type_;
  const Environment& environment_;
};

}  // namespace

std::weak_ordering Cut::operator<=>(const Cut& other) const {
  const auto get_infinity = [](const Cut& cut) {
    return cut.value != nullptr ? 0 : (cut.is_after ? 1 : -1);
  };
  if (value == nullptr || other.value == nullptr)
    return get_infinity(*this) <=> get_infinity(other);
  const int order = compare_values(*value, *other.value);
  return order != 0 ? order <=> 0 : is_after <=> other.is_after;
}

RangeCuts::RangeCuts(const Value& range) {
  const Row& fields = range.get_array().elements;
  lower = {find_bound(fields.at(1)), fields.at(2).is_true()};
  upper = {find_bound(fields.at(3)), fields.at(4).is_true() || fields.at(3).is_null()};
}

bool is_empty_range(const Value& range) { return range.get_array().elements.empty(); }

Value make_empty_range() { return make_array({}); }

Value make_range_between(Cut lower, Cut upper) {
  if (lower >= upper) return make_empty_range();
  const auto copy_bound = [](const Cut& cut) {
    return cut.value != nullptr ? *cut.value : Value();
  };
  return make_array({Value(lower.value != nullptr), copy_bound(lower), Value(lower.is_after),
                     copy_bound(upper), Value(upper.value != nullptr && upper.is_after)});
}

Value make_range(TypeId type, Value lower, bool includes_lower, Value upper, bool includes_upper) {
  if (!lower.is_null() && compare_values(lower, upper) > 0) {
    throw Error(error_code::data_exception,
                "range lower bound must be less than or equal to range upper bound");
  }
  Cut lower_cut{find_bound(lower), !lower.is_null() && !includes_lower};
  Cut upper_cut{find_bound(upper), upper.is_null() || includes_upper};
  if (lower_cut >= upper_cut) return make_empty_range();
  canonicalize_bound(lower, lower_cut.is_after, get_range_subtype(type));
  canonicalize_bound(upper, upper_cut.is_after, get_range_subtype(type));
  return make_range_between(lower_cut, upper_cut);
}

Value parse_text_range(std::string_view text, TypeId type, const Environment& environment) {
  return RangeParser(text, type, environment).parse_range();
}

Value parse_binary_range(std::string_view bytes, TypeId type) {
  const auto read_bytes = [&](std::size_t size) {
    if (size > bytes.size()) throw_invalid_binary(type);
    return std::exchange(bytes, bytes.substr(size)).substr(0, size);
  };
  const std::uint64_t flags = load_big_endian(read_bytes(1));
  const auto read_bound = [&](unsigned char missing_flag) {
    if ((flags & (empty_range_flag | missing_flag)) != 0) return Value();
    return parse_binary(read_bytes(load_big_endian(read_bytes(bound_size_bytes))),
                        get_range_subtype(type));
  };
  Value lower = read_bound(lacks_lower_flag);
  Value upper = read_bound(lacks_upper_flag);
  if (!bytes.empty()) throw_invalid_binary(type);
  if ((flags & empty_range_flag) != 0) return make_empty_range();
  return make_range(type, std::move(lower), (flags & includes_lower_flag) != 0, std::move(upper),
                    (flags & includes_upper_flag) != 0);
}

void append_text_range(std::string& output, const Value& range, TypeId type,
                       const TimeZone& time_zone) {
  if (is_empty_range(range)) {
    output += "empty";
    return;
  }
  // Of the characters that need quotes, the text of a subtype can only have spaces.
  const auto append_bound = [&](const Cut& cut) {
    if (cut.value == nullptr) return;
    const std::size_t begin = output.size();
    append_text(output, *cut.value, get_range_subtype(type), time_zone);
    if (output.find(' ', begin) != output.npos) output.insert(begin, 1, '"').push_back('"');
  };
  const RangeCuts cuts(range);
  output += cuts.lower.value != nullptr && !cuts.lower.is_after ? '[' : '(';
  append_bound(cuts.lower);
  output += ',';
  append_bound(cuts.upper);
  output += cuts.upper.value != nullptr && cuts.upper.is_after ? ']' : ')';
}

void append_binary_range(std::string& output, const Value& range, TypeId type) {
  if (is_empty_range(range)) return output.push_back(empty_range_flag);
  const auto [lower, upper] = RangeCuts(range);
  const int lower_flags =
      lower.value == nullptr ? lacks_lower_flag : (lower.is_after ? 0 : includes_lower_flag);
  const int upper_flags =
      upper.value == nullptr ? lacks_upper_flag : (upper.is_after ? includes_upper_flag : 0);
  output.push_back(static_cast<char>(lower_flags | upper_flags));
  for (const Value* bound : {lower.value, upper.value}) {
    if (bound == nullptr) continue;
    std::string bytes;
    append_binary(bytes, *bound, get_range_subtype(type));
    append_big_endian(output, bytes.size(), bound_size_bytes);
    output += bytes;
  }
}

}  // namespace interlock::sql
