#pragma once

#include "sql/types/numeric.h"

// Powers and logarithms of numeric values. A result has the scale that PostgreSQL 15 chooses: at
// least 16 significant digits, and no fewer fractional digits than an argument. They throw Error.
namespace interlock::sql {

Numeric compute_power(const Numeric& base, const Numeric& exponent);
Numeric compute_square_root(const Numeric& number);
Numeric compute_exponential(const Numeric& exponent);
Numeric compute_natural_logarithm(const Numeric& number);
Numeric compute_logarithm(const Numeric& base, const Numeric& number);

// The errors that numeric and floating-point arguments share.
void check_power_arguments(bool is_zero_to_negative, bool is_negative_to_fraction);
void check_square_root_argument(bool is_negative);
void check_logarithm_argument(bool is_zero, bool is_negative);

}  // namespace interlock::sql
