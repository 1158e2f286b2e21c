#include "sql/functions/user_type_functions.h"

#include "sql/functions/function_set.h"
#include "sql/types/enum_type.h"

namespace snapshard::sql {
namespace {

template <bool kIsFirst>
Result<Value> GetBoundaryLabel(const FunctionCall& call) {
  const EnumType& type = *call.result_type.enum_type;
  if (!type.labels.empty()) return (kIsFirst ? type.labels.front() : type.labels.back()).ToValue();
  return MakeError(sql_state::kObjectNotInPrerequisiteState, "enum {} contains no values",
                   type.sql_name);
}

Result<Value> ListLabels(const FunctionCall& call) {
  const auto get_bound = [&](size_t index, int64_t default_rank) {
    return call.arguments.size() == 1 || call[index].IsNull() ? default_rank
                                                              : call[index].AsInteger();
  };
  std::vector<Value> values;
  for (const EnumLabel& label : call.result_type.enum_type->labels) {
    if (label.rank >= get_bound(0, 0) && label.rank <= get_bound(1, UINT32_MAX))
      values.push_back(label.ToValue());
  }
  return Value::FromArray(std::move(values));
}

Result<Value> UpdateLabels(const FunctionCall& call) {
  return call.result_type.id == TypeId::kEnum ? UpdateEnumLabels(call.result_type, call[0])
                                              : call[0];
}

Result<Value> GetFirstArgument(const FunctionCall& call) { return call[0]; }

Result<Value> CheckDomain(const FunctionCall& call) {
  if (call[1].IsNull() || call[1].AsBool() || call[2].IsNull()) return call[0];
  if (call[3].IsNull()) {
    return MakeError(sql_state::kNotNullViolation, "domain {} does not allow null values",
                     call[2].AsString());
  }
  Error error =
      MakeError(sql_state::kCheckViolation, R"(value for domain {} violates check constraint "{}")",
                call[2].AsString(), call[3].AsString());
  error.constraint_name = call[3].AsString();
  return error;
}

}  // namespace

void AddUserTypeFunctions(FunctionSet& set) {
  using enum TypeId;
  set.Add(kInlinedRoutineFunctionName, {kAny, kAnyElement}, kAnyElement,
          [](const Value& /*routine*/, const Value& body) { return body; })
      .AcceptNulls()
      .MarkVariadic();
  set.Add(kEnforcePolicyFunctionName, {kBool, kText}, kBool,
          [](const Value& is_accepted, std::string_view table_name) -> Result<bool> {
            if (is_accepted.IsTrue()) return true;
            return MakeError(sql_state::kInsufficientPrivilege,
                             R"(new row violates row-level security policy for table "{}")",
                             table_name);
          })
      .AcceptNulls()
      .MarkVolatile();
  set.AddDefinition("enum_first", {kAnyEnum}, kAnyEnum, GetBoundaryLabel<true>)
      .AcceptNulls()
      .MarkStable();
  set.AddDefinition("enum_last", {kAnyEnum}, kAnyEnum, GetBoundaryLabel<false>)
      .AcceptNulls()
      .MarkStable();
  set.AddDefinition("enum_range", {kAnyEnum, kAnyEnum}, Type::ArrayOf(kAnyElement), ListLabels,
                    /*optional_count=*/1)
      .AcceptNulls()
      .MarkStable();
  set.AddDefinition(kUpdateLabelsFunctionName, {kAnyElement}, kAnyElement, UpdateLabels);
  set.AddDefinition(kDomainCastFunctionName, {kAnyElement, kRegtype}, kAnyElement,
                    GetFirstArgument);
  set.AddDefinition(kCheckDomainFunctionName, {kAnyElement, kBool, kText, kText}, kAnyElement,
                    CheckDomain)
      .AcceptNulls();
}

}  // namespace snapshard::sql
