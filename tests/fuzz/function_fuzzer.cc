// Every built-in function, operator, cast and aggregate: any arguments give a valid value or an
// error.

#include "fuzz/sample_values.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/resolver.h"
#include "sql/functions/function_set.h"

namespace snapshard::sql {
namespace {

constexpr int kMaxGeneratedRowCount = 8;

ExpressionPtr ConsumeConstant(FuzzedDataProvider& input, Type type) {
  Result<Value> value = ParseText(type, ConsumeText(input, type), {});
  return MakeConstant(value.IsOk() ? *std::move(value) : Value(), type);
}

void CheckResult(Type type, const Result<Value>& result) {
  CHECK(!result.GetStatus().HasCode(sql_state::kInternalError));
  if (result.IsOk()) CheckValue(type, *result);
}

void RunGenerator(const BoundFunction& function, RowView arguments,
                  const EvaluationContext& context) {
  const auto generator = function.CreateGenerator(arguments, context);
  const std::vector<OutputColumn> columns = function.GetOutputColumns();
  Row row(columns.size());
  for (int count = 0; generator.IsOk() && count < kMaxGeneratedRowCount; ++count) {
    const Result<bool> has_row = (*generator)->GenerateRow(row);
    if (!has_row.IsOk() || !*has_row) return;
    for (size_t index = 0; index < row.size(); ++index) CheckValue(columns[index].type, row[index]);
  }
}

void RunAggregate(const BoundFunction& function, RowView arguments,
                  const EvaluationContext& context) {
  const auto partial = function.CreateAccumulator(context);
  const auto total = function.CreateAccumulator(context);
  if (partial->Add(arguments).IsOk() && total->Add(arguments).IsOk() &&
      total->Merge(*Decode<Value>(Encode(partial->GetPartialState()))).IsOk()) {
    CheckResult(function.result_type, total->GetResult());
  }
}

void RunFunction(FuzzedDataProvider& input, const EvaluationContext& context) {
  static const FunctionSet builtins = CreateBuiltinFunctions();
  const FunctionDefinition& definition =
      builtins.GetFunctions()[input.ConsumeIntegralInRange<size_t>(
          0, builtins.GetFunctions().size() - 1)];
  std::vector<Type> types = definition.argument_types;
  if (definition.is_variadic)
    types.resize(types.size() + input.ConsumeIntegralInRange(0, 3), types.back());
  const TypeId element_type = ConsumeType(input).id;
  std::vector<ExpressionPtr> arguments;
  for (Type type : types) {
    if (type.GetCategory() == TypeCategory::kPseudo) type.id = element_type;
    arguments.push_back(ConsumeConstant(input, type));
  }
  const Result<ResolvedCall> call =
      ExpressionResolver().ResolveFunction(definition.name, arguments);
  if (!call.IsOk() || call->function.definition->IsWindow()) return;
  Row values;
  for (const ExpressionPtr& argument : call->arguments)
    values.push_back(*Evaluate(*argument, {}, context));
  if (call->function.definition->IsSetReturning())
    return RunGenerator(call->function, values, context);
  if (call->function.definition->IsAggregate())
    return RunAggregate(call->function, values, context);
  const ExpressionPtr expression = MakeCall(call->function, call->arguments);
  CheckResult(expression->type, Evaluate(*expression, {}, context));
}

void RunCast(FuzzedDataProvider& input, const EvaluationContext& context) {
  const ExpressionPtr operand = ConsumeConstant(input, ConsumeType(input));
  const Result<ExpressionPtr> cast =
      ExpressionResolver().Coerce(operand, ConsumeType(input), CoercionContext::kExplicit);
  if (cast.IsOk()) CheckResult((*cast)->type, Evaluate(**cast, {}, context));
}

}  // namespace
}  // namespace snapshard::sql

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace snapshard::sql;
  FuzzedDataProvider input(data, size);
  const EvaluationContext context{.settings = {.time_zone = *TimeZone::Load("Europe/Warsaw")}};
  (input.ConsumeIntegralInRange(0, 7) == 0 ? RunCast : RunFunction)(input, context);
  return 0;
}
