#include "datanode/request_access.h"

#include "common/scoped_value.h"
#include "datanode/change_recorder.h"
#include "datanode/command_handler.h"
#include "datanode/range_cursor.h"
#include "datanode/row_prefetch.h"
#include "storage/lock_marker.h"

namespace snapshard::datanode {
namespace {

constexpr size_t kRowAccessCost = 1000;   // Of a point read or a lock, for AddWork().
constexpr size_t kEntryMemorySize = 192;  // Of a lock, or of a write besides its bytes.
constexpr size_t kWriteCopyCount = 3;     // During a prepare: the buffer, the log and the overlay.
constexpr size_t kMaxReadWorkerKeyCount = 128;
constexpr std::string_view kSplitHint = "Split the change into several transactions.";

using OptionalValue = std::optional<std::string_view>;

OptionalValue CopyValue(OptionalValue value, std::string& buffer) {
  return value ? OptionalValue(buffer.assign(*value)) : std::nullopt;
}

Error MakeForeignBucketError(BucketId bucket, GroupId group) {
  return MakeError(sql_state::kInternalError, "a row of bucket {} was written to group {}", bucket,
                   group);
}

Status CheckRowSize(std::string_view key, std::string_view value, size_t max_size) {
  if (key.size() + value.size() <= max_size) return {};
  return MakeError(sql_state::kProgramLimitExceeded, "row is too big: size {}, maximum size {}",
                   key.size() + value.size(), max_size);
}

}  // namespace

Task<Result<OptionalValue>> RequestAccess::Read(std::string_view key) {
  co_await request_.ResumeOnLoop();
  AddWork(kRowAccessCost);
  std::string& buffer = SwitchResultBuffer();
  if (const LocalTransaction* transaction = request_.GetTransaction()) {
    if (const auto* write =
            transaction->writes.Find(key, request_.GetMessage().GetReadCommandId())) {
      co_return CopyValue(write->row.value, buffer);
    }
    if (transaction->IsOrdered() && request_.GetMessage().acquires_locks)
      CO_RETURN_IF_ERROR(LockIfClaimed(key));
  }
  if (!IsLockedAgainstWriters(key)) {
    ReadTracker& tracker = request_.GetReadTracker();
    if (!request_.GetMessage().acquires_locks) {
      tracker.RecordUnlockedRead();
    } else if (!has_probed_row_ && requester_.NeedsClaim(key)) {
      // The visible version of a hot row is outdated, so the fragment would run twice in the trial.
      if (!request_.IsInTrial()) request_.StartTrial();
      tracker.RecordKey(key, /*is_newest_version=*/true);
      CO_ASSIGN_OR_RETURN(const RowVersion newest, co_await ReadNewest(key, buffer));
      co_return newest.value;
    } else {
      tracker.RecordKey(key);
    }
  } else if (request_.GetMessage().locks_first) {
    CO_ASSIGN_OR_RETURN(const RowVersion newest, co_await ReadNewest(key, buffer));
    if (IsNewerThanSnapshot(newest, LockMode::kShare)) {
      request_.RequireVersion(key, request_.GetSnapshot().GetVersion() + 1);
      co_return newest.value;
    }
  }
  co_return co_await ReadVisible(key, buffer);
}

// The claim shows that the plan will lock the row, so it need not read an outdated version first.
Status RequestAccess::LockIfClaimed(std::string_view key) {
  const LockHolder* claim =
      context_.transactions.GetLocks().FindHolder(key, request_.GetTransaction()->claims);
  if (claim == nullptr) return {};
  // In place of CheckLockMarkers(), which follows only a Lock() that acquires the lock.
  request_.RequireVersion(key, request_.GetSnapshot().GetVersion() + 1);
  return requester_.RequestRowLock(key, claim->mode, LockWaitPolicy::kWait);
}

std::optional<LockedRow> RequestAccess::FindOwnRow(std::string_view key) {
  const WriteBuffer::Write* write = request_.GetTransaction()->writes.Find(key);
  if (write == nullptr) return std::nullopt;
  return DescribeOwnRow(CopyValue(write->row.value, SwitchResultBuffer()), write->command_id);
}

LockedRow RequestAccess::DescribeOwnRow(OptionalValue value, CommandId writing_command_id) const {
  const data_protocol::Execute& message = request_.GetMessage();
  if (message.read_command_offset > 0 && writing_command_id >= message.GetReadCommandId())
    return {};
  return {.value = value,
          .is_written_by_current_command = writing_command_id == message.command_id,
          .is_written_by_transaction = true};
}

void RequestAccess::RecordRead(BucketId bucket) {
  if (!request_.GetMessage().acquires_locks && !request_.IsOnWorker())
    context_.command_handler.GetBucketLoadMeter().RecordRead(bucket);
}

std::unique_ptr<RowCursor> RequestAccess::OpenCursor(KeyRange range) {
  request_.GetReadTracker().RecordUnlockedRead();
  RecordRead(kUnknownBucket);
  return std::make_unique<RangeCursor>(request_, *this, std::move(range));
}

Task<> RequestAccess::PrefetchRows(std::span<const std::string_view> keys) {
  // A large batch would delay the point reads of other requests. It goes to the scan threads, whose
  // low priority does not suit a holder of locks.
  const bool is_large = keys.size() > kMaxReadWorkerKeyCount;
  if (is_large && request_.GetMessage().acquires_locks) co_return;
  co_await request_.ResumeOnLoop();
  co_await LoadUncachedRows(context_.environment.loop,
                            is_large ? context_.scan_worker : context_.read_worker,
                            context_.state.GetRowStore(), keys);
}

Task<Result<std::vector<std::string>>> RequestAccess::SampleKeys(KeyRange range,
                                                                 size_t range_count) {
  if (!request_.IsOnWorker()) co_await request_.ResumeOnWorker(context_.scan_worker);
  auto keys = context_.state.GetRowStore().SampleKeys(range, range_count);
  co_await request_.ResumeOnLoop();
  CO_RETURN_IF_ERROR(CheckStoreStatus(keys.GetStatus()));
  co_return keys;
}

Task<> RequestAccess::AcquireScanThread() {
  co_await request_.ResumeOnLoop();
  // The ranges of an index build are separate transactions, which share one limit.
  const data_protocol::Execute& message = request_.GetMessage();
  task_permit_.emplace(context_.task_throttle,
                       message.acquires_locks ? kInvalidTransactionId : message.transaction_id);
  co_await task_permit_->WaitForGrant(context_.transactions.GetOptions().scan_thread_count);
  co_await request_.ResumeOnWorker(context_.scan_worker);
}

Task<> RequestAccess::ReleaseScanThread() {
  co_await request_.ResumeOnLoop();
  task_permit_.reset();
}

Task<Result<OptionalValue>> RequestAccess::ReadVisible(std::string_view key, std::string& buffer) {
  InheritedSpills& inherited_spills = context_.transactions.GetInheritedSpills();
  if (inherited_spills.HasKey(key)) co_await inherited_spills.WaitUntilStored();
  const Snapshot& snapshot = request_.GetSnapshot();
  const RowStore& store = context_.state.GetRowStore();
  while (true) {
    const auto lookup = context_.transactions.GetOverlay().FindVisible(key, snapshot);
    if (request_.HasUnknownWriters()) {
      co_await request_.ResolveUnknownWriters();
      continue;
    }
    if (lookup.version) {
      RecordRead(lookup.version->bucket);
      co_return CopyValue(request_.HideForeignVersion(*lookup.version).value, buffer);
    }
    TransactionId undecided_id = lookup.undecided_id;
    if (undecided_id == kInvalidTransactionId) {
      CO_ASSIGN_OR_RETURN(const RowVersion newest, co_await ReadStore([&](ReadMode mode) {
                            return store.ReadNewest(key, mode, buffer);
                          }));
      if (!request_.GetBuckets()[newest.bucket]) co_return std::nullopt;
      const RowReader::Visibility visibility = request_.GetReader(snapshot).GetVisibility(newest);
      if (request_.HasUnknownWriters()) {
        co_await request_.ResolveUnknownWriters();
        continue;
      }
      if (newest.value) RecordRead(newest.bucket);
      if (!newest.value || visibility == RowReader::Visibility::kInvisible) break;
      if (visibility == RowReader::Visibility::kVisible) co_return newest.value;
      undecided_id = newest.writer_id;
    }
    co_await context_.transactions.WaitForDecision(undecided_id);
  }
  if (!IsBelowHorizon()) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const std::string_view history, co_await ReadStore([&](ReadMode mode) {
                        return store.ReadHistory(key, mode, buffer);
                      }));
  while (true) {
    const OptionalValue value = RowStore::FindVisibleValue(history, request_.GetReader(snapshot));
    if (!request_.HasUnknownWriters()) co_return value;
    co_await request_.ResolveUnknownWriters();
  }
}

