#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "common/hash_map.h"
#include "datanode/local_transaction.h"

namespace snapshard::datanode {

using LocalTransactions = HashMap<TransactionId, std::unique_ptr<LocalTransaction>>;

// Lets the commits on a row overlap. A transaction that has all its locks or claims, on every
// group, passes its exclusive locks on once its prepare is queued for the log. The next holder
// works on its undecided versions, and names it as a predecessor in its vote. The manager commits
// no transaction before or without its predecessors.
//
// The claims of a row are served in the order of timestamps on which the groups agree, as in
// Skeen's atomic multicast: each group proposes one above all agreed ones, and the highest
// counts.
class CommitChains {
 public:
  // A transaction with more locks neither joins a chain nor passes its locks on.
  static constexpr size_t kMaxLockCount = 256;

  CommitChains(EventLoop& loop, LockTable& locks, const LocalTransactions& transactions);

  // Gives `transaction` and its claims a new timestamp, above its present one and all agreed ones.
  // If that is about the time of the agreement, `delay` from now, other claims hardly wait for it.
  void ProposeTimestamp(LocalTransaction& transaction, GroupId group, Duration delay);
  void WithdrawProposal(LocalTransaction& transaction) {
    locks_.OrderClaims(transaction.claims, std::nullopt);
  }
  // Raises the timestamp of `transaction` to at least `timestamp`, and makes later proposals exceed
  // it. Its claims follow if it has a proposal.
  void RaiseTimestamp(LocalTransaction& transaction, data_protocol::OrderTimestamp timestamp);
  // Returns false if the chain of `key` ends with a transaction that is ordered after
  // `transaction`.
  bool IsInOrder(const LocalTransaction& transaction, std::string_view key) const;
  // Counts the start of an ordered run, and returns whether it should wait for the loop's next
  // turn. A row with a backlog then leaves time for other requests.
  bool MustYield() { return ++ordered_run_count_ % kRunCountPerTurn == 0; }
  void ReleaseClaims(LocalTransaction& transaction) { locks_.ReleaseAfter(transaction.claims, 0); }

  // An abort spreads to other groups through the transactions that depend on it, about as fast as
  // new ones join them. So a group makes no proposals for a while after it has aborted a chain.
  void RecordChainAbort(const LocalTransaction& first_aborted);
  Duration GetProposalDelay() const { return proposal_resume_time_ - loop_.GetTime(); }

  // Has no effect until the coordinator has allowed it and the whole prepare is queued.
  void PassLocksOn(LocalTransaction& transaction);
  // Makes `transaction` depend on the chain of `key`, and returns the chain's newest write to it,
  // if there is one. Requires: `transaction` has locked `key` against writers.
  std::optional<RowVersion> JoinChain(LocalTransaction& transaction, std::string_view key);
  // As JoinChain(), but without a dependency and without the requirement.
  std::optional<RowVersion> FindChainVersion(const LocalTransaction& transaction,
                                             std::string_view key) const;

  // The undecided transactions that have committed if `transaction` has, in the order of the log.
  std::vector<TransactionId> ListAncestors(const LocalTransaction& transaction) const;
  // The transactions that can never commit if `transaction` aborts.
  std::vector<TransactionId> ListDescendants(const LocalTransaction& transaction) const;

 private:
  static constexpr uint64_t kRunCountPerTurn = 32;

  // Returns what is reachable from `start` through `edges`, each after all that it reaches.
  std::vector<TransactionId> ListReachable(
      const LocalTransaction& start, std::vector<TransactionId> LocalTransaction::* edges) const;
  void RecordAgreement(uint64_t tick_count);
  void CloseStalledChains();

  EventLoop& loop_;
  LockTable& locks_;
  const LocalTransactions& transactions_;
  uint64_t agreed_tick_count_ = 0;                  // The highest.
  absl::btree_set<uint64_t> proposed_tick_counts_;  // Those above it.
  uint64_t ordered_run_count_ = 0;
  TimePoint proposal_resume_time_ = loop_.GetTime();
  std::deque<std::pair<TimePoint, TransactionId>> decision_deadlines_;
  std::unique_ptr<Timer> stall_timer_;
};

}  // namespace snapshard::datanode
