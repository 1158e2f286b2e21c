#include "sql/planner/join_ordering.h"

#include "sql/planner/estimation.h"
#include "sql/planner/join_search.h"
#include "sql/planner/predicate_pushdown.h"

namespace snapshard::sql {
namespace {

// An IN, EXISTS or NOT EXISTS condition as a join.
struct SubqueryJoin {
  JoinKind kind = JoinKind::kSemi;
  PlanNode right;
  Conjuncts conjuncts;
  bool is_in_condition = false;
};

bool AffectsExistence(const PlanNode& node) {
  if (const auto* limit = std::get_if<Limit>(&node.operation)) {
    return limit->offset || !limit->count || limit->count->kind != ExpressionKind::kConstant ||
           limit->count->value.IsNull() || limit->count->value.AsInteger() < 1;
  }
  return !std::holds_alternative<Project>(node.operation) &&
         !std::holds_alternative<Sort>(node.operation) &&
         !std::holds_alternative<Distinct>(node.operation);
}

// Moves the conjuncts that read other columns than `own_columns` from the filters and inner joins
// at the top of `node` to `correlated`. It looks below a join only if `enters_joins`.
PlanNode PullUpCorrelation(PlanNode node, const ColumnSet& own_columns, bool enters_joins,
                           Conjuncts& correlated, StatementAnalysis& analysis) {
  const auto* filter = std::get_if<Filter>(&node.operation);
  auto* join = std::get_if<Join>(&node.operation);
  if (filter == nullptr && (!enters_joins || join == nullptr || join->kind != JoinKind::kInner))
    return node;
  Conjuncts uncorrelated;
  for (ExpressionPtr& part :
       SplitConjuncts(filter != nullptr ? filter->condition : join->condition)) {
    const bool is_own = IsSubset(analysis.GetReferences(part), own_columns);
    (is_own ? uncorrelated : correlated).push_back(std::move(part));
  }
  for (PlanNode& child : node.children) {
    child = PullUpCorrelation(std::move(child), own_columns, enters_joins, correlated, analysis);
  }
  if (filter != nullptr) return MakeFilter(std::move(uncorrelated), std::move(node.children[0]));
  join->condition = MakeAnd(std::move(uncorrelated));
  node.is_optimized = false;
  return node;
}

std::optional<SubqueryJoin> ConvertToJoin(const ExpressionPtr& conjunct,
                                          StatementAnalysis& analysis) {
  const bool is_negated = conjunct->kind == ExpressionKind::kNot;
  const Expression& operand = is_negated ? *conjunct->arguments[0] : *conjunct;
  const Subquery* subquery =
      operand.kind == ExpressionKind::kColumn ? analysis.FindSubquery(operand.index) : nullptr;
  if (subquery == nullptr) return std::nullopt;
  const bool is_exists = subquery->kind == SubqueryKind::kExists;
  if (!is_exists && (subquery->kind != SubqueryKind::kAny || is_negated)) return std::nullopt;

  SubqueryJoin join{is_negated ? JoinKind::kAnti : JoinKind::kSemi, subquery->plan,
                    SplitConjuncts(subquery->value), !is_exists};
  while (is_exists && !AffectsExistence(join.right)) {
    join.right = PlanNode(std::move(join.right.children[0]));
  }
  const ColumnSet own_columns = GetDefinedColumns(join.right);
  const bool enters_joins = CanPlanTwice(join.right) && !HasSideEffects(join.right);
  join.right =
      PullUpCorrelation(std::move(join.right), own_columns, enters_joins, join.conjuncts, analysis);
  join.right = PushDownPredicates(std::move(join.right), {}, analysis);
  return join;
}

class JoinOrderer {
 public:
  JoinOrderer(StatementAnalysis& analysis, const ColumnSet& order_columns)
      : analysis_(analysis), order_columns_(order_columns) {}

