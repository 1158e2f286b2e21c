#pragma once

#include <vector>

#include "sql/planner/analysis.h"

namespace snapshard::sql {

// Returns the indexes of the WITH queries that run to their end before the root, in the order in
// which PostgreSQL would first read them: those that modify a table and that the root reads, and
// those that must lock rows before such a modification hides them.
// Requires: the statement's joins and conditions have not been reordered.
std::vector<uint32_t> ListInitialCommonTables(StatementAnalysis& analysis);

}  // namespace snapshard::sql
