#include "coordinator/transaction/scope_stack.h"

namespace snapshard::coordinator {
namespace {

using Kind = StatementScope::Kind;
using SnapshotState = StatementScope::SnapshotState;

// Only a statement's scope can lie directly on that of the transaction.
constexpr size_t kOutermostStatementIndex = 1;
// So many statements in a row that lock all their reads suggest a loop of writes.
constexpr uint32_t kMinCachedStatementCount = 4;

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

// The victim of a deadlock has not seen its holder end.
bool HasAwaitedHolder(const data_protocol::Response& response) {
  return response.lock_wait_us > 0 && !IsConflict(response.status);
}

// For a one-shot transaction at READ COMMITTED. No version shows an earlier holder of a row if it
// or this transaction has used FOR KEY SHARE. A command must see that holder after its own wait,
// and a later command even without one. Returns whether either case has occurred.
bool RecordCommandOrder(ReadSet& reads, const FragmentRequest& request,
                        const data_protocol::Response& response) {
  if (request.acquires_locks)
    reads.first_locking_command_id = std::min(reads.first_locking_command_id, request.command_id);
  if (response.snapshot_use.has_unlocked_read && !request.uses_latest_snapshot) {
    reads.last_unlocked_command_id = std::max(reads.last_unlocked_command_id, request.command_id);
    AddScannedTables(request, reads.unlocked_table_ids);
  }
  return reads.first_locking_command_id < reads.last_unlocked_command_id ||
         (request.acquires_locks && HasAwaitedHolder(response));
}

void RecordSkippedWriters(ProvisionalRead& read, const data_protocol::Response& response) {
  constexpr size_t kMaxSkippedWriterCount = 4096;
  const auto& ids = response.skipped_writer_ids;
  if (!ids || read.skipped_writer_ids.size() > kMaxSkippedWriterCount) return read.snapshot.reset();
  read.skipped_writer_ids.insert(read.skipped_writer_ids.end(), ids->begin(), ids->end());
}

void RecordWait(ReadSet& reads, CommandId command_id) {
  reads.first_waiting_command_id = std::min(reads.first_waiting_command_id, command_id);
}

void RecordStatementResponse(ReadSet& reads, const FragmentRequest& request,
                             const ScopeStack::ReadMode& mode,
                             const data_protocol::Response& response) {
  if (HasAwaitedHolder(response)) RecordWait(reads, request.command_id);
  if (request.is_shared_write && response.snapshot_use.has_unlocked_read)
    AddScannedTables(request, reads.unlocked_table_ids);
  reads.key_count += response.snapshot_use.has_several_keys ? 2 : 1;
  if (IsDeadlockAfterReordering(mode, response))
    reads.lost_lock = {{request.group, response.conflict_key}, response.conflict_mode};
}

}  // namespace

void ScopeStack::Start(std::shared_ptr<const SharedSnapshot> snapshot, bool is_provisional) {
  scopes_[0].snapshot = std::move(snapshot);
  if (is_provisional) scopes_[0].snapshot_state = SnapshotState::kProvisional;
}

void ScopeStack::MarkOneShot(bool validates_tables) {
  transaction_rule_ = ReadRule::kOneShot;
  validates_tables_ = validates_tables;
}

Status ScopeStack::EndOneShot() {
  if (!GetTop().IsConfirmed() || !GetTop().reads.validated_table_ids.empty()) FreezeSnapshot();
  if (!GetTop().IsConfirmed()) return MakeOutdatedReadError();
  transaction_rule_ = ReadRule::kSnapshot;
  return {};
}

bool ScopeStack::CanResumeOneShot() const {
  return GetDepth() == 1 && cached_statement_count_ >= kMinCachedStatementCount &&
         increment_request_count_ == 0;
}

void ScopeStack::ImportSnapshot(Snapshot snapshot, std::shared_ptr<const CatalogImage> catalog,
                                std::shared_ptr<const BucketMap> bucket_map) {
  auto imported = std::make_shared<SharedSnapshot>();
  imported->snapshot = std::move(snapshot);
  imported->catalog = std::move(catalog);
  imported->bucket_map = std::move(bucket_map);
  scopes_.back().snapshot = std::move(imported);
}

void ScopeStack::EndStatement() {
  CHECK(!IsOneShot() && !IsInStatement());
  StatementScope& scope = scopes_.back();
  scope.reads = {};
  scope.latest_snapshot.reset();
  if (!IsProvisional()) scope.snapshot_state = SnapshotState::kExpired;
  // A copy does not keep the snapshot's versions from cleanup.
  if (scope.snapshot->is_linked())
    ImportSnapshot(scope.snapshot->snapshot, scope.snapshot->catalog, scope.snapshot->bucket_map);
}

StatementScope& ScopeStack::Push(Kind kind) {
  return scopes_.emplace_back(StatementScope{.kind = kind,
                                             .snapshot_state = GetTop().snapshot_state,
                                             .id = ++last_scope_id_,
                                             .snapshot = GetTop().snapshot});
}

uint64_t ScopeStack::PushStatement(std::shared_ptr<const SharedSnapshot> cached_snapshot,
                                   const StatementHistory& history) {
  CHECK(!IsOneShot() && !IsInStatement() && !IsProvisional());
  scopes_.back().reads = {};
  if (cached_snapshot != nullptr) ++cached_statement_count_;
  auto latest_snapshot = GetTop().latest_snapshot;
  StatementScope& scope = Push(Kind::kStatement);
  scope.latest_snapshot = std::move(latest_snapshot);
  scope.cached_snapshot = std::move(cached_snapshot);
  scope.history = history;
  return scope.id;
}

StatementScope ScopeStack::PopStatement() {
  CHECK(IsInStatement());
  StatementScope scope = std::move(scopes_.back());
  scopes_.pop_back();
  scopes_.back().latest_snapshot = std::move(scope.latest_snapshot);
  has_unconfirmed_version_ |= scope.reads.has_newer_version;
  // The cycle can pass through any lock of the outermost statement, which releases them all.
  if (scope.reads.lost_lock && GetDepth() > kOutermostStatementIndex)
    scopes_[kOutermostStatementIndex].reads.lost_lock = std::exchange(scope.reads.lost_lock, {});
  return scope;
}

void ScopeStack::PushRoutine() {
  CHECK(IsInStatement());
  scopes_.back().history.accepts_routine_writes = false;
  Push(Kind::kRoutine);
}

void ScopeStack::PopRoutine() {
  CHECK(GetTop().kind == Kind::kRoutine);
  scopes_.pop_back();
}

bool ScopeStack::HasUnconfirmedVersion() const {
  return has_unconfirmed_version_ ||
         std::ranges::any_of(scopes_, &ReadSet::has_newer_version, &StatementScope::reads);
}

ScopeStack::ReadMode ScopeStack::ChooseReadMode(const FragmentRequest& request) const {
  const StatementScope& scope = GetTop();
  if (request.retained_snapshot != nullptr) {
    CHECK(!request.acquires_locks);
    auto snapshot = std::static_pointer_cast<const SharedSnapshot>(request.retained_snapshot);
    const bool is_provisional = snapshot == scope.reads.provisional_read.snapshot.lock();
    return {std::move(snapshot), scope.id,
            is_provisional ? ReadRule::kProvisionalRead : ReadRule::kSnapshot};
  }
  CHECK(!IsProvisional() || IsOneShot() || (request.acquires_locks && !request.is_final));
  if (request.uses_latest_snapshot) {
    CHECK(scope.latest_snapshot != nullptr);
    return {scope.latest_snapshot, scope.id};
  }
  const bool is_cached = scope.cached_snapshot != nullptr;
  return {.shared_snapshot = is_cached ? scope.cached_snapshot : scope.snapshot,
          .scope_id = scope.id,
          .rule = IsInStatement() ? ReadRule::kStatement : transaction_rule_,
          .is_snapshot_provisional = IsProvisional() || is_cached};
}

StatementScope& ScopeStack::FindSender(const ReadMode& mode) {
  const auto sender = std::ranges::find(scopes_, mode.scope_id, &StatementScope::id);
  return sender == scopes_.end() ? scopes_.back() : *sender;
}

ScopeStack::ResponseEffect ScopeStack::RecordResponse(const FragmentRequest& request,
                                                      const ReadMode& mode,
                                                      const data_protocol::Response& response,
                                                      bool has_attempt_failed) {
  StatementScope& scope = FindSender(mode);
  ReadSet& reads = scope.reads;
  if (request.has_increment_plan) ++increment_request_count_;
  if (mode.rule == ReadRule::kProvisionalRead) {
    RecordSkippedWriters(reads.provisional_read, response);
    return {};
  }
  const bool has_unlocked_read = response.snapshot_use.has_unlocked_read;
  const SnapshotVersion required_version = response.snapshot_use.required_version;
  if (GetDepth() > kOutermostStatementIndex + 1 && &scope != &scopes_[kOutermostStatementIndex]) {
    ReadSet& outermost = scopes_[kOutermostStatementIndex].reads;
    outermost.has_nested_unlocked_read |= has_unlocked_read;
    if (response.lock_wait_us > 0) RecordWait(outermost, request.command_id);
  }
  const bool has_new_predecessor = AddPredecessors(response.predecessor_ids);
  const bool may_miss_holder = IsOneShot() && isolation_ == Isolation::kReadCommitted &&
                               RecordCommandOrder(reads, request, response);
  if (mode.LocksFirst() && (has_new_predecessor || required_version > 0 || may_miss_holder))
    RecordNewerVersion(scope);
  // The session starts such a first statement again, under a confirmed snapshot.
  const bool is_repeated =
      mode.is_snapshot_provisional && !mode.LocksFirst() && !response.status.IsOk();
  if (request.uses_latest_snapshot || request.retained_snapshot != nullptr || is_repeated ||
      has_attempt_failed)
    return {};

  if (scope.kind == Kind::kStatement) RecordStatementResponse(reads, request, mode, response);
  if (request.acquires_locks)
    reads.last_locking_command_id = std::max(reads.last_locking_command_id, request.command_id);
  if (required_version > 0 ? has_unlocked_read || reads.has_released_read
                           : has_unlocked_read && !AddValidatedTables(scope, request, mode)) {
    RecordUnlockedRead(scope, mode.shared_snapshot->snapshot.GetVersion());
  }
  const bool may_wait = !request.is_statement_non_waiting;
  if (!mode.LocksFirst() && required_version > reads.required_version) {
    reads.required_version = required_version;
    reads.required_row = {request.group, response.conflict_key, may_wait};
  }
  if (IsConflict(response.status) && !response.conflict_key.empty()) {
    // A victim that did not wait for FOR KEY SHARE would return to its deadlock at once.
    const bool excludes_key_share = response.conflict_mode == LockMode::kUpdate;
    return {.contended_row =
                ContendedRow{request.group, response.conflict_key, may_wait, excludes_key_share}};
  }
  // A statement that runs to its end locks all the rows that its next attempt needs.
  const bool continues = mode.LocksFirst() && IsOneShot() && !mode.is_snapshot_provisional &&
                         (request.acquires_locks || request.is_statement_locking);
  if (continues || scope.kind == Kind::kStatement || !scope.HasOutdatedRead()) return {};
  if (mode.LocksFirst()) return {.status = MakeOutdatedReadError()};
  return {.status = MakeOutdatedReadError(), .contended_row = reads.required_row};
}

void ScopeStack::RecordNewerVersion(StatementScope& scope) {
  scope.reads.has_newer_version = true;
  ++newer_response_count_;
  // No later snapshot is known to give the results that were sent, or whose locks were released.
  if ((!IsOneShot() && scope.kind != Kind::kStatement) || scope.reads.has_released_read)
    RecordUnlockedRead(scope, scope.GetVersion());
}

bool ScopeStack::AddValidatedTables(StatementScope& scope, const FragmentRequest& request,
                                    const ReadMode& mode) {
  const std::vector<ObjectId>& table_ids = request.code->scanned_table_ids;
  // At READ COMMITTED even an uncontended attempt needs a new snapshot, and its retry would be
  // slow.
  const bool accepts_recent_use = isolation_ == Isolation::kReadCommitted && !IsProvisional();
  const auto is_unused = [&](ObjectId table_id) {
    return (accepts_recent_use || table_uses_->IsRarelyUsed(table_id)) &&
           table_uses_->IsUnusedSince(table_id, mode.shared_snapshot->snapshot.GetVersion());
  };
  if (!mode.LocksFirst() || !IsOneShot() || !validates_tables_ || table_ids.empty() ||
      !std::ranges::all_of(table_ids, is_unused))
    return false;
  for (const ObjectId table_id : table_ids) {
    if (std::ranges::count(scope.reads.validated_table_ids, table_id) == 0)
      scope.reads.validated_table_ids.push_back(table_id);
  }
  return true;
}

void ScopeStack::RecordRollback(CommandId command_id) {
  ReadSet& reads = scopes_.back().reads;
  reads.has_released_read |= reads.last_locking_command_id >= command_id;
}

void ScopeStack::ForgetWaits(CommandId command_id) {
  if (GetDepth() <= kOutermostStatementIndex) return;
  CommandId& first_id = scopes_[kOutermostStatementIndex].reads.first_waiting_command_id;
  if (first_id >= command_id) first_id = kNoCommandId;
}

bool ScopeStack::AddPredecessors(std::span<const TransactionId> transaction_ids) {
  const size_t previous_count = predecessor_ids_.size();
  for (const TransactionId id : transaction_ids) {
    if (std::ranges::count(predecessor_ids_, id) == 0) predecessor_ids_.push_back(id);
  }
  return predecessor_ids_.size() > previous_count;
}

std::optional<TransactionId> ScopeStack::FindUndecidedPredecessor() const {
  if (committed_predecessor_count_ == predecessor_ids_.size()) return std::nullopt;
  return predecessor_ids_[committed_predecessor_count_];
}

void ScopeStack::RecordPredecessorCommit(TransactionId transaction_id) {
  if (FindUndecidedPredecessor() == transaction_id) ++committed_predecessor_count_;
}

Status ScopeStack::CheckReads(const LatestState& latest) {
  if (IsInStatement())
    return MakeError(sql_state::kInternalError, "an execution of a statement was not validated");
  // A validated read becomes an ordinary unlocked one once a commit has used its table.
  if (!AreTablesUnused(GetTop().reads.validated_table_ids, GetVersion(), latest.table_uses))
    FreezeSnapshot();
  if (ValidateReads(GetTop(), latest, /*follows_reads=*/false) == Verdict::kRestartTransaction)
    return MakeOutdatedReadError();
  return {};
}

std::optional<SnapshotVersion> ScopeStack::FindUncheckedCatalogVersion() const {
  const ReadSet& reads = GetTop().reads;
  if (!reads.has_read_catalog ||
      reads.required_version <= std::max(GetVersion(), reads.catalog_checked_version))
    return std::nullopt;
  return reads.required_version;
}

void ScopeStack::ReplaceSnapshot(std::shared_ptr<const SharedSnapshot> snapshot,
                                 RenewalEpoch epoch) {
  StatementScope& scope = scopes_.back();
  CHECK(epoch == GetRenewalEpoch() && !scope.HasOutdatedRead());
  scope.snapshot = std::move(snapshot);
  scope.snapshot_state = SnapshotState::kConfirmed;
  scope.reads.has_newer_version = has_unconfirmed_version_ = false;
  cached_statement_count_ = 0;
}

void ScopeStack::AddCommitConditions(session_protocol::Commit& commit) const {
  commit.is_provisional = !GetTop().IsConfirmed() || FindUncheckedCatalogVersion();
  commit.predecessor_ids = predecessor_ids_;
  if (!GetTop().IsConfirmed()) commit.read_table_ids = GetTop().reads.validated_table_ids;
}

void ScopeStack::RecordUnknownOutcome(SnapshotVersion latest_catalog_version) {
  StatementScope& scope = scopes_.back();
  // The votes have shown that the locked rows are current.
  if (!FindUndecidedPredecessor() && scope.reads.validated_table_ids.empty() &&
      !scope.reads.has_read_catalog && latest_catalog_version == GetCatalogVersion()) {
    scope.snapshot_state = SnapshotState::kConfirmed;
    scope.reads.has_newer_version = false;
  }
}

}  // namespace snapshard::coordinator
