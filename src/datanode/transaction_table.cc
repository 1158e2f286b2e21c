#include "datanode/transaction_table.h"

#include <algorithm>

#include "common/metrics.h"
#include "storage/lock_marker.h"

namespace snapshard::datanode {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLateDecisionTimeout = 20ms;
// Every heartbeat asks for the outcome of a transaction that has been here this long.
constexpr Duration kUnresolvedAge = 400ms;

constexpr size_t kMaxWithdrawnWriteSize = size_t{64} << 10;
constexpr size_t kMaxWithdrawnLockCount = 256;
// A prepare proposes its next part while less than this is being replicated.
constexpr size_t kPrepareWindowSize = size_t{32} << 10;
constexpr uint32_t kMaxUnappliedPartCount = 16;
// A longer key's lock and marker go to separate parts, because both may not fit in one log entry.
constexpr size_t kMaxRepeatedKeySize = size_t{1} << 20;
// A new primary restores a transaction of up to this many chunks before it serves.
constexpr size_t kMinDeferredChunkCount = 4;
// It also restores the locks of larger ones, up to this multiple of prepare_part_size in total.
constexpr size_t kMaxEagerLockPartCount = 16;

Counter dependent_abort_counter("data_dependent_aborts_total",
                                "Transactions that were aborted after a predecessor in a chain.");

// For VersionOverlay::DeferWrites(). One lookup can index a chunk of every inherited transaction.
size_t GetChunkSize(const DataNodeOptions& options) { return options.removal_slice_size / 16; }

// Returns `count` lowered by at most `step`, but not below `target`.
size_t ApproachCount(size_t count, size_t target, size_t step) {
  return std::max(target, count - std::min(count, step));
}

const Status& GetEndedError() {
  static const Status kEnded =
      MakeError(sql_state::kSerializationFailure, "the transaction has already ended");
  return kEnded;
}

// The manager records a commit only after this group's vote, if the group has any part in it.
bool IsCommit(const DecisionRecord& decision, const LocalTransaction& transaction) {
  return decision.is_committed && transaction.phase == TransactionPhase::kPrepared;
}

void AppendLockMarker(std::string_view row_key, LockMode mode, std::string& segment) {
  if (mode == LockMode::kKeyShare) return;
  std::string key;
  EncodeLockMarkerKey(
      row_key, mode == LockMode::kShare ? LockMarkerKind::kShared : LockMarkerKind::kExclusive,
      key);
  Encoder(segment).Write(RowWrite{.key = key});
}

bool HasOnlyLockMarkers(std::string_view segment) {
  for (Decoder decoder(segment); !decoder.IsAtEnd();) {
    if (!IsLockMarker(decoder.Read<RowWrite>().key)) return false;
  }
  return true;
}

// Visits the LoggedLocks that start in the first `max_size` bytes of `records`, and removes them.
void ConsumeLocks(std::string_view& records, size_t max_size, auto visit) {
  const size_t final_size = records.size() - std::min(records.size(), max_size);
  for (Decoder decoder(records); records.size() > final_size; records = decoder.GetRemainingBytes())
    visit(decoder.Read<LoggedLock>());
}

bool CanProposePreparePart(const LocalTransaction& transaction) {
  return transaction.HasMoreToPrepare() &&
         transaction.unapplied_part_count < kMaxUnappliedPartCount &&
         transaction.unapplied_size < kPrepareWindowSize;
}

// A prepare logs few slices per round trip. A release takes one in every turn, so it is smaller.
size_t GetReleaseSliceCount(const DataNodeOptions& options) {
  constexpr size_t kMaxCount = 512;
  return std::min(options.lock_slice_count, kMaxCount);
}

}  // namespace

