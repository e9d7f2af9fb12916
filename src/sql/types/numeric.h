#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace interlock::sql {

enum class Rounding { half_away_from_zero, toward_zero, floor, ceiling };

// An exact decimal, coefficient * 10^-scale, with PostgreSQL's rules for the scale of a result.
// It may also be infinite or NaN. Only a coefficient beyond 64 bits allocates. Operations throw
// Error for a result of more than max_digit_count digits, or a division by zero.
class Numeric {
 public:
  static constexpr int max_digit_count = 2000;

  explicit Numeric(std::int64_t coefficient = 0, int scale = 0)
      : coefficient_(coefficient), scale_(scale) {}

  static Numeric make_nan() { return Numeric(Kind::nan, 0); }
  // `sign` is 1 or -1.
  static Numeric make_infinity(int sign) { return Numeric(Kind::infinite, sign); }

  // Accepts an optional sign, digits, fraction and exponent, or the names of NaN and infinity.
  // Returns nullopt for other text.
  static std::optional<Numeric> parse(std::string_view text);

  int get_scale() const { return scale_; }
  bool is_finite() const { return kind_ == Kind::finite; }
  bool is_nan() const { return kind_ == Kind::nan; }
  bool is_zero() const { return is_finite() && get_sign() == 0; }
  int get_sign() const;  // 0 for NaN.
  // Returns nullopt if the coefficient exceeds 64 bits, or the value is not finite.
  std::optional<std::int64_t> get_coefficient() const {
    return wide_coefficient_ || !is_finite() ? std::nullopt : std::optional(coefficient_);
  }
  // Returns the coefficient's magnitude in decimal. Requires is_finite().
  std::string get_digits() const;
  // Returns e such that 10^(e-1) <= |value| < 10^e. Requires a finite value other than zero.
  int get_exponent() const;
  std::string to_string() const;

  // Returns the value with `scale` fractional digits. A negative `scale` rounds to tens, hundreds
  // and so on.
  Numeric rescale(int scale, Rounding rounding = Rounding::half_away_from_zero) const;

  Numeric operator-() const;
  Numeric operator+(const Numeric& other) const;
  Numeric operator-(const Numeric& other) const;
  Numeric operator*(const Numeric& other) const;
  Numeric operator/(const Numeric& other) const;
  Numeric operator%(const Numeric& other) const;
  // NaN equals NaN and follows every other value.
  int compare(const Numeric& other) const;

 private:
  struct Wide;
  enum class Kind : std::uint8_t { finite, infinite, nan };

  Numeric(Kind kind, int sign) : coefficient_(sign), kind_(kind) {}
  Numeric(Wide coefficient, int scale);
  Wide widen(int scale) const;
  // As widen(), for a finite value. Returns false if the result exceeds 64 bits.
  bool scale_coefficient(int scale, std::int64_t& coefficient) const;

  // Applies `operation` where an operand is not finite, so that only kinds and signs matter.
  template <typename Operation>
  Numeric combine_non_finite(const Numeric& other, Operation operation) const;

  std::int64_t coefficient_ = 0;  // Of an infinity, its sign.
  int scale_ = 0;
  Kind kind_ = Kind::finite;
  std::shared_ptr<const Wide> wide_coefficient_;  // If set, replaces coefficient_.
};

[[noreturn]] void throw_numeric_overflow();

}  // namespace interlock::sql
