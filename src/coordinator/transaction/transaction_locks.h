#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/catalog_conflicts.h"
#include "coordinator/transaction/global_lock_client.h"
#include "coordinator/transaction/row_reservations.h"

namespace snapshard::coordinator {

// The table locks and advisory locks of one transaction, implicit ones included. The methods
// implement those of Transaction with the same names. A wait that must end the attempt sets its
// `fatal_status`.
class TransactionLocks {
 public:
  TransactionLocks(const ClusterAccess& cluster, Attempt& attempt, WaitContext& context,
                   RowReservations& row_reservations)
      : cluster_(cluster),
        implicit_locks_(cluster.locks.GetImplicitLocks()),
        attempt_(attempt),
        context_(context),
        row_reservations_(row_reservations) {}
  ~TransactionLocks() { ReleaseAll(); }

  const TableAccessSet& GetTableAccesses() const { return holder_.accesses; }
  bool HasExplicitLocks() const { return explicit_ != nullptr && !explicit_->locks.empty(); }
  // Whether the manager may not have released a lock that the attempt has rolled back.
  bool HasUnconfirmedRollback() const {
    return explicit_ != nullptr && explicit_->has_rolled_back_lock &&
           cluster_.locks.HasPendingRelease(explicit_->rolled_back_client_id);
  }

  bool CanAccessTables(const TableAccessSet& accesses);
  Task<Status> WaitForTables(const TableAccessSet& accesses);
  void RecordTableAccess(const TableAccess& access) {
    implicit_locks_.AddAccess(GetHolder(), access);
    excluding_release_version_ = std::max(excluding_release_version_, GetReleaseVersion(access));
  }

  Task<Status> AcquireTransactionLock(GlobalLockRequest request, CommandId command_id);
  Task<Result<std::unique_ptr<SessionLock>>> AcquireSessionLock(GlobalLockRequest request,
                                                                Function<void()> on_loss);
  void UndoSessionLocks(std::vector<std::unique_ptr<SessionLock>> locks,
                        bool has_other_session_locks);
  // Precedes the commit of a whole transaction's DDL. Fails with 40001 while another transaction
  // has reserved the catalog.
  Status CheckCatalogIsUnreserved();
  void RecordSessionLocks(uint32_t client_id) { session_lock_client_id_ = client_id; }
  void SetIdle(bool is_idle) {
    has_spent_lock_timeout_ &= !is_idle;
    holder_.idle_start_time.reset();
    if (is_idle && holder_.is_linked()) holder_.idle_start_time = cluster_.loop.GetTime();
  }
  std::vector<GlobalLockDescription> ListGlobalLocks(uint32_t client_id) const;
  // Implicit locks stay.
  void RollBackToCommand(CommandId command_id);
  // A repeated statement keeps the advisory locks of `command_id` and later commands during its
  // next runs. The second method releases those that its last run has not requested again.
  void MarkLocksUndone(CommandId command_id);
  Task<Status> ReleaseUndoneLocks(CommandId command_id);
  // Requires: the attempt has ended.
  void ReleaseAll();
  void RecordRetryStart() {
    retry_start_time_ = cluster_.loop.GetTime();
    earlier_row_wait_time_ = context_.wait_times.lock;
  }
  // After the attempt has ended: waits for the table locks because of which it was
  // aborted.
  bool WasAbortedByTableLock() const { return blocked_accesses_ != nullptr; }
  Task<Status> WaitForBlockingTableLocks();
  // The same for the transactions that needed its rows while it waited for an advisory lock. The
  // retry keeps its age, and would take those rows back from them.
  bool WasAbortedByAdvisoryLock() const { return was_aborted_by_advisory_lock_; }
  Task<> WaitForRowWaiters();
  // If that has lasted for a whole lock timeout, the retry gets a short one until it has a global
  // lock.
  std::chrono::milliseconds LimitLockTimeout(std::chrono::milliseconds timeout) const {
    return has_spent_lock_timeout_ ? std::min(timeout, kRemainingLockTimeout) : timeout;
  }
  bool HasReservedLocks() const { return !reserved_locks_.empty(); }
  void ReleaseReservedLocks() {
    reserved_locks_.clear();
    timed_out_reservation_.reset();
    are_locks_reserved_with_rows_ = false;
  }
  // Whether the attempt has locked rows before its reserved locks. The next attempt would reverse
  // that order unless it inherits the rows too.
  bool NeedsReservedRows() const { return explicit_ != nullptr && explicit_->needs_reserved_rows; }
  // Precedes an abort that reserves rows. The next attempt inherits the advisory locks that were
  // taken before any row lock, because a wait for one would release those rows.
  void ReserveLocksThatPrecedeRows();
  // The reservations must precede the abort, which would grant the locks to their waiters.
  Task<> ConfirmReservedLocks();
  // A table lock excludes the writes of every other ID, so it cannot be inherited. The next attempt
  // acquires it before its first statement instead, and then needs a new snapshot.
  bool HasPendingReservations() const { return !pending_reservations_.empty(); }
  Task<Status> AcquirePendingReservations();
  // Repeats the previous attempt's deadlocked request while the new one holds no lock. A cycle that
  // remains goes through a session-level lock, which no retry releases.
  Task<> DetectSessionLockDeadlock();
  // Whether that found a cycle, and a request of this attempt has been deadlocked too.
  bool IsDeadlockedBySessionLock() const {
    return has_session_lock_deadlock_ && deadlocked_request_ != nullptr;
  }

