#pragma once

// The proleptic Gregorian calendar, and the text formats of dates, times and intervals. TypeId
// gives the units and origins of the integers.

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "sql/types/value_io.h"

namespace snapshard::sql {

inline constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
inline constexpr int64_t kMicrosecondsPerMinute = 60 * kMicrosecondsPerSecond;
inline constexpr int64_t kMicrosecondsPerHour = 60 * kMicrosecondsPerMinute;
inline constexpr int64_t kMicrosecondsPerDay = 24 * kMicrosecondsPerHour;
inline constexpr int64_t kDaysPerMonth = 30;  // In interval arithmetic.
inline constexpr int64_t kJulianDayOfOrigin = 2'451'545;

inline constexpr std::array<std::string_view, 12> kMonthNames = {
    "January", "February", "March",     "April",   "May",      "June",
    "July",    "August",   "September", "October", "November", "December"};
inline constexpr std::array<std::string_view, 7> kWeekdayNames = {
    "Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"};

// The extreme values of the stored integer are -infinity and infinity.
constexpr bool IsFiniteDate(int64_t date) { return date != INT32_MIN && date != INT32_MAX; }
constexpr bool IsFiniteTimestamp(int64_t time) { return time != INT64_MIN && time != INT64_MAX; }

// These require divisor > 0.
constexpr int64_t DivideFloor(int64_t dividend, int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}
constexpr int64_t GetModulo(int64_t dividend, int64_t divisor) {
  return dividend % divisor + (dividend % divisor < 0 ? divisor : 0);
}

struct CivilDate {
  int64_t year = 2000;  // 0 is 1 BC.
  int64_t month = 1;
  int64_t day = 1;

  // The year without its era: 1 for 1 BC.
  int64_t GetYearOfEra() const { return year > 0 ? year : 1 - year; }
};

// Microseconds, as the fields of a time of day or of an interval. All have the sign of the total.
struct ClockTime {
  explicit ClockTime(int64_t total)
      : hour(total / kMicrosecondsPerHour),
        minute(total / kMicrosecondsPerMinute % 60),
        second(total / kMicrosecondsPerSecond % 60),
        microsecond(total % kMicrosecondsPerSecond) {}

  int64_t hour;
  int64_t minute;
  int64_t second;
  int64_t microsecond;
};

CivilDate ToCivilDate(int64_t date);
// A month or day out of range carries into the next field.
int64_t FromCivilDate(CivilDate civil);
int GetDaysInMonth(int64_t year, int64_t month);
bool IsValidDate(CivilDate civil);
// 0 is Sunday.
inline int GetWeekday(int64_t date) { return static_cast<int>(GetModulo(date + 6, 7)); }

// These fail with 22008 outside the finite range of the type.
Result<int64_t> MakeDate(int64_t date);
Result<int64_t> MakeTimestamp(Int128 timestamp);
Result<Interval> MakeInterval(Int128 months, Int128 days, Int128 microseconds);

// These preserve infinities.
Result<int64_t> ConvertDateToTimestamp(int64_t date);
int64_t ConvertTimestampToDate(int64_t timestamp);
Result<int64_t> ConvertToLocalTime(int64_t timestamp, TimeZone zone);
Result<int64_t> ConvertFromLocalTime(int64_t local_timestamp, TimeZone zone);

// The length by which intervals are compared.
inline Int128 GetIntervalSpan(Interval interval) {
  return Int128{interval.months * kDaysPerMonth + interval.days} * kMicrosecondsPerDay +
         interval.microseconds;
}

// Computes left + sign * right.
Result<Interval> CombineIntervals(Interval left, Interval right, int sign);
// Computes interval * multiplier / divisor. Fractions of months and days carry into the smaller
// fields. Fails with 22008 or 22012.
Result<Interval> ScaleInterval(Interval interval, double multiplier, double divisor);

// `type` is date, time, timestamp or timestamptz.
Result<int64_t> ParseDateTime(TypeId type, std::string_view text, const SessionSettings& settings);
// `modifier` gives the unit of a number that has none.
Result<Interval> ParseInterval(std::string_view text, int32_t modifier, bool is_strict = false);
// Returns false only if ParseInterval() reads `text` alike with every modifier.
bool DependsOnIntervalFields(std::string_view text);

enum class DateTimeStyle : uint8_t { kSql, kJson };

void AppendDateTime(TypeId type, int64_t value, TimeZone zone, DateTimeStyle style,
                    std::string& output);
void AppendInterval(Interval interval, std::string& output);
// "P1Y2M3DT4H5M6.5S".
void AppendIso8601Interval(Interval interval, std::string& output);
// "+02", "-03:30".
std::string FormatUtcOffset(int32_t seconds_east, bool always_show_minutes = false);

}  // namespace snapshard::sql
