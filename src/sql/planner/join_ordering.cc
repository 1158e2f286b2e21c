#include "sql/planner/join_ordering.h"

#include <cmath>

#include "common/planning_work.h"
#include "sql/planner/estimation.h"
#include "sql/planner/late_evaluation.h"
#include "sql/planner/predicate_pushdown.h"
#include "sql/planner/statistics.h"

namespace snapshard::sql {
namespace {

// With more relations, only the smallest one is tried as the first.
constexpr size_t kMaxRelationCountToTryAll = 8;
constexpr double kMinFullScanCost = 1e6;
// In scanned rows.
constexpr double kRoundTripCost = 1000;
constexpr double kRowTransferCost = 8;  // To the coordinator, and into its hash table.
// What a LIMIT is assumed to read of a join's result, in the cost of reading rows through an index.
constexpr double kPageRowCount = 50;
constexpr double kOrderedReadCost = 8;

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

// Whether `conjunct` is an EXISTS or its negation that no other condition must guard.
bool IsInfallibleExistenceTest(const Expression& conjunct, StatementAnalysis& analysis) {
  const Expression& operand =
      conjunct.kind == ExpressionKind::kNot ? *conjunct.arguments[0] : conjunct;
  const Subquery* subquery =
      operand.kind == ExpressionKind::kColumn ? analysis.FindSubquery(operand.index) : nullptr;
  if (subquery == nullptr || subquery->kind != SubqueryKind::kExists || subquery->is_lazy)
    return false;
  bool is_infallible = !HasSideEffects(subquery->plan);
  VisitNodes(subquery->plan, [&](const PlanNode& node) {
    is_infallible &= std::holds_alternative<TableScan>(node.operation) ||
                     std::holds_alternative<Filter>(node.operation) ||
                     std::holds_alternative<Project>(node.operation) ||
                     std::holds_alternative<Join>(node.operation);
    VisitExpressions(node, [&](const ExpressionPtr& expression) {
      for (const ExpressionPtr& part : SplitConjuncts(expression))
        is_infallible &=
            !MayNeedGuard(*part, analysis) || IsInfallibleExistenceTest(*part, analysis);
    });
  });
  return is_infallible;
}

// Returns the share of its rows that a filtered scan yields, or 1 if that is unknown.
double GetYieldedFraction(const PlanNode& node, Estimate estimate, const RowCounts& row_counts) {
  const TableReference* source = FindScannedTable(node);
  if (source == nullptr) return 1;
  const auto entry = row_counts.find(source->table->storage_id);
  if (entry != row_counts.end()) return std::min(estimate.row_count / entry->second, 1.0);
  return std::holds_alternative<Filter>(node.operation) && estimate.cost >= kMinFullScanCost
             ? estimate.row_count / estimate.cost
             : 1;
}

std::optional<ColumnId> FindDistributionColumn(const PlanNode& node) {
  const TableReference* source = FindScannedTable(node);
  if (source == nullptr || source->table->IsReplicated()) return std::nullopt;
  return source->columns[*source->table->distribution_column];
}

// Returns the input of `node` that is read first, below its joins, projections and DISTINCT.
const PlanNode& GetFirstInput(const PlanNode& node) {
  const bool descends = std::holds_alternative<Join>(node.operation) ||
                        std::holds_alternative<Project>(node.operation) ||
                        std::holds_alternative<Distinct>(node.operation);
  return descends ? GetFirstInput(node.children[0]) : node;
}

// Requires: FindScannedTable(node) is not null.
AccessPath ChooseScanPath(const PlanNode& node, StatementAnalysis& analysis) {
  const auto* filter = std::get_if<Filter>(&node.operation);
  return ChooseAccessPath(*FindScannedTable(node),
                          filter != nullptr ? SplitConjuncts(filter->condition) : Conjuncts(), {},
                          analysis);
}

bool HasSelectiveCondition(const physical::Scan& scan) {
  return scan.HasLookupKey() || !scan.lower.values.empty() || !scan.upper.values.empty();
}

// Whether the first keys of an ordered index are `columns`, apart from those of the clustered
// index, which break ties, and from `constant_columns`.
bool HasOrderingIndex(const TableReference& source, const ColumnSet& columns,
                      const ColumnSet& constant_columns = {}) {
  const IndexDefinition* clustered_index = source.table->FindClusteredIndex();
  return std::ranges::any_of(source.table->indexes, [&](const IndexDefinition& index) {
    if ((index.is_global && source.table->IsPartitioned()) || index.IsInverted() ||
        index.state != BuildState::kValid)
      return false;
    ColumnSet remaining_columns = columns;
    const auto remove_leading_keys = [&](const IndexDefinition& definition) {
      return std::ranges::all_of(definition.keys, [&](const IndexKey& key) {
        if (!key.GetColumn()) return false;
        const ColumnId column = source.columns[*key.GetColumn()];
        return remaining_columns.erase(column) > 0 || constant_columns.contains(column);
      });
    };
    if (remove_leading_keys(index) && clustered_index != nullptr)
      remove_leading_keys(*clustered_index);
    return !columns.empty() && remaining_columns.empty();
  });
}

// Approximates the number of calls that PostgreSQL counts for `node`, without its arguments.
double EstimateCallCount(const Expression& node) {
  using enum ExpressionKind;
  const auto is_string = [](Type type) { return type.GetCategory() == TypeCategory::kString; };
  switch (node.kind) {
    case kCast:  // A conversion from or to a string calls an output and an input function.
      return (is_string(node.type) == is_string(node.arguments[0]->type) ? 1 : 2) +
             (node.type.modifier == Type::kNoModifier ? 0 : 1);
    case kAny:
    case kAll: {
      constexpr size_t kDefaultElementCount = 10;
      const Expression& array = *node.arguments[1];
      const bool is_known = array.kind == kConstant && !array.value.IsNull();
      return static_cast<double>(is_known ? array.value.AsArray().elements.size()
                                          : kDefaultElementCount) /
             2;
    }
    case kRowComparison:
      return static_cast<double>(node.arguments.size()) / 2;
    default:
      return node.kind == kCall || node.kind == kComparison || node.kind == kIsDistinct ? 1 : 0;
  }
}

// Approximates the key by which PostgreSQL sorts the conjuncts of a filter. Among conjuncts with
// the same number of calls, it tests the equalities last.
double EstimateConjunctCost(const Expression& conjunct) {
  const bool is_equality =
      conjunct.kind == ExpressionKind::kComparison && conjunct.comparison == Comparison::kEqual;
  double cost = is_equality ? 0.25 : 0;
  VisitExpression(conjunct, [&](const Expression& part) { cost += EstimateCallCount(part); });
  return cost;
}

// Appends `inner` to `outer`, but places each fallible conjunct of `inner`, which can be a guard,
// before the trailing fallible conjuncts of `outer` that are not cheaper, as PostgreSQL does.
Conjuncts MergeConjuncts(const Conjuncts& outer, const Conjuncts& inner,
                         const StatementAnalysis& analysis) {
  // The index of each fallible conjunct, and the minimum cost of it and the later ones.
  std::vector<std::pair<size_t, double>> suffixes;
  double min_cost = HUGE_VAL;
  for (size_t index = outer.size(); index-- > 0;) {
    if (!MayNeedGuard(*outer[index], analysis)) continue;
    min_cost = std::min(min_cost, EstimateConjunctCost(*outer[index]));
    suffixes.emplace_back(index, min_cost);
  }
  Conjuncts merged;
  Conjuncts appended_conjuncts;
  size_t outer_index = 0;
  for (const ExpressionPtr& conjunct : inner) {
    if (suffixes.empty() || !MayNeedGuard(*conjunct, analysis)) {
      appended_conjuncts.push_back(conjunct);
      continue;
    }
    const double cost = EstimateConjunctCost(*conjunct);
    while (!suffixes.empty() && suffixes.back().second < cost) suffixes.pop_back();
    while (!suffixes.empty() && outer_index < suffixes.back().first)
      merged.push_back(outer[outer_index++]);
    (suffixes.empty() ? appended_conjuncts : merged).push_back(conjunct);
  }
  std::ranges::copy(std::span(outer).subspan(outer_index), std::back_inserter(merged));
  std::ranges::move(appended_conjuncts, std::back_inserter(merged));
  return merged;
}

class JoinOrderer {
 public:
  JoinOrderer(StatementAnalysis& analysis, const ColumnSet& order_columns)
      : analysis_(analysis), order_columns_(order_columns) {}

