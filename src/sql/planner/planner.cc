#include "sql/planner/planner.h"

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

// Whether the only locks are those of a SKIP LOCKED clause of the outermost query.
bool CanLockOnDemand(const BoundStatement& statement) {
  const PlanNode* node = &statement.root;
  while (std::holds_alternative<Project>(node->operation) ||
         std::holds_alternative<Limit>(node->operation)) {
    node = &node->children[0];
  }
  const auto* locks = std::get_if<LockRows>(&node->operation);
  return locks != nullptr && locks->SkipsLockedRows() && !HasSideEffects(node->children[0]) &&
         std::ranges::none_of(statement.subqueries, HasSideEffects, &Subquery::plan) &&
         std::ranges::none_of(statement.common_tables, HasSideEffects, &CommonTable::plan);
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
  plan.can_lock_on_demand = CanLockOnDemand(statement);
  return plan;
}

}  // namespace

Result<std::shared_ptr<const ExecutablePlan>> PlanStatement(BoundStatement statement,
                                                            const Catalog& catalog) {
  RETURN_IF_ERROR(NormalizeStatement(statement));
  std::optional<BoundStatement> variant = BroadcastNotInLists(statement);
  ASSIGN_OR_RETURN(ExecutablePlan plan, BuildPlan(statement, catalog));
  if (variant) {
    auto fallback = std::make_shared<const ExecutablePlan>(std::move(plan));
    ASSIGN_OR_RETURN(plan, BuildPlan(*variant, catalog));
    plan.fallback = std::move(fallback);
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
