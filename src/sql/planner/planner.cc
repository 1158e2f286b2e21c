#include "sql/planner/planner.h"

#include <set>

#include "sql/planner/estimation.h"
#include "sql/planner/foreign_keys.h"
#include "sql/planner/list_broadcast.h"
#include "sql/planner/lock_recheck.h"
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
bool HasOnlyOutermostLocks(const BoundStatement& statement) {
  const PlanNode* node = FindOutermostLocks(statement.root);
  if (node == nullptr || ModifiesTable(node->children[0])) return false;
  bool has_inner_locks = false;
  VisitNodes(node->children[0], [&](const PlanNode& part) {
    has_inner_locks |= std::holds_alternative<LockRows>(part.operation);
  });
  return !has_inner_locks &&
         std::ranges::none_of(statement.subqueries, HasSideEffects, &Subquery::plan) &&
         std::ranges::none_of(statement.common_tables, HasSideEffects, &CommonTable::plan);
}

bool CanLockOnDemand(const BoundStatement& statement) {
  if (!HasOnlyOutermostLocks(statement)) return false;
  const PlanNode* node = FindOutermostLocks(statement.root);
  const bool skips_locked_rows = std::get<LockRows>(node->operation).SkipsLockedRows();
  for (const PlanNode* parent = &statement.root; parent != node; parent = &parent->children[0]) {
    // Without SKIP LOCKED the scan ends at the LIMIT, so it cannot replace a row that is deleted
    // later.
    if (std::holds_alternative<Limit>(parent->operation) && !skips_locked_rows) return false;
    // The operator of a subquery reads ahead, and a ROLLBACK TO would unlock the rows that it
    // buffers.
    if (EvaluatesSubquery(*parent, statement)) return false;
  }
  return true;
}

bool LocksWithoutWriting(BoundStatement& statement) {
  bool has_locks = false;
  bool has_writes = false;
  VisitTrees(statement, [&](const PlanNode& root) {
    has_writes |= ModifiesTable(root);
    VisitNodes(root, [&](const PlanNode& node) {
      has_locks |= std::holds_alternative<LockRows>(node.operation);
    });
  });
  return has_locks && !has_writes;
}

bool IsLimitedToOneRow(const PlanNode& node) {
  if (std::holds_alternative<Project>(node.operation)) return IsLimitedToOneRow(node.children[0]);
  const auto* limit = std::get_if<Limit>(&node.operation);
  return limit != nullptr && limit->tie_keys.empty() && limit->count != nullptr &&
         limit->count->kind == ExpressionKind::kConstant &&
         limit->count->value == Value::FromInteger(1);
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

Result<ExecutablePlan> BuildPlan(BoundStatement& statement, const Catalog& catalog,
                                 bool rechecks_rows = false) {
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
  // The pushdown may have turned a condition into a join.
  const bool streams_rows = rechecks_rows && StreamsLockedRows(statement);
  if (streams_rows) InlineLockingQueries(statement);
  PlanBuilder builder(analysis, catalog);
  builder.GetPlan().replaces_omitted_rows = rechecks_rows;
  if (streams_rows && CanRecheckRows(analysis))
    builder.GetPlan().recheck_parameter = builder.AddParameter("needs_recheck");
  ASSIGN_OR_RETURN(ExecutablePlan plan, builder.BuildStatement());
  plan.runs_row_by_row = runs_row_by_row;
  plan.can_lock_on_demand = !rechecks_rows && CanLockOnDemand(statement);
  return plan;
}

Result<ExecutablePlan> BuildPlanWithFallback(BoundStatement& statement, const Catalog& catalog,
                                             bool rechecks_rows) {
  std::optional<BoundStatement> variant = BroadcastNotInLists(statement);
  ASSIGN_OR_RETURN(ExecutablePlan plan, BuildPlan(statement, catalog, rechecks_rows));
  if (variant) {
    auto fallback = std::make_shared<const ExecutablePlan>(std::move(plan));
    ASSIGN_OR_RETURN(plan, BuildPlan(*variant, catalog, rechecks_rows));
    plan.fallback = std::move(fallback);
  }
  return plan;
}

}  // namespace

Result<std::shared_ptr<const ExecutablePlan>> PlanStatement(BoundStatement statement,
                                                            const Catalog& catalog,
                                                            bool is_cursor) {
  RETURN_IF_ERROR(NormalizeStatement(statement));
  MarkPartlyReadLocks(statement, /*has_row_limit=*/false);
  std::optional<BoundStatement> limited_statement;
  const bool can_recheck_rows = StreamsLockedRows(statement);
  const bool can_suspend = can_recheck_rows && !IsLimitedToOneRow(statement.root);
  if (!is_cursor && LocksWithoutWriting(statement)) limited_statement = statement;
  ASSIGN_OR_RETURN(ExecutablePlan plan,
                   BuildPlanWithFallback(statement, catalog, is_cursor && can_recheck_rows));
  if (is_cursor) plan.can_lock_on_demand = false;  // DECLARE locks all rows.
  if (limited_statement && plan.can_lock_on_demand && plan.may_lock_unread_rows) {
    MarkPartlyReadLocks(*limited_statement, /*has_row_limit=*/true);
    ASSIGN_OR_RETURN(ExecutablePlan variant, BuildPlan(*limited_statement, catalog));
    plan.on_demand_variant = std::make_shared<const ExecutablePlan>(std::move(variant));
  } else if (limited_statement && !plan.can_lock_on_demand &&
             (can_suspend || plan.has_limited_lock_input)) {
    ASSIGN_OR_RETURN(ExecutablePlan variant,
                     BuildPlanWithFallback(*limited_statement, catalog, /*rechecks_rows=*/true));
    plan.replacing_variant = std::make_shared<const ExecutablePlan>(std::move(variant));
    if (can_suspend) plan.on_demand_variant = plan.replacing_variant;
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