TransactionTable::TransactionTable(EventLoop& loop, const DataNodeOptions& options,
                                   GroupState& state, LogWriter& log_writer,
                                   Function<void()> handle_late_decision)
    : loop_(loop),
      options_(options),
      state_(state),
      log_writer_(log_writer),
      handle_late_decision_(std::move(handle_late_decision)),
      bulk_load_decided_(loop),
      late_decision_timer_(loop.CreateTimer([this] { CheckAwaitedDecisions(); })),
      cleanup_timer_(loop.CreateTimer([this] { RunCleanupSlice(); })) {
  writers_.RecordStartVersion(state.GetStoredCommitVersion());
  for (const auto& logged : state.GetCommittedTransactions()) {
    writers_.AddInheritedWriter(logged->write_set.transaction_id);
    writers_.RecordCommit(logged->write_set.transaction_id, logged->write_set.commit_version);
    InheritParts(*logged);
  }
  for (const auto& [transaction_id, logged] : state.GetPreparedTransactions()) {
    // This member may have seen the outcome as an earlier primary, without logging it.
    logged->write_set.outcome = TransactionOutcome::kInProgress;
    InheritTransaction(transaction_id, logged->age);
    Find(transaction_id)->predecessor_ids = logged->predecessor_ids;
    InheritParts(*logged);
  }
  for (const auto& [transaction_id, load] : state.GetBulkLoads().ExportLoads()) {
    if (load.outcome != TransactionOutcome::kInProgress) continue;
    if (Find(transaction_id) == nullptr) InheritTransaction(transaction_id, load.age);
    writers_.AddSpiller(transaction_id);
  }
  state.SetListener(this);
  RunCleanupSlice();
}

TransactionTable::~TransactionTable() { state_.SetListener(nullptr); }

// It may not have voted, in which case the manager aborts it.
void TransactionTable::InheritTransaction(TransactionId transaction_id, TransactionId age) {
  LocalTransaction& transaction = Create(transaction_id, age, /*link_id=*/0);
  transaction.phase = TransactionPhase::kPrepared;
  transaction.is_awaited = true;
  ++inherited_transaction_count_;
  writers_.AddInheritedWriter(transaction_id);
}

void TransactionTable::InheritParts(const LoggedTransaction& logged) {
  const WriteSet& write_set = logged.write_set;
  const size_t min_deferred_size = kMinDeferredChunkCount * GetChunkSize(options_);
  bool may_defer = logged.locks.size() > options_.prepare_part_size;
  if (!may_defer && logged.locks.size() > min_deferred_size) {
    medium_lock_set_size_ += logged.locks.size();
    may_defer = medium_lock_set_size_ > kMaxEagerLockPartCount * options_.prepare_part_size;
  }
  for (const std::string& segment : write_set.segments) {
    inherited_parts_.push_back({&write_set, write_set.transaction_id, segment, may_defer,
                                /*defers_writes=*/logged.size > min_deferred_size});
  }
  if (write_set.outcome == TransactionOutcome::kInProgress && !logged.locks.empty())
    inherited_parts_.push_back({nullptr, write_set.transaction_id, logged.locks, may_defer});
}

// The write sets stay valid, because their removal waits for the restoration. The logged locks are
// valid while their transaction has not ended.
void TransactionTable::RestoreSlice() {
  if (!inherited_spills_.IsIndexed()) inherited_spills_.IndexNextSpill();
  const size_t max_size = options_.prepare_part_size;
  for (size_t size = 0; size < max_size && !inherited_parts_.empty();) {
    InheritedPart& part = inherited_parts_.front();
    const size_t initial_size = part.records.size();
    if (part.defers_writes)
      part.records = overlay_.DeferWrites(*part.write_set, part.records, GetChunkSize(options_));
    if (!part.may_defer || !DeferRecords(part, max_size)) RestoreRecords(part, max_size);
    size += initial_size - part.records.size();
    if (part.records.empty()) inherited_parts_.pop_front();
  }
}

bool TransactionTable::DeferRecords(InheritedPart& part, size_t max_size) {
  const std::string_view records = part.records;
  if (part.write_set == nullptr) {
    if (FindInherited(part) == nullptr) return false;
    ConsumeLocks(part.records, max_size,
                 [&](const LoggedLock& lock) { unrestored_locks_.AddKey(lock.key); });
  } else {
    if (records.empty() || !HasOnlyLockMarkers(records)) return false;
    VisitRecords<RowWrite>(std::exchange(part.records, {}), [&](const RowWrite& marker) {
      unrestored_locks_.AddKey(GetMarkedRowKey(marker.key));
    });
  }
  deferred_parts_.emplace_back(part).records =
      records.substr(0, records.size() - part.records.size());
  return true;
}

