#include "sql/expression/implication.h"

#include <algorithm>
#include <optional>

#include "sql/types/comparison.h"

namespace snapshard::sql {
namespace {

using enum ExpressionKind;

// Nested AND and OR on both sides would otherwise take exponential time.
constexpr int kMaxStepCount = 20'000;
constexpr size_t kMaxListSize = 100;

// The orders of a key relative to a constant, as bits.
constexpr unsigned kBelow = 1;
constexpr unsigned kSame = 2;
constexpr unsigned kAbove = 4;

struct ConstantTest {
  ExpressionPtr key;
  Value constant;
  unsigned accepted_orders = 0;
};

std::optional<ConstantTest> MatchConstantTest(const ExpressionPtr& condition) {
  // In the order of Comparison.
  static constexpr unsigned kAcceptedOrders[] = {kSame,          kBelow | kAbove, kBelow,
                                                 kBelow | kSame, kAbove,          kAbove | kSame};
  if (condition->kind == kColumn) return ConstantTest{condition, Value::FromBool(true), kSame};
  if (condition->kind == kNot) {
    return ConstantTest{condition->arguments[0], Value::FromBool(false), kSame};
  }
  if (condition->kind != kComparison) return std::nullopt;
  for (const size_t side : {1, 0}) {
    const Expression& constant = *condition->arguments[side];
    if (constant.kind != kConstant || constant.value.IsNull()) continue;
    const Comparison comparison =
        side == 1 ? condition->comparison : CommuteComparison(condition->comparison);
    return ConstantTest{condition->arguments[1 - side], constant.value,
                        kAcceptedOrders[static_cast<size_t>(comparison)]};
  }
  return std::nullopt;
}

// Neither argument is an AND or an OR.
bool ImpliesTest(const ExpressionPtr& condition, const ExpressionPtr& predicate) {
  if (predicate->kind == kIsNotNull && condition->kind == kComparison) {
    return std::ranges::any_of(condition->arguments, [&](const ExpressionPtr& operand) {
      return !operand->type.Is(TypeId::kRecord) && IsSameKey(operand, predicate->arguments[0]);
    });
  }
  const std::optional<ConstantTest> known = MatchConstantTest(condition);
  const std::optional<ConstantTest> required = MatchConstantTest(predicate);
  if (!known || !required || !IsSameKey(known->key, required->key)) return false;
  // The orders that the key can have relative to the required constant.
  unsigned possible_orders = known->accepted_orders;
  if (const int order = CompareValues(known->constant, required->constant); order != 0) {
    if ((possible_orders & (order < 0 ? kAbove : kBelow)) != 0) return false;
    possible_orders = order < 0 ? kBelow : kAbove;
  }
  return (possible_orders & ~required->accepted_orders) == 0;
}

// Rewrites ANY or ALL of a short constant array as OR or AND.
ExpressionPtr ExpandList(const ExpressionPtr& node) {
  if ((node->kind != kAny && node->kind != kAll) || node->function.definition != nullptr)
    return node;
  const Expression& array = *node->arguments[1];
  if (array.kind != kConstant || array.value.IsNull() ||
      array.value.AsArray().elements.size() > kMaxListSize) {
    return node;
  }
  std::vector<ExpressionPtr> terms;
  for (const Value& element : array.value.AsArray().elements) {
    terms.push_back(MakeComparison(node->comparison, node->arguments[0],
                                   MakeConstant(element, array.type.GetElementType())));
  }
  return node->kind == kAny ? MakeOr(std::move(terms)) : MakeAnd(std::move(terms));
}

bool Implies(ExpressionPtr condition, ExpressionPtr predicate, int& step_count) {
  if (IsSameKey(condition, predicate)) return true;
  if (++step_count > kMaxStepCount) return false;
  condition = ExpandList(condition);
  predicate = ExpandList(predicate);
  const auto is_sufficient = [&](const ExpressionPtr& part) {
    return Implies(part, predicate, step_count);
  };
  const auto is_implied = [&](const ExpressionPtr& part) {
    return Implies(condition, part, step_count);
  };
  if (predicate->kind == kAnd) return std::ranges::all_of(predicate->arguments, is_implied);
  if (condition->kind == kOr) return std::ranges::all_of(condition->arguments, is_sufficient);
  if (condition->kind == kAnd && std::ranges::any_of(condition->arguments, is_sufficient))
    return true;
  if (predicate->kind == kOr) return std::ranges::any_of(predicate->arguments, is_implied);
  return ImpliesTest(condition, predicate);
}

}  // namespace

bool IsSameKey(const ExpressionPtr& left, const ExpressionPtr& right) {
  const Expression& first = *SkipRelabeling(left);
  const Expression& second = *SkipRelabeling(right);
  if (first.kind != second.kind || first.index != second.index) return false;
  return first.kind == kColumn || &first == &second ||
         (std::tie(first.comparison, first.is_explicit, first.type, first.value, first.function) ==
              std::tie(second.comparison, second.is_explicit, second.type, second.value,
                       second.function) &&
          std::ranges::equal(first.arguments, second.arguments, IsSameKey));
}

bool ImpliesPredicate(std::span<const ExpressionPtr> conjuncts, const ExpressionPtr& predicate) {
  const ExpressionPtr condition = MakeAnd({conjuncts.begin(), conjuncts.end()});
  int step_count = 0;
  return std::ranges::all_of(SplitConjuncts(predicate), [&](const ExpressionPtr& part) {
    const auto is_same = [&](const ExpressionPtr& conjunct) { return IsSameKey(conjunct, part); };
    return std::ranges::any_of(conjuncts, is_same) || Implies(condition, part, step_count);
  });
}

}  // namespace snapshard::sql
