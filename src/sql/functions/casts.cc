#include "sql/functions/casts.h"

#include <cmath>

#include "sql/functions/function_set.h"
#include "sql/functions/registry.h"
#include "sql/types/comparison.h"
#include "sql/types/container_text.h"
#include "sql/types/datetime.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using enum CoercionContext;

template <TypeId kType>
Result<int64_t> NarrowInteger(int64_t value) {
  return CheckIntegerRange<kType>(value);
}

template <TypeId kType>
Result<int64_t> RoundFloat(double value) {
  if (!(std::abs(value) < 0x1p64)) return MakeIntegerRangeError(kType);
  return CheckIntegerRange<kType>(static_cast<Int128>(std::rint(value)));
}

template <TypeId kType>
Result<int64_t> RoundNumeric(const Numeric& number) {
  if (!number.IsFinite()) {
    return MakeError(sql_state::kFeatureNotSupported, "cannot convert {} to {}",
                     number.IsNaN() ? "NaN" : "infinity", Type(kType).ToString());
  }
  const std::optional<int64_t> value = number.ToInteger();
  if (!value) return MakeIntegerRangeError(kType);
  return CheckIntegerRange<kType>(*value);
}

Result<double> NarrowFloat(double value) {
  return CheckFloatRange(static_cast<float>(value), std::isinf(value), value == 0);
}

Result<double> ConvertNumericToDouble(const Numeric& number) {
  return CheckFloatRange(number.ToDouble(), !number.IsFinite(), number.GetSign() == 0);
}

Result<int64_t> ConvertToOid(int64_t value, const FunctionCall& call) {
  if (call.argument_types[0].id == kInt8 && (value < 0 || value > UINT32_MAX)) {
    return MakeError(sql_state::kNumericValueOutOfRange, "OID out of range");
  }
  return static_cast<uint32_t>(value);
}

template <TypeId kType>
void AddIntegerCasts(FunctionSet& set) {
  for (const TypeId source : {kInt2, kInt4, kInt8}) {
    const int size_difference = Type(kType).GetSize() - Type(source).GetSize();
    if (size_difference > 0) set.AddRelabeling(source, kType, kImplicit);
    if (size_difference < 0) set.AddCast<NarrowInteger<kType>>(source, kType, kAssignment);
  }
  set.AddCast(kType, kFloat4, kImplicit, [](int64_t value) { return static_cast<float>(value); });
  set.AddCast(kType, kFloat8, kImplicit, [](int64_t value) { return static_cast<double>(value); });
  set.AddCast(kType, kNumeric, kImplicit, [](int64_t value) { return Numeric(value); });
  set.AddCast<ConvertToOid>(kType, kOid, kImplicit);
  set.AddCast<RoundFloat<kType>>(kFloat4, kType, kAssignment);
  set.AddCast<RoundFloat<kType>>(kFloat8, kType, kAssignment);
  set.AddCast<RoundNumeric<kType>>(kNumeric, kType, kAssignment);
}

void AddNumberCasts(FunctionSet& set) {
  AddIntegerCasts<kInt2>(set);
  AddIntegerCasts<kInt4>(set);
  AddIntegerCasts<kInt8>(set);
  set.AddRelabeling(kFloat4, kFloat8, kImplicit);
  set.AddCast<NarrowFloat>(kFloat8, kFloat4, kAssignment);
  set.AddCast(kFloat4, kNumeric, kAssignment,
              [](double value) { return Numeric::FromDouble(value, 6); });
  set.AddCast(kFloat8, kNumeric, kAssignment,
              [](double value) { return Numeric::FromDouble(value, 15); });
  set.AddCast(kNumeric, kFloat4, kImplicit,
              [](const Numeric& number) { return ParseText(kFloat4, number.ToString(), {}); });
  set.AddCast<ConvertNumericToDouble>(kNumeric, kFloat8, kImplicit);
  set.AddCast(kInt4, kBool, kExplicit, [](int64_t value) { return value != 0; });
  set.AddCast(kBool, kInt4, kExplicit, [](bool value) { return int64_t{value}; });
  for (const TypeId source :
       {kOid, kRegclass, kRegtype, kRegproc, kRegprocedure, kRegnamespace, kRegrole}) {
    const auto get_number = [](int64_t oid) { return oid; };
    if (source != kOid) set.AddCast(source, kOid, kImplicit, get_number);
    set.AddCast(source, kInt8, kAssignment, get_number);
    set.AddCast(source, kInt4, kAssignment, [](int64_t oid) { return static_cast<int32_t>(oid); });
  }
  set.AddCast(kXid8, kXid, kExplicit, [](int64_t id) { return static_cast<uint32_t>(id); });
}

