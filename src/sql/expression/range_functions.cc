// The constructors, functions and operators of ranges, and OVERLAPS.

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/types/datetime.h"
#include "sql/types/range.h"

namespace interlock::sql {
namespace {

using enum TypeId;

Value construct_range(const Call& call) {
  std::string_view brackets = "[)";
  if (call.arguments.size() == 3) {
    if (call.is_null(2))
      throw Error(error_code::data_exception, "range constructor flags argument must not be null");
    brackets = call.get_string(2);
  }
  if (brackets != "[)" && brackets != "[]" && brackets != "(]" && brackets != "()") {
    Error error(error_code::syntax_error, "invalid range bound flags");
    error.hint = R"text(Valid values are "[]", "[)", "(]", and "()".)text";
    throw std::move(error);
  }
  return make_range(call.result_type, call.get_value(0), brackets[0] == '[', call.get_value(1),
                    brackets[1] == ']');
}

template <Cut RangeCuts::* side>
Value get_range_bound(const Call& call) {
  if (is_empty_range(call.get_value(0))) return {};
  const Value* bound = (RangeCuts(call.get_value(0)).*side).value;
  return bound != nullptr ? *bound : Value();
}

template <Cut RangeCuts::* side>
Value includes_range_bound(const Call& call) {
  if (is_empty_range(call.get_value(0))) return Value(false);
  const Cut cut = RangeCuts(call.get_value(0)).*side;
  return Value(cut.value != nullptr && cut.is_after == (side == &RangeCuts::upper));
}

template <Cut RangeCuts::* side>
Value lacks_range_bound(const Call& call) {
  return Value(!is_empty_range(call.get_value(0)) &&
               (RangeCuts(call.get_value(0)).*side).value == nullptr);
}

// The relation is false if either range is empty.
template <bool (*is_related)(const RangeCuts&, const RangeCuts&)>
Value relate_ranges(const Call& call) {
  return Value(!is_empty_range(call.get_value(0)) && !is_empty_range(call.get_value(1)) &&
               is_related(RangeCuts(call.get_value(0)), RangeCuts(call.get_value(1))));
}

bool are_overlapping(const RangeCuts& left, const RangeCuts& right) {
  return left.lower < right.upper && right.lower < left.upper;
}
bool are_adjacent(const RangeCuts& left, const RangeCuts& right) {
  return left.upper == right.lower || right.upper == left.lower;
}
bool is_left_of(const RangeCuts& left, const RangeCuts& right) { return left.upper <= right.lower; }
bool is_right_of(const RangeCuts& left, const RangeCuts& right) {
  return left.lower >= right.upper;
}
bool ends_no_later(const RangeCuts& left, const RangeCuts& right) {
  return left.upper <= right.upper;
}
bool begins_no_earlier(const RangeCuts& left, const RangeCuts& right) {
  return left.lower >= right.lower;
}

template <std::size_t outer_index>
Value contains_range(const Call& call) {
  const Value& outer = call.get_value(outer_index);
  const Value& inner = call.get_value(1 - outer_index);
  if (is_empty_range(inner) || is_empty_range(outer)) return Value(is_empty_range(inner));
  return Value(begins_no_earlier(RangeCuts(inner), RangeCuts(outer)) &&
               ends_no_later(RangeCuts(inner), RangeCuts(outer)));
}

template <std::size_t range_index>
Value contains_range_element(const Call& call) {
  if (is_empty_range(call.get_value(range_index))) return Value(false);
  const auto [lower, upper] = RangeCuts(call.get_value(range_index));
  const Cut before_element{&call.get_value(1 - range_index)};
  return Value(lower <= before_element && before_element < upper);
}

// Of two equal bounds, such as 1.0 and 1.00, PostgreSQL's union takes the second.
template <bool allows_gap>
Value merge_ranges(const Call& call) {
  if (is_empty_range(call.get_value(0))) return call.get_value(1);
  if (is_empty_range(call.get_value(1))) return call.get_value(0);
  const RangeCuts left(call.get_value(0));
  const RangeCuts right(call.get_value(1));
  if (!allows_gap && !are_overlapping(left, right) && !are_adjacent(left, right))
    throw Error(error_code::data_exception, "result of range union would not be contiguous");
  return make_range_between(std::min(right.lower, left.lower), std::max(right.upper, left.upper));
}

Value intersect_ranges(const Call& call) {
  if (!relate_ranges<are_overlapping>(call).is_true()) return make_empty_range();
  const RangeCuts left(call.get_value(0));
  const RangeCuts right(call.get_value(1));
  return make_range_between(std::max(left.lower, right.lower), std::min(left.upper, right.upper));
}

Value subtract_ranges(const Call& call) {
  if (!relate_ranges<are_overlapping>(call).is_true()) return call.get_value(0);
  const RangeCuts left(call.get_value(0));
  const RangeCuts right(call.get_value(1));
  if (left.lower < right.lower && right.upper < left.upper)
    throw Error(error_code::data_exception, "result of range difference would not be contiguous");
  return left.lower < right.lower ? make_range_between(left.lower, right.lower)
                                  : make_range_between(right.upper, left.upper);
}

// Returns the ends of the period that starts at the argument `index`. Only `second` is NULL, unless
// both are.
std::pair<Value, Value> get_period(const Call& call, std::size_t index) {
  Value start = call.get_value(index);
  Value end = call.get_value(index + 1);
  if (end.get_kind() == ValueKind::interval && start.is_null()) return {};
  if (end.get_kind() == ValueKind::interval) {
    const TypeId type = call.get_type(index).id;
    const TimeZone zone = type == timestamptz ? call.environment.time_zone : TimeZone();
    const std::int64_t time_offset = end.get_interval().microseconds % microseconds_per_day;
    end =
        Value(type == TypeId::time ? split_timestamp(start.get_integer() + time_offset).time_of_day
                                   : add_interval(start.get_integer(), end.get_interval(), zone));
  }
  if (compare_values(start, end) > 0) std::swap(start, end);
  return {std::move(start), std::move(end)};
}

Value test_period_overlap(const Call& call) {
  std::pair<Value, Value> earlier = get_period(call, 0);
  std::pair<Value, Value> later = get_period(call, 2);
  if (earlier.first.is_null() || later.first.is_null()) return {};
  const int order = compare_values(earlier.first, later.first);
  if (order > 0) std::swap(earlier, later);
  if (earlier.second.is_null()) return {};
  if (order != 0 && compare_values(later.first, earlier.second) < 0) return Value(true);
  return later.second.is_null() ? Value() : Value(order == 0);
}

std::vector<BuiltinFunction> list_range_functions(const TypeInfo& info) {
  const TypeId range = info.id;
  const TypeId subtype = info.subtype;
  return {
      accept_nulls({info.name, {subtype, subtype}, range, construct_range}),
      accept_nulls({info.name, {subtype, subtype, text}, range, construct_range}),
      {"lower", {range}, subtype, get_range_bound<&RangeCuts::lower>},
      {"upper", {range}, subtype, get_range_bound<&RangeCuts::upper>},
      {"lower_inc", {range}, boolean, includes_range_bound<&RangeCuts::lower>},
      {"upper_inc", {range}, boolean, includes_range_bound<&RangeCuts::upper>},
      {"lower_inf", {range}, boolean, lacks_range_bound<&RangeCuts::lower>},
      {"upper_inf", {range}, boolean, lacks_range_bound<&RangeCuts::upper>},
      {"isempty",
       {range},
       boolean,
       [](const Call& call) { return Value(is_empty_range(call.get_value(0))); }},
      {"&&", {range, range}, boolean, relate_ranges<are_overlapping>},
      {"-|-", {range, range}, boolean, relate_ranges<are_adjacent>},
      {"<<", {range, range}, boolean, relate_ranges<is_left_of>},
      {">>", {range, range}, boolean, relate_ranges<is_right_of>},
      {"&<", {range, range}, boolean, relate_ranges<ends_no_later>},
      {"&>", {range, range}, boolean, relate_ranges<begins_no_earlier>},
      {"@>", {range, range}, boolean, contains_range<0>},
      {"<@", {range, range}, boolean, contains_range<1>},
      {"@>", {range, subtype}, boolean, contains_range_element<0>},
      {"<@", {subtype, range}, boolean, contains_range_element<1>},
      {"+", {range, range}, range, merge_ranges<false>},
      {"range_merge", {range, range}, range, merge_ranges<true>},
      {"*", {range, range}, range, intersect_ranges},
      {"-", {range, range}, range, subtract_ranges},
  };
}

}  // namespace

std::vector<BuiltinFunction> get_range_functions() {
  std::vector<BuiltinFunction> functions;
  for (const TypeInfo& info : get_type_infos()) {
    if (info.category == TypeCategory::range)
      std::ranges::move(list_range_functions(info), std::back_inserter(functions));
  }
  for (const TypeId type : {timestamptz, timestamp, TypeId::time}) {
    for (const TypeId first_end : {type, interval}) {
      for (const TypeId second_end : {type, interval}) {
        const bool uses_zone = type == timestamptz && (first_end != type || second_end != type);
        functions.push_back(accept_nulls({"overlaps",
                                          {type, first_end, type, second_end},
                                          boolean,
                                          test_period_overlap,
                                          uses_zone ? Volatility::stable : Volatility::immutable}));
      }
    }
  }
  for (BuiltinFunction& function : functions) function.needs_version_5 = true;
  return functions;
}

}  // namespace interlock::sql