  PlanNode Run(PlanNode node, Conjuncts conjuncts) {
    columns_ = GetDefinedColumns(node);
    Conjuncts guards;
    Conjuncts inner_conjuncts;
    Flatten(std::move(node), inner_conjuncts, guards);
    conjuncts = MergeConjuncts(conjuncts, inner_conjuncts, analysis_);
    conjuncts.insert(conjuncts.begin(), guards.begin(), guards.end());
    if (!guards.empty()) DelayFallibleConjuncts(conjuncts, analysis_);
    Conjuncts derived;
    DeriveConstantConditions(conjuncts, conjuncts, columns_, analysis_, derived);
    for (ExpressionPtr& conjunct : derived) {
      const auto is_same = [&](const ExpressionPtr& other) { return *other == *conjunct; };
      if (std::ranges::none_of(conjuncts, is_same)) conjuncts.push_back(std::move(conjunct));
    }
    DistributeConjuncts(std::move(conjuncts));
    for (Condition& condition : std::exchange(conditions_, {})) {
      // One that reads only outer rows stays a filter, which an enclosing EXISTS can pull up.
      const bool is_outer_test =
          condition.columns.empty() && IsInfallibleExistenceTest(*condition.conjunct, analysis_);
      if (IsSubqueryCondition(condition.conjunct, analysis_) && !is_outer_test)
        condition.join = ConvertToJoin(condition.conjunct, analysis_);
      if (!condition.join || !AddAsRelation(*condition.join))
        conditions_.push_back(std::move(condition));
    }
    return BuildTree(ChooseOrder());
  }

