#include "datanode/commit_chains.h"

#include <algorithm>

#include "common/metrics.h"

namespace snapshard::datanode {
namespace {

// Behind a transaction that stays undecided for longer, others wait for the lock, where they can be
// cancelled, and not for their commits.
constexpr Duration kStallTimeout = std::chrono::milliseconds(500);

Counter dependency_counter("data_commit_dependencies_total",
                           "Locks that were taken over from an undecided transaction.");

}  // namespace

CommitChains::CommitChains(EventLoop& loop, LockTable& locks, ClaimOrder& claim_order,
                           const LocalTransactions& transactions)
    : loop_(loop),
      locks_(locks),
      claim_order_(claim_order),
      transactions_(transactions),
      stall_timer_(loop.CreateTimer([this] { CloseStalledChains(); })) {}

void CommitChains::PassLocksOn(LocalTransaction& transaction) {
  if (transaction.lock_release != data_protocol::LockRelease::kAtPrepare ||
      transaction.phase == TransactionPhase::kActive || transaction.HasMoreToPrepare() ||
      transaction.must_abort || transaction.owner.IsChained() || transaction.spills != nullptr ||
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
  claim_order_.ReleaseClaims(transaction);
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
    transaction.must_abort |= predecessor.must_abort;
    if (!transaction.IsOrdered()) claim_order_.RaiseTimestamp(transaction, predecessor.timestamp);
    dependency_counter.Increment();
  }
  return FindChainVersion(transaction, key);
}

bool CommitChains::IsInOrder(const LocalTransaction& transaction, std::string_view key) const {
  const LockOwner* member = locks_.FindPrecedingChainMember(key, transaction.owner);
  return member == nullptr ||
         transactions_.at(member->transaction_id)->timestamp < transaction.timestamp;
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

void CommitChains::RequireAbort(LocalTransaction& transaction) {
  absl::InlinedVector<LocalTransaction*, 4> pending = {&transaction};
  while (!pending.empty()) {
    LocalTransaction& member = *pending.back();
    pending.pop_back();
    if (std::exchange(member.must_abort, true)) continue;
    LockTable::CloseChains(member.owner);
    if (&member != &transaction) {
      send_probe_(member.owner.link_id, {.target_age = member.owner.age,
                                         .target_id = member.GetId(),
                                         .has_aborted_predecessor = true});
    }
    for (const TransactionId dependent_id : member.dependent_ids) {
      const auto dependent = transactions_.find(dependent_id);
      if (dependent != transactions_.end()) pending.push_back(dependent->second.get());
    }
  }
}

LocalTransaction* CommitChains::FindUndecidedPredecessor(
    const LocalTransaction& transaction) const {
  for (const TransactionId id : transaction.predecessor_ids) {
    if (const auto entry = transactions_.find(id); entry != transactions_.end())
      return entry->second.get();
  }
  return nullptr;
}

bool CommitChains::MayHaveUndecidedPredecessor(const LocalTransaction& transaction) const {
  return transaction.may_chain_elsewhere || FindUndecidedPredecessor(transaction) != nullptr;
}

void CommitChains::ReleaseRowsBehindPredecessors(LocalTransaction& transaction) {
  LockOwner& owner = transaction.owner;
  if (transaction.may_chain_elsewhere || owner.acquisitions.GetSize() > kMaxLockCount) return;
  for (size_t index = owner.acquisitions.GetSize(); index-- > 0;) {
    const RowLock& lock = *owner.acquisitions[index].lock;
    const bool has_all = std::ranges::all_of(transaction.predecessor_ids, [&](TransactionId id) {
      const auto entry = transactions_.find(id);
      return entry == transactions_.end() || LockTable::IsInChain(lock, entry->second->owner);
    });
    if (has_all) locks_.UndoAcquisition(lock.key, owner, index);
  }
  // The next claim must not get its turn while the row is locked.
  LockOwner& claims = transaction.claims;
  for (size_t index = claims.acquisitions.GetSize(); index-- > 0;) {
    const RowLock& lock = *claims.acquisitions[index].lock;
    if (LockTable::FindHolder(lock, owner) == nullptr)
      locks_.UndoAcquisition(lock.key, claims, index);
  }
}

std::vector<TransactionId> CommitChains::ListAncestors(const LocalTransaction& start) const {
  std::vector<TransactionId> reached_ids;
  if (start.predecessor_ids.empty()) return reached_ids;
  HashSet<TransactionId> visited_ids;
  // Each transaction with the index of its next edge.
  std::vector<std::pair<const LocalTransaction*, size_t>> path = {{&start, 0}};
  while (!path.empty()) {
    auto& [transaction, edge_index] = path.back();
    if (edge_index == transaction->predecessor_ids.size()) {
      if (transaction != &start) reached_ids.push_back(transaction->GetId());
      path.pop_back();
      continue;
    }
    const auto next = transactions_.find(transaction->predecessor_ids[edge_index++]);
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
