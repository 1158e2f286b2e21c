#include "sql/planner/planner.h"

#include "sql/planner/estimation.h"
#include "sql/planner/foreign_keys.h"
#include "sql/planner/lazy_subqueries.h"
#include "sql/planner/list_broadcast.h"
#include "sql/planner/normalization.h"
#include "sql/planner/plan_builder.h"
#include "sql/planner/predicate_pushdown.h"

namespace snapshard::sql {
namespace {

// Each of these subqueries adds levels to the plan, above those that NormalizeStatement() checks.
Status CheckSubqueryCount(StatementAnalysis& analysis) {
  constexpr int kMaxCount = 500;
  const auto adds_levels = [&](const Subquery& subquery) {
    return subquery.kind == SubqueryKind::kAny || !analysis.GetOuterColumns(subquery).empty();
  };
  if (std::ranges::count_if(analysis.GetStatement().subqueries, adds_levels) <= kMaxCount)
    return {};
  return MakeError(sql_state::kStatementTooComplex,
                   "statement has more than {} correlated or IN subqueries", kMaxCount);
}

void VisitPlans(const BoundStatement& statement, const auto& visit) {
  visit(statement.root);
  for (const CommonTable& table : statement.common_tables) visit(table.plan);
  for (const Subquery& subquery : statement.subqueries) visit(subquery.plan);
}

// Returns the counts of the statement's tables, or none if it reads only one.
RowCounts SelectRowCounts(const BoundStatement& statement, const RowCounts& row_counts) {
  RowCounts selected{.group_count = row_counts.group_count};
  size_t scan_count = 0;
  VisitPlans(statement, [&](const PlanNode& root) {
    VisitNodes(root, [&](const PlanNode& node) {
      const auto* scan = std::get_if<TableScan>(&node.operation);
      if (scan == nullptr) return;
      ++scan_count;
      const StorageId storage_id = scan->source.table->storage_id;
      selected.by_storage_id[storage_id] = row_counts.GetRowCount(storage_id);
    });
  });
  if (scan_count < 2) selected.by_storage_id.clear();
  return selected;
}

// Broadcasts precede the statement, and the fallback repeats that work.
bool AllowsBroadcasts(const BoundStatement& statement, const RowCounts& row_counts) {
  bool is_allowed = !row_counts.by_storage_id.empty() &&
                    std::ranges::all_of(row_counts.by_storage_id,
                                        [](const auto& entry) { return entry.second > 0; });
  VisitPlans(statement,
             [&](const PlanNode& root) { is_allowed = is_allowed && !HasSideEffects(root); });
  return is_allowed && std::ranges::none_of(statement.subqueries, [](const Subquery& subquery) {
           return subquery.value && subquery.value->Has(Expression::kVolatile);
         });
}

Result<ExecutablePlan> BuildPlan(BoundStatement statement, const Catalog& catalog,
                                 const RowCounts& row_counts, bool allows_broadcasts = false) {
  StatementAnalysis analysis(statement, row_counts, allows_broadcasts);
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
  return PlanBuilder(analysis, catalog).BuildStatement();
}

}  // namespace

Result<std::shared_ptr<const ExecutablePlan>> PlanStatement(BoundStatement statement,
                                                            const Catalog& catalog,
                                                            const RowCounts& row_counts) {
  RETURN_IF_ERROR(NormalizeStatement(statement));
  MakeSubqueriesLazy(statement);
  const RowCounts counts = SelectRowCounts(statement, row_counts);
  const bool allows_broadcasts = AllowsBroadcasts(statement, counts);
  std::optional<BoundStatement> variant = BroadcastNotInLists(statement);
  if (!variant && allows_broadcasts) variant = statement;
  ASSIGN_OR_RETURN(ExecutablePlan plan, BuildPlan(std::move(variant ? *variant : statement),
                                                  catalog, counts, allows_broadcasts));
  if (std::ranges::any_of(plan.initial_steps, &InitialStep::may_need_fallback)) {
    ASSIGN_OR_RETURN(ExecutablePlan fallback, BuildPlan(std::move(statement), catalog, counts));
    plan.fallback = std::make_shared<const ExecutablePlan>(std::move(fallback));
  }
  plan.row_counts.assign(counts.by_storage_id.begin(), counts.by_storage_id.end());
  return std::make_shared<const ExecutablePlan>(std::move(plan));
}

bool HasRowCounts(const ExecutablePlan& plan, const RowCounts& row_counts) {
  return std::ranges::all_of(plan.row_counts, [&](const auto& entry) {
    return row_counts.GetRowCount(entry.first) == entry.second;
  });
}

bool UsesRowCounts(const ExecutablePlan& plan) { return !plan.row_counts.empty(); }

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
