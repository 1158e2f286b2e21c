#include "sql/planner/predicate_pushdown.h"

#include <map>

#include "common/planning_work.h"
#include "sql/planner/join_ordering.h"
#include "sql/planner/late_evaluation.h"
#include "sql/planner/pagination.h"
#include "sql/types/key_encoding.h"

namespace snapshard::sql {
namespace {

using enum ExpressionKind;

// A conjunct does not move into a projection that would make it larger than this.
constexpr size_t kMaxSubstitutedNodeCount = 200;

// Whether `expression` is NULL whenever all of `columns` are.
bool IsStrict(const Expression& expression, const ColumnSet& columns) {
  if (expression.kind == kColumn) return columns.contains(expression.index);
  const FunctionDefinition* function = expression.function.definition;
  const bool propagates_null = expression.kind == kComparison || expression.kind == kNot ||
                               ((expression.kind == kCall || expression.kind == kCast) &&
                                (function == nullptr || function->is_strict));
  return propagates_null && std::ranges::any_of(expression.arguments, [&](const auto& argument) {
           return IsStrict(*argument, columns);
         });
}

// Handles one node, whose own Filter has been removed.
// Whether `expression` can neither fail nor call a function.
bool IsLeakproof(const Expression& expression) {
  // Even a call without columns could fail only if an earlier condition matches a hidden row.
  if (expression.kind == kConstant || expression.kind == kParameter) return true;
  if (expression.kind == kColumn) return expression.type.id != TypeId::kRecord;
  constexpr ExpressionKind kKinds[] = {kComparison, kRowComparison, kAny,    kArray,    kAnd,
                                       kOr,         kNot,           kIsNull, kIsNotNull};
  return std::ranges::count(kKinds, expression.kind) > 0 &&
         expression.function.definition == nullptr &&
         std::ranges::all_of(expression.arguments, [](const ExpressionPtr& argument) {
           return IsLeakproof(*SkipRelabeling(argument));
         });
}

class NodePusher {
 public:
  NodePusher(PlanNode& node, Conjuncts conjuncts, StatementAnalysis& analysis,
             const ColumnSet& order_columns)
      : node_(node),
        conjuncts_(std::move(conjuncts)),
        analysis_(analysis),
        order_columns_(order_columns) {}

  Conjuncts TakeRemainingConjuncts() { return std::move(conjuncts_); }

  void operator()(const Project& project) {
    Conjuncts pushed;
    std::erase_if(conjuncts_, [&](const ExpressionPtr& conjunct) {
      const ExpressionPtr substituted = Substitute(conjunct, project.columns);
      if (substituted) pushed.push_back(substituted);
      return substituted != nullptr;
    });
    PushIntoChild(0, std::move(pushed), order_columns_);
  }

  void operator()(const Sort&) { PushIntoChild(0, std::exchange(conjuncts_, {}), order_columns_); }

  // A condition of an outer query restricts the rows that a subquery locks.
  void operator()(const LockRows&) { PushIntoChild(0, std::exchange(conjuncts_, {})); }

  void operator()(const Limit& limit) {
    if (limit.is_security_barrier) {
      Conjuncts pushed;
      for (ExpressionPtr& conjunct : std::exchange(conjuncts_, {}))
        (IsLeakproof(*conjunct) && !MayNeedGuard(*conjunct, analysis_) ? pushed : conjuncts_)
            .push_back(std::move(conjunct));
      return PushIntoChild(0, std::move(pushed), order_columns_);
    }
    LimitWindowInput(node_);
    ColumnSet order_columns;
    if (const auto* sort = std::get_if<Sort>(&node_.children[0].operation)) {
      for (const SortKey& key : sort->keys) analysis_.AddReferences(key.expression, order_columns);
    }
    PushIntoChild(0, {}, order_columns);
  }

  void operator()(const FunctionScan&) {
    ColumnSet own_columns = GetDefinedColumns(node_);
    for (const ColumnId column : GetDefinedColumns(node_.children[0])) own_columns.erase(column);
    PushIntoChild(0, TakeConjunctsWithout(own_columns, conjuncts_));
  }

