// The scalar functions before and after the primitive of a compound aggregate. A final function's
// first argument is the primitive's result, or NULL without inputs. A NULL of each input's type
// follows.

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/json_conversion.h"
#include "sql/expression/numeric_math.h"
#include "sql/types/cast.h"
#include "sql/types/datetime.h"
#include "sql/types/key_encoding.h"
#include "sql/types/row_encoding.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

using enum TypeId;

constexpr kv::Work record_work{300};

// Encodes one input as a flag for DISTINCT, a sort key and the values. The first argument has the
// count of values, that flag, and for each sort key an argument index, is_descending and
// is_nulls_first.
Value encode_record(const Call& call) {
  const Row& layout = call.get_array(0).elements;
  const auto inputs = call.arguments.subspan(1);
  const auto get_input = [&](std::size_t index) -> const Value& {
    if (index >= inputs.size()) throw_malformed_encoding();
    return *inputs[index];
  };
  std::string key;
  for (std::size_t index = 2; index + 2 < layout.size(); index += 3) {
    const Value& value = get_input(layout[index].get_integer());
    key += value.is_null() == layout[index + 2].is_true() ? '0' : '1';
    const std::size_t start = key.size();
    append_key_value(key, value);
    for (std::size_t offset = start; layout[index + 1].is_true() && offset < key.size(); ++offset)
      key[offset] = static_cast<char>(~key[offset]);
  }
  std::string record(1, static_cast<char>(layout.at(1).is_true()));
  append_bytes(record, key);
  append_varint(record, layout.front().get_integer());
  for (std::int64_t index = 0; index < layout.front().get_integer(); ++index)
    append_value(record, get_input(index));
  return Value(std::move(record));
}

// Returns the values of each input, in the requested order and without duplicates if DISTINCT.
std::vector<Row> decode_records(const Call& call) {
  std::vector<std::pair<std::string_view, Row>> records;
  bool is_distinct = false;
  for (std::string_view input = call.is_null(0) ? "" : call.get_string(0); !input.empty();) {
    call.environment.charge_work(record_work);
    is_distinct = consume_byte(input) != 0;
    records.emplace_back(consume_bytes(input), Row());
    consume_row(input, records.back().second);
  }
  const auto get_key = [](const auto& record) { return record.first; };
  std::ranges::stable_sort(records, {}, get_key);
  if (is_distinct) records.erase(std::ranges::unique(records, {}, get_key).begin(), records.end());
  std::vector<Row> rows;
  rows.reserve(records.size());
  for (auto& [key, row] : records) rows.push_back(std::move(row));
  return rows;
}

Row list_values(const Call& call, bool keeps_nulls = false) {
  Row values;
  for (Row& row : decode_records(call)) {
    if (keeps_nulls || !row.at(0).is_null()) values.push_back(std::move(row.at(0)));
  }
  return values;
}

Value finish_array(const Call& call) {
  Row values = list_values(call, true);
  if (values.empty()) return {};
  if (!call.get_type(1).is_array()) return make_array(std::move(values));
  if (std::ranges::any_of(values, &Value::is_null))
    throw Error(error_code::null_value_not_allowed, "cannot accumulate null arrays");
  if (values.front().get_array().elements.empty())
    throw Error(error_code::array_subscript_error, "cannot accumulate empty arrays");
  return stack_arrays(values);
}

Value finish_string(const Call& call) {
  Value result;
  for (Row& row : decode_records(call)) {
    if (row.at(0).is_null()) continue;
    if (result.is_null()) {
      result = Value(row[0].get_string());
      continue;
    }
    if (!row.at(1).is_null()) result.append_string(row[1].get_string());
    result.append_string(row[0].get_string());
  }
  return result;
}

// A third argument tells whether the inputs are rows or arrays, each of which json_agg() puts on a
// line.
Value finish_json_array(const Call& call) {
  if (call.is_null(0)) return {};
  const bool has_line_breaks = call.arguments.size() > 2 && call.get_value(2).is_true();
  std::string output = "[";
  for (const Value& value : list_values(call, true)) {
    if (output.size() > 1) output += has_line_breaks && !value.is_null() ? ", \n " : ", ";
    append_as_json(output, value, call.get_type(1), call.environment);
  }
  return make_json_value(output + "]", call.result_type);
}

