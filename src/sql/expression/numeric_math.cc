#include "sql/expression/numeric_math.h"

#include <mpfr.h>

#include <algorithm>
#include <cmath>
#include <initializer_list>
#include <numbers>
#include <string>
#include <utility>

#include "base/error.h"

namespace interlock::sql {
namespace {

constexpr int min_significant_digits = 16;
constexpr int max_result_scale = 1000;
constexpr int guard_digit_count = 20;

// A binary result is first rounded to this scale, so that an exact decimal tie, such as 1.05 ^ 9 at
// 17 digits, is recognized although 1.05 has no binary form.
int get_working_scale(int scale) { return 2 * scale + guard_digit_count; }

// An MPFR number with a precision in decimal digits.
class BigFloat {
 public:
  explicit BigFloat(int digit_count) { mpfr_init2(value_, mpfr_prec_t{4} * digit_count + 64); }
  BigFloat(const Numeric& number, int digit_count)
      : BigFloat(digit_count + static_cast<int>(number.to_string().size())) {
    mpfr_set_str(value_, number.to_string().c_str(), 10, MPFR_RNDN);
  }
  BigFloat(const BigFloat&) = delete;
  BigFloat& operator=(const BigFloat&) = delete;
  ~BigFloat() { mpfr_clear(value_); }

  mpfr_ptr get() { return value_; }
  double to_double() const { return mpfr_get_d(value_, MPFR_RNDN); }
  // Returns e such that 10^(e-1) <= |value| < 10^e, or e + 1. Requires a finite value other than 0.
  double estimate_exponent() const {
    return std::ceil(static_cast<double>(mpfr_get_exp(value_)) * std::log10(2.0));
  }

  Numeric to_numeric(int scale) const {
    if (mpfr_nan_p(value_)) return Numeric::make_nan();
    if (mpfr_inf_p(value_)) return Numeric::make_infinity(mpfr_sgn(value_) > 0 ? 1 : -1);
    std::string text(mpfr_snprintf(nullptr, 0, "%.*Rf", get_working_scale(scale), value_), ' ');
    mpfr_snprintf(text.data(), text.size() + 1, "%.*Rf", get_working_scale(scale), value_);
    // Of the further digits, the first alone decides how to round.
    text.resize(text.size() - (get_working_scale(scale) - scale) + 1);
    return Numeric::parse(text)->rescale(scale);
  }

