#include "sql/functions/numeric_math.h"

#include <cmath>
#include <numbers>

#include "sql/types/big_integer.h"

namespace snapshard::sql {
namespace {

constexpr int kSignificantDigits = 16;
constexpr int kGuardDigits = 24;
// The limit on |x| in e^x.
constexpr double kMaxExponent = 6000;
// An integer power whose exact value has more digits is computed through logarithms.
constexpr int64_t kMaxExactPowerDigits = Numeric::kMaxIntegerDigits + Numeric::kMaxScale;

int SelectScale(int estimated_exponent, int argument_scale) {
  return std::min(std::max(kSignificantDigits - estimated_exponent, argument_scale),
                  Numeric::kMaxResultScale);
}

// Arithmetic on integers that represent multiples of 10^-scale. The error of a result is far below
// 10^kGuardDigits units.
class FixedPoint {
 public:
  explicit FixedPoint(int scale) : scale_(scale), one_(GetBigPowerOfTen(scale)) {}

  const ArbitraryInteger& GetOne() const { return one_; }

  ArbitraryInteger Multiply(const ArbitraryInteger& value, const Numeric& factor) const {
    return value * factor.GetCoefficient().value / GetBigPowerOfTen(factor.GetScale());
  }

  // Requires: number > 0.
  ArbitraryInteger GetLogarithm(const Numeric& number) const {
    // Factoring out a power of ten costs a second series, which a moderate number does not need.
    const int exponent = std::abs(number.GetExponent()) < 8 ? 0 : number.GetExponent();
    ArbitraryInteger result = GetMantissaLogarithm(ScaleCoefficient(number, scale_ - exponent));
    if (exponent != 0) result += GetMantissaLogarithm(one_ * 10) * exponent;
    return result;
  }

  // Halves the argument until the Taylor series converges quickly, then squares the sum.
  ArbitraryInteger GetExponential(const ArbitraryInteger& exponent) const {
    const int halving_count = 8 + static_cast<int>(msb(abs(exponent) / one_ + 1));
    const ArbitraryInteger reduced = exponent / (int64_t{1} << halving_count);
    ArbitraryInteger sum = one_;
    ArbitraryInteger term = one_;
    for (int index = 1; term != 0; ++index) sum += term = term * reduced / one_ / index;
    for (int index = 0; index < halving_count; ++index) sum = sum * sum / one_;
    return sum;
  }

  Result<Numeric> Round(const ArbitraryInteger& value, int scale) const {
    return Numeric::FromBig(
        {DivideRounding(value, GetBigPowerOfTen(scale_ - scale), Rounding::kHalfAwayFromZero)},
        scale);
  }

 private:
  // Takes square roots to approach 1, then sums ln(x) = 2 atanh((x - 1) / (x + 1)).
  ArbitraryInteger GetMantissaLogarithm(ArbitraryInteger mantissa) const {
    const int root_count = 8;
    for (int index = 0; index < root_count; ++index) mantissa = sqrt(mantissa * one_);
    ArbitraryInteger power = (mantissa - one_) * one_ / (mantissa + one_);
    const ArbitraryInteger square = power * power / one_;
    ArbitraryInteger sum = 0;
    for (int index = 1; power != 0; index += 2, power = power * square / one_) sum += power / index;
    return sum * (2 << root_count);
  }

