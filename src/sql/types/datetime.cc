#include "sql/types/datetime.h"

#include <fmt/compile.h>

#include <chrono>
#include <cmath>

#include "sql/types/numeric.h"

namespace snapshard::sql {
namespace {

// std::chrono has only 16-bit years, but the calendar repeats every 400.
constexpr int64_t kYearsPerCycle = 400;
constexpr int64_t kDaysPerCycle = 146'097;
constexpr int kOriginYear = 2000;
constexpr std::chrono::sys_days kOrigin = std::chrono::year(kOriginYear) / 1 / 1;
constexpr int64_t kMinDate = -kJulianDayOfOrigin;   // 4714-11-24 BC
constexpr int64_t kEndDate = 2'145'031'949;         // 5874898-01-01
constexpr int64_t kEndTimestampDate = 106'751'983;  // 294277-01-01

void AppendCivilDate(CivilDate civil, std::string& output) {
  fmt::format_to(std::back_inserter(output), FMT_COMPILE("{:04}-{:02}-{:02}"), civil.GetYearOfEra(),
                 civil.month, civil.day);
}

// Omits the sign.
void AppendClockTime(int64_t microseconds, std::string& output) {
  const ClockTime time(microseconds);
  fmt::format_to(std::back_inserter(output), FMT_COMPILE("{:02}:{:02}:{:02}"), std::abs(time.hour),
                 std::abs(time.minute), std::abs(time.second));
  if (time.microsecond == 0) return;
  fmt::format_to(std::back_inserter(output), FMT_COMPILE(".{:06}"), std::abs(time.microsecond));
  output.resize(output.find_last_not_of('0') + 1);
}

}  // namespace

CivilDate ToCivilDate(int64_t date) {
  const std::chrono::year_month_day civil =
      kOrigin + std::chrono::days(GetModulo(date, kDaysPerCycle));
  return {static_cast<int>(civil.year()) + DivideFloor(date, kDaysPerCycle) * kYearsPerCycle,
          static_cast<unsigned>(civil.month()), static_cast<unsigned>(civil.day())};
}

int64_t FromCivilDate(CivilDate civil) {
  const int64_t year_offset = civil.year - kOriginYear + DivideFloor(civil.month - 1, 12);
  const std::chrono::year year(
      static_cast<int>(kOriginYear + GetModulo(year_offset, kYearsPerCycle)));
  const std::chrono::sys_days first_day =
      year / static_cast<int>(GetModulo(civil.month - 1, 12) + 1) / 1;
  return DivideFloor(year_offset, kYearsPerCycle) * kDaysPerCycle + (first_day - kOrigin).count() +
         civil.day - 1;
}

int GetDaysInMonth(int64_t year, int64_t month) {
  return static_cast<int>(FromCivilDate({year, month + 1, 1}) - FromCivilDate({year, month, 1}));
}

bool IsValidDate(CivilDate civil) {
  return civil.month >= 1 && civil.month <= 12 && civil.day >= 1 &&
         (civil.day <= 28 || civil.day <= GetDaysInMonth(civil.year, civil.month));
}

Result<int64_t> MakeDate(int64_t date) {
  if (date >= kMinDate && date < kEndDate) return date;
  return MakeError(sql_state::kDatetimeFieldOverflow, "date out of range");
}

Result<int64_t> MakeTimestamp(Int128 timestamp) {
  if (timestamp >= kMinDate * kMicrosecondsPerDay &&
      timestamp < kEndTimestampDate * kMicrosecondsPerDay) {
    return static_cast<int64_t>(timestamp);
  }
  return MakeError(sql_state::kDatetimeFieldOverflow, "timestamp out of range");
}

Result<Interval> MakeInterval(Int128 months, Int128 days, Int128 microseconds) {
  const Interval interval{static_cast<int64_t>(microseconds), static_cast<int32_t>(days),
                          static_cast<int32_t>(months)};
  if (interval.months == months && interval.days == days && interval.microseconds == microseconds) {
    return interval;
  }
  return MakeError(sql_state::kDatetimeFieldOverflow, "interval out of range");
}

Result<int64_t> ConvertDateToTimestamp(int64_t date) {
  if (!IsFiniteDate(date)) return date < 0 ? INT64_MIN : INT64_MAX;
  return MakeTimestamp(Int128{date} * kMicrosecondsPerDay);
}

int64_t ConvertTimestampToDate(int64_t timestamp) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp < 0 ? INT32_MIN : INT32_MAX;
  return DivideFloor(timestamp, kMicrosecondsPerDay);
}

Result<int64_t> ConvertToLocalTime(int64_t timestamp, TimeZone zone) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp;
  return MakeTimestamp(Int128{timestamp} +
                       zone.GetOffsetAtInstant(timestamp) * kMicrosecondsPerSecond);
}

Result<int64_t> ConvertFromLocalTime(int64_t local_timestamp, TimeZone zone) {
  if (!IsFiniteTimestamp(local_timestamp)) return local_timestamp;
  return MakeTimestamp(Int128{local_timestamp} -
                       zone.GetOffsetAtLocalTime(local_timestamp) * kMicrosecondsPerSecond);
}

