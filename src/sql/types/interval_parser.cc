// Parses intervals in PostgreSQL's style ("1 day 02:03:04 ago"), the SQL standard's ("1-2",
// "3 4:05") and ISO 8601's with designators ("P1Y2M3DT4H").

#include <absl/strings/match.h>

#include <charconv>
#include <cmath>

#include "sql/types/datetime.h"
#include "sql/types/text.h"
#include "sql/types/time_unit.h"
#include "sql/types/type_modifier.h"

namespace snapshard::sql {
namespace {

// Both parts have the sign of the number.
struct Quantity {
  int64_t whole = 0;
  double fraction = 0;
};

TimeUnit GetDefaultUnit(int32_t modifier) {
  switch (GetLastIntervalField(modifier)) {
    case IntervalField::kYear:
      return TimeUnit::kYear;
    case IntervalField::kMonth:
      return TimeUnit::kMonth;
    case IntervalField::kDay:
      return TimeUnit::kDay;
    case IntervalField::kHour:
      return TimeUnit::kHour;
    case IntervalField::kMinute:
      return TimeUnit::kMinute;
    default:
      return TimeUnit::kSecond;
  }
}

class IntervalParser {
 public:
  IntervalParser(std::string_view text, int32_t modifier, bool is_strict)
      : text_(text),
        rest_(TrimWhitespace(text)),
        default_unit_(GetDefaultUnit(modifier)),
        is_minute_to_second_(IsMinuteToSecond(modifier)),
        is_strict_(is_strict) {}

  Result<Interval> Parse() {
    RETURN_IF_ERROR(ConsumeByte(rest_, 'P') ? ParseIsoFields() : ParseFields());
    if (seen_units_ == 0) return MakeFormatError();
    const int sign = is_ago_ ? -1 : 1;
    if (!MakeInterval(0, sign * days_, sign * microseconds_).IsOk()) return MakeRangeError();
    return MakeInterval(sign * months_, sign * days_, sign * microseconds_);
  }

 private:
  Error MakeFormatError() const {
    return MakeError(sql_state::kInvalidDatetimeFormat,
                     "invalid input syntax for type interval: \"{}\"", text_);
  }

  Error MakeRangeError() const {
    return MakeError(sql_state::kIntervalFieldOverflow, "interval field value out of range: \"{}\"",
                     text_);
  }

  void SkipSeparators() {
    ConsumeWhile(rest_, [](char byte) { return IsSpace(byte) || byte == ',' || byte == '@'; });
  }

  Result<Quantity> ParseQuantity(int sign) {
    const std::string_view digits = ConsumeWhile(rest_, IsDigit);
    Quantity quantity;
    if (const char* point = rest_.begin(); ConsumeByte(rest_, '.')) {
      ConsumeWhile(rest_, IsDigit);
      std::from_chars(point, rest_.begin(), quantity.fraction);
    } else if (digits.empty()) {
      return MakeFormatError();
    }
    if (std::from_chars(digits.begin(), digits.end(), quantity.whole).ec ==
        std::errc::result_out_of_range) {
      return MakeRangeError();
    }
    return Quantity{sign * quantity.whole, sign * quantity.fraction};
  }

  void AddFractionalDays(double days) {
    days_ += static_cast<int64_t>(days);
    // As in PostgreSQL, a clock time replaces the part of a day that later fields would add.
    if (has_clock_time_) return;
    microseconds_ += std::llrint((days - std::trunc(days)) * kMicrosecondsPerDay);
  }

  // A fraction carries into the smaller fields.
  Status Add(Quantity quantity, TimeUnit unit) {
    const auto get_bit = [](TimeUnit field) { return uint32_t{1} << static_cast<int>(field); };
    uint32_t unit_bit = get_bit(unit);
    if (unit == TimeUnit::kSecond && (has_clock_time_ || quantity.fraction != 0)) {
      unit_bit |= get_bit(TimeUnit::kMillisecond) | get_bit(TimeUnit::kMicrosecond);
    }
    if ((seen_units_ & unit_bit) != 0 || unit == TimeUnit::kQuarter ||
        unit > TimeUnit::kMillennium) {
      return MakeFormatError();
    }
    seen_units_ |= unit_bit;
    const Int128 whole = quantity.whole;
    if (unit < TimeUnit::kDay) {
      microseconds_ += whole * GetUnitMicroseconds(unit) +
                       std::llrint(quantity.fraction * GetUnitMicroseconds(unit));
      return {};
    }
    if (whole != static_cast<int32_t>(whole)) return MakeRangeError();
    if (unit < TimeUnit::kMonth) {
      const int day_count = unit == TimeUnit::kWeek ? 7 : 1;
      days_ += whole * day_count;
      AddFractionalDays(quantity.fraction * day_count);
    } else if (unit == TimeUnit::kMonth) {
      months_ += whole;
      AddFractionalDays(quantity.fraction * kDaysPerMonth);
    } else {
      months_ += whole * GetUnitMonths(unit) + std::llrint(quantity.fraction * GetUnitMonths(unit));
    }
    return {};
  }