void TransactionTable::RestoreRecords(InheritedPart& part, size_t max_size) {
  if (part.write_set != nullptr) {
    overlay_.AddSegment(*part.write_set, std::exchange(part.records, {}));
  } else if (LocalTransaction* transaction = FindInherited(part)) {
    ConsumeLocks(part.records, max_size, [&](const LoggedLock& lock) {
      locks_.Restore(lock.key, transaction->owner, lock.mode);
    });
  } else {
    part.records = {};
  }
}

// A late request can create another transaction with the ID of one that has ended.
LocalTransaction* TransactionTable::FindInherited(const InheritedPart& part) {
  LocalTransaction* transaction = Find(part.transaction_id);
  return transaction != nullptr && transaction->owner.link_id == 0 ? transaction : nullptr;
}

LockResult TransactionTable::AcquireLock(std::string_view key, LockRequest& request) {
  CHECK(!unrestored_locks_.HasKey(key));
  if (inherited_transaction_count_ > 0) RestoreWriteLocks(key);
  if (!bulk_locks_.empty()) BulkLock::RestoreLock(bulk_locks_, key, locks_);
  return locks_.Acquire(key, request);
}

Task<bool> TransactionTable::WaitForPendingRelease(const LockRequest& request,
                                                   SnapshotVersion latest_version) {
  const LockOwner& blocker = *LockTable::FindBlocker(request);
  if (blocker.is_revocable) {
    locks_.ReleaseAfter(const_cast<LockOwner&>(blocker), 0);
    co_return true;
  }
  const LocalTransaction* transaction = Find(blocker.transaction_id);
  if (blocker.is_releasing) {
    co_await cleanup_slice_finished_.Wait();
    co_return true;
  }
  if (transaction == nullptr ||
      GetBlockerStatus(request, latest_version) != WriterStatus::kFinished)
    co_return false;
  co_await WaitForDecision(transaction->GetId());
  co_return true;
}

WriterStatus TransactionTable::GetBlockerStatus(const LockRequest& request,
                                                SnapshotVersion version) {
  const LocalTransaction* blocker = Find(LockTable::FindBlocker(request)->transaction_id);
  if (blocker == nullptr || blocker->phase != TransactionPhase::kPrepared)
    return WriterStatus::kInFlight;
  return writers_.GetStatus(blocker->GetId(), version);
}

void TransactionTable::RestoreWriteLocks(std::string_view key) {
  for (const RowVersion& version : overlay_.ListUndecided(key)) {
    LocalTransaction* writer = Find(version.writer_id);
    if (writer == nullptr || writer->owner.link_id != 0) continue;
    const bool changes_key = version.key_writer_id == version.writer_id;
    locks_.Restore(key, writer->owner, changes_key ? LockMode::kUpdate : LockMode::kNoKeyUpdate);
  }
}

void TransactionTable::HandleFirstClaim(const LockOwner& claims) {
  LocalTransaction* transaction = Find(claims.transaction_id);
  if (transaction != nullptr && ((transaction->IsOrdered() && transaction->trial) ||
                                 transaction->increments.are_claims_increments))
    transaction->changed.NotifyAll();
}

LocalTransaction* TransactionTable::Find(TransactionId transaction_id) {
  const auto entry = transactions_.find(transaction_id);
  return entry == transactions_.end() ? nullptr : entry->second.get();
}

LocalTransaction& TransactionTable::Create(TransactionId transaction_id, TransactionId age,
                                           uint64_t link_id) {
  const auto [entry, is_new] = transactions_.emplace(
      transaction_id, std::make_unique<LocalTransaction>(loop_, transaction_id, age, link_id));
  CHECK(is_new);

  return *entry->second;
}

void TransactionTable::StartRequest(LocalTransaction& transaction, CommandId command_id) {
  auto& starts = transaction.command_starts;
  if (starts.empty() || starts.back().command_id < command_id) {
    starts.push_back({command_id, transaction.writes.GetWriteCount(),
                      transaction.owner.acquisitions.GetSize(), transaction.writes.GetSize(),
                      transaction.increments.entries.size()});
  }
}

