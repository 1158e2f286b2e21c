// What SQL cannot observe directly. tests/sql compares the results of functions with PostgreSQL's.

#include <gtest/gtest.h>

#include "sql/expression/evaluator.h"
#include "sql/expression/resolver.h"
#include "sql/functions/registry.h"

namespace snapshard::sql {
namespace {

using enum TypeId;

struct CounterHost final : FunctionHost {
  int64_t call_count = 0;
};

Task<Result<Value>> AdvanceCounter(const FunctionCall& call) {
  co_return Value::FromInteger(++call.GetHost<CounterHost>().call_count);
}

ExpressionPtr MakeInteger(int64_t value) { return MakeConstant(Value::FromInteger(value), kInt4); }
ExpressionPtr MakeLiteral(std::string_view text) {
  return MakeConstant(Value::FromString(text), kUnknown);
}

ExpressionPtr Apply(ExpressionPtr left, std::string_view name, ExpressionPtr right) {
  return *ExpressionResolver().ResolveOperator(name, std::move(left), std::move(right));
}

ExpressionPtr Call(std::string_view name) {
  RegisterFunctions({{.name = "advance",
                      .result_type = kInt4,
                      .implementation = AdvanceCounter,
                      .volatility = Volatility::kVolatile}});
  return MakeCall(ExpressionResolver().ResolveFunction(name, {})->function, {});
}

std::string Format(const ExpressionPtr& expression) {
  return FormatExpression(*expression, [](uint32_t index) { return fmt::format("c{}", index); });
}

TEST(ExpressionTest, AwaitsOnlyTheCallsThatAreReached) {
  ExpressionResolver resolver;
  const ExpressionPtr advance = Call("advance");
  const ExpressionPtr is_first = Apply(advance, "=", MakeInteger(1));
  const struct {
    ExpressionPtr expression;
    std::string_view expected_result;
    int64_t expected_call_count;
  } kTestCases[] = {
      {Apply(advance, "-", advance), "-1", 2},
      {MakeOr({is_first, is_first}), "t", 1},
      {MakeAnd({is_first, is_first, is_first}), "f", 2},
      {*resolver.ResolveCoalesce({MakeConstant({}, kInt4), advance, advance}), "1", 1},
      {*resolver.ResolveNullIf(advance, MakeInteger(5)), "1", 1},
      {*resolver.ResolveCase(advance, {MakeInteger(0), advance, MakeInteger(1), advance}, advance),
       "2", 2},
  };
  for (const auto& [expression, expected_result, expected_call_count] : kTestCases) {
    SCOPED_TRACE(Format(expression));
    CounterHost host;
    const EvaluationContext context{.host = &host};
    const Result<Value> result = RunSynchronously(EvaluateAsync(*expression, {}, context));
    EXPECT_EQ(FormatValue(expression->type, *result), expected_result);
    EXPECT_EQ(host.call_count, expected_call_count);
    EXPECT_EQ(*Decode<Expression>(Encode(*expression)), *expression);
  }
  EXPECT_TRUE(Evaluate(*advance, {}, {}).GetStatus().HasCode(sql_state::kInternalError));
}

TEST(ExpressionTest, FoldsOnlyWhatIsConstantForThePlanOrTheExecution) {
  const Row parameters = {Value::FromInteger(5)};
  const EvaluationContext context{.parameters = parameters,
                                  .settings = {.time_zone = TimeZone::FromOffset(3600)}};
  const ExpressionPtr column = MakeColumn(0, kInt4);
  const ExpressionPtr time = MakeColumn(1, kTimestampTz);
  const struct {
    ExpressionPtr expression;
    std::string_view for_plan, for_execution;
  } kTestCases[] = {
      {Apply(column, "<", Apply(MakeInteger(1), "+", MakeInteger(2))), "(c0 < 3)", "(c0 < 3)"},
      {Apply(MakeParameter(0, kInt4), "+", MakeInteger(2)), "($1 + 2)", "7"},
      {Apply(MakeInteger(1), "/", MakeInteger(0)), "(1 / 0)", "(1 / 0)"},
      {MakeOr({MakeIsNull(column), MakeBoolConstant(false)}), "(c0 IS NULL)", "(c0 IS NULL)"},
      {Call("random"), "random()", "random()"},
      {Apply(time, "<", MakeLiteral("2024-01-02")),
       "(c1 < ('2024-01-02'::text)::timestamp with time zone)",
       "(c1 < '2024-01-01 23:00:00+00'::timestamp with time zone)"},
      {Apply(time, "<", MakeLiteral("epoch")),
       "(c1 < '1970-01-01 00:00:00+00'::timestamp with time zone)",
       "(c1 < '1970-01-01 00:00:00+00'::timestamp with time zone)"},
  };
  for (const auto& [expression, for_plan, for_execution] : kTestCases) {
    EXPECT_EQ(Format(FoldConstants(expression)), for_plan);
    EXPECT_EQ(Format(FoldConstants(expression, context)), for_execution);
  }
}

TEST(ExpressionTest, KeyColumnsAreComparedWithoutCasts) {
  for (const auto& [column_type, parameter_type] : {std::pair<Type, Type>{kInt4, kInt8},
                                                    {kInt8, kInt2},
                                                    {kVarchar, kText},
                                                    {kFloat4, kFloat8},
                                                    {kNumeric, kInt4},
                                                    {kTimestampTz, kDate}}) {
    const ExpressionPtr column = MakeColumn(0, column_type);
    EXPECT_EQ(Apply(column, "=", MakeParameter(0, parameter_type))->arguments[0], column);
  }
}

TEST(ExpressionTest, RefusesATreePastTheDepthLimit) {
  Result<ExpressionPtr> sum = MakeColumn(0, kInt4);
  ExpressionPtr deepest;
  while (sum.IsOk()) {
    deepest = *sum;
    ASSERT_LE(deepest->depth, Expression::kMaxDepth + 1);
    sum = ExpressionResolver().ResolveOperator("+", deepest, MakeInteger(1));
  }
  EXPECT_TRUE(sum.GetStatus().HasCode(sql_state::kStatementTooComplex));
  const Row row = {Value::FromInteger(1)};
  EXPECT_EQ(Evaluate(*Decode<Expression>(Encode(*deepest)), row, {})->AsInteger(), deepest->depth);
}

}  // namespace
}  // namespace snapshard::sql
