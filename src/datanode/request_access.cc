#include "datanode/request_access.h"

#include "common/scoped_value.h"
#include "datanode/range_cursor.h"
#include "storage/key_range.h"
#include "storage/lock_marker.h"

namespace snapshard::datanode {
namespace {

constexpr size_t kRowAccessCost = 1000;   // Of a point read or a lock, for AddWork().
constexpr size_t kEntryMemorySize = 192;  // Of a lock, or of a write besides its bytes.
constexpr size_t kWriteCopyCount = 3;     // During a prepare: the buffer, the log and the overlay.
constexpr std::string_view kSplitHint = "Split the change into several transactions.";

using data_protocol::ContentionPolicy;
using data_protocol::TrialResult;
using OptionalValue = std::optional<std::string_view>;

Status CheckRowSize(std::string_view key, std::string_view value) {
  if (key.size() + value.size() <= kMaxRowSize) return {};
  return MakeError(sql_state::kProgramLimitExceeded, "row is too big: size {}, maximum size {}",
                   key.size() + value.size(), kMaxRowSize);
}

}  // namespace

OptionalValue RequestAccess::CopyValue(OptionalValue value, std::string& buffer) {
  if (!value) return std::nullopt;
  buffer.assign(*value);
  ChargeResultBuffers();
  return buffer;
}

Task<Result<OptionalValue>> RequestAccess::Read(std::string_view key) {
  co_await request_.ResumeOnLoop();
  AddWork(kRowAccessCost);
  std::string& buffer = SwitchResultBuffer();
  if (const LocalTransaction* transaction = request_.GetTransaction()) {
    if (const auto* write = transaction->writes.Find(key, request_.GetMessage().command_id)) {
      co_return CopyValue(write->row.value, buffer);
    }
    // The claim shows that the plan will lock the row, so it need not read an outdated version.
    const LockHolder* claim =
        transaction->IsOrdered()
            ? context_.transactions.GetLocks().FindHolder(key, transaction->claims)
            : nullptr;
    if (claim != nullptr && request_.GetMessage().acquires_locks) {
      CO_RETURN_IF_ERROR(LockInOrder(key, claim->mode));
      request_.RequireVersion(key, request_.GetSnapshot().GetVersion() + 1);
    }
  }
  if (!IsLockedAgainstWriters(key)) {
    if (IsStable(key)) co_return co_await ReadVisible(key, buffer);
    ReadTracker& tracker = request_.GetReadTracker();
    if (!request_.GetMessage().acquires_locks) {
      tracker.RecordUnlockedRead();
    } else if (expects_claims_ && NeedsClaim(key)) {
      if (!request_.IsInTrial()) request_.StartTrial();
      tracker.RecordKey(key, /*is_newest_version=*/true);
      unclaimed_key_ = key;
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

Task<Result<OptionalValue>> RequestAccess::Peek(std::string_view key) {
  co_await request_.ResumeOnLoop();
  AddWork(kRowAccessCost);
  co_return co_await ReadVisible(key, SwitchResultBuffer());
}

std::unique_ptr<RowCursor> RequestAccess::OpenCursor(KeyRange range) {
  if (!IsStable(range.begin)) request_.GetReadTracker().RecordUnlockedRead();
  return std::make_unique<RangeCursor>(request_, *this, std::move(range));
}

Task<Result<OptionalValue>> RequestAccess::ReadVisible(std::string_view key, std::string& buffer) {
  const Snapshot& snapshot = request_.GetSnapshot();
  const RowStore& store = context_.state.GetRowStore();
  while (true) {
    const auto lookup = context_.transactions.GetOverlay().FindVisible(key, snapshot);
    if (lookup.version) co_return CopyValue(lookup.version->value, buffer);
    TransactionId undecided_id = lookup.undecided_id;
    if (undecided_id == kInvalidTransactionId) {
      CO_ASSIGN_OR_RETURN(const RowVersion newest, co_await ReadStore([&](ReadMode mode) {
                            return store.ReadNewest(key, mode, buffer);
                          }));
      const RowReader::Visibility visibility = request_.GetReader(snapshot).GetVisibility(newest);
      if (!newest.value || visibility == RowReader::Visibility::kInvisible) break;
      if (visibility == RowReader::Visibility::kVisible) co_return newest.value;
      undecided_id = newest.writer_id;
    }
    co_await context_.transactions.WaitForDecision(undecided_id);
  }
  if (!IsBelowHorizon()) co_return std::nullopt;
  co_await request_.GetRequestSnapshot().FetchWhole();  // A worker may use it.
  co_return co_await ReadStore(
      [&](ReadMode mode) { return store.ReadSuperseded(key, snapshot, mode, buffer); });
}

Task<Result<RowVersion>> RequestAccess::ReadNewest(std::string_view key, std::string& buffer) {
  LocalTransaction& transaction = *request_.GetTransaction();
  if (request_.IsInTrial() ||
      (transaction.policy >= ContentionPolicy::kChaining && IsLockedAgainstWriters(key))) {
    CommitChains& chains = context_.transactions.GetChains();
    if (auto version = request_.IsInTrial() ? chains.FindChainVersion(transaction, key)
                                            : chains.JoinChain(transaction, key)) {
      version->value = CopyValue(version->value, buffer);
      co_return *version;
    }
  }
  while (true) {
    auto lookup = context_.transactions.GetOverlay().FindNewest(key, request_.GetSnapshot());
    if (lookup.version) {
      lookup.version->value = CopyValue(lookup.version->value, buffer);
      co_return *lookup.version;
    }
    if (lookup.undecided_id == kInvalidTransactionId) break;
    co_await context_.transactions.WaitForDecision(lookup.undecided_id);
  }
  const RowStore& store = context_.state.GetRowStore();
  CO_ASSIGN_OR_RETURN(RowVersion newest, co_await ReadStore([&](ReadMode mode) {
                        return store.ReadNewest(key, mode, buffer);
                      }));
  if (newest.value || !IsBelowHorizon()) co_return newest;
  CO_ASSIGN_OR_RETURN(newest.writer_id, co_await ReadStore([&](ReadMode mode) {
                        return store.ReadDeleter(key, mode);
                      }));
  co_return newest;
}

Task<Result<std::optional<RowVersion>>> RequestAccess::LockNewest(std::string_view key,
                                                                  LockMode mode,
                                                                  LockWaitPolicy policy,
                                                                  std::string& buffer,
                                                                  bool is_insert) {
  AddWork(kRowAccessCost);
  LocalTransaction& transaction = *request_.GetTransaction();
  const LockRequest& lock_request = transaction.lock_request;
  while (true) {
    CO_RETURN_IF_ERROR(RequestLock(key, mode, policy));
    if (lock_request.result == LockResult::kUnavailable) {
      if (policy == LockWaitPolicy::kSkip) co_return std::nullopt;
      co_return MakeError(sql_state::kLockNotAvailable, "could not obtain lock on row");
    }
    if (lock_request.result == LockResult::kWaiting) {
      // An insert that meets a newer row reports a duplicate key instead.
      if (!request_.GetMessage().locks_first && !is_insert) {
        CO_ASSIGN_OR_RETURN(const bool has_waited, co_await CheckEarlierWriters(key, mode));
        if (has_waited) continue;
      }
      if (request_.IsInTrial()) request_.ReportWaitInTrial();
      Status status = co_await WaitForLock();
      if (status.IsOk() && lock_request.result != LockResult::kGranted)
        status = request_.ReportConflict(key);
      // Such an error does not depend on the data that a trial has seen.
      if (request_.IsInTrial()) transaction.RecordFailure(status, request_.GetMessage().command_id);
      CO_RETURN_IF_ERROR(status);
    }
    if (const WriteBuffer::Write* write = transaction.writes.Find(key)) {
      co_return RowVersion{transaction.GetId(), transaction.GetId(),
                           CopyValue(write->row.value, buffer), write->command_id};
    }
    CO_ASSIGN_OR_RETURN(const RowVersion newest, co_await ReadNewest(key, buffer));
    if (!newest.undecided_command_id || newest.writer_id == transaction.GetId()) co_return newest;
    context_.transactions.GetLocks().ReleaseRequestedLock(lock_request, acquisition_count_);
    co_await RestoreSpilledLock(key, newest.writer_id);
  }
}

Task<Result<LockedRow>> RequestAccess::ReadWithoutLock(std::string_view key, std::string& buffer) {
  AddWork(kRowAccessCost);
  if (const WriteBuffer::Write* write = request_.GetTransaction()->writes.Find(key)) {
    co_return LockedRow{
        .value = CopyValue(write->row.value, buffer),
        .is_written_by_current_command = write->command_id == request_.GetMessage().command_id};
  }
  CO_ASSIGN_OR_RETURN(const OptionalValue value, co_await ReadVisible(key, buffer));
  co_return LockedRow{.value = value};
}

Status RequestAccess::RequestLock(std::string_view key, LockMode mode, LockWaitPolicy policy) {
  LocalTransaction& transaction = *request_.GetTransaction();
  if (transaction.IsOrdered()) return LockInOrder(key, mode);
  transaction.lock_request.mode = mode;
  const bool may_wait = policy == LockWaitPolicy::kWait;
  const bool is_eligible = may_wait && IsEligibleForChains();
  const bool may_chain = is_eligible && mode >= LockMode::kNoKeyUpdate;
  const LockTable& locks = context_.transactions.GetLocks();
  const auto is_held_by = [&](const LockOwner& owner) {
    const LockHolder* holder = locks.FindHolder(key, owner);
    return holder != nullptr && holder->mode >= mode;
  };

  if (request_.IsInTrial()) {
    if (!is_eligible) {
      transaction.trial->RecordResult(TrialResult::kUnknownLocks);
      return MakeError(sql_state::kInternalError, "a trial cannot take this lock");
    }
    if (is_held_by(transaction.claims) || (may_chain && !is_held_by(transaction.owner))) {
      RequestClaim(key);
      return {};
    }
    if (!may_chain && expects_claims_ && key == unclaimed_key_) {
      expects_claims_ = false;
      request_.GetReadTracker().RequireRestart();
      return MakeError(sql_state::kInternalError, "a shared lock needs the snapshot's version");
    }
  } else if (may_chain && transaction.policy == ContentionPolicy::kUndecided &&
             request_.CanRunAgain()) {
    const bool is_hot = NeedsClaim(key) && !is_held_by(transaction.owner);
    if (is_hot || Acquire(key, transaction.owner, LockBypass::kNone, /*may_wait=*/false) ==
                      LockResult::kUnavailable) {
      request_.StartTrial();
      RequestClaim(key);
    }
    return {};
  }
  const bool chains =
      may_chain && transaction.policy == ContentionPolicy::kChaining && !request_.IsInTrial();
  Acquire(key, transaction.owner, chains ? LockBypass::kChain : LockBypass::kNone, may_wait);
  return {};
}

bool RequestAccess::NeedsClaim(std::string_view key) const {
  return IsEligibleForChains() && request_.CanRunAgain() &&
         (request_.IsInTrial() ||
          request_.GetTransaction()->policy == ContentionPolicy::kUndecided) &&
         context_.transactions.GetContentionEstimator().IsHot(key);
}

void RequestAccess::RequestClaim(std::string_view key) {
  LocalTransaction& transaction = *request_.GetTransaction();
  const LockResult result =
      Acquire(key, transaction.claims, LockBypass::kChainAndClaims, /*may_wait=*/true);
  const bool is_repeated = result == LockResult::kGranted && !HasNewLock();
  if (is_repeated) return;
  ContentionEstimator& estimator = context_.transactions.GetContentionEstimator();
  // The rows that a trial inserts would displace the contended ones.
  if (!estimator.IsHot(key) && !transaction.lock_request.lock->IsContended()) return;
  Trial& trial = *transaction.trial;
  trial.level = std::max(trial.level, estimator.RecordRequest(key));
  if (estimator.HasRecentMisprediction(key)) trial.RecordResult(TrialResult::kPossibleFailure);
}

Status RequestAccess::LockInOrder(std::string_view key, LockMode mode) {
  LocalTransaction& transaction = *request_.GetTransaction();
  transaction.lock_request.mode = mode;
  const LockBypass bypass =
      mode >= LockMode::kNoKeyUpdate ? LockBypass::kChainAndClaimsAlways : LockBypass::kNone;
  if (Acquire(key, transaction.owner, bypass, /*may_wait=*/false) == LockResult::kGranted &&
      (!HasNewLock() || context_.transactions.GetChains().IsInOrder(transaction, key))) {
    return {};
  }
  request_.GetReadTracker() = {};  // The key is not an unlocked read, as no result is used.
  // A reservation would make the row's chain drain, so the first retry only runs a new trial.
  return request_.ReportConflict(transaction.owner.age == transaction.GetId() ? "" : key);
}

LockResult RequestAccess::Acquire(std::string_view key, LockOwner& owner, LockBypass bypass,
                                  bool may_wait) {
  LockRequest& lock_request = request_.GetTransaction()->lock_request;
  lock_request.owner = &owner;
  lock_request.bypass = bypass;
  lock_request.may_wait = may_wait;
  acquisition_count_ = owner.acquisitions.GetSize();
  return context_.transactions.AcquireLock(key, lock_request);
}

bool RequestAccess::HasNewLock() const {
  return request_.GetTransaction()->lock_request.owner->acquisitions.GetSize() > acquisition_count_;
}

Task<> RequestAccess::RestoreSpilledLock(std::string_view key, TransactionId writer_id) {
  LocalTransaction* writer = context_.transactions.Find(writer_id);
  if (writer != nullptr && writer->rollback_target) {
    // Each slice of the rollback would release the restored lock, and could make no other progress.
    co_await writer->changed.Wait();
  } else if (writer != nullptr) {
    LockOwner& owner = writer->spills ? writer->spills->GetStoredRowOwner() : writer->owner;
    context_.transactions.GetLocks().Restore(key, owner, LockMode::kUpdate);
  } else {
    co_await context_.transactions.WaitForDecision(writer_id);
  }
}

Task<Result<LockedRow>> RequestAccess::Lock(std::string_view key, LockMode mode,
                                            LockWaitPolicy policy) {
  CO_RETURN_IF_ERROR(CheckRowSize(key, ""));  // A lock without a row is logged too.
  CO_RETURN_IF_ERROR(ReserveCapacity(key.size()));
  LocalTransaction& transaction = *request_.GetTransaction();
  if (transaction.spills != nullptr && transaction.spills->Contains(key)) {
    co_await request_.DrainSpills();
  }
  std::string& buffer = SwitchResultBuffer();
  if (transaction.is_dry_run) co_return co_await ReadWithoutLock(key, buffer);
  CO_ASSIGN_OR_RETURN(const auto newest, co_await LockNewest(key, mode, policy, buffer));
  if (!newest) co_return LockedRow{.is_skipped = true};
  if (newest->undecided_command_id) {
    co_return LockedRow{.value = newest->value,
                        .is_written_by_current_command =
                            newest->undecided_command_id == request_.GetMessage().command_id};
  }
  const bool is_newer = IsNewerThanSnapshot(*newest, mode);
  if (is_newer && policy == LockWaitPolicy::kSkip && request_.GetMessage().is_read_committed) {
    ReleaseNewLock();
    co_return LockedRow{.is_skipped = true};
  }
  if (is_newer) CO_RETURN_IF_ERROR(AcceptNewerVersion(key));
  if (transaction.lock_request.owner->IsClaim()) co_return LockedRow{.value = newest->value};
  if (is_newer || request_.GetSnapshot().IsVisible(newest->writer_id)) {
    const LockHolder& holder = *context_.transactions.GetLocks().FindHolder(key, transaction.owner);
    holder.key_writer_offset =
        newest->value ? static_cast<int64_t>(transaction.GetId() - newest->key_writer_id) : 0;
    holder.predecessor = RowWrite::EncodePredecessor(transaction.GetId(), *newest);
    if (mode != LockMode::kKeyShare && HasNewLock()) {
      CO_RETURN_IF_ERROR(co_await CheckLockMarkers(key, mode));
    }
    co_return LockedRow{.value = newest->value};
  }
  CO_ASSIGN_OR_RETURN(const OptionalValue value, co_await ReadVisible(key, buffer));
  co_return LockedRow{.value = value};
}

bool RequestAccess::IsEligibleForChains() const {
  const LocalTransaction& transaction = *request_.GetTransaction();
  return request_.GetMessage().locks_first && !request_.GetMessage().is_read_committed &&
         !transaction.is_dry_run && !request_.GetReadTracker().HasRecordedUnlockedRead() &&
         transaction.owner.acquisitions.GetSize() + transaction.claims.acquisitions.GetSize() <
             CommitChains::kMaxLockCount;
}

bool RequestAccess::IsStable(std::string_view key) const {
  const std::vector<StorageId>& storage_ids = request_.GetMessage().stable_storage_ids;
  return !storage_ids.empty() && std::ranges::count(storage_ids, GetStorageId(key)) > 0;
}

bool RequestAccess::IsLockedAgainstWriters(std::string_view key) const {
  const LocalTransaction* transaction = request_.GetTransaction();
  return transaction != nullptr &&
         transaction->ExcludesWriters(context_.transactions.GetLocks(), key);
}

bool RequestAccess::IsNewerThanSnapshot(const RowVersion& newest, LockMode mode) const {
  const bool needs_only_key = mode == LockMode::kKeyShare && newest.value;
  if (newest.undecided_command_id) return false;
  const TransactionId writer_id = needs_only_key ? newest.key_writer_id : newest.writer_id;
  // A whole transaction works on the newest version in either case, so a chain need not ask.
  if (request_.GetMessage().locks_first && !request_.GetMessage().is_read_committed) {
    return request_.GetRequestSnapshot().GetStatus(writer_id) != WriterStatus::kFinished;
  }
  return !request_.GetSnapshot().IsVisible(writer_id);
}

Status RequestAccess::AcceptNewerVersion(std::string_view key) {
  if (!request_.GetMessage().locks_first) {
    ReleaseNewLock();
    return request_.ReportConflict(key);
  }
  request_.RequireVersion(key, request_.GetSnapshot().GetVersion() + 1);
  if (HasNewLock()) request_.GetReadTracker().RecordNewerVersion();
  return {};
}

Task<Status> RequestAccess::CheckLockMarkers(std::string_view key, LockMode mode) {
  const VersionOverlay& overlay = context_.transactions.GetOverlay();
  const RowStore& store = context_.state.GetRowStore();
  for (const LockMarkerKind kind : {LockMarkerKind::kExclusive, LockMarkerKind::kShared}) {
    if (kind == LockMarkerKind::kShared && mode == LockMode::kShare) break;
    EncodeLockMarkerKey(key, kind, marker_key_);
    // A wrong assumption only requires a newer snapshot than necessary, as a stored marker can.
    RequestSnapshot& snapshot = request_.GetRequestSnapshot();
    const size_t assumption_count = snapshot.GetAssumptionCount();
    request_.RequireVersion(key, overlay.FindLockMarker(marker_key_, snapshot.Get()));
    snapshot.DiscardAssumptions(assumption_count);
    if (!IsBelowHorizon()) continue;
    CO_ASSIGN_OR_RETURN(const SnapshotVersion version, co_await ReadStore([&](ReadMode read_mode) {
                          return store.ReadLockMarker(marker_key_, read_mode);
                        }));
    request_.RequireVersion(key, version);
  }
  co_return Status();
}

Task<Result<bool>> RequestAccess::Insert(std::string_view key, std::string_view value) {
  CO_RETURN_IF_ERROR(CheckRowSize(key, value));
  CO_RETURN_IF_ERROR(ReserveCapacity(key.size() + value.size()));
  LocalTransaction& transaction = *request_.GetTransaction();
  if (transaction.spills != nullptr) {
    if (transaction.spills->Contains(key)) co_return false;
    while (transaction.spills->IsFull()) co_await transaction.changed.Wait();
  }
  std::string buffer;
  if (transaction.is_dry_run) {
    CO_ASSIGN_OR_RETURN(const LockedRow row, co_await ReadWithoutLock(key, buffer));
    if (!row.value) transaction.writes.Add({key, value}, request_.GetMessage().command_id);
    co_return !row.value;
  }
  CO_ASSIGN_OR_RETURN(const auto newest,
                      co_await LockNewest(key, LockMode::kUpdate, LockWaitPolicy::kWait, buffer,
                                          /*is_insert=*/true));
  if (IsNewerThanSnapshot(*newest, LockMode::kUpdate) &&
      (!newest->value || request_.GetMessage().locks_first)) {
    CO_RETURN_IF_ERROR(AcceptNewerVersion(key));
  }
  if (newest->value) {
    CO_RETURN_IF_ERROR(co_await CheckLockMarkers(key, LockMode::kUpdate));
    co_return false;
  }
  const CommandId command_id = request_.GetMessage().command_id;
  bool spills = CanSpill(key, *newest);
  if (spills) {
    // A restart cannot undo a spill.
    co_await request_.GetRequestSnapshot().ResolveUnknownStatuses();
    spills = co_await request_.GetRequestSnapshot().ValidateAssumptions();
  }
  if (spills) {
    context_.transactions.GetSpillQueue(transaction).Add(command_id, key, value);
  } else {
    transaction.writes.Add(
        {key, value, 0, RowWrite::EncodePredecessor(transaction.GetId(), *newest)}, command_id);
  }
  co_return true;
}

bool RequestAccess::CanSpill(std::string_view key, const RowVersion& newest) const {
  const LocalTransaction& transaction = *request_.GetTransaction();
  const auto& acquisitions = transaction.owner.acquisitions;
  const LocalTransaction::CommandStart& start = transaction.command_starts.back();
  const DataNodeOptions& options = context_.transactions.GetOptions();
  return (acquisitions.GetSize() > start.acquisition_count + options.spill_threshold ||
          transaction.writes.GetSize() > start.write_size + options.spill_threshold_size) &&
         start.command_id == request_.GetMessage().command_id &&
         newest.writer_id == kInvalidTransactionId && transaction.predecessor_ids.empty() &&
         !request_.IsInTrial() && !transaction.IsOrdered() &&
         acquisitions.GetSize() > acquisition_count_ && acquisitions.GetLast().lock->key == key &&
         !acquisitions.GetLast().previous_mode;
}

Status RequestAccess::Write(std::string_view key, OptionalValue value) {
  RETURN_IF_ERROR(CheckRowSize(key, value.value_or("")));
  RETURN_IF_ERROR(ReserveCapacity(key.size() + value.value_or("").size()));
  LocalTransaction& transaction = *request_.GetTransaction();
  RowWrite write{key, value};
  const LockHolder* holder = context_.transactions.GetLocks().FindHolder(key, transaction.owner);
  if (holder != nullptr) {
    write.predecessor = holder->predecessor;
    if (value && holder->mode != LockMode::kUpdate)
      write.key_writer_offset = holder->key_writer_offset;
  } else if (!value) {
    const auto lookup = context_.transactions.GetOverlay().FindNewest(key, request_.GetSnapshot());
    if (lookup.undecided_id != kInvalidTransactionId)
      undecided_writer_ids_.insert(lookup.undecided_id);
  }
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
  transaction.memory_charge.SetSize(
      static_cast<int64_t>(kWriteCopyCount * (transaction.writes.GetSize() + size) +
                           kEntryMemorySize * (transaction.writes.GetWriteCount() +
                                               transaction.owner.acquisitions.GetSize())));
  if (!ExceedsQueryMemoryShare(transaction.memory_charge.GetSize())) return {};
  Error error = MakeQueryMemoryError();
  error.hint = fmt::format("{} Or raise query_memory_mb.", kSplitHint);
  return error;
}

Task<Result<bool>> RequestAccess::CheckEarlierWriters(std::string_view key, LockMode mode) {
  TransactionTable& transactions = context_.transactions;
  LocalTransaction& transaction = *request_.GetTransaction();
  const auto committed = transactions.GetOverlay().FindNewest(key, request_.GetSnapshot()).version;
  if (committed && IsNewerThanSnapshot(*committed, mode)) {
    transaction.lock_request.unlink();
    co_return request_.ReportConflict(key);
  }
  const auto undecided = transactions.GetChains().FindChainVersion(transaction, key);
  if (!undecided || mode == LockMode::kKeyShare || request_.GetMessage().lock_timeout_ms > 0)
    co_return false;
  transaction.lock_request.unlink();
  request_.SendDeferredReplies();
  const TimePoint start_time = request_.GetLoop().GetTime();
  while (LocalTransaction* writer = transactions.Find(undecided->writer_id)) {
    co_await writer->changed.Wait();
  }
  request_.RecordLockWait(request_.GetLoop().GetTime() - start_time);
  co_return true;
}

Task<Status> RequestAccess::WaitForLock() {
  LocalTransaction& transaction = *request_.GetTransaction();
  LockRequest& lock_request = transaction.lock_request;
  LocalTransaction* blocker =
      context_.transactions.Find(LockTable::FindBlocker(lock_request)->transaction_id);
  if (blocker != nullptr && blocker->phase == TransactionPhase::kPrepared) {
    RequestSnapshot& snapshot = request_.GetRequestSnapshot();
    const WriterStatus status = snapshot.GetStatus(blocker->GetId());
    if (status == WriterStatus::kFinished) context_.transactions.MarkAwaited(*blocker);
    if (status == WriterStatus::kUnknown) snapshot.RequestUnknownStatuses();
  }
  request_.SendDeferredReplies();
  DeadlockDetector::Watch watch(context_.deadlock_detector, lock_request);
  std::unique_ptr<Timer> timer;
  if (const uint32_t timeout_ms = request_.GetMessage().lock_timeout_ms; timeout_ms > 0) {
    timer = request_.GetLoop().CreateTimer([&transaction] {
      transaction.lock_request.unlink();
      transaction.changed.NotifyAll();
    });
    timer->Start(std::chrono::milliseconds(timeout_ms));
  }
  const TimePoint start_time = request_.GetLoop().GetTime();
  while (lock_request.is_linked()) co_await transaction.changed.Wait();
  request_.RecordLockWait(request_.GetLoop().GetTime() - start_time);
  if (lock_request.result != LockResult::kWaiting) co_return Status();
  co_return MakeError(sql_state::kLockNotAvailable, "canceling statement due to lock timeout");
}

// After a conflict, the next waiter need not wait for this transaction's abort to arrive.
void RequestAccess::ReleaseNewLock() {
  context_.transactions.GetLocks().ReleaseAfter(*request_.GetTransaction()->lock_request.owner,
                                                acquisition_count_);
}

bool RequestAccess::IsBelowHorizon() const {
  return context_.state.IsBelowHorizon(request_.GetMessage().snapshot.version);
}

Status RequestAccess::CheckStoreStatus(const Status& status) {
  if (!status.IsOk()) context_.environment.stop_node(status);
  return status;
}

}  // namespace snapshard::datanode