void TransactionTable::EndRequest(LocalTransaction& transaction, uint32_t request_index,
                                  CommandId command_id, const Status& status) {
  auto& cancelled_indexes = transaction.cancelled_request_indexes;
  if (transaction.trial && request_index == transaction.trial->next_request_index) {
    transaction.lock_request.unlink();
    transaction.trial->Stop();
    AdvanceTrial(transaction);
  }
  if (request_index != transaction.next_request_index) {
    cancelled_indexes.push_back(request_index);  // It has had no effect.
    return;
  }
  transaction.lock_request.unlink();
  transaction.RecordFailure(status, command_id);
  if (transaction.trial) claim_order_.ReleaseClaims(transaction);
  while (true) {
    auto* cancelled = std::ranges::find(cancelled_indexes, ++transaction.next_request_index);
    if (cancelled == cancelled_indexes.end()) break;
    cancelled_indexes.erase(cancelled);
  }
  transaction.changed.NotifyAll();
}

void TransactionTable::AdvanceTrial(LocalTransaction& transaction) {
  uint32_t& index = transaction.trial->next_request_index;
  ++index;
  while (std::ranges::count(transaction.cancelled_request_indexes, index) > 0) ++index;
  transaction.changed.NotifyAll();
}

void TransactionTable::RollBackToCommand(LocalTransaction& transaction, CommandId command_id,
                                         uint32_t repetition_number) {
  if (transaction.phase != TransactionPhase::kActive) return;
  if (transaction.failed_command_id >= command_id) transaction.failure = {};
  if (transaction.spills != nullptr) transaction.spills->RollBackToCommand(command_id);
  auto& starts = transaction.command_starts;
  auto* start =
      std::ranges::lower_bound(starts, command_id, {}, &LocalTransaction::CommandStart::command_id);
  if (start == starts.end()) return;
  transaction.trial.reset();
  if (transaction.policy == data_protocol::ContentionPolicy::kSuspended)
    transaction.policy = data_protocol::ContentionPolicy::kUndecided;
  transaction.rollback_target = *start;
  new_row_reservations_.RemoveHolder(transaction);
  increments_.RollBackIncrements(transaction, start->increment_count,
                                 /*keeps_locks=*/repetition_number > 0);
  if (repetition_number > 0) {
    // This reservation lasts until the commit, so the first repetition runs without it.
    if (repetition_number > 1)
      new_row_reservations_.ReserveNewRows(transaction, repetition_number - 2);
    transaction.rollback_target->acquisition_count = transaction.owner.acquisitions.GetSize();
    ++start;
  }
  starts.erase(start, starts.end());
  if (RollBackSlice(transaction)) return;
  transaction.owner.is_releasing = true;
  rolling_back_ids_.push_back(transaction.GetId());
  cleanup_timer_->Start(0s);
}

void TransactionTable::ReleaseLocksBeforeAbort(LocalTransaction& transaction) {
  transaction.lock_request.unlink();
  if (!chains_.MayHaveUndecidedPredecessor(transaction)) return RollBackToCommand(transaction, 0);
  if (transaction.phase == TransactionPhase::kActive)
    chains_.ReleaseRowsBehindPredecessors(transaction);
}

bool TransactionTable::RollBackSlice(LocalTransaction& transaction) {
  if (!transaction.rollback_target) return true;
  const size_t write_count = transaction.rollback_target->write_count;
  const size_t acquisition_count = transaction.rollback_target->acquisition_count;
  WriteBuffer& writes = transaction.writes;
  writes.Truncate(
      ApproachCount(writes.GetWriteCount(), write_count, GetReleaseSliceCount(options_)));
  const size_t held_count = transaction.owner.acquisitions.GetSize();
  locks_.ReleaseAfter(transaction.owner,
                      ApproachCount(held_count, acquisition_count, GetReleaseSliceCount(options_)));
  if (writes.GetWriteCount() > write_count ||
      transaction.owner.acquisitions.GetSize() > acquisition_count) {
    return false;
  }
  if (!transaction.increments.are_claims_increments) claim_order_.ReleaseClaims(transaction);
  transaction.rollback_target.reset();
  transaction.owner.is_releasing = false;
  transaction.changed.NotifyAll();
  return true;
}

SpillQueue& TransactionTable::GetSpillQueue(LocalTransaction& transaction) {
  if (transaction.spills == nullptr) {
    writers_.AddSpiller(transaction.GetId());
    transaction.spills =
        std::make_unique<SpillQueue>(transaction.owner, transaction.history_position, locks_,
                                     log_writer_, options_.spill_batch_size);
  }
  return *transaction.spills;
}

