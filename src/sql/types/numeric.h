#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace interlock::sql {

enum class Rounding { half_away_from_zero, toward_zero, floor, ceiling };

// An exact decimal, coefficient * 10^-scale, with PostgreSQL's rules for the scale of a result.
// There is no NaN or infinity. Only a coefficient beyond 64 bits allocates. Operations throw Error
// for a result of more than max_digit_count digits, or a division by zero.
class Numeric {
 public:
  static constexpr int max_digit_count = 2000;

  explicit Numeric(std::int64_t coefficient = 0, int scale = 0)
      : coefficient_(coefficient), scale_(scale) {}

  // Accepts an optional sign, digits, fraction and exponent. Returns nullopt for other text.
  static std::optional<Numeric> parse(std::string_view text);

  int get_scale() const { return scale_; }
  int get_sign() const;
  // Returns nullopt if the coefficient exceeds 64 bits.
  std::optional<std::int64_t> get_coefficient() const;
  // Returns the coefficient's magnitude in decimal.
  std::string get_digits() const;
  // Returns e such that 10^(e-1) <= |value| < 10^e. Requires a value other than zero.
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
  int compare(const Numeric& other) const;

 private:
  struct Wide;

  Numeric(Wide coefficient, int scale);
  Wide widen(int scale) const;

  std::int64_t coefficient_ = 0;
  int scale_ = 0;
  std::shared_ptr<const Wide> wide_coefficient_;  // If set, replaces coefficient_.
};

}  // namespace interlock::sql