 private:
  struct Relation {
    PlanNode node;
    ColumnSet columns;
    ColumnSet lateral_columns;  // Of other relations.
    Estimate estimate;
    std::vector<size_t> condition_indexes;  // Of the conditions that reference it.
    size_t semi_join_key_count = 0;         // Positive if AddAsRelation() has added it.
    bool has_subquery_join = false;         // A semi or anti join reads only this relation.
  };
  struct Condition {
    ExpressionPtr conjunct;
    ColumnSet columns;  // Of the relations.
    std::optional<SubqueryJoin> join;
  };

  ColumnSet KeepOwnColumns(const ColumnSet& columns) const {
    ColumnSet result;
    std::ranges::set_intersection(columns, columns_, std::inserter(result, result.end()));
    return result;
  }

  // `guards` receives the conditions that must precede those from above `node`.
  void Flatten(PlanNode node, Conjuncts& conjuncts, Conjuncts& guards) {
    const auto* join = std::get_if<Join>(&node.operation);
    const auto* filter = std::get_if<Filter>(&node.operation);
    if ((join != nullptr && join->kind == JoinKind::kInner) ||
        (filter != nullptr && !filter->condition->Has(Expression::kVolatile))) {
      for (PlanNode& child : node.children) Flatten(std::move(child), conjuncts, guards);
      std::ranges::move(
          SplitConjuncts(join != nullptr ? join->condition : filter->condition),
          std::back_inserter(node.guards_outer_conditions || node.is_optimized ? guards
                                                                               : conjuncts));
      return;
    }
    relations_.push_back({.columns = GetDefinedColumns(node),
                          .lateral_columns = KeepOwnColumns(analysis_.GetOuterColumns(node))});
    relations_.back().node = std::move(node);
  }

  void AddCondition(ExpressionPtr conjunct) {
    ColumnSet columns = KeepOwnColumns(analysis_.GetReferences(conjunct));
    conditions_.push_back({std::move(conjunct), std::move(columns)});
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
                          .estimate = right,
                          .semi_join_key_count = join.conjuncts.size()});
    for (ExpressionPtr& conjunct : join.conjuncts) AddCondition(std::move(conjunct));
    return true;
  }

