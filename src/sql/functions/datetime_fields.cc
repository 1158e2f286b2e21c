// extract, date_part and date_trunc.

#include "sql/functions/calendar.h"
#include "sql/functions/function_set.h"
#include "sql/types/time_unit.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using enum TimeUnit;

// Nothing if the type has no such field.
using Field = std::optional<Numeric>;

constexpr int64_t kSecondsPerDay = kMicrosecondsPerDay / kMicrosecondsPerSecond;

Error MakeUnknownUnitError(std::string_view name, TypeId type) {
  return MakeError(sql_state::kInvalidParameterValue, "unit \"{}\" not recognized for type {}",
                   name, Type(type).ToString());
}

Result<TimeUnit> ParseUnit(std::string_view name, TypeId type) {
  if (const auto unit = ParseTimeUnit(name)) return *unit;
  return MakeUnknownUnitError(name, type);
}

Error MakeUnitError(std::string_view name, TypeId type) {
  return MakeError(sql_state::kFeatureNotSupported, "unit \"{}\" not supported for type {}", name,
                   Type(type).ToString());
}

Result<TimeUnit> ParseTruncationUnit(std::string_view name, TypeId type) {
  ASSIGN_OR_RETURN(const TimeUnit unit, ParseUnit(name, type));
  if (unit >= kTimeZone) return MakeUnitError(name, type);
  if (unit > kMillennium) return MakeUnknownUnitError(name, type);
  return unit;
}

Field ExtractFromTime(TimeUnit unit, int64_t microseconds) {
  const int64_t within_minute = microseconds % kMicrosecondsPerMinute;
  switch (unit) {
    case kMicrosecond:
      return Numeric(within_minute);
    case kMillisecond:
      return Numeric(within_minute, 3);
    case kSecond:
      return Numeric(within_minute, 6);
    case kMinute:
      return Numeric(ClockTime(microseconds).minute);
    case kHour:
      return Numeric(ClockTime(microseconds).hour);
    case kEpoch:
      return Numeric(microseconds, 6);
    default:
      return std::nullopt;
  }
}

Field ExtractFromDate(TimeUnit unit, int64_t date) {
  const CivilDate civil = ToCivilDate(date);
  // There is no year 0.
  const auto number_year = [](int64_t year) { return Numeric(year > 0 ? year : year - 1); };
  switch (unit) {
    case kDay:
      return Numeric(civil.day);
    case kWeek:
      return Numeric(GetIsoWeek(date).week);
    case kMonth:
      return Numeric(civil.month);
    case kQuarter:
      return Numeric((civil.month + 2) / 3);
    case kYear:
      return number_year(civil.year);
    case kIsoYear:
      return number_year(GetIsoWeek(date).year);
    case kDecade:
      return Numeric(DivideFloor(civil.year, 10));
    case kCentury:
      return Numeric(GetEra(civil.year, 100));
    case kMillennium:
      return Numeric(GetEra(civil.year, 1000));
    case kDayOfWeek:
      return Numeric(GetWeekday(date));
    case kIsoDayOfWeek:
      return Numeric(GetIsoWeekday(date));
    case kDayOfYear:
      return Numeric(GetDayOfYear(date));
    case kJulianDay:
      return Numeric(date + kJulianDayOfOrigin);
    case kEpoch:
      return Numeric(date * kSecondsPerDay + kUnixToTimestampSeconds);
    default:
      return std::nullopt;
  }
}

// `offset` is present for timestamptz.
Field ExtractFromTimestamp(TimeUnit unit, int64_t timestamp, std::optional<int32_t> offset) {
  if (unit == kEpoch) return Numeric(Int128{timestamp} + kUnixToTimestampMicroseconds, 6);
  if (unit >= kTimeZone) {
    if (!offset) return std::nullopt;
    return Numeric(unit == kTimeZone       ? *offset
                   : unit == kTimeZoneHour ? *offset / 3600
                                           : *offset / 60 % 60);
  }
  const int64_t local_time = timestamp + offset.value_or(0) * kMicrosecondsPerSecond;
  const int64_t time = GetModulo(local_time, kMicrosecondsPerDay);
  if (unit < kDay) return ExtractFromTime(unit, time);
  Field field = ExtractFromDate(unit, ConvertTimestampToDate(local_time));
  if (unit != kJulianDay) return field;
  return *field->Add(*Numeric(time).Divide(Numeric(kMicrosecondsPerDay)));
}

Field ExtractFromInterval(TimeUnit unit, Interval interval) {
  if (unit == kEpoch) {
    // A year has 365.25 days, which is 5.25 more than 12 months.
    return Numeric(
        GetIntervalSpan(interval) + Int128{interval.months / 12} * (kMicrosecondsPerDay * 21 / 4),
        6);
  }
  if (unit < kDay) return ExtractFromTime(unit, interval.microseconds);
  if (unit == kDay) return Numeric(interval.days);
  if (unit == kMonth) return Numeric(interval.months % 12);
  if (unit == kQuarter) return Numeric(interval.months % 12 / 3 + 1);
  if (unit >= kYear && unit <= kMillennium) return Numeric(interval.months / GetUnitMonths(unit));
  return std::nullopt;
}

// Of an infinite value, a field that grows monotonically is infinite, and any other is NULL.
Value ExtractFromInfinity(TimeUnit unit, int64_t value) {
  const bool is_monotonic = (unit >= kYear && unit <= kJulianDay) || unit == kIsoYear;
  return is_monotonic ? Value::FromNumeric(Numeric::MakeInfinity(value < 0 ? -1 : 1)) : Value();
}