void TransactionTable::HandleSpillStored(TransactionId transaction_id) {
  if (!inherited_spills_.IsEmpty()) {
    inherited_spills_.HandleSpillStored();
  } else if (LocalTransaction* transaction = Find(transaction_id);
             transaction != nullptr && transaction->spills != nullptr) {
    transaction->spills->HandleRecordStored();
    transaction->spilled_command_locks.ReleaseRolledBack(locks_, state_.GetBulkLoads());
    transaction->changed.NotifyAll();
  }
}

void TransactionTable::StartPrepare(LocalTransaction& transaction) {
  if (transaction.phase != TransactionPhase::kActive) return;
  transaction.prepare_time = loop_.GetTime();
  // A vote must follow the replication of a withdrawal, or a successor would commit the old writes.
  if (transaction.owner.acquisitions.GetSize() == 0 && transaction.writes.GetWriteCount() == 0 &&
      !transaction.has_withdrawn_prepare) {
    return MarkPrepared(transaction);
  }
  transaction.phase = TransactionPhase::kPreparing;
  writers_.AddWriter(transaction.GetId());
  ProposePreparePart(transaction);
}

void TransactionTable::MarkPrepared(LocalTransaction& transaction) {
  transaction.phase = TransactionPhase::kPrepared;
  writers_.RecordVote(transaction.GetId());
}

bool TransactionTable::CanWithdrawPrepare(const LocalTransaction& transaction) {
  return transaction.spills == nullptr && transaction.writes.GetSize() <= kMaxWithdrawnWriteSize &&
         transaction.owner.acquisitions.GetSize() <= kMaxWithdrawnLockCount;
}

void TransactionTable::WithdrawPrepare(LocalTransaction& transaction) {
  if (transaction.phase == TransactionPhase::kActive) return;
  if (transaction.owner.IsChained()) return chains_.RequireAbort(transaction);
  const auto& prepared = state_.GetPreparedTransactions();
  if (const auto logged = prepared.find(transaction.GetId()); logged != prepared.end()) {
    logged->second->write_set.outcome = TransactionOutcome::kAborted;
  }
  transaction.withdrawn_part_count += std::exchange(transaction.unapplied_part_count, 0);
  transaction.unapplied_size = 0;
  log_writer_.AppendLazily(DecisionRecord{.transaction_id = transaction.GetId()});
  increments_.UndoWrites(transaction);
  transaction.phase = TransactionPhase::kActive;
  transaction.has_withdrawn_prepare = true;
  transaction.next_write_key = "";
  transaction.next_acquisition_index = 0;
  transaction.is_next_lock_logged = false;
}

void TransactionTable::ProposePreparePart(LocalTransaction& transaction) {
  write_bytes_.clear();
  if (transaction.next_write_key) {
    transaction.next_write_key = transaction.writes.EncodeSegment(
        *transaction.next_write_key, options_.prepare_part_size, write_bytes_);
  }
  lock_bytes_.clear();
  const LockOwner& owner = transaction.owner;
  size_t& index = transaction.next_acquisition_index;
  const size_t end_index =
      std::min(index + options_.lock_slice_count, owner.acquisitions.GetSize());
  for (; index < end_index &&
         write_bytes_.size() + lock_bytes_.size() < 2 * options_.prepare_part_size;
       ++index) {
    RowLock& lock = *owner.acquisitions[index].lock;
    if (IsLockMarker(lock.key)) continue;  // A reservation of new rows protects no result.
    const LockMode mode = LockTable::FindHolder(lock, owner)->mode;
    const WriteBuffer::Write* write = transaction.writes.Find(lock.key);
    const bool is_lock_logged = std::exchange(transaction.is_next_lock_logged, false);
    if (!is_lock_logged &&
        (write == nullptr || (mode == LockMode::kUpdate && write->row.key_writer_offset != 0))) {
      Encoder(lock_bytes_).Write(LoggedLock{lock.key, mode});
    }
    if (write != nullptr || owner.acquisitions[index].previous_mode) continue;
    transaction.is_next_lock_logged = !is_lock_logged && lock.key.size() > kMaxRepeatedKeySize;
    if (transaction.is_next_lock_logged) break;
    AppendLockMarker(lock.key, mode, write_bytes_);
  }
  transaction.unapplied_size += write_bytes_.size() + lock_bytes_.size();
  ++transaction.unapplied_part_count;
  log_writer_.Append(PrepareRecord{.transaction_id = owner.transaction_id,
                                   .age_offset = owner.transaction_id - owner.age,
                                   .writes = write_bytes_,
                                   .locks = lock_bytes_,
                                   .predecessor_ids = transaction.predecessor_ids,
                                   .history_position = transaction.history_position});
  chains_.PassLocksOn(transaction);
}