  Conjuncts ListJoinConjuncts(const ColumnSet& left_columns, const Relation& right) const {
    AddPlanningWork(kNodeCreationCost + right.condition_indexes.size() * kNodeVisitCost);
    const auto is_available = [&](ColumnId column) {
      return left_columns.contains(column) || right.columns.contains(column);
    };
    Conjuncts conjuncts;
    for (const size_t index : right.condition_indexes) {
      const Condition& condition = conditions_[index];
      if (std::ranges::all_of(condition.columns, is_available)) {
        conjuncts.push_back(condition.conjunct);
      }
    }
    return conjuncts;
  }

  // Whether `right` and a left relation are hashed tables whose matching rows can be on different
  // groups.
  bool CrossesGroups(const ColumnSet& left_columns, const Relation& right,
                     const Conjuncts& conjuncts) {
    if (!Intersects(distribution_columns_, right.columns) ||
        !Intersects(distribution_columns_, left_columns))
      return false;
    const auto is_distribution_key = [&](const ExpressionPtr& expression) {
      const std::optional<ColumnId> column = GetColumn(expression);
      return column && distribution_columns_.contains(*column);
    };
    return std::ranges::none_of(conjuncts, [&](const ExpressionPtr& conjunct) {
      const std::optional<EqualityKey> key = analysis_.SplitEquality(conjunct, right.columns);
      return key && is_distribution_key(key->inside) && is_distribution_key(key->outside);
    });
  }

  // A filter that keeps `fraction` of the first table keeps that share of the rows that join it.
  Estimate EstimateStep(Estimate left, const ColumnSet& left_columns, const Relation& right,
                        const Conjuncts& conjuncts, double fraction) {
    Estimate whole{right.estimate.row_count * fraction, right.estimate.cost};
    if (conjuncts.empty()) return EstimateJoin(left, whole, right.estimate, false);
    Estimate lookup = EstimatePlan(right.node, conjuncts, analysis_);
    if (analysis_.GetTableRowCounts().empty()) return EstimateJoin(left, whole, lookup, true);
    // Without statistics, the ratio of the row counts replaces the guessed number of rows per key.
    const bool is_sampled = HasSampledMatches(right.node, analysis_);
    const double match_count = std::min(
        lookup.row_count,
        is_sampled ? HUGE_VAL : std::max(whole.row_count / std::max(left.row_count, 1.0), 1.0));
    if (IsIndexLookup(whole, lookup) && match_count < lookup.row_count)
      lookup.cost *= match_count / lookup.row_count;
    if (CrossesGroups(left_columns, right, conjuncts)) {
      lookup.cost += physical::AdaptiveJoin::kRemoteLookupCost + match_count * kRowTransferCost;
      whole.cost += right.estimate.row_count * kRowTransferCost;
      left.cost += kRoundTripCost;
    }
    return EstimateJoin(left, whole, lookup, !is_sampled);
  }

  // Extends `order`, which has its first relation, by the cheapest step each time. A cross product
  // multiplies the cost of all later steps, so it is the last choice. `total` is the first
  // relation's.
  Estimate CompleteOrder(std::vector<size_t>& order, Estimate total) {
    const double fraction =
        GetYieldedFraction(relations_[order[0]].node, total, analysis_.GetTableRowCounts());
    ColumnSet columns = relations_[order[0]].columns;
    std::vector<bool> is_used(relations_.size());
    for (is_used[order[0]] = true; order.size() < relations_.size(); is_used[order.back()] = true) {
      std::optional<Estimate> best;
      bool is_best_cross_product = false;
      order.emplace_back();
      for (size_t index = 0; index < relations_.size(); ++index) {
        if (is_used[index] || !IsSubset(relations_[index].lateral_columns, columns)) continue;
        const Relation& right = relations_[index];
        const Conjuncts conjuncts = ListJoinConjuncts(columns, right);
        const Estimate step = EstimateStep(total, columns, right, conjuncts, fraction);
        const bool is_cross_product =
            conjuncts.empty() && right.lateral_columns.empty() && right.estimate.row_count > 1;
        if (best &&
            std::pair(is_cross_product, step.cost) >= std::pair(is_best_cross_product, best->cost))
          continue;
        is_best_cross_product = is_cross_product;
        best = step;
        order.back() = index;
      }
      // Lateral references point left, so the leftmost unused relation is always available.
      CHECK(best.has_value());
      total = *best;
      AddColumns(relations_[order.back()].columns, columns);
    }
    return total;
  }

