#pragma once

// Calendar arithmetic that several families of functions share.

#include "sql/types/datetime.h"

namespace snapshard::sql {

// Adds months, then days, in the local time of `zone`, and then the microseconds. A day past the
// end of the resulting month becomes its last day.
Result<int64_t> AddInterval(int64_t timestamp, Interval interval, TimeZone zone);

// The zone in which the calendar fields of `type` are read: UTC unless it is timestamptz.
inline TimeZone GetCalendarZone(TypeId type, const SessionSettings& settings) {
  return type == TypeId::kTimestampTz ? settings.time_zone : TimeZone();
}

// 1 for Monday, to 7.
inline int GetIsoWeekday(int64_t date) { return (GetWeekday(date) + 6) % 7 + 1; }
// 1 for January 1.
int64_t GetDayOfYear(int64_t date);

struct IsoWeek {
  int64_t year = 0;
  int64_t week = 0;
};

IsoWeek GetIsoWeek(int64_t date);
// The date of the Monday.
int64_t GetStartOfIsoWeek(IsoWeek week);

// The 1-based century or millennium of `year`, for a `length` of 100 or 1000; negative BC.
inline int64_t GetEra(int64_t year, int64_t length) {
  return year > 0 ? (year + length - 1) / length : -((length - year) / length);
}

}  // namespace snapshard::sql
