#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "common/hash_map.h"
#include "datanode/claim_order.h"
#include "datanode/deadlock_detector.h"
#include "datanode/local_transaction.h"

namespace snapshard::datanode {

using LocalTransactions = HashMap<TransactionId, std::unique_ptr<LocalTransaction>>;

// Lets the commits on a row overlap. A transaction that has all its locks or claims, on every
// group, passes its exclusive ones on once its prepare is queued for the log. The next holder works
// on its undecided versions, and names it as a predecessor in its vote. The manager commits no
// transaction before or without its predecessors.
class CommitChains {
 public:
  // A transaction with more locks neither joins a chain nor passes its locks on.
  static constexpr size_t kMaxLockCount = 256;

  CommitChains(EventLoop& loop, LockTable& locks, ClaimOrder& claim_order,
               const LocalTransactions& transactions);

  // `send_probe` receives the reports of RequireAbort(), and must not reenter this object.
  void SetProbeSender(DeadlockDetector::ProbeSender send_probe) {
    send_probe_ = std::move(send_probe);
  }

  // Has no effect until the coordinator has allowed it and the whole prepare is queued.
  void PassLocksOn(LocalTransaction& transaction);
  // Makes `transaction` depend on the chain of `key`, and returns the chain's newest write to it,
  // if there is one. Requires: `transaction` has locked `key` against writers.
  std::optional<RowVersion> JoinChain(LocalTransaction& transaction, std::string_view key);
  // As JoinChain(), but without a dependency and without the requirement.
  std::optional<RowVersion> FindChainVersion(const LocalTransaction& transaction,
                                             std::string_view key) const;
  // Returns false if the chain of `key` ends with a transaction that is ordered after
  // `transaction`.
  bool IsInOrder(const LocalTransaction& transaction, std::string_view key) const;

  // The undecided transactions that have committed if `start` has, in the order of the log.
  std::vector<TransactionId> ListAncestors(const LocalTransaction& start) const;
  // Records that `transaction` and those that depend on it can never commit, and closes their
  // chains. Each keeps its locks, because its coordinator may not know that predecessor.
  // The coordinators of the dependents are told to abort them.
  void RequireAbort(LocalTransaction& transaction);

  // Returns one on this group, or null.
  LocalTransaction* FindUndecidedPredecessor(const LocalTransaction& transaction) const;
  // Whether `transaction` may have an undecided predecessor on any group.
  bool MayHaveUndecidedPredecessor(const LocalTransaction& transaction) const;
  // Releases the rows whose chains contain all undecided predecessors of `transaction`, so that the
  // next holder inherits them. Requires: `transaction` never prepares.
  void ReleaseRowsBehindPredecessors(LocalTransaction& transaction);

 private:
  void CloseStalledChains();

  EventLoop& loop_;
  LockTable& locks_;
  ClaimOrder& claim_order_;
  const LocalTransactions& transactions_;
  DeadlockDetector::ProbeSender send_probe_;
  std::deque<std::pair<TimePoint, TransactionId>> decision_deadlines_;
  std::unique_ptr<Timer> stall_timer_;
};

}  // namespace snapshard::datanode
