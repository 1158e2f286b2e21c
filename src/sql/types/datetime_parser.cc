// Parses dates, times and timestamps: ISO 8601, the SQL and RFC 2822 styles, month names, and the
// session's DateOrder where the order is ambiguous.

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "sql/types/datetime.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

constexpr size_t kMaxInputSize = 160;

// Saturates, so that an overlong field is out of range and arithmetic on it cannot overflow.
int64_t ParseField(std::string_view digits) {
  int64_t value = 0;
  for (const char digit : digits) value = std::min<int64_t>(value * 10 + (digit - '0'), INT32_MAX);
  return value;
}

// Returns the 1-based index of the name that `word` spells or abbreviates, or 0.
int FindName(std::span<const std::string_view> names, const std::string& word) {
  for (size_t index = 0; index < names.size(); ++index) {
    if (word.size() >= 3 && absl::StartsWithIgnoreCase(std::string(names[index]), word) &&
        (word.size() == 3 || word.size() == names[index].size() || word == "sept" ||
         word == "tues" || word == "thur" || word == "thurs")) {
      return static_cast<int>(index) + 1;
    }
  }
  return 0;
}

class DateTimeParser {
 public:
  DateTimeParser(TypeId type, std::string_view text, const SessionSettings& settings)
      : type_(type), text_(text), rest_(text), settings_(settings) {}

  Result<int64_t> Parse() {
    if (text_.size() > kMaxInputSize) return MakeFormatError();
    while (true) {
      ConsumeWhile(rest_, [](char byte) { return IsSpace(byte) || byte == ','; });
      if (rest_.empty()) break;
      RETURN_IF_ERROR(ParseToken());
    }
    RETURN_IF_ERROR(ApplyMeridiem());
    if (type_ == TypeId::kTime) {
      if (!time_ || (zone_ && zone_->RequiresDate() && !HasDate())) return MakeFormatError();
      if (!date_fields_.empty()) RETURN_IF_ERROR(ResolveDate().GetStatus());
      return *time_;
    }
    if (infinity_sign_ != 0) {
      const int64_t timestamp = infinity_sign_ < 0 ? INT64_MIN : INT64_MAX;
      return type_ == TypeId::kDate ? ConvertTimestampToDate(timestamp) : timestamp;
    }
    ASSIGN_OR_RETURN(const int64_t date, ResolveDate());
    if (type_ == TypeId::kDate) return MakeDate(date);
    if (is_epoch_) return date * kMicrosecondsPerDay;  // PostgreSQL ignores its time and zone.
    const Int128 local_time = Int128{date} * kMicrosecondsPerDay + time_.value_or(0);
    if (type_ == TypeId::kTimestamp) return MakeTimestamp(local_time);
    // Only the instant must be in range: its local time may be outside by the zone's offset.
    const int64_t offset = zone_.value_or(settings_.time_zone)
                               .GetOffsetAtLocalTime(static_cast<int64_t>(
                                   std::clamp<Int128>(local_time, INT64_MIN, INT64_MAX)));
    return MakeTimestamp(local_time - offset * kMicrosecondsPerSecond);
  }

 private:
  Error MakeFormatError() const {
    return MakeError(sql_state::kInvalidDatetimeFormat, "invalid input syntax for type {}: \"{}\"",
                     type_ == TypeId::kTimestampTz ? "timestamp with time zone"
                                                   : Type(type_).GetDefinition().name,
                     text_);
  }

  Error MakeRangeError() const {
    return MakeError(sql_state::kDatetimeFieldOverflow,
                     "date/time field value out of range: \"{}\"", text_);
  }

  bool HasDate() const { return date_ || date_fields_.size() + (month_ != 0 ? 1 : 0) >= 3; }

  // A hyphen directly after a date can precede a time, an offset or, in "today-1", a day count.
  // PostgreSQL reads an offset only if slashes or periods separate the date's fields.
  bool IsAtAmbiguousHyphen() const {
    if (rest_[0] != '-' || !HasDate() || time_) return false;
    if (type_ == TypeId::kDate && !date_) return false;  // A time and an offset give the same date.
    const std::string_view date(text_.begin(), rest_.begin());
    const auto separator = std::find_if(
        date.rbegin(), date.rend(), [](char byte) { return !IsDigit(byte) && !IsLetter(byte); });
    if (separator == date.rbegin()) return false;
    return separator == date.rend() || (*separator != '/' && *separator != '.');
  }

