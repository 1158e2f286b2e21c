// The arithmetic and the constructors of dates, times and intervals.

#include <cmath>

#include "sql/functions/calendar.h"
#include "sql/functions/function_set.h"

namespace snapshard::sql {
namespace {

using enum TypeId;

Error MakeRangeError(std::string_view message) {
  return MakeError(sql_state::kDatetimeFieldOverflow, "{}", message);
}

template <int kSign>
Result<Interval> AddIntervals(Interval left, Interval right) {
  return CombineIntervals(left, right, kSign);
}

Result<Interval> NegateInterval(Interval interval) { return AddIntervals<-1>({}, interval); }

template <int kSign>
Result<int64_t> AddDays(int64_t date, int64_t day_count) {
  return IsFiniteDate(date) ? MakeDate(date + kSign * day_count) : date;
}

template <TypeId kType, int kSign>
Result<int64_t> ShiftByInterval(int64_t value, Interval interval, const FunctionCall& call) {
  ASSIGN_OR_RETURN(interval, AddIntervals<kSign>({}, interval));
  if (kType == kTime) {
    return GetModulo(value + interval.microseconds % kMicrosecondsPerDay, kMicrosecondsPerDay);
  }
  if (kType == kDate) {
    ASSIGN_OR_RETURN(value, ConvertDateToTimestamp(value));
  }
  return AddInterval(value, interval, GetCalendarZone(kType, call.GetSettings()));
}

Result<int64_t> CombineDateAndTime(int64_t date, int64_t time) {
  ASSIGN_OR_RETURN(const int64_t midnight, ConvertDateToTimestamp(date));
  return AddInterval(midnight, {time}, {});
}

// Splits `total` into a quotient and a remainder that have its sign.
std::pair<Int128, Int128> DivideWithRemainder(Int128 total, int64_t unit) {
  return {total / unit, total % unit};
}

Result<Interval> JustifyHours(Interval interval) {
  const auto [days, microseconds] = DivideWithRemainder(
      GetIntervalSpan({interval.microseconds, interval.days}), kMicrosecondsPerDay);
  return MakeInterval(interval.months, days, microseconds);
}

Result<Interval> JustifyDays(Interval interval) {
  const auto [months, days] =
      DivideWithRemainder(interval.months * kDaysPerMonth + interval.days, kDaysPerMonth);
  return MakeInterval(months, days, interval.microseconds);
}

Result<Interval> JustifyInterval(Interval interval) {
  const auto [total_days, microseconds] =
      DivideWithRemainder(GetIntervalSpan(interval), kMicrosecondsPerDay);
  const auto [months, days] = DivideWithRemainder(total_days, kDaysPerMonth);
  return MakeInterval(months, days, microseconds);
}

Result<Interval> SubtractTimestamps(int64_t left, int64_t right) {
  if (!IsFiniteTimestamp(left) || !IsFiniteTimestamp(right)) {
    return MakeRangeError("cannot subtract infinite timestamps");
  }
  ASSIGN_OR_RETURN(const Interval difference, MakeInterval(0, 0, Int128{left} - right));
  return JustifyHours(difference);
}

// Subtracts field by field, and borrows from the month of the earlier time.
Result<Interval> ComputeAge(int64_t end, int64_t start) {
  if (!IsFiniteTimestamp(end) || !IsFiniteTimestamp(start)) {
    return MakeRangeError("timestamp out of range");
  }
  if (end < start) return NegateInterval(*ComputeAge(start, end));
  const CivilDate first = ToCivilDate(ConvertTimestampToDate(start));
  const CivilDate last = ToCivilDate(ConvertTimestampToDate(end));
  const int64_t time = GetModulo(end, kMicrosecondsPerDay) - GetModulo(start, kMicrosecondsPerDay);
  const int64_t days = last.day - first.day - (time < 0 ? 1 : 0);
  return MakeInterval((last.year - first.year) * 12 + last.month - first.month - (days < 0 ? 1 : 0),
                      days + (days < 0 ? GetDaysInMonth(first.year, first.month) : 0),
                      GetModulo(time, kMicrosecondsPerDay));
}

// With one argument, the age at the start of the current day.
template <TypeId kType>
Result<Interval> ComputeAgeInZone(const FunctionCall& call) {
  const SessionSettings& settings = call.GetSettings();
  const TimeZone zone = GetCalendarZone(kType, settings);
  ASSIGN_OR_RETURN(const int64_t start,
                   ConvertToLocalTime(call.arguments.back().AsInteger(), zone));
  if (call.arguments.size() == 2) {
    ASSIGN_OR_RETURN(const int64_t end, ConvertToLocalTime(call[0].AsInteger(), zone));
    return ComputeAge(end, start);
  }
  ASSIGN_OR_RETURN(const int64_t now,
                   ConvertToLocalTime(settings.transaction_timestamp, settings.time_zone));
  return ComputeAge(ConvertTimestampToDate(now) * kMicrosecondsPerDay, start);
}

// A negative year is BC.
Result<int64_t> BuildDate(int64_t year, int64_t month, int64_t day) {
  const CivilDate civil{year < 0 ? year + 1 : year, month, day};
  if (year == 0 || !IsValidDate(civil)) {
    return MakeRangeError(
        fmt::format("date field value out of range: {}-{:02}-{:02}", year, month, day));
  }
  return MakeDate(FromCivilDate(civil));
}

Result<int64_t> BuildTime(int64_t hour, int64_t minute, double second) {
  if (hour >= 0 && minute >= 0 && minute < 60 && second >= 0 && second <= 60) {
    const int64_t time =
        hour * kMicrosecondsPerHour + minute * kMicrosecondsPerMinute + std::llrint(second * 1e6);
    if (time <= kMicrosecondsPerDay) return time;
  }
  return MakeRangeError(
      fmt::format("time field value out of range: {}:{:02}:{:02}", hour, minute, second));
}

Result<int64_t> BuildTimestamp(int64_t year, int64_t month, int64_t day, int64_t hour,
                               int64_t minute, double second) {
  ASSIGN_OR_RETURN(const int64_t date, BuildDate(year, month, day));
  ASSIGN_OR_RETURN(const int64_t time, BuildTime(hour, minute, second));
  return CombineDateAndTime(date, time);
}

Result<int64_t> BuildTimestampInZone(int64_t year, int64_t month, int64_t day, int64_t hour,
                                     int64_t minute, double second,
                                     std::optional<std::string_view> zone_name,
                                     const SessionSettings& settings) {
  ASSIGN_OR_RETURN(const int64_t local_time,
                   BuildTimestamp(year, month, day, hour, minute, second));
  if (!zone_name) return ConvertFromLocalTime(local_time, settings.time_zone);
  if (!zone_name->empty() && IsDigit(zone_name->front())) {
    return MakeError(sql_state::kInvalidParameterValue,
                     "numeric time zone \"{}\" must start with a sign", *zone_name);
  }
  // As in timestamp input, a numeric offset is east of UTC.
  std::string text = FormatValue(kTimestamp, Value::FromInteger(local_time));
  if (zone_name->starts_with('+') || zone_name->starts_with('-')) {
    return ParseDateTime(kTimestampTz, text.append(" ").append(*zone_name), settings);
  }
  ASSIGN_OR_RETURN(const TimeZone zone, TimeZone::LoadWithAbbreviations(*zone_name));
  return ConvertFromLocalTime(local_time, zone);
}

Result<Interval> BuildInterval(std::optional<int64_t> years, std::optional<int64_t> months,
                               std::optional<int64_t> weeks, std::optional<int64_t> days,
                               std::optional<int64_t> hours, std::optional<int64_t> minutes,
                               std::optional<double> seconds) {
  ASSIGN_OR_RETURN(const Interval fraction,
                   ScaleInterval({kMicrosecondsPerSecond}, seconds.value_or(0), 1));
  return MakeInterval(
      years.value_or(0) * 12 + months.value_or(0), weeks.value_or(0) * 7 + days.value_or(0),
      Int128{hours.value_or(0) * 60 + minutes.value_or(0)} * kMicrosecondsPerMinute +
          fraction.microseconds);
}

Result<int64_t> ConvertUnixTime(double seconds) {
  if (std::isinf(seconds)) return seconds < 0 ? INT64_MIN : INT64_MAX;
  if (!(std::abs(seconds) < 1e15)) return MakeRangeError("timestamp out of range");
  return MakeTimestamp(static_cast<Int128>(std::rint((seconds - kUnixToTimestampSeconds) * 1e6)));
}

Result<int64_t> FindTimeBin(Interval stride, int64_t timestamp, int64_t origin) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp;
  if (!IsFiniteTimestamp(origin)) return MakeRangeError("origin out of range");
  if (stride.months != 0) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "timestamps cannot be binned into intervals containing months or years");
  }
  const Int128 width = GetIntervalSpan(stride);
  if (width <= 0) return MakeRangeError("stride must be greater than zero");
  const Int128 distance = Int128{timestamp} - origin;
  if (std::max({width, distance, -distance}) > INT64_MAX)
    return MakeRangeError("interval out of range");
  const Int128 remainder = distance % width;
  return MakeTimestamp(timestamp - remainder - (remainder < 0 ? width : 0));
}

