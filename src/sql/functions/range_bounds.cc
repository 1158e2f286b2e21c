#include "sql/functions/range_bounds.h"

#include <cmath>

#include "sql/functions/calendar.h"
#include "sql/functions/function_set.h"

namespace snapshard::sql {
namespace {

using enum TypeId;

Error MakeOffsetError() {
  return MakeError(sql_state::kInvalidPrecedingOrFollowingSize,
                   "invalid preceding or following size in window function");
}

Result<Numeric> ShiftInteger(int64_t key, int64_t offset, bool is_subtracted) {
  if (offset < 0) return MakeOffsetError();
  return Numeric(key).Add(Numeric(is_subtracted ? -offset : offset));
}

// Every number is within an infinite distance of an infinity.
Result<double> ShiftFloat(double key, double offset, bool is_subtracted, bool is_lower_bound) {
  if (!(offset >= 0)) return MakeOffsetError();
  const double bound = is_subtracted ? key - offset : key + offset;
  if (!std::isnan(bound) || std::isnan(key)) return bound;
  return is_lower_bound ? -HUGE_VAL : HUGE_VAL;
}

Result<Numeric> ShiftNumeric(const Numeric& key, const Numeric& offset, bool is_subtracted,
                             bool is_lower_bound) {
  if (offset.IsNaN() || offset.GetSign() < 0) return MakeOffsetError();
  ASSIGN_OR_RETURN(Numeric bound, is_subtracted ? key.Subtract(offset) : key.Add(offset));
  if (!bound.IsNaN() || key.IsNaN()) return bound;
  return Numeric::MakeInfinity(is_lower_bound ? -1 : 1);
}

Result<Interval> ShiftInterval(Interval key, Interval offset, bool is_subtracted) {
  if (GetIntervalSpan(offset) < 0) return MakeOffsetError();
  return CombineIntervals(key, offset, is_subtracted ? -1 : 1);
}

Result<int64_t> ShiftTimestamp(int64_t key, Interval offset, bool is_subtracted,
                               const FunctionCall& call) {
  ASSIGN_OR_RETURN(offset, ShiftInterval({}, offset, is_subtracted));
  return AddInterval(key, offset, GetCalendarZone(call.result_type.id, call.GetSettings()));
}

// A frame does not wrap around midnight.
Result<Numeric> ShiftTime(int64_t key, Interval offset, bool is_subtracted) {
  return ShiftInteger(key, offset.microseconds, is_subtracted);
}

template <auto kShift>
Overloads AddBound(FunctionSet& set, TypeId key_type, TypeId offset_type) {
  return set.Add<kShift>(kRangeBoundFunctionName, {key_type, offset_type, kBool, kBool},
                         key_type == kInt8 || key_type == kTime ? kNumeric : key_type);
}

}  // namespace

void AddRangeBounds(FunctionSet& set) {
  AddBound<ShiftInteger>(set, kInt8, kInt8);
  AddBound<ShiftFloat>(set, kFloat8, kFloat8);
  AddBound<ShiftNumeric>(set, kNumeric, kNumeric);
  AddBound<ShiftInterval>(set, kInterval, kInterval);
  AddBound<ShiftTime>(set, kTime, kInterval);
  AddBound<ShiftTimestamp>(set, kTimestamp, kInterval);
  AddBound<ShiftTimestamp>(set, kTimestampTz, kInterval).MarkStable();
}

}  // namespace snapshard::sql