 private:
  enum class WaitKind { kExplicitLock, kImplicitLock, kManagerReply, kAfterAbort };

  using Request = GlobalLockClient::Request;
  using LockName = std::pair<GlobalLockKey, GlobalLockMode>;

  struct HeldLock {
    CommandId command_id = 0;
    GlobalLockRequest parameters;
    std::unique_ptr<Request> request;
    std::chrono::milliseconds lock_timeout{0};
    bool precedes_row_locks = false;
    bool is_undone = false;  // Only an undone run of a statement has requested it.

    // Whether a rollback to `first_command_id` releases it.
    bool IsAcquiredSince(CommandId first_command_id) const {
      return command_id >= first_command_id &&
             (parameters.owner_command_id == 0 || parameters.owner_command_id >= first_command_id);
    }
  };

  struct ExplicitLocks {
    std::vector<HeldLock> locks;                    // In order of their commands.
    std::set<std::pair<LockName, bool>> held_keys;  // With their `protects_all_reads`.
    // When the last granted request was sent. The manager session was live after that time.
    TimePoint confirmation_time;
    // From RecordRetryStart() until that request, without the waits for row locks.
    Duration time_to_last_request{0};
    bool has_rolled_back_lock = false;
    uint32_t rolled_back_client_id = 0;
    bool needs_reserved_rows = false;
    bool has_lock_after_rows = false;  // A request was granted after one for a row lock.
    session_protocol::KeyVersions changed_tables;
    SnapshotVersion any_change_version = 0;
  };

