#pragma once

// Sorts and hash tables cannot report records with dissimilar fields. Only the evaluator's
// comparisons do. See CheckRecordTypes().

#include "sql/plan/plan.h"

namespace snapshard::sql {

// False if any two records that `statement` constructs can be compared. Requires: its constants
// have not been folded.
bool HasDissimilarRecords(BoundStatement& statement);

// Makes `statement` fail with 42804 if it compares dissimilar records. Requires: it has no
// INTERSECT or EXCEPT.
void AddRecordChecks(BoundStatement& statement);

}  // namespace snapshard::sql