Value finish_json_object(const Call& call) {
  if (call.is_null(0)) return {};
  std::string output = "{ ";
  for (std::string_view separator; const Row& row : decode_records(call)) {
    append_as_json_key(output += std::exchange(separator, ", "), row.at(0), call.get_type(1),
                       call.environment);
    append_as_json(output += " : ", row.at(1), call.get_type(2), call.environment);
  }
  return make_json_value(output + " }", call.result_type);
}

template <typename Operator>
Value finish_bits(const Call& call) {
  Value result;
  for (const Value& value : list_values(call))
    result =
        result.is_null() ? value : Value(Operator()(result.get_integer(), value.get_integer()));
  return result;
}

Value finish_mode(const Call& call) {
  const Row values = list_values(call);
  Value mode;
  for (std::size_t start = 0, end = 0, max_count = 0; start < values.size(); start = end) {
    while (end < values.size() && compare_values(values[start], values[end]) == 0) ++end;
    if (end - start > max_count) mode = values[start];
    max_count = std::max(max_count, end - start);
  }
  return mode;
}

template <bool interpolates>
Value find_percentile(const Row& values, const Value& fraction_value) {
  if (fraction_value.is_null()) return {};
  const double fraction = fraction_value.get_double();
  if (!(fraction >= 0 && fraction <= 1)) {
    throw_error(error_code::numeric_value_out_of_range,
                "percentile value {} is not between 0 and 1", fraction);
  }
  if (values.empty()) return {};
  const auto count = static_cast<double>(values.size());
  if (!interpolates)
    return values[static_cast<std::size_t>(std::max(std::ceil(fraction * count) - 1, 0.0))];
  const double position = fraction * (count - 1);
  const Value& low = values[static_cast<std::size_t>(position)];
  const Value& high = values[static_cast<std::size_t>(std::ceil(position))];
  const double weight = position - std::floor(position);
  if (weight == 0) return low;
  if (low.get_kind() == ValueKind::floating)
    return Value(low.get_double() + weight * (high.get_double() - low.get_double()));
  const Interval difference =
      add_intervals(high.get_interval(), negate_interval(low.get_interval()));
  return Value(add_intervals(low.get_interval(), scale_interval(difference, weight, 1)));
}

// The last argument is one fraction, or an array of them.
template <bool interpolates>
Value finish_percentile(const Call& call) {
  const Row values = list_values(call);
  if (call.get_value(2).get_kind() != ValueKind::array)
    return find_percentile<interpolates>(values, call.get_value(2));
  Array result = call.get_array(2);
  for (Value& element : result.elements) element = find_percentile<interpolates>(values, element);
  return values.empty() ? Value() : Value(std::move(result));
}

// Returns 1, x and x^2, and for the arguments (y, x) also y, y^2 and xy. They are exact, so the
// order of summation does not matter, and a small variance does not vanish beside a large mean.
Value compute_moments(const Call& call) {
  const auto get_number = [&](std::size_t index) {
    // A real counts with all the digits that it has as a double.
    const Type type = call.get_type(index).id == real ? double_precision : call.get_type(index);
    return *Numeric::parse(format_text(call.get_value(index), type, TimeZone()));
  };
  const Numeric x = get_number(call.arguments.size() - 1);
  Row moments = {Value(Numeric(1)), Value(x), Value(x * x)};
  if (call.arguments.size() > 1) {
    const Numeric y = get_number(0);
    moments.insert(moments.end(), {Value(y), Value(y * y), Value(x * y)});
  }
  return make_array(std::move(moments));
}

enum class Statistic { variance, deviation, covariance, correlation, slope, intercept };

template <Statistic statistic, bool is_sample = false>
Value finish_statistic(const Call& call) {
  if (call.is_null(0)) return {};
  const auto get_sum = [&](std::size_t index) {
    return call.get_array(0).elements.at(index).get_numeric();
  };
  // Returns the sum of the products of two inputs' deviations from their means, times the count.
  const auto get_spread = [&](std::size_t left, std::size_t right, std::size_t product) {
    return get_sum(0) * get_sum(product) - get_sum(left) * get_sum(right);
  };
  const bool is_exact = call.result_type == numeric;
  const Numeric spread_x = get_spread(1, 1, 2);
  Numeric dividend = statistic < Statistic::covariance ? spread_x : get_spread(1, 3, 5);
  Numeric divisor = get_sum(0) * (get_sum(0) - Numeric(is_sample ? 1 : 0));
  if (statistic == Statistic::correlation) {
    const Numeric product = spread_x * get_spread(3, 3, 4);
    divisor = compute_square_root(product.rescale(product.get_scale() + 40));
  }
  if (statistic == Statistic::slope) divisor = spread_x;
  if (statistic == Statistic::intercept) {
    dividend = get_sum(3) * spread_x - get_sum(1) * dividend;
    divisor = get_sum(0) * spread_x;
  }
  if (divisor.is_zero()) return {};
  // A quotient has at least the scale of its dividend, and a double needs 17 digits.
  Numeric result = dividend.is_zero()
                       ? Numeric()
                       : dividend.rescale(dividend.get_scale() + (is_exact ? 0 : 20)) / divisor;
  if (statistic == Statistic::deviation)
    result = compute_square_root(result).rescale(result.get_scale());
  return cast_value(Value(result), numeric, call.result_type, CastContext::implicit,
                    call.environment);
}

}  // namespace