  // Whether statistics describe all conditions of `scan`, a filtered or plain one.
  bool HasKnownRowCount(const PlanNode& scan) const {
    if (!HasSampledMatches(scan, analysis_)) return false;
    const auto* filter = std::get_if<Filter>(&scan.operation);
    return filter == nullptr ||
           !analysis_.GetStatistics()
                ->EstimateConjuncts(SplitConjuncts(filter->condition), GetDefinedColumns(scan))
                .has_unknown_value;
  }

  // A key condition, or an index order under a LIMIT, may need only a few rows of a large table. A
  // full scan of a smaller hashed table would instead look up all matches, whose number the
  // guesses do not scale with the large table.
  void RemoveFullScans(std::vector<size_t>& starts) const {
    const RowCounts& row_counts = analysis_.GetTableRowCounts();
    std::vector<double> full_scan_row_counts(relations_.size(), HUGE_VAL);
    double max_indexed_row_count = 0;
    for (const size_t start : starts) {
      const PlanNode& input = GetFirstInput(relations_[start].node);
      const TableReference* source = FindScannedTable(input);
      if (source == nullptr || source->table->IsReplicated()) continue;
      const auto entry = row_counts.find(source->table->storage_id);
      if (entry == row_counts.end()) continue;
      const physical::Scan scan = ChooseScanPath(input, analysis_).scan;
      if (HasSelectiveCondition(scan) || HasOrderingIndex(*source, order_columns_)) {
        if (HasKnownRowCount(input)) continue;
        max_indexed_row_count = std::max(max_indexed_row_count, entry->second);
      } else if (relations_[start].estimate.cost >= entry->second) {  // Not an indexed OR.
        full_scan_row_counts[start] = entry->second;
      }
    }
    std::erase_if(
        starts, [&](size_t start) { return full_scan_row_counts[start] < max_indexed_row_count; });
  }

  // Returns the columns of `relation` that are or equal `order_columns_`, or none if one is
  // missing.
  ColumnSet FindOrderColumns(const Relation& relation) const {
    ColumnSet columns;
    for (const ColumnId column : order_columns_) {
      std::optional<ColumnId> own_column;
      if (relation.columns.contains(column)) own_column = column;
      for (const size_t index : relation.condition_indexes) {
        const std::optional<EqualityKey> key =
            analysis_.SplitEquality(conditions_[index].conjunct, relation.columns);
        if (!own_column && key && GetColumn(key->outside) == column &&
            key->inside->type == key->outside->type)
          own_column = GetColumn(key->inside);
      }
      if (!own_column) return {};
      columns.insert(*own_column);
    }
    return columns;
  }

