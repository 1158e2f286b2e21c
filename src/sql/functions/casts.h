#pragma once

#include "sql/functions/function.h"

namespace snapshard::sql {

// 22003: "integer out of range".
Error MakeIntegerRangeError(TypeId type);

template <TypeId kType>
Result<int64_t> CheckIntegerRange(Int128 value) {
  using Integer = std::conditional_t<kType == TypeId::kInt2, int16_t,
                                     std::conditional_t<kType == TypeId::kInt4, int32_t, int64_t>>;
  if (value != static_cast<Integer>(value)) [[unlikely]]
    return MakeIntegerRangeError(kType);
  return static_cast<int64_t>(value);
}

// Fails with 22003 if `result` is an infinity or zero where that is not expected.
Result<double> CheckFloatRange(double result, bool may_be_infinite, bool may_be_zero);

// The text that a cast to text produces, which for boolean and char(n) is not the output format.
std::string ConvertToText(Type type, const Value& value, const SessionSettings& settings);

// The function of a cast from a string to a date, time or timestamp in an index. It fails with
// 22007 for text whose value depends on DateStyle, on the time zone or on the current time.
inline constexpr std::string_view kUnambiguousCastFunctionName = "(unambiguous cast)";

// The casts that apply to many pairs of types.
Result<Value> CastThroughText(const FunctionCall& call);
Result<Value> CastArrayElements(const FunctionCall& call);

}  // namespace snapshard::sql
