#pragma once

#include "sql/planner/access_path.h"

namespace snapshard::sql {

inline constexpr double kMaxRowCount = 1e15;

// Estimates `node` as if `conjuncts` were pushed into it, with all outer columns as constants.
Estimate EstimatePlan(const PlanNode& node, const Conjuncts& conjuncts,
                      StatementAnalysis& analysis);

// Whether an index makes `lookup` much cheaper than `whole`.
bool IsIndexLookup(Estimate whole, Estimate lookup);

}  // namespace snapshard::sql
