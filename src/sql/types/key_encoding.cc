#include "sql/types/key_encoding.h"

#include <cmath>

#include "common/preemptible_copy.h"
#include "sql/types/datetime.h"
#include "sql/types/jsonb.h"
#include "sql/types/letter_case.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

// First bytes. Those of non-null values stay in [0x02, 0xfd] when a descending order inverts them.
// They increase in the order of ValueKind, by which record fields of different kinds compare.
enum Marker : uint8_t {
  kNullFirst = 0x00,
  kFalse = 0x10,
  kTrue = 0x11,
  kIntegerZero = 0x30,  // Plus the byte count; for a negative integer, minus one and the count.
  kFloat = 0x40,
  kNumericZero = 0x52,  // Plus the sign; twice the sign for an infinity; 3 for NaN.
  kString = 0x60,
  kPaddedString = 0x61,
  kInterval = 0x70,
  kJsonb = 0x80,
  kArray = 0x90,
  kRecord = 0xa0,
  kCaselessString = 0xb0,
  kNullLast = 0xfe,
};

// Ends a string, the digits of a numeric, or the elements of a container.
constexpr char kTerminator = 0;
// In a string, precedes a byte of 0 or 1, which is stored plus one.
constexpr char kEscape = 1;
constexpr size_t kElementCost = 32;  // For AddWork().

void AppendByte(int byte, std::string& output) { output.push_back(static_cast<char>(byte)); }

void AppendBigEndian(uint64_t bits, int size, std::string& output) {
  const uint64_t swapped = __builtin_bswap64(bits);
  output.append(reinterpret_cast<const char*>(&swapped) + sizeof(swapped) - size, size);
}

void InvertSuffix(size_t start, std::string& output) {
  for (size_t index = start; index < output.size(); ++index) {
    output[index] = static_cast<char>(~output[index]);
  }
}

void AppendInteger(int64_t value, std::string& output) {
  const int size = (std::bit_width(static_cast<uint64_t>(value < 0 ? ~value : value)) + 7) / 8;
  AppendByte(value < 0 ? kIntegerZero - 1 - size : kIntegerZero + size, output);
  AppendBigEndian(value, size, output);
}

void AppendFloat(double value, std::string& output) {
  // Adding zero turns -0 into +0.
  const auto bits = std::bit_cast<uint64_t>(value + 0.0);
  const uint64_t ordered_bits = value < 0 ? ~bits : bits | uint64_t{1} << 63;
  AppendByte(kFloat, output);
  AppendBigEndian(std::isnan(value) ? UINT64_MAX : ordered_bits, 8, output);
}

void AppendNumeric(const Numeric& number, std::string& output) {
  const int sign = number.GetSign();
  AppendByte(kNumericZero + (number.IsNaN() ? 3 : number.IsFinite() ? sign : 2 * sign), output);
  if (sign == 0 || !number.IsFinite()) return;
  const size_t start = output.size();
  std::string digits = number.GetDigits();
  AppendInteger(std::ssize(digits) - number.GetScale(), output);
  digits.resize((digits.find_last_not_of('0') + 2) / 2 * 2, '0');
  for (size_t index = 0; index < digits.size(); index += 2) {
    AppendByte((digits[index] - '0') * 10 + (digits[index + 1] - '0') + 1, output);
  }
  output.push_back(kTerminator);
  if (sign < 0) InvertSuffix(start, output);
}

void AppendString(Marker marker, std::string_view bytes, std::string& output) {
  AppendByte(marker, output);
  if (bytes.size() > kCopyStepSize) output.reserve(output.size() + bytes.size() + 1);
  CopyPreemptibly(bytes, [&](std::string_view part) {
    while (true) {
      output += ConsumeWhile(part, [](char byte) { return static_cast<uint8_t>(byte) > kEscape; });
      if (part.empty()) return;
      output.push_back(kEscape);
      AppendByte(part[0] + 1, output);
      part.remove_prefix(1);
    }
  });
  output.push_back(kTerminator);
}

void AppendSpan(Interval interval, std::string& output) {
  const Int128 span = GetIntervalSpan(interval);
  AppendByte(kInterval, output);
  AppendInteger(static_cast<int64_t>(span >> 64), output);
  AppendBigEndian(static_cast<uint64_t>(span), 8, output);
}

