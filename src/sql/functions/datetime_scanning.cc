// to_date and to_timestamp with a template.

#include <absl/strings/ascii.h>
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
  return IsSpace(byte) || (byte > ' ' && byte < 0x7f && !IsLetter(byte) && !IsDigit(byte));
}

bool StartsWithDigit(const TemplateItem& item) {
  if (item.field == kLiteral) return IsDigit(item.text[0]);
  return item.field < kMeridiem || item.field == kZoneMinute;
}

enum class Calendar : uint8_t { kAny, kGregorian, kIsoWeeks };

Calendar GetCalendar(TemplateField field) {
  switch (field) {
    case kYear:
    case kMonth:
    case kMonthName:
    case kDayOfYear:
    case kDayOfMonth:
    case kWeekday:
      return Calendar::kGregorian;
    case kIsoYear:
    case kIsoDayOfYear:
    case kIsoWeek:
    case kIsoWeekday:
      return Calendar::kIsoWeeks;
    default:
      return Calendar::kAny;
  }
}

// Returns the field under which the value of `field` is stored.
TemplateField GetStoredField(TemplateField field) {
  if (field == kHour12) return kHour24;
  if (field == kIsoYear) return kYear;
  return field == kIsoDayOfYear ? kDayOfYear : field;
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
      if (!item.is_exact && (index == 0 || item.field != kLiteral)) SkipSpaces();
      if (item.field == kLiteral) {
        SkipLiteral(item);
        continue;
      }
      RETURN_IF_ERROR(SelectCalendar(GetCalendar(item.field)));
      // A number has a fixed width only if digits follow it directly.
      const bool is_before_digits = index + 1 < items.size() && StartsWithDigit(items[index + 1]);
      RETURN_IF_ERROR(
          ScanField(item, is_before_digits && !item.is_unpadded && item.ordinal_suffix.empty()));
      rest_.remove_prefix(TakeCharacters(rest_, item.ordinal_suffix.size()).size());
      extra_skipped_count_ = 0;
      if (!item.is_exact) SkipSpaces();
    }
    return {};
  }

  // Returns a date that may be out of the range of its type.
  Result<int64_t> GetDayNumber() const {
    CivilDate civil{.year = Get(kEra) == 1 ? -Get(kYear) : Get(kYear)};
    if (civil.year < 0) ++civil.year;
    if (Get(kJulianDay) != 0) civil = ToCivilDate(Get(kJulianDay) - kJulianDayOfOrigin);
    if (Get(kIsoWeek) != 0) {
      const int64_t weekday = Get(kWeekday, 2);  // 1 is Sunday.
      civil = ToCivilDate(GetStartOfIsoWeek({civil.year, Get(kIsoWeek)}) +
                          (weekday > 1 ? weekday - 2 : 6));
    }
    civil.month = Get(kMonth, civil.month);
    civil.day = Get(kDayOfMonth, civil.day);
    if (Get(kDayOfYear) != 0 && (civil.month <= 1 || civil.day <= 1))
      RETURN_IF_ERROR(ApplyDayOfYear(civil));
    // As in PostgreSQL, a day past the end of a month carries over if the input has no year.
    const bool has_year = Get(kYear) != 0 || Get(kJulianDay) != 0;
    const bool is_valid =
        has_year ? IsValidDate(civil)
                 : IsValidDate({.month = civil.month}) && IsValidDate({.day = civil.day});
    if (!is_valid) return MakeRangeError();
    return FromCivilDate(civil);
  }

  // The precision that FF1 to FF6 give the result.
  int32_t GetPrecision() const { return precision_; }

  Result<int64_t> GetTime() const {
    const int64_t second_of_day = Get(kSecondOfDay);
    int64_t hour = Get(kHour24, second_of_day / 3600);
    if (is_12_hour_clock_) {
      if (hour < 1 || hour > 12) {
        return MakeError(sql_state::kInvalidDatetimeFormat,
                         "hour \"{}\" is invalid for the 12-hour clock", hour);
      }
      hour = hour % 12 + 12 * Get(kMeridiem);
    }
    const int64_t minute = Get(kMinute, second_of_day / 60 % 60);
    const int64_t second = Get(kSecond, second_of_day % 60);
    const int64_t fraction = milliseconds_ * 1000 + Get(kFraction);
    if (std::min({hour, minute, second, fraction}) < 0 || hour > 23 || minute > 59 || second > 59 ||
        fraction >= kMicrosecondsPerSecond) {
      return MakeRangeError();
    }
    return ((hour * 60 + minute) * 60 + second) * kMicrosecondsPerSecond + fraction;
  }

  Result<TimeZone> GetZone(TimeZone default_zone) const {
    if (zone_sign_ == 0) return default_zone;
    if (Get(kZoneHour) < 0 || Get(kZoneHour) > 15 || Get(kZoneMinute) < 0 ||
        Get(kZoneMinute) > 59) {
      return MakeError(sql_state::kInvalidTimeZoneDisplacementValue,
                       "time zone displacement out of range: \"{}\"", text_);
    }
    return TimeZone::FromOffset(zone_sign_ * (Get(kZoneHour) * 3600 + Get(kZoneMinute) * 60));
  }

 private:
  // A field that is zero counts as absent.
  int64_t Get(TemplateField field, int64_t default_value = 0) const {
    const int64_t value = fields_[static_cast<int>(field)];
    return value == 0 ? default_value : value;
  }

  Status SelectCalendar(Calendar calendar) {
    if (calendar_ == Calendar::kAny) calendar_ = calendar;
    if (calendar == Calendar::kAny || calendar == calendar_) return {};
    return MakeError(sql_state::kInvalidDatetimeFormat,
                     "a template must not mix Gregorian and ISO week date fields");
  }

  Status ApplyDayOfYear(CivilDate& civil) const {
    if (civil.year == 0 && Get(kEra) == 0) {
      return MakeError(sql_state::kInvalidDatetimeFormat,
                       "cannot calculate day of year without year information");
    }
    if (calendar_ == Calendar::kIsoWeeks) {
      civil = ToCivilDate(GetStartOfIsoWeek({civil.year, 1}) + Get(kDayOfYear) - 1);
      return {};
    }
    if (Get(kDayOfYear) < 0 && civil.day > 1) return {};  // It counts as a day of January.
    const CivilDate counted = ToCivilDate(FromCivilDate({civil.year, 1, Get(kDayOfYear)}));
    if (counted.year != civil.year) return MakeRangeError();
    if (civil.month <= 1) civil.month = counted.month;
    if (civil.day <= 1) civil.day = counted.day;
    return {};
  }

  Error MakeRangeError() const {
    return MakeError(sql_state::kDatetimeFieldOverflow,
                     "date/time field value out of range: \"{}\"", text_);
  }

  Error MakeValueError(const TemplateItem& item) const {
    return MakeError(sql_state::kInvalidDatetimeFormat, "invalid value \"{}\" for \"{}\"",
                     TakeCharacters(rest_, item.text.size()), item.text);
  }

  void SkipSpaces() { extra_skipped_count_ += std::ssize(ConsumeWhile(rest_, IsSpace)); }

  // A separator matches any one separator or none. Any other character matches a space that was
  // already skipped, or else any character.
  void SkipLiteral(const TemplateItem& item) {
    if (rest_.empty()) return;
    const bool is_separator = !item.is_quoted && IsSeparator(item.text[0]);
    if (item.is_exact || (is_separator ? IsSeparator(rest_[0]) : extra_skipped_count_ <= 0)) {
      ConsumeCharacter(rest_);
    } else {
      --extra_skipped_count_;
    }
  }

  Status Store(TemplateField field, int64_t value) {
    return Store(fields_[static_cast<int>(GetStoredField(field))], value);
  }

  Status Store(int64_t& field, int64_t value) const {
    const int64_t previous_value = std::exchange(field, value);
    if (previous_value == 0 || previous_value == value) return {};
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
    const size_t space_count = ConsumeWhile(rest_, IsSpace).size();
    int width = item.width;
    if (item.field == kSecondOfDay || item.field == kJulianDay)
      width = static_cast<int>(item.text.size());
    if (item.field == kZoneHour || item.field == kZoneMinute) width = 2;
    const std::string_view digits = has_fixed_width ? rest_.substr(0, width) : rest_;
    const bool has_plus = digits.size() > 1 && digits[0] == '+' && IsDigit(digits[1]);
    int32_t number = 0;
    const auto [end, error] =
        std::from_chars(digits.begin() + (has_plus ? 1 : 0), digits.end(), number);
    if (error == std::errc::result_out_of_range) return MakeRangeError();
    int size = static_cast<int>(end - digits.begin());
    if (error != std::errc() || (has_fixed_width && size < width)) return MakeValueError(item);
    rest_.remove_prefix(size);
    size += static_cast<int>(space_count);
    if (item.field == kIsoWeekday) return Store(kWeekday, number >= 7 ? 1 : number + 1);
    if (item.field == kFraction) return StoreFraction(item, number, size);
    const bool is_partial_year =
        (item.field == kYear || item.field == kIsoYear) && item.width < 4 && size < 4;
    RETURN_IF_ERROR(Store(item.field, number));
    if (is_partial_year) fields_[static_cast<int>(kYear)] = CompleteYear(number);
    return {};
  }

  Status StoreFraction(const TemplateItem& item, int64_t number, int digit_count) {
    const char initial = absl::ascii_toupper(item.text[0]);  // Of MS, US or FF.
    if (initial == 'F') precision_ = item.width;
    const int unit_digit_count = initial == 'M' ? 3 : 6;
    number *= static_cast<int64_t>(GetPowerOfTen(std::max(unit_digit_count - digit_count, 0)));
    return initial == 'M' ? Store(milliseconds_, number) : Store(kFraction, number);
  }

  Status ScanField(const TemplateItem& item, bool has_fixed_width) {
    is_12_hour_clock_ |= item.field == kHour12 || item.field == kMeridiem;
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
        // PostgreSQL looks for a conflict before it makes the number 1-based.
        RETURN_IF_ERROR(ScanName(item, kWeekday, kWeekdayNames, 0));
        ++fields_[static_cast<int>(kWeekday)];
        return {};
      case kZoneHour:
        if (ConsumeByte(rest_, '+') || ConsumeByte(rest_, ' ')) {
          zone_sign_ = 1;
        } else {
          // A surplus separator in the template may have consumed the sign.
          const bool is_sign_skipped = extra_skipped_count_ > 0 && rest_.begin()[-1] == '-';
          zone_sign_ = ConsumeByte(rest_, '-') || is_sign_skipped ? -1 : 1;
        }
        return ScanNumber(item, has_fixed_width);
      case kZoneMinute:
        if (zone_sign_ == 0) zone_sign_ = 1;
        return ScanNumber(item, has_fixed_width);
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
  std::array<int64_t, static_cast<int>(kZoneOffset) + 1> fields_{};
  int64_t milliseconds_ = 0;
  int32_t precision_ = Type::kNoModifier;
  int zone_sign_ = 0;  // 0 if the input has no zone.
  bool is_12_hour_clock_ = false;
  Calendar calendar_ = Calendar::kAny;
  // Since the last field: the characters that were skipped, minus the literals of the template.
  int64_t extra_skipped_count_ = 0;
};

