#include "sql/types/numeric.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>
#include <functional>
#include <limits>

#include "base/ascii.h"
#include "base/error.h"

namespace interlock::sql {
namespace {

using BigInteger = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>,
                                                 boost::multiprecision::et_off>;

constexpr int min_quotient_digits = 16;
constexpr int max_quotient_scale = 1000;

constexpr auto powers_of_ten = [] {
  std::array<std::int64_t, 19> powers{1};
  for (std::size_t index = 1; index < powers.size(); ++index)
    powers[index] = 10 * powers[index - 1];
  return powers;
}();

void check_divisor(const Numeric& divisor) {
  if (divisor.is_zero()) throw Error(error_code::division_by_zero, "division by zero");
}

BigInteger get_power_of_ten(int exponent) { return pow(BigInteger(10), exponent); }

BigInteger divide_rounded(const BigInteger& dividend, const BigInteger& divisor,
                          Rounding rounding) {
  BigInteger quotient;
  BigInteger remainder;
  divide_qr(dividend, divisor, quotient, remainder);
  const int sign = remainder.sign() * divisor.sign();
  const bool is_away_from_zero =
      (rounding == Rounding::half_away_from_zero && abs(remainder) * 2 >= abs(divisor)) ||
      (rounding == Rounding::floor && sign < 0) || (rounding == Rounding::ceiling && sign > 0);
  return is_away_from_zero ? quotient + sign : quotient;
}

// The most significant digit in base 10,000, which decides the scale of a quotient in PostgreSQL.
struct LeadingGroup {
  int weight = 0;
  int value = 0;
};

LeadingGroup get_leading_group(const Numeric& number) {
  if (number.get_sign() == 0) return {};
  const int exponent = number.get_exponent();
  const int weight = (exponent - 1) >> 2;
  std::string digits = number.get_digits();
  digits.resize(exponent - 4 * weight, '0');
  return {weight, std::stoi(digits)};
}

}  // namespace

void throw_numeric_overflow() {
  throw Error(error_code::numeric_value_out_of_range, "value overflows numeric format");
}

struct Numeric::Wide {
  BigInteger value;
};

Numeric::Numeric(Wide coefficient, int scale) : scale_(scale) {
  static const BigInteger limit = get_power_of_ten(max_digit_count);
  if (scale > max_digit_count) throw_numeric_overflow();
  if (coefficient.value >= std::numeric_limits<std::int64_t>::min() &&
      coefficient.value <= std::numeric_limits<std::int64_t>::max()) {
    coefficient_ = coefficient.value.convert_to<std::int64_t>();
    return;
  }
  if (abs(coefficient.value) >= limit) throw_numeric_overflow();
  wide_coefficient_ = std::make_shared<const Wide>(std::move(coefficient));
}

bool Numeric::scale_coefficient(int scale, std::int64_t& coefficient) const {
  return !wide_coefficient_ && scale - scale_ < std::ssize(powers_of_ten) &&
         !__builtin_mul_overflow(coefficient_, powers_of_ten[scale - scale_], &coefficient);
}

Numeric::Wide Numeric::widen(int scale) const {
  BigInteger value = wide_coefficient_ ? wide_coefficient_->value : BigInteger(coefficient_);
  if (scale > scale_) value *= get_power_of_ten(scale - scale_);
  return {std::move(value)};
}

template <typename Operation>
Numeric Numeric::combine_non_finite(const Numeric& other, Operation operation) const {
  const auto to_double = [](const Numeric& number) -> double {
    return number.get_sign() * (number.is_finite() ? 1 : std::numeric_limits<double>::infinity());
  };
  const double result = operation(to_double(*this), to_double(other));
  if (std::isnan(result)) return make_nan();
  return std::isinf(result) ? make_infinity(result > 0 ? 1 : -1) : Numeric();
}

std::optional<Numeric> Numeric::parse(std::string_view text) {
  if (equals_ignoring_case(text, "nan")) return make_nan();
  const bool is_negative = skip_prefix(text, "-");
  if (!is_negative) skip_prefix(text, "+");
  if (equals_ignoring_case(text, "infinity") || equals_ignoring_case(text, "inf")) {
    return make_infinity(is_negative ? -1 : 1);
  }
  int exponent = 0;
  if (const std::size_t position = text.find_first_of("eE"); position != text.npos) {
    if (!absl::SimpleAtoi(to_absl(text.substr(position + 1)), &exponent)) return std::nullopt;
    text = text.substr(0, position);
  }
  if (text.empty() || text == ".") return std::nullopt;
  if (text.size() > 2 * max_digit_count || exponent > max_digit_count ||
      exponent < -max_digit_count) {
    throw_numeric_overflow();
  }

  const std::size_t point = text.find('.');
  BigInteger value;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (index == point) continue;
    if (!absl::ascii_isdigit(text[index])) return std::nullopt;
    value *= 10U;
    value += static_cast<unsigned>(text[index] - '0');
  }
  const int scale = (point == text.npos ? 0 : static_cast<int>(text.size() - point - 1)) - exponent;
  if (scale < 0) value *= get_power_of_ten(-scale);
  return Numeric(Wide{is_negative ? -value : value}, std::max(scale, 0));
}

