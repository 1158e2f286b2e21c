#include <fmt/ranges.h>

#include <charconv>

#include "sql/types/container_text.h"
#include "sql/types/datetime.h"
#include "sql/types/jsonb.h"
#include "sql/types/string_codecs.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace snapshard::sql {
namespace {

constexpr char kJsonbVersion = 1;
constexpr int kDigitsPerGroup = 4;

enum NumericSign : uint16_t {
  kPositive = 0,
  kNegative = 0x4000,
  kNaN = 0xc000,
  kPositiveInfinity = 0xd000,
  kNegativeInfinity = 0xf000,
};

template <typename Integer>
void AppendInteger(Integer value, std::string& output) {
  const uint64_t swapped = __builtin_bswap64(static_cast<uint64_t>(value));
  output.append(reinterpret_cast<const char*>(&swapped + 1) - sizeof(value), sizeof(value));
}

template <typename Integer>
Integer ReadInteger(Decoder& decoder) {
  uint64_t bits = 0;
  for (const uint8_t byte : decoder.ReadBytes(sizeof(Integer))) bits = bits << 8 | byte;
  return static_cast<Integer>(bits);
}

Error MakeFormatError(Type type) {
  return MakeError(sql_state::kInvalidBinaryRepresentation,
                   "incorrect binary data format for type {}", type.ToString());
}

// The format is the group count, the weight of the first group, the sign, the scale, and the
// groups: base-10000 digits without leading or trailing zero groups.
void AppendNumeric(const Numeric& number, std::string& output) {
  NumericSign sign = number.GetSign() < 0 ? kNegative : kPositive;
  std::string digits;
  if (!number.IsFinite()) {
    sign = number.IsNaN() ? kNaN : sign == kNegative ? kNegativeInfinity : kPositiveInfinity;
  } else if (number.GetSign() != 0) {
    digits.assign(kDigitsPerGroup - 1 - (number.GetExponent() & 3), '0').append(number.GetDigits());
    digits.resize((digits.find_last_not_of('0') / kDigitsPerGroup + 1) * kDigitsPerGroup, '0');
  }
  AppendInteger<uint16_t>(digits.size() / kDigitsPerGroup, output);
  AppendInteger<int16_t>(digits.empty() ? 0 : number.GetWeight(), output);
  AppendInteger<uint16_t>(sign, output);
  AppendInteger<uint16_t>(number.GetScale(), output);
  for (size_t index = 0; index < digits.size(); index += kDigitsPerGroup) {
    uint16_t group = 0;
    std::from_chars(&digits[index], &digits[index + kDigitsPerGroup], group);
    AppendInteger(group, output);
  }
}

Result<Value> ReadNumeric(Decoder& decoder) {
  const auto group_count = ReadInteger<uint16_t>(decoder);
  const auto weight = ReadInteger<int16_t>(decoder);
  const auto sign = ReadInteger<uint16_t>(decoder);
  const auto scale = ReadInteger<uint16_t>(decoder);
  if (sign == kNaN) return Value::FromNumeric(Numeric::MakeNaN());
  if (sign == kPositiveInfinity || sign == kNegativeInfinity) {
    return Value::FromNumeric(Numeric::MakeInfinity(sign == kPositiveInfinity ? 1 : -1));
  }
  if ((sign != kPositive && sign != kNegative) || scale > Numeric::kMaxScale) {
    return MakeFormatError(TypeId::kNumeric);
  }
  std::string digits;
  for (int index = 0; index < group_count && !decoder.HasFailed(); ++index) {
    const int group = ReadInteger<uint16_t>(decoder);
    if (group > 9999) return MakeFormatError(TypeId::kNumeric);
    for (const int unit : {1000, 100, 10, 1}) digits.push_back('0' + group / unit % 10);
  }
  digits.resize(std::max(0, (weight + 1) * kDigitsPerGroup + scale), '0');
  ASSIGN_OR_RETURN(Numeric number, Numeric::FromDigits(sign == kNegative, digits, scale));
  return Value::FromNumeric(std::move(number));
}

// Precedes the value with its size, or -1 for NULL.
void AppendItem(Type type, const Value& value, std::string& output) {
  AppendInteger<int32_t>(-1, output);
  if (value.IsNull()) return;
  const size_t start = output.size();
  AppendBinary(type, value, output);
  const uint32_t size = __builtin_bswap32(output.size() - start);
  std::memcpy(&output[start - sizeof(size)], &size, sizeof(size));
}

void AppendArray(Type element_type, const Array& array, std::string& output) {
  AppendInteger<int32_t>(array.elements.empty() ? 0 : 1, output);
  AppendInteger<int32_t>(std::ranges::any_of(array.elements, &Value::IsNull), output);
  AppendInteger(element_type.GetOid(), output);
  if (array.elements.empty()) return;
  AppendInteger<int32_t>(array.elements.size(), output);
  AppendInteger(array.lower_bound, output);
  for (const Value& element : array.elements) AppendItem(element_type, element, output);
}

Result<Value> ReadArray(Type type, Decoder& decoder) {
  const Type element_type = GetContainerElementType(type);
  const auto dimension_count = ReadInteger<int32_t>(decoder);
  const auto flags = ReadInteger<uint32_t>(decoder);
  const auto element_oid = ReadInteger<uint32_t>(decoder);
  if (dimension_count < 0 || flags > 1 || decoder.HasFailed()) return MakeFormatError(type);
  if (dimension_count > 1) return MakeMultidimensionalArrayError();
  // As in PostgreSQL, only built-in types are compared. Other OIDs differ between databases.
  constexpr uint32_t kFirstUnstableOid = 10000;
  if (element_oid != element_type.GetOid() &&
      std::max(element_oid, element_type.GetOid()) < kFirstUnstableOid) {
    return MakeError(sql_state::kDatatypeMismatch,
                     "binary data has array element type {} instead of expected {}", element_oid,
                     element_type.GetOid());
  }
  if (dimension_count == 0) return Value::FromArray({});
  const auto size = ReadInteger<uint32_t>(decoder);
  const auto lower_bound = ReadInteger<int32_t>(decoder);
  if (size > decoder.GetRemainingBytes().size() / sizeof(int32_t)) return MakeFormatError(type);
  std::vector<Value> elements(size);
  for (Value& element : elements) {
    const auto element_size = ReadInteger<int32_t>(decoder);
    if (element_size == -1) continue;
    const std::string_view bytes = decoder.ReadBytes(static_cast<uint32_t>(element_size));
    if (decoder.HasFailed()) return MakeFormatError(type);
    ASSIGN_OR_RETURN(element, ParseBinary(element_type, bytes));
  }
  // The text format of an int2vector or an oidvector has neither bounds nor NULL.
  if (!type.is_array && (lower_bound != 0 || std::ranges::any_of(elements, &Value::IsNull)))
    return MakeFormatError(type);
  return MakeArray(std::move(elements), lower_bound);
}

void AppendRecord(const Record& record, std::string& output) {
  AppendInteger<int32_t>(record.fields.size(), output);
  for (size_t index = 0; index < record.fields.size(); ++index) {
    AppendInteger(record.types[index].GetOid(), output);
    AppendItem(record.types[index], record.fields[index], output);
  }
}

void AppendSnapshot(std::string_view text, std::string& output) {
  const SnapshotFields fields = *ParseSnapshotText(text);
  AppendInteger<int32_t>(fields.in_flight_ids.size(), output);
  AppendInteger(fields.xmin, output);
  AppendInteger(fields.xmax, output);
  for (const int64_t id : fields.in_flight_ids) AppendInteger(id, output);
}

Result<Value> ReadSnapshot(Decoder& decoder) {
  const auto id_count = ReadInteger<uint32_t>(decoder);
  const auto xmin = ReadInteger<int64_t>(decoder);
  const auto xmax = ReadInteger<int64_t>(decoder);
  std::vector<int64_t> ids;
  while (ids.size() < id_count && !decoder.HasFailed()) {
    ids.push_back(ReadInteger<int64_t>(decoder));
  }
  return ParseText(TypeId::kPgSnapshot, fmt::format("{}:{}:{}", xmin, xmax, fmt::join(ids, ",")),
                   {});
}

Result<Value> ReadDateTime(TypeId type, Decoder& decoder) {
  const int64_t value =
      type == TypeId::kDate ? ReadInteger<int32_t>(decoder) : ReadInteger<int64_t>(decoder);
  if (type == TypeId::kTime) {
    if (value < 0 || value > kMicrosecondsPerDay) {
      return MakeError(sql_state::kDatetimeFieldOverflow, "time out of range");
    }
  } else if (type == TypeId::kDate) {
    if (IsFiniteDate(value)) RETURN_IF_ERROR(MakeDate(value).GetStatus());
  } else if (IsFiniteTimestamp(value)) {
    RETURN_IF_ERROR(MakeTimestamp(value).GetStatus());
  }
  return Value::FromInteger(value);
}

Result<Value> ReadValue(Type type, Decoder& decoder) {
  using enum TypeId;
  if (GetValueKind(type) == ValueKind::kArray) return ReadArray(type, decoder);
  if (type.id == kOid || type.id == kXid || type.IsObjectReference()) {
    return Value::FromInteger(ReadInteger<uint32_t>(decoder));
  }
  const auto read_rest = [&] { return decoder.ReadBytes(decoder.GetRemainingBytes().size()); };
  switch (type.id) {
    case kBool:
      return Value::FromBool(ReadInteger<uint8_t>(decoder) != 0);
    case kInt2:
      return Value::FromInteger(ReadInteger<int16_t>(decoder));
    case kInt4:
      return Value::FromInteger(ReadInteger<int32_t>(decoder));
    case kInt8:
    case kXid8:
      return Value::FromInteger(ReadInteger<int64_t>(decoder));
    case kFloat4:
      return Value::FromFloat(std::bit_cast<float>(ReadInteger<uint32_t>(decoder)));
    case kFloat8:
      return Value::FromFloat(std::bit_cast<double>(ReadInteger<uint64_t>(decoder)));
    case kNumeric:
      return ReadNumeric(decoder);
    case kDate:
    case kTime:
    case kTimestamp:
    case kTimestampTz:
      return ReadDateTime(type.id, decoder);
    case kInterval:
      return Value::FromInterval({.microseconds = ReadInteger<int64_t>(decoder),
                                  .days = ReadInteger<int32_t>(decoder),
                                  .months = ReadInteger<int32_t>(decoder)});
    case kUuid:
      return Value::FromString(decoder.ReadBytes(type.GetSize()));
    case kBytea:
      return Value::FromString(read_rest());
    case kBit:
    case kVarbit:
    case kInet:
    case kTsvector: {
      ASSIGN_OR_RETURN(const std::string value,
                       FindStringCodec(type.id)->parse_binary(read_rest()));
      return Value::FromString(value);
    }
    case kPgSnapshot:
      return ReadSnapshot(decoder);
    case kChar:
      return Value::FromString(EncodeInternalChar(ReadInteger<uint8_t>(decoder)));
    case kJsonb:
      if (ReadInteger<char>(decoder) != kJsonbVersion) return MakeFormatError(type);
      [[fallthrough]];
    default:
      return ParseText(type.WithoutModifier(), read_rest(), {});
  }
}

}  // namespace

