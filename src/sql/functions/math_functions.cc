#include <cmath>
#include <numbers>
#include <numeric>

#include "sql/functions/casts.h"
#include "sql/functions/function_set.h"
#include "sql/functions/numeric_math.h"

namespace snapshard::sql {
namespace {

using enum TypeId;

constexpr double kRadiansPerDegree = std::numbers::pi / 180;

int GetSign(double value) { return (value > 0) - (value < 0); }

template <double (*kFunction)(double)>
Result<double> ApplyLogarithm(double value) {
  if (!std::isnan(value)) RETURN_IF_ERROR(CheckLogarithmDomain(GetSign(value)));
  return kFunction(value);
}

// The function returns NaN outside its domain.
template <double (*kFunction)(double)>
Result<double> ApplyInDomain(double value) {
  const double result = kFunction(value);
  if (std::isnan(result) && !std::isnan(value)) {
    return MakeError(sql_state::kNumericValueOutOfRange, "input is out of range");
  }
  return result;
}

Result<double> ComputeFloatSquareRoot(double value) {
  RETURN_IF_ERROR(CheckSquareRootDomain(GetSign(value)));
  return std::sqrt(value);
}

Result<double> ComputeFloatPower(double base, double exponent) {
  if (std::isnan(base) || std::isnan(exponent)) return std::pow(base, exponent);
  RETURN_IF_ERROR(
      CheckPowerDomain(GetSign(base), GetSign(exponent), exponent == std::floor(exponent)));
  const bool has_infinity = std::isinf(base) || std::isinf(exponent);
  return CheckFloatRange(std::pow(base, exponent), has_infinity, has_infinity || base == 0);
}

template <Rounding kRounding>
Result<Numeric> RoundNumeric(const Numeric& number, std::optional<int64_t> scale) {
  return number.Round(scale.value_or(0), kRounding);
}

template <Rounding kRounding>
Result<Numeric> RoundToInteger(const Numeric& number) {
  return number.Round(0, kRounding);
}

Result<Numeric> ComputeDecimalLogarithm(const Numeric& number) {
  return ComputeLogarithm(Numeric(10), number);
}

Int128 ComputeGcd(int64_t left, int64_t right) {
  const auto get_magnitude = [](Int128 value) {
    return static_cast<uint64_t>(value < 0 ? -value : value);
  };
  return std::gcd(get_magnitude(left), get_magnitude(right));
}

template <TypeId kType>
void AddDivisibilityFunctions(FunctionSet& set) {
  set.Add("gcd", {kType, kType}, kType, [](int64_t left, int64_t right) {
    return CheckIntegerRange<kType>(ComputeGcd(left, right));
  });
  set.Add("lcm", {kType, kType}, kType, [](int64_t left, int64_t right) {
    const Int128 multiple = left == 0 ? 0 : left / ComputeGcd(left, right) * right;
    return CheckIntegerRange<kType>(multiple < 0 ? -multiple : multiple);
  });
}

Result<int64_t> FindHistogramBucket(const Numeric& value, const Numeric& low, const Numeric& high,
                                    int64_t count) {
  const int direction = high.Compare(low);
  if (count <= 0 || direction == 0 || value.IsNaN() || !low.IsFinite() || !high.IsFinite()) {
    return MakeError(sql_state::kInvalidArgumentForWidthBucket,
                     "width_bucket requires a positive count and distinct finite bounds");
  }
  if (value.Compare(low) * direction < 0) return 0;
  if (value.Compare(high) * direction >= 0) return CheckIntegerRange<kInt4>(count + 1);
  ASSIGN_OR_RETURN(const Numeric width, high.Subtract(low));
  ASSIGN_OR_RETURN(Numeric offset, value.Subtract(low));
  ASSIGN_OR_RETURN(offset, offset.Multiply(Numeric(count)));
  ASSIGN_OR_RETURN(const Numeric bucket, offset.DivideToScale(width, 0, Rounding::kFloor));
  return *bucket.ToInteger() + 1;
}

Result<int64_t> FindFloatHistogramBucket(double value, double low, double high, int64_t count) {
  const auto convert = [](double number) { return Numeric::FromDouble(number, 17); };
  ASSIGN_OR_RETURN(const int64_t bucket,
                   FindHistogramBucket(convert(value), convert(low), convert(high), count));
  if (bucket == 0 || bucket > count || !std::isfinite((high - low) * count)) return bucket;
  return static_cast<int64_t>(count * (value - low) / (high - low)) + 1;
}

void AddFloatFunctions(FunctionSet& set) {
  const FunctionSet::Signature unary = {kFloat8};
  for (const char* name : {"sqrt", "|/"}) set.Add<ComputeFloatSquareRoot>(name, unary, kFloat8);
  for (const char* name : {"cbrt", "||/"}) set.Add<ApplyInDomain<std::cbrt>>(name, unary, kFloat8);
  for (const char* name : {"ceil", "ceiling"})
    set.Add<ApplyInDomain<std::ceil>>(name, unary, kFloat8);
  for (const char* name : {"log", "log10"})
    set.Add<ApplyLogarithm<std::log10>>(name, unary, kFloat8);
  for (const char* name : {"^", "pow", "power"}) {
    set.Add<ComputeFloatPower>(name, {kFloat8, kFloat8}, kFloat8);
  }
  set.Add<ApplyLogarithm<std::log>>("ln", unary, kFloat8);
  set.Add<ApplyInDomain<std::floor>>("floor", unary, kFloat8);
  set.Add<ApplyInDomain<std::rint>>("round", unary, kFloat8);
  set.Add<ApplyInDomain<std::trunc>>("trunc", unary, kFloat8);
  set.Add<ApplyInDomain<std::sin>>("sin", unary, kFloat8);
  set.Add<ApplyInDomain<std::cos>>("cos", unary, kFloat8);
  set.Add<ApplyInDomain<std::tan>>("tan", unary, kFloat8);
  set.Add<ApplyInDomain<std::asin>>("asin", unary, kFloat8);
  set.Add<ApplyInDomain<std::acos>>("acos", unary, kFloat8);
  set.Add<ApplyInDomain<std::atan>>("atan", unary, kFloat8);
  set.Add<ApplyInDomain<std::sinh>>("sinh", unary, kFloat8);
  set.Add<ApplyInDomain<std::cosh>>("cosh", unary, kFloat8);
  set.Add<ApplyInDomain<std::tanh>>("tanh", unary, kFloat8);
  set.Add("atan2", {kFloat8, kFloat8}, kFloat8,
          [](double y, double x) { return std::atan2(y, x); });
  set.Add("exp", unary, kFloat8, [](double exponent) {
    return CheckFloatRange(std::exp(exponent), std::isinf(exponent), std::isinf(exponent));
  });
  set.Add("sign", unary, kFloat8, [](double value) { return static_cast<double>(GetSign(value)); });
  set.Add("degrees", unary, kFloat8, [](double angle) {
    return CheckFloatRange(angle / kRadiansPerDegree, std::isinf(angle), angle == 0);
  });
  set.Add("radians", unary, kFloat8, [](double angle) {
    return CheckFloatRange(angle * kRadiansPerDegree, std::isinf(angle), angle == 0);
  });
  set.Add("pi", {}, kFloat8, [] { return std::numbers::pi; });
  set.Add<FindFloatHistogramBucket>("width_bucket", {kFloat8, kFloat8, kFloat8, kInt4}, kInt4);
}

void AddNumericFunctions(FunctionSet& set) {
  const FunctionSet::Signature unary = {kNumeric};
  const FunctionSet::Signature binary = {kNumeric, kNumeric};
  set.Add<RoundNumeric<Rounding::kHalfAwayFromZero>>("round", {kNumeric, kInt4}, kNumeric);
  set.Add<RoundNumeric<Rounding::kTowardZero>>("trunc", {kNumeric, kInt4}, kNumeric);
  set.Add<RoundToInteger<Rounding::kFloor>>("floor", unary, kNumeric);
  for (const char* name : {"ceil", "ceiling"}) {
    set.Add<RoundToInteger<Rounding::kCeiling>>(name, unary, kNumeric);
  }
  for (const char* name : {"log", "log10"}) set.Add<ComputeDecimalLogarithm>(name, unary, kNumeric);
  for (const char* name : {"^", "pow", "power"}) set.Add<ComputePower>(name, binary, kNumeric);
  set.Add<ComputeLogarithm>("log", binary, kNumeric);
  set.Add<ComputeNaturalLogarithm>("ln", unary, kNumeric);
  set.Add<ComputeExponential>("exp", unary, kNumeric);
  set.Add<ComputeSquareRoot>("sqrt", unary, kNumeric);
  set.Add<ComputeNumericGcd>("gcd", binary, kNumeric);
  set.Add<ComputeNumericLcm>("lcm", binary, kNumeric);
  set.Add("div", binary, kNumeric, [](const Numeric& dividend, const Numeric& divisor) {
    return dividend.DivideToScale(divisor, 0, Rounding::kTowardZero);
  });
  set.Add("sign", unary, kNumeric, [](const Numeric& number) {
    return number.IsNaN() ? number : Numeric(number.GetSign());
  });
  set.Add("scale", unary, kInt4, [](const Numeric& number) {
    return number.IsFinite() ? std::optional(number.GetScale()) : std::nullopt;
  });
  set.Add("min_scale", unary, kInt4, [](const Numeric& number) {
    return number.IsFinite() ? std::optional(number.TrimScale().GetScale()) : std::nullopt;
  });
  set.Add("trim_scale", unary, kNumeric, [](const Numeric& number) { return number.TrimScale(); });
  set.Add<FindHistogramBucket>("width_bucket", {kNumeric, kNumeric, kNumeric, kInt4}, kInt4);
}

}  // namespace

void AddMathFunctions(FunctionSet& set) {
  AddFloatFunctions(set);
  AddNumericFunctions(set);
  AddDivisibilityFunctions<kInt4>(set);
  AddDivisibilityFunctions<kInt8>(set);
}

}  // namespace snapshard::sql
