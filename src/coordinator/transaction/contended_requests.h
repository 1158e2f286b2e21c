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

// Sets the options of a final request that save a round trip if the transaction meets contention.
void RequestEarlyReports(const Attempt& attempt, const Participant& participant,
                         data_protocol::Execute& execute);

// Called whenever a locking request has paused, got a proposal or ended. It ends an attempt with a
// failed request, rather than run the paused ones.
void ResumePausedRequests(Attempt& attempt);

// Whether a group holds a row's later claims back with a proposal, while another is still running.
bool HasEarlyProposal(const Attempt& attempt);
void WithdrawEarlyProposals(Attempt& attempt);

// A group gives up the locks of a failed request at once, so results from several rows may then
// belong to no single snapshot. This ends such an attempt, and makes a dry run find its error.
void CheckReleasedLocks(Attempt& attempt);

// Whether one of its trials waits for a lock. It has then passed no lock on.
bool IsWaitingInTrial(const Attempt& attempt);

// Lets every group on which the attempt has met contention pass its locks on.
// Requires: all its requests have succeeded.
void PassContendedLocksOn(Attempt& attempt);

}  // namespace snapshard::coordinator
