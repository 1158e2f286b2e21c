#include "sql/types/type_modifier.h"

#include <algorithm>

#include "sql/types/datetime.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace snapshard::sql {
namespace {

// Length and numeric modifiers are offset by the size of PostgreSQL's varlena header.
constexpr int32_t kModifierOffset = 4;
constexpr int32_t kMaxLength = 10 << 20;
constexpr int32_t kMaxNumericPrecision = 1000;
constexpr int32_t kMaxSecondPrecision = 6;
constexpr int32_t kAllIntervalFields = 0x7fff;
constexpr int32_t kNoIntervalPrecision = 0xffff;

constexpr std::pair<IntervalField, std::string_view> kIntervalFields[] = {
    {IntervalField::kYear, "year"},     {IntervalField::kMonth, "month"},
    {IntervalField::kDay, "day"},       {IntervalField::kHour, "hour"},
    {IntervalField::kMinute, "minute"}, {IntervalField::kSecond, "second"}};

int GetNumericPrecision(int32_t modifier) { return ((modifier - kModifierOffset) >> 16) & 0xffff; }

bool HasIntervalField(int32_t modifier, IntervalField field) {
  return ((modifier >> 16) & static_cast<int32_t>(field)) != 0;
}

Status CheckArgument(std::string_view description, int32_t value, int32_t minimum,
                     int32_t maximum) {
  if (value >= minimum && value <= maximum) return {};
  return MakeError(sql_state::kInvalidParameterValue, "{} {} must be between {} and {}",
                   description, value, minimum, maximum);
}

Result<int32_t> EncodeSecondPrecision(int32_t precision) {
  RETURN_IF_ERROR(CheckArgument("precision", precision, 0, INT32_MAX));
  return std::min(precision, kMaxSecondPrecision);
}

// Rounds half away from zero.
Int128 RoundMicroseconds(int64_t microseconds, int precision) {
  if (precision >= kMaxSecondPrecision || precision < 0) return microseconds;
  const Int128 unit = GetPowerOfTen(kMaxSecondPrecision - precision);
  return (microseconds + (microseconds < 0 ? -unit : unit) / 2) / unit * unit;
}

Result<Value> ApplyLength(Type type, Value value, bool is_explicit) {
  const size_t length = std::max(type.modifier, kModifierOffset) - kModifierOffset;
  const std::string_view text = value.AsString();
  const std::string_view kept = TakeCharacters(text, length);
  if (kept.size() < text.size()) {
    if (!is_explicit && text.find_first_not_of(' ', kept.size()) != std::string_view::npos) {
      return MakeError(sql_state::kStringDataRightTruncation, "value too long for type {}",
                       type.ToString());
    }
    return Value::FromString(kept, value.GetKind());
  }
  if (type.id != TypeId::kBpchar) return value;
  const size_t padding_size = length - CountCharacters(text);
  if (padding_size == 0) return value;
  return Value::FromString(std::string(text).append(padding_size, ' '), value.GetKind());
}

Result<Value> ApplyPrecision(int32_t modifier, const Numeric& number) {
  if (number.IsNaN()) return Value::FromNumeric(number);
  const int precision = GetNumericPrecision(modifier);
  const int scale = GetNumericScale(modifier);
  ASSIGN_OR_RETURN(Numeric rounded, number.Round(scale));
  if (rounded.IsFinite() && (rounded.GetSign() == 0 || rounded.GetExponent() < precision - scale)) {
    return Value::FromNumeric(std::move(rounded));
  }
  Error error = MakeError(sql_state::kNumericValueOutOfRange, "numeric field overflow");
  error.detail = fmt::format(
      "A field with precision {}, scale {} must round to an absolute value less than 10^{}.",
      precision, scale, precision - scale);
  return error;
}

Result<Value> ApplyIntervalFields(int32_t modifier, Interval interval) {
  switch (GetLastIntervalField(modifier)) {
    case IntervalField::kYear:
      return Value::FromInterval({.months = interval.months / 12 * 12});
    case IntervalField::kMonth:
      return Value::FromInterval({.months = interval.months});
    case IntervalField::kDay:
      interval.microseconds = 0;
      break;
    case IntervalField::kHour:
      interval.microseconds -= interval.microseconds % kMicrosecondsPerHour;
      break;
    case IntervalField::kMinute:
      interval.microseconds -= interval.microseconds % kMicrosecondsPerMinute;
      break;
    case IntervalField::kSecond:
      ASSIGN_OR_RETURN(interval,
                       MakeInterval(interval.months, interval.days,
                                    RoundMicroseconds(interval.microseconds, modifier & 0xffff)));
  }
  return Value::FromInterval(interval);
}

std::string FormatIntervalModifier(int32_t modifier) {
  std::string text;
  if (modifier >> 16 != kAllIntervalFields) {
    std::string_view last_name;
    for (const auto& [field, name] : kIntervalFields) {
      if (!HasIntervalField(modifier, field)) continue;
      if (text.empty()) {
        text = fmt::format(" {}", name);
      } else {
        last_name = name;
      }
    }
    if (!last_name.empty()) text += fmt::format(" to {}", last_name);
  }
  const int32_t precision = modifier & 0xffff;
  return precision == kNoIntervalPrecision ? text : fmt::format("{}({})", text, precision);
}

}  // namespace