bool RequestAccess::MustResolveWriters(const std::optional<RowVersion>& newest) {
  if (newest) {
    std::ignore = request_.GetSnapshot().IsVisible(newest->writer_id);
    std::ignore = request_.GetSnapshot().IsVisible(newest->key_writer_id);
  }
  if (request_.IsInTrial()) request_.GetGroupSnapshot().TakeUnknownIds();
  return request_.HasUnknownWriters();
}

Task<Result<RowVersion>> RequestAccess::ReadNewest(std::string_view key, std::string& buffer) {
  if (request_.GetMessage().is_read_committed) request_.GetReadTracker().RecordNewestRead(key);
  InheritedSpills& inherited_spills = context_.transactions.GetInheritedSpills();
  if (inherited_spills.HasKey(key)) co_await inherited_spills.WaitUntilStored();
  LocalTransaction& transaction = *request_.GetTransaction();
  if (request_.IsInTrial() || (transaction.policy >= data_protocol::ContentionPolicy::kChaining &&
                               IsLockedAgainstWriters(key))) {
    CommitChains& chains = context_.transactions.GetChains();
    if (auto version = request_.IsInTrial() ? chains.FindChainVersion(transaction, key)
                                            : chains.JoinChain(transaction, key)) {
      version->value = CopyValue(version->value, buffer);
      // With `locks_first`, an unknown status only requires a newer snapshot than necessary.
      if (!request_.GetMessage().locks_first && MustResolveWriters(version))
        co_await request_.ResolveUnknownWriters();
      co_return request_.HideForeignVersion(*version);
    }
  }
  while (true) {
    auto lookup = context_.transactions.GetOverlay().FindNewest(key, request_.GetSnapshot());
    if (MustResolveWriters(lookup.version)) {
      co_await request_.ResolveUnknownWriters();
      continue;
    }
    if (lookup.version) {
      lookup.version->value = CopyValue(lookup.version->value, buffer);
      co_return request_.HideForeignVersion(*lookup.version);
    }
    if (lookup.undecided_id == kInvalidTransactionId) break;
    co_await context_.transactions.WaitForDecision(lookup.undecided_id);
  }
  const RowStore& store = context_.state.GetRowStore();
  CO_ASSIGN_OR_RETURN(RowVersion newest, co_await ReadStore([&](ReadMode mode) {
                        return store.ReadNewest(key, mode, buffer);
                      }));
  if (!request_.GetBuckets()[newest.bucket]) co_return RowVersion();
  if (!newest.value && IsBelowHorizon()) {
    CO_ASSIGN_OR_RETURN(newest.writer_id, co_await ReadStore([&](ReadMode mode) {
                          return store.ReadDeleter(key, mode);
                        }));
  }
  if (MustResolveWriters(newest)) co_await request_.ResolveUnknownWriters();
  co_return newest;
}