Result<Interval> CombineIntervals(Interval left, Interval right, int sign) {
  return MakeInterval(left.months + Int128{sign} * right.months,
                      left.days + Int128{sign} * right.days,
                      left.microseconds + Int128{sign} * right.microseconds);
}

Result<Interval> ScaleInterval(Interval interval, double multiplier, double divisor) {
  if (divisor == 0) return MakeDivisionByZeroError();
  const auto scale = [&](int64_t field) {
    return static_cast<double>(field) * multiplier / divisor;
  };
  // Rounding to millionths keeps 0.999999999 of a day from becoming 23:59:59.999914.
  const auto round_fraction = [](double value) { return std::rint(value * 1e6) / 1e6; };
  // NaN and huge values become integers that MakeInterval() refuses.
  const auto truncate = [](double value) {
    return static_cast<Int128>(std::abs(value) < 0x1p100 ? value : 0x1p100);
  };
  const double months = scale(interval.months);
  const double days = scale(interval.days);
  const double carried_days = round_fraction((months - std::trunc(months)) * kDaysPerMonth);
  constexpr double kSecondsPerDay = 86400;
  const double carried_seconds = round_fraction(
      (days - std::trunc(days) + carried_days - std::trunc(carried_days)) * kSecondsPerDay);
  return MakeInterval(
      truncate(months),
      truncate(days) + truncate(carried_days) + truncate(carried_seconds / kSecondsPerDay),
      truncate(std::rint(scale(interval.microseconds) +
                         std::fmod(carried_seconds, kSecondsPerDay) * 1e6)));
}

std::string FormatUtcOffset(int32_t seconds_east, bool always_show_minutes) {
  const int32_t seconds = std::abs(seconds_east);
  std::string text =
      fmt::format(FMT_COMPILE("{}{:02}"), seconds_east < 0 ? '-' : '+', seconds / 3600);
  if (always_show_minutes || seconds % 3600 != 0) text += fmt::format(":{:02}", seconds / 60 % 60);
  if (seconds % 60 != 0) text += fmt::format(":{:02}", seconds % 60);
  return text;
}

void AppendDateTime(TypeId type, int64_t value, TimeZone zone, DateTimeStyle style,
                    std::string& output) {
  if (type == TypeId::kTime) return AppendClockTime(value, output);
  if (type == TypeId::kDate ? !IsFiniteDate(value) : !IsFiniteTimestamp(value)) {
    output += value < 0 ? "-infinity" : "infinity";
    return;
  }
  const int32_t offset = type == TypeId::kTimestampTz ? zone.GetOffsetAtInstant(value) : 0;
  value += offset * kMicrosecondsPerSecond;
  const CivilDate civil =
      ToCivilDate(type == TypeId::kDate ? value : DivideFloor(value, kMicrosecondsPerDay));
  AppendCivilDate(civil, output);
  if (type != TypeId::kDate) {
    output.push_back(style == DateTimeStyle::kJson ? 'T' : ' ');
    AppendClockTime(GetModulo(value, kMicrosecondsPerDay), output);
  }
  if (type == TypeId::kTimestampTz) {
    output += FormatUtcOffset(offset, style == DateTimeStyle::kJson);
  }
  if (civil.year <= 0) output += " BC";
}

void AppendInterval(Interval interval, std::string& output) {
  const size_t start = output.size();
  // A positive field that follows a negative one has an explicit sign.
  bool is_after_negative = false;
  const auto start_field = [&](int64_t value) {
    if (output.size() > start) output.push_back(' ');
    if (is_after_negative && value > 0) output.push_back('+');
    is_after_negative = value < 0;
  };
  for (const auto& [value, unit] :
       {std::pair(interval.months / 12, "year"), std::pair(interval.months % 12, "mon"),
        std::pair(interval.days, "day")}) {
    if (value == 0) continue;
    start_field(value);
    fmt::format_to(std::back_inserter(output), "{} {}{}", value, unit, value == 1 ? "" : "s");
  }
  if (interval.microseconds == 0 && output.size() > start) return;
  start_field(interval.microseconds);
  if (interval.microseconds < 0) output.push_back('-');
  AppendClockTime(interval.microseconds, output);
}

void AppendIso8601Interval(Interval interval, std::string& output) {
  const auto append_field = [&](int64_t value, char unit) {
    if (value != 0) fmt::format_to(std::back_inserter(output), "{}{}", value, unit);
  };
  output.push_back('P');
  append_field(interval.months / 12, 'Y');
  append_field(interval.months % 12, 'M');
  append_field(interval.days, 'D');
  if (interval.microseconds == 0) {
    if (output.back() == 'P') output.append("T0S");
    return;
  }
  const ClockTime time(interval.microseconds);
  output.push_back('T');
  append_field(time.hour, 'H');
  append_field(time.minute, 'M');
  if (time.microsecond == 0) return append_field(time.second, 'S');
  fmt::format_to(std::back_inserter(output), "{}{}.{:06}", time.microsecond < 0 ? "-" : "",
                 std::abs(time.second), std::abs(time.microsecond));
  output.resize(output.find_last_not_of('0') + 1);
  output.push_back('S');
}

}  // namespace snapshard::sql
