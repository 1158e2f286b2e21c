#include "sql/catalog/routine_calls.h"

#include "sql/catalog/catalog_functions.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/function_set.h"
#include "sql/functions/registry.h"
#include "sql/functions/user_type_functions.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

constexpr std::string_view kSetScanName = "(routine set)";
constexpr std::string_view kValueScanName = "(routine value)";

Task<Result<Value>> CallRoutine(const FunctionCall& call) {
  if (auto* host = dynamic_cast<RoutineHost*>(call.context.host))
    co_return co_await host->CallRoutine(call);
  co_return MakeError(sql_state::kFeatureNotSupported,
                      "a user-defined function cannot run in this context");
}

int64_t GetTriggerDepth(const FunctionCall& call) {
  auto* host = dynamic_cast<RoutineHost*>(call.context.host);
  return host == nullptr ? 0 : host->GetTriggerDepth();
}

Result<std::unique_ptr<RowGenerator>> ScanSet(const FunctionCall& call) {
  return MakeListGenerator(call[0].AsArray().elements);
}

Result<std::unique_ptr<RowGenerator>> ScanValue(const FunctionCall& call) {
  return MakeListGenerator({call[0]});
}

}  // namespace

ExpressionPtr MakeRoutineCall(const RoutineDefinition& routine, const DataType& result,
                              std::vector<ExpressionPtr> inputs) {
  inputs.insert(inputs.begin(),
                {MakeConstant(Value::FromNamedOid(routine.id, QuoteIdentifier(routine.name)),
                              TypeId::kRegproc),
                 MakeConstant(result.MakeNullRow(), TypeId::kRecord)});
  // An immutable routine counts as stable, because it can be replaced.
  const std::string_view name = routine.volatility == Volatility::kVolatile
                                    ? kVolatileRoutineFunctionName
                                    : kStableRoutineFunctionName;
  BoundFunction function{
      .definition = FindOverloads(name).front(),
      .result_type = routine.returns_set ? Type(TypeId::kInternal) : result.type};
  for (const ExpressionPtr& input : inputs) function.argument_types.push_back(input->type);
  return MakeCall(std::move(function), std::move(inputs));
}

ExpressionPtr MakeInlinedCall(const RoutineDefinition& routine, const ExpressionPtr& body,
                              std::vector<ExpressionPtr> inputs) {
  Expression call = *MakeRoutineCall(routine, {body->type.WithoutModifier()}, std::move(inputs));
  call.function.definition = FindOverloads(kInlinedRoutineFunctionName).front();
  call.function.argument_types[1] = body->type;
  call.arguments[1] = body;
  return MakeCall(std::move(call.function), std::move(call.arguments));
}

ExpressionPtr RemoveInlinedBodies(const ExpressionPtr& expression) {
  return RewriteExpression(expression, [](const ExpressionPtr& node) -> ExpressionPtr {
    if (!IsInlinedCall(*node)) return nullptr;
    std::vector<ExpressionPtr> arguments = node->arguments;
    arguments[1] = MakeConstant({}, node->type);
    for (ExpressionPtr& argument : arguments) argument = RemoveInlinedBodies(argument);
    return ReplaceArguments(node, std::move(arguments));
  });
}

BoundFunction MakeResultScan(const RoutineDefinition& routine, Type result_type) {
  if (routine.returns_set) return MakeSetScan(result_type);
  return {FindOverloads(kValueScanName).front(), {TypeId::kInternal}, result_type};
}

BoundFunction MakeSetScan(Type element_type) {
  return {FindOverloads(kSetScanName).front(), {TypeId::kInternal}, element_type};
}

bool IsResultScan(const FunctionDefinition& function) {
  return function.name == kSetScanName || function.name == kValueScanName;
}

std::vector<ObjectId> ListCalledRoutines(const ExpressionPtr& expression) {
  std::vector<ObjectId> ids;
  if (expression == nullptr || !expression->Has(Expression::kAsync)) return ids;
  VisitExpression(*expression, [&](const Expression& node) {
    if (IsRoutineCall(node))
      ids.push_back(static_cast<ObjectId>(node.arguments[0]->value.AsInteger()));
  });
  return ids;
}

bool CallsVolatileRoutine(const ExpressionPtr& expression) {
  if (expression == nullptr || !expression->Has(Expression::kAsync)) return false;
  bool has_call = false;
  VisitExpression(*expression, [&](const Expression& node) {
    has_call |=
        IsRoutineCall(node) && node.function.definition->name == kVolatileRoutineFunctionName;
  });
  return has_call;
}

bool UsesSessionOnlyForRoutines(const Expression& expression) {
  bool has_other_use = false;
  VisitExpression(expression, [&](const Expression& node) {
    const FunctionDefinition* function = node.function.definition;
    has_other_use |= function != nullptr && function->is_coordinator_only && !IsRoutineCall(node) &&
                     function->name != kRecordFieldFunction;
  });
  return !has_other_use;
}

ExpressionPtr GetCurrentDefault(const Catalog& catalog, const RoutineParameter& parameter) {
  return ReplaceEnumTypes(parameter.default_value,
                          [&](Type type) { return GetCurrentType(catalog, type); });
}

void RegisterRoutineCalls() {
  using enum TypeId;
  std::vector<FunctionDefinition> functions = {
      {std::string(kVolatileRoutineFunctionName), {kAny}, kAny, CallRoutine, Volatility::kVolatile},
      {std::string(kStableRoutineFunctionName), {kAny}, kAny, CallRoutine, Volatility::kStable},
      {std::string(kSetScanName), {kInternal}, kAny, ScanSet},
      {std::string(kValueScanName), {kInternal}, kAny, ScanValue}};
  for (FunctionDefinition& function : functions) {
    function.is_strict = false;
    function.is_variadic = !function.IsSetReturning();
  }
  functions.push_back(
      {"pg_trigger_depth", {}, kInt4, CallScalar<GetTriggerDepth>, Volatility::kStable});
  RegisterFunctions(std::move(functions));
}

}  // namespace snapshard::sql
