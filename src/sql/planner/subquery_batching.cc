#include "sql/planner/subquery_batching.h"

#include <cmath>

#include "sql/executor/request_pattern.h"
#include "sql/functions/registry.h"
#include "sql/planner/predicate_pushdown.h"
#include "sql/planner/statistics.h"

namespace snapshard::sql {
namespace {

constexpr double kMinBatchedRowCount = 5;
constexpr size_t kMaxSemiJoinStepCount = 3;
// The rows that a batched semi join tries for one left row. They cost a few round trips.
constexpr double kMaxCandidateCount = 256;

// A scalar subquery: projections over an optional aggregate over inner joins of tables.
struct JoinChain {
  std::vector<PlanNode> steps;  // Each is a table, filtered by conditions on it and earlier steps.
  const Aggregate* aggregate = nullptr;
  std::vector<const Project*> projections;  // The lowest is first.
};

const TableScan* FindFilteredScan(const PlanNode& node) {
  return std::get_if<TableScan>(
      &(std::holds_alternative<Filter>(node.operation) ? node.children[0] : node).operation);
}

// Returns false unless `node` is a left-deep tree of inner joins of tables.
bool CollectSteps(const PlanNode& node, std::vector<PlanNode>& steps) {
  const auto* join = std::get_if<Join>(&node.operation);
  if (join == nullptr) {
    steps.push_back(node);
  } else if (join->kind == JoinKind::kInner && CollectSteps(node.children[0], steps)) {
    steps.push_back(MakeFilter(SplitConjuncts(join->condition), node.children[1]));
  } else {
    return false;
  }
  return FindFilteredScan(steps.back()) != nullptr;
}

bool IsUniqueLookup(const PlanNode& step, StatementAnalysis& analysis) {
  const auto* filter = std::get_if<Filter>(&step.operation);
  if (filter == nullptr) return false;
  const AccessPath path = ChooseAccessPath(FindFilteredScan(step)->source,
                                           SplitConjuncts(filter->condition), {}, analysis);
  return path.scan.is_point && !path.scan.array_index;
}

bool IsSelfContainedTree(const PlanNode& root, const PlanBuilder& builder) {
  bool is_self_contained = true;
  VisitNodes(root, [&](const PlanNode& node) {
    VisitExpressions(node, [&](const ExpressionPtr& entry) {
      is_self_contained &= builder.IsSelfContained(entry);
    });
  });
  return is_self_contained;
}

std::optional<JoinChain> MatchJoinChain(const Subquery& subquery, const PlanBuilder& builder) {
  if (subquery.kind != SubqueryKind::kScalar || !builder.IsSelfContained(subquery.value) ||
      !IsSelfContainedTree(subquery.plan, builder))
    return std::nullopt;
  JoinChain chain;
  const PlanNode* node = &subquery.plan;
  for (; std::holds_alternative<Project>(node->operation); node = node->children.data()) {
    chain.projections.insert(chain.projections.begin(), &std::get<Project>(node->operation));
  }
  chain.aggregate = std::get_if<Aggregate>(&node->operation);
  if (chain.aggregate != nullptr) {
    if (!chain.aggregate->keys.empty()) return std::nullopt;
    node = node->children.data();
  }
  if (!CollectSteps(*node, chain.steps) || chain.steps.size() < 2) return std::nullopt;
  // Without an aggregate, nothing would notice a second row.
  const auto is_unique = [&](const PlanNode& step) {
    return IsUniqueLookup(step, builder.GetAnalysis());
  };
  if (chain.aggregate == nullptr && !std::ranges::all_of(chain.steps, is_unique))
    return std::nullopt;
  return chain;
}

bool ForbidsReadAhead(const PhysicalNode& node, const ExecutablePlan& plan) {
  return plan.locks_on_demand || std::holds_alternative<physical::SplitBatches>(node.operation) ||
         (!node.children.empty() && ForbidsReadAhead(node.children[0], plan));
}

// Adds `step` as a left join of the rows that pass `guard`. Returns a column that is TRUE for a
// match, and otherwise NULL. With `max_row_count`, a group yields only that many matches for a row.
ExpressionPtr AddStep(PlanBuilder& builder, Subplan& plan, const PlanNode& step,
                      const ColumnSet& needed_columns, const ExpressionPtr& guard,
                      std::optional<int64_t> max_row_count = std::nullopt) {
  const ColumnId is_matched = builder.AddColumn("is_matched", TypeId::kBool);
  builder.AddApply(plan, physical::ApplyKind::kLeft, guard, [&] {
    Subplan rows = builder.Build(step, {.columns = needed_columns});
    if (max_row_count)
      builder.AddNode(
          rows, physical::Limit{.limit = {MakeBigint(max_row_count), MakeBigint(std::nullopt)},
                                .is_partial = true});
    builder.AddProjection(rows, {{is_matched, MakeBoolConstant(true)}}, &needed_columns);
    return rows;
  });
  return MakeColumn(is_matched, TypeId::kBool);
}

// Look-ups keep the rows of one outer row adjacent, and this separates equal outer rows.
// row_number() would do so only after buffering all of them.
void AddOuterRowId(PlanBuilder& builder, Subplan& plan) {
  builder.AddProjection(
      plan,
      {{builder.AddColumn("outer_row", TypeId::kUuid), MakeBuiltinCall("gen_random_uuid", {})}},
      nullptr);
}

// Whether the Apply that `add_apply` would add to `plan` costs round trips for each row.
bool SendsRequestsForEachRow(Subplan& plan, absl::FunctionRef<void(Subplan&)> add_apply) {
  Subplan trial = MakePlaceholder(plan);
  add_apply(trial);
  // A Project above the Apply removes the columns of its prefetched rows.
  const bool has_projection = std::holds_alternative<physical::Project>(trial.node.operation);
  const PhysicalNode& apply = has_projection ? trial.node.children[0] : trial.node;
  return SendsRequestsInEachRun(apply.children[1]);
}

// Returns count(*) of the rows that satisfy `filter`, which may be null.
AggregateCall MakeRowCount(PlanBuilder& builder, std::string name, ExpressionPtr filter) {
  const auto overloads = FindOverloads("count");
  const auto definition = std::ranges::find_if(
      overloads, [](const FunctionDefinition* entry) { return entry->argument_types.empty(); });
  return {.column = builder.AddColumn(std::move(name), TypeId::kInt8),
          .function = {*definition, {}, TypeId::kInt8},
          .filter = std::move(filter)};
}

void AddJoinChain(PlanBuilder& builder, Subplan& plan, const Subquery& subquery, JoinChain chain,
                  const ExpressionPtr& guard) {
  ColumnSet kept_columns(plan.node.columns.begin(), plan.node.columns.end());
  ColumnSet needed_columns = builder.GetAnalysis().GetReferences(subquery.value);
  VisitNodes(subquery.plan, [&](const PlanNode& node) {
    needed_columns = builder.AddReferences(node, std::move(needed_columns));
  });
  if (chain.aggregate != nullptr) AddOuterRowId(builder, plan);
  const std::vector<ColumnId> outer_columns = plan.node.columns;
  ExpressionPtr has_row = guard;
  for (const PlanNode& step : chain.steps)
    has_row = AddStep(builder, plan, step, needed_columns, has_row);
  if (chain.aggregate != nullptr) {
    std::vector<AggregateCall> calls = chain.aggregate->calls;
    for (AggregateCall& call : calls) {
      call.filter =
          call.filter ? MakeConditional(has_row, call.filter, MakeBoolConstant(false)) : has_row;
    }
    AddSortedAggregate(builder, plan, outer_columns, calls);
    has_row = guard;
  }
  const Project result{{{subquery.result, subquery.value}}};
  chain.projections.push_back(&result);
  for (const Project* projection : chain.projections) {
    std::vector<ComputedColumn> columns;
    for (const auto& [column, value] : projection->columns) {
      if (column != subquery.result && !needed_columns.contains(column)) continue;
      columns.push_back(
          {column,
           has_row ? MakeConditional(has_row, value, MakeConstant({}, value->type)) : value});
    }
    builder.AddProjection(plan, columns, nullptr);
  }
  kept_columns.insert(subquery.result);
  builder.KeepColumns(plan, kept_columns);
}

}  // namespace

void AddCorrelatedSubquery(PlanBuilder& builder, Subplan& plan, const Subquery& subquery,
                           const ExpressionPtr& guard,
                           absl::FunctionRef<void(Subplan&)> add_apply) {
  std::optional<JoinChain> chain =
      plan.row_count < kMinBatchedRowCount ? std::nullopt : MatchJoinChain(subquery, builder);
  // An aggregate reads the next batch before it yields the last row of the current one.
  if (!chain || (chain->aggregate != nullptr && ForbidsReadAhead(plan.node, builder.GetPlan())) ||
      !SendsRequestsForEachRow(plan, add_apply))
    return add_apply(plan);
  AddJoinChain(builder, plan, subquery, *std::move(chain), guard);
}

bool TryAddBatchedSemiJoin(PlanBuilder& builder, Subplan& plan, const PlanNode& right, bool is_anti,
                           absl::FunctionRef<void(Subplan&, const ExpressionPtr&)> add_apply) {
  const Statistics* statistics = builder.GetAnalysis().GetStatistics();
  std::vector<PlanNode> steps;
  if (statistics == nullptr || plan.row_count < kMinBatchedRowCount ||
      !CollectSteps(right, steps) || steps.size() < 2 || steps.size() > kMaxSemiJoinStepCount ||
      !IsSelfContainedTree(right, builder) || ForbidsReadAhead(plan.node, builder.GetPlan()) ||
      !SendsRequestsForEachRow(plan, [&](Subplan& trial) { add_apply(trial, nullptr); }))
    return false;
  const ColumnSet kept_columns(plan.node.columns.begin(), plan.node.columns.end());
  ColumnSet needed_columns;
  VisitNodes(right, [&](const PlanNode& node) {
    needed_columns = builder.AddReferences(node, std::move(needed_columns));
  });
  // A batch cannot stop at the first match, so it tries only some candidates for each row.
  const auto max_row_count = static_cast<int64_t>(
      std::max(std::pow(kMaxCandidateCount, 1.0 / static_cast<double>(steps.size() - 1)) /
                   statistics->GetOptions().group_count,
               2.0));
  AddOuterRowId(builder, plan);
  const std::vector<ColumnId> outer_columns = plan.node.columns;
  ExpressionPtr has_row;
  for (const PlanNode& step : steps)
    has_row = AddStep(builder, plan, step, needed_columns, has_row,
                      &step == &steps.back() ? 1 : max_row_count);
  const std::vector calls = {MakeRowCount(builder, "match_count", has_row),
                             MakeRowCount(builder, "candidate_count", nullptr)};
  AddSortedAggregate(builder, plan, outer_columns, calls);
  const auto make_minimum_test = [](const AggregateCall& call, int64_t minimum) {
    return MakeComparison(Comparison::kGreaterOrEqual, MakeColumn(call.column, TypeId::kInt8),
                          MakeBigint(minimum));
  };
  const ExpressionPtr has_match = make_minimum_test(calls[0], 1);
  const ExpressionPtr may_have_untried_rows = make_minimum_test(calls[1], max_row_count);
  builder.AddFilter(plan,
                    {is_anti ? MakeNot(has_match) : MakeOr({has_match, may_have_untried_rows})});
  add_apply(plan, is_anti ? may_have_untried_rows : MakeNot(has_match));
  builder.KeepColumns(plan, kept_columns);
  return true;
}

}  // namespace snapshard::sql
