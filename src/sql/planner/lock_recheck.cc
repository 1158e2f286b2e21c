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

bool HasJoin(const PlanNode& node) {
  return std::holds_alternative<Join>(node.operation) ||
         std::ranges::any_of(node.children, HasJoin);
}

// Adds the columns that can differ between two runs, such as a sum of floating-point numbers, the
// result of a subquery, or a setting.
void CollectUnstableColumns(const PlanBuilder& builder, const PlanNode& node, ColumnSet& columns) {
  for (const PlanNode& child : node.children) CollectUnstableColumns(builder, child, columns);
  if (const auto* aggregate = std::get_if<Aggregate>(&node.operation)) {
    for (const AggregateCall& call : aggregate->calls) columns.insert(call.column);
  } else if (const auto* operation = std::get_if<SetOperation>(&node.operation)) {
    AddColumns(operation->columns, columns);
  } else if (const auto* project = std::get_if<Project>(&node.operation)) {
    for (const auto& [column, value] : project->columns) {
      if (!builder.IsSelfContained(value) ||
          Intersects(builder.GetAnalysis().GetReferences(value), columns))
        columns.insert(column);
    }
  }
}

bool IsStreaming(const PlanNode& node) {
  return std::holds_alternative<Project>(node.operation) ||
         std::holds_alternative<Filter>(node.operation) ||
         std::holds_alternative<Limit>(node.operation);
}

template <typename Node>
Node& SkipStreamingNodes(Node& node) {
  return IsStreaming(node) ? SkipStreamingNodes(node.children[0]) : node;
}

// Returns the nodes from the root to the first one that is neither streaming nor the scan of a
// non-recursive WITH query.
std::vector<const PlanNode*> ListResultPath(const BoundStatement& statement) {
  for (std::vector<const PlanNode*> path = {&statement.root};;) {
    const auto* scan = std::get_if<CommonTableScan>(&path.back()->operation);
    if (scan != nullptr && !statement.common_tables[scan->index].is_recursive) {
      path.push_back(&statement.common_tables[scan->index].plan);
    } else if (IsStreaming(*path.back())) {
      path.push_back(path.back()->children.data());
    } else {
      return path;
    }
  }
}

bool HasLimit(std::span<const PlanNode* const> path) {
  return std::ranges::any_of(
      path, [](const PlanNode* node) { return std::holds_alternative<Limit>(node->operation); });
}

// Replaces `row_count` by a parameter, unless each of its evaluations has the same result anyway.
// An error is deferred to the Limit node, which may never run.
void EvaluateInInitialStep(PlanBuilder& builder, ExpressionPtr& row_count) {
  if (!row_count || (CanRunOnDataNode(*row_count) && !row_count->Has(Expression::kUsesColumns)))
    return;
  Values values;
  values.columns = {builder.AddColumn("row_count", row_count->type)};
  values.rows = {{row_count}};
  Subplan plan = builder.Build(MakeNode(values), {.columns = {values.columns[0]}});
  builder.Gather(plan);
  const uint32_t parameter = builder.AddParameter("row_count");
  const uint32_t error_parameter = builder.AddParameter("row_count_error");
  builder.GetPlan().initial_steps.push_back(
      {.node = std::move(plan.node), .parameter = parameter, .error_parameter = error_parameter});
  row_count = builder.MakeParameterRead(parameter, row_count->type);
}

