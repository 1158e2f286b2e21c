#include "sql/planner/subquery_batching.h"

#include "sql/executor/request_pattern.h"
#include "sql/functions/registry.h"
#include "sql/planner/on_demand_locks.h"
#include "sql/planner/predicate_pushdown.h"
#include "sql/planner/statistics.h"

namespace snapshard::sql {
namespace {

constexpr double kMinBatchedRowCount = 5;
constexpr size_t kMaxSemiJoinStepCount = 3;
// The rows that the first run of a batched semi join tries for one left row in one step.
constexpr int64_t kFirstCandidateCount = 8;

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
// match, and otherwise NULL. `limit_rows` can add nodes above the step's rows.
ExpressionPtr AddStep(PlanBuilder& builder, Subplan& plan, const PlanNode& step,
                      const ColumnSet& needed_columns, const ExpressionPtr& guard,
                      absl::FunctionRef<void(Subplan&)> limit_rows) {
  const ColumnId is_matched = builder.AddColumn("is_matched", TypeId::kBool);
  builder.AddApply(plan, physical::ApplyKind::kLeft, guard, [&] {
    Subplan rows = builder.Build(step, {.columns = needed_columns});
    limit_rows(rows);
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

// Keeps the first `count` rows of each group.
void AddGroupLimit(PlanBuilder& builder, Subplan& rows, const ExpressionPtr& count) {
  builder.AddNode(rows,
                  physical::Limit{.limit = {count, MakeBigint(std::nullopt)}, .is_partial = true});
}

// Numbers the rows of each group, and returns that column.
ExpressionPtr AddCandidateNumber(PlanBuilder& builder, Subplan& rows) {
  const ColumnId number = builder.AddColumn("candidate_number", TypeId::kInt8);
  const BoundFunction function{FindOverloads("row_number")[0], {}, TypeId::kInt8};
  builder.AddNode(rows, physical::Window{.calls = {{.function = function}}}, {number});
  return MakeColumn(number, TypeId::kInt8);
}

// Returns child 1 of a BatchedSemiJoin whose left rows are those of `plan`. `limited_steps` are
// those of `steps` that can multiply the candidates.
PhysicalNode BuildCandidateSearch(PlanBuilder& builder, Subplan& plan,
                                  std::span<const PlanNode> steps,
                                  std::span<const PlanNode* const> limited_steps,
                                  ColumnSet needed_columns) {
  Subplan search = MakePlaceholder(plan);
  const auto add_input = [&](std::string name) {
    const ColumnId column = builder.AddColumn(std::move(name), TypeId::kInt8);
    search.node.columns.push_back(column);
    needed_columns.insert(column);
    return MakeColumn(column, TypeId::kInt8);
  };
  const ExpressionPtr ordinal = add_input("ordinal");
  const ExpressionPtr limit = add_input("candidate_limit");
  const ExpressionPtr previous_limit = add_input("previous_limit");
  builder.KeepColumns(search, needed_columns);
  ExpressionPtr has_row;
  ExpressionPtr reaches_limit = MakeBoolConstant(false);
  for (const PlanNode& step : steps) {
    has_row = AddStep(builder, search, step, needed_columns, has_row, [&](Subplan& rows) {
      if (&step == &steps.back() && !YieldsAtMostOneRow(rows.node))
        AddGroupLimit(builder, rows, MakeBigint(1));
      if (std::ranges::count(limited_steps, &step) == 0) return;
      AddGroupLimit(builder, rows, limit);
      const ExpressionPtr number = AddCandidateNumber(builder, rows);
      // A group scans in the order of keys, so the previous run has tried its first rows.
      if (limited_steps.size() == 1 && rows.site == Site::kDataNodes)
        builder.AddFilter(rows, {MakeComparison(Comparison::kGreater, number, previous_limit)});
      needed_columns.insert(number->index);
      reaches_limit = MakeOr({reaches_limit, MakeComparison(Comparison::kEqual, number, limit)});
    });
  }
  builder.AddReplacingNode(
      search, physical::Project{{ordinal, has_row, reaches_limit}},
      {ordinal->index, has_row->index, builder.AddColumn("reaches_limit", TypeId::kBool)});
  return std::move(search.node);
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
    has_row = AddStep(builder, plan, step, needed_columns, has_row, [](Subplan&) {});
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
                           absl::FunctionRef<void(Subplan&)> add_apply) {
  const Statistics* statistics = builder.GetAnalysis().GetStatistics();
  std::vector<PlanNode> steps;
  if (statistics == nullptr || plan.row_count < kMinBatchedRowCount ||
      !CollectSteps(right, steps) || steps.size() < 2 || steps.size() > kMaxSemiJoinStepCount ||
      !IsSelfContainedTree(right, builder) || ForbidsReadAhead(plan.node, builder.GetPlan()) ||
      !SendsRequestsForEachRow(plan, add_apply))
    return false;
  ColumnSet needed_columns;
  VisitNodes(right, [&](const PlanNode& node) {
    needed_columns = builder.AddReferences(node, std::move(needed_columns));
  });
  std::vector<const PlanNode*> limited_steps;
  for (const PlanNode& step : std::span(steps).first(steps.size() - 1)) {
    if (!IsUniqueLookup(step, builder.GetAnalysis())) limited_steps.push_back(&step);
  }
  physical::BatchedSemiJoin join;
  join.is_anti = is_anti;
  join.first_limit =
      std::max<int64_t>(kFirstCandidateCount / statistics->GetOptions().group_count, 2);
  builder.Gather(plan);
  PhysicalNode search =
      BuildCandidateSearch(builder, plan, steps, limited_steps, std::move(needed_columns));
  builder.AddNode(plan, join);
  plan.node.children.push_back(std::move(search));
  return true;
}

}  // namespace snapshard::sql