void TransactionTable::HandlePreparePart(LoggedTransaction& logged, std::string_view segment) {
  overlay_.AddSegment(logged.write_set, segment);
  LocalTransaction* transaction = Find(logged.write_set.transaction_id);
  if (transaction != nullptr && transaction->withdrawn_part_count > 0) {
    --transaction->withdrawn_part_count;
    transaction = nullptr;
  }
  if (transaction == nullptr || transaction->phase != TransactionPhase::kPreparing) {
    logged.write_set.outcome = TransactionOutcome::kAborted;  // Its decision follows in the log.
    return;
  }
  --transaction->unapplied_part_count;
  transaction->unapplied_size -= segment.size() + logged.parts.back().locks_size;
  // Each applied part admits two more, so the window fills within a few round trips.
  for (int count = 0; count < 2 && CanProposePreparePart(*transaction); ++count)
    ProposePreparePart(*transaction);
  if (transaction->unapplied_part_count == 0) {
    MarkPrepared(*transaction);
    transaction->changed.NotifyAll();
  }
}

void TransactionTable::Decide(const DecisionRecord& decision) {
  EndTransaction(decision, GetEndedError());
}

std::unique_ptr<LocalTransaction> TransactionTable::AbortAndReserve(TransactionId transaction_id) {
  // Beside the reservation, a retry needs the same charge again, and must leave as much unused.
  // The claims behind an ordered transaction must not wait for its next attempt.
  if (const LocalTransaction* found = Find(transaction_id);
      found != nullptr && (found->owner.IsChained() || found->IsOrdered() ||
                           ExceedsQueryMemoryShare(2 * found->memory_charge.GetSize()))) {
    Decide({.transaction_id = transaction_id});
  }
  auto transaction = RemoveTransaction({.transaction_id = transaction_id}, GetEndedError());
  if (transaction == nullptr) return nullptr;
  transaction->owner.is_reservation = true;
  transaction->owner.is_releasing = false;
  return transaction;
}

void TransactionTable::Abort(TransactionId transaction_id, const Status& reason) {
  EndTransaction({.transaction_id = transaction_id}, reason);
}

void TransactionTable::AbortUnprepared(uint64_t link_id) {
  std::vector<TransactionId> transaction_ids;
  for (const auto& [transaction_id, transaction] : transactions_) {
    if (transaction->owner.link_id == link_id &&
        transaction->phase != TransactionPhase::kPrepared && !transaction->is_provisional) {
      transaction_ids.push_back(transaction_id);
    }
  }
  for (const TransactionId transaction_id : transaction_ids) {
    Decide({.transaction_id = transaction_id});
  }
}

void TransactionTable::AbortActiveBefore(SnapshotVersion map_version) {
  for (const TransactionId transaction_id : ListAllIds()) {
    const LocalTransaction* transaction = Find(transaction_id);
    if (transaction != nullptr && transaction->phase == TransactionPhase::kActive &&
        transaction->map_version < map_version)
      Abort(transaction_id, MakeOutdatedMapError());
  }
}

std::vector<TransactionId> TransactionTable::ListAllIds() const {
  std::vector<TransactionId> transaction_ids;
  for (const auto& [transaction_id, transaction] : transactions_)
    transaction_ids.push_back(transaction_id);
  return transaction_ids;
}

void TransactionTable::EndTransaction(const DecisionRecord& decision, const Status& reason) {
  LocalTransaction* transaction = Find(decision.transaction_id);
  if (transaction == nullptr) return;
  if (IsCommit(decision, *transaction)) {
    for (const TransactionId ancestor_id : chains_.ListAncestors(*transaction))
      ReleaseLocks(RemoveTransaction({ancestor_id, true, decision.version}, GetEndedError()));
  } else {
    if (transaction->must_abort) dependent_abort_counter.Increment();
    if (transaction->owner.IsChained()) claim_order_.RecordChainAbort(*transaction);
    chains_.RequireAbort(*transaction);
  }
  ReleaseLocks(RemoveTransaction(decision, reason));
}