  std::vector<size_t> ChooseOrder() {
    for (Relation& relation : relations_) {
      if (const auto column = FindDistributionColumn(relation.node))
        distribution_columns_.insert(*column);
      for (size_t index = 0; index < conditions_.size(); ++index) {
        const Condition& condition = conditions_[index];
        if (!Intersects(condition.columns, relation.columns)) continue;
        if (condition.join && IsSubset(condition.columns, relation.columns) &&
            HasSampledMatches(relation.node, analysis_)) {
          relation.has_subquery_join = true;
        } else {
          relation.condition_indexes.push_back(index);
        }
      }
    }
    std::vector<size_t> starts;
    for (size_t index = 0; index < relations_.size(); ++index) {
      if (relations_[index].lateral_columns.empty()) starts.push_back(index);
    }
    RemoveFullScans(starts);
    if (relations_.size() > kMaxRelationCountToTryAll) {
      starts = {std::ranges::min(
          starts, {}, [&](size_t index) { return relations_[index].estimate.row_count; })};
    }
    std::vector<size_t> best_order;
    double best_cost = 0;
    for (const size_t start : starts) {
      std::vector<size_t> order = {start};
      const Relation& first = relations_[start];
      const Estimate total = CompleteOrder(order, first.estimate);
      // Among equal orders, the one with the cheapest start wins.
      double cost = total.cost + first.estimate.cost / 100;
      // The subquery joins of the first relation run before the joins that multiply its rows.
      if (first.has_subquery_join)
        cost -= std::max(total.row_count - first.estimate.row_count, 0.0) / 10;
      // Starting with the sorted relation, look-ups are needed only for its first rows.
      const double read_share = kPageRowCount / std::max(total.row_count, 1.0);
      const ColumnSet order_columns = FindOrderColumns(first);
      if (!HasSampledMatches(first.node, analysis_)) {
        if (!order_columns_.empty() && IsSubset(order_columns_, first.columns)) cost /= 4;
      } else if (read_share < 1 && !order_columns.empty()) {
        const bool has_index =
            HasOrderingIndex(*FindScannedTable(first.node), order_columns,
                             ChooseScanPath(first.node, analysis_).constant_columns);
        std::vector<size_t> page_order = {start};
        const double page_cost =
            CompleteOrder(page_order,
                          {first.estimate.row_count * read_share,
                           first.estimate.cost *
                               (has_index ? std::min(read_share * kOrderedReadCost, 1.0) : 1)})
                .cost;
        if (page_cost < cost) std::tie(cost, order) = std::tie(page_cost, page_order);
      }
      if (!best_order.empty() && cost >= best_cost) continue;
      best_order = std::move(order);
      best_cost = cost;
    }
    return best_order;
  }

  // Evaluates the nested EXISTS conditions of `join` that read no right column once for each row of
  // `left`, and not for each pair of rows.
  PlanNode EvaluateOuterSubqueries(SubqueryJoin& join, PlanNode left) {
    const ColumnSet right_columns = GetDefinedColumns(join.right);
    Conjuncts hoisted;
    std::erase_if(join.conjuncts, [&](const ExpressionPtr& conjunct) {
      const bool is_hoisted = IsInfallibleExistenceTest(*conjunct, analysis_) &&
                              analysis_.HasCorrelatedSubquery(conjunct) &&
                              !Intersects(analysis_.GetReferences(conjunct), right_columns);
      if (is_hoisted) hoisted.push_back(conjunct);
      return is_hoisted;
    });
    if (hoisted.empty()) return left;
    if (join.kind == JoinKind::kSemi)
      return PushDownPredicates(std::move(left), std::move(hoisted), analysis_, order_columns_);
    const ColumnId column = analysis_.GetStatement().AddColumn("outer_condition", TypeId::kBool);
    join.conjuncts.push_back(analysis_.MakeReference(column));
    return MakeNode(Project{{{column, MakeAnd(std::move(hoisted))}}}, std::move(left));
  }

  PlanNode BuildTree(const std::vector<size_t>& order) {
    PlanNode tree;
    ColumnSet columns;
    for (const size_t index : order) {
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
      if (index == order[0]) {
        tree = MakeFilter(std::move(join_conjuncts), std::move(node));
      } else if (const size_t key_count = relations_[index].semi_join_key_count;
                 key_count > 0 && join_conjuncts.size() == key_count) {
        // It does not supply the keys after all. Unlike a DISTINCT, a semi join batches look-ups.
        tree = MakeNode(Join{JoinKind::kSemi, MakeAnd(std::move(join_conjuncts))}, std::move(tree),
                        std::move(node.children[0]));
      } else {
        tree = MakeNode(Join{.condition = MakeAnd(std::move(join_conjuncts))}, std::move(tree),
                        std::move(node));
      }
      for (SubqueryJoin& join : joins) {
        tree = EvaluateOuterSubqueries(join, std::move(tree));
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
  ColumnSet distribution_columns_;  // Of the relations that are hashed tables.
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