// Containers are ordered by their size first.
void AppendJsonb(JsonbView json, std::string& output) {
  AppendByte(static_cast<int>(json.GetKind()), output);
  if (json.GetKind() == JsonKind::kString) AppendString(kString, json.GetText(), output);
  if (json.GetKind() == JsonKind::kNumber) AppendNumeric(json.GetNumber(), output);
  if (!json.IsContainer()) return;
  AppendInteger(json.GetSize(), output);
  for (uint32_t index = 0; index < json.GetSize(); ++index) {
    AddWork(kElementCost);
    if (json.IsObject()) AppendString(kString, json.GetKey(index), output);
    AppendJsonb(json.GetElement(index), output);
  }
}

void AppendElements(Marker marker, RowView elements, std::string& output) {
  AppendByte(marker, output);
  for (const Value& element : elements) {
    AddWork(kElementCost);
    AppendKey(element, output);
  }
  output.push_back(kTerminator);
}

// Requires: !value.IsNull().
void AppendAscending(const Value& value, std::string& output) {
  switch (value.GetKind()) {
    case ValueKind::kBool:
      return AppendByte(value.AsBool() ? kTrue : kFalse, output);
    case ValueKind::kInteger:
    case ValueKind::kNamedOid:
      return AppendInteger(value.AsInteger(), output);
    case ValueKind::kFloat:
      return AppendFloat(value.AsFloat(), output);
    case ValueKind::kNumeric:
      return AppendNumeric(value.AsNumeric(), output);
    case ValueKind::kString:
      return AppendString(kString, value.AsString(), output);
    case ValueKind::kPaddedString:
      return AppendString(kPaddedString, TrimPadding(value.AsString()), output);
    case ValueKind::kCaselessString:
      return AppendString(kCaselessString, ConvertToLowercase(value.AsString()), output);
    case ValueKind::kInterval:
      return AppendSpan(value.AsInterval(), output);
    case ValueKind::kJsonb: {
      // PostgreSQL sorts an empty top-level array before every scalar.
      const JsonbView json(value.AsString());
      AppendByte(json.IsArray() && json.GetSize() == 0 ? kJsonb : kJsonb + 1, output);
      return AppendJsonb(json, output);
    }
    case ValueKind::kArray:
      AppendElements(kArray, value.AsArray().elements, output);
      return AppendInteger(value.AsArray().lower_bound, output);
    case ValueKind::kRecord:
      return AppendElements(kRecord, value.AsRecord().fields, output);
    case ValueKind::kNull:
      Panic("NULL has no ascending encoding");
  }
}

}  // namespace

void AppendKey(const Value& value, SortOrder order, std::string& output) {
  if (value.IsNull()) return AppendByte(order.is_nulls_first ? kNullFirst : kNullLast, output);
  const size_t start = output.size();
  AppendAscending(value, output);
  if (order.is_descending) InvertSuffix(start, output);
}

std::optional<Value> DecodeFirstKeyValue(std::string_view key, SortOrder order) {
  if (key.starts_with(kNullFirst) || key.starts_with(static_cast<char>(kNullLast))) return Value();
  std::string bytes(key);
  if (order.is_descending) InvertSuffix(0, bytes);
  const auto marker = static_cast<uint8_t>(bytes[0]);
  if (marker == kFalse || marker == kTrue) return Value::FromBool(marker == kTrue);
  if (marker >= kIntegerZero - 9 && marker <= kIntegerZero + 8) {
    const bool is_negative = marker < kIntegerZero;
    uint64_t bits = is_negative ? UINT64_MAX : 0;
    for (const char byte :
         bytes.substr(1, is_negative ? kIntegerZero - 1 - marker : marker - kIntegerZero))
      bits = bits << 8 | static_cast<uint8_t>(byte);
    return Value::FromInteger(static_cast<int64_t>(bits));
  }
  if (marker != kString && marker != kPaddedString && marker != kCaselessString)
    return std::nullopt;
  std::string text;
  for (size_t index = 1; index < bytes.size() && bytes[index] != kTerminator; ++index)
    text.push_back(bytes[index] == kEscape ? static_cast<char>(bytes[++index] - 1) : bytes[index]);
  return Value::FromString(text);
}

}  // namespace snapshard::sql