  void operator()(const Aggregate& aggregate) {
    std::vector<ExpressionPtr> keys;
    keys.reserve(aggregate.keys.size());
    for (const ComputedColumn& key : aggregate.keys)
      keys.push_back(analysis_.MakeReference(key.column));
    Conjuncts pushed;
    for (const ExpressionPtr& conjunct : keys.empty() ? Conjuncts() : TakeConjunctsOnKeys(keys)) {
      const ExpressionPtr substituted = Substitute(conjunct, aggregate.keys);
      (substituted ? pushed : conjuncts_).push_back(substituted ? substituted : conjunct);
    }
    PushIntoChild(0, std::move(pushed), GetGroupOrderColumns());
  }

  void operator()(const Window& window) {
    LimitNumberedRows(node_, conjuncts_);
    PushIntoChild(0, TakeConjunctsOnKeys(window.partition));
  }
  void operator()(const Distinct& distinct) {
    PushIntoChild(0, TakeConjunctsOnKeys(distinct.keys), GetGroupOrderColumns());
  }

  void operator()(const SetOperation& operation) {
    const auto keys = analysis_.GetStatement().MakeReferences(operation.columns);
    const Conjuncts pushed =
        operation.keeps_duplicates ? std::exchange(conjuncts_, {}) : TakeConjunctsOnKeys(keys);
    for (const size_t index : {0, 1}) {
      Conjuncts renamed;
      for (const ExpressionPtr& conjunct : pushed) {
        renamed.push_back(
            RenameColumns(conjunct, operation.columns,
                          index == 0 ? operation.left_columns : operation.right_columns));
      }
      PushIntoChild(index, std::move(renamed));
    }
  }

  // Any kind but kInner.
  void operator()(Join& join) {
    if (join.kind == JoinKind::kFull) return (*this)(std::monostate());
    const ColumnSet left_columns = GetDefinedColumns(node_.children[0]);
    const ColumnSet right_columns = GetDefinedColumns(node_.children[1]);
    Conjuncts join_conjuncts = SplitConjuncts(join.condition);
    Conjuncts left_conjuncts = TakeConjunctsWithout(right_columns, conjuncts_);
    Conjuncts derived;
    DeriveConstantConditions(left_conjuncts, join_conjuncts, GetDefinedColumns(node_), analysis_,
                             derived);
    Conjuncts right_conjuncts = TakeConjunctsWithout(left_columns, join_conjuncts);
    std::ranges::move(TakeConjunctsWithout(left_columns, derived),
                      std::back_inserter(right_conjuncts));
    join.condition = MakeAnd(std::move(join_conjuncts));
    PushIntoChild(0, std::move(left_conjuncts), order_columns_);
    PushIntoChild(1, std::move(right_conjuncts));
  }

  void operator()(const auto&) {
    for (size_t index = 0; index < node_.children.size(); ++index) PushIntoChild(index, {});
  }

 private:
  void PushIntoChild(size_t index, Conjuncts conjuncts, const ColumnSet& order_columns = {}) {
    node_.children[index] = PushDownPredicates(std::move(node_.children[index]),
                                               std::move(conjuncts), analysis_, order_columns);
  }

  ColumnSet GetGroupOrderColumns() const {
    return HasManyGroups(order_columns_, analysis_) ? order_columns_ : ColumnSet();
  }

  Conjuncts TakeConjunctsWithout(const ColumnSet& columns, Conjuncts& conjuncts) {
    Conjuncts taken;
    std::erase_if(conjuncts, [&](const ExpressionPtr& conjunct) {
      if (conjunct->Has(Expression::kVolatile)) return false;
      if (Intersects(analysis_.GetReferences(conjunct), columns)) return false;
      taken.push_back(conjunct);
      return true;
    });
    return taken;
  }