 private:
  mpfr_t value_;
};

// `leading_digit_position` is the power of ten of the result's first digit, as PostgreSQL estimates
// it.
int choose_scale(double leading_digit_position, std::initializer_list<int> argument_scales) {
  const auto position = static_cast<int>(std::clamp(leading_digit_position, -1e4, 1e4));
  return std::clamp(std::max(min_significant_digits - position, std::max(argument_scales)), 0,
                    max_result_scale);
}

// Rounds the value that `compute(result, digit_count)` produces to `scale`. A first, cheap run
// finds the magnitude of the result, which decides the precision that it needs.
template <typename Function>
Numeric compute_rounded(int scale, Function compute) {
  BigFloat estimate(guard_digit_count);
  mpfr_clear_overflow();
  compute(estimate.get(), guard_digit_count);
  const double exponent = mpfr_regular_p(estimate.get()) ? estimate.estimate_exponent() : 0;
  if (mpfr_overflow_p() || exponent > Numeric::max_digit_count) throw_numeric_overflow();
  const int digit_count =
      static_cast<int>(std::max(exponent, 0.0)) + get_working_scale(scale) + guard_digit_count;
  BigFloat result(digit_count);
  compute(result.get(), digit_count);
  return result.to_numeric(scale);
}

// A result from arguments that are not all finite has no fractional digits.
Numeric apply_unary(int (*function)(mpfr_ptr, mpfr_srcptr, mpfr_rnd_t), const Numeric& number,
                    int scale) {
  return compute_rounded(number.is_finite() ? scale : 0, [&](mpfr_ptr result, int digit_count) {
    function(result, BigFloat(number, digit_count).get(), MPFR_RNDN);
  });
}

double estimate_logarithm(const Numeric& number) {
  BigFloat value(number, guard_digit_count);
  mpfr_abs(value.get(), value.get(), MPFR_RNDN);
  mpfr_log(value.get(), value.get(), MPFR_RNDN);
  return value.to_double();
}

// Returns the power of ten of the first digit of ln(`number`), as PostgreSQL estimates it.
int estimate_logarithm_position(const Numeric& number) {
  if (!number.is_finite()) return 0;
  if (number.compare(Numeric(9, 1)) < 0 || number.compare(Numeric(11, 1)) > 0) {
    return static_cast<int>(std::log10(std::abs(estimate_logarithm(number))));
  }
  const Numeric difference = number - Numeric(1);
  return difference.is_zero() ? 0 : difference.get_exponent() - 1;
}

int choose_power_scale(const Numeric& base, const Numeric& exponent, bool is_integer_exponent) {
  if (!base.is_finite() || !exponent.is_finite()) return 0;
  const std::optional<std::int64_t> integer = exponent.rescale(0).get_coefficient();
  if (is_integer_exponent && integer && std::in_range<std::int32_t>(*integer)) {
    return choose_scale(0, {base.get_scale()});
  }
  if (base.is_zero()) return min_significant_digits;
  const double logarithm = estimate_logarithm(base);
  const double position =
      logarithm == 0 ? 0 : logarithm * BigFloat(exponent, 0).to_double() * std::numbers::log10e;
  return choose_scale(position, {base.get_scale(), exponent.get_scale()});
}

}  // namespace

Numeric compute_power(const Numeric& base, const Numeric& exponent) {
  const bool is_integer_exponent = exponent.rescale(0).compare(exponent) == 0;
  check_power_arguments(base.is_zero() && exponent.get_sign() < 0,
                        base.get_sign() < 0 && !is_integer_exponent);
  return compute_rounded(choose_power_scale(base, exponent, is_integer_exponent),
                         [&](mpfr_ptr result, int digit_count) {
                           // The exponent multiplies the relative error of the base.
                           const int base_digit_count =
                               digit_count + static_cast<int>(exponent.to_string().size());
                           mpfr_pow(result, BigFloat(base, base_digit_count).get(),
                                    BigFloat(exponent, digit_count).get(), MPFR_RNDN);
                         });
}

Numeric compute_square_root(const Numeric& number) {
  check_square_root_argument(number.get_sign() < 0);
  // PostgreSQL counts in groups of 4 digits.
  const int group_position =
      number.is_finite() && !number.is_zero() ? (number.get_exponent() - 1) >> 2 : 0;
  return apply_unary(mpfr_sqrt, number, choose_scale(2 * group_position + 1, {number.get_scale()}));
}

Numeric compute_exponential(const Numeric& exponent) {
  const double position =
      exponent.is_finite() ? BigFloat(exponent, 0).to_double() * std::numbers::log10e : 0;
  return apply_unary(mpfr_exp, exponent, choose_scale(position, {exponent.get_scale()}));
}

Numeric compute_natural_logarithm(const Numeric& number) {
  check_logarithm_argument(number.is_zero(), number.get_sign() < 0);
  return apply_unary(mpfr_log, number,
                     choose_scale(estimate_logarithm_position(number), {number.get_scale()}));
}

Numeric compute_logarithm(const Numeric& base, const Numeric& number) {
  if (base.is_nan() || number.is_nan()) return Numeric::make_nan();
  for (const Numeric* argument : {&base, &number}) {
    check_logarithm_argument(argument->is_zero(), argument->get_sign() < 0);
  }
  if (base.is_finite() && !number.is_finite()) return number;
  const bool is_finite = base.is_finite() && number.is_finite();
  if (is_finite && base.compare(Numeric(1)) == 0)
    throw Error(error_code::division_by_zero, "division by zero");
  const int scale =
      choose_scale(estimate_logarithm_position(number) - estimate_logarithm_position(base),
                   {base.get_scale(), number.get_scale()});
  return compute_rounded(is_finite ? scale : 0, [&](mpfr_ptr result, int digit_count) {
    BigFloat divisor(base, digit_count);
    mpfr_log(divisor.get(), divisor.get(), MPFR_RNDN);
    mpfr_log(result, BigFloat(number, digit_count).get(), MPFR_RNDN);
    mpfr_div(result, result, divisor.get(), MPFR_RNDN);
  });
}

void check_power_arguments(bool is_zero_to_negative, bool is_negative_to_fraction) {
  if (is_zero_to_negative) {
    throw Error(error_code::invalid_argument_for_power_function,
                "zero raised to a negative power is undefined");
  }
  if (is_negative_to_fraction) {
    throw Error(error_code::invalid_argument_for_power_function,
                "a negative number raised to a non-integer power yields a complex result");
  }
}

void check_square_root_argument(bool is_negative) {
  if (is_negative) {
    throw Error(error_code::invalid_argument_for_power_function,
                "cannot take square root of a negative number");
  }
}

void check_logarithm_argument(bool is_zero, bool is_negative) {
  if (is_zero || is_negative) {
    throw Error(
        error_code::invalid_argument_for_logarithm,
        is_zero ? "cannot take logarithm of zero" : "cannot take logarithm of a negative number");
  }
}

}  // namespace interlock::sql
