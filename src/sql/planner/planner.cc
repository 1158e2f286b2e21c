#include "sql/planner/planner.h"

#include "sql/planner/normalization.h"
#include "sql/planner/plan_builder.h"
#include "sql/planner/predicate_pushdown.h"

namespace snapshard::sql {

Result<std::shared_ptr<const ExecutablePlan>> PlanStatement(BoundStatement statement,
                                                            const Catalog& catalog) {
  RETURN_IF_ERROR(NormalizeStatement(statement));
  StatementAnalysis analysis(statement);
  const auto optimize = [&](PlanNode& root) {
    root = PushDownPredicates(std::move(root), {}, analysis);
  };
  for (CommonTable& table : statement.common_tables) optimize(table.plan);
  for (Subquery& subquery : statement.subqueries) optimize(subquery.plan);
  optimize(statement.root);
  ASSIGN_OR_RETURN(ExecutablePlan plan, PlanBuilder(analysis, catalog).BuildStatement());
  return std::make_shared<const ExecutablePlan>(std::move(plan));
}

}  // namespace snapshard::sql
