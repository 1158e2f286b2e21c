#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <charconv>
#include <cmath>

#include "sql/types/container_text.h"
#include "sql/types/datetime.h"
#include "sql/types/enum_type.h"
#include "sql/types/json_parser.h"
#include "sql/types/string_codecs.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace snapshard::sql {
namespace {

constexpr size_t kUuidSize = 16;

Error MakeRangeError(Type type, std::string_view text) {
  return MakeError(sql_state::kNumericValueOutOfRange, "value \"{}\" is out of range for type {}",
                   text, type.ToString());
}

template <typename Number>
Result<Number> ParseNumber(Type type, std::string_view text) {
  std::string_view trimmed = TrimWhitespace(text);
  if (!trimmed.starts_with("+-")) ConsumeByte(trimmed, '+');
  Number number = 0;
  const auto [end, error] = std::from_chars(trimmed.begin(), trimmed.end(), number);
  if (error == std::errc::result_out_of_range) return MakeRangeError(type, text);
  if (error != std::errc() || end != trimmed.end()) return MakeSyntaxError(type.ToString(), text);
  return number;
}

template <typename Number>
Result<Value> ParseNumberValue(Type type, std::string_view text) {
  ASSIGN_OR_RETURN(const Number number, ParseNumber<Number>(type, text));
  if constexpr (std::is_integral_v<Number>) {
    return Value::FromInteger(number);
  } else {
    return Value::FromFloat(number);
  }
}

// The common case of int4 and int8: digits alone, and too few to overflow.
std::optional<int64_t> ParsePlainInteger(Type type, std::string_view text) {
  const size_t max_size = type.Is(TypeId::kInt8) ? 18 : type.Is(TypeId::kInt4) ? 9 : 0;
  if (text.empty() || text.size() > max_size) return std::nullopt;
  int64_t number = 0;
  for (const char byte : text) {
    if (!IsDigit(byte)) return std::nullopt;
    number = number * 10 + (byte - '0');
  }
  return number;
}

// A negative OID wraps around.
Result<Value> ParseOid(Type type, std::string_view text) {
  ASSIGN_OR_RETURN(const int64_t number, ParseNumber<int64_t>(type, text));
  if (number < INT32_MIN || number > UINT32_MAX) return MakeRangeError(type, text);
  return Value::FromInteger(static_cast<uint32_t>(number));
}

Result<Value> ParseBool(std::string_view text) {
  const std::string word = absl::AsciiStrToLower(std::string(TrimWhitespace(text)));
  const auto abbreviates = [&](std::string_view name) { return name.starts_with(word); };
  if (!word.empty() && word != "o") {
    if (std::ranges::any_of(std::array{"true", "yes", "on", "1"}, abbreviates)) {
      return Value::FromBool(true);
    }
    if (std::ranges::any_of(std::array{"false", "no", "off", "0"}, abbreviates)) {
      return Value::FromBool(false);
    }
  }
  return MakeSyntaxError("boolean", text);
}

Result<Value> ParseBytea(std::string_view text) {
  ASSIGN_OR_RETURN(const std::string bytes,
                   text.starts_with("\\x") ? DecodeHex(text.substr(2)) : DecodeEscapes(text));
  return Value::FromString(bytes);
}

// Accepts braces, and a hyphen after any group of four digits.
Result<Value> ParseUuid(std::string_view text) {
  std::string_view rest = text;
  const bool has_braces = ConsumeByte(rest, '{');
  char bytes[kUuidSize];
  for (size_t index = 0; index < kUuidSize; ++index) {
    if (index > 0 && index % 2 == 0) ConsumeByte(rest, '-');
    if (rest.size() < 2) return MakeSyntaxError("uuid", text);
    const int high = ParseHexDigit(rest[0]);
    const int low = ParseHexDigit(rest[1]);
    if ((high | low) < 0) return MakeSyntaxError("uuid", text);
    bytes[index] = static_cast<char>(high * 16 + low);
    rest.remove_prefix(2);
  }
  if (rest != (has_braces ? "}" : "")) return MakeSyntaxError("uuid", text);
  return Value::FromString({bytes, kUuidSize});
}

void AppendUuid(std::string_view bytes, std::string& output) {
  for (const size_t group_size : {4, 2, 2, 2, 6}) {
    AppendHex(bytes.substr(0, group_size), output);
    bytes.remove_prefix(std::min(group_size, bytes.size()));
    if (!bytes.empty()) output.push_back('-');
  }
}

template <typename Float>
void AppendFloat(Float number, std::string& output) {
  if (!std::isfinite(number)) {
    output += std::isnan(number) ? "NaN" : number < 0 ? "-Infinity" : "Infinity";
    return;
  }
  const Float magnitude = std::abs(number);
  const auto limit = static_cast<Float>(GetPowerOfTen(std::numeric_limits<Float>::digits10));
  const bool is_fixed =
      magnitude == 0 || (magnitude >= static_cast<Float>(1e-4) && magnitude < limit);
  char buffer[32];
  const auto format = is_fixed ? std::chars_format::fixed : std::chars_format::scientific;
  output.append(buffer, std::to_chars(buffer, std::end(buffer), number, format).ptr);
}

// Requires: `text` is valid UTF-8.
Result<Value> ParseScalar(Type type, std::string_view text, const SessionSettings& settings) {
  using enum TypeId;
  switch (type.id) {
    case kBool:
      return ParseBool(text);
    case kInt2:
      return ParseNumberValue<int16_t>(type, text);
    case kInt4:
      return ParseNumberValue<int32_t>(type, text);
    case kInt8:
    case kXid8:
      return ParseNumberValue<int64_t>(type, text);
    case kFloat4:
      return ParseNumberValue<float>(type, text);
    case kFloat8:
      return ParseNumberValue<double>(type, text);
    case kNumeric: {
      ASSIGN_OR_RETURN(Numeric number, Numeric::Parse(text));
      return Value::FromNumeric(std::move(number));
    }
    case kBytea:
      return ParseBytea(text);
    case kEnum:
      return type.enum_type->ParseLabel(text);
    case kUuid:
      return ParseUuid(text);
    case kChar:
      return Value::FromString(EncodeInternalChar(ParseInternalChar(text)));
    case kName:
      return Value::FromString(TruncateUtf8(text, kMaxNameSize));
    case kDate:
    case kTime:
    case kTimestamp:
    case kTimestampTz: {
      ASSIGN_OR_RETURN(const int64_t value, ParseDateTime(type.id, text, settings));
      return Value::FromInteger(value);
    }
    case kInterval: {
      ASSIGN_OR_RETURN(const Interval interval,
                       ParseInterval(text, type.modifier, settings.is_strict));
      return Value::FromInterval(interval);
    }
    case kJson:
      RETURN_IF_ERROR(ValidateJson(text));
      return Value::FromString(text);
    case kJsonb: {
      ASSIGN_OR_RETURN(const Jsonb json, ParseJsonb(text));
      return Value::FromString(json.bytes, ValueKind::kJsonb);
    }
    case kBit:
    case kVarbit:
    case kInet:
    case kTsvector: {
      ASSIGN_OR_RETURN(const std::string value, FindStringCodec(type.id)->parse_text(text));
      return Value::FromString(value);
    }
    case kPgSnapshot: {
      ASSIGN_OR_RETURN(const SnapshotFields fields, ParseSnapshotText(text));
      return Value::FromString(
          fmt::format("{}:{}:{}", fields.xmin, fields.xmax, fmt::join(fields.in_flight_ids, ",")));
    }
    case kVoid:
      return Value::FromString("");
    case kRecord:
    case kInternal:
      return MakeError(sql_state::kFeatureNotSupported,
                       "input of anonymous composite types is not implemented");
    default:
      if (type.id == kOid || type.id == kXid || type.IsObjectReference()) {
        return ParseOid(type, text);
      }
      return Value::FromString(text, GetValueKind(type));
  }
}

}  // namespace

