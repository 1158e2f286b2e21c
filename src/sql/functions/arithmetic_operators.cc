#include <cmath>

#include "sql/functions/casts.h"
#include "sql/functions/function_set.h"

namespace snapshard::sql {
namespace {

using enum TypeId;

template <TypeId kType, typename Operation>
Result<int64_t> ApplyToIntegers(int64_t left, int64_t right) {
  return CheckIntegerRange<kType>(Operation()(Int128{left}, Int128{right}));
}

template <TypeId kType>
Result<int64_t> NegateInteger(int64_t value) {
  return CheckIntegerRange<kType>(-Int128{value});
}

template <TypeId kType>
Result<int64_t> GetAbsoluteInteger(int64_t value) {
  return value < 0 ? NegateInteger<kType>(value) : value;
}

// The divisor -1 is a special case because the machine instruction traps on INT64_MIN / -1.
template <TypeId kType>
Result<int64_t> DivideIntegers(int64_t dividend, int64_t divisor) {
  if (divisor == 0) return MakeDivisionByZeroError();
  return divisor == -1 ? NegateInteger<kType>(dividend) : dividend / divisor;
}

Result<int64_t> GetIntegerRemainder(int64_t dividend, int64_t divisor) {
  if (divisor == 0) return MakeDivisionByZeroError();
  return divisor == -1 ? 0 : dividend % divisor;
}

template <TypeId kType>
void AddIntegerOperators(FunctionSet& set, TypeId left, TypeId right) {
  set.Add<ApplyToIntegers<kType, std::plus<>>>("+", {left, right}, kType);
  set.Add<ApplyToIntegers<kType, std::minus<>>>("-", {left, right}, kType);
  set.Add<ApplyToIntegers<kType, std::multiplies<>>>("*", {left, right}, kType);
  set.Add<DivideIntegers<kType>>("/", {left, right}, kType);
}

// A shift count is taken modulo the width of the machine register, as in PostgreSQL on x86-64.
template <TypeId kType, typename Integer>
void AddIntegerType(FunctionSet& set, std::initializer_list<TypeId> narrower_types) {
  static constexpr int kShiftMask = kType == kInt8 ? 63 : 31;
  AddIntegerOperators<kType>(set, kType, kType);
  for (const TypeId narrower_type : narrower_types) {
    AddIntegerOperators<kType>(set, kType, narrower_type);
    AddIntegerOperators<kType>(set, narrower_type, kType);
  }
  for (const char* name : {"%", "mod"}) set.Add<GetIntegerRemainder>(name, {kType, kType}, kType);
  for (const char* name : {"@", "abs"}) set.Add<GetAbsoluteInteger<kType>>(name, {kType}, kType);
  set.Add<NegateInteger<kType>>("-", {kType}, kType);
  set.Add<ApplyToIntegers<kType, std::bit_and<>>>("&", {kType, kType}, kType);
  set.Add<ApplyToIntegers<kType, std::bit_or<>>>("|", {kType, kType}, kType);
  set.Add<ApplyToIntegers<kType, std::bit_xor<>>>("#", {kType, kType}, kType);
  set.Add("~", {kType}, kType, [](int64_t value) { return ~value; });
  set.Add("<<", {kType, kInt4}, kType, [](int64_t value, int64_t count) {
    return static_cast<Integer>(value << (count & kShiftMask));
  });
  set.Add(">>", {kType, kInt4}, kType,
          [](int64_t value, int64_t count) { return value >> (count & kShiftMask); });
}

template <typename Float, typename Operation>
Result<double> AddFloats(double left, double right) {
  return CheckFloatRange(static_cast<Float>(Operation()(left, right)),
                         std::isinf(left) || std::isinf(right), true);
}

template <typename Float>
Result<double> MultiplyFloats(double left, double right) {
  return CheckFloatRange(static_cast<Float>(left * right), std::isinf(left) || std::isinf(right),
                         left == 0 || right == 0);
}

template <typename Float>
Result<double> DivideFloats(double dividend, double divisor) {
  if (divisor == 0 && !std::isnan(dividend)) return MakeDivisionByZeroError();
  return CheckFloatRange(static_cast<Float>(dividend / divisor), std::isinf(dividend),
                         dividend == 0 || std::isinf(divisor));
}

// Rounding a double result to float gives the correctly rounded float result of these operations.
template <typename Float>
void AddFloatOperators(FunctionSet& set, TypeId left, TypeId right, TypeId result) {
  set.Add<AddFloats<Float, std::plus<>>>("+", {left, right}, result);
  set.Add<AddFloats<Float, std::minus<>>>("-", {left, right}, result);
  set.Add<MultiplyFloats<Float>>("*", {left, right}, result);
  set.Add<DivideFloats<Float>>("/", {left, right}, result);
}

template <auto kMethod>
Result<Numeric> ApplyToNumerics(const Numeric& left, const Numeric& right) {
  return (left.*kMethod)(right);
}

void AddNumericOperators(FunctionSet& set) {
  const FunctionSet::Signature operands = {kNumeric, kNumeric};
  set.Add<ApplyToNumerics<&Numeric::Add>>("+", operands, kNumeric);
  set.Add<ApplyToNumerics<&Numeric::Subtract>>("-", operands, kNumeric);
  set.Add<ApplyToNumerics<&Numeric::Multiply>>("*", operands, kNumeric);
  set.Add<ApplyToNumerics<&Numeric::Divide>>("/", operands, kNumeric);
  for (const char* name : {"%", "mod"}) {
    set.Add<ApplyToNumerics<&Numeric::GetRemainder>>(name, operands, kNumeric);
  }
  set.Add("-", {kNumeric}, kNumeric, [](const Numeric& number) { return number.Negate(); });
  for (const char* name : {"@", "abs"}) {
    set.Add(name, {kNumeric}, kNumeric, [](const Numeric& number) { return number.GetAbsolute(); });
  }
}

}  // namespace

void AddArithmeticOperators(FunctionSet& set) {
  AddIntegerType<kInt2, int16_t>(set, {});
  AddIntegerType<kInt4, int32_t>(set, {kInt2});
  AddIntegerType<kInt8, int64_t>(set, {kInt2, kInt4});
  AddFloatOperators<float>(set, kFloat4, kFloat4, kFloat4);
  AddFloatOperators<double>(set, kFloat4, kFloat8, kFloat8);
  AddFloatOperators<double>(set, kFloat8, kFloat4, kFloat8);
  AddFloatOperators<double>(set, kFloat8, kFloat8, kFloat8);
  for (const TypeId type : {kFloat4, kFloat8}) {
    set.Add("-", {type}, type, [](double value) { return -value; });
    for (const char* name : {"@", "abs"}) {
      set.Add(name, {type}, type, [](double value) { return std::abs(value); });
    }
  }
  AddNumericOperators(set);
  for (const TypeId type : {kInt2, kInt4, kInt8, kFloat4, kFloat8, kNumeric}) {
    set.Add("+", {type}, type, [](const Value& value) { return value; });
  }
}

}  // namespace snapshard::sql
