#include "datanode/increment_table.h"

#include "datanode/change_recorder.h"

namespace snapshard::datanode {
namespace {

// No open cursor sees the writes of a prepare, so it keeps adding the increments by itself.
constexpr CommandId kPrepareCommandId = WriteBuffer::kAllCommands - 1;

Error MakeLostIncrementError(const LocalTransaction& transaction) {
  return MakeError(sql_state::kSerializationFailure,
                   "an increment of transaction {} no longer applies to its row",
                   transaction.GetId());
}

}  // namespace

Escrow& IncrementTable::JoinEscrow(LocalTransaction& transaction, std::string_view key) {
  auto entry = escrows_.find(key);
  if (entry == escrows_.end()) {
    auto shared = std::make_unique<SharedEscrow>(key);
    const std::string_view owned_key = shared->escrow.GetKey();
    entry = escrows_.emplace(owned_key, std::move(shared)).first;
  }
  ++entry->second->transaction_count;
  return *transaction.increments.escrows.emplace_back(&entry->second->escrow);
}

void IncrementTable::LeaveEscrow(const Escrow& escrow) {
  const auto entry = escrows_.find(escrow.GetKey());
  if (--entry->second->transaction_count == 0) escrows_.erase(entry);
}

void IncrementTable::AddIncrement(LocalTransaction& transaction, Escrow& escrow,
                                  std::shared_ptr<const RowIncrement> increment,
                                  CommandId command_id) {
  escrow.AddIncrement(*increment);
  transaction.increments.entries.push_back({&escrow, std::move(increment), command_id});
}

void IncrementTable::TruncateIncrements(LocalTransaction& transaction, size_t increment_count) {
  for (auto& entries = transaction.increments.entries; entries.size() > increment_count;
       entries.pop_back()) {
    entries.back().escrow->RemoveIncrement(*entries.back().increment);
  }
}

void IncrementTable::RollBackIncrements(LocalTransaction& transaction, size_t increment_count,
                                        bool keeps_locks) {
  PendingIncrements& increments = transaction.increments;
  if (!increments.are_claims_increments) return;
  increments.has_repeated_statement |= keeps_locks && increments.entries.size() > increment_count;
  TruncateIncrements(transaction, increment_count);
  if (!keeps_locks) ReleaseUnusedLocks(transaction);
}

void IncrementTable::ReleaseUnusedLock(LocalTransaction& transaction, std::string_view key) {
  PendingIncrements& increments = transaction.increments;
  // A cancelled request can leave a lock without an escrow.
  if (const Escrow* escrow = increments.FindEscrow(key)) {
    if (!increments.ListEntries(escrow).empty()) return;
    std::erase(increments.escrows, escrow);
    LeaveEscrow(*escrow);
  }
  locks_.UndoAcquisition(key, transaction.claims, /*acquisition_count=*/0);
}

void IncrementTable::ReleaseUnusedLocks(LocalTransaction& transaction) {
  const auto& acquisitions = transaction.claims.acquisitions;
  for (size_t index = acquisitions.GetSize(); index-- > 0;)
    ReleaseUnusedLock(transaction, acquisitions[index].lock->key);
}

bool IncrementTable::IsContended(const LocalTransaction& transaction) const {
  return std::ranges::any_of(transaction.increments.escrows, [&](const Escrow* escrow) {
    return escrows_.at(escrow->GetKey())->transaction_count > 1 ||
           estimator_.IsHot(escrow->GetKey()) || locks_.HasSeveralClaims(escrow->GetKey());
  });
}

Status IncrementTable::WriteRow(LocalTransaction& transaction, std::string_view key,
                                CommandId command_id) {
  const Escrow* escrow = transaction.increments.FindEscrow(key);
  if (escrow == nullptr) return {};
  return WriteIncrements(transaction, *escrow, escrow->GetCommittedVersion(), command_id);
}

Status IncrementTable::WriteAllRows(LocalTransaction& transaction) {
  LockOwner& owner = transaction.owner;
  transaction.increments.undo_point = {transaction.writes.GetWriteCount(),
                                       owner.acquisitions.GetSize()};
  for (const Escrow* escrow : transaction.increments.escrows) {
    const std::string& key = escrow->GetKey();
    if (transaction.writes.Find(key) != nullptr) continue;
    LockRequest request{.owner = &owner,
                        .mode = LockMode::kNoKeyUpdate,
                        .may_wait = false,
                        .bypass = LockBypass::kIncrementsAlways};
    if (locks_.Acquire(key, request) != LockResult::kGranted ||
        !chains_.IsInOrder(transaction, key))
      return MakeLostIncrementError(transaction);
    const RowVersion previous =
        chains_.JoinChain(transaction, key).value_or(escrow->GetCommittedVersion());
    RETURN_IF_ERROR(WriteIncrements(transaction, *escrow, previous, kPrepareCommandId));
  }
  return {};
}

Status IncrementTable::WriteIncrements(LocalTransaction& transaction, const Escrow& escrow,
                                       const RowVersion& previous, CommandId command_id) {
  const std::string& key = escrow.GetKey();
  const bool changes_key = locks_.FindHolder(key, transaction.owner)->mode == LockMode::kUpdate;
  std::optional<std::string_view> value = previous.value;
  for (const PendingIncrements::Entry& entry : transaction.increments.ListEntries(&escrow)) {
    // The escrow implies this, unless a predecessor has an outdated definition of the table.
    if (!entry.increment->SucceedsWithin(*value, {})) return MakeLostIncrementError(transaction);
    ASSIGN_OR_RETURN(const IncrementedRow row, entry.increment->Apply(*value));
    RowWrite write{
        .key = key,
        .value = row.value,
        .key_writer_offset =
            changes_key ? 0 : static_cast<int64_t>(transaction.GetId() - previous.key_writer_id),
        .predecessor = RowWrite::EncodePredecessor(transaction.GetId(), previous),
        .bucket = row.bucket,
        .change = row.change};
    write.change.old_row = row.old_row;
    if (write.change.IsPublished()) RecordChange(transaction, write, command_id);
    transaction.writes.Add(write, command_id);
    value = transaction.writes.Find(key)->row.value;
  }
  return {};
}

void IncrementTable::UndoWrites(LocalTransaction& transaction) {
  const auto undo_point = std::exchange(transaction.increments.undo_point, std::nullopt);
  if (!undo_point) return;
  transaction.writes.Truncate(undo_point->write_count);
  locks_.ReleaseAfter(transaction.owner, undo_point->acquisition_count);
}

void IncrementTable::EndTransaction(LocalTransaction& transaction, bool is_committed) {
  PendingIncrements& increments = transaction.increments;
  TruncateIncrements(transaction, 0);
  for (Escrow* escrow : std::exchange(increments.escrows, {})) {
    if (is_committed) {
      escrow->SetCommittedVersion(
          transaction.writes.Find(escrow->GetKey())->row.GetVersion(transaction.GetId()));
    }
    LeaveEscrow(*escrow);
  }
  // The next claim must find its row unlocked, although a large transaction releases in slices.
  if (!transaction.owner.IsChained()) UndoWrites(transaction);
}

}  // namespace snapshard::datanode