Result<Value> ParseText(Type type, std::string_view text, const SessionSettings& settings) {
  if (const auto number = ParsePlainInteger(type, text)) return Value::FromInteger(*number);
  RETURN_IF_ERROR(ValidateUtf8(text));
  if (GetValueKind(type) == ValueKind::kArray) return ParseArrayText(type, text, settings);
  if (type.modifier == Type::kNoModifier) return ParseScalar(type, text, settings);
  ASSIGN_OR_RETURN(Value value, ParseScalar(type, text, settings));
  return ApplyModifier(type, std::move(value));
}

Result<SnapshotFields> ParseSnapshotText(std::string_view text) {
  std::string_view rest = text;
  const auto parse_id = [&](int64_t& id) {
    const std::string_view digits = ConsumeWhile(rest, IsDigit);
    return std::from_chars(digits.begin(), digits.end(), id).ec == std::errc();
  };
  SnapshotFields fields;
  bool is_valid = parse_id(fields.xmin) && ConsumeByte(rest, ':') && parse_id(fields.xmax) &&
                  ConsumeByte(rest, ':') && fields.xmin > 0 && fields.xmin <= fields.xmax;
  for (int64_t minimum = fields.xmin; is_valid && !rest.empty();) {
    int64_t& id = fields.in_flight_ids.emplace_back();
    is_valid = parse_id(id) && id >= minimum && id < fields.xmax &&
               (rest.empty() || ConsumeByte(rest, ','));
    minimum = id;
  }
  if (!is_valid) return MakeSyntaxError("pg_snapshot", text);
  return fields;
}