Result<Value> ConvertString(const Value& value, const FunctionCall& call) {
  const std::string text = ConvertToText(call.argument_types[0], value, call.GetSettings());
  return ParseText(call.result_type.id, text, call.GetSettings());
}

void AddStringCasts(FunctionSet& set) {
  set.AddRelabeling(kText, kVarchar, kImplicit);
  set.AddRelabeling(kVarchar, kText, kImplicit);
  set.AddRelabeling(kName, kText, kImplicit);
  set.AddCast<ConvertString>(kChar, kText, kImplicit);
  for (const TypeId type : {kBpchar, kBool}) set.AddCast<ConvertString>(type, kCitext, kAssignment);
  set.AddRelabeling(kPgNodeTree, kText, kImplicit);
  for (const TypeId type : {kText, kVarchar}) {
    set.AddCast<TrimPadding>(kBpchar, type, kImplicit);
    set.AddCast<ConvertString>(type, kBpchar, kImplicit);
    set.AddCast<ConvertString>(kCitext, type, kImplicit);
  }
  for (const TypeId type : {kText, kVarchar, kBpchar}) {
    set.AddCast<ConvertString>(type, kName, kImplicit);
    set.AddCast<ConvertString>(type, kChar, kAssignment);
    set.AddCast<ConvertString>(kBool, type, kAssignment);
  }
}

std::optional<int64_t> GetTimeOfDay(int64_t timestamp) {
  if (!IsFiniteTimestamp(timestamp)) return std::nullopt;
  return GetModulo(timestamp, kMicrosecondsPerDay);
}

template <auto kConvert>
Result<Value> ConvertInSessionZone(int64_t timestamp, const SessionSettings& settings) {
  ASSIGN_OR_RETURN(const int64_t local_time, ConvertToLocalTime(timestamp, settings.time_zone));
  return ToValue(kConvert(local_time));
}

void AddDateTimeCasts(FunctionSet& set) {
  set.AddCast<ConvertDateToTimestamp>(kDate, kTimestamp, kImplicit);
  set.AddCast(kDate, kTimestampTz, kImplicit,
              [](int64_t date, const SessionSettings& settings) -> Result<int64_t> {
                ASSIGN_OR_RETURN(const int64_t local_time, ConvertDateToTimestamp(date));
                return ConvertFromLocalTime(local_time, settings.time_zone);
              });
  set.AddCast(kTimestamp, kTimestampTz, kImplicit,
              [](int64_t local_time, const SessionSettings& settings) {
                return ConvertFromLocalTime(local_time, settings.time_zone);
              });
  set.AddCast<ConvertTimestampToDate>(kTimestamp, kDate, kAssignment);
  set.AddCast<GetTimeOfDay>(kTimestamp, kTime, kAssignment);
  set.AddCast<ConvertInSessionZone<std::identity{}>>(kTimestampTz, kTimestamp, kAssignment);
  set.AddCast<ConvertInSessionZone<ConvertTimestampToDate>>(kTimestampTz, kDate, kAssignment);
  set.AddCast<ConvertInSessionZone<GetTimeOfDay>>(kTimestampTz, kTime, kAssignment);
  set.AddCast(kTime, kInterval, kImplicit, [](int64_t time) { return Interval{time}; });
  set.AddCast(kInterval, kTime, kAssignment, [](Interval interval) {
    return GetModulo(interval.microseconds, kMicrosecondsPerDay);
  });
}

Result<Value> CastValue(const Value& value, Type source, Type target,
                        const std::optional<Cast>& cast, const EvaluationContext& context) {
  if (value.IsNull() || cast->function == nullptr) return value;
  return std::get<ScalarFunction>(cast->function->implementation)(
      {{&value, 1}, {&source, 1}, target, context});
}

