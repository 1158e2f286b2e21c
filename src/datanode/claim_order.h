#pragma once

#include <absl/container/btree_set.h>

#include "datanode/local_transaction.h"

namespace snapshard::datanode {

// The claims of a row are served in the order of timestamps on which the groups agree, as in
// Skeen's atomic multicast: each group proposes one above all agreed ones, and the highest counts.
class ClaimOrder {
 public:
  ClaimOrder(EventLoop& loop, LockTable& locks) : loop_(loop), locks_(locks) {}

  // Gives `transaction` and its claims a new timestamp, above its present one and all agreed ones.
  // If that is about the time of the agreement, `delay` from now, other claims hardly wait for it.
  void ProposeTimestamp(LocalTransaction& transaction, GroupId group, Duration delay);
  void WithdrawProposal(LocalTransaction& transaction) {
    locks_.OrderClaims(transaction.claims, std::nullopt);
  }
  // Raises the timestamp of `transaction` to at least `timestamp`, and makes later proposals exceed
  // it. Its claims follow if it has a proposal.
  void RaiseTimestamp(LocalTransaction& transaction, data_protocol::OrderTimestamp timestamp);
  void ReleaseClaims(LocalTransaction& transaction) {
    locks_.ReleaseAfter(transaction.claims, 0);
    WithdrawProposal(transaction);
  }

  // An abort spreads to other groups through the transactions that depend on it, about as fast as
  // new ones join them. So a group makes no proposals for a while after a chain member's abort.
  void RecordChainAbort(const LocalTransaction& member);
  Duration GetProposalDelay() const { return proposal_resume_time_ - loop_.GetTime(); }
  // Counts the start of an ordered run, and returns whether it should wait for the loop's next
  // turn. A row with a backlog then leaves time for other requests.
  bool MustYield() { return ++ordered_run_count_ % kRunCountPerTurn == 0; }

 private:
  static constexpr uint64_t kRunCountPerTurn = 32;

  void RecordAgreement(uint64_t tick_count);

  EventLoop& loop_;
  LockTable& locks_;
  uint64_t agreed_tick_count_ = 0;                  // The highest.
  absl::btree_set<uint64_t> proposed_tick_counts_;  // Those above it.
  uint64_t ordered_run_count_ = 0;
  TimePoint proposal_resume_time_ = loop_.GetTime();
};

}  // namespace snapshard::datanode
