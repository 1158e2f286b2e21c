#include "sql/types/time_unit.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "common/hash_map.h"
#include "sql/types/datetime.h"

namespace snapshard::sql {

std::optional<TimeUnit> ParseTimeUnit(std::string_view name) {
  using enum TimeUnit;
  static constexpr std::pair<TimeUnit, const char*> kSpellings[] = {
      {kMicrosecond, "microsecond microseconds us usec usecs usecond useconds"},
      {kMillisecond, "millisecond milliseconds ms msec msecs msecond mseconds"},
      {kSecond, "second seconds s sec secs"},
      {kMinute, "minute minutes m min mins"},
      {kHour, "hour hours h hr hrs"},
      {kDay, "day days d"},
      {kWeek, "week weeks w"},
      {kMonth, "month months mon mons"},
      {kQuarter, "quarter qtr"},
      {kYear, "year years y yr yrs"},
      {kDecade, "decade decades dec decs"},
      {kCentury, "century centuries c cent"},
      {kMillennium, "millennium millennia millenniums mil mils"},
      {kEpoch, "epoch"},
      {kJulianDay, "julian j jd"},
      {kDayOfWeek, "dow"},
      {kIsoDayOfWeek, "isodow"},
      {kDayOfYear, "doy"},
      {kIsoYear, "isoyear"},
      {kTimeZone, "timezone"},
      {kTimeZoneHour, "timezone_hour timezone_h"},
      {kTimeZoneMinute, "timezone_minute timezone_m"},
  };
  static const auto* const units_by_name = [] {
    auto* table = new StringMap<TimeUnit>;
    for (const auto& [unit, spellings] : kSpellings) {
      for (const auto spelling : absl::StrSplit(spellings, ' ')) {
        table->emplace(std::string(spelling), unit);
      }
    }
    return table;
  }();
  const auto found = units_by_name->find(absl::AsciiStrToLower(std::string(name)));
  if (found == units_by_name->end()) return std::nullopt;
  return found->second;
}

int64_t GetUnitMicroseconds(TimeUnit unit) {
  static constexpr int64_t kLengths[] = {1,
                                         1000,
                                         kMicrosecondsPerSecond,
                                         kMicrosecondsPerMinute,
                                         kMicrosecondsPerHour,
                                         kMicrosecondsPerDay,
                                         7 * kMicrosecondsPerDay};
  return kLengths[static_cast<int>(unit)];
}

int64_t GetUnitMonths(TimeUnit unit) {
  static constexpr int64_t kLengths[] = {1, 3, 12, 120, 1200, 12000};
  return kLengths[static_cast<int>(unit) - static_cast<int>(TimeUnit::kMonth)];
}

}  // namespace snapshard::sql