struct Period {
  std::optional<int64_t> start;
  std::optional<int64_t> end;
};

// Reads arguments `index` and `index` + 1, which is an end or a length. A NULL bound comes last.
template <TypeId kType>
Result<Period> GetPeriod(const FunctionCall& call, size_t index) {
  Period period;
  if (!call[index].IsNull()) period.start = call[index].AsInteger();
  const Value& end = call[index + 1];
  if (end.GetKind() == ValueKind::kInteger) period.end = end.AsInteger();
  if (end.GetKind() == ValueKind::kInterval && period.start) {
    ASSIGN_OR_RETURN(period.end, ShiftByInterval<kType, 1>(*period.start, end.AsInterval(), call));
  }
  if (period.end && (!period.start || period.end < period.start))
    std::swap(period.start, period.end);
  return period;
}

// A period includes its start but not its end, unless the two are equal.
template <TypeId kType>
Result<Value> TestOverlap(const FunctionCall& call) {
  ASSIGN_OR_RETURN(Period earlier, GetPeriod<kType>(call, 0));
  ASSIGN_OR_RETURN(Period later, GetPeriod<kType>(call, 2));
  if (later.start < earlier.start) std::swap(earlier, later);
  if (!earlier.start || !earlier.end) return Value();
  if (earlier.start < later.start && later.start < earlier.end) return Value::FromBool(true);
  return later.end ? Value::FromBool(earlier.start == later.start) : Value();
}