// The nodes above the locks run twice. An initial step runs them without the select list, which
// locks the rows that the result needs. The root reads only as many rows as each fetch returns.
PhysicalNode BuildLimitedRoot(PlanBuilder& builder) {
  const BoundStatement& statement = builder.GetAnalysis().GetStatement();
  const uint32_t buffer = builder.AddBuffer("locked_rows");
  builder.GetPlan().locked_rows_buffer = buffer;
  PlanNode root = statement.root;
  for (PlanNode* node = &root; IsStreaming(*node); node = node->children.data()) {
    if (auto* limit = std::get_if<Limit>(&node->operation)) {
      EvaluateInInitialStep(builder, limit->offset);
      EvaluateInInitialStep(builder, limit->count);
    }
  }
  const std::vector<ColumnId>& columns = statement.output_columns;
  Subplan result = builder.Build(root, {.columns = {columns.begin(), columns.end()}});
  builder.ArrangeColumns(result, columns);
  for (PhysicalNode* node = &result.node; !node->children.empty(); node = node->children.data()) {
    if (auto* remote = std::get_if<physical::RemoteApply>(&node->operation))
      remote->apply.avoids_read_ahead = true;
  }

  for (PlanNode* node = &root; IsStreaming(*node); node = node->children.data()) {
    if (auto* project = std::get_if<Project>(&node->operation)) {
      std::erase_if(project->columns, [](const ComputedColumn& column) {
        return column.expression->Has(Expression::kVolatile);
      });
    }
  }
  SkipStreamingNodes(root) =
      MakeNode(CommonTableScan{.index = builder.RegisterBuffer(buffer),
                               .columns = builder.GetPlan().buffers[buffer].producer->columns});
  Subplan first_rows = builder.Build(root, {});
  builder.KeepColumns(first_rows, {});
  builder.GetPlan().initial_steps.push_back(
      {.node = std::move(first_rows.node), .buffer = builder.AddBuffer("first_rows")});
  return std::move(result.node);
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

bool StreamsLockedRows(const BoundStatement& statement) {
  const std::vector<const PlanNode*> path = ListResultPath(statement);
  if (!std::holds_alternative<LockRows>(path.back()->operation)) return false;
  bool has_other_effect = false;
  std::map<uint32_t, size_t> scan_counts;
  const auto visit_tree = [&](const PlanNode& root) {
    has_other_effect |= ModifiesTable(root);
    VisitNodes(root, [&](const PlanNode& node) {
      has_other_effect |= std::holds_alternative<LockRows>(node.operation) && &node != path.back();
      if (const auto* scan = std::get_if<CommonTableScan>(&node.operation))
        ++scan_counts[scan->index];
    });
  };
  visit_tree(statement.root);
  for (const Subquery& subquery : statement.subqueries) visit_tree(subquery.plan);
  for (const CommonTable& table : statement.common_tables) visit_tree(table.plan);
  return !has_other_effect && std::ranges::all_of(path, [&](const PlanNode* node) {
    const auto* scan = std::get_if<CommonTableScan>(&node->operation);
    return scan == nullptr || scan_counts[scan->index] == 1;
  });
}

bool CanRecheckRows(StatementAnalysis& analysis) {
  const std::vector<const PlanNode*> path = ListResultPath(analysis.GetStatement());
  bool is_volatile = false;
  ColumnSet tested_columns;
  const auto add_expression = [&](const ExpressionPtr& expression) {
    is_volatile |= expression->Has(Expression::kVolatile);
    analysis.AddReferences(expression, tested_columns);
  };
  for (const PlanNode* node : path) {
    if (const auto* filter = std::get_if<Filter>(&node->operation)) {
      add_expression(filter->condition);
    } else if (const auto* project = std::get_if<Project>(&node->operation)) {
      for (const ComputedColumn& column : project->columns) {
        if (tested_columns.contains(column.column)) add_expression(column.expression);
      }
    }
  }
  return !is_volatile || !HasLimit(path);
}

void InlineLockingQueries(BoundStatement& statement) {
  PlanNode* node = &SkipStreamingNodes(statement.root);
  while (const auto* scan = std::get_if<CommonTableScan>(&node->operation)) {
    CommonTable& table = statement.common_tables[scan->index];
    Project renaming;
    for (size_t index = 0; index < scan->columns.size(); ++index)
      renaming.columns.push_back(
          {scan->columns[index], statement.MakeReference(table.columns[index])});
    *node = MakeNode(std::move(renaming), std::exchange(table.plan, MakeNode(Values{})));
    node = &SkipStreamingNodes(*node);
  }
}

bool CanRepeatInput(const PlanBuilder& builder, const PlanNode& input, const ColumnSet& columns) {
  if (HasSideEffects(input) || DependsOnRowOrder(input)) return false;
  if (!HasJoin(input)) return true;
  ColumnSet unstable_columns;
  CollectUnstableColumns(builder, input, unstable_columns);
  return !Intersects(columns, unstable_columns);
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
  if (HasJoin(node)) {
    for (const ColumnId column : plan.node.columns) continuation.keys.emplace_back(column);
  }
  builder.AddNode(plan, std::move(continuation));
  plan.node.children.push_back(std::move(all_rows.node));
  return plan;
}

PhysicalNode BuildRecheckingRoot(PlanBuilder& builder) {
  const BoundStatement& statement = builder.GetAnalysis().GetStatement();
  if (HasLimit(ListResultPath(statement))) return BuildLimitedRoot(builder);
  const auto& locks = std::get<LockRows>(SkipStreamingNodes(statement.root).operation);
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

Subplan BuildRecheckBelowLimit(PlanBuilder& builder, Subplan locked_rows, const LockRows& locks) {
  const uint32_t buffer = *builder.GetPlan().locked_rows_buffer;
  Subplan plan = MakeBufferScan(builder, buffer, locked_rows.node.columns);
  builder.GetPlan().buffers[buffer].producer = std::move(locked_rows.node);
  AddRechecks(builder, plan, locks);
  return plan;
}

}  // namespace snapshard::sql