  int scale_;
  ArbitraryInteger one_;
};

// Requires: number > 0.
double EstimateLogarithm(const Numeric& number) {
  const Numeric excess = *number.Subtract(Numeric(1));
  if (excess.GetExponent() < -1) return std::log1p(excess.ToDouble());
  const std::string digits = number.GetDigits().substr(0, 17);
  return std::log(std::stod(digits)) +
         static_cast<double>(number.GetExponent() + 1 - std::ssize(digits)) * std::numbers::ln10;
}

// The decimal exponent of ln(number). Requires: number > 0.
int EstimateLogarithmExponent(const Numeric& number) {
  const Numeric excess = *number.Subtract(Numeric(1));
  if (excess.GetAbsolute().Compare(Numeric(1, 1)) <= 0) return excess.GetExponent();
  return static_cast<int>(std::log10(std::abs(EstimateLogarithm(number))));
}

// Estimates ln(base^exponent), also if neither factor is in the range of a double.
double EstimatePowerLogarithm(const Numeric& base, const Numeric& exponent) {
  const Numeric excess = *base.Subtract(Numeric(1));
  if (excess.GetSign() != 0 && excess.GetExponent() > -kGuardDigits) {
    return EstimateLogarithm(base) * exponent.ToDouble();
  }
  const Result<Numeric> product = excess.Multiply(exponent);
  return product.IsOk() ? product->ToDouble() : HUGE_VAL * excess.GetSign() * exponent.GetSign();
}

// The decimal exponent from which PostgreSQL derives the scale of base^exponent. It rounds the
// logarithm to 8 digits, so for a power of ten it can be one too close to zero. Requires: base > 0.
Result<int> EstimateRoundedPowerExponent(const Numeric& base, const Numeric& exponent) {
  constexpr double kLog10OfE = 0.434294481903252;  // PostgreSQL has these 15 digits.
  const int scale = std::max(8 - EstimateLogarithmExponent(base), 0);
  const FixedPoint arithmetic(scale + kGuardDigits);
  ASSIGN_OR_RETURN(const Numeric logarithm, arithmetic.Round(arithmetic.GetLogarithm(base), scale));
  ASSIGN_OR_RETURN(const Numeric product, logarithm.Multiply(exponent));
  ASSIGN_OR_RETURN(const Numeric rounded_product, product.Round(scale));
  return static_cast<int>(rounded_product.ToDouble() * kLog10OfE);
}

bool IsPowerOfTen(const Numeric& number) {
  const std::string digits = number.GetDigits();
  return digits.starts_with('1') && digits.find_first_not_of('0', 1) == std::string::npos;
}

// Computes base^exponent as e^(exponent * ln(base)). Requires: base > 0.
Result<Numeric> ComputeInexactPower(const Numeric& base, const Numeric& exponent) {
  const double estimate = EstimatePowerLogarithm(base, exponent);
  if (estimate < -kMaxExponent) return Numeric(0, Numeric::kMaxResultScale);
  if (estimate > kMaxExponent) return MakeNumericOverflowError();
  const int result_exponent = static_cast<int>(estimate * std::numbers::log10e);
  const int argument_scale = std::max(base.GetScale(), exponent.GetScale());
  const int scale = SelectScale(result_exponent, argument_scale);
  if (estimate == 0 && base.Compare(Numeric(1)) == 0) return Numeric(1).Round(scale);
  const FixedPoint arithmetic(scale + kGuardDigits + std::max(result_exponent, 0) +
                              std::max(exponent.GetExponent(), 0));
  ASSIGN_OR_RETURN(Numeric power, arithmetic.Round(arithmetic.GetExponential(arithmetic.Multiply(
                                                       arithmetic.GetLogarithm(base), exponent)),
                                                   scale));
  // Only trailing zeros may depend on the rounded estimate, because indexes store these values.
  if (!IsPowerOfTen(power) || power.GetExponent() == 0) return power;
  ASSIGN_OR_RETURN(const int rounded_exponent, EstimateRoundedPowerExponent(base, exponent));
  return power.Round(
      std::max(SelectScale(rounded_exponent, argument_scale), power.TrimScale().GetScale()));
}

// Computes base^exponent by repeated squaring, with only the digits that the result needs.
Result<Numeric> ComputeTruncatedPower(const Numeric& base, int64_t exponent, int scale) {
  const double result_exponent =
      EstimatePowerLogarithm(base, Numeric(exponent)) * std::numbers::log10e;
  if (result_exponent < -scale - 1) return Numeric(0, scale);
  if (result_exponent > Numeric::kMaxIntegerDigits + 1) return MakeNumericOverflowError();
  const FixedPoint arithmetic(scale + 2 * kGuardDigits +
                              std::max(static_cast<int>(result_exponent), 0));
  const ArbitraryInteger& one = arithmetic.GetOne();
  ArbitraryInteger factor =
      exponent > 0 ? arithmetic.Multiply(one, base)
                   : one * GetBigPowerOfTen(base.GetScale()) / base.GetCoefficient().value;
  ArbitraryInteger product = one;
  for (int64_t count = std::abs(exponent); count > 0; count /= 2) {
    if (count % 2 == 1) product = product * factor / one;
    if (count > 1) factor = factor * factor / one;
  }
  return arithmetic.Round(product, scale);
}

// Requires: base > 0.
Result<Numeric> ComputePositivePower(const Numeric& base, const Numeric& exponent) {
  const std::optional<int64_t> integer =
      exponent.IsIntegral() ? exponent.ToInteger() : std::nullopt;
  if (!integer || *integer != static_cast<int32_t>(*integer)) {
    return ComputeInexactPower(base, exponent);
  }
  const int scale = SelectScale(0, base.GetScale());
  const Numeric trimmed = base.TrimScale();
  const int64_t count = std::abs(*integer);
  const double digit_count = std::max<double>(
      EstimateLogarithm(trimmed) * std::numbers::log10e + trimmed.GetScale(), trimmed.GetScale());
  if (digit_count * static_cast<double>(count) > kMaxExactPowerDigits) {
    return ComputeTruncatedPower(base, *integer, scale);
  }
  ArbitraryInteger numerator = pow(trimmed.GetCoefficient().value, static_cast<unsigned>(count));
  ArbitraryInteger denominator = GetBigPowerOfTen(trimmed.GetScale() * count);
  if (*integer < 0) std::swap(numerator, denominator);
  return Numeric::FromBig({DivideRounding(numerator * GetBigPowerOfTen(scale), denominator,
                                          Rounding::kHalfAwayFromZero)},
                          scale);
}

bool IsEven(const Numeric& number) { return number.GetRemainder(Numeric(2))->GetSign() == 0; }

// Follows the rules of IEEE 754, whose results here are 0, 1, an infinity or NaN.
Numeric ComputeNonFinitePower(const Numeric& base, const Numeric& exponent) {
  // A finite operand may be out of the range of a double, so a small one of its class replaces it.
  double reduced_base = base.ToDouble();
  if (base.IsFinite()) {
    reduced_base =
        base.GetSign() * std::exp2(std::clamp(base.GetAbsolute().Compare(Numeric(1)), -1, 1));
  }
  double reduced_exponent = exponent.ToDouble();
  if (exponent.IsFinite()) reduced_exponent = exponent.GetSign() * (IsEven(exponent) ? 2 : 1);
  return Numeric::FromDouble(std::pow(reduced_base, reduced_exponent), 1);
}

}  // namespace

Status CheckSquareRootDomain(int sign) {
  if (sign >= 0) return {};
  return MakeError(sql_state::kInvalidArgumentForPowerFunction,
                   "cannot take square root of a negative number");
}

Status CheckLogarithmDomain(int sign) {
  if (sign > 0) return {};
  return MakeError(sql_state::kInvalidArgumentForLogarithm, "cannot take logarithm of {}",
                   sign == 0 ? "zero" : "a negative number");
}

Status CheckPowerDomain(int base_sign, int exponent_sign, bool is_exponent_integral) {
  if (base_sign == 0 && exponent_sign < 0) {
    return MakeError(sql_state::kInvalidArgumentForPowerFunction,
                     "zero raised to a negative power is undefined");
  }
  if (base_sign < 0 && !is_exponent_integral) {
    return MakeError(sql_state::kInvalidArgumentForPowerFunction,
                     "a negative number raised to a non-integer power yields a complex result");
  }
  return {};
}

Result<Numeric> ComputeSquareRootToScale(const Numeric& number, int scale) {
  // One more digit, truncated, determines the rounding.
  return Numeric::FromBig({(sqrt(ScaleCoefficient(number, 2 * (scale + 1))) + 5) / 10}, scale);
}

Result<Numeric> ComputeSquareRoot(const Numeric& number) {
  RETURN_IF_ERROR(CheckSquareRootDomain(number.GetSign()));
  if (!number.IsFinite()) return number;
  return ComputeSquareRootToScale(number,
                                  SelectScale(2 * number.GetWeight() + 1, number.GetScale()));
}

Result<Numeric> ComputeExponential(const Numeric& exponent) {
  if (!exponent.IsFinite()) return exponent.GetSign() < 0 ? Numeric() : exponent;
  const double estimate = exponent.ToDouble();
  if (estimate >= kMaxExponent) return MakeNumericOverflowError();
  if (estimate <= -kMaxExponent) return Numeric(0, Numeric::kMaxResultScale);
  const int result_exponent = static_cast<int>(estimate * std::numbers::log10e);
  const int scale = SelectScale(result_exponent, exponent.GetScale());
  const FixedPoint arithmetic(scale + kGuardDigits + std::max(result_exponent, 0));
  return arithmetic.Round(
      arithmetic.GetExponential(arithmetic.Multiply(arithmetic.GetOne(), exponent)), scale);
}

Result<Numeric> ComputeNaturalLogarithm(const Numeric& number) {
  if (number.IsNaN()) return number;
  RETURN_IF_ERROR(CheckLogarithmDomain(number.GetSign()));
  if (!number.IsFinite()) return number;
  const int scale = SelectScale(EstimateLogarithmExponent(number), number.GetScale());
  const FixedPoint arithmetic(scale + kGuardDigits);
  return arithmetic.Round(arithmetic.GetLogarithm(number), scale);
}

Result<Numeric> ComputeLogarithm(const Numeric& base, const Numeric& number) {
  if (base.IsNaN() || number.IsNaN()) return Numeric::MakeNaN();
  RETURN_IF_ERROR(CheckLogarithmDomain(std::min(base.GetSign(), number.GetSign())));
  if (!base.IsFinite()) return number.IsFinite() ? Numeric() : Numeric::MakeNaN();
  if (!number.IsFinite()) return number;
  const int base_exponent = EstimateLogarithmExponent(base);
  if (base_exponent < -Numeric::kMaxResultScale) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "a logarithm to a base within 1e-{} of 1 is not supported",
                     Numeric::kMaxResultScale);
  }
  const int scale = SelectScale(EstimateLogarithmExponent(number) - base_exponent,
                                std::max(base.GetScale(), number.GetScale()));
  const FixedPoint arithmetic(scale + kGuardDigits + 2 * std::max(-base_exponent, 0));
  const ArbitraryInteger divisor = arithmetic.GetLogarithm(base);
  if (divisor == 0) return MakeDivisionByZeroError();
  return arithmetic.Round(arithmetic.GetLogarithm(number) * arithmetic.GetOne() / divisor, scale);
}

