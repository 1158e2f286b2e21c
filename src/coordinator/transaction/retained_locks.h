#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/control_call.h"

namespace snapshard::coordinator {

using LockName = std::pair<GlobalLockKey, GlobalLockMode>;

inline bool IsTableLock(const GlobalLockRequest& request) {
  return !request.keys.empty() && request.keys[0].kind == GlobalLockKey::Kind::kTable;
}

// An explicit table lock or advisory lock of an attempt.
struct HeldLock {
  // Whether a rollback to `first_command_id` releases it.
  bool IsAcquiredSince(CommandId first_command_id) const {
    return command_id >= first_command_id &&
           (parameters.owner_command_id == 0 || parameters.owner_command_id >= first_command_id);
  }

  CommandId command_id = 0;
  GlobalLockRequest parameters;
  std::unique_ptr<GlobalLockClient::Request> request;
  std::chrono::milliseconds lock_timeout{0};
  bool precedes_row_locks = false;
  bool is_undone = false;  // Only an undone execution of a statement has requested it.
};

// The rows, table locks and advisory locks that a transaction holds for an attempt which has not
// requested them yet. A snapshot that is taken meanwhile sees all their earlier holders, so that
// attempt cannot fail on them again. PlanRetry() chooses them, and only this object ends their
// retention, by the events that others report.
class RetainedLocks {
 public:
  using Request = GlobalLockClient::Request;

  enum class Event : uint8_t {
    kClientWait,         // The session waits for its client.
    kSavepointRollback,  // Of an interactive transaction.
    kRoutineRollback,
    kStatementRelease,  // A READ COMMITTED statement gives up its locks.
    kDeadlockProbe,     // A cycle may pass through a row that the attempt has not requested.
    kTableCheck,        // A plan cannot use its tables at once,
    kTableLockWait,     // and waits for a table lock of another transaction.
    kRowWaiterWait,     // The retry lets the waiters for its rows finish first.
    kReacquisition,     // The retry starts, or fails, to acquire its global locks in their order.
    kTransactionEnd,    // It aborts, sends its commit, or has no next attempt.
  };

  // Older conflicts are forgotten.
  static constexpr size_t kMaxRowCount = 1024;

  // `cluster` and `context` outlive this object.
  RetainedLocks(const ClusterAccess& cluster, WaitContext& context, TransactionId age)
      : cluster_(cluster), context_(context), age_(age) {}
  RetainedLocks(const RetainedLocks&) = delete;
  ~RetainedLocks() { ReleaseRows(); }

  // The rows on which attempts have conflicted, the latest first.
  const std::vector<ContendedRow>& GetContendedRows() const { return contended_rows_; }
  void AddContendedRow(ContendedRow row);
  // Queues on each until it is reserved. After a failover there is no queue to join, so it returns
  // OK without reservations. Fails with 55P03 after the context's lock timeout. Requires: the
  // transaction holds no row.
  Task<Status> ReserveContendedRows() { return ReserveRows(/*is_revocable=*/false); }
  // The same for a client's retry, which is only guessed. Its waits and its reservations are
  // bounded, also by `lock_timeout` unless that is 0.
  Task<> ReserveGuessedRows(std::chrono::milliseconds lock_timeout);
  // Reserves the only contended row of such a retry if it is free, without a wait for the caller.
  void StartTrialReservation();
  // Returns the version from which snapshots see the earlier holders of that row, once, and
  // otherwise 0.
  Task<SnapshotVersion> WaitForTrialReservation();
  // Whether that row was not free, or the answer is outstanding.
  bool LacksGuessedRow() const { return trial_ != nullptr; }
  // Waits until `lock` is available, or for at most `timeout`. Nothing is reserved afterwards.
  Task<Status> WaitForRow(const AwaitedLock& lock, std::chrono::milliseconds timeout);
  // Records that rows may be reserved on the group of `client`.
  void AddGroup(GroupClient& client);

  // Precedes the abort of the attempt that has `locks`, and has undone `session_locks`. Returns the
  // locks that the next attempt must acquire itself, in their order and without requests.
  std::vector<HeldLock> ApplyPlan(const RetryPlan& plan, std::span<const HeldLock> locks,
                                  std::vector<std::unique_ptr<Request>> session_locks);
  void AddGlobalLock(std::unique_ptr<Request> request);
  bool HasGlobalLocks() const { return !global_locks_.empty(); }
  // Whether the manager has received all of them.
  bool AreGlobalLocksAnswered() const;
  // Follows the last AddGlobalLock() for `plan`.
  void StartGlobalLockTimeout(const RetryPlan& plan);
  // Holds the table lock that keeps other one-shot transactions from committing DDL.
  void RetainCatalogLock(std::unique_ptr<Request> request, Duration timeout);

  // The events that end a retention early. No detector sees a cycle through retained locks of
  // different kinds, or one that only their changed order causes.
  void HandleEvent(Event event);
  void HandleLockRequest(const GlobalLockRequest& request);
  void HandleLockWait(const GlobalLockRequest& request);  // It is queued, or takes long.
  void HandleLockGrant(const GlobalLockRequest& request);
  void HandleAttemptEnd();

 private:
  // `is_revocable` is as in data_protocol::ReserveRow.
  Task<Status> ReserveRows(bool is_revocable);
  void ReleaseRows();
  void ReleaseGlobalLocks();
  void StartGuessedRowTimeout();
  Task<Status> ReserveRow(GroupClient& client, data_protocol::ReserveRow message);
  // The expiry of a manager session frees its locks, but not its reserved rows.
  void ReleaseIfManagerIsUnreachable();
  // Whether the global locks have a timeout, and so can stay until `request` has to wait.
  bool MayOutlastRequest(const GlobalLockRequest& request) const;

  const ClusterAccess& cluster_;
  WaitContext& context_;
  const TransactionId age_;
  std::vector<ContendedRow> contended_rows_;
  std::vector<GroupClient*> clients_;           // The groups on which rows may be reserved.
  std::unique_ptr<Timer> guessed_row_timer_;    // Null unless a client's retry has reserved them.
  std::unique_ptr<Timer> manager_check_timer_;  // Null while `clients_` is empty.
  ControlCall* pending_call_ = nullptr;
  std::unique_ptr<ControlCall> trial_;  // Of StartTrialReservation(), until it has succeeded.
  std::map<LockName, std::unique_ptr<Request>> global_locks_;
  std::unique_ptr<Timer> global_lock_timer_;  // Null unless they have a timeout.
  std::unique_ptr<Request> catalog_lock_;
  std::unique_ptr<Timer> catalog_lock_timer_;
};

}  // namespace snapshard::coordinator