Task<Result<std::optional<RowVersion>>> RequestAccess::ReadUnmodifiedLockedRow(
    std::string_view key, std::string& buffer) {
  TransactionTable& transactions = context_.transactions;
  const LocalTransaction& transaction = *request_.GetTransaction();
  const LockOwner* owner = transactions.GetLocks().FindFirstOwner(key);
  if (owner == nullptr || owner->IsClaim() || IsLockedAgainstWriters(key) ||
      transaction.writes.Find(key) != nullptr)
    co_return std::nullopt;
  const LocalTransaction* holder = transactions.Find(owner->transaction_id);
  if ((holder != nullptr && (holder->owner.IsChained() || holder->writes.Find(key) != nullptr)) ||
      !transactions.GetOverlay().ListUndecided(key).empty()) {
    co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(const RowVersion newest, co_await ReadNewest(key, buffer));
  if (!newest.value || newest.undecided_command_id) co_return std::nullopt;
  co_return newest;
}

Task<Result<std::optional<RowVersion>>> RequestAccess::LockNewest(std::string_view key,
                                                                  LockMode mode,
                                                                  LockWaitPolicy policy,
                                                                  std::string& buffer) {
  AddWork(kRowAccessCost);
  LocalTransaction& transaction = *request_.GetTransaction();
  UnrestoredLockRanges& unrestored_locks = context_.transactions.GetUnrestoredLocks();
  if (unrestored_locks.HasKey(key)) co_await unrestored_locks.WaitUntilRestored();
  const LockRequest& lock_request = transaction.lock_request;
  // Unless it is empty, the next iteration waits for this lock instead of the row's.
  std::string awaited_key;
  while (true) {
    const bool locks_row = awaited_key.empty();
    CO_RETURN_IF_ERROR(locks_row ? requester_.RequestRowLock(key, mode, policy)
                                 : requester_.RequestAwaitedLock(awaited_key, key, policy));
    if (lock_request.result == LockResult::kUnavailable) {
      if (co_await WaitForPendingRelease()) continue;
      if (policy == LockWaitPolicy::kSkip) co_return std::nullopt;
      co_return MakeError(sql_state::kLockNotAvailable, "could not obtain lock on row");
    }
    if (lock_request.result == LockResult::kWaiting)
      CO_RETURN_IF_ERROR(co_await requester_.WaitForLock(key));
    if (!locks_row) {
      requester_.ReleaseNewLock();
      awaited_key.clear();
      continue;
    }
    if (const WriteBuffer::Write* write = transaction.writes.Find(key)) {
      co_return RowVersion{transaction.GetId(), transaction.GetId(),
                           CopyValue(write->row.value, buffer), write->command_id};
    }
    CO_ASSIGN_OR_RETURN(const RowVersion newest, co_await ReadNewest(key, buffer));
    if (!newest.undecided_command_id && RespectsNewRowReservations(mode, policy)) {
      awaited_key = context_.transactions.GetNewRowReservations().FindBlockingKey(
          key, newest.value ? std::optional(newest.key_writer_id) : std::nullopt,
          transaction.owner.age);
      if (!awaited_key.empty()) {
        requester_.ReleaseNewLock();
        continue;
      }
    }
    if (!newest.undecided_command_id || newest.writer_id == transaction.GetId()) co_return newest;
    // The outcome can have been applied since a worker read the row.
    const TransactionOutcome outcome =
        context_.state.GetBulkLoads().GetRowOutcome(newest.writer_id, *newest.undecided_command_id);
    requester_.ReleaseNewLock();
    if (outcome != TransactionOutcome::kInProgress) continue;
    if (LocalTransaction* writer = context_.transactions.Find(newest.writer_id)) {
      awaited_key = writer->spilled_command_locks.LockCommand(
          context_.transactions.GetLocks(), writer->owner, *newest.undecided_command_id);
    } else {
      co_await context_.transactions.WaitForDecision(newest.writer_id);
    }
  }
}

Task<Result<LockedRow>> RequestAccess::Lock(std::string_view key, LockMode mode,
                                            LockWaitPolicy policy) {
  CO_RETURN_IF_ERROR(CheckRowSize(key, "", max_row_size_));  // A lock without a row is logged too.
  CO_RETURN_IF_ERROR(ReserveCapacity(key.size()));
  LocalTransaction& transaction = *request_.GetTransaction();
  if (transaction.spills != nullptr && transaction.spills->Contains(key)) {
    co_await request_.DrainSpills();
  }
  std::string& buffer = SwitchResultBuffer();
  if (policy == LockWaitPolicy::kSkip && skipped_locks_.contains({std::string(key), mode}))
    co_return LockedRow{.is_skipped = true};
  CO_ASSIGN_OR_RETURN(const auto newest, co_await LockNewest(key, mode, policy, buffer));
  if (!newest) {
    skipped_locks_.emplace(key, mode);
    co_return LockedRow{.is_skipped = true};
  }
  if (request_.GetMessage().locks_first && !request_.IsInTrial() && newest->value &&
      mode != LockMode::kKeyShare)
    NewRowReservations::RecordRowLock(transaction, key, request_.GetGroupSnapshot());
  if (const std::optional<CommandId> command_id = newest->undecided_command_id) {
    LockedRow row = DescribeOwnRow(newest->value, *command_id);
    if (transaction.spills != nullptr)
      row.spill_catalog_index = transaction.spills->FindCatalogIndex(*command_id, key);
    co_return row;
  }
  const bool is_newer = IsNewerThanSnapshot(*newest, mode);
  if (is_newer && policy == LockWaitPolicy::kSkip && request_.GetMessage().is_read_committed) {
    requester_.ReleaseNewLock();
    co_return LockedRow{.is_skipped = true};
  }
  if (is_newer) CO_RETURN_IF_ERROR(AcceptNewerVersion(key));
  if (transaction.lock_request.owner->IsClaim()) co_return LockedRow{.value = newest->value};
  if (is_newer ||
      request_.GetGroupSnapshot().GetStatus(newest->writer_id) == WriterStatus::kFinished) {
    const LockHolder& holder = *context_.transactions.GetLocks().FindHolder(key, transaction.owner);
    holder.key_writer_offset =
        newest->value ? static_cast<int64_t>(transaction.GetId() - newest->key_writer_id) : 0;
    holder.predecessor = RowWrite::EncodePredecessor(transaction.GetId(), *newest);
    if (mode != LockMode::kKeyShare && requester_.HasNewLock()) {
      CO_RETURN_IF_ERROR(co_await CheckLockMarkers(key, mode));
    }
    co_return LockedRow{.value = newest->value};
  }
  CO_ASSIGN_OR_RETURN(const OptionalValue value, co_await ReadVisible(key, buffer));
  co_return LockedRow{.value = value};
}

Task<Result<LockedRow>> RequestAccess::ProbeRow(std::string_view key) {
  // A plan probes only a row that its snapshot sees. For a newer one it would wait for the chain.
  if (!std::exchange(has_probed_row_, true) && request_.IsInTrial()) {
    request_.GetReadTracker().RequireRestart();
    co_return MakeError(sql_state::kInternalError, "the trial must read under its snapshot");
  }
  CO_RETURN_IF_ERROR(ReserveCapacity(key.size()));
  std::string buffer;
  CO_ASSIGN_OR_RETURN(const auto existing, co_await ReadUnmodifiedLockedRow(key, buffer));
  if (existing && !IsNewerThanSnapshot(*existing, LockMode::kKeyShare))
    co_return LockedRow{.value = CopyValue(existing->value, SwitchResultBuffer())};
  CO_ASSIGN_OR_RETURN(const LockedRow row,
                      co_await Lock(key, LockMode::kKeyShare, LockWaitPolicy::kWait));
  requester_.ReleaseNewLock();
  co_return row;
}

Task<Result<bool>> RequestAccess::ProbeLock(std::string_view key, LockMode mode) {
  CO_RETURN_IF_ERROR(ReserveCapacity(key.size()));
  AddWork(kRowAccessCost);
  LocalTransaction& transaction = *request_.GetTransaction();
  UnrestoredLockRanges& unrestored_locks = context_.transactions.GetUnrestoredLocks();
  if (unrestored_locks.HasKey(key)) co_await unrestored_locks.WaitUntilRestored();
  if (request_.IsInTrial()) transaction.trial->Stop();
  while (requester_.TryLock(key, mode) == LockResult::kUnavailable) {
    if (!co_await WaitForPendingRelease()) co_return false;
  }
  requester_.ReleaseNewLock();
  co_return true;
}

void RequestAccess::UndoLock(std::string_view key, LockMode mode) {
  // The commands of a call have no CommandStart, and its locks end with its request's commit.
  if (!request_.GetMessage().acquires_locks || request_.FindCall() != nullptr) return;
  LocalTransaction& transaction = *request_.GetTransaction();
  LockTable& locks = context_.transactions.GetLocks();
  if (request_.IsInTrial()) {
    // The trial may wait for further rows without this claim, and then cannot be ordered.
    transaction.trial->Stop();
    return locks.UndoAcquisition(key, transaction.claims, /*acquisition_count=*/0);
  }
  const LockHolder* holder = locks.FindHolder(key, transaction.owner);
  if (holder == nullptr || holder->mode != mode) return;
  const LocalTransaction::CommandStart& start = transaction.command_starts.back();
  const WriteBuffer::Write* write = transaction.writes.Find(key);
  if (write == nullptr || write->command_id < start.command_id)
    locks.UndoAcquisition(key, transaction.owner, start.acquisition_count);
}

bool RequestAccess::IsPolicyReplaced() const {
  const data_protocol::Execute& message = request_.GetMessage();
  return message.is_snapshot_provisional && !message.locks_first;
}

bool RequestAccess::RespectsNewRowReservations(LockMode mode, LockWaitPolicy policy) const {
  if (context_.transactions.GetNewRowReservations().IsEmpty()) return false;
  // The next attempt may not need the row, so NOWAIT and SKIP LOCKED must find it free.
  if (policy != LockWaitPolicy::kWait && !IsPolicyReplaced()) return false;
  const LocalTransaction& transaction = *request_.GetTransaction();
  // An ordered transaction has respected them in its trial.
  return mode != LockMode::kKeyShare && !transaction.IsOrdered() && requester_.HasNewLock() &&
         transaction.lock_request.owner->acquisitions.GetLast().previous_mode <=
             LockMode::kKeyShare;
}

bool RequestAccess::IsLockedAgainstWriters(std::string_view key) const {
  const LocalTransaction* transaction = request_.GetTransaction();
  return transaction != nullptr &&
         transaction->ExcludesWriters(context_.transactions.GetLocks(), key);
}

bool RequestAccess::IsNewerThanSnapshot(const RowVersion& newest, LockMode mode) const {
  const bool needs_only_key = mode == LockMode::kKeyShare && newest.value;
  return !newest.undecided_command_id &&
         request_.GetGroupSnapshot().GetStatus(
             needs_only_key ? newest.key_writer_id : newest.writer_id) != WriterStatus::kFinished;
}

Status RequestAccess::AcceptNewerVersion(std::string_view key) {
  if (!request_.GetMessage().locks_first) {
    requester_
        .ReleaseNewLock();  // The next waiter need not wait for this transaction's abort to arrive.
    return request_.ReportConflict(key);
  }
  request_.RequireVersion(key, request_.GetSnapshot().GetVersion() + 1);
  if (requester_.HasNewLock()) request_.GetReadTracker().RecordNewerVersion();
  return {};
}

Task<Status> RequestAccess::CheckLockMarkers(std::string_view key, LockMode mode) {
  const VersionOverlay& overlay = context_.transactions.GetOverlay();
  const RowStore& store = context_.state.GetRowStore();
  for (const LockMarkerKind kind : {LockMarkerKind::kExclusive, LockMarkerKind::kShared}) {
    if (kind == LockMarkerKind::kShared && mode == LockMode::kShare) break;
    EncodeLockMarkerKey(key, kind, marker_key_);
    SnapshotVersion recent_version = overlay.FindLockMarker(marker_key_, request_.GetSnapshot());
    while (request_.HasUnknownWriters()) {
      co_await request_.ResolveUnknownWriters();
      recent_version = overlay.FindLockMarker(marker_key_, request_.GetSnapshot());
    }
    request_.RequireVersion(key, recent_version);
    if (!IsBelowHorizon()) continue;
    CO_ASSIGN_OR_RETURN(const SnapshotVersion version, co_await ReadStore([&](ReadMode read_mode) {
                          return store.ReadLockMarker(marker_key_, read_mode);
                        }));
    request_.RequireVersion(key, version);
  }
  co_return Status();
}

Task<Result<bool>> RequestAccess::Insert(std::string_view key, std::string_view value,
                                         BucketId bucket, RowChange change) {
  return InsertRow(key, value, bucket, change, /*is_skipped=*/nullptr);
}

Task<Result<std::optional<bool>>> RequestAccess::TryInsert(std::string_view key,
                                                           std::string_view value,
                                                           BucketId bucket) {
  bool is_skipped = false;
  CO_ASSIGN_OR_RETURN(const bool is_inserted,
                      co_await InsertRow(key, value, bucket, {}, &is_skipped));
  co_return is_skipped ? std::nullopt : std::optional(is_inserted);
}

Task<Result<std::optional<bool>>> RequestAccess::ProbeUniqueKey(std::string_view key,
                                                                LockWaitPolicy policy) {
  CO_RETURN_IF_ERROR(ReserveCapacity(key.size()));
  const LocalTransaction& transaction = *request_.GetTransaction();
  if (transaction.spills != nullptr && transaction.spills->Contains(key))
    co_return std::optional(true);
  std::string buffer;
  CO_ASSIGN_OR_RETURN(const auto newest,
                      co_await LockNewest(key, LockMode::kKeyShare, policy, buffer));
  if (!newest) co_return std::optional<bool>();
  const bool is_newer = IsNewerThanSnapshot(*newest, LockMode::kKeyShare);
  if (is_newer && (request_.GetMessage().locks_first || !newest->value))
    CO_RETURN_IF_ERROR(AcceptNewerVersion(key));
  requester_.ReleaseNewLock();
  if (!newest->value) co_return std::optional(false);
  request_.GetReadTracker().RecordUnlockedRead();
  if (is_newer) request_.RecordNewerDuplicate(key);
  co_return std::optional(true);
}

Task<Result<bool>> RequestAccess::InsertRow(std::string_view key, std::string_view value,
                                            BucketId bucket, RowChange change, bool* is_skipped) {
  if (!request_.GetBuckets()[bucket]) co_return MakeForeignBucketError(bucket, request_.GetGroup());
  CO_RETURN_IF_ERROR(CheckRowSize(key, value, max_row_size_));
  CO_RETURN_IF_ERROR(ReserveCapacity(key.size() + value.size()));
  LocalTransaction& transaction = *request_.GetTransaction();
  if (transaction.spills != nullptr) {
    if (transaction.spills->Contains(key)) co_return false;
    while (transaction.spills->IsFull()) co_await transaction.changed.Wait();
  }
  // Only a prepare logs the predecessors, so a spill must follow their decisions.
  if (!transaction.predecessor_ids.empty() && IsCommandSpilling())
    CO_RETURN_IF_ERROR(co_await requester_.WaitForPredecessors());
  std::string buffer;
  CO_ASSIGN_OR_RETURN(const auto existing, co_await ReadUnmodifiedLockedRow(key, buffer));
  if (existing) {
    request_.GetReadTracker().RecordUnlockedRead();
    if (!IsNewerThanSnapshot(*existing, LockMode::kKeyShare)) co_return false;
    request_.RecordNewerDuplicate(key);
    // A routine can handle the violation, and must then find the row.
    if (request_.GetMessage().locks_first)
      request_.RequireVersion(key, request_.GetSnapshot().GetVersion() + 1);
    co_return false;
  }
  const auto policy = is_skipped == nullptr ? LockWaitPolicy::kWait : LockWaitPolicy::kSkip;
  CO_ASSIGN_OR_RETURN(const auto newest,
                      co_await LockNewest(key, LockMode::kUpdate, policy, buffer));
  if (is_skipped != nullptr && (!newest || newest->value)) {
    *is_skipped = !newest;
    if (newest) requester_.ReleaseNewLock();
    co_return false;
  }
  if (IsNewerThanSnapshot(*newest, LockMode::kUpdate) &&
      (!newest->value || request_.GetMessage().locks_first)) {
    CO_RETURN_IF_ERROR(AcceptNewerVersion(key));
  }
  if (newest->value) {
    const bool is_newer = IsNewerThanSnapshot(*newest, LockMode::kKeyShare);
    CO_RETURN_IF_ERROR(co_await CheckLockMarkers(key, LockMode::kUpdate));
    if (is_newer) request_.RecordNewerDuplicate(key);
    co_return false;
  }
  const CommandId command_id = request_.GetMessage().command_id;
  RowWrite write{.key = key, .value = value, .bucket = bucket, .change = change};
  if (change.IsPublished()) CO_RETURN_IF_ERROR(RecordChange(write));
  if (CanSpill(key, *newest)) {
    context_.transactions.GetSpillQueue(transaction).Add(command_id, write);
  } else {
    write.predecessor = RowWrite::EncodePredecessor(transaction.GetId(), *newest);
    transaction.writes.Add(write, command_id);
  }
  co_return true;
}

Status RequestAccess::RecordChange(RowWrite& write) {
  if (write.bucket == kReplicatedBucket && request_.GetGroup() != 0) {
    write.change = {};
    return {};
  }
  const size_t size =
      datanode::RecordChange(*request_.GetTransaction(), write, request_.GetMessage().command_id);
  if (size <= max_row_size_) return {};
  return MakeError(sql_state::kProgramLimitExceeded,
                   "row is too big with its replica identity: size {}, maximum size {}", size,
                   max_row_size_);
}

bool RequestAccess::IsCommandSpilling() const {
  const LocalTransaction& transaction = *request_.GetTransaction();
  const auto& acquisitions = transaction.owner.acquisitions;
  const LocalTransaction::CommandStart& start = transaction.command_starts.back();
  const DataNodeOptions& options = context_.transactions.GetOptions();
  return (acquisitions.GetSize() > start.acquisition_count + options.spill_threshold ||
          transaction.writes.GetSize() > start.write_size + options.spill_threshold_size) &&
         start.command_id == request_.GetMessage().command_id && !request_.IsInTrial() &&
         !transaction.IsOrdered();
}

bool RequestAccess::CanSpill(std::string_view key, const RowVersion& newest) const {
  const LocalTransaction& transaction = *request_.GetTransaction();
  const auto& acquisitions = transaction.owner.acquisitions;
  return IsCommandSpilling() && newest.writer_id == kInvalidTransactionId &&
         context_.transactions.GetChains().FindUndecidedPredecessor(transaction) == nullptr &&
         requester_.HasNewLock() && acquisitions.GetLast().lock->key == key &&
         !acquisitions.GetLast().previous_mode;
}

Status RequestAccess::BufferWrite(RowWrite write) {
  const std::string_view key = write.key;
  const OptionalValue value = write.value;
  // The deletion of a stale index's entry goes to every group.
  if (!request_.GetBuckets()[write.bucket])
    return value ? MakeForeignBucketError(write.bucket, request_.GetGroup()) : Status();
  RETURN_IF_ERROR(CheckRowSize(key, value.value_or(""), max_row_size_));
  RETURN_IF_ERROR(ReserveCapacity(key.size() + value.value_or("").size()));
  if (!request_.IsInTrial())
    context_.command_handler.GetBucketLoadMeter().RecordWrite(write.bucket);
  LocalTransaction& transaction = *request_.GetTransaction();
  const LockHolder* holder = context_.transactions.GetLocks().FindHolder(key, transaction.owner);
  if (holder != nullptr) {
    write.predecessor = holder->predecessor;
    if (value && holder->mode != LockMode::kUpdate)
      write.key_writer_offset = holder->key_writer_offset;
  } else if (!value) {
    const auto lookup = context_.transactions.GetOverlay().FindNewest(key, request_.GetSnapshot());
    if (lookup.undecided_id != kInvalidTransactionId)
      undecided_writer_ids_.insert(lookup.undecided_id);
    for (const TransactionId id : request_.GetGroupSnapshot().TakeUnknownIds())
      undecided_writer_ids_.insert(id);
  }
  if (write.change.IsPublished()) RETURN_IF_ERROR(RecordChange(write));
  transaction.writes.Add(write, request_.GetMessage().command_id);
  return {};
}

Status RequestAccess::ReserveCapacity(size_t size) {
  if (!request_.GetMessage().acquires_locks) {
    return MakeError(sql_state::kInternalError, "a read-only request attempted to lock or write");
  }
  LocalTransaction& transaction = *request_.GetTransaction();
  if (transaction.writes.GetSize() >= kMaxBufferedSize ||
      transaction.writes.GetWriteCount() >= kMaxBufferedRowCount ||
      transaction.owner.acquisitions.GetSize() >= kMaxBufferedRowCount) {
    Error error =
        MakeError(sql_state::kProgramLimitExceeded,
                  "transaction exceeds the limit of {} rows or {} bytes on group {}",
                  kMaxBufferedRowCount, kMaxBufferedSize, context_.environment.node_id.group);
    error.hint = kSplitHint;
    return error;
  }
  if (transaction.spills != nullptr) size += transaction.spills->GetSize();
  // The charge outlives this request, so it is not part of its computation's share.
  const ScopedValue computation(Computation::GetThreadState().computation, nullptr);
  transaction.memory_charge.SetSize(static_cast<int64_t>(
      kWriteCopyCount * (transaction.writes.GetSize() + size) + transaction.owner.total_key_size +
      kEntryMemorySize *
          (transaction.writes.GetWriteCount() + transaction.owner.acquisitions.GetSize())));
  if (!ExceedsQueryMemoryShare(transaction.memory_charge.GetSize())) return {};
  Error error = MakeQueryMemoryError();
  error.hint = fmt::format("{} Or raise query_memory_mb.", kSplitHint);
  return error;
}

Task<bool> RequestAccess::WaitForPendingRelease() {
  if (IsPolicyReplaced()) co_return false;
  const data_protocol::Execute& message = request_.GetMessage();
  const SnapshotVersion version = std::max(message.snapshot.version, message.latest_version);
  const LockRequest& lock_request = request_.GetTransaction()->lock_request;
  if (context_.transactions.GetBlockerStatus(lock_request, version) == WriterStatus::kUnknown) {
    co_await request_.ResolveStatuses(
        version, std::vector{LockTable::FindBlocker(lock_request)->transaction_id});
    co_return true;
  }
  co_return co_await context_.transactions.WaitForPendingRelease(lock_request, version);
}

bool RequestAccess::IsBelowHorizon() const {
  return context_.state.IsBelowHorizon(request_.GetMessage().snapshot.version);
}

Status RequestAccess::CheckStoreStatus(const Status& status) {
  if (!status.IsOk()) context_.environment.stop_node(status);
  return status;
}

}  // namespace snapshard::datanode
