// to_char of timestamps and intervals.

#include "sql/functions/calendar.h"
#include "sql/functions/datetime_template.h"
#include "sql/functions/function_set.h"
#include "sql/functions/string_functions.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using enum TemplateField;

struct Fields {
  CivilDate civil;
  std::optional<int64_t> date;  // Nothing for an interval.
  int64_t time = 0;
  int32_t utc_offset = 0;
  std::string zone_name;
};

// Returns nothing unless the field is a number that an interval has too.
std::optional<int64_t> GetCommonNumber(const TemplateItem& item, const Fields& fields) {
  const ClockTime time(fields.time);
  const CivilDate& civil = fields.civil;
  switch (item.field) {
    case kHour24:
      return time.hour;
    case kHour12:
      return time.hour % 12 == 0 ? 12 : time.hour % 12;
    case kMinute:
      return time.minute;
    case kSecond:
      return time.second;
    case kFraction:
      return time.microsecond / static_cast<int64_t>(GetPowerOfTen(6 - item.width));
    case kSecondOfDay:
      return fields.time / kMicrosecondsPerSecond;
    case kYear:
    case kYearWithComma:
      return fields.date ? civil.GetYearOfEra() : civil.year;
    case kCentury:
      return fields.date ? GetEra(civil.year, 100) : civil.year / 100;
    case kQuarter:
      return (civil.month - 1) / 3 + 1;
    case kMonth:
      return civil.month;
    case kDayOfMonth:
      return civil.day;
    case kWeekOfMonth:
      return (civil.day - 1) / 7 + 1;
    case kDayOfYear:
      return fields.date ? GetDayOfYear(*fields.date)
                         : (civil.year * 12 + civil.month) * kDaysPerMonth + civil.day;
    default:
      return std::nullopt;
  }
}

std::optional<int64_t> GetCalendarNumber(TemplateField field, int64_t date) {
  switch (field) {
    case kIsoYear:
      return CivilDate{GetIsoWeek(date).year}.GetYearOfEra();
    case kIsoWeek:
      return GetIsoWeek(date).week;
    case kIsoDayOfYear:
      return (GetIsoWeek(date).week - 1) * 7 + GetIsoWeekday(date);
    case kIsoWeekday:
      return GetIsoWeekday(date);
    case kWeekday:
      return GetWeekday(date) + 1;
    case kWeekOfYear:
      return (GetDayOfYear(date) + 6) / 7;
    case kJulianDay:
      return date + kJulianDayOfOrigin;
    default:
      return std::nullopt;
  }
}

// Gives `word` the case of `pattern`: MONTH, Month or month.
std::string MatchCase(std::string_view word, std::string_view pattern) {
  if (pattern[0] >= 'a') return ConvertToLowercase(word);
  return pattern[1] >= 'a' ? std::string(word) : ConvertToUppercase(word);
}

std::string FormatNumber(const TemplateItem& item, int64_t number) {
  if ((item.field == kYear || item.field == kIsoYear) && item.width < 4) {
    number %= static_cast<int64_t>(GetPowerOfTen(item.width));
  }
  const bool is_padded = !item.is_unpadded || item.field == kFraction;
  std::string text =
      item.field == kYearWithComma
          ? fmt::format("{},{:03}", number / 1000, number % 1000)
          : fmt::format(
                "{:0{}}", number,
                is_padded ? item.width + (number < 0 && item.field != kDayOfMonth ? 1 : 0) : 0);
  if (item.ordinal_suffix.empty()) return text;
  const int64_t last_digit = std::abs(number) / 10 % 10 == 1 ? 0 : std::abs(number) % 10;
  return text + MatchCase(last_digit == 1   ? "st"
                          : last_digit == 2 ? "nd"
                          : last_digit == 3 ? "rd"
                                            : "th",
                          item.ordinal_suffix);
}

