#pragma once

// The inexact functions of numeric. Each chooses the scale of its result as PostgreSQL 15 does:
// about 16 significant digits, and at least the scale of its arguments.

#include "sql/types/numeric.h"

namespace snapshard::sql {

Result<Numeric> ComputeSquareRoot(const Numeric& number);
// Requires: `number` is finite and not negative.
Result<Numeric> ComputeSquareRootToScale(const Numeric& number, int scale);
Result<Numeric> ComputeExponential(const Numeric& exponent);
Result<Numeric> ComputeNaturalLogarithm(const Numeric& number);
Result<Numeric> ComputeLogarithm(const Numeric& base, const Numeric& number);
Result<Numeric> ComputePower(const Numeric& base, const Numeric& exponent);

// The domain checks, which double precision shares. A sign is -1, 0 or 1.
Status CheckSquareRootDomain(int sign);
Status CheckLogarithmDomain(int sign);
Status CheckPowerDomain(int base_sign, int exponent_sign, bool is_exponent_integral);
// These have the larger scale of their arguments, and are NaN unless both are finite.
Result<Numeric> ComputeNumericGcd(const Numeric& left, const Numeric& right);
Result<Numeric> ComputeNumericLcm(const Numeric& left, const Numeric& right);

}  // namespace snapshard::sql
