#pragma once

#include <map>
#include <memory>

#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/early_prepares.h"
#include "coordinator/transaction/retained_locks.h"
#include "coordinator/transaction/transaction_locks.h"

namespace snapshard::coordinator {

// The prepares and the decision of each attempt of a transaction. Nothing else sends a commit or an
// abort, to the manager or to a participant.
class TwoPhaseCommit {
 public:
  // The arguments outlive this object.
  TwoPhaseCommit(const ClusterAccess& cluster, Attempt& attempt, WaitContext& context,
                 RetainedLocks& retained_locks, TransactionLocks& locks)
      : cluster_(cluster),
        attempt_(attempt),
        context_(context),
        retained_locks_(retained_locks),
        locks_(locks) {}

  // Requires: the previous attempt, if there is one, has aborted.
  void StartAttempt();
  bool IsActive() const { return state_ == State::kActive; }
  bool IsDeciding() const { return state_ == State::kDeciding; }

  // Precedes each request to the group of `client`.
  void WithdrawEarlyPrepare(GroupClient& client) { early_prepares_.Withdraw(client); }
  // Precedes a partial rollback.
  void WithdrawEarlyPrepares() { early_prepares_.WithdrawAll(); }
  // Follows each request that acquires locks, and prepares its group if no other is predicted.
  void PrepareEarly(GroupClient& client, uint64_t fragment_id);
  // Withdraws the early prepares soon, if a group has reported that one blocks an increment.
  void HandleWaiterReports();
  // Once a final request has been sent, prepares the other groups too.
  void PrepareAfterFinalRequest();

  // As in Transaction. `catalog_change` may be null.
  Task<Status> Commit(std::shared_ptr<const CatalogChange> catalog_change);
  void Abort();
  std::unique_ptr<RowLockRelease> TrackRowLockRelease() const;
  // As Abort(), but keeps the reservations. `reserves_rows` is as in data_protocol::Decide.
  void AbortAttempt(bool reserves_rows);

 private:
  enum class State : uint8_t {
    kActive,
    // The commit has gone to the proxy. Only the manager's record can end this state; without it,
    // the participants ask the manager themselves.
    kDeciding,
    kFinished,
  };

  void HandleEarlyPrepareTimeout();
  Task<Status> PrepareParticipants();
  // Requires: all participants have voted.
  session_protocol::Commit StartDecision(const CatalogChange* catalog_change);
  // `outcome` is the result of ManagerProxy::Commit().
  void HandleOutcome(const Status& outcome);
  void SendDecision(data_protocol::Decide decision);

  const ClusterAccess& cluster_;
  Attempt& attempt_;
  WaitContext& context_;
  RetainedLocks& retained_locks_;
  TransactionLocks& locks_;
  State state_ = State::kFinished;
  EarlyPrepares early_prepares_{cluster_.predictor, attempt_, context_};

  std::unique_ptr<Timer> early_prepare_timer_;    // From the first early prepare until the commit.
  std::map<GroupId, TransactionId> aborted_ids_;  // The last aborted attempt on each group.
};

}  // namespace snapshard::coordinator
