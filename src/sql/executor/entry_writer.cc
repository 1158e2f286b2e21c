#include "sql/executor/entry_writer.h"

namespace snapshard::sql {
namespace {

bool HaveSameRowKey(std::string_view left_value, std::string_view right_value) {
  return Decoder(left_value).Read<Value>() == Decoder(right_value).Read<Value>();
}

}  // namespace

Task<Status> EntryWriter::Insert(const IndexEntry& entry, RowView row) const {
  CO_RETURN_IF_ERROR(index_.CheckAcceptsKeys());
  CO_ASSIGN_OR_RETURN(const bool is_inserted,
                      co_await shard_.Insert(entry.key, entry.value, entry.bucket, {}));
  if (is_inserted && (!entry.is_unique || index_.peer_storage_ids.empty())) co_return {};
  if (is_inserted) {
    // The search follows the insertion, so of two writers of one key, at least one finds the other.
    CO_ASSIGN_OR_RETURN(const auto has_row, co_await ProbePeers(entry, LockWaitPolicy::kWait));
    if (has_row == false) co_return {};
  }
  if (entry.is_unique) co_return table_.MakeDuplicateError(index_, row, false, state_.context);
  // The entry belongs to the row that had this row key before the current command. Its deletion
  // is in a later batch, and skips the entry once it is written here.
  CO_ASSIGN_OR_RETURN(std::ignore, co_await LockEntry(entry, LockWaitPolicy::kWait));
  co_return shard_.Write(entry.key, entry.value, entry.bucket, {});
}

Task<Status> EntryWriter::Delete(const IndexEntry& entry) const {
  // A backfill does not lock rows, and the lock of a global entry's row is on another group.
  if (!entry.is_unique && !index_.is_global && index_.state == BuildState::kValid)
    co_return shard_.DeleteUnlockedEntry(entry.key, entry.bucket);
  CO_ASSIGN_OR_RETURN(const LockedRow locked, co_await LockEntry(entry, LockWaitPolicy::kWait));
  // A command changes no row that it has written, so this entry belongs to another row.
  if (locked.is_written_by_current_command) co_return {};
  // During a build, the key can belong to a duplicate of a row that has no entry yet.
  if (locked.value && !HaveSameRowKey(*locked.value, entry.value)) co_return {};
  co_return shard_.Write(entry.key, std::nullopt, entry.bucket, {});
}

Task<Result<std::optional<bool>>> EntryWriter::ProbePeers(const IndexEntry& entry,
                                                          LockWaitPolicy policy) const {
  for (std::string key = entry.key; const StorageId id : index_.peer_storage_ids) {
    ReplaceStorageId(id, key);
    CO_ASSIGN_OR_RETURN(const auto has_row, co_await shard_.ProbeUniqueKey(key, policy));
    if (has_row != false) co_return has_row;
  }
  co_return std::optional(false);
}

Task<Status> EntryWriter::Backfill(const IndexEntry& entry, RowView row, bool is_online,
                                   bool waits_for_writers) const {
  CO_RETURN_IF_ERROR(co_await BackfillOwnEntry(entry, row, is_online, waits_for_writers));
  if (index_.peer_storage_ids.empty()) co_return {};
  co_return co_await CheckBackfilledPeers(entry, row, is_online);
}

Task<Status> EntryWriter::CheckBackfilledPeers(const IndexEntry& entry, RowView row,
                                               bool is_online) const {
  if (!entry.is_unique) co_return {};
  const auto has_row =
      co_await ProbePeers(entry, is_online ? LockWaitPolicy::kSkip : LockWaitPolicy::kWait);
  if (has_row.IsOk() && *has_row == false) co_return {};
  if (!has_row.IsOk() &&
      !(is_online && has_row.GetStatus().HasCode(sql_state::kSerializationFailure)))
    co_return has_row.GetStatus();
  if (has_row.IsOk() && *has_row == true) {
    // The other entry can be that of this row, if a writer has moved it since the snapshot.
    const Result<LockedRow> own = co_await LockEntry(entry, LockWaitPolicy::kSkip);
    if (!is_online || (own.IsOk() && own->value && HaveSameRowKey(*own->value, entry.value)))
      co_return table_.MakeDuplicateError(index_, row, true, state_.context);
  }
  ++state_.affected_row_count;
  co_return {};
}

Task<Status> EntryWriter::BackfillOwnEntry(const IndexEntry& entry, RowView row, bool is_online,
                                           bool waits_for_writers) const {
  if (is_online && (index_.is_unique || waits_for_writers)) {
    // An entry in the snapshot is maintained by the writers, whatever they have done since.
    CO_ASSIGN_OR_RETURN(const auto existing, co_await shard_.Read(entry.key));
    if (existing && HaveSameRowKey(*existing, entry.value)) co_return {};
  }
  const Status status = co_await InsertUnlessPresent(entry, row, is_online && !waits_for_writers);
  if (!status.HasCode(sql_state::kSerializationFailure)) co_return status;
  // A lock that never waits fails only because the entry changed since the snapshot.
  const Result<LockedRow> locked = co_await LockEntry(entry, LockWaitPolicy::kSkip);
  const bool is_skipped = is_online && locked.IsOk() && locked->is_skipped;
  if (!is_skipped && !locked.GetStatus().HasCode(sql_state::kSerializationFailure))
    co_return status;
  // If the key includes the row key, a writer of this row has removed the entry. A unique key may
  // have been changed for a duplicate instead, so the row is left to the next pass.
  if (entry.is_unique || is_skipped) ++state_.affected_row_count;
  co_return {};
}

Task<Status> EntryWriter::InsertUnlessPresent(const IndexEntry& entry, RowView row,
                                              bool skips_locks) const {
  std::optional<bool> is_inserted;
  if (skips_locks) {
    CO_ASSIGN_OR_RETURN(is_inserted,
                        co_await shard_.TryInsert(entry.key, entry.value, entry.bucket));
  } else {
    CO_ASSIGN_OR_RETURN(is_inserted,
                        co_await shard_.Insert(entry.key, entry.value, entry.bucket, {}));
  }
  if (!is_inserted.has_value()) {
    // Otherwise the writers of a busy row could keep it from every pass.
    CO_ASSIGN_OR_RETURN(const auto existing, co_await shard_.Read(entry.key));
    if (!existing || !HaveSameRowKey(*existing, entry.value)) ++state_.affected_row_count;
    co_return {};
  }
  if (*is_inserted || !entry.is_unique) co_return {};
  CO_ASSIGN_OR_RETURN(
      const LockedRow locked,
      co_await LockEntry(entry, skips_locks ? LockWaitPolicy::kSkip : LockWaitPolicy::kWait));
  if (locked.is_skipped) ++state_.affected_row_count;
  if (locked.is_skipped || (locked.value && HaveSameRowKey(*locked.value, entry.value)))
    co_return {};
  co_return table_.MakeDuplicateError(index_, row, true, state_.context);
}

}  // namespace snapshard::sql
