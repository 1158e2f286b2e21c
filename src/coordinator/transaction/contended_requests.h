#pragma once

// How a whole transaction takes contended locks. A primary runs the requests that meet one as a
// trial, which claims their rows, and then pauses them.
//
// Once the transaction has sent its final request and all groups have answered or paused, the
// paused ones agree on a timestamp. Each then runs the requests in that order and passes the locks
// on at once, so no contended row is held for a round trip.
//
// A transaction that may need further locks cannot be ordered. Its paused groups lock their rows
// one at a time, the most contended last.

#include "coordinator/transaction/attempt.h"

namespace snapshard::coordinator {

// Whether another group than `participant` is likely to pause. That would wait for this one's
// locks, of which the vote tells a round trip later than FragmentFinished.
bool IsTrialLikelyElsewhere(const Attempt& attempt, const Participant& participant);

// Follows the final request. Saves a round trip if the groups have to agree on a timestamp.
void RequestEarlyProposals(Attempt& attempt);

// Called whenever a locking request has paused, got a proposal or ended.
void ResumePausedRequests(Attempt& attempt, WaitContext& context);

// To report the error of a request, an attempt keeps its locks until its snapshot is confirmed.
// If that would stall a contended row, this fails the attempt, and a dry run finds the error again.
void EndFailedAttempt(Attempt& attempt, WaitContext& context);
// Ends the attempt before a dry run, and a dry run that has found no error.
Status MakeDryRunError();

// Fails the attempt if one of its trials waits for a lock, and its RetryPolicy accepts that. It has
// then passed no lock on.
void RevokeClaims(Attempt& attempt, WaitContext& context);
// Ends the waits of an attempt that can no longer commit. Its chains stay closed until it aborts,
// so if it kept waiting for another closed chain, the chains would drain one after the other.
void HandlePredecessorAbort(Attempt& attempt, WaitContext& context);

// Lets every group on which the attempt has met contention pass its locks on.
// Requires: all its requests have succeeded.
void PassContendedLocksOn(Attempt& attempt);

}  // namespace snapshard::coordinator