Result<int64_t> ScanDate(std::string_view text, std::string_view template_text) {
  DatetimeScanner scanner(text);
  RETURN_IF_ERROR(scanner.Scan(template_text));
  RETURN_IF_ERROR(scanner.GetTime().GetStatus());
  ASSIGN_OR_RETURN(const int64_t date, scanner.GetDayNumber());
  return MakeDate(date);
}

Result<Value> ScanTimestamp(std::string_view text, std::string_view template_text,
                            const SessionSettings& settings) {
  DatetimeScanner scanner(text);
  RETURN_IF_ERROR(scanner.Scan(template_text));
  ASSIGN_OR_RETURN(const int64_t time, scanner.GetTime());
  ASSIGN_OR_RETURN(const Int128 date, scanner.GetDayNumber());
  ASSIGN_OR_RETURN(const TimeZone zone, scanner.GetZone(settings.time_zone));
  ASSIGN_OR_RETURN(const int64_t local_time, MakeTimestamp(date * kMicrosecondsPerDay + time));
  ASSIGN_OR_RETURN(const int64_t instant, ConvertFromLocalTime(local_time, zone));
  return ApplyModifier(Type(kTimestampTz, scanner.GetPrecision()), Value::FromInteger(instant));
}

}  // namespace

void AddDatetimeScanning(FunctionSet& set) {
  set.Add<ScanDate>("to_date", {kText, kText}, kDate);
  set.Add<ScanTimestamp>("to_timestamp", {kText, kText}, kTimestampTz);
}

}  // namespace snapshard::sql
