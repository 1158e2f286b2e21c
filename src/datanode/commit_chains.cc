#include "datanode/commit_chains.h"

#include <algorithm>
#include <bit>

#include "common/metrics.h"

namespace snapshard::datanode {
namespace {

// Behind a transaction that stays undecided for longer, others wait for the lock, where they can be
// cancelled, and not for their commits.
constexpr Duration kStallTimeout = std::chrono::milliseconds(500);
constexpr Duration kMaxProposalDelay = std::chrono::milliseconds(100);

// A timestamp is a tick count and the proposing group, so no two are equal. Ticks follow the wall
// clock, because a claim waits less if the groups' proposals are close to each other.
constexpr Duration kTickDuration = std::chrono::microseconds(8);
constexpr int kGroupBitCount = std::bit_width(kBucketCount - 1U);
constexpr uint64_t kMaxClockTickCount = LockOwner::kFirstClaimPosition >> kGroupBitCount;
constexpr size_t kMaxProposalCount = 4096;

Counter dependency_counter("data_commit_dependencies_total",
                           "Locks that were taken over from an undecided transaction.");

}  // namespace

CommitChains::CommitChains(EventLoop& loop, LockTable& locks, const LocalTransactions& transactions)
    : loop_(loop),
      locks_(locks),
      transactions_(transactions),
      stall_timer_(loop.CreateTimer([this] { CloseStalledChains(); })) {}

void CommitChains::ProposeTimestamp(LocalTransaction& transaction, GroupId group, Duration delay) {
  const auto clock_tick_count =
      static_cast<uint64_t>((loop_.GetWallTime().time_since_epoch() + delay) / kTickDuration);
  uint64_t tick_count = std::max({clock_tick_count % kMaxClockTickCount, agreed_tick_count_ + 1,
                                  (transaction.timestamp >> kGroupBitCount) + 1});
  // Consecutive values are common if another group's clock is far ahead.
  auto proposed = proposed_tick_counts_.lower_bound(tick_count);
  for (; proposed != proposed_tick_counts_.end() && *proposed == tick_count; ++proposed)
    ++tick_count;
  proposed_tick_counts_.insert(proposed, tick_count);
  // Those of aborted transactions would otherwise stay until the next agreement.
  if (proposed_tick_counts_.size() > kMaxProposalCount)
    RecordAgreement(*proposed_tick_counts_.begin());
  transaction.timestamp = tick_count << kGroupBitCount | group;
  locks_.OrderClaims(transaction.claims, transaction.timestamp);
}

void CommitChains::RaiseTimestamp(LocalTransaction& transaction,
                                  data_protocol::OrderTimestamp timestamp) {
  transaction.timestamp = std::max(transaction.timestamp, timestamp);
  RecordAgreement(transaction.timestamp >> kGroupBitCount);
  if (transaction.HasProposal()) locks_.OrderClaims(transaction.claims, transaction.timestamp);
}

void CommitChains::RecordAgreement(uint64_t tick_count) {
  agreed_tick_count_ = std::max(agreed_tick_count_, tick_count);
  proposed_tick_counts_.erase(proposed_tick_counts_.begin(),
                              proposed_tick_counts_.upper_bound(tick_count));
}

bool CommitChains::IsInOrder(const LocalTransaction& transaction, std::string_view key) const {
  const LockOwner* member = locks_.FindPrecedingChainMember(key, transaction.owner);
  return member == nullptr ||
         transactions_.at(member->transaction_id)->timestamp < transaction.timestamp;
}

void CommitChains::RecordChainAbort(const LocalTransaction& first_aborted) {
  // Its lifetime is a few round trips.
  const Duration delay = std::min(loop_.GetTime() - first_aborted.start_time, kMaxProposalDelay);
  proposal_resume_time_ = std::max(proposal_resume_time_, loop_.GetTime() + delay);
}

void CommitChains::PassLocksOn(LocalTransaction& transaction) {
  if (transaction.lock_release != data_protocol::LockRelease::kAtPrepare ||
      transaction.phase == TransactionPhase::kActive || transaction.HasMoreToPrepare() ||
      transaction.owner.IsChained() || transaction.spills != nullptr ||
      transaction.owner.acquisitions.GetSize() > kMaxLockCount ||
      transaction.writes.GetWriteCount() > kMaxLockCount) {
    return;
  }
  // The next holder of a row must also find the index entries that only the row's lock protects.
  for (size_t index = 0; index < transaction.writes.GetWriteCount(); ++index) {
    locks_.Restore(transaction.writes.GetWrite(index).row.key, transaction.owner,
                   LockMode::kNoKeyUpdate);
  }
  locks_.AppendToChains(transaction.owner);
  ReleaseClaims(transaction);
  if (decision_deadlines_.empty()) stall_timer_->Start(kStallTimeout);
  decision_deadlines_.emplace_back(loop_.GetTime() + kStallTimeout, transaction.GetId());
}

std::optional<RowVersion> CommitChains::JoinChain(LocalTransaction& transaction,
                                                  std::string_view key) {
  const LockOwner* member = locks_.FindPrecedingChainMember(key, transaction.owner);
  if (member != nullptr &&
      std::ranges::count(transaction.predecessor_ids, member->transaction_id) == 0) {
    transaction.predecessor_ids.push_back(member->transaction_id);
    LocalTransaction& predecessor = *transactions_.at(member->transaction_id);
    predecessor.dependent_ids.push_back(transaction.GetId());
    if (!transaction.IsOrdered()) RaiseTimestamp(transaction, predecessor.timestamp);
    dependency_counter.Increment();
  }
  return FindChainVersion(transaction, key);
}

std::optional<RowVersion> CommitChains::FindChainVersion(const LocalTransaction& transaction,
                                                         std::string_view key) const {
  for (const LockOwner* member = locks_.FindPrecedingChainMember(key, transaction.owner);
       member != nullptr; member = locks_.FindPrecedingChainMember(key, *member)) {
    const WriteBuffer::Write* write = transactions_.at(member->transaction_id)->writes.Find(key);
    if (write != nullptr) return write->row.GetVersion(member->transaction_id);
  }
  return std::nullopt;
}

std::vector<TransactionId> CommitChains::ListAncestors(const LocalTransaction& transaction) const {
  return ListReachable(transaction, &LocalTransaction::predecessor_ids);
}

std::vector<TransactionId> CommitChains::ListDescendants(
    const LocalTransaction& transaction) const {
  return ListReachable(transaction, &LocalTransaction::dependent_ids);
}

std::vector<TransactionId> CommitChains::ListReachable(
    const LocalTransaction& start, std::vector<TransactionId> LocalTransaction::* edges) const {
  std::vector<TransactionId> reached_ids;
  if ((start.*edges).empty()) return reached_ids;
  HashSet<TransactionId> visited_ids;
  // Each transaction with the index of its next edge.
  std::vector<std::pair<const LocalTransaction*, size_t>> path = {{&start, 0}};
  while (!path.empty()) {
    auto& [transaction, edge_index] = path.back();
    if (edge_index == (transaction->*edges).size()) {
      if (transaction != &start) reached_ids.push_back(transaction->GetId());
      path.pop_back();
      continue;
    }
    const auto next = transactions_.find((transaction->*edges)[edge_index++]);
    if (next != transactions_.end() && visited_ids.insert(next->first).second) {
      path.emplace_back(next->second.get(), 0);
    }
  }
  return reached_ids;
}

void CommitChains::CloseStalledChains() {
  for (; !decision_deadlines_.empty(); decision_deadlines_.pop_front()) {
    const auto [deadline, transaction_id] = decision_deadlines_.front();
    const auto entry = transactions_.find(transaction_id);
    if (entry == transactions_.end()) continue;
    if (deadline > loop_.GetTime()) return stall_timer_->Start(deadline - loop_.GetTime());
    LockTable::CloseChains(entry->second->owner);
  }
}

}  // namespace snapshard::datanode