std::vector<BuiltinFunction> get_aggregate_functions() {
  constexpr Volatility stable = Volatility::stable;
  constexpr TypeId float8 = double_precision;
  constexpr TypeId fractions = double_precision_array;
  using enum Statistic;
  std::vector<BuiltinFunction> functions = {
      {"finish_array_agg", {bytea, any_element}, any_array, finish_array},
      {"finish_string_agg", {bytea, text, text}, text, finish_string},
      {"finish_string_agg", {bytea, bytea, bytea}, bytea, finish_string},
      {"finish_json_agg", {bytea, any, boolean}, json, finish_json_array, stable},
      {"finish_jsonb_agg", {bytea, any}, jsonb, finish_json_array, stable},
      {"finish_json_object_agg", {bytea, any, any}, json, finish_json_object, stable},
      {"finish_jsonb_object_agg", {bytea, any, any}, jsonb, finish_json_object, stable},
      {"finish_mode", {bytea, any_element}, any_element, finish_mode},
      {"finish_percentile_disc",
       {bytea, any_element, float8},
       any_element,
       finish_percentile<false>},
      {"finish_percentile_disc",
       {bytea, any_element, fractions},
       any_array,
       finish_percentile<false>},
      {"finish_corr", {numeric_array, float8, float8}, float8, finish_statistic<correlation>},
      {"finish_covar_pop", {numeric_array, float8, float8}, float8, finish_statistic<covariance>},
      {"finish_covar_samp",
       {numeric_array, float8, float8},
       float8,
       finish_statistic<covariance, true>},
      {"finish_regr_slope", {numeric_array, float8, float8}, float8, finish_statistic<slope>},
      {"finish_regr_intercept",
       {numeric_array, float8, float8},
       float8,
       finish_statistic<intercept>},
  };
  for (const TypeId type : {float8, interval}) {
    functions.push_back(
        {"finish_percentile_cont", {bytea, type, float8}, type, finish_percentile<true>});
    functions.push_back({"finish_percentile_cont",
                         {bytea, type, fractions},
                         get_array_type(type),
                         finish_percentile<true>});
  }
  for (const TypeId type : {smallint, integer, bigint}) {
    functions.push_back({"finish_bit_and", {bytea, type}, type, finish_bits<std::bit_and<>>});
    functions.push_back({"finish_bit_or", {bytea, type}, type, finish_bits<std::bit_or<>>});
    functions.push_back({"finish_bit_xor", {bytea, type}, type, finish_bits<std::bit_xor<>>});
  }
  for (const TypeId type : {smallint, integer, bigint, numeric, float8}) {
    const TypeId result_type = type == float8 ? type : numeric;
    functions.insert(
        functions.end(),
        {
            {"finish_variance",
             {numeric_array, type},
             result_type,
             finish_statistic<variance, true>},
            {"finish_var_samp",
             {numeric_array, type},
             result_type,
             finish_statistic<variance, true>},
            {"finish_var_pop", {numeric_array, type}, result_type, finish_statistic<variance>},
            {"finish_stddev",
             {numeric_array, type},
             result_type,
             finish_statistic<deviation, true>},
            {"finish_stddev_samp",
             {numeric_array, type},
             result_type,
             finish_statistic<deviation, true>},
            {"finish_stddev_pop", {numeric_array, type}, result_type, finish_statistic<deviation>},
        });
  }
  for (BuiltinFunction& function : functions) function.is_strict = false;
  functions.push_back(
      accept_any_count({collect_function_name, {integer_array, any}, bytea, encode_record}));
  functions.push_back({moments_function_name, {any}, numeric_array, compute_moments});
  functions.push_back({moments_function_name, {any, any}, numeric_array, compute_moments});
  return functions;
}

}  // namespace interlock::sql