std::unique_ptr<LocalTransaction> TransactionTable::RemoveTransaction(
    const DecisionRecord& decision, const Status& reason) {
  const auto entry = transactions_.find(decision.transaction_id);
  if (entry == transactions_.end()) return nullptr;
  std::unique_ptr<LocalTransaction> transaction = std::move(entry->second);
  transactions_.erase(entry);
  if (transaction->owner.link_id == 0) --inherited_transaction_count_;

  const bool is_committed = IsCommit(decision, *transaction);
  if (is_committed) {
    writers_.RecordCommit(decision.transaction_id, decision.version);
  } else {
    writers_.RecordAbort(decision.transaction_id);
  }

  const auto& prepared = state_.GetPreparedTransactions();
  const auto logged = prepared.find(decision.transaction_id);
  if (logged != prepared.end()) {
    logged->second->write_set.outcome =
        is_committed ? TransactionOutcome::kCommitted : TransactionOutcome::kAborted;
    logged->second->write_set.commit_version = decision.version;
  }
  const DecisionRecord record{decision.transaction_id, is_committed, decision.version};
  if (transaction->spills != nullptr ||
      (transaction->owner.link_id == 0 &&
       state_.GetBulkLoads().IsUndecided(record.transaction_id))) {
    log_writer_.Append(record);  // Spilled rows show only a logged outcome.
  } else if (logged != prepared.end() || transaction->phase == TransactionPhase::kPreparing) {
    log_writer_.AppendLazily(record);
  }

  transaction->lock_request.unlink();
  increments_.EndTransaction(*transaction, is_committed);
  claim_order_.ReleaseClaims(*transaction);
  if (transaction->spills != nullptr) transaction->spills->ReleaseLocks();
  transaction->spilled_command_locks.ReleaseAll(locks_);
  transaction->users.clear_and_dispose(
      [&](TransactionUser* user) { user->HandleTransactionEnd(reason); });
  transaction->changed.NotifyAll();
  return transaction;
}

void TransactionTable::ReleaseLocks(std::unique_ptr<LocalTransaction> transaction) {
  new_row_reservations_.RemoveHolder(*transaction);
  // A chain has only members that are in transactions_, and the next claim must find its row
  // unlocked.
  if (transaction->owner.IsChained() || transaction->IsOrdered())
    return locks_.ReleaseAfter(transaction->owner, 0);
  // Many large transactions can end in one turn, which releases a slice of only the first.
  const bool must_wait = !releasing_transactions_.empty() &&
                         transaction->owner.acquisitions.GetSize() > GetReleaseSliceCount(options_);
  if (!must_wait && ReleaseLockSlice(*transaction)) return;
  transaction->owner.is_releasing = true;
  releasing_transactions_.push_back(std::move(transaction));
  cleanup_timer_->Start(0s);
}

Task<> TransactionTable::WaitForDecision(TransactionId transaction_id) {
  while (LocalTransaction* transaction = Find(transaction_id)) {
    MarkAwaited(*transaction);
    co_await transaction->changed.Wait();
  }
  while (state_.GetBulkLoads().IsUndecided(transaction_id)) co_await bulk_load_decided_.Wait();
}

void TransactionTable::MarkAwaited(LocalTransaction& transaction) {
  if (std::exchange(transaction.is_awaited, true)) return;
  if (awaited_decisions_.empty()) late_decision_timer_->Start(kLateDecisionTimeout);
  awaited_decisions_.emplace_back(loop_.GetTime() + kLateDecisionTimeout, transaction.GetId());
}

void TransactionTable::CheckAwaitedDecisions() {
  bool is_late = false;
  for (; !awaited_decisions_.empty(); awaited_decisions_.pop_front()) {
    const auto [deadline, transaction_id] = awaited_decisions_.front();
    if (!transactions_.contains(transaction_id)) continue;
    if (deadline > loop_.GetTime()) {
      late_decision_timer_->Start(deadline - loop_.GetTime());
      break;
    }
    is_late = true;
  }
  if (is_late) handle_late_decision_();
}

