#pragma once

// A whole transaction that meets a contended row first runs its requests on that group as a Trial.
// It then knows all its rows, so that it can take them in one step when its turn comes.

#include "datanode/request.h"

namespace snapshard::datanode {

// Reports the trial that `first_request` has started, and follows the coordinator's answers.
// Returns once the requests may run for real, or the transaction has failed.
Task<> ConcludeTrial(Request& first_request, RequestOwner& link);

// Marks the row that a failed transaction has locked last, if its trial had predicted success.
void RecordMisprediction(ContentionEstimator& estimator, const LocalTransaction& transaction);

}  // namespace snapshard::datanode
