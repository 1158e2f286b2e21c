#include "coordinator/transaction/snapshot_validity.h"

namespace snapshard::coordinator {
namespace {

Error MakeOutdatedReadError() {
  return {.code = sql_state::kSerializationFailure,
          .message = "could not serialize access due to a concurrent row lock",
          .detail =
              "A transaction that locked one of the same rows has committed since the snapshot, "
              "so a read may have missed its writes."};
}

void AddScannedTables(const FragmentRequest& request, std::set<ObjectId>& table_ids) {
  const std::vector<ObjectId>& scanned_ids = request.code->scanned_table_ids;
  table_ids.insert(scanned_ids.begin(), scanned_ids.end());
  if (scanned_ids.empty()) table_ids.insert(kUnknownTableId);
}

}  // namespace

void SnapshotValidity::StartAttempt(std::shared_ptr<const SharedSnapshot> snapshot,
                                    bool is_provisional) {
  if (shared_snapshot_ != nullptr) {
    const bool allows_stable_reads = allows_stable_reads_ && AreStableTablesUnused();
    const bool is_read_committed = is_read_committed_;
    const bool needs_statement_snapshots = needs_statement_snapshots_ || MayRepeatOutdatedRead();
    *this = SnapshotValidity(*table_uses_);
    needs_statement_snapshots_ = needs_statement_snapshots;
    is_read_committed_ = is_read_committed;
    allows_stable_reads_ = allows_stable_reads;
  }
  shared_snapshot_ = std::move(snapshot);
  is_provisional_ = is_provisional;
}

bool SnapshotValidity::MayRepeatOutdatedRead() const {
  if (!is_whole_ || !is_read_committed_ || IsConfirmed()) return false;
  // A provisional snapshot fails a read that a confirmed one accepts if its table stays unused.
  return (HasUnlockedRead() && !is_provisional_) || !AreTablesUnused(reads_.unlocked_table_ids);
}

bool SnapshotValidity::AreTablesUnused(const std::set<ObjectId>& table_ids) const {
  return std::ranges::all_of(table_ids, [&](ObjectId id) {
    return id != kUnknownTableId && table_uses_->IsUnusedSince(id, GetVersion());
  });
}

Status SnapshotValidity::EndWhole() {
  if (!IsConfirmed() || !reads_.stable_table_ids.empty()) RecordUnlockedRead(GetVersion());
  if (!IsConfirmed()) return MakeOutdatedReadError();
  is_whole_ = false;
  return {};
}

void SnapshotValidity::ImportSnapshot(Snapshot snapshot,
                                      std::shared_ptr<const BucketMap> bucket_map) {
  auto imported = std::make_shared<SharedSnapshot>();
  imported->snapshot = std::move(snapshot);
  imported->catalog = shared_snapshot_->catalog;
  imported->bucket_map = std::move(bucket_map);
  shared_snapshot_ = std::move(imported);
}

void SnapshotValidity::EndStatement() {
  CHECK(!is_whole_ && !run_);
  reads_ = {};
  latest_snapshot_.reset();
  has_ended_statement_ = true;
  if (shared_snapshot_->is_linked())
    ImportSnapshot(shared_snapshot_->snapshot, shared_snapshot_->bucket_map);
}

void SnapshotValidity::StartRun(std::shared_ptr<const SharedSnapshot> cached_snapshot) {
  CHECK(!is_whole_ && !run_ && !is_provisional_);
  reads_ = {};
  run_ = Run{.cached_snapshot = std::move(cached_snapshot), .number = ++run_count_};
}

void SnapshotValidity::SwapRun(SuspendedRun& other) {
  std::swap(shared_snapshot_, other.shared_snapshot);
  std::swap(latest_snapshot_, other.latest_snapshot);
  std::swap(reads_, other.reads);
  std::swap(run_, other.run);
}

void SnapshotValidity::SuspendRun() {
  CHECK(run_.has_value());
  SwapRun(suspended_runs_.emplace_back(SuspendedRun{shared_snapshot_}));
}

void SnapshotValidity::ResumeRun() {
  CHECK(!run_ && HasSuspendedRun());
  SwapRun(suspended_runs_.back());
  suspended_runs_.pop_back();
}

void SnapshotValidity::ForgetNestedWaits(CommandId command_id) {
  if (!HasSuspendedRun()) return;
  std::optional<CommandId>& wait_command_id = suspended_runs_.front().run->nested_wait_command_id;
  if (wait_command_id >= command_id) wait_command_id.reset();
}

bool SnapshotValidity::HasUnconfirmedVersion() const {
  return has_unconfirmed_version_ ||
         std::ranges::any_of(suspended_runs_, &Reads::needs_new_snapshot, &SuspendedRun::reads);
}

SnapshotValidity::RunSummary SnapshotValidity::EndRun() {
  Run run = *std::exchange(run_, std::nullopt);
  const Reads reads = std::exchange(reads_, {});
  has_unconfirmed_version_ |= reads.needs_new_snapshot;
  // The cycle can pass through any lock of the outermost statement, which releases them all.
  if (run.lost_lock && HasSuspendedRun())
    suspended_runs_.front().run->lost_lock = std::exchange(run.lost_lock, std::nullopt);
  return {.has_outdated_read = reads.unlocked_version &&
                               (reads.needs_new_snapshot || run.cached_snapshot != nullptr),
          .has_newer_version = reads.needs_new_snapshot,
          .has_read_catalog = reads.has_read_catalog,
          .needs_later_snapshot = reads.needs_new_snapshot && run.has_several_keys,
          .lost_lock = run.lost_lock,
          .may_miss_awaited_holder = (reads.unlocked_version || run.has_nested_unlocked_read) &&
                                     (run.has_waited || run.nested_wait_command_id),
          .shared_read_table_ids = std::move(run.shared_read_table_ids),
          .has_missed_lock_holder = run.has_missed_lock_holder};
}

SnapshotValidity::ReadMode SnapshotValidity::ChooseReadMode(const FragmentRequest& request) const {
  CHECK(!is_provisional_ || is_whole_ || (request.acquires_locks && !request.is_final));
  if (request.retained_snapshot != nullptr) {
    CHECK(!request.acquires_locks);
    return {std::static_pointer_cast<const SharedSnapshot>(request.retained_snapshot)};
  }
  if (request.uses_latest_snapshot) {
    CHECK(latest_snapshot_ != nullptr);
    return {latest_snapshot_};
  }
  const bool is_cached = run_ && run_->cached_snapshot != nullptr;
  return {.shared_snapshot = is_cached ? run_->cached_snapshot : shared_snapshot_,
          .is_snapshot_provisional = is_provisional_ || is_cached,
          .locks_first = is_whole_ || run_,
          .is_read_committed = run_.has_value(),
          .run_number = run_ ? run_->number : 0};
}

SnapshotValidity::ResponseEffect SnapshotValidity::RecordResponse(
    const FragmentRequest& request, const ReadMode& mode, const data_protocol::Response& response,
    bool has_attempt_failed) {
  const auto sender =
      std::ranges::find(suspended_runs_, mode.run_number,
                        [](const SuspendedRun& suspended) { return suspended.run->number; });
  const bool is_suspended = sender != suspended_runs_.end();
  if (sender != suspended_runs_.begin()) {
    Run& outermost = *suspended_runs_.front().run;
    outermost.has_nested_unlocked_read |= response.snapshot_use.has_unlocked_read;
    if (response.lock_wait_us > 0 && !outermost.nested_wait_command_id)
      outermost.nested_wait_command_id = request.command_id;
  }
  if (is_suspended) SwapRun(*sender);
  ResponseEffect effect = RecordCurrentResponse(request, mode, response, has_attempt_failed);
  if (is_suspended) SwapRun(*sender);
  return effect;
}

bool SnapshotValidity::RecordCommandOrder(const FragmentRequest& request, bool has_unlocked_read) {
  if (request.acquires_locks)
    reads_.first_locking_command_id = std::min(reads_.first_locking_command_id, request.command_id);
  if (has_unlocked_read && !request.uses_latest_snapshot) {
    reads_.last_unlocked_read_command_id =
        std::max(reads_.last_unlocked_read_command_id, request.command_id);
    AddScannedTables(request, reads_.unlocked_table_ids);
  }
  return reads_.first_locking_command_id < reads_.last_unlocked_read_command_id;
}

SnapshotValidity::ResponseEffect SnapshotValidity::RecordCurrentResponse(
    const FragmentRequest& request, const ReadMode& mode, const data_protocol::Response& response,
    bool has_attempt_failed) {
  const auto [has_unlocked_read, required_version, has_several_keys] = response.snapshot_use;
  const bool has_new_predecessor = AddPredecessors(response.predecessor_ids);
  // The victim of a deadlock has not seen its holder end.
  const bool has_waited = response.lock_wait_us > 0 && !IsConflict(response.status);
  // No version shows an earlier holder if it or this transaction has used FOR KEY SHARE. A command
  // must see it after its own wait, and a later command even without one.
  const bool may_miss_holder =
      is_whole_ && is_read_committed_ &&
      (RecordCommandOrder(request, has_unlocked_read) || (has_waited && request.acquires_locks));
  if (mode.locks_first && (has_new_predecessor || required_version > 0 || may_miss_holder)) {
    reads_.needs_new_snapshot = true;
    ++newer_response_count_;
    // No later snapshot is known to give the results that were sent, or whose locks were released.
    if ((!is_whole_ && !run_) || reads_.has_released_read) RecordUnlockedRead(GetVersion());
  }
  const bool is_repeated =
      mode.is_snapshot_provisional && !mode.locks_first && !response.status.IsOk();
  if (request.uses_latest_snapshot || request.retained_snapshot != nullptr || is_repeated ||
      has_attempt_failed)
    return {};
  if (run_) {
    run_->has_waited |= has_waited;
    if (request.is_shared_write && has_unlocked_read)
      AddScannedTables(request, run_->shared_read_table_ids);
    run_->has_several_keys |= std::exchange(run_->has_response, true) || has_several_keys;
    if (IsDeadlockAfterReordering(mode, response))
      run_->lost_lock = {{request.group, response.conflict_key}, response.conflict_mode};
  }
  if (request.acquires_locks)
    reads_.last_locking_command_id = std::max(reads_.last_locking_command_id, request.command_id);
  if (required_version > 0 ? has_unlocked_read || reads_.has_released_read
                           : has_unlocked_read && !RecordStableRead(request, mode)) {
    RecordUnlockedRead(mode.shared_snapshot->snapshot.GetVersion());
  }
  const bool may_wait = !request.is_statement_non_waiting;
  if (!mode.locks_first && required_version > reads_.required_version) {
    reads_.required_version = required_version;
    reads_.required_row = {request.group, response.conflict_key, may_wait};
  }
  if (IsConflict(response.status) && !response.conflict_key.empty()) {
    // A victim that did not wait for FOR KEY SHARE would return to its deadlock at once.
    const bool excludes_key_share = response.conflict_mode == LockMode::kUpdate;
    return {.contended_row =
                ContendedRow{request.group, response.conflict_key, may_wait, excludes_key_share}};
  }
  // A statement that runs to its end locks all the rows that its next attempt needs.
  const bool continues = mode.locks_first && is_whole_ && !mode.is_snapshot_provisional &&
                         (request.acquires_locks || request.is_statement_locking);
  if (continues || run_ || !HasOutdatedRead()) return {};
  if (mode.locks_first) return {.status = MakeOutdatedReadError()};
  return {.status = MakeOutdatedReadError(), .contended_row = reads_.required_row};
}

bool SnapshotValidity::RecordStableRead(const FragmentRequest& request, const ReadMode& mode) {
  const std::vector<ObjectId>& table_ids = request.code->scanned_table_ids;
  // At READ COMMITTED even an uncontended attempt needs a new snapshot, and its retry would be
  // slow.
  const bool accepts_recent_use = is_read_committed_ && !is_provisional_;
  const auto is_stable = [&](ObjectId table_id) {
    return (accepts_recent_use || table_uses_->IsRarelyUsed(table_id)) &&
           table_uses_->IsUnusedSince(table_id, mode.shared_snapshot->snapshot.GetVersion());
  };
  if (!mode.locks_first || !is_whole_ || !allows_stable_reads_ || table_ids.empty() ||
      !std::ranges::all_of(table_ids, is_stable))
    return false;
  for (const ObjectId table_id : table_ids) {
    if (std::ranges::count(reads_.stable_table_ids, table_id) == 0)
      reads_.stable_table_ids.push_back(table_id);
  }
  return true;
}

bool SnapshotValidity::AreStableTablesUnused() const {
  return std::ranges::all_of(reads_.stable_table_ids, [&](ObjectId table_id) {
    return table_uses_->IsUnusedSince(table_id, GetVersion());
  });
}

bool SnapshotValidity::AddPredecessors(std::span<const TransactionId> transaction_ids) {
  const size_t previous_count = predecessor_ids_.size();
  for (const TransactionId id : transaction_ids) {
    if (std::ranges::count(predecessor_ids_, id) == 0) predecessor_ids_.push_back(id);
  }
  return predecessor_ids_.size() > previous_count;
}

std::optional<TransactionId> SnapshotValidity::FindUndecidedPredecessor() const {
  if (committed_predecessor_count_ == predecessor_ids_.size()) return std::nullopt;
  return predecessor_ids_[committed_predecessor_count_];
}

void SnapshotValidity::RecordPredecessorCommit(TransactionId transaction_id) {
  if (FindUndecidedPredecessor() == transaction_id) ++committed_predecessor_count_;
}

Status SnapshotValidity::CheckReads() {
  if (run_) return MakeError(sql_state::kInternalError, "a run of a statement was not validated");
  if (!AreStableTablesUnused()) RecordUnlockedRead(GetVersion());
  return HasOutdatedRead() ? MakeOutdatedReadError() : Status();
}

void SnapshotValidity::ReplaceSnapshot(std::shared_ptr<const SharedSnapshot> snapshot,
                                       RenewalEpoch epoch) {
  CHECK(epoch == GetRenewalEpoch() && !HasOutdatedRead());
  shared_snapshot_ = std::move(snapshot);
  is_provisional_ = reads_.needs_new_snapshot = has_unconfirmed_version_ = false;
}

void SnapshotValidity::AddCommitConditions(session_protocol::Commit& commit) const {
  commit.is_provisional = !IsConfirmed() || FindUncheckedCatalogVersion();
  commit.predecessor_ids = predecessor_ids_;
  if (!IsConfirmed()) commit.read_table_ids = reads_.stable_table_ids;
}

void SnapshotValidity::RecordUnknownOutcome(SnapshotVersion latest_catalog_version) {
  // The votes have shown that the locked rows are current.
  if (!FindUndecidedPredecessor() && reads_.stable_table_ids.empty() && !reads_.has_read_catalog &&
      latest_catalog_version == GetCatalogVersion()) {
    is_provisional_ = reads_.needs_new_snapshot = false;
  }
}

}  // namespace snapshard::coordinator