std::vector<TransactionId> TransactionTable::ListUnresolvedIds() const {
  const TimePoint start_limit = loop_.GetTime() - kUnresolvedAge;
  std::vector<TransactionId> transaction_ids;
  for (const auto& [transaction_id, transaction] : transactions_) {
    if (transaction->is_awaited || transaction->start_time <= start_limit) {
      transaction_ids.push_back(transaction_id);
    }
  }
  return transaction_ids;
}

TransactionStatistics TransactionTable::CollectStatistics() const {
  TransactionStatistics statistics{.retained_version_count =
                                       overlay_.GetVersionCount() +
                                       state_.GetRowStore().EstimateSupersededRowCount()};
  for (const auto& [transaction_id, transaction] : transactions_) {
    if (transaction->lock_request.is_linked()) ++statistics.lock_wait_count;
    if (transaction->phase == TransactionPhase::kActive) continue;
    ++statistics.prepared_count;
    statistics.oldest_prepared_age =
        std::max(statistics.oldest_prepared_age, loop_.GetTime() - transaction->prepare_time);
  }
  return statistics;
}

GroupActivity TransactionTable::CollectActivity() const {
  GroupActivity activity;
  for (const auto& [transaction_id, transaction] : transactions_) {
    if (transaction->phase == TransactionPhase::kActive) continue;
    const uint64_t age_ms = (loop_.GetTime() - transaction->prepare_time) / 1ms;
    activity.prepared_transactions.push_back({transaction_id, age_ms});
  }
  return activity;
}

void TransactionTable::HandleRemoval(std::unique_ptr<LoggedTransaction> logged) {
  if (logged->write_set.segments.empty()) return;
  if (removed_transactions_.empty()) cleanup_timer_->Start(0s);
  removed_transactions_.push_back(std::move(logged));
}

bool TransactionTable::ReleaseLockSlice(LocalTransaction& transaction) {
  const size_t held_count = transaction.owner.acquisitions.GetSize();
  locks_.ReleaseAfter(transaction.owner,
                      ApproachCount(held_count, 0, GetReleaseSliceCount(options_)));
  return transaction.writes.DiscardKeys(GetReleaseSliceCount(options_)) &&
         held_count <= GetReleaseSliceCount(options_);
}

void TransactionTable::RunCleanupSlice() {
  if (IsRestoring()) {
    RestoreSlice();
    return cleanup_timer_->Start(0s);
  }
  if (!rolling_back_ids_.empty()) {
    LocalTransaction* transaction = Find(rolling_back_ids_.front());
    if (transaction == nullptr || RollBackSlice(*transaction)) rolling_back_ids_.pop_front();
  }
  if (!releasing_transactions_.empty()) {
    // In round-robin order, so that a thousand locks do not wait for millions.
    std::unique_ptr<LocalTransaction> transaction = std::move(releasing_transactions_.front());
    releasing_transactions_.pop_front();
    if (!ReleaseLockSlice(*transaction)) releasing_transactions_.push_back(std::move(transaction));
  }
  cleanup_slice_finished_.NotifyAll();
  if (!deferred_parts_.empty()) {
    RestoreRecords(deferred_parts_.front(), options_.removal_slice_size);
    if (deferred_parts_.front().records.empty()) deferred_parts_.pop_front();
    if (deferred_parts_.empty()) unrestored_locks_.Clear();
    return cleanup_timer_->Start(0s);
  }
  if (overlay_.HasDeferredChunks()) {
    overlay_.IndexDeferredChunks(options_.removal_slice_size);
    return cleanup_timer_->Start(0s);
  }
  for (size_t size = 0; size < options_.removal_slice_size && !removed_transactions_.empty();) {
    WriteSet& write_set = removed_transactions_.front()->write_set;
    size += write_set.segments.front().size();
    overlay_.RemoveSegment(write_set, write_set.segments.front());
    write_set.segments.pop_front();
    if (write_set.segments.empty()) removed_transactions_.pop_front();
  }
  if (!rolling_back_ids_.empty() || !releasing_transactions_.empty() ||
      !removed_transactions_.empty())
    cleanup_timer_->Start(0s);
}

}  // namespace snapshard::datanode
