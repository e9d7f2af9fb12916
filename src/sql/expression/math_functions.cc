#include <cmath>
#include <functional>
#include <numbers>
#include <numeric>

#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/numeric_math.h"
#include "sql/types/cast.h"

namespace interlock::sql {
namespace {

using enum TypeId;

void check_divisor(bool is_zero) {
  if (is_zero) throw Error(error_code::division_by_zero, "division by zero");
}

Value make_integer(const Call& call, __int128 result) {
  const IntegerRange range = get_integer_range(call.result_type);
  if (result < range.min || result > range.max) throw_out_of_range(call.result_type);
  return Value(static_cast<std::int64_t>(result));
}

template <typename Operator>
Value apply_to_integers(const Call& call) {
  return make_integer(call, Operator()(__int128{call.get_integer(0)}, call.get_integer(1)));
}

Value divide_integers(const Call& call) {
  const std::int64_t divisor = call.get_integer(1);
  check_divisor(divisor == 0);
  if (divisor == -1) return make_integer(call, -__int128{call.get_integer(0)});
  return Value(call.get_integer(0) / divisor);
}

Value get_integer_remainder(const Call& call) {
  const std::int64_t divisor = call.get_integer(1);
  check_divisor(divisor == 0);
  return Value(divisor == -1 ? 0 : call.get_integer(0) % divisor);
}

Value negate_integer(const Call& call) {
  return make_integer(call, -__int128{call.get_integer(0)});
}

Value get_first_argument(const Call& call) { return call.get_value(0); }

// As in PostgreSQL, the count wraps at the operand's width, and excess bits are discarded.
template <bool is_left>
Value shift_integer(const Call& call) {
  const std::int64_t value = call.get_integer(0);
  const std::int64_t count = call.get_integer(1) & (call.result_type == bigint ? 63 : 31);
  const std::int64_t result = is_left ? value << count : value >> count;
  if (call.result_type == smallint) return Value(static_cast<std::int16_t>(result));
  return Value(call.result_type == integer ? static_cast<std::int32_t>(result) : result);
}

template <typename Operator>
Value apply_to_numerics(const Call& call) {
  return Value(Operator()(call.get_numeric(0), call.get_numeric(1)));
}

// These take time that grows with the precision of the result, which is at most about 2 ms.
Value charge_for_precision(const Call& call, Numeric result) {
  call.environment.charge_work(std::chrono::microseconds(20 + result.to_string().size()));
  return Value(std::move(result));
}

template <Numeric (*function)(const Numeric&)>
Value apply_transcendental(const Call& call) {
  return charge_for_precision(call, function(call.get_numeric(0)));
}

template <Numeric (*function)(const Numeric&, const Numeric&)>
Value apply_transcendental(const Call& call) {
  return charge_for_precision(call, function(call.get_numeric(0), call.get_numeric(1)));
}

Numeric compute_decimal_logarithm(const Numeric& number) {
  return compute_logarithm(Numeric(10), number);
}

Value get_numeric_sign(const Call& call) {
  const Numeric& number = call.get_numeric(0);
  return Value(number.is_nan() ? number : Numeric(number.get_sign()));
}

template <Rounding rounding>
Value round_numeric(const Call& call) {
  const auto scale = static_cast<int>(call.arguments.size() > 1 ? call.get_integer(1) : 0);
  return Value(call.get_numeric(0).rescale(scale, rounding));
}

// Fails if finite arguments gave an infinity, or arguments other than 0 gave 0 by underflow.
Value make_double(const Call& call, double result, bool can_underflow = false) {
  bool are_arguments_finite = true;
  for (const Value* argument : call.arguments) {
    are_arguments_finite = are_arguments_finite && std::isfinite(argument->get_double());
  }
  if (are_arguments_finite && std::isinf(result)) {
    throw Error(error_code::numeric_value_out_of_range, "value out of range: overflow");
  }
  if (are_arguments_finite && can_underflow && result == 0) {
    throw Error(error_code::numeric_value_out_of_range, "value out of range: underflow");
  }
  return Value(call.result_type == real ? round_to_real(result) : result);
}

template <typename Operator>
Value apply_to_doubles(const Call& call) {
  return make_double(call, Operator()(call.get_double(0), call.get_double(1)));
}

template <double (*function)(double)>
Value apply_to_double(const Call& call) {
  return Value(function(call.get_double(0)));
}

Value multiply_doubles(const Call& call) {
  const double left = call.get_double(0);
  const double right = call.get_double(1);
  return make_double(call, left * right, left != 0 && right != 0);
}

Value divide_doubles(const Call& call) {
  const double dividend = call.get_double(0);
  check_divisor(call.get_double(1) == 0 && !std::isnan(dividend));
  return make_double(call, dividend / call.get_double(1), dividend != 0);
}

Value raise_to_power(const Call& call) {
  const double base = call.get_double(0);
  const double exponent = call.get_double(1);
  check_power_arguments(base == 0 && exponent < 0, base < 0 && std::floor(exponent) < exponent);
  return make_double(call, std::pow(base, exponent), base != 0);
}

Value get_square_root(const Call& call) {
  check_square_root_argument(call.get_double(0) < 0);
  return Value(std::sqrt(call.get_double(0)));
}

template <double (*function)(double)>
Value get_logarithm(const Call& call) {
  const double value = call.get_double(0);
  check_logarithm_argument(value == 0, value < 0);
  return Value(function(value));
}

// An infinite argument is outside the domain, unless the function has a limit there.
template <double (*function)(double)>
Value apply_trigonometric(const Call& call) {
  const double result = function(call.get_double(0));
  if (std::isnan(result) && !std::isnan(call.get_double(0)))
    throw Error(error_code::numeric_value_out_of_range, "input is out of range");
  return Value(result);
}

template <typename Operator>
Value convert_angle(const Call& call) {
  const double angle = call.get_double(0);
  return make_double(call, Operator()(angle, std::numbers::pi / 180), angle != 0);
}

template <bool is_multiple>
Value compute_gcd_or_lcm(const Call& call) {
  const auto get_magnitude = [&](std::size_t index) {
    return call.get_integer(index) < 0 ? -static_cast<std::uint64_t>(call.get_integer(index))
                                       : call.get_integer(index);
  };
  const std::uint64_t divisor = std::gcd(get_magnitude(0), get_magnitude(1));
  return make_integer(call, is_multiple && divisor != 0
                                ? __int128{get_magnitude(0) / divisor} * get_magnitude(1)
                                : divisor);
}

Value divide_truncating(const Call& call) {
  const Numeric& dividend = call.get_numeric(0);
  const Numeric& divisor = call.get_numeric(1);
  const bool is_finite = dividend.is_finite() && divisor.is_finite();
  return Value(((is_finite ? dividend - dividend % divisor : dividend) / divisor).rescale(0));
}

Numeric trim_scale(const Numeric& number) {
  if (!number.is_finite() || number.is_zero()) return number.rescale(0);
  const std::string digits = number.get_digits();
  const auto zero_count = static_cast<int>(digits.size() - 1 - digits.find_last_not_of('0'));
  return number.rescale(std::max(number.get_scale() - zero_count, 0));
}

template <bool is_trimmed>
Value get_numeric_scale(const Call& call) {
  const Numeric& number = call.get_numeric(0);
  return number.is_finite() ? Value((is_trimmed ? trim_scale(number) : number).get_scale())
                            : Value();
}

Value compute_factorial(const Call& call) {
  if (call.get_integer(0) < 0)
    throw Error(error_code::numeric_value_out_of_range,
                "factorial of a negative number is undefined");
  Numeric product(1);
  for (std::int64_t factor = 2; factor <= call.get_integer(0); ++factor)
    product = product * Numeric(factor);
  return charge_for_precision(call, product);
}

// Returns which of the equal buckets between two bounds holds a number, from 1, or 0 below them.
Value find_bucket(const Call& call) {
  const auto get_number = [&](std::size_t index) {
    return cast_value(call.get_value(index), call.get_type(index), numeric, CastContext::assignment,
                      call.environment)
        .get_numeric();
  };
  const Numeric number = get_number(0);
  const Numeric start = get_number(1);
  const Numeric width = get_number(2) - start;
  const std::int64_t bucket_count = call.get_integer(3);
  if (bucket_count <= 0 || number.is_nan() || !width.is_finite() || width.is_zero()) {
    throw Error(error_code::invalid_argument_for_width_bucket_function,
                "width_bucket() needs a count above zero, and finite bounds that differ");
  }
  const Numeric sign(width.get_sign());
  const Numeric offset = (number - start) * sign;
  if (offset.get_sign() < 0) return Value(0);
  if (offset.compare(width * sign) >= 0) return make_integer(call, bucket_count + 1);
  const Numeric scaled = offset * Numeric(bucket_count);
  return Value(*((scaled - scaled % width) / (width * sign)).rescale(0).get_coefficient() + 1);
}

std::vector<BuiltinFunction> get_integer_functions(TypeId type) {
  return {
      {"+", {type, type}, type, apply_to_integers<std::plus<>>},
      {"-", {type, type}, type, apply_to_integers<std::minus<>>},
      {"*", {type, type}, type, apply_to_integers<std::multiplies<>>},
      {"/", {type, type}, type, divide_integers},
      {"%", {type, type}, type, get_integer_remainder},
      {"mod", {type, type}, type, get_integer_remainder},
      {"gcd", {type, type}, type, compute_gcd_or_lcm<false>},
      {"lcm", {type, type}, type, compute_gcd_or_lcm<true>},
      {"&", {type, type}, type, apply_to_integers<std::bit_and<>>},
      {"|", {type, type}, type, apply_to_integers<std::bit_or<>>},
      {"#", {type, type}, type, apply_to_integers<std::bit_xor<>>},
      {"<<", {type, integer}, type, shift_integer<true>},
      {">>", {type, integer}, type, shift_integer<false>},
      {"~", {type}, type, [](const Call& call) { return Value(~call.get_integer(0)); }},
      {"+", {type}, type, get_first_argument},
      {"-", {type}, type, negate_integer},
      {"abs",
       {type},
       type,
       [](const Call& call) {
         return call.get_integer(0) < 0 ? negate_integer(call) : call.get_value(0);
       }},
  };
}

std::vector<BuiltinFunction> get_numeric_functions() {
  return {
      {"+", {numeric, numeric}, numeric, apply_to_numerics<std::plus<>>},
      {"-", {numeric, numeric}, numeric, apply_to_numerics<std::minus<>>},
      {"*", {numeric, numeric}, numeric, apply_to_numerics<std::multiplies<>>},
      {"/", {numeric, numeric}, numeric, apply_to_numerics<std::divides<>>},
      {"%", {numeric, numeric}, numeric, apply_to_numerics<std::modulus<>>},
      {"mod", {numeric, numeric}, numeric, apply_to_numerics<std::modulus<>>},
      {"+", {numeric}, numeric, get_first_argument},
      {"-", {numeric}, numeric, [](const Call& call) { return Value(-call.get_numeric(0)); }},
      {"abs",
       {numeric},
       numeric,
       [](const Call& call) {
         const Numeric& number = call.get_numeric(0);
         return Value(number.get_sign() < 0 ? -number : number);
       }},
      {"sign", {numeric}, numeric, get_numeric_sign},
      {"round", {numeric}, numeric, round_numeric<Rounding::half_away_from_zero>},
      {"round", {numeric, integer}, numeric, round_numeric<Rounding::half_away_from_zero>},
      {"trunc", {numeric}, numeric, round_numeric<Rounding::toward_zero>},
      {"trunc", {numeric, integer}, numeric, round_numeric<Rounding::toward_zero>},
      {"floor", {numeric}, numeric, round_numeric<Rounding::floor>},
      {"ceil", {numeric}, numeric, round_numeric<Rounding::ceiling>},
      {"ceiling", {numeric}, numeric, round_numeric<Rounding::ceiling>},
      {"^", {numeric, numeric}, numeric, apply_transcendental<compute_power>},
      {"pow", {numeric, numeric}, numeric, apply_transcendental<compute_power>},
      {"power", {numeric, numeric}, numeric, apply_transcendental<compute_power>},
      {"div", {numeric, numeric}, numeric, divide_truncating},
      {"scale", {numeric}, integer, get_numeric_scale<false>},
      {"min_scale", {numeric}, integer, get_numeric_scale<true>},
      {"trim_scale",
       {numeric},
       numeric,
       [](const Call& call) { return Value(trim_scale(call.get_numeric(0))); }},
      {"factorial", {bigint}, numeric, compute_factorial},
      {"width_bucket", {numeric, numeric, numeric, integer}, integer, find_bucket},
      {"sqrt", {numeric}, numeric, apply_transcendental<compute_square_root>},
      {"exp", {numeric}, numeric, apply_transcendental<compute_exponential>},
      {"ln", {numeric}, numeric, apply_transcendental<compute_natural_logarithm>},
      {"log", {numeric}, numeric, apply_transcendental<compute_decimal_logarithm>},
      {"log10", {numeric}, numeric, apply_transcendental<compute_decimal_logarithm>},
      {"log", {numeric, numeric}, numeric, apply_transcendental<compute_logarithm>},
  };
}

Value negate_double(const Call& call) { return Value(-call.get_double(0)); }

// The result is real only if both operands are.
std::vector<BuiltinFunction> get_floating_point_operators(TypeId left, TypeId right) {
  const TypeId type = left == right ? left : double_precision;
  std::vector<BuiltinFunction> functions = {
      {"+", {left, right}, type, apply_to_doubles<std::plus<>>},
      {"-", {left, right}, type, apply_to_doubles<std::minus<>>},
      {"*", {left, right}, type, multiply_doubles},
      {"/", {left, right}, type, divide_doubles},
  };
  if (left == right) {
    functions.push_back({"+", {type}, type, get_first_argument});
    functions.push_back({"-", {type}, type, negate_double});
    functions.push_back({"abs", {type}, type, apply_to_double<std::fabs>});
  }
  return functions;
}

std::vector<BuiltinFunction> get_double_functions() {
  constexpr TypeId type = double_precision;
  return {
      {"^", {type, type}, type, raise_to_power},
      {"pow", {type, type}, type, raise_to_power},
      {"power", {type, type}, type, raise_to_power},
      {"sign",
       {type},
       type,
       [](const Call& call) {
         const double value = call.get_double(0);
         return Value(static_cast<double>((value > 0) - (value < 0)));
       }},
      {"round", {type}, type, apply_to_double<std::rint>},
      {"trunc", {type}, type, apply_to_double<std::trunc>},
      {"floor", {type}, type, apply_to_double<std::floor>},
      {"ceil", {type}, type, apply_to_double<std::ceil>},
      {"ceiling", {type}, type, apply_to_double<std::ceil>},
      {"sqrt", {type}, type, get_square_root},
      {"exp",
       {type},
       type,
       [](const Call& call) { return make_double(call, std::exp(call.get_double(0)), true); }},
      {"ln", {type}, type, get_logarithm<std::log>},
      {"log", {type}, type, get_logarithm<std::log10>},
      {"log10", {type}, type, get_logarithm<std::log10>},
      {"sin", {type}, type, apply_trigonometric<std::sin>},
      {"cos", {type}, type, apply_trigonometric<std::cos>},
      {"tan", {type}, type, apply_trigonometric<std::tan>},
      {"asin", {type}, type, apply_trigonometric<std::asin>},
      {"acos", {type}, type, apply_trigonometric<std::acos>},
      {"atan", {type}, type, apply_trigonometric<std::atan>},
      {"sinh", {type}, type, apply_trigonometric<std::sinh>},
      {"cosh", {type}, type, apply_trigonometric<std::cosh>},
      {"tanh", {type}, type, apply_trigonometric<std::tanh>},
      {"atan2",
       {type, type},
       type,
       [](const Call& call) { return Value(std::atan2(call.get_double(0), call.get_double(1))); }},
      {"degrees", {type}, type, convert_angle<std::divides<>>},
      {"radians", {type}, type, convert_angle<std::multiplies<>>},
      {"cbrt", {type}, type, apply_to_double<std::cbrt>},
      {"|/", {type}, type, get_square_root},
      {"||/", {type}, type, apply_to_double<std::cbrt>},
      {"width_bucket", {type, type, type, integer}, integer, find_bucket},
      {"pi", {}, type, [](const Call&) { return Value(std::numbers::pi); }},
  };
}

}  // namespace

std::vector<BuiltinFunction> get_math_functions() {
  std::vector<BuiltinFunction> functions;
  for (const auto& part : {get_integer_functions(smallint), get_integer_functions(integer),
                           get_integer_functions(bigint), get_numeric_functions(),
                           get_double_functions(), get_floating_point_operators(real, real),
                           get_floating_point_operators(real, double_precision),
                           get_floating_point_operators(double_precision, real),
                           get_floating_point_operators(double_precision, double_precision)}) {
    functions.insert(functions.end(), part.begin(), part.end());
  }
  return functions;
}

}  // namespace interlock::sql
