#pragma once

#include <memory>
#include <string_view>

#include "datanode/request.h"

namespace snapshard::datanode {

// Applies Execute::lock_timeout_ms to one wait on LocalTransaction::changed.
class LockTimeout {
 public:
  explicit LockTimeout(const Request& request);
  LockTimeout(const LockTimeout&) = delete;

  // Returns 55P03 once the timeout has passed.
  Status CheckExpiry() const;

 private:
  bool has_expired_ = false;
  std::unique_ptr<Timer> timer_;
};

// Makes the lock requests of one run of a fragment: as locks, as the claims of a trial, or behind a
// chain. Each call sets the result in LocalTransaction::lock_request.
class LockRequester {
 public:
  explicit LockRequester(Request& request)
      : request_(request), transactions_(request.GetContext().transactions) {}

  // Whether an exclusive lock on `key` would be a claim, because the row is hot.
  bool NeedsClaim(std::string_view key) const;
  // Starts a trial if the row is contended.
  Status RequestRowLock(std::string_view key, LockMode mode, LockWaitPolicy policy);
  // Requests `awaited_key` only in order to wait for its holder, who blocks the row `row_key`.
  Status RequestAwaitedLock(std::string_view awaited_key, std::string_view row_key,
                            LockWaitPolicy policy);
  LockResult RequestIncrementLock(std::string_view key, bool may_wait);
  // Never waits, and bypasses no holder.
  LockResult TryLock(std::string_view key, LockMode mode);
  // Follows the result kWaiting. Fails unless the lock is granted.
  Task<Status> WaitForLock(std::string_view row_key);
  // Returns once the transaction's predecessors on this group are decided, or at the lock timeout.
  Task<Status> WaitForPredecessors();

  // Whether the last request has acquired a lock or a claim.
  bool HasNewLock() const;
  void ReleaseNewLock();

 private:
  LocalTransaction& GetTransaction() const { return *request_.GetTransaction(); }
  // Whether the request leaves the order of its contended locks to the coordinator, and may chain.
  bool IsEligibleForChains() const;
  bool IsHeldBy(const LockOwner& owner, std::string_view key, LockMode mode) const;
  void RequestClaim(std::string_view key, LockMode mode);
  // These let the coordinators of whole transactions find lock inversions. The first follows the
  // start of a wait, and the second a grant.
  void ReportWait();
  void ReportEarlierWaiters();
  void ReportBlockingPrepare();
  void ReportWaiter(LocalTransaction& holder);
  // An ordered transaction fails instead of waiting, which could close a cycle.
  Status LockInOrder(std::string_view key, LockMode mode);
  Status ReportOrderConflict(std::string_view key);
  LockResult Acquire(std::string_view key, LockMode mode, LockOwner& owner, LockBypass bypass,
                     bool may_wait);

  Request& request_;
  TransactionTable& transactions_;
  size_t acquisition_count_ = 0;  // Of the lock request's owner, before the last Acquire().
};

}  // namespace snapshard::datanode