void AppendText(Type type, const Value& value, const SessionSettings& settings,
                std::string& output) {
  switch (value.GetKind()) {
    case ValueKind::kBool:
      return output.push_back(value.AsBool() ? 't' : 'f');
    case ValueKind::kNamedOid:
      if (type.IsObjectReference() || type.id == TypeId::kEnum) break;
      [[fallthrough]];
    case ValueKind::kInteger: {
      if (type.id >= TypeId::kDate && type.id <= TypeId::kTimestampTz) {
        return AppendDateTime(type.id, value.AsInteger(), settings.time_zone, DateTimeStyle::kSql,
                              output);
      }
      const fmt::format_int digits(value.AsInteger());
      output.append(digits.data(), digits.size());
      return;
    }
    case ValueKind::kFloat:
      if (type.id == TypeId::kFloat8) return AppendFloat(value.AsFloat(), output);
      return AppendFloat(static_cast<float>(value.AsFloat()), output);
    case ValueKind::kNumeric:
      return value.AsNumeric().AppendText(output);
    case ValueKind::kInterval:
      if (settings.interval_style == IntervalStyle::kIso8601)
        return AppendIso8601Interval(value.AsInterval(), output);
      return AppendInterval(value.AsInterval(), output);
    case ValueKind::kJsonb:
      return JsonbView(value.AsString()).AppendText(output);
    case ValueKind::kArray:
      return AppendArrayText(type, value.AsArray(), settings, output);
    case ValueKind::kRecord:
      return AppendRecordText(value.AsRecord(), settings, output);
    default:
      if (const StringCodec* codec = FindStringCodec(type.id)) {
        output += codec->format_text(value.AsString());
        return;
      }
      if (type.id == TypeId::kUuid) return AppendUuid(value.AsString(), output);
      if (type.id == TypeId::kChar) {
        output += FormatInternalChar(DecodeInternalChar(value.AsString()));
        return;
      }
      if (type.id == TypeId::kBytea) return AppendHex(value.AsString(), output.append("\\x"));
  }
  output += value.AsString();
}

std::string FormatValue(Type type, const Value& value, const SessionSettings& settings) {
  if (value.IsNull()) return "null";
  std::string text;
  AppendText(type, value, settings, text);
  return text;
}

}  // namespace snapshard::sql