  ImplicitLocks::Holder& GetHolder() {
    holder_.transaction_id = attempt_.id;
    return holder_;
  }
  // Fails the attempt if the expiry of the manager session has released any of its locks.
  Status CheckLocksAreHeld();
  // As in ImplicitLocks, but 0 if the grant of an own lock has reported those releases.
  SnapshotVersion GetReleaseVersion(const TableAccess& access) const;
  Status CheckAccessesAreCurrent(const TableAccessSet& accesses) const;
  // Whether a lock that the attempt holds makes `request` needless for `key`.
  bool IsHeld(const GlobalLockKey& key, const GlobalLockRequest& request) const;
  // Gives the held lock the `owner_command_id` of `request`, unless it has an earlier one.
  void RecordOwner(const GlobalLockRequest& request);
  // Passes the undone lock that equals `request`, if there is one, to `command_id`.
  void ReuseUndoneLock(const GlobalLockRequest& request, CommandId command_id);
  std::vector<HeldLock>::iterator ReleaseLock(std::vector<HeldLock>::iterator lock);
  // Tells the manager of the attempt's implicit locks, for the lifetime of the result.
  std::list<Request> ReportImplicitLocks(uint32_t client_id);
  // Waits for the same locks as any writer, but with requests by which the manager finds deadlocks.
  Task<Status> WaitForTablesInQueue(const TableAccessSet& accesses, uint32_t client_id);
  // Without keys, it only confirms that the manager session is live, and may return null.
  Task<Result<std::unique_ptr<Request>>> Acquire(GlobalLockRequest parameters,
                                                 TransactionId transaction_id);
  // Records the snapshot version that the reads after a granted request need.
  void RecordChanges(const GlobalLockRequest& parameters,
                     const session_protocol::KeyVersions& changed_keys);
  // Returns the request once it is granted or refused.
  Task<Result<std::unique_ptr<Request>>> SendRequest(session_protocol::AcquireLock lock);
  // Also returns after a timeout or an interrupt.
  Task<> WaitForAnswer(const Request& request);
  bool HasTableLock() const;
  // Tries to keep other whole transactions from committing DDL, for at most `timeout`.
  Task<Status> ReserveCatalog(uint32_t client_id, Duration timeout);
  void ReserveLock(const GlobalLockRequest& parameters);
  // Precedes the second and each later HandleMissedHolder() for a read of a whole transaction.
  void ExtendReservations();
  Duration GetReservationTimeout() const;
  void StartReservationTimer(Duration timeout);
  // For an attempt that fails because its snapshot misses a previous holder. Its locks fail no
  // later holder. With `reserves_locks`, the next attempt inherits them, and `last_lock`, which it
  // has not used yet.
  Task<Status> HandleMissedHolder(bool reserves_locks, HeldLock last_lock);
  // Fails on an interrupt and on the lock timeout. Except for kAfterAbort, also if it may be
  // deadlocked.
  Task<Status> WaitUntil(std::vector<GlobalLockRequest> awaited_locks,
                         absl::FunctionRef<bool()> is_done, WaitKind kind);
  // The same with kAfterAbort, for a condition whose changes cause no notification.
  Task<Status> PollUntil(std::vector<GlobalLockRequest> awaited_locks,
                         absl::FunctionRef<bool()> is_done);

  const ClusterAccess& cluster_;
  ImplicitLocks& implicit_locks_;
  Attempt& attempt_;
  WaitContext& context_;
  RowReservations& row_reservations_;
  ImplicitLocks::Holder holder_{.handle_drain = [this] { attempt_.PrioritizeLocks(); }};
  SnapshotVersion excluding_release_version_ = 0;
  std::optional<uint32_t> session_lock_client_id_;
  std::unique_ptr<ExplicitLocks> explicit_;  // Null until the attempt's first request.
  // Until an attempt requests another lock.
  std::map<LockName, std::unique_ptr<Request>> reserved_locks_;
  std::unique_ptr<Timer> reservation_timer_;    // Releases locks that were reserved with rows.
  std::vector<HeldLock> pending_reservations_;  // Without requests.
  std::optional<Duration> pending_reservation_timeout_;  // Set if row locks precede their requests.
  bool are_locks_reserved_with_rows_ = false;
  // The attempt's request for it fails at once, because its lock timeout has already elapsed.
  std::optional<LockName> timed_out_reservation_;
  CatalogConflicts catalog_conflicts_;
  std::unique_ptr<Request> catalog_reservation_;
  std::unique_ptr<Timer> catalog_reservation_timer_;
  std::unique_ptr<GlobalLockRequest> deadlocked_request_;
  bool has_session_lock_deadlock_ = false;
  TimePoint retry_start_time_ = cluster_.loop.GetTime();
  Duration earlier_row_wait_time_{0};      // Before `retry_start_time_`.
  uint32_t missed_holder_count_ = 0;       // Of all attempts.
  bool has_any_rolled_back_lock_ = false;  // In any attempt.
  std::unique_ptr<TableAccessSet> blocked_accesses_;
  // The table lock that the attempt was requesting when it was aborted.
  std::unique_ptr<GlobalLockRequest> aborted_request_;
  // The transactions that were waiting for its rows at that time.
  std::vector<TransactionId> row_waiter_ids_;
  bool was_aborted_by_advisory_lock_ = false;
  bool has_spent_lock_timeout_ = false;
  std::vector<GlobalLockRequest> awaited_locks_;  // During WaitUntil().
};

}  // namespace snapshard::coordinator
