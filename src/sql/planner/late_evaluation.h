#pragma once

#include "sql/planner/analysis.h"

namespace snapshard::sql {

// Keeps expressions that can fail from rows for which PostgreSQL does not evaluate them. It moves
// the computed columns of a derived table above the joins and into the expressions that read them,
// and guards a subquery's keys by its conditions on the outer row.
void DelayEvaluation(BoundStatement& statement);

// Whether an earlier conjunct may protect `expression` from an error or prevent its side effect.
bool MayNeedGuard(const Expression& expression, const StatementAnalysis& analysis);

// Moves the conjuncts that may need a guard behind the others, and otherwise keeps the order.
void DelayFallibleConjuncts(Conjuncts& conjuncts, const StatementAnalysis& analysis);

}  // namespace snapshard::sql
