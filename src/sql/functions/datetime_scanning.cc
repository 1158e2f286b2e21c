// to_date and to_timestamp with a template.

#include <absl/strings/match.h>

#include <charconv>

#include "sql/functions/calendar.h"
#include "sql/functions/datetime_template.h"
#include "sql/functions/function_set.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using enum TemplateField;

bool IsSeparator(char byte) {
  return byte >= ' ' && byte < 0x7f && !IsLetter(byte) && !IsDigit(byte);
}

// Chooses the year nearest to 2020 that ends in `digits`.
int64_t CompleteYear(int64_t digits) {
  if (digits < 70) return digits + 2000;
  if (digits < 100) return digits + 1900;
  if (digits < 520) return digits + 2000;
  return digits < 1000 ? digits + 1000 : digits;
}

class DatetimeScanner {
 public:
  explicit DatetimeScanner(std::string_view text) : text_(text), rest_(text) {}

  Status Scan(std::string_view template_text) {
    const std::vector<TemplateItem> items = ParseDatetimeTemplate(template_text);
    for (size_t index = 0; index < items.size() && !rest_.empty(); ++index) {
      const TemplateItem& item = items[index];
      if (item.field == kLiteral) {
        SkipLiteral(item.text[0]);
        continue;
      }
      // A number has a fixed width only if digits follow it directly.
      const TemplateItem* next = index + 1 < items.size() ? &items[index + 1] : nullptr;
      const bool is_before_digits =
          next != nullptr &&
          (next->field == kLiteral ? IsDigit(next->text[0]) : next->field < kMeridiem);
      ConsumeWhile(rest_, IsSpace);
      RETURN_IF_ERROR(
          ScanField(item, is_before_digits && !item.is_unpadded && item.ordinal_suffix.empty()));
      rest_.remove_prefix(TakeCharacters(rest_, item.ordinal_suffix.size()).size());
      ConsumeWhile(rest_, IsSpace);
    }
    return {};
  }

  Result<int64_t> GetDate() const {
    if (Has(kJulianDay)) return MakeDate(Get(kJulianDay) - kJulianDayOfOrigin);
    if (Has(kIsoYear)) {
      return MakeDate(GetStartOfIsoWeek({Get(kIsoYear), Get(kIsoWeek, 1)}) +
                      Get(kIsoDayOfYear, Get(kIsoWeekday, 1)) - 1);
    }
    int64_t year = Get(kEra) == 1 ? -Get(kYear) : Get(kYear);
    if (year < 0) ++year;
    if (Has(kDayOfYear)) {
      const int64_t date = FromCivilDate({year, 1, Get(kDayOfYear)});
      return ToCivilDate(date).year == year ? MakeDate(date) : MakeRangeError();
    }
    const CivilDate civil{year, Get(kMonth) == 0 ? 1 : Get(kMonth),
                          Get(kDayOfMonth) == 0 ? 1 : Get(kDayOfMonth)};
    return IsValidDate(civil) ? MakeDate(FromCivilDate(civil)) : MakeRangeError();
  }

  Result<int64_t> GetTime() const {
    const int64_t second_of_day = Get(kSecondOfDay);
    int64_t hour = Get(kHour24, Get(kHour12, second_of_day / 3600));
    if (Has(kHour12) || Has(kMeridiem)) {
      if (hour < 1 || hour > 12) {
        return MakeError(sql_state::kInvalidDatetimeFormat,
                         "hour \"{}\" is invalid for the 12-hour clock", hour);
      }
      hour = hour % 12 + 12 * Get(kMeridiem);
    }
    const int64_t minute = Get(kMinute, second_of_day / 60 % 60);
    const int64_t second = Get(kSecond, second_of_day % 60);
    if (std::min({hour, minute, second, Get(kFraction)}) < 0 || hour > 23 || minute > 59 ||
        second > 59 || Get(kFraction) >= kMicrosecondsPerSecond) {
      return MakeRangeError();
    }
    return ((hour * 60 + minute) * 60 + second) * kMicrosecondsPerSecond + Get(kFraction);
  }

  Result<TimeZone> GetZone(TimeZone default_zone) const {
    if (!Has(kZoneHour) && !Has(kZoneMinute)) return default_zone;
    if (Get(kZoneHour) < 0 || Get(kZoneHour) > 15 || Get(kZoneMinute) < 0 ||
        Get(kZoneMinute) > 59) {
      return MakeError(sql_state::kInvalidTimeZoneDisplacementValue,
                       "time zone displacement out of range: \"{}\"", text_);
    }
    return TimeZone::FromOffset(zone_sign_ * (Get(kZoneHour) * 3600 + Get(kZoneMinute) * 60));
  }

 private:
  int64_t Get(TemplateField field, int64_t default_value = 0) const {
    return fields_[static_cast<int>(field)].value_or(default_value);
  }
  bool Has(TemplateField field) const { return fields_[static_cast<int>(field)].has_value(); }

  Error MakeRangeError() const {
    return MakeError(sql_state::kDatetimeFieldOverflow,
                     "date/time field value out of range: \"{}\"", text_);
  }