  Status ParseFields() {
    for (SkipSeparators(); !rest_.empty(); SkipSeparators()) {
      if (absl::EqualsIgnoreCase(std::string(rest_.substr(0, 3)), "ago")) {
        is_ago_ = true;
        rest_.remove_prefix(3);
        continue;
      }
      const int sign = ConsumeSign(rest_) ? -1 : 1;
      ConsumeWhile(rest_, IsSpace);
      ASSIGN_OR_RETURN(const Quantity quantity, ParseQuantity(sign));
      if (ConsumeByte(rest_, ':')) {
        RETURN_IF_ERROR(ParseClockTime(quantity, sign));
      } else if (ConsumeByte(rest_, '-')) {
        RETURN_IF_ERROR(ParseYearAndMonth(quantity, sign));
      } else {
        ASSIGN_OR_RETURN(const TimeUnit unit, ParseUnit());
        RETURN_IF_ERROR(Add(quantity, unit));
      }
    }
    return {};
  }

  // A number without a unit is a count of days before a clock time, and has the default unit last.
  Result<TimeUnit> ParseUnit() {
    SkipSeparators();
    if (rest_.empty()) return default_unit_;
    const std::string_view name = ConsumeWhile(rest_, IsLetter);
    if (const auto unit = ParseTimeUnit(name)) return *unit;
    if (name.empty() && IsBeforeHours()) return TimeUnit::kDay;
    return MakeFormatError();
  }

  // Whether the next field is a clock time or a number of hours.
  bool IsBeforeHours() const {
    std::string_view next = rest_;
    ConsumeSign(next);
    ConsumeWhile(next, IsSpace);
    ConsumeWhile(next, [](char byte) { return IsDigit(byte) || byte == '.'; });
    if (next.empty()) return default_unit_ == TimeUnit::kHour;
    ConsumeWhile(next, IsSpace);
    return next.starts_with(':') || ParseTimeUnit(ConsumeWhile(next, IsLetter)) == TimeUnit::kHour;
  }

  Status ParseYearAndMonth(Quantity years, int sign) {
    ASSIGN_OR_RETURN(Quantity months, ParseQuantity(sign));
    if (years.fraction != 0 || months.fraction != 0) return MakeFormatError();
    if (std::abs(months.whole) > 11) return MakeRangeError();
    // A date is not an interval: the day of "2024-01-31" is no negative field.
    if (rest_.starts_with('-')) return MakeFormatError();
    if (std::abs(years.whole) > INT32_MAX / 12) return MakeRangeError();
    months.whole += years.whole * 12;
    return Add(months, TimeUnit::kMonth);
  }

  // Parses the rest of hours:minutes[:seconds], or of minutes:seconds if the seconds have a point
  // or the type is MINUTE TO SECOND.
  Status ParseClockTime(Quantity hours, int sign) {
    const size_t digit_count = std::min(rest_.find_first_not_of("0123456789"), rest_.size());
    const bool has_point = rest_.substr(digit_count).starts_with('.');
    ASSIGN_OR_RETURN(Quantity minutes, ParseQuantity(sign));
    Quantity seconds;
    if (ConsumeByte(rest_, ':')) {
      ASSIGN_OR_RETURN(seconds, ParseQuantity(sign));
    } else if (has_point || is_minute_to_second_) {
      seconds = std::exchange(minutes, std::exchange(hours, {}));
    }
    if (hours.fraction != 0 || minutes.fraction != 0) return MakeFormatError();
    if (std::abs(minutes.whole) > 59 || std::abs(seconds.whole) > 60) return MakeRangeError();
    has_clock_time_ = true;
    RETURN_IF_ERROR(Add(hours, TimeUnit::kHour));
    RETURN_IF_ERROR(Add(minutes, TimeUnit::kMinute));
    return Add(seconds, TimeUnit::kSecond);
  }

  Status ParseIsoFields() {
    bool is_time_part = false;
    while (!rest_.empty()) {
      if (ConsumeByte(rest_, 'T')) {
        is_time_part = true;
        continue;
      }
      const std::string_view start = rest_;
      ASSIGN_OR_RETURN(const Quantity quantity, ParseQuantity(ConsumeSign(rest_) ? -1 : 1));
      if (is_strict_ && (start[0] == '+' || std::none_of(start.begin(), rest_.begin(), IsDigit)))
        return MakeFormatError();
      const std::string_view designators = is_time_part ? "HMS" : "YMWD";
      if (rest_.empty() || designators.find(rest_[0]) == std::string_view::npos) {
        return MakeFormatError();
      }
      const bool is_month = rest_[0] == 'M' && !is_time_part;
      RETURN_IF_ERROR(
          Add(quantity, is_month ? TimeUnit::kMonth : *ParseTimeUnit(rest_.substr(0, 1))));
      rest_.remove_prefix(1);
    }
    return {};
  }

  std::string_view text_;
  std::string_view rest_;
  TimeUnit default_unit_;
  bool is_minute_to_second_;
  bool is_strict_;

  Int128 months_ = 0;
  Int128 days_ = 0;
  Int128 microseconds_ = 0;
  uint32_t seen_units_ = 0;
  bool is_ago_ = false;
  bool has_clock_time_ = false;
};

}  // namespace

bool DependsOnIntervalFields(std::string_view text) {
  return text.empty() || !IsLetter(text.back()) || text.find(':') != std::string_view::npos;
}

Result<Interval> ParseInterval(std::string_view text, int32_t modifier, bool is_strict) {
  return IntervalParser(text, modifier, is_strict).Parse();
}

}  // namespace snapshard::sql