Result<Value> Extract(std::string_view unit_name, TypeId type, const Value& value, TimeZone zone) {
  ASSIGN_OR_RETURN(const TimeUnit unit, ParseUnit(unit_name, type));
  Field field;
  if (type == kInterval) {
    field = ExtractFromInterval(unit, value.AsInterval());
  } else if (const int64_t integer = value.AsInteger(); type == kTime) {
    field = ExtractFromTime(unit, integer);
  } else if (type == kDate) {
    field = ExtractFromDate(unit, integer);
    if (field && !IsFiniteDate(integer)) return ExtractFromInfinity(unit, integer);
  } else if (!IsFiniteTimestamp(integer)) {
    return ExtractFromInfinity(unit, integer);
  } else {
    field = ExtractFromTimestamp(
        unit, integer,
        type == kTimestampTz ? std::optional(zone.GetOffsetAtInstant(integer)) : std::nullopt);
  }
  if (!field) return MakeUnitError(unit_name, type);
  return Value::FromNumeric(*field);
}

Result<Value> ExtractAsNumeric(std::string_view unit_name, const Value& value,
                               const FunctionCall& call) {
  return Extract(unit_name, call.argument_types[1].id, value, call.GetSettings().time_zone);
}

// date_part treats a date as a timestamp.
Result<Value> ExtractAsFloat(std::string_view unit_name, Value value, const FunctionCall& call) {
  TypeId type = call.argument_types[1].id;
  if (type == kDate) {
    ASSIGN_OR_RETURN(value, ToValue(ConvertDateToTimestamp(value.AsInteger())));
    type = kTimestamp;
  }
  ASSIGN_OR_RETURN(value, Extract(unit_name, type, value, call.GetSettings().time_zone));
  return value.IsNull() ? value : Value::FromFloat(value.AsNumeric().ToDouble());
}

// Requires: kDay <= unit <= kMillennium.
int64_t TruncateDate(TimeUnit unit, int64_t date) {
  if (unit == kDay) return date;
  if (unit == kWeek) return date + 1 - GetIsoWeekday(date);
  const CivilDate civil = ToCivilDate(date);
  // Centuries and millennia start in year 1, and decades in year 0.
  const int64_t first_year = unit > kDecade ? 1 : 0;
  const int64_t months = (civil.year - first_year) * 12 + civil.month - 1;
  return FromCivilDate({first_year, months - GetModulo(months, GetUnitMonths(unit)) + 1, 1});
}

Result<int64_t> TruncateTimestamp(std::string_view unit_name, TypeId type, int64_t timestamp,
                                  TimeZone zone) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp;
  ASSIGN_OR_RETURN(const TimeUnit unit, ParseTruncationUnit(unit_name, type));
  ASSIGN_OR_RETURN(int64_t local_time, ConvertToLocalTime(timestamp, zone));
  if (unit < kDay) return timestamp - GetModulo(local_time, GetUnitMicroseconds(unit));
  ASSIGN_OR_RETURN(local_time,
                   ConvertDateToTimestamp(TruncateDate(unit, ConvertTimestampToDate(local_time))));
  return ConvertFromLocalTime(local_time, zone);
}

Result<Interval> TruncateInterval(std::string_view unit_name, Interval interval) {
  ASSIGN_OR_RETURN(const TimeUnit unit, ParseTruncationUnit(unit_name, kInterval));
  if (unit == kWeek) return MakeUnitError(unit_name, kInterval);
  if (unit > kDay)
    return MakeInterval(interval.months - interval.months % GetUnitMonths(unit), 0, 0);
  interval.microseconds -=
      unit == kDay ? interval.microseconds : interval.microseconds % GetUnitMicroseconds(unit);
  return interval;
}

}  // namespace

void AddDatetimeFields(FunctionSet& set) {
  for (const TypeId type : {kDate, kTime, kTimestamp, kTimestampTz, kInterval}) {
    for (Overloads overloads : {set.Add<ExtractAsNumeric>("extract", {kText, type}, kNumeric),
                                set.Add<ExtractAsFloat>("date_part", {kText, type}, kFloat8)}) {
      if (type == kTimestampTz) overloads.MarkStable();
    }
  }
  set.Add<TruncateInterval>("date_trunc", {kText, kInterval}, kInterval);
  set.Add("date_trunc", {kText, kTimestamp}, kTimestamp,
          [](std::string_view unit, int64_t timestamp) {
            return TruncateTimestamp(unit, kTimestamp, timestamp, {});
          });
  set.Add("date_trunc", {kText, kTimestampTz}, kTimestampTz,
          [](std::string_view unit, int64_t timestamp, const SessionSettings& settings) {
            return TruncateTimestamp(unit, kTimestampTz, timestamp, settings.time_zone);
          });
  set.Add(
      "date_trunc", {kText, kTimestampTz, kText}, kTimestampTz,
      [](std::string_view unit, int64_t timestamp, std::string_view zone_name) -> Result<int64_t> {
        ASSIGN_OR_RETURN(const TimeZone zone, TimeZone::LoadWithAbbreviations(zone_name));
        return TruncateTimestamp(unit, kTimestampTz, timestamp, zone);
      });
}

}  // namespace snapshard::sql
