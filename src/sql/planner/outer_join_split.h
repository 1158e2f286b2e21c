#pragma once

#include <vector>

#include "sql/planner/analysis.h"

namespace snapshard::sql {

// A left join of replicated with distributed rows cannot run on the groups, because none of them
// knows which left rows have no match at all. If `input` is based on such a join with a large right
// side, returns two trees whose rows together are those of `input`: one from the matched rows,
// which runs on the groups, and one from the unmatched left rows. Otherwise returns no tree.
std::vector<PlanNode> SplitReplicatedOuterJoin(const PlanNode& input, StatementAnalysis& analysis);

}  // namespace snapshard::sql
