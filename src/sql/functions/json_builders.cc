// Conversions of SQL values to json. A jsonb result is the parsed json result.

#include "sql/functions/function_set.h"
#include "sql/functions/json_functions.h"
#include "sql/types/container_text.h"
#include "sql/types/datetime.h"

namespace snapshard::sql {
namespace {

using enum TypeId;

std::string FormatScalar(Type type, const Value& value, const SessionSettings& settings) {
  if (type.id == kBool) return value.AsBool() ? "true" : "false";
  if (type.GetCategory() != TypeCategory::kDateTime) return FormatValue(type, value, settings);
  std::string text;
  AppendDateTime(type.id, value.AsInteger(), settings.time_zone, DateTimeStyle::kJson, text);
  return text;
}

void AppendJson(Type type, const Value& value, const SessionSettings& settings,
                std::string& output) {
  if (value.IsNull()) {
    output += "null";
  } else if (value.GetKind() == ValueKind::kArray) {
    output.push_back('[');
    for (const Value& element : value.AsArray().elements) {
      if (&element != value.AsArray().elements.data()) output.push_back(',');
      AppendJson(GetContainerElementType(type), element, settings, output);
    }
    output.push_back(']');
  } else if (value.GetKind() == ValueKind::kRecord) {
    const Record& record = value.AsRecord();
    output.push_back('{');
    for (size_t index = 0; index < record.fields.size(); ++index) {
      if (index > 0) output.push_back(',');
      AppendJsonString(record.names.empty() ? fmt::format("f{}", index + 1) : record.names[index],
                       output);
      AppendJson(record.types[index], record.fields[index], settings, output.append(":"));
    }
    output.push_back('}');
  } else {
    const std::string text = FormatScalar(type, value, settings);
    const bool is_number = type.GetCategory() == TypeCategory::kNumeric && type.id != kOid &&
                           !type.IsObjectReference() && IsDigit(text.back());
    if (is_number || type.id == kBool || type.id == kJson || type.id == kJsonb) {
      output += text;
    } else {
      AppendJsonString(text, output);
    }
  }
}

Status AppendKey(Type type, const Value& key, const FunctionCall& call, std::string& output) {
  if (key.IsNull()) {
    return MakeError(sql_state::kInvalidParameterValue, "object key must not be null");
  }
  if (type.is_array || type.id == kRecord || type.id == kJson || type.id == kJsonb) {
    return MakeError(sql_state::kInvalidParameterValue,
                     "key value must be scalar, not array, composite, or json");
  }
  AppendJsonString(FormatScalar(type, key, call.GetSettings()), output);
  output += " : ";
  return {};
}

Result<Value> ConvertToJson(const FunctionCall& call) { return BuildJson(call, {}); }

Result<Value> BuildArray(const FunctionCall& call) { return BuildJson(call, {"[", ", ", "]"}); }

Result<Value> BuildObject(const FunctionCall& call) {
  if (call.arguments.size() % 2 != 0) {
    return MakeError(sql_state::kInvalidParameterValue,
                     "argument list must have even number of elements");
  }
  return BuildJson(call, {"{", ", ", "}", /*is_object=*/true});
}

template <auto kBuild>
void AddVariadicBuilder(FunctionSet& set, const std::string& name, TypeId result) {
  set.Add<kBuild>(name, {}, result);
  set.Add<kBuild>(name, {kAny}, result).MarkVariadic().AcceptNulls().MarkStable();
}

}  // namespace

Result<Value> BuildJson(const FunctionCall& call, const JsonLayout& layout) {
  std::string text(layout.opening);
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    const Type type = call.argument_types[index % call.argument_types.size()];
    const bool is_key = layout.is_object && index % 2 == 0;
    if (index > 0 && is_key == layout.is_object) text += layout.separator;
    if (is_key) {
      RETURN_IF_ERROR(AppendKey(type, call[index], call, text));
    } else {
      AppendJson(type, call[index], call.GetSettings(), text);
    }
    if (text.size() > Value::kMaxStringSize) return MakeStringSizeError();
  }
  // Parsing also enforces the limit on nesting.
  return ParseText(call.result_type, text.append(layout.closing), {});
}

void AddJsonBuilders(FunctionSet& set) {
  for (const TypeId type : {kJson, kJsonb}) {
    const std::string name = Type(type).ToString();
    set.Add<ConvertToJson>("to_" + name, {kAnyElement}, type).MarkStable();
    AddVariadicBuilder<BuildArray>(set, name + "_build_array", type);
    AddVariadicBuilder<BuildObject>(set, name + "_build_object", type);
  }
  set.Add<ConvertToJson>("row_to_json", {kRecord}, kJson).MarkStable();
  set.Add<ConvertToJson>("array_to_json", {Type::ArrayOf(kAnyElement)}, kJson).MarkStable();
}

}  // namespace snapshard::sql