Result<Value> ParseBinary(Type type, std::string_view bytes) {
  Decoder decoder(bytes);
  ASSIGN_OR_RETURN(Value value, ReadValue(type, decoder));
  if (decoder.HasFailed()) {
    return MakeError(sql_state::kProtocolViolation, "insufficient data left in message");
  }
  if (!decoder.IsAtEnd()) return MakeFormatError(type);
  return ApplyModifier(type, std::move(value));
}

void AppendBinary(Type type, const Value& value, std::string& output) {
  switch (value.GetKind()) {
    case ValueKind::kBool:
      return output.push_back(static_cast<char>(value.AsBool()));
    case ValueKind::kNamedOid:
      if (type.id == TypeId::kEnum) {
        output += value.AsString();
        return;
      }
      [[fallthrough]];
    case ValueKind::kInteger: {
      const int size = type.GetSize();
      if (size == 2) return AppendInteger<int16_t>(value.AsInteger(), output);
      if (size == 4) return AppendInteger<int32_t>(value.AsInteger(), output);
      return AppendInteger(value.AsInteger(), output);
    }
    case ValueKind::kFloat:
      if (type.id == TypeId::kFloat4) {
        return AppendInteger(std::bit_cast<uint32_t>(static_cast<float>(value.AsFloat())), output);
      }
      return AppendInteger(std::bit_cast<uint64_t>(value.AsFloat()), output);
    case ValueKind::kNumeric:
      return AppendNumeric(value.AsNumeric(), output);
    case ValueKind::kInterval:
      AppendInteger(value.AsInterval().microseconds, output);
      AppendInteger(value.AsInterval().days, output);
      return AppendInteger(value.AsInterval().months, output);
    case ValueKind::kJsonb:
      output.push_back(kJsonbVersion);
      return JsonbView(value.AsString()).AppendText(output);
    case ValueKind::kArray:
      return AppendArray(GetContainerElementType(type), value.AsArray(), output);
    case ValueKind::kRecord:
      return AppendRecord(value.AsRecord(), output);
    default:
      if (const StringCodec* codec = FindStringCodec(type.id)) {
        output += codec->format_binary(value.AsString());
        return;
      }
      if (type.id == TypeId::kPgSnapshot) return AppendSnapshot(value.AsString(), output);
      if (type.id == TypeId::kChar) {
        return output.push_back(static_cast<char>(DecodeInternalChar(value.AsString())));
      }
      output += value.AsString();
  }
}

}  // namespace snapshard::sql
