#pragma once

#include <algorithm>
#include <set>

#include "sql/catalog/routine_calls.h"
#include "sql/plan/plan.h"
#include "sql/plan/visit_fields.h"

namespace snapshard::sql {

// Finds the expressions that may call a volatile routine, directly or in a subquery. If a subquery
// or a WITH query of the statement has such a call, every subquery and WITH query counts as having
// one.
class VolatileCallFinder {
 public:
  explicit VolatileCallFinder(const BoundStatement& statement) {
    const auto has_call = [](const Subquery& subquery) {
      return HasCall(subquery.plan) || CallsVolatileRoutine(subquery.value);
    };
    if (std::ranges::none_of(statement.subqueries, has_call) &&
        std::ranges::none_of(statement.common_tables, HasCall, &CommonTable::plan))
      return;
    has_nested_call_ = true;
    for (const Subquery& subquery : statement.subqueries) subquery_results_.insert(subquery.result);
  }

  bool MayCallRoutine(const ExpressionPtr& expression) const {
    bool uses_subquery = false;
    if (!subquery_results_.empty()) {
      VisitExpression(*expression, [&](const Expression& part) {
        uses_subquery |=
            part.kind == ExpressionKind::kColumn && subquery_results_.contains(part.index);
      });
    }
    return uses_subquery || CallsVolatileRoutine(expression);
  }

  // A subquery with such a call can also have become a WITH query.
  bool MayCallRoutine(const PlanNode& node) const {
    bool has_call = has_nested_call_ && std::holds_alternative<CommonTableScan>(node.operation);
    VisitFields<ExpressionPtr>(node.operation, [&](const ExpressionPtr& expression) {
      has_call |= expression != nullptr && MayCallRoutine(expression);
    });
    return has_call || std::ranges::any_of(node.children, [&](const PlanNode& child) {
             return MayCallRoutine(child);
           });
  }

 private:
  static bool HasCall(const PlanNode& node) {
    bool has_call = false;
    VisitFields<ExpressionPtr>(node.operation, [&](const ExpressionPtr& expression) {
      has_call |= CallsVolatileRoutine(expression);
    });
    return has_call || std::ranges::any_of(node.children, HasCall);
  }

  bool has_nested_call_ = false;
  std::set<ColumnId> subquery_results_;
};

}  // namespace snapshard::sql
