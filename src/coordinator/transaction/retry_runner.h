#pragma once

#include <memory>
#include <vector>

#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/retained_locks.h"
#include "coordinator/transaction/transaction_locks.h"
#include "coordinator/transaction/two_phase_commit.h"

namespace snapshard::coordinator {

// Carries out the results of PlanRetry() for one transaction.
class RetryRunner {
 public:
  // The arguments outlive this object.
  RetryRunner(const ClusterAccess& cluster, Attempt& attempt, WaitContext& context,
              RetainedLocks& retained_locks, TransactionLocks& locks, TwoPhaseCommit& commit)
      : cluster_(cluster),
        attempt_(attempt),
        context_(context),
        retained_locks_(retained_locks),
        locks_(locks),
        commit_(commit) {}

  // As in Transaction.
  bool CanRetry(const Status& error) const;
  // Aborts the attempt, and waits until the next one can begin with the returned plan.
  Task<Result<RetryPlan>> EndAttempt();
  // Follows that begin. Returns true if it has acquired locks that the snapshot must follow.
  Task<Result<bool>> PrepareAttempt();

 private:
  // A retry keeps its age, and would take its rows back from the transactions for which it was
  // aborted, or abort those that request the same table. So these wait until they have finished.
  Task<Status> WaitForTableLocks(const FailedLockWait& wait);
  Task<> WaitForRowWaiters(std::vector<TransactionId> waiter_ids);
  Task<Status> ReserveContendedRows();
  Task<Status> AcquireGlobalLocks(std::vector<HeldLock> locks);
  // Repeats the previous attempt's deadlocked request while the new one holds no lock. A cycle that
  // remains goes through a session-level lock, which no retry releases.
  Task<bool> DetectSessionLockDeadlock(GlobalLockRequest request);
  // For a condition whose changes cause no notification.
  Task<Status> PollUntil(std::vector<GlobalLockRequest> awaited_locks,
                         absl::FunctionRef<bool()> is_done);
  // Also returns after a timeout or an interrupt.
  Task<> WaitForAnswer(const GlobalLockClient::Request& request);
  bool HasFinished(TransactionId id) const { return cluster_.snapshots.GetLatest().IsVisible(id); }

  const ClusterAccess& cluster_;
  Attempt& attempt_;
  WaitContext& context_;
  RetainedLocks& retained_locks_;
  TransactionLocks& locks_;
  TwoPhaseCommit& commit_;
  // These pass from EndAttempt() to PrepareAttempt().
  std::vector<HeldLock> missing_locks_;
  std::unique_ptr<FailedLockWait> failed_wait_;
  std::optional<size_t> conflicting_request_hash_;
  bool has_session_lock_deadlock_ = false;  // The result of DetectSessionLockDeadlock().
};

}  // namespace snapshard::coordinator
