#pragma once

// The bounds of a window frame in RANGE mode.

#include <string_view>

#include "sql/types/comparison.h"
#include "sql/types/numeric.h"

namespace snapshard::sql {

// (key, offset, is_subtracted, is_lower_bound) gives the sort key at which the frame begins or
// ends. It fails with 22013 for a negative or NaN offset. For an integer or a time, the result is
// a numeric, which cannot overflow.
inline constexpr std::string_view kRangeBoundFunctionName = "(range bound)";

inline int CompareWithRangeBound(const Value& key, const Value& bound, SortOrder order) {
  if (key.GetKind() == ValueKind::kInteger && bound.GetKind() == ValueKind::kNumeric) {
    return CompareValues(Value::FromNumeric(Numeric(key.AsInteger())), bound, order);
  }
  return CompareValues(key, bound, order);
}

}  // namespace snapshard::sql