int Numeric::get_sign() const {
  if (wide_coefficient_) return wide_coefficient_->value.sign();
  return (coefficient_ > 0) - (coefficient_ < 0);
}

std::string Numeric::get_digits() const {
  std::string digits =
      wide_coefficient_ ? wide_coefficient_->value.str() : std::to_string(coefficient_);
  if (digits.front() == '-') digits.erase(0, 1);
  return digits;
}

int Numeric::get_exponent() const { return static_cast<int>(get_digits().size()) - scale_; }

std::string Numeric::to_string() const {
  if (is_nan()) return "NaN";
  if (!is_finite()) return get_sign() > 0 ? "Infinity" : "-Infinity";
  std::string text = get_digits();
  if (std::ssize(text) <= scale_) text.insert(0, scale_ + 1 - text.size(), '0');
  if (scale_ > 0) text.insert(text.size() - scale_, 1, '.');
  if (get_sign() < 0) text.insert(0, 1, '-');
  return text;
}

Numeric Numeric::rescale(int scale, Rounding rounding) const {
  if (scale == scale_ || !is_finite()) return *this;
  scale = std::clamp(scale, -max_digit_count - 1, max_digit_count + 1);
  if (std::int64_t scaled = 0;
      scale > scale_ && scale <= max_digit_count && scale_coefficient(scale, scaled)) {
    return Numeric(scaled, scale);
  }
  if (scale > scale_) return {widen(scale), scale};
  BigInteger value =
      divide_rounded(widen(scale_).value, get_power_of_ten(scale_ - scale), rounding);
  if (scale < 0) value *= get_power_of_ten(-scale);
  return {Wide{std::move(value)}, std::max(scale, 0)};
}

Numeric Numeric::operator-() const { return Numeric(0, scale_) - *this; }

Numeric Numeric::operator+(const Numeric& other) const {
  if (!is_finite() || !other.is_finite()) return combine_non_finite(other, std::plus());
  const int scale = std::max(scale_, other.scale_);
  if (std::int64_t left = 0, right = 0; scale_coefficient(scale, left) &&
                                        other.scale_coefficient(scale, right) &&
                                        !__builtin_add_overflow(left, right, &left)) {
    return Numeric(left, scale);
  }
  return {Wide{widen(scale).value + other.widen(scale).value}, scale};
}

Numeric Numeric::operator-(const Numeric& other) const {
  if (!is_finite() || !other.is_finite()) return combine_non_finite(other, std::minus());
  const int scale = std::max(scale_, other.scale_);
  if (std::int64_t left = 0, right = 0; scale_coefficient(scale, left) &&
                                        other.scale_coefficient(scale, right) &&
                                        !__builtin_sub_overflow(left, right, &left)) {
    return Numeric(left, scale);
  }
  return {Wide{widen(scale).value - other.widen(scale).value}, scale};
}

Numeric Numeric::operator*(const Numeric& other) const {
  if (!is_finite() || !other.is_finite()) return combine_non_finite(other, std::multiplies());
  if (std::int64_t product = 0;
      !wide_coefficient_ && !other.wide_coefficient_ && scale_ + other.scale_ <= max_digit_count &&
      !__builtin_mul_overflow(coefficient_, other.coefficient_, &product)) {
    return Numeric(product, scale_ + other.scale_);
  }
  return {Wide{widen(scale_).value * other.widen(other.scale_).value}, scale_ + other.scale_};
}

Numeric Numeric::operator/(const Numeric& other) const {
  if (!is_nan()) check_divisor(other);
  if (!is_finite() || !other.is_finite()) return combine_non_finite(other, std::divides());
  const LeadingGroup dividend = get_leading_group(*this);
  const LeadingGroup divisor = get_leading_group(other);
  const int weight = dividend.weight - divisor.weight - (dividend.value <= divisor.value ? 1 : 0);
  const int scale = std::max(
      {std::min(min_quotient_digits - 4 * weight, max_quotient_scale), scale_, other.scale_});
  return {Wide{divide_rounded(widen(scale + other.scale_).value, other.widen(other.scale_).value,
                              Rounding::half_away_from_zero)},
          scale};
}

Numeric Numeric::operator%(const Numeric& other) const {
  if (!is_nan()) check_divisor(other);
  if (!is_finite() || other.is_nan()) return make_nan();
  if (!other.is_finite()) return *this;
  const int scale = std::max(scale_, other.scale_);
  return {Wide{widen(scale).value % other.widen(scale).value}, scale};
}

int Numeric::compare(const Numeric& other) const {
  if (!is_finite() || !other.is_finite()) {
    const auto get_rank = [](const Numeric& number) {
      return number.is_nan() ? 2 : (number.is_finite() ? 0 : number.get_sign());
    };
    return get_rank(*this) - get_rank(other);
  }
  const int scale = std::max(scale_, other.scale_);
  if (std::int64_t left = 0, right = 0;
      scale_coefficient(scale, left) && other.scale_coefficient(scale, right)) {
    return (left > right) - (left < right);
  }
  return widen(scale).value.compare(other.widen(scale).value);
}

}  // namespace interlock::sql
