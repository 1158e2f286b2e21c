#pragma once

#include "sql/planner/access_path.h"

namespace snapshard::sql {

// Estimates `node` as if `conjuncts` were pushed into it, with all outer columns as constants.
Estimate EstimatePlan(const PlanNode& node, const Conjuncts& conjuncts,
                      StatementAnalysis& analysis);

// Estimates one more step of a chain of inner joins. `whole` is the right side by itself, and
// `lookup` is the right side for one left row.
Estimate EstimateJoin(Estimate left, Estimate whole, Estimate lookup, bool has_condition);

// Whether an index makes `lookup` much cheaper than `whole`.
bool IsIndexLookup(Estimate whole, Estimate lookup);

}  // namespace snapshard::sql