  PlanNode Run(PlanNode node, Conjuncts conjuncts) {
    columns_ = GetDefinedColumns(node);
    Flatten(std::move(node), conjuncts);
    Conjuncts derived;
    DeriveConstantConditions(conjuncts, conjuncts, columns_, analysis_, derived);
    for (ExpressionPtr& conjunct : derived) {
      const auto is_same = [&](const ExpressionPtr& other) { return *other == *conjunct; };
      if (std::ranges::none_of(conjuncts, is_same)) conjuncts.push_back(std::move(conjunct));
    }
    DistributeConjuncts(std::move(conjuncts));
    for (Condition& condition : std::exchange(conditions_, {})) {
      if (IsSubqueryCondition(condition.conjunct, analysis_)) {
        condition.join = ConvertToJoin(condition.conjunct, analysis_);
      }
      if (!condition.join || !AddAsRelation(*condition.join))
        conditions_.push_back(std::move(condition));
    }
    return BuildTree(ChooseOrder());
  }

 private:
  using Relation = JoinRelation;
  struct Condition : JoinCondition {
    std::optional<SubqueryJoin> join;
  };

  ColumnSet KeepOwnColumns(const ColumnSet& columns) const {
    ColumnSet result;
    std::ranges::set_intersection(columns, columns_, std::inserter(result, result.end()));
    return result;
  }

  void Flatten(PlanNode node, Conjuncts& conjuncts) {
    const auto* join = std::get_if<Join>(&node.operation);
    const auto* filter = std::get_if<Filter>(&node.operation);
    if ((join != nullptr && join->kind == JoinKind::kInner) ||
        (filter != nullptr && !filter->condition->Has(Expression::kVolatile))) {
      for (PlanNode& child : node.children) Flatten(std::move(child), conjuncts);
      std::ranges::move(SplitConjuncts(join != nullptr ? join->condition : filter->condition),
                        std::back_inserter(conjuncts));
      return;
    }
    relations_.push_back({.columns = GetDefinedColumns(node),
                          .lateral_columns = KeepOwnColumns(analysis_.GetOuterColumns(node))});
    relations_.back().node = std::move(node);
  }

  void AddCondition(ExpressionPtr conjunct) {
    ColumnSet columns = KeepOwnColumns(analysis_.GetReferences(conjunct));
    conditions_.push_back({{std::move(conjunct), std::move(columns)}});
  }

  // Pushes down the conjuncts that concern one relation.
  void DistributeConjuncts(Conjuncts conjuncts) {
    std::vector<Conjuncts> pushed(relations_.size());
    for (ExpressionPtr& conjunct : conjuncts) {
      const ColumnSet columns = KeepOwnColumns(analysis_.GetReferences(conjunct));
      const auto relation = std::ranges::find_if(
          relations_, [&](const Relation& entry) { return IsSubset(columns, entry.columns); });
      if (conjunct->Has(Expression::kVolatile)) {
        final_conjuncts_.push_back(std::move(conjunct));
      } else if (relation == relations_.end() || IsSubqueryCondition(conjunct, analysis_)) {
        AddCondition(std::move(conjunct));
      } else {
        pushed[relation - relations_.begin()].push_back(std::move(conjunct));
      }
    }
    for (size_t index = 0; index < relations_.size(); ++index) {
      Relation& relation = relations_[index];
      relation.node =
          PushDownPredicates(std::move(relation.node), std::move(pushed[index]), analysis_);
      relation.estimate = EstimatePlan(relation.node, {}, analysis_);
    }
  }

