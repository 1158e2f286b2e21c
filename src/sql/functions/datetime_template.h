#pragma once

// The templates of to_char, to_date and to_timestamp.

#include <cstdint>
#include <string_view>
#include <vector>

namespace snapshard::sql {

enum class TemplateField : uint8_t {
  kLiteral,
  kHour24,
  kHour12,
  kMinute,
  kSecond,
  kFraction,  // Of a second, with `width` digits.
  kSecondOfDay,
  kYear,  // Its last `width` digits, if that is below 4.
  kYearWithComma,
  kIsoYear,
  kCentury,
  kQuarter,
  kMonth,
  kDayOfYear,
  kIsoDayOfYear,
  kDayOfMonth,
  kWeekday,
  kIsoWeekday,
  kWeekOfMonth,
  kWeekOfYear,
  kIsoWeek,
  kJulianDay,
  // The remaining fields are not plain numbers.
  kMeridiem,
  kEra,
  kMonthName,  // Abbreviated if `width` is 3, as is kWeekdayName.
  kWeekdayName,
  kRomanMonth,
  kZoneName,
  kZoneHour,
  kZoneMinute,
  kZoneOffset,
};

struct TemplateItem {
  TemplateField field = TemplateField::kLiteral;
  int width = 0;
  std::string_view text;            // The literal character, or the pattern as it was spelled.
  bool is_unpadded = false;         // FM
  std::string_view ordinal_suffix;  // TH or th
  bool is_quoted = false;
  bool is_exact = false;  // It follows FX.
};

std::vector<TemplateItem> ParseDatetimeTemplate(std::string_view text);

}  // namespace snapshard::sql
