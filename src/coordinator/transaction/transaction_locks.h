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
#include "coordinator/transaction/global_lock_client.h"
#include "coordinator/transaction/retained_locks.h"

namespace snapshard::coordinator {

// The table locks and advisory locks of the current attempt, implicit ones included. The methods
// implement those of Transaction with the same names.
class TransactionLocks {
 public:
  using Request = GlobalLockClient::Request;
  enum class WaitKind { kExplicitLock, kImplicitLock, kManagerReply, kAfterAbort };

  TransactionLocks(const ClusterAccess& cluster, Attempt& attempt, WaitContext& context,
                   RetainedLocks& retained_locks)
      : cluster_(cluster),
        implicit_locks_(cluster.locks.GetImplicitLocks()),
        attempt_(attempt),
        context_(context),
        retained_locks_(retained_locks) {}
  ~TransactionLocks() { ReleaseAll(); }

  const TableAccessSet& GetTableAccesses() const { return holder_.accesses; }
  bool HasExplicitLocks() const { return explicit_ != nullptr && !explicit_->locks.empty(); }
  // Whether the manager may not have released a lock that the attempt has rolled back.
  bool HasUnconfirmedRollback() const {
    return explicit_ != nullptr && explicit_->rolled_back_lock_count > 0 &&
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
                                                                CommandId command_id,
                                                                Function<void()> on_loss);
  void UndoSessionLock(std::unique_ptr<SessionLock> lock, bool has_other_session_locks);
  // Precedes the commit of a one-shot transaction's DDL. Fails with 40001 while another transaction
  // has reserved the catalog.
  Status CheckCatalogIsUnreserved();
  void RecordSessionLocks(uint32_t client_id) { session_lock_client_id_ = client_id; }
  void SetIdle(bool is_idle) {
    has_spent_lock_timeout_ &= !is_idle;
    if (is_idle) timed_out_lock_.reset();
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
  void StartAttempt() { first_ddl_lock_.reset(); }

  // The remaining methods serve the RetryRunner.
  GlobalLockUse DescribeUse() const;
  std::span<const HeldLock> GetHeldLocks() const {
    return explicit_ != nullptr ? explicit_->locks : std::span<const HeldLock>();
  }
  // Returns those of UndoSessionLock().
  std::vector<std::unique_ptr<Request>> TakeSessionLocks();
  bool HasSessionLocks() const { return session_lock_client_id_.has_value(); }
  // Starts the measurement of GlobalLockUse::time_to_last_request.
  void RestartClock() {
    start_time_ = cluster_.loop.GetTime();
    earlier_row_wait_time_ = context_.wait_times.lock;
  }
  // The attempt's request for `name` fails at once, because its lock timeout has already elapsed.
  void RecordTimeout(const LockName& name) { timed_out_lock_ = name; }
  // After a wait for a whole lock timeout, the attempt gets a short one until it has a global lock.
  void SetLockTimeoutSpent(bool is_spent) { has_spent_lock_timeout_ = is_spent; }
  std::chrono::milliseconds LimitLockTimeout(std::chrono::milliseconds timeout) const {
    return has_spent_lock_timeout_ ? std::min(timeout, kRemainingLockTimeout) : timeout;
  }
  Task<Status> WaitForTablesAfterAbort(const TableAccessSet& accesses);
  // Returns the request once it is granted or refused.
  Task<Result<std::unique_ptr<Request>>> SendRequest(session_protocol::AcquireLock lock);
  // Fails on an interrupt and on the lock timeout. Except for kAfterAbort, also if it may be
  // deadlocked.
  Task<Status> WaitUntil(std::vector<GlobalLockRequest> awaited_locks,
                         absl::FunctionRef<bool()> is_done, WaitKind kind);

 private:
  struct DdlLock {
    TimePoint time;
    SnapshotVersion catalog_version = 0;
  };

  struct ExplicitLocks {
    std::vector<HeldLock> locks;                    // In order of their commands.
    std::set<std::pair<LockName, bool>> held_keys;  // With their `protects_all_reads`.
    // When the last granted request was sent. The manager session was live after that time.
    TimePoint confirmation_time;
    // From RestartClock() until that request, without the waits for row locks.
    Duration time_to_last_request{0};
    uint32_t rolled_back_lock_count = 0;
    uint32_t rolled_back_client_id = 0;
    uint32_t late_lock_count = 0;  // As in GlobalLockUse.
    std::vector<std::unique_ptr<Request>> undone_session_locks;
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
                                                 TransactionId transaction_id,
                                                 CommandId command_id);
  // Records the snapshot version that the reads after a granted request need.
  void RecordChanges(const GlobalLockRequest& parameters,
                     const session_protocol::KeyVersions& changed_keys);
  // Tries to keep other one-shot transactions from committing DDL, for at most `timeout`.
  Task<Status> ReserveCatalog(uint32_t client_id, Duration timeout);
  // For a statement that fails because its snapshot misses a previous holder. The attempt's locks
  // then fail no later holder.
  Task<Status> HandleMissedHolder();
  // Records why the attempt has failed during a wait for the tables of `accesses`, if it has.
  void RecordBlockedAccesses(const TableAccessSet& accesses);

  const ClusterAccess& cluster_;
  ImplicitLocks& implicit_locks_;
  Attempt& attempt_;
  WaitContext& context_;
  RetainedLocks& retained_locks_;
  ImplicitLocks::Holder holder_{.handle_drain = [this] { attempt_.PrioritizeLocks(); }};
  SnapshotVersion excluding_release_version_ = 0;
  std::optional<uint32_t> session_lock_client_id_;
  std::unique_ptr<ExplicitLocks> explicit_;  // Null until the attempt's first request.
  std::optional<DdlLock> first_ddl_lock_;    // It outlasts a rejected commit.
  TimePoint start_time_ = cluster_.loop.GetTime();
  Duration earlier_row_wait_time_{0};  // Before `start_time_`.
  std::optional<LockName> timed_out_lock_;
  bool has_spent_lock_timeout_ = false;
  std::vector<GlobalLockRequest> awaited_locks_;  // During WaitUntil().
};

}  // namespace snapshard::coordinator