  Status ParseToken() {
    if (IsDigit(rest_[0])) return ParseNumber();
    if (IsLetter(rest_[0])) return ParseWord();
    const bool is_date_incomplete = !HasDate() && !time_ && (!date_fields_.empty() || month_ != 0);
    if (is_date_incomplete && std::string_view("-/.").find(rest_[0]) != std::string_view::npos) {
      rest_.remove_prefix(1);
      return {};
    }
    if (IsAtAmbiguousHyphen()) return MakeFormatError();
    if (rest_[0] == '+' || rest_[0] == '-') return ParseOffset();
    return MakeFormatError();
  }

  Status ParseNumber() {
    const std::string_view digits = ConsumeWhile(rest_, IsDigit);
    if (ConsumeByte(rest_, ':')) {
      const std::string_view minute = ConsumeWhile(rest_, IsDigit);
      if (minute.empty()) return MakeFormatError();
      if (rest_.starts_with('.')) return SetTime("", digits, minute);
      return SetTime(digits, minute, ConsumeByte(rest_, ':') ? ConsumeWhile(rest_, IsDigit) : "");
    }
    const bool is_in_date = rest_.starts_with('-') && !HasDate();
    if ((HasDate() || type_ == TypeId::kTime) && !is_in_date && date_fields_.size() != 1 &&
        (digits.size() == 4 || digits.size() == 6)) {
      return SetTime(digits.substr(0, 2), digits.substr(2, 2), digits.substr(4));
    }
    if (HasDate()) return MakeFormatError();
    if (date_fields_.empty() && month_ == 0 && !is_in_date &&
        (digits.size() == 6 || digits.size() == 8)) {
      const size_t year_size = digits.size() - 4;
      date_fields_ = {digits.substr(0, year_size), digits.substr(year_size, 2),
                      digits.substr(year_size + 2)};
      is_year_first_ = true;
      return {};
    }
    if (date_fields_.empty()) is_year_first_ = digits.size() > 2;
    date_fields_.push_back(digits);
    return {};
  }

  // Also consumes the fraction of the second.
  Status SetTime(std::string_view hour, std::string_view minute, std::string_view second) {
    if (time_) return MakeFormatError();
    double fraction = 0;
    if (const char* point = rest_.begin(); ConsumeByte(rest_, '.')) {
      ConsumeWhile(rest_, IsDigit);
      std::from_chars(point, rest_.begin(), fraction);
    }
    if (ParseField(minute) > 59 || ParseField(second) > 60) return MakeRangeError();
    time_ = ParseField(hour) * kMicrosecondsPerHour + ParseField(minute) * kMicrosecondsPerMinute +
            ParseField(second) * kMicrosecondsPerSecond + std::llrint(fraction * 1e6);
    return *time_ > kMicrosecondsPerDay ? MakeRangeError() : Status();
  }

  Status ParseOffset() {
    const int sign = ConsumeSign(rest_) ? -1 : 1;
    ConsumeWhile(rest_, IsSpace);
    if (sign < 0 && absl::EqualsIgnoreCase(std::string(TrimWhitespace(rest_)), "infinity")) {
      infinity_sign_ = -1;
      rest_ = {};
      return {};
    }
    const std::string_view digits = ConsumeWhile(rest_, IsDigit);
    if (digits.empty() || zone_) return MakeFormatError();
    int64_t hour = ParseField(digits);
    int64_t minute = 0;
    int64_t second = 0;
    if (ConsumeByte(rest_, ':')) {
      minute = ParseField(ConsumeWhile(rest_, IsDigit));
      if (ConsumeByte(rest_, ':')) second = ParseField(ConsumeWhile(rest_, IsDigit));
    } else if (digits.size() > 2) {
      minute = hour % 100;
      hour /= 100;
    }
    if (hour > 15 || minute > 59 || second > 59) {
      return MakeError(sql_state::kInvalidTimeZoneDisplacementValue,
                       "time zone displacement out of range: \"{}\"", text_);
    }
    zone_ = TimeZone::FromOffset(sign * (hour * 3600 + minute * 60 + second));
    return {};
  }

  Status ParseWord() {
    const std::string_view start = rest_;
    const std::string word = absl::AsciiStrToLower(std::string(ConsumeWhile(rest_, IsLetter)));
    if (word == "t" && !rest_.empty() && IsDigit(rest_[0])) return {};
    if (word == "am" || word == "pm") {
      meridiem_hour_ = word == "pm" ? 12 : 0;
    } else if (word == "bc" || word == "ad") {
      is_before_christ_ = word == "bc";
    } else if (const int month = FindName(kMonthNames, word); month != 0) {
      if (month_ != 0 || HasDate() || (settings_.is_strict && IsMonthMisplaced()))
        return MakeFormatError();
      month_ = month;
    } else if (FindName(kWeekdayNames, word) == 0 && !ApplySpecialValue(word)) {
      rest_ = start;
      return ParseZoneName();
    }
    return {};
  }