std::string FormatName(const TemplateItem& item, std::string_view name) {
  if (item.width == 3) name = name.substr(0, 3);
  return fmt::format("{:<{}}", MatchCase(name, item.text), item.is_unpadded ? 0 : item.width);
}

// Inserts periods if the pattern has them.
std::string FormatIndicator(const TemplateItem& item, std::string_view letters) {
  return MatchCase(
      item.text.size() == 2 ? std::string(letters) : fmt::format("{}.{}.", letters[0], letters[1]),
      item.text);
}

// Requires: fields.date.
std::string FormatCalendarText(const TemplateItem& item, const Fields& fields) {
  static constexpr std::string_view kRomanMonths[] = {"I",   "II",   "III", "IV", "V",  "VI",
                                                      "VII", "VIII", "IX",  "X",  "XI", "XII"};
  switch (item.field) {
    case kEra:
      return FormatIndicator(item, fields.civil.year > 0 ? "AD" : "BC");
    case kMonthName:
      return FormatName(item, kMonthNames[fields.civil.month - 1]);
    case kWeekdayName:
      return FormatName(item, kWeekdayNames[GetWeekday(*fields.date)]);
    case kRomanMonth:
      return FormatName(item, kRomanMonths[fields.civil.month - 1]);
    case kZoneName:
      return MatchCase(fields.zone_name, item.text);
    case kZoneHour:
      return FormatUtcOffset(fields.utc_offset).substr(0, 3);
    case kZoneMinute:
      return fmt::format("{:02}", std::abs(fields.utc_offset) / 60 % 60);
    case kZoneOffset:
      return FormatUtcOffset(fields.utc_offset / 60 * 60);
    default:
      return FormatNumber(item, *GetCalendarNumber(item.field, *fields.date));
  }
}

Result<Value> FormatFields(const Fields& fields, std::string_view template_text) {
  if (template_text.empty()) return Value();
  std::string text;
  for (const TemplateItem& item : ParseDatetimeTemplate(template_text)) {
    if (item.field == kQuarter && fields.civil.month == 0) continue;
    if (item.field == kLiteral) {
      text += item.text;
    } else if (item.field == kMeridiem) {
      text += FormatIndicator(item, ClockTime(fields.time).hour % 24 >= 12 ? "PM" : "AM");
    } else if (const auto number = GetCommonNumber(item, fields)) {
      text += FormatNumber(item, *number);
    } else if (fields.date) {
      text += FormatCalendarText(item, fields);
    } else {
      return MakeError(sql_state::kInvalidDatetimeFormat,
                       "invalid format specification for an interval value");
    }
  }
  return ToValue(std::move(text));
}

Result<Value> FormatTimestamp(int64_t timestamp, std::string_view template_text,
                              const FunctionCall& call) {
  if (!IsFiniteTimestamp(timestamp)) return Value();
  Fields fields;
  if (call.argument_types[0].id == kTimestampTz) {
    fields.utc_offset = call.GetSettings().time_zone.GetOffsetAtInstant(timestamp);
    fields.zone_name = call.GetSettings().time_zone.GetAbbreviation(timestamp);
  }
  const int64_t local_time = timestamp + fields.utc_offset * kMicrosecondsPerSecond;
  fields.date = ConvertTimestampToDate(local_time);
  fields.civil = ToCivilDate(*fields.date);
  fields.time = GetModulo(local_time, kMicrosecondsPerDay);
  return FormatFields(fields, template_text);
}

Result<Value> FormatInterval(Interval interval, std::string_view template_text) {
  return FormatFields({.civil = {interval.months / 12, interval.months % 12, interval.days},
                       .time = interval.microseconds},
                      template_text);
}

}  // namespace

void AddDatetimeFormatting(FunctionSet& set) {
  set.Add<FormatTimestamp>("to_char", {kTimestamp, kText}, kText);
  set.Add<FormatTimestamp>("to_char", {kTimestampTz, kText}, kText).MarkStable();
  set.Add<FormatInterval>("to_char", {kInterval, kText}, kText);
}

}  // namespace snapshard::sql
