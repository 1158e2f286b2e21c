#include "sql/planner/planner.h"

#include <set>

#include "sql/planner/estimation.h"
#include "sql/planner/foreign_keys.h"
#include "sql/planner/list_broadcast.h"
#include "sql/planner/normalization.h"
#include "sql/planner/plan_builder.h"
#include "sql/planner/predicate_pushdown.h"
#include "sql/planner/volatility.h"

namespace snapshard::sql {
namespace {

// Each of these subqueries adds levels to the plan, above those that NormalizeStatement() checks.
Status CheckSubqueryCount(StatementAnalysis& analysis) {
  const auto adds_levels = [&](const Subquery& subquery) {
    return subquery.kind == SubqueryKind::kAny || !analysis.GetOuterColumns(subquery).empty();
  };
  if (std::cmp_less_equal(std::ranges::count_if(analysis.GetStatement().subqueries, adds_levels),
                          kMaxAppliedSubqueryCount))
    return {};
  return MakeError(sql_state::kStatementTooComplex,
                   "statement has more than {} correlated or IN subqueries",
                   kMaxAppliedSubqueryCount);
}

bool EvaluatesSubquery(const PlanNode& node, const BoundStatement& statement) {
  ColumnSet columns;
  VisitExpressions(node, [&](const ExpressionPtr& expression) {
    VisitExpression(*expression, [&](const Expression& part) {
      if (part.kind == ExpressionKind::kColumn) columns.insert(part.index);
    });
  });
  return std::ranges::any_of(statement.subqueries, [&](const Subquery& subquery) {
    return columns.contains(subquery.result);
  });
}

// Whether the only locks are those of the locking clause of the outermost query.
bool CanLockOnDemand(const BoundStatement& statement) {
  const PlanNode* node = &statement.root;
  bool has_limit = false;
  while (std::holds_alternative<Project>(node->operation) ||
         std::holds_alternative<Limit>(node->operation)) {
    has_limit |= std::holds_alternative<Limit>(node->operation);
    node = &node->children[0];
  }
  const auto* locks = std::get_if<LockRows>(&node->operation);
  // Without SKIP LOCKED the scan ends at the LIMIT, so it cannot replace a row that is deleted
  // later.
  if (locks == nullptr || (has_limit && !locks->SkipsLockedRows())) return false;
  // The operator of a subquery reads ahead, and a ROLLBACK TO would unlock the rows that it
  // buffers.
  for (const PlanNode* parent = &statement.root; parent != node; parent = &parent->children[0]) {
    if (EvaluatesSubquery(*parent, statement)) return false;
  }
  return !HasSideEffects(node->children[0]) &&
         std::ranges::none_of(statement.subqueries, HasSideEffects, &Subquery::plan) &&
         std::ranges::none_of(statement.common_tables, HasSideEffects, &CommonTable::plan);
}

// Sets LockRows::is_partly_read within `node`, and adds the WITH queries that it may read in part
// to `table_indexes`. `is_partly_read` describes the consumer of `node`.
void MarkPartlyReadLocks(PlanNode& node, bool is_partly_read, std::set<uint32_t>& table_indexes) {
  if (auto* locks = std::get_if<LockRows>(&node.operation)) locks->is_partly_read = is_partly_read;
  const auto* scan = std::get_if<CommonTableScan>(&node.operation);
  if (scan != nullptr && is_partly_read) table_indexes.insert(scan->index);
  for (PlanNode& child : node.children)
    MarkPartlyReadLocks(child, is_partly_read || IsOuterLimit(node), table_indexes);
}

void MarkPartlyReadLocks(BoundStatement& statement, bool has_row_limit) {
  std::set<uint32_t> table_indexes;
  MarkPartlyReadLocks(statement.root, has_row_limit, table_indexes);
  for (Subquery& subquery : statement.subqueries)
    MarkPartlyReadLocks(subquery.plan, subquery.kind == SubqueryKind::kExists, table_indexes);
  for (uint32_t index = statement.common_tables.size(); index-- > 0;) {
    MarkPartlyReadLocks(statement.common_tables[index].plan, table_indexes.contains(index),
                        table_indexes);
  }
}

Result<ExecutablePlan> BuildPlan(BoundStatement& statement, const Catalog& catalog) {
  StatementAnalysis analysis(statement);
  RETURN_IF_ERROR(CheckSubqueryCount(analysis));
  const auto optimize = [&](PlanNode& root) {
    root = PushDownPredicates(std::move(root), {}, analysis);
  };
  for (uint32_t index = 0; index < statement.common_tables.size(); ++index) {
    CommonTable& table = statement.common_tables[index];
    optimize(table.plan);
    if (!table.is_recursive)
      analysis.GetCommonTableRowCounts()[index] = EstimatePlan(table.plan, {}, analysis).row_count;
  }
  for (Subquery& subquery : statement.subqueries) optimize(subquery.plan);
  optimize(statement.root);
  const bool runs_row_by_row = HasDependentCalls(statement);
  ASSIGN_OR_RETURN(ExecutablePlan plan, PlanBuilder(analysis, catalog).BuildStatement());
  plan.runs_row_by_row = runs_row_by_row;
  plan.has_interleaved_rows = statement.has_interleaved_rows;
  plan.can_lock_on_demand = CanLockOnDemand(statement);
  return plan;
}

}  // namespace

Result<std::shared_ptr<const ExecutablePlan>> PlanStatement(BoundStatement statement,
                                                            const Catalog& catalog) {
  RETURN_IF_ERROR(NormalizeStatement(statement));
  MarkPartlyReadLocks(statement, /*has_row_limit=*/false);
  std::optional<BoundStatement> limited_statement;
  if (CanLockOnDemand(statement)) limited_statement = statement;
  std::optional<BoundStatement> variant = BroadcastNotInLists(statement);
  ASSIGN_OR_RETURN(ExecutablePlan plan, BuildPlan(statement, catalog));
  if (variant) {
    auto fallback = std::make_shared<const ExecutablePlan>(std::move(plan));
    ASSIGN_OR_RETURN(plan, BuildPlan(*variant, catalog));
    plan.fallback = std::move(fallback);
  }
  if (limited_statement && plan.may_lock_unread_rows) {
    MarkPartlyReadLocks(*limited_statement, /*has_row_limit=*/true);
    ASSIGN_OR_RETURN(ExecutablePlan limited_plan, BuildPlan(*limited_statement, catalog));
    plan.on_demand_variant = std::make_shared<const ExecutablePlan>(std::move(limited_plan));
  }
  return std::make_shared<const ExecutablePlan>(std::move(plan));
}

Result<std::shared_ptr<const ExecutablePlan>> PlanPendingCheck(const ForeignKeyDefinition& key,
                                                               bool is_removal,
                                                               const Catalog& catalog) {
  BoundStatement statement;
  StatementAnalysis analysis(statement);
  PlanBuilder builder(analysis, catalog);
  ExecutablePlan& plan = builder.GetPlan();
  plan.returns_rows = false;
  plan.root = builder.GetForeignKeyPlanner().BuildPendingCheckRoot(key, is_removal);
  builder.GetForeignKeyPlanner().BuildSteps();
  RETURN_IF_ERROR(builder.GetStatus());
  return std::make_shared<const ExecutablePlan>(std::move(plan));
}

}  // namespace snapshard::sql
