#pragma once

// How a one-shot transaction takes contended locks. A primary runs the requests that meet one as a
// trial, which claims their rows, and then pauses them.
//
// Once the transaction has sent its final request and all groups have answered or paused, the
// paused ones agree on a timestamp. Each then runs the requests in that order and passes the locks
// on at once, so no contended row is held for a round trip.
//
// A transaction that may need further locks cannot be ordered, and waits for the locks themselves.
//
// An attempt that may wait in one request while a later one has a contended row on another group
// has a lock inversion: it could deadlock with transactions that lock in the same order as its
// statements. It fails at once, and the next attempt has a sequential LockOrder.

#include "coordinator/transaction/attempt.h"

namespace snapshard::coordinator {

// Whether another group than `participant` is likely to pause. That would wait for this one's
// locks, of which the vote tells a round trip later than FragmentFinished.
bool IsTrialLikelyElsewhere(const Attempt& attempt, const Participant& participant);

// Follows the final request. Saves a round trip if the groups have to agree on a timestamp.
void RequestEarlyProposals(Attempt& attempt);

// Whether a request on another group than that of `client` may still wait for a lock or a claim.
bool MayWaitOnOtherGroup(const Attempt& attempt, const GroupClient& client);
// Whether a group may have passed its locks on. The attempt then waits only for other commits.
bool MayHavePassedLocksOn(const Attempt& attempt);
// Whether an insertion counts as no later request. A group does not report which of its rows has a
// waiter, so after earlier contention every overlapping insertion would look like a lock inversion.
bool ExemptsInsertsFromLockOrder(const Attempt& attempt);
// Whether a request is outstanding, and a later one has gone to another group.
bool HasOvertakenRequest(const Attempt& attempt);
// For a probe with `reports_wait` or `reports_waiter`.
void HandleWaitReport(Attempt& attempt, WaitContext& context, const data_protocol::Probe& report);
// Whether `failed_attempt` may leave the rows of a request reserved, but not those of an earlier
// one.
bool MayHaveSkippedRows(const Attempt& failed_attempt);
// The same, if its rows are contended. That would be a lock inversion of the next attempt.
bool WouldReserveInvertedRows(const Attempt& failed_attempt);
// Returns the order of the attempt that inherits the rows of `failed_attempt`. A lock inversion
// does not end that attempt, which would lose them.
LockOrder ChooseOrderWithInheritedRows(const Attempt& failed_attempt);

// Called whenever a locking request has paused, got a proposal or ended.
void ResumePausedRequests(Attempt& attempt, WaitContext& context);

// To report the error of a request, an attempt keeps its locks until its snapshot is confirmed.
// If that would stall a contended row, this fails the attempt, and a dry run finds the error again.
void EndFailedAttempt(Attempt& attempt, WaitContext& context);
// Ends the attempt before a dry run, and a dry run that has found no error.
Status MakeDryRunError();

// Fails the attempt if one of its trials waits for a lock, unless that has ended many earlier ones.
// It has then passed no lock on.
void RevokeClaims(Attempt& attempt, WaitContext& context);
// Ends the waits of an attempt that can no longer commit. Its chains stay closed until it aborts,
// so if it kept waiting for another closed chain, the chains would drain one after the other.
void HandlePredecessorAbort(Attempt& attempt, WaitContext& context);

// Lets every group on which the attempt has met contention pass its locks on.
// Requires: all its requests have succeeded, and its commit follows.
void PassContendedLocksOn(Attempt& attempt);

}  // namespace snapshard::coordinator
