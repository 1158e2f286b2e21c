#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <set>
#include <vector>

#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/global_lock_client.h"

namespace snapshard::coordinator {

// The table locks and advisory locks of one transaction, implicit ones included. The methods
// implement those of Transaction with the same names. A wait that must end the attempt sets its
// `fatal_status`.
class TransactionLocks {
 public:
  TransactionLocks(const ClusterAccess& cluster, Attempt& attempt, WaitContext& context)
      : cluster_(cluster),
        implicit_locks_(cluster.locks.GetImplicitLocks()),
        attempt_(attempt),
        context_(context) {}
  ~TransactionLocks() { ReleaseAll(); }

  const TableAccessSet& GetTableAccesses() const { return holder_.accesses; }
  bool HasExplicitLocks() const { return explicit_ != nullptr && !explicit_->locks.empty(); }

  bool CanAccessTables(const TableAccessSet& accesses);
  Task<Status> WaitForTables(const TableAccessSet& accesses);
  void RecordTableAccess(const TableAccess& access) {
    implicit_locks_.AddAccess(GetHolder(), access);
    excluding_release_version_ =
        std::max(excluding_release_version_, implicit_locks_.GetReleaseVersion(access));
  }

  Task<Status> AcquireTransactionLock(GlobalLockRequest request, CommandId command_id);
  Task<Result<std::unique_ptr<SessionLock>>> AcquireSessionLock(GlobalLockRequest request,
                                                                Function<void()> on_loss);
  std::vector<GlobalLockDescription> ListGlobalLocks() const;
  // Implicit locks stay.
  void RollBackToCommand(CommandId command_id);
  // Requires: the attempt has ended.
  void ReleaseAll();
  // After the attempt has ended: waits for the table locks because of which it was aborted.
  bool WasAbortedByTableLock() const { return blocked_accesses_ != nullptr; }
  Task<Status> WaitForBlockingTableLocks();

 private:
  enum class WaitKind { kExplicitLock, kImplicitLock, kAfterAbort };

  using Request = GlobalLockClient::Request;

  struct HeldLock {
    CommandId command_id = 0;
    GlobalLockRequest parameters;
    std::unique_ptr<Request> request;
  };

  struct ExplicitLocks {
    std::vector<HeldLock> locks;  // In order of their commands.
    std::set<std::pair<GlobalLockKey, GlobalLockMode>> held_keys;
    session_protocol::KeyVersions changed_tables;
    SnapshotVersion any_change_version = 0;
  };

  ImplicitLocks::Holder& GetHolder() {
    holder_.transaction_id = attempt_.start.id;
    return holder_;
  }
  Status CheckAccessesAreCurrent(const TableAccessSet& accesses) const;
  Task<Result<std::unique_ptr<Request>>> Acquire(GlobalLockRequest parameters,
                                                 TransactionId transaction_id);
  // Fails on an interrupt and on the lock timeout. Except for kAfterAbort, also if it may be
  // deadlocked.
  Task<Status> WaitUntil(std::vector<GlobalLockRequest> awaited_locks,
                         absl::FunctionRef<bool()> is_done, WaitKind kind);

  const ClusterAccess& cluster_;
  ImplicitLocks& implicit_locks_;
  Attempt& attempt_;
  WaitContext& context_;
  ImplicitLocks::Holder holder_;
  // The greatest GetReleaseVersion() of its accesses.
  SnapshotVersion excluding_release_version_ = 0;
  std::unique_ptr<ExplicitLocks> explicit_;  // Null until the attempt's first request.
  std::unique_ptr<TableAccessSet> blocked_accesses_;
  bool needs_backoff_ = false;  // The attempt was aborted while it requested a table lock.
  std::vector<GlobalLockRequest> awaited_locks_;  // During WaitUntil().
};

}  // namespace snapshard::coordinator