Result<Value> ConvertJsonbScalar(JsonbView json, const FunctionCall& call) {
  const JsonKind kind = json.GetKind();
  const Type target = call.result_type;
  if (target.id == kBool ? kind != JsonKind::kTrue && kind != JsonKind::kFalse
                         : kind != JsonKind::kNumber) {
    return MakeError(sql_state::kInvalidParameterValue, "cannot cast jsonb {} to type {}",
                     GetJsonKindName(kind), target.ToString());
  }
  if (target.id == kBool) return Value::FromBool(kind == JsonKind::kTrue);
  return CastValue(Value::FromNumeric(json.GetNumber()), kNumeric, target,
                   FindCast(kNumeric, target), call.context);
}

Result<Value> CastUnambiguousText(const FunctionCall& call) {
  const auto parse = [&](const SessionSettings& settings) {
    return ParseText(call.result_type.WithoutModifier(), call[0].AsString(), settings);
  };
  ASSIGN_OR_RETURN(Value value, parse({}));
  for (const DateOrder order : {DateOrder::kDayFirst, DateOrder::kYearFirst}) {
    const Result<Value> other = parse({.time_zone = TimeZone::FromOffset(3600),
                                       .transaction_timestamp = 10 * kMicrosecondsPerDay,
                                       .date_order = order});
    if (other.IsOk() && CompareValues(*other, value) == 0) continue;
    return Error{
        .code = sql_state::kInvalidDatetimeFormat,
        .message = fmt::format(
            R"(an index cannot convert "{}" to type {}, because the result depends on settings or the time)",
            call[0].AsString(), call.result_type.ToString()),
        .hint = "Use the format of ISO 8601, with an offset for a timestamp with time zone."};
  }
  return value;
}

}  // namespace

Error MakeIntegerRangeError(TypeId type) {
  return MakeError(sql_state::kNumericValueOutOfRange, "{} out of range", Type(type).ToString());
}

Result<double> CheckFloatRange(double result, bool may_be_infinite, bool may_be_zero) {
  if ((std::isinf(result) && !may_be_infinite) || (result == 0 && !may_be_zero)) [[unlikely]] {
    return MakeError(sql_state::kNumericValueOutOfRange, "value out of range: {}",
                     result == 0 ? "underflow" : "overflow");
  }
  return result;
}

std::string ConvertToText(Type type, const Value& value, const SessionSettings& settings) {
  if (type.Is(kBool)) return value.AsBool() ? "true" : "false";
  if (type.Is(kBpchar)) return std::string(TrimPadding(value.AsString()));
  return FormatValue(type, value, settings);
}

Result<Value> CastThroughText(const FunctionCall& call) {
  return ParseText(call.result_type.WithoutModifier(),
                   FormatValue(call.argument_types[0], call[0], call.GetSettings()),
                   call.GetSettings());
}

Result<Value> CastArrayElements(const FunctionCall& call) {
  const Type source = GetContainerElementType(call.argument_types[0]);
  const Type target = call.result_type.GetElementType().WithoutModifier();
  const std::optional<Cast> cast = FindCast(source, target);
  Array array = call[0].AsArray();
  for (Value& element : array.elements) {
    ASSIGN_OR_RETURN(element, CastValue(element, source, target, cast, call.context));
  }
  return Value::FromArray(std::move(array.elements), array.lower_bound);
}

void AddCasts(FunctionSet& set) {
  for (const TypeId type : {TypeId::kText, TypeId::kVarchar}) {
    // Unlike the output, the cast always has the prefix length.
    set.AddCast(TypeId::kInet, type, CoercionContext::kAssignment, [](const Value& address) {
      std::string text = FormatValue(TypeId::kInet, address);
      if (text.find('/') != std::string::npos) return text;
      return text + (text.find(':') == std::string::npos ? "/32" : "/128");
    });
  }
  AddNumberCasts(set);
  AddStringCasts(set);
  AddDateTimeCasts(set);
  set.AddDefinition(kUnambiguousCastFunctionName, {kAny}, kAny, CastUnambiguousText);
  set.AddCast<CastThroughText>(kJson, kJsonb, kAssignment);
  set.AddCast<CastThroughText>(kJsonb, kJson, kAssignment);
  for (const TypeId target : {kBool, kInt2, kInt4, kInt8, kFloat4, kFloat8, kNumeric}) {
    set.AddCast<ConvertJsonbScalar>(kJsonb, target, kExplicit);
  }
}

}  // namespace snapshard::sql