// The scale is a signed 11-bit field.
int GetNumericScale(int32_t modifier) {
  return (((modifier - kModifierOffset) & 0x7ff) ^ 1024) - 1024;
}

Result<int32_t> EncodeModifier(TypeId id, std::span<const int32_t> arguments) {
  if (arguments.empty()) return Type::kNoModifier;
  if (arguments.size() > (id == TypeId::kNumeric || id == TypeId::kInterval ? 2 : 1)) {
    return MakeError(sql_state::kInvalidParameterValue, "invalid type modifier");
  }
  switch (id) {
    case TypeId::kBpchar:
    case TypeId::kVarchar:
      RETURN_IF_ERROR(CheckArgument("length", arguments[0], 1, kMaxLength));
      return arguments[0] + kModifierOffset;
    case TypeId::kBit:
    case TypeId::kVarbit:
      RETURN_IF_ERROR(CheckArgument("length", arguments[0], 1, 1 << 20));
      return arguments[0];
    case TypeId::kNumeric: {
      const int32_t scale = arguments.size() == 2 ? arguments[1] : 0;
      RETURN_IF_ERROR(CheckArgument("NUMERIC precision", arguments[0], 1, kMaxNumericPrecision));
      RETURN_IF_ERROR(
          CheckArgument("NUMERIC scale", scale, -kMaxNumericPrecision, kMaxNumericPrecision));
      return (arguments[0] << 16 | (scale & 0x7ff)) + kModifierOffset;
    }
    case TypeId::kTime:
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
      return EncodeSecondPrecision(arguments[0]);
    case TypeId::kInterval: {
      RETURN_IF_ERROR(CheckArgument("interval field mask", arguments[0], 1, kAllIntervalFields));
      if (arguments.size() == 1) return arguments[0] << 16 | kNoIntervalPrecision;
      ASSIGN_OR_RETURN(const int32_t precision, EncodeSecondPrecision(arguments[1]));
      return arguments[0] << 16 | precision;
    }
    default:
      return MakeError(sql_state::kSyntaxError, "type modifier is not allowed for type \"{}\"",
                       Type(id).GetDefinition().name);
  }
}

std::string FormatModifier(TypeId id, int32_t modifier) {
  switch (id) {
    case TypeId::kBpchar:
    case TypeId::kVarchar:
      return fmt::format("({})", int64_t{modifier} - kModifierOffset);
    case TypeId::kNumeric:
      if (modifier < kModifierOffset) return "";
      return fmt::format("({},{})", GetNumericPrecision(modifier), GetNumericScale(modifier));
    case TypeId::kInterval:
      return FormatIntervalModifier(modifier);
    default:
      return fmt::format("({})", modifier);
  }
}

IntervalField GetLastIntervalField(int32_t modifier) {
  IntervalField last_field = IntervalField::kSecond;
  for (const auto& [field, name] : kIntervalFields) {
    if (HasIntervalField(modifier, field)) last_field = field;
  }
  return last_field;
}

bool IsMinuteToSecond(int32_t modifier) {
  return HasIntervalField(modifier, IntervalField::kMinute) &&
         HasIntervalField(modifier, IntervalField::kSecond) &&
         !HasIntervalField(modifier, IntervalField::kHour);
}

Result<Value> ApplyModifier(Type type, Value value, bool is_explicit) {
  if (type.modifier < 0 || value.IsNull()) return value;
  if (type.is_array) {
    Array array = value.AsArray();
    for (Value& element : array.elements) {
      ASSIGN_OR_RETURN(element, ApplyModifier(type.GetElementType(), element, is_explicit));
    }
    return Value::FromArray(std::move(array.elements), array.lower_bound);
  }
  switch (type.id) {
    case TypeId::kBpchar:
    case TypeId::kVarchar:
      return ApplyLength(type, std::move(value), is_explicit);
    case TypeId::kBit:
    case TypeId::kVarbit: {
      std::string bits(value.AsString());
      const size_t size =
          type.id == TypeId::kBit ? type.modifier : std::min<size_t>(type.modifier, bits.size());
      if (size != bits.size() && !is_explicit)
        return MakeError(SqlState(type.id == TypeId::kBit ? "22026" : "22001"),
                         "bit string length {} does not match type {}", bits.size(),
                         type.ToString());
      bits.resize(size, '0');
      return Value::FromString(bits);
    }
    case TypeId::kNumeric:
      return ApplyPrecision(type.modifier, value.AsNumeric());
    case TypeId::kTime:
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz: {
      if (!IsFiniteTimestamp(value.AsInteger())) return value;
      ASSIGN_OR_RETURN(const int64_t rounded,
                       MakeTimestamp(RoundMicroseconds(value.AsInteger(), type.modifier)));
      return Value::FromInteger(rounded);
    }
    case TypeId::kInterval:
      return ApplyIntervalFields(type.modifier, value.AsInterval());
    default:
      return value;
  }
}

}  // namespace snapshard::sql
