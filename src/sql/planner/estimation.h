#pragma once

#include "sql/planner/access_path.h"

namespace snapshard::sql {

// Estimates `node` as if `conjuncts` were pushed into it, with all outer columns as constants.
Estimate EstimatePlan(const PlanNode& node, const Conjuncts& conjuncts,
                      StatementAnalysis& analysis);

// Estimates one more step of a chain of inner joins. `whole` is the right side by itself, and
// `lookup` is the right side for one left row. With `has_guessed_matches`, the join is assumed to
// yield no more rows than its larger side.
Estimate EstimateJoin(Estimate left, Estimate whole, Estimate lookup, bool has_guessed_matches);

// Whether an index makes `lookup` much cheaper than `whole`.
bool IsIndexLookup(Estimate whole, Estimate lookup);

// Returns the table of a scan or of a filtered scan, or null for any other node.
const TableReference* FindScannedTable(const PlanNode& node);
// Whether statistics describe the rows of `node` that match one outer row.
bool HasSampledMatches(const PlanNode& node, const StatementAnalysis& analysis);

}  // namespace snapshard::sql
