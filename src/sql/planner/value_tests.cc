#include "sql/planner/value_tests.h"

#include <cmath>

#include "common/functional.h"
#include "common/planning_work.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/implication.h"

namespace snapshard::sql {
namespace {

constexpr size_t kMaxEstimatedElementCount = 64;  // They represent a longer array.
// Row counts are classified by their logarithm to this base, from the minimum on.
constexpr double kRowCountClassFactor = 3;
constexpr double kMinClassifiedRowCount = 20;

using Operands = std::array<const Expression*, 3>;

Operands ListOperands(const TruthTest& test) { return {test.condition.get()}; }
Operands ListOperands(const ImplicationTest& test) {
  return {test.condition.get(), test.predicate.get()};
}
Operands ListOperands(const SelectivityTest& test) {
  return {test.value.get(), test.lower.value.get(), test.upper.value.get()};
}
Operands ListOperands(const LimitTest& test) { return {test.count.get(), test.offset.get()}; }

double EstimateArrayFraction(const ValueDistribution& distribution, const Value& array) {
  if (array.IsNull() || array.AsArray().elements.empty()) return 0;
  const std::vector<Value>& elements = array.AsArray().elements;
  const size_t count = std::min(elements.size(), kMaxEstimatedElementCount);
  double fraction = 0;
  for (size_t index = 0; index < count; ++index)
    fraction += distribution.EstimateEqualFraction(elements[index * elements.size() / count]);
  return std::min(fraction * static_cast<double>(elements.size()) / static_cast<double>(count),
                  1.0);
}

// The terms are assumed to be independent.
double EstimateTermRows(const ValueDistribution& distribution, const TermQuery& query,
                        double table_row_count) {
  double fraction = query.needs_all_terms ? 1 : 0;
  for (const int64_t term : query.terms) {
    const double term_fraction =
        std::min(distribution.EstimateEqualFraction(Value::FromInteger(term)) *
                     distribution.GetTotalWeight() / table_row_count,
                 1.0);
    fraction = query.needs_all_terms ? fraction * term_fraction
                                     : fraction + (1 - fraction) * term_fraction;
  }
  return fraction * table_row_count;
}

}  // namespace

bool IsKnownAtStart(const Expression& expression) {
  return !expression.Has(Expression::kUsesColumns | Expression::kVolatile |
                         Expression::kCoordinatorOnly | Expression::kUsesLetValue);
}

bool IsParameterExpression(const Expression& expression) {
  return IsKnownAtStart(expression) && expression.Has(Expression::kUsesParameters) &&
         !expression.Has(Expression::kUsesSettings);
}

TruthTest::Outcome TruthTest::Run(const EvaluationContext& context) const {
  const Result<Value> value = Evaluate(*condition, {}, context);
  if (!value.IsOk()) return kError;
  return value->IsNull() ? kNull : value->AsBool() ? kTrue : kFalse;
}

bool ImplicationTest::Run(const EvaluationContext& context) const {
  return ImpliesPredicate(SplitConjuncts(FoldConstants(condition, context)), predicate);
}

std::optional<double> SelectivityTest::Run(const EvaluationContext& context) const {
  if (value != nullptr) {
    const Result<Value> result = Evaluate(*value, {}, context);
    if (!result.IsOk()) return std::nullopt;
    if (term_operator)
      return EstimateTermRows(*distribution, MakeTermQuery(*term_operator, *result),
                              table_row_count);
    return table_row_count * (is_array ? EstimateArrayFraction(*distribution, *result)
                                       : distribution->EstimateEqualFraction(*result));
  }
  std::array<std::optional<ValueBound>, 2> bounds;
  for (size_t index = 0; index < bounds.size(); ++index) {
    const Bound& bound = index == 0 ? lower : upper;
    if (bound.value == nullptr) continue;
    Result<Value> result = Evaluate(*bound.value, {}, context);
    if (!result.IsOk()) return std::nullopt;
    bounds[index] = {*std::move(result), bound.is_inclusive};
  }
  return table_row_count * distribution->EstimateRangeFraction(bounds[0], bounds[1]);
}

std::optional<double> LimitTest::Run(const EvaluationContext& context) const {
  double row_count = 0;
  for (const ExpressionPtr& part : {count, offset}) {
    if (part == nullptr) continue;
    const Result<Value> value = Evaluate(*part, {}, context);
    if (!value.IsOk()) return std::nullopt;
    if (value->IsNull() && part == count) return static_cast<double>(INT64_MAX);
    if (!value->IsNull()) row_count += static_cast<double>(value->AsInteger());
  }
  return std::max(row_count, 1.0);
}

bool ValueTests::HaveSameResults(const EvaluationContext& context) const {
  return std::ranges::all_of(results_, [&](const auto& entry) {
    return entry.second ==
           std::visit([&](const auto& test) { return Classify(test.Run(context)); }, entry.first);
  });
}

int ValueTests::Classify(std::optional<double> row_count) {
  if (!row_count) return -1;
  if (!(*row_count >= kMinClassifiedRowCount)) return 0;
  return 1 + static_cast<int>(std::log(*row_count / kMinClassifiedRowCount) /
                              std::log(kRowCountClassFactor));
}

void ValueTests::Record(Test test, int result) {
  const auto list_operands = [](const Test& entry) {
    return std::visit([](const auto& alternative) { return ListOperands(alternative); }, entry);
  };
  const auto get_distribution = [](const Test& entry) {
    const auto* selectivity = std::get_if<SelectivityTest>(&entry);
    return selectivity == nullptr ? nullptr : selectivity->distribution.get();
  };
  const Operands operands = list_operands(test);
  const bool can_vary = std::ranges::any_of(operands, [](const Expression* operand) {
    return operand != nullptr &&
           operand->Has(Expression::kUsesParameters | Expression::kUsesSettings);
  });
  if (!can_vary) return;
  AddPlanningWork(results_.size() * kNodeVisitCost);
  const auto is_same_operand = [](const Expression* left, const Expression* right) {
    return left == right || (left != nullptr && right != nullptr && *left == *right);
  };
  const bool is_recorded = std::ranges::any_of(results_, [&](const auto& entry) {
    return entry.first.index() == test.index() &&
           get_distribution(entry.first) == get_distribution(test) &&
           std::ranges::equal(list_operands(entry.first), operands, is_same_operand);
  });
  if (!is_recorded) results_.emplace_back(std::move(test), result);
}

}  // namespace snapshard::sql
