#pragma once

// Separate from numeric.h because Boost.Multiprecision is slow to compile.

#include <boost/multiprecision/gmp.hpp>

#include "sql/types/numeric.h"

namespace snapshard::sql {

using ArbitraryInteger =
    boost::multiprecision::number<boost::multiprecision::gmp_int, boost::multiprecision::et_off>;

struct BigInteger {
  ArbitraryInteger value;
};

// Requires: exponent >= 0.
ArbitraryInteger GetBigPowerOfTen(int64_t exponent);

// The coefficient of `number` at `scale`, truncated. Requires: number.IsFinite().
ArbitraryInteger ScaleCoefficient(const Numeric& number, int64_t scale);

// Requires: divisor != 0.
template <typename Integer>
Integer DivideRounding(const Integer& dividend, const Integer& divisor, Rounding rounding) {
  Integer quotient = dividend / divisor;
  const Integer remainder = dividend - quotient * divisor;
  if (remainder == 0) return quotient;
  const int sign = (dividend < 0) == (divisor < 0) ? 1 : -1;
  const auto get_absolute = [](const Integer& value) { return value < 0 ? -value : value; };
  const bool is_rounded_outward =
      rounding == Rounding::kHalfAwayFromZero
          ? get_absolute(remainder) * 2 >= get_absolute(divisor)
          : rounding == (sign > 0 ? Rounding::kCeiling : Rounding::kFloor);
  if (is_rounded_outward) quotient += sign;
  return quotient;
}

}  // namespace snapshard::sql
