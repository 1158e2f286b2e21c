#include "sql/planner/lock_recheck.h"

#include "sql/planner/row_changes.h"

namespace snapshard::sql {
namespace {

Subplan MakeBufferScan(PlanBuilder& builder, uint32_t buffer, std::vector<ColumnId> columns) {
  physical::BufferScan scan;
  scan.buffer = buffer;
  return builder.MakeLeaf(scan, std::move(columns), Site::kCoordinator);
}

void AddRechecks(PlanBuilder& builder, Subplan& plan, const LockRows& locks) {
  const ExpressionPtr guard = MakeParameter(*builder.GetPlan().recheck_parameter, TypeId::kBool);
  for (const LockRows::Target& target : locks.targets) {
    const TableDefinition& table = *target.table.table;
    const RowImage image{target.table.columns, builder.GetRowKeyColumn(target.table)};
    const physical::LockKey lock{.key = *image.key, .mode = target.mode, .table_name = table.name};
    const Route route = table.IsReplicated() ? Route{.kind = RouteKind::kFirstReplica}
                                             : GetRowRoute(builder, table, image);
    RunOnGroups(builder, plan, route, guard, physical::ApplyKind::kSemi,
                [&](Subplan& row) { builder.AddNode(row, lock); });
  }
}

}  // namespace

const PlanNode* FindOutermostLocks(const PlanNode& root) {
  const PlanNode* node = &root;
  while (std::holds_alternative<Project>(node->operation) ||
         std::holds_alternative<Limit>(node->operation)) {
    node = &node->children[0];
  }
  return std::holds_alternative<LockRows>(node->operation) ? node : nullptr;
}

bool HasLimitAboveLocks(const PlanNode& root) {
  if (std::holds_alternative<LockRows>(root.operation)) return false;
  const auto* limit = std::get_if<Limit>(&root.operation);
  return (limit != nullptr && limit->count != nullptr) || HasLimitAboveLocks(root.children[0]);
}

Subplan BuildContinuableInput(PlanBuilder& builder, const PlanNode& node, const Request& request) {
  const physical::Limit limit{.limit = *request.limit, .is_partial = true};
  Subplan plan = builder.Build(node.children[0], request);
  builder.KeepColumns(plan, request.columns);
  builder.AddNode(plan, limit);
  builder.Gather(plan);
  builder.KeepColumns(plan, request.columns);  // Drops the merge keys.
  builder.AddNode(plan, limit);

  Subplan all_rows = builder.Build(node.children[0],
                                   {.columns = request.columns, .preference = request.preference});
  builder.ArrangeColumns(all_rows, plan.node.columns);
  builder.Gather(all_rows);

  physical::ContinueAfterLimit continuation;
  continuation.limit = limit.limit;
  for (const LockRows::Target& target : std::get<LockRows>(node.operation).targets) {
    continuation.keys.emplace_back(builder.GetRowKeyColumn(target.table));
  }
  // A join can yield different rows with the same locked keys.
  bool has_join = false;
  VisitNodes(node, [&](const PlanNode& part) {
    has_join |= std::holds_alternative<Join>(part.operation);
  });
  if (has_join) {
    for (const ColumnId column : plan.node.columns) continuation.keys.emplace_back(column);
  }
  builder.AddNode(plan, std::move(continuation));
  plan.node.children.push_back(std::move(all_rows.node));
  return plan;
}

PhysicalNode BuildRecheckingRoot(PlanBuilder& builder) {
  const BoundStatement& statement = builder.GetAnalysis().GetStatement();
  const auto& locks = std::get<LockRows>(FindOutermostLocks(statement.root)->operation);
  ColumnSet columns(statement.output_columns.begin(), statement.output_columns.end());
  for (const LockRows::Target& target : locks.targets)
    RequestTargetRow(builder, target.table, columns);
  Subplan query = builder.Build(statement.root, {.columns = columns});
  builder.KeepColumns(query, columns);
  builder.Gather(query);
  const uint32_t buffer = builder.AddBuffer("locked_rows");
  Subplan plan = MakeBufferScan(builder, buffer, query.node.columns);
  builder.GetPlan().initial_steps.push_back({.node = std::move(query.node), .buffer = buffer});
  AddRechecks(builder, plan, locks);
  builder.ArrangeColumns(plan, statement.output_columns);
  return std::move(plan.node);
}

Subplan BuildRecheckBelowLimit(PlanBuilder& builder, Subplan locked_rows, const LockRows& locks,
                               const RowLimit& limit) {
  const uint32_t buffer = builder.AddBuffer("locked_rows");
  builder.GetPlan().locked_rows_buffer = buffer;
  Subplan first_rows = MakeBufferScan(builder, buffer, locked_rows.node.columns);
  builder.AddNode(first_rows, physical::Limit{.limit = limit});
  builder.KeepColumns(first_rows, {});
  builder.GetPlan().initial_steps.push_back(
      {.node = std::move(first_rows.node), .buffer = builder.AddBuffer("first_rows")});
  Subplan plan = MakeBufferScan(builder, buffer, locked_rows.node.columns);
  builder.GetPlan().buffers[buffer].producer = std::move(locked_rows.node);
  AddRechecks(builder, plan, locks);
  return plan;
}

}  // namespace snapshard::sql