template <TypeId kType>
void AddOverlaps(FunctionSet& set) {
  for (const TypeId first_end : {kType, kInterval}) {
    for (const TypeId second_end : {kType, kInterval}) {
      Overloads overloads =
          set.Add<TestOverlap<kType>>("overlaps", {kType, first_end, kType, second_end}, kBool)
              .AcceptNulls();
      if (kType == kTimestampTz) overloads.MarkStable();
    }
  }
}

template <auto kConvert>
void AddZoneConversion(FunctionSet& set, TypeId source, TypeId target) {
  set.Add("timezone", {kText, source}, target,
          [](std::string_view name, int64_t time) -> Result<int64_t> {
            ASSIGN_OR_RETURN(const TimeZone zone, TimeZone::LoadWithAbbreviations(name));
            return kConvert(time, zone);
          });
  set.Add(
      "timezone", {kInterval, source}, target,
      [](Interval offset, int64_t time) -> Result<int64_t> {
        const int64_t seconds = offset.microseconds / kMicrosecondsPerSecond;
        if (offset.months != 0 || offset.days != 0 || std::abs(seconds) >= kMaxUtcOffsetSeconds) {
          return MakeError(sql_state::kInvalidParameterValue,
                           "interval time zone must not include months or days");
        }
        return kConvert(time, TimeZone::FromOffset(seconds));
      });
}

template <TypeId kType>
void AddIntervalOperators(FunctionSet& set, TypeId result) {
  for (Overloads overloads :
       {set.Add<ShiftByInterval<kType, 1>>("+", {kType, kInterval}, result),
        set.Add<ShiftByInterval<kType, -1>>("-", {kType, kInterval}, result),
        set.Add("+", {kInterval, kType}, result,
                [](Interval interval, int64_t value, const FunctionCall& call) {
                  return ShiftByInterval<kType, 1>(value, interval, call);
                })}) {
    if (kType == kTimestampTz) overloads.MarkStable();
  }
}