  // Takes the conjuncts that keep or drop whole groups of rows with equal `keys`.
  Conjuncts TakeConjunctsOnKeys(const std::vector<ExpressionPtr>& keys) {
    if (conjuncts_.empty()) return {};
    ColumnSet other_columns = GetDefinedColumns(node_);
    for (const ExpressionPtr& key : keys) {
      if (const std::optional<ColumnId> column = GetColumn(key)) other_columns.erase(*column);
    }
    Conjuncts taken;
    for (ExpressionPtr& conjunct : TakeConjunctsWithout(other_columns, conjuncts_)) {
      (IsUniformWithinGroups(*conjunct) ? taken : conjuncts_).push_back(std::move(conjunct));
    }
    return taken;
  }

  // Returns null if the conjunct must stay above the node that computes `columns`.
  ExpressionPtr Substitute(const ExpressionPtr& conjunct,
                           const std::vector<ComputedColumn>& columns) {
    size_t node_count = 0;
    ExpressionPtr result = ReplaceColumns(conjunct, [&](const Expression& column) -> ExpressionPtr {
      const auto source = std::ranges::find(columns, column.index, &ComputedColumn::column);
      if (source == columns.end() || node_count > kMaxSubstitutedNodeCount) return nullptr;
      VisitExpression(*source->expression, [&](const Expression&) { ++node_count; });
      return source->expression;
    });
    if (node_count == 0) return result;
    VisitExpression(*conjunct, [&](const Expression&) { ++node_count; });
    const bool is_movable = node_count <= kMaxSubstitutedNodeCount &&
                            !result->Has(Expression::kVolatile) &&
                            !analysis_.HasCorrelatedSubquery(result);
    return is_movable ? result : nullptr;
  }

