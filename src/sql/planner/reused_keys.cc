// Finds the references that an action has missed, if the statement gives their key to another row.
//
// An action runs under the transaction's snapshot, so it misses a reference that was committed
// later. A reused key also has valid references. The statement has written all of those, so the
// transaction's snapshot and the latest one both show them. The action has therefore missed a
// reference exactly if the latest snapshot shows more.

#include "sql/expression/resolver.h"
#include "sql/planner/foreign_keys.h"

namespace snapshard::sql {

void ForeignKeyPlanner::AddReusedKeyCheck(Step& action) {
  if (!assigned_key_ids_.contains(action.key.id)) return;
  std::vector<ColumnId> old_key = action.columns;
  old_key.resize(action.key.columns.size());
  Subplan plan =
      builder_.Build(MakeQueueScan(action), {.columns = {old_key.begin(), old_key.end()}});
  Enqueue(plan, action.MakeSuccessor(StepKind::kReferenceCount), old_key, {});
  builder_.AddNode(plan, physical::Filter{MakeBoolConstant(false)});
  action.PrependCheck(std::move(plan.node));
}

PlanNode ForeignKeyPlanner::MakeReferenceCount(const Step& step, PlanNode keys, ColumnId count) {
  const StatementAnalysis& analysis = builder_.GetAnalysis();
  const TableReference child = MakeTableReference(step.child);
  const ExpressionPtr reference = analysis.MakeReference(child.columns[step.key.columns[0]]);
  Aggregate aggregate{
      .calls = {{count,
                 ExpressionResolver().ResolveFunction("count", {reference})->function,
                 {reference}}}};
  for (const ColumnId column : step.columns)
    aggregate.keys.push_back({column, analysis.MakeReference(column)});
  return MakeNode(std::move(aggregate),
                  MakeKeyJoin(step, JoinKind::kLeft, std::move(keys), child, step.key.columns));
}

PhysicalNode ForeignKeyPlanner::BuildReferenceCount(const Step& step) {
  Aggregate distinct;
  for (const ColumnId column : step.columns)
    distinct.keys.push_back({column, builder_.GetAnalysis().MakeReference(column)});
  PlanNode reused_keys =
      MakeNode(std::move(distinct),
               MakeKeyJoin(step, JoinKind::kSemi, MakeQueueScan(step),
                           MakeTableReference(step.parent), step.key.referenced_columns));
  std::vector<ColumnId> values = step.columns;
  values.push_back(builder_.AddColumn("reference_count", TypeId::kInt8));
  Subplan plan = builder_.Build(MakeReferenceCount(step, std::move(reused_keys), values.back()),
                                {.columns = {values.begin(), values.end()}});
  builder_.Gather(plan);
  Enqueue(plan, step.MakeSuccessor(StepKind::kReferenceCountCheck), values, {});
  return std::move(plan.node);
}

PlanNode ForeignKeyPlanner::MakeCountComparison(const Step& step) {
  const StatementAnalysis& analysis = builder_.GetAnalysis();
  const ColumnId latest_count = builder_.AddColumn("latest_count", TypeId::kInt8);
  return MakeFilter({MakeComparison(Comparison::kGreater, analysis.MakeReference(latest_count),
                                    analysis.MakeReference(step.columns.back()))},
                    MakeReferenceCount(step, MakeQueueScan(step), latest_count));
}

}  // namespace snapshard::sql