  // Turns a semi join into an inner join with the distinct keys of its right side, if those keys
  // can be looked up in a larger relation.
  bool AddAsRelation(SubqueryJoin& join) {
    if (join.kind != JoinKind::kSemi ||
        Intersects(analysis_.GetOuterColumns(join.right), columns_)) {
      return false;
    }
    const ColumnSet right_columns = GetDefinedColumns(join.right);
    Distinct distinct;
    ColumnSet left_columns;
    for (const ExpressionPtr& conjunct : join.conjuncts) {
      const std::optional<EqualityKey> key = analysis_.SplitEquality(conjunct, right_columns);
      if (!key) return false;
      distinct.keys.push_back(key->inside);
      analysis_.AddReferences(key->outside, left_columns);
    }
    const Estimate right = EstimatePlan(join.right, {}, analysis_);
    const auto benefits = [&](const Relation& left) {
      return IsSubset(left_columns, left.columns) &&
             right.row_count < left.estimate.row_count * (join.is_in_condition ? 2 : 1) &&
             IsIndexLookup(left.estimate, EstimatePlan(left.node, join.conjuncts, analysis_));
    };
    if (Intersects(right_columns, columns_) || std::ranges::none_of(relations_, benefits))
      return false;
    AddColumns(right_columns, columns_);
    relations_.push_back({.node = MakeNode(std::move(distinct), std::move(join.right)),
                          .columns = right_columns,
                          .estimate = right});
    for (ExpressionPtr& conjunct : join.conjuncts) AddCondition(std::move(conjunct));
    return true;
  }

  std::vector<JoinStep> ChooseOrder() const {
    std::vector<JoinCondition> conditions;
    for (const Condition& condition : conditions_) {
      if (!IsSubqueryCondition(condition.conjunct, analysis_)) conditions.push_back(condition);
    }
    return SearchJoinOrder(relations_, conditions, order_columns_, analysis_);
  }

  PlanNode BuildTree(const std::vector<JoinStep>& order) {
    PlanNode tree;
    ColumnSet columns;
    for (const JoinStep& step : order) {
      const size_t index = step.relation_index;
      AddColumns(relations_[index].columns, columns);
      Conjuncts join_conjuncts;
      Conjuncts subquery_conjuncts;
      std::vector<SubqueryJoin> joins;
      std::erase_if(conditions_, [&](Condition& condition) {
        if (!IsSubset(condition.columns, columns)) return false;
        if (condition.join) {
          joins.push_back(*std::move(condition.join));
        } else {
          const bool has_subquery = analysis_.HasCorrelatedSubquery(condition.conjunct);
          (has_subquery ? subquery_conjuncts : join_conjuncts).push_back(condition.conjunct);
        }
        return true;
      });
      PlanNode& node = relations_[index].node;
      tree = &step == order.data()
                 ? MakeFilter(std::move(join_conjuncts), std::move(node))
                 : MakeNode(Join{.condition = MakeAnd(std::move(join_conjuncts)),
                                 .row_count = step.row_count,
                                 .unfiltered_row_count = step.unfiltered_row_count},
                            std::move(tree), std::move(node));
      for (SubqueryJoin& join : joins) {
        tree = MakeNode(Join{join.kind, MakeAnd(std::move(join.conjuncts))}, std::move(tree),
                        std::move(join.right));
      }
      tree = MakeFilter(std::move(subquery_conjuncts), std::move(tree));
    }
    return MakeFilter(std::move(final_conjuncts_), std::move(tree));
  }

  StatementAnalysis& analysis_;
  const ColumnSet& order_columns_;
  ColumnSet columns_;
  std::vector<Relation> relations_;
  std::vector<Condition> conditions_;
  Conjuncts final_conjuncts_;
};

}  // namespace

bool IsSubqueryCondition(const ExpressionPtr& conjunct, StatementAnalysis& analysis) {
  const Subquery* subquery =
      conjunct->kind == ExpressionKind::kColumn ? analysis.FindSubquery(conjunct->index) : nullptr;
  return (subquery != nullptr && subquery->kind == SubqueryKind::kAny) ||
         analysis.HasCorrelatedSubquery(conjunct);
}

PlanNode OrderJoins(PlanNode node, Conjuncts conjuncts, StatementAnalysis& analysis,
                    const ColumnSet& order_columns) {
  return JoinOrderer(analysis, order_columns).Run(std::move(node), std::move(conjuncts));
}

}  // namespace snapshard::sql