void AddOperators(FunctionSet& set) {
  AddIntervalOperators<kDate>(set, kTimestamp);
  AddIntervalOperators<kTime>(set, kTime);
  AddIntervalOperators<kTimestamp>(set, kTimestamp);
  AddIntervalOperators<kTimestampTz>(set, kTimestampTz);
  set.Add<AddDays<1>>("+", {kDate, kInt4}, kDate);
  set.Add<AddDays<-1>>("-", {kDate, kInt4}, kDate);
  set.Add("+", {kInt4, kDate}, kDate,
          [](int64_t day_count, int64_t date) { return AddDays<1>(date, day_count); });
  set.Add<CombineDateAndTime>("+", {kDate, kTime}, kTimestamp);
  set.Add("+", {kTime, kDate}, kTimestamp,
          [](int64_t time, int64_t date) { return CombineDateAndTime(date, time); });
  set.Add("-", {kDate, kDate}, kInt4, [](int64_t left, int64_t right) -> Result<int64_t> {
    if (IsFiniteDate(left) && IsFiniteDate(right)) return left - right;
    return MakeRangeError("cannot subtract infinite dates");
  });
  set.Add("-", {kTime, kTime}, kInterval,
          [](int64_t left, int64_t right) { return Interval{left - right}; });
  set.Add<AddIntervals<1>>("+", {kInterval, kInterval}, kInterval);
  set.Add<AddIntervals<-1>>("-", {kInterval, kInterval}, kInterval);
  set.Add<NegateInterval>("-", {kInterval}, kInterval);
  set.Add("*", {kInterval, kFloat8}, kInterval,
          [](Interval interval, double factor) { return ScaleInterval(interval, factor, 1); });
  set.Add("*", {kFloat8, kInterval}, kInterval,
          [](double factor, Interval interval) { return ScaleInterval(interval, factor, 1); });
  set.Add("/", {kInterval, kFloat8}, kInterval,
          [](Interval interval, double divisor) { return ScaleInterval(interval, 1, divisor); });
}

}  // namespace

void AddDatetimeFunctions(FunctionSet& set) {
  AddOperators(set);
  AddOverlaps<kTime>(set);
  AddOverlaps<kTimestamp>(set);
  AddOverlaps<kTimestampTz>(set);
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    set.Add<SubtractTimestamps>("-", {type, type}, kInterval);
    set.Add<IsFiniteTimestamp>("isfinite", {type}, kBool);
    set.Add<FindTimeBin>("date_bin", {kInterval, type, type}, type);
  }
  set.Add<IsFiniteDate>("isfinite", {kDate}, kBool);
  set.Add<ComputeAge>("age", {kTimestamp, kTimestamp}, kInterval);
  set.Add<ComputeAgeInZone<kTimestamp>>("age", {kTimestamp}, kInterval).MarkStable();
  set.Add<ComputeAgeInZone<kTimestampTz>>("age", {kTimestampTz}, kInterval).MarkStable();
  set.Add<ComputeAgeInZone<kTimestampTz>>("age", {kTimestampTz, kTimestampTz}, kInterval)
      .MarkStable();
  set.Add<JustifyHours>("justify_hours", {kInterval}, kInterval);
  set.Add<JustifyDays>("justify_days", {kInterval}, kInterval);
  set.Add<JustifyInterval>("justify_interval", {kInterval}, kInterval);
  set.Add<BuildDate>("make_date", {kInt4, kInt4, kInt4}, kDate);
  set.Add<BuildTime>("make_time", {kInt4, kInt4, kFloat8}, kTime);
  set.Add<BuildTimestamp>("make_timestamp", {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8},
                          kTimestamp);
  set.Add<BuildTimestampInZone>("make_timestamptz",
                                {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8, kText}, kTimestampTz);
  set.Add<BuildInterval>("make_interval", {kInt4, kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8},
                         kInterval);
  set.Add<ConvertUnixTime>("to_timestamp", {kFloat8}, kTimestampTz);
  AddZoneConversion<ConvertToLocalTime>(set, kTimestampTz, kTimestamp);
  AddZoneConversion<ConvertFromLocalTime>(set, kTimestamp, kTimestampTz);
}

}  // namespace snapshard::sql