  PlanNode& node_;
  Conjuncts conjuncts_;
  StatementAnalysis& analysis_;
  const ColumnSet& order_columns_;
};

// Removes the sides of an outer join whose NULL rows `conjuncts` would drop.
void SimplifyOuterJoin(Join& join, PlanNode& node, const Conjuncts& conjuncts) {
  const auto drops_null_rows = [&](size_t child_index) {
    if (conjuncts.empty()) return false;
    const ColumnSet columns = GetDefinedColumns(node.children[child_index]);
    return std::ranges::any_of(conjuncts,
                               [&](const auto& entry) { return RejectsNulls(*entry, columns); });
  };
  if (join.kind == JoinKind::kFull) {
    if (drops_null_rows(1)) std::swap(node.children[0], node.children[1]);
    if (drops_null_rows(0)) join.kind = JoinKind::kLeft;
  }
  if (join.kind == JoinKind::kLeft && drops_null_rows(1)) join.kind = JoinKind::kInner;
}

}  // namespace

bool RejectsNulls(const Expression& conjunct, const ColumnSet& columns) {
  const auto rejects = [&](const ExpressionPtr& part) { return RejectsNulls(*part, columns); };
  if (conjunct.kind == kAnd) return std::ranges::any_of(conjunct.arguments, rejects);
  if (conjunct.kind == kOr) return std::ranges::all_of(conjunct.arguments, rejects);
  const bool tests_operand = conjunct.kind == kIsNotNull ||
                             (conjunct.kind == kAny && conjunct.function.definition == nullptr);
  return IsStrict(tests_operand ? *conjunct.arguments[0] : conjunct, columns);
}

bool IsUniformWithinGroups(const Expression& conjunct) {
  const auto is_operand = [](const ExpressionPtr& argument) {
    return GetColumn(argument) || !argument->Has(Expression::kUsesColumns);
  };
  if ((conjunct.kind == kComparison || conjunct.kind == kAny) &&
      conjunct.function.definition == nullptr &&
      std::ranges::all_of(conjunct.arguments, is_operand)) {
    return true;
  }
  bool is_uniform = true;
  VisitExpression(conjunct, [&](const Expression& part) {
    is_uniform &= part.kind != kColumn || AreEqualValuesIdentical(part.type);
  });
  return is_uniform;
}

PlanNode PushDownPredicates(PlanNode node, Conjuncts conjuncts, StatementAnalysis& analysis,
                            const ColumnSet& order_columns) {
  AddPlanningWork(kNodeCreationCost);
  if (conjuncts.empty() && node.is_optimized) return node;
  while (const auto* filter = std::get_if<Filter>(&node.operation)) {
    const Conjuncts own_conjuncts = SplitConjuncts(filter->condition);
    conjuncts.insert(conjuncts.begin(), own_conjuncts.begin(), own_conjuncts.end());
    node = PlanNode(std::move(node.children[0]));
  }
  Conjuncts volatile_conjuncts;
  std::erase_if(conjuncts, [&](const ExpressionPtr& conjunct) {
    if (conjunct->Has(Expression::kVolatile)) volatile_conjuncts.push_back(conjunct);
    return conjunct->Has(Expression::kVolatile);
  });
  auto* join = std::get_if<Join>(&node.operation);
  if (join != nullptr) SimplifyOuterJoin(*join, node, conjuncts);
  const auto has_subquery = [&](const ExpressionPtr& conjunct) {
    return IsSubqueryCondition(conjunct, analysis);
  };
  if ((join != nullptr && join->kind == JoinKind::kInner) ||
      std::ranges::any_of(conjuncts, has_subquery)) {
    node = OrderJoins(std::move(node), std::move(conjuncts), analysis, order_columns);
  } else {
    NodePusher pusher(node, std::move(conjuncts), analysis, order_columns);
    std::visit(pusher, node.operation);
    node = MakeFilter(pusher.TakeRemainingConjuncts(), std::move(node));
  }
  node = MakeFilter(std::move(volatile_conjuncts), std::move(node));
  node.is_optimized = true;
  return node;
}

void DeriveConstantConditions(const Conjuncts& conjuncts, const Conjuncts& equalities,
                              const ColumnSet& columns, StatementAnalysis& analysis,
                              Conjuncts& derived) {
  std::multimap<ColumnId, ExpressionPtr> equal_operands;
  for (const ExpressionPtr& equality : equalities) {
    if (equality->kind != kComparison || equality->comparison != Comparison::kEqual) continue;
    const std::optional<ColumnId> left = GetColumn(equality->arguments[0]);
    const std::optional<ColumnId> right = GetColumn(equality->arguments[1]);
    if (!left || !right || !columns.contains(*left) || !columns.contains(*right)) continue;
    equal_operands.emplace(*left, equality->arguments[1]);
    equal_operands.emplace(*right, equality->arguments[0]);
  }
  // One value per column suffices to find its rows.
  ColumnSet restricted_columns;
  for (const ExpressionPtr& conjunct : conjuncts) {
    const bool is_list = conjunct->kind == kAny && conjunct->function.definition == nullptr;
    if ((conjunct->kind != kComparison && !is_list) || conjunct->comparison != Comparison::kEqual ||
        conjunct->Has(Expression::kVolatile) || analysis.HasCorrelatedSubquery(conjunct)) {
      continue;
    }
    const size_t side =
        is_list || Intersects(analysis.GetReferences(conjunct->arguments[0]), columns) ? 0 : 1;
    const std::optional<ColumnId> column = GetColumn(conjunct->arguments[side]);
    const ExpressionPtr& value = conjunct->arguments[1 - side];
    if (!column || Intersects(analysis.GetReferences(value), columns)) continue;

    if (!restricted_columns.insert(*column).second) continue;
    for (std::vector<ColumnId> pending = {*column}; !pending.empty();) {
      const auto [begin, end] = equal_operands.equal_range(pending.back());
      pending.pop_back();
      for (auto entry = begin; entry != end; ++entry) {
        const ColumnId other = *GetColumn(entry->second);
        if (!restricted_columns.insert(other).second) continue;
        pending.push_back(other);
        derived.push_back(ReplaceArguments(conjunct, {entry->second, value}));
      }
    }
  }
}

}  // namespace snapshard::sql
