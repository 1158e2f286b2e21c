#pragma once

// The prepares of the groups on which a transaction has contended increments. Each writes them
// behind the row's chain and passes its locks on, so all groups must use one order of transactions.

#include "coordinator/transaction/attempt.h"

namespace snapshard::coordinator {

// Prepares the participants with `has_contended_increments`, and records their votes. Requires: all
// others have voted, so that none of them can abort the transactions that follow this one.
Task<Status> PrepareContendedIncrements(Attempt& attempt, WaitContext& context);

}  // namespace snapshard::coordinator
