#include "datanode/lock_handovers.h"

#include <algorithm>

#include "common/metrics.h"
#include "datanode/transaction_table.h"

namespace snapshard::datanode {
namespace {

// A transaction with more keeps its locks, which bounds the lists of its successors.
constexpr size_t kMaxPredecessorCount = 32;

Counter handover_counter("data_lock_handovers_total",
                         "READ COMMITTED transactions that took a row over from a committing one.");
Counter repeated_prepare_counter("data_repeated_prepares_total",
                                 "Prepares that were repeated after an earlier holder's abort.");

// A successor has all the predecessors of its predecessor, so this orders them.
size_t CountPredecessors(const LocalTransaction* transaction) {
  return transaction->predecessor_ids.size();
}

void ResolveWrites(LocalTransaction& transaction, TransactionId writer_id, bool is_committed) {
  for (UncertainWrite& write : transaction.handover.uncertain_writes) {
    const auto writer = std::ranges::find(write.writer_ids, writer_id);
    if (writer == write.writer_ids.end()) continue;
    const size_t writer_bit = size_t{1} << (writer - write.writer_ids.begin());
    write.writer_ids.erase(writer);
    std::vector<std::string> values;
    for (size_t index = 0; index < write.values.size(); ++index) {
      if (((index & writer_bit) != 0) == is_committed)
        values.push_back(std::move(write.values[index]));
    }
    write.values = std::move(values);
    if (!is_committed) transaction.writes.ReplaceValue(write.write_index, write.values.back());
  }
  std::erase_if(transaction.handover.uncertain_writes,
                [](const UncertainWrite& write) { return write.writer_ids.empty(); });
}

}  // namespace

bool LockHandovers::IsEligible(const LocalTransaction& transaction) {
  return transaction.policy == data_protocol::ContentionPolicy::kUndecided &&
         TransactionTable::CanWithdrawPrepare(transaction);
}

void LockHandovers::HandOverLocks(LocalTransaction& transaction) {
  if (!transaction.handover.is_requested || transaction.owner.has_handed_over ||
      !IsEligible(transaction) || CountPredecessors(&transaction) > kMaxPredecessorCount)
    return;
  // The log orders the versions of a row by their prepares.
  if (transaction.phase == TransactionPhase::kActive || transaction.HasMoreToPrepare()) return;
  ++undecided_count_;
  transactions_.GetLocks().HandOverLocks(transaction.owner);
}

bool LockHandovers::AddPredecessors(LocalTransaction& transaction, std::string_view key) {
  if (IsEmpty()) return false;
  const auto owners = transactions_.GetLocks().ListExclusiveOwners(key);
  if (std::ranges::count(owners, &transaction.owner) == 0) return false;
  bool has_predecessor = false;
  for (const LockOwner* owner : owners) {
    if (!owner->has_handed_over) continue;
    has_predecessor = true;
    for (const TransactionId id : transactions_.Find(owner->transaction_id)->predecessor_ids)
      AddPredecessor(transaction, id);
    AddPredecessor(transaction, owner->transaction_id);
  }
  return has_predecessor;
}

void LockHandovers::AddPredecessorsOfAllLocks(LocalTransaction& transaction) {
  const auto& acquisitions = transaction.owner.acquisitions;
  const size_t count =
      std::min(acquisitions.GetSize(), TransactionTable::kMaxWithdrawnLockCount + 1);
  for (size_t index = 0; index < count; ++index)
    AddPredecessors(transaction, acquisitions[index].lock->key);
}

void LockHandovers::AddPredecessor(LocalTransaction& transaction, TransactionId predecessor_id) {
  if (!std::exchange(transaction.handover.has_taken_over, true)) {
    CHECK(transaction.predecessor_ids.empty());
    handover_counter.Increment();
  }
  if (std::ranges::count(transaction.predecessor_ids, predecessor_id) > 0) return;
  transaction.predecessor_ids.push_back(predecessor_id);
  transactions_.Find(predecessor_id)->handover.successor_ids.push_back(transaction.GetId());
}

std::vector<const LocalTransaction*> LockHandovers::ListWriters(std::string_view key) const {
  std::vector<const LocalTransaction*> writers;
  for (const LockOwner* owner : transactions_.GetLocks().ListExclusiveOwners(key)) {
    const LocalTransaction* holder = transactions_.Find(owner->transaction_id);
    if (holder != nullptr && holder->writes.Find(key) != nullptr) writers.push_back(holder);
  }
  std::ranges::sort(writers, {}, CountPredecessors);
  return writers;
}

void LockHandovers::ApplyOutcome(LocalTransaction& transaction, bool is_committed) {
  if (!std::exchange(transaction.owner.has_handed_over, false)) return;
  --undecided_count_;
  std::vector<LocalTransaction*> successors;
  for (const TransactionId id : transaction.handover.successor_ids) {
    LocalTransaction* successor = transactions_.Find(id);
    if (successor == nullptr || std::erase(successor->predecessor_ids, transaction.GetId()) == 0)
      continue;
    ResolveWrites(*successor, transaction.GetId(), is_committed);
    successors.push_back(successor);
  }
  std::ranges::sort(successors, {}, CountPredecessors);
  for (LocalTransaction* successor : successors) {
    // Each vote that it has sent names `transaction`, so no commit can rest on the old prepare.
    if (!is_committed && transactions_.RepeatPrepare(*successor))
      repeated_prepare_counter.Increment();
    HandOverLocks(*successor);
    successor->changed.NotifyAll();
  }
}

}  // namespace snapshard::datanode