  // PostgreSQL accepts a month's name after two numbers only as in "2026 05 Mar".
  bool IsMonthMisplaced() const {
    return date_fields_.size() == 2 &&
           (date_fields_[0].size() <= 2 || !IsSpace(*date_fields_[0].end()));
  }

  bool ApplySpecialValue(const std::string& word) {
    if (HasDate()) return false;
    const int32_t offset = settings_.time_zone.GetOffsetAtInstant(settings_.transaction_timestamp);
    const int64_t now = settings_.transaction_timestamp + offset * kMicrosecondsPerSecond;
    if (word == "infinity") {
      infinity_sign_ = 1;
    } else if (word == "epoch") {
      date_ = FromCivilDate({1970, 1, 1});
      is_epoch_ = true;
    } else if (word == "now") {
      date_ = ConvertTimestampToDate(now);
      time_ = GetModulo(now, kMicrosecondsPerDay);
      zone_ = TimeZone::FromOffset(offset);
    } else if (word == "today" || word == "tomorrow" || word == "yesterday") {
      date_ = ConvertTimestampToDate(now) + (word == "today" ? 0 : word == "tomorrow" ? 1 : -1);
    } else {
      return false;
    }
    return true;
  }

  Status ParseZoneName() {
    const std::string_view name = ConsumeWhile(rest_, [](char byte) { return !IsSpace(byte); });
    const Result<TimeZone> zone = TimeZone::LoadWithAbbreviations(name);
    if (!zone.IsOk() && name.find('/') != std::string_view::npos) return zone.GetStatus();
    if (!zone.IsOk() || zone_) return MakeFormatError();
    zone_ = *zone;
    return {};
  }

  Status ApplyMeridiem() {
    if (!meridiem_hour_ || (!time_ && type_ == TypeId::kTime)) return {};
    time_ = time_.value_or(0);
    if (*time_ >= 13 * kMicrosecondsPerHour) return MakeRangeError();
    *time_ = *time_ % (12 * kMicrosecondsPerHour) + *meridiem_hour_ * kMicrosecondsPerHour;
    return {};
  }

  // Forms such as "4. 3. 2024" and "4/3-2024" come from locales that put the day first.
  // Requires: three `date_fields_`.
  bool HasMixedSeparators() const {
    const std::string_view date(date_fields_[0].end(), date_fields_[2].begin());
    if (date.starts_with(" / ") && date.ends_with(" / ")) return false;
    const size_t index = date.find_first_of("-/.");
    return index != std::string_view::npos && std::ranges::any_of(date, [&](char byte) {
             return byte != date[index] && !IsDigit(byte);
           });
  }

  Result<int64_t> ResolveDate() const {
    if (date_ && date_fields_.empty() && month_ == 0) return *date_;
    if (date_ || !HasDate() || (month_ == 0 && HasMixedSeparators())) return MakeFormatError();
    const bool is_year_first = is_year_first_ || (settings_.date_order == DateOrder::kYearFirst &&
                                                  (month_ == 0 || date_fields_.back().size() <= 2));
    const std::string_view year = is_year_first ? date_fields_.front() : date_fields_.back();
    const auto* month_and_day = date_fields_.data() + (is_year_first ? 1 : 0);
    CivilDate civil{.year = ParseField(year),
                    .month = month_ != 0 ? month_ : ParseField(month_and_day[0]),
                    .day = ParseField(month_and_day[month_ != 0 ? 0 : 1])};
    if (settings_.date_order == DateOrder::kDayFirst && !is_year_first && month_ == 0)
      std::swap(civil.month, civil.day);
    if (year.size() <= 2 && !is_before_christ_) civil.year += civil.year < 70 ? 2000 : 1900;
    if (civil.year == 0) return MakeRangeError();
    if (is_before_christ_) civil.year = 1 - civil.year;
    if (!IsValidDate(civil)) return MakeRangeError();
    return FromCivilDate(civil);
  }

  TypeId type_;
  std::string_view text_;
  std::string_view rest_;
  const SessionSettings& settings_;

  absl::InlinedVector<std::string_view, 3> date_fields_;
  bool is_year_first_ = false;
  int month_ = 0;                // From a month name.
  std::optional<int64_t> date_;  // From a word such as "today".
  std::optional<int64_t> time_;
  std::optional<int> meridiem_hour_;
  std::optional<TimeZone> zone_;
  bool is_before_christ_ = false;
  bool is_epoch_ = false;
  int infinity_sign_ = 0;
};

}  // namespace

Result<int64_t> ParseDateTime(TypeId type, std::string_view text, const SessionSettings& settings) {
  return DateTimeParser(type, text, settings).Parse();
}

}  // namespace snapshard::sql
