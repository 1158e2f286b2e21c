#include "sql/planner/subquery_batching.h"

#include "sql/executor/request_pattern.h"
#include "sql/planner/predicate_pushdown.h"

namespace snapshard::sql {
namespace {

constexpr double kMinBatchedRowCount = 5;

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

std::optional<JoinChain> MatchJoinChain(const Subquery& subquery, const PlanBuilder& builder) {
  if (subquery.kind != SubqueryKind::kScalar) return std::nullopt;
  bool is_self_contained = builder.IsSelfContained(subquery.value);
  VisitNodes(subquery.plan, [&](const PlanNode& node) {
    VisitExpressions(node, [&](const ExpressionPtr& entry) {
      is_self_contained &= builder.IsSelfContained(entry);
    });
  });
  if (!is_self_contained) return std::nullopt;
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
// match, and otherwise NULL.
ExpressionPtr AddStep(PlanBuilder& builder, Subplan& plan, const PlanNode& step,
                      const ColumnSet& needed_columns, const ExpressionPtr& guard) {
  const ColumnId is_matched = builder.AddColumn("is_matched", TypeId::kBool);
  builder.AddApply(plan, physical::ApplyKind::kLeft, guard, [&] {
    Subplan rows = builder.Build(step, {.columns = needed_columns});
    builder.AddProjection(rows, {{is_matched, MakeBoolConstant(true)}}, &needed_columns);
    return rows;
  });
  return MakeColumn(is_matched, TypeId::kBool);
}

void AddJoinChain(PlanBuilder& builder, Subplan& plan, const Subquery& subquery, JoinChain chain,
                  const ExpressionPtr& guard) {
  ColumnSet kept_columns(plan.node.columns.begin(), plan.node.columns.end());
  ColumnSet needed_columns = builder.GetAnalysis().GetReferences(subquery.value);
  VisitNodes(subquery.plan, [&](const PlanNode& node) {
    needed_columns = builder.AddReferences(node, std::move(needed_columns));
  });
  if (chain.aggregate != nullptr) {
    // Look-ups keep the rows of one outer row adjacent, and this separates equal outer rows.
    // row_number() would do so only after buffering all of them.
    builder.AddProjection(
        plan,
        {{builder.AddColumn("outer_row", TypeId::kUuid), MakeBuiltinCall("gen_random_uuid", {})}},
        nullptr);
  }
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
  if (!chain || (chain->aggregate != nullptr && ForbidsReadAhead(plan.node, builder.GetPlan())))
    return add_apply(plan);
  Subplan trial = MakePlaceholder(plan);
  add_apply(trial);
  // A Project above the Apply removes the columns of its prefetched rows.
  const bool has_projection = std::holds_alternative<physical::Project>(trial.node.operation);
  const PhysicalNode& apply = has_projection ? trial.node.children[0] : trial.node;
  if (!SendsRequestsInEachRun(apply.children[1])) return add_apply(plan);
  AddJoinChain(builder, plan, subquery, *std::move(chain), guard);
}

}  // namespace snapshard::sql