Result<Numeric> ComputePower(const Numeric& base, const Numeric& exponent) {
  if (!base.IsNaN() && !exponent.IsNaN()) {
    RETURN_IF_ERROR(CheckPowerDomain(base.GetSign(), exponent.GetSign(),
                                     exponent.IsIntegral() || !exponent.IsFinite()));
  }
  if (!base.IsFinite() || !exponent.IsFinite()) return ComputeNonFinitePower(base, exponent);
  if (base.GetSign() == 0) {
    return Numeric(exponent.GetSign() == 0 ? 1 : 0)
        .Round(SelectScale(0, exponent.IsIntegral() ? base.GetScale() : 0));
  }
  ASSIGN_OR_RETURN(const Numeric power, ComputePositivePower(base.GetAbsolute(), exponent));
  const bool is_negative = base.GetSign() < 0 && !IsEven(exponent);
  return is_negative ? power.Negate() : power;
}

Result<Numeric> ComputeNumericGcd(const Numeric& left, const Numeric& right) {
  if (!left.IsFinite() || !right.IsFinite()) return Numeric::MakeNaN();
  const int scale = std::max(left.GetScale(), right.GetScale());
  return Numeric::FromBig({gcd(ScaleCoefficient(left, scale), ScaleCoefficient(right, scale))},
                          scale);
}

Result<Numeric> ComputeNumericLcm(const Numeric& left, const Numeric& right) {
  ASSIGN_OR_RETURN(Numeric divisor, ComputeNumericGcd(left, right));
  if (divisor.GetSign() == 0) return divisor;
  ASSIGN_OR_RETURN(const Numeric factor, left.DivideToScale(divisor, 0, Rounding::kTowardZero));
  ASSIGN_OR_RETURN(const Numeric multiple, factor.Multiply(right));
  return multiple.GetAbsolute().Round(divisor.GetScale());
}

}  // namespace snapshard::sql
