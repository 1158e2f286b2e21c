#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace snapshard::sql {

// The units of interval input and date_trunc(), then the other fields of extract().
enum class TimeUnit : uint8_t {
  kMicrosecond,
  kMillisecond,
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kQuarter,
  kYear,
  kDecade,
  kCentury,
  kMillennium,

  kEpoch,
  kJulianDay,
  kDayOfWeek,
  kIsoDayOfWeek,
  kDayOfYear,
  kIsoYear,
  kTimeZone,
  kTimeZoneHour,
  kTimeZoneMinute,
};

// Accepts PostgreSQL's plurals and abbreviations, in any case.
std::optional<TimeUnit> ParseTimeUnit(std::string_view name);

// The length of a unit. Requires: unit <= kWeek.
int64_t GetUnitMicroseconds(TimeUnit unit);
// Requires: kMonth <= unit <= kMillennium.
int64_t GetUnitMonths(TimeUnit unit);

}  // namespace snapshard::sql
