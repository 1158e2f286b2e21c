#pragma once

// The order in which a whole transaction takes contended locks. A primary pauses a request that
// meets one. The paused groups proceed one at a time, after all others have answered and the most
// contended last. That group can then pass its locks on at once, so its row is not held for a round
// trip.

#include "coordinator/transaction/attempt.h"

namespace snapshard::coordinator {

// Called whenever a locking request has paused or ended.
void ResumePausedRequests(Attempt& attempt);

// Lets every group on which the attempt has met contention pass its locks on.
// Requires: all its requests have succeeded.
void PassContendedLocksOn(Attempt& attempt);

}  // namespace snapshard::coordinator