  Error MakeValueError(const TemplateItem& item) const {
    return MakeError(sql_state::kInvalidDatetimeFormat, "invalid value \"{}\" for \"{}\"",
                     TakeCharacters(rest_, item.text.size()), item.text);
  }

  // A separator matches any one separator or none, and any other character matches anything.
  void SkipLiteral(char literal) {
    if (IsSeparator(literal) && !IsSeparator(rest_[0])) return;
    if (!IsSeparator(literal) && rest_.begin() != text_.begin() && rest_.begin()[-1] == ' ') return;
    ConsumeCharacter(rest_);
  }

  Status Store(TemplateField field, int64_t value) {
    if (std::exchange(fields_[static_cast<int>(field)], value).value_or(value) == value) return {};
    return MakeError(sql_state::kInvalidDatetimeFormat, "conflicting values for a field in \"{}\"",
                     text_);
  }

  // Stores the index of the name that follows, plus `first_value`.
  Status ScanName(const TemplateItem& item, TemplateField field,
                  std::span<const std::string_view> names, int first_value) {
    for (size_t index = 0; index < names.size(); ++index) {
      const std::string name(item.width == 3 ? names[index].substr(0, 3) : names[index]);
      if (!absl::StartsWithIgnoreCase({rest_.data(), rest_.size()}, name)) continue;
      rest_.remove_prefix(name.size());
      return Store(field, static_cast<int64_t>(index) + first_value);
    }
    return MakeValueError(item);
  }

  Status ScanNumber(const TemplateItem& item, bool has_fixed_width) {
    const std::string_view digits =
        has_fixed_width && item.width > 0 ? rest_.substr(0, item.width) : rest_;
    int32_t number = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
    if (error == std::errc::result_out_of_range) return MakeRangeError();
    const int size = static_cast<int>(end - digits.begin());
    if (error != std::errc() || (has_fixed_width && size < item.width)) return MakeValueError(item);
    rest_.remove_prefix(size);
    if (item.field == kFraction) {
      return Store(kFraction,
                   number * static_cast<int64_t>(GetPowerOfTen(6 - std::min(size, item.width))));
    }
    const bool is_partial_year =
        (item.field == kYear || item.field == kIsoYear) && item.width < 4 && size < 4;
    return Store(item.field, is_partial_year ? CompleteYear(number) : number);
  }

  Status ScanField(const TemplateItem& item, bool has_fixed_width) {
    using Names = std::array<std::string_view, 2>;
    const bool has_periods = item.text.size() == 4;
    switch (item.field) {
      case kMeridiem:
        return ScanName(item, kMeridiem, has_periods ? Names{"a.m.", "p.m."} : Names{"am", "pm"},
                        0);
      case kEra:
        return ScanName(item, kEra, has_periods ? Names{"a.d.", "b.c."} : Names{"ad", "bc"}, 0);
      case kMonthName:
        return ScanName(item, kMonth, kMonthNames, 1);
      case kWeekdayName:
        return ScanName(item, kWeekday, kWeekdayNames, 1);
      case kZoneHour:
        // A separator in the template may have consumed the sign.
        if (ConsumeSign(rest_) || (rest_.begin() != text_.begin() && rest_.begin()[-1] == '-'))
          zone_sign_ = -1;
        return ScanNumber(item, false);
      case kYearWithComma:
      case kCentury:
      case kWeekOfMonth:
      case kWeekOfYear:
      case kRomanMonth:
      case kZoneName:
      case kZoneOffset:
        return MakeError(sql_state::kFeatureNotSupported,
                         "formatting field \"{}\" is only supported in to_char", item.text);
      default:
        return ScanNumber(item, has_fixed_width);
    }
  }

  std::string_view text_;
  std::string_view rest_;
  std::array<std::optional<int64_t>, static_cast<int>(kZoneOffset) + 1> fields_;
  int zone_sign_ = 1;
};

Result<int64_t> ScanDate(std::string_view text, std::string_view template_text) {
  DatetimeScanner scanner(text);
  RETURN_IF_ERROR(scanner.Scan(template_text));
  RETURN_IF_ERROR(scanner.GetTime().GetStatus());
  return scanner.GetDate();
}

Result<int64_t> ScanTimestamp(std::string_view text, std::string_view template_text,
                              const SessionSettings& settings) {
  DatetimeScanner scanner(text);
  RETURN_IF_ERROR(scanner.Scan(template_text));
  ASSIGN_OR_RETURN(const int64_t time, scanner.GetTime());
  ASSIGN_OR_RETURN(const Int128 date, scanner.GetDate());
  ASSIGN_OR_RETURN(const TimeZone zone, scanner.GetZone(settings.time_zone));
  ASSIGN_OR_RETURN(const int64_t local_time, MakeTimestamp(date * kMicrosecondsPerDay + time));
  return ConvertFromLocalTime(local_time, zone);
}

}  // namespace

void AddDatetimeScanning(FunctionSet& set) {
  set.Add<ScanDate>("to_date", {kText, kText}, kDate);
  set.Add<ScanTimestamp>("to_timestamp", {kText, kText}, kTimestampTz);
}

}  // namespace snapshard::sql
