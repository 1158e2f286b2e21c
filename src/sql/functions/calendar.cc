#include "sql/functions/calendar.h"

namespace snapshard::sql {
namespace {

// Replaces the local date of `timestamp` by change(date).
template <typename Function>
Result<int64_t> ChangeDate(int64_t timestamp, TimeZone zone, Function change) {
  ASSIGN_OR_RETURN(int64_t local_time, ConvertToLocalTime(timestamp, zone));
  const Int128 date = change(ConvertTimestampToDate(local_time));
  ASSIGN_OR_RETURN(local_time, MakeTimestamp(date * kMicrosecondsPerDay +
                                             GetModulo(local_time, kMicrosecondsPerDay)));
  return ConvertFromLocalTime(local_time, zone);
}

int64_t AddMonths(int64_t date, int64_t month_count) {
  CivilDate civil = ToCivilDate(date);
  civil.month += month_count;
  civil.day = std::min<int64_t>(civil.day, GetDaysInMonth(civil.year, civil.month));
  return FromCivilDate(civil);
}

}  // namespace

Result<int64_t> AddInterval(int64_t timestamp, Interval interval, TimeZone zone) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp;
  if (interval.months != 0) {
    ASSIGN_OR_RETURN(timestamp, ChangeDate(timestamp, zone, [&](int64_t date) {
                       return AddMonths(date, interval.months);
                     }));
  }
  if (interval.days != 0) {
    ASSIGN_OR_RETURN(
        timestamp, ChangeDate(timestamp, zone, [&](int64_t date) { return date + interval.days; }));
  }
  return MakeTimestamp(Int128{timestamp} + interval.microseconds);
}

int64_t GetDayOfYear(int64_t date) {
  return date - FromCivilDate({ToCivilDate(date).year, 1, 1}) + 1;
}

// A week belongs to the year of its Thursday.
IsoWeek GetIsoWeek(int64_t date) {
  const int64_t thursday = date + 4 - GetIsoWeekday(date);
  return {ToCivilDate(thursday).year, (GetDayOfYear(thursday) + 6) / 7};
}

// January 4 is always in week 1.
int64_t GetStartOfIsoWeek(IsoWeek week) {
  const int64_t date = FromCivilDate({week.year, 1, 4});
  return date + 1 - GetIsoWeekday(date) + (week.week - 1) * 7;
}

}  // namespace snapshard::sql
