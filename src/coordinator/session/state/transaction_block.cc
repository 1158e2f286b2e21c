#include "coordinator/session/state/transaction_block.h"

#include <algorithm>
#include <functional>

#include "coordinator/session/host/audit_log.h"
#include "sql/catalog/change_conflicts.h"
#include "sql/ddl/deferred_constraints.h"
#include "sql/ddl/temporary_tables.h"
#include "sql/executor/triggers.h"

namespace snapshard {
namespace {

bool MayDependOnCatalog(const Status& error) {
  const std::string_view code = error.GetError().code.GetText();
  return code.starts_with("42") || code.starts_with("3F") || code.starts_with("22");
}

// Each takes time in proportion to its uncommitted change.
constexpr size_t kMaxRebasedCatalogCount = 64;

struct CatalogMove {
  std::vector<std::shared_ptr<const sql::Catalog>> edited_catalogs;
  std::shared_ptr<const sql::Catalog> new_catalog;  // Keeps it in the cache.
  bool has_conflict = false;
};

Task<Status> PrepareCatalogMove(CatalogCache* cache, CatalogMove* move,
                                std::shared_ptr<const CatalogImage> image) {
  if (!move->edited_catalogs.empty() && image->version == move->edited_catalogs[0]->GetVersion())
    co_return Status();
  CO_ASSIGN_OR_RETURN(move->new_catalog, co_await cache->LoadCatalog(std::move(image)));
  move->has_conflict = !std::ranges::all_of(move->edited_catalogs, [&](const auto& catalog) {
    return sql::CanRebase(*catalog, *move->new_catalog);
  });
  co_return move->has_conflict ? MakeConcurrentSchemaChangeError() : Status();
}

void AuditCommit(SessionHost& host, TransactionId id, const Status& outcome) {
  AuditLog* log = host.GetOptions().audit_log;
  if (log == nullptr || !log->IsEnabled(AuditEvent::kCommit)) return;
  const SqlState code = outcome.IsOk() ? sql_state::kSuccessfulCompletion : outcome.GetError().code;
  log->WriteRecord(AuditEvent::kCommit, host.GetLoop().GetWallTime(),
                   {{{"transaction_id", static_cast<int64_t>(id)}, {"sqlstate", code.GetText()}}});
}

}  // namespace

void TransactionBlock::StartImplicit(int64_t timestamp) {
  const VariableValues& values = variables_.GetValues();
  state_ = State::kImplicit;
  if (pending_error_.IsOk()) row_lock_release_.reset();
  effects_.modes = initial_modes_ = {values.default_isolation_level, values.is_read_only_by_default,
                                     values.is_deferrable_by_default};
  start_timestamp_ = timestamp;
}

void TransactionBlock::StartChained(int64_t timestamp, Modes modes) {
  state_ = State::kExplicit;
  effects_.modes = initial_modes_ = modes;
  start_timestamp_ = timestamp;
}

Status TransactionBlock::SetModes(const sql::ast::TransactionModes& modes) {
  const bool is_fixed = AreModesFixed();
  if (modes.isolation_level) {
    ASSIGN_OR_RETURN(const IsolationLevel level, ParseIsolationLevel(*modes.isolation_level));
    if (is_fixed && level != effects_.modes.isolation_level) {
      return MakeError(sql_state::kActiveSqlTransaction,
                       "SET TRANSACTION ISOLATION LEVEL must be called before any query");
    }
    effects_.modes.isolation_level = level;
    if (transaction_ != nullptr) ApplyIsolationLevel();
  }
  if (modes.is_read_only) {
    if (is_fixed && effects_.modes.is_read_only && !*modes.is_read_only) {
      return MakeError(sql_state::kActiveSqlTransaction,
                       "transaction read-write mode must be set before any query");
    }
    effects_.modes.is_read_only = *modes.is_read_only;
  }
  if (modes.is_deferrable) {
    if (is_fixed && effects_.modes.is_deferrable != *modes.is_deferrable) {
      return MakeError(sql_state::kActiveSqlTransaction,
                       "SET TRANSACTION [NOT] DEFERRABLE must be called before any query");
    }
    effects_.modes.is_deferrable = *modes.is_deferrable;
  }
  return {};
}

void TransactionBlock::ApplyIsolationLevel() {
  transaction_->SetIsolation(IsReadCommitted() ? Isolation::kReadCommitted
                             : effects_.modes.isolation_level == IsolationLevel::kSerializable
                                 ? Isolation::kSerializable
                                 : Isolation::kSnapshot);
}

void TransactionBlock::RecordConflict() {
  conflict_ =
      std::make_unique<Conflict>(Conflict{first_request_, transaction_->GetConflictHistory()});
  for (ContendedRow& row : conflict_->history.rows) row.may_wait &= !starts_with_non_waiting_lock_;
}

void TransactionBlock::ForgetUnrelatedConflict() {
  if (conflict_ != nullptr && !conflict_->first_request.Matches(first_request_)) conflict_.reset();
}

Task<Result<std::unique_ptr<Transaction>>> TransactionBlock::BeginTransaction() {
  TransactionService& service = host_.GetTransactionService();
  const std::unique_ptr<Conflict> conflict = std::move(conflict_);
  if (conflict == nullptr) return service.Begin();
  conflict->history.lock_timeout = variables_.GetValues().lock_timeout;
  return service.BeginClientRetry(std::move(conflict->history));
}

Task<Status> TransactionBlock::LoadCatalog() {
  CatalogCache& cache = GetCatalogCache();
  auto catalog = cache.FindCatalog(*transaction_->GetCatalog());
  if (catalog.IsOk() && *catalog == nullptr) [[unlikely]]
    catalog = co_await interrupter_.RunInterruptibly(cache.LoadCatalog(transaction_->GetCatalog()));
  catalog_.reset();
  if (catalog.IsOk() && !temporary_objects_.IsEmpty()) [[unlikely]]
    catalog = temporary_objects_.AddToCatalog(*std::move(catalog));
  if (!catalog.IsOk()) co_return catalog.GetStatus();
  CO_RETURN_IF_ERROR(roles_.CheckRolesExist(**catalog, variables_));
  catalog_ = *std::move(catalog);
  co_return Status();
}

void TransactionBlock::MarkOneShot() { transaction_->MarkOneShot(); }

bool TransactionBlock::TryAcquireAdmission() {
  if (HasSnapshot() || !pending_error_.IsOk()) return true;
  if (transaction_ == nullptr) ForgetUnrelatedConflict();
  // A retry's first attempt has been through the queue.
  if (transaction_ != nullptr || conflict_ != nullptr) admission_.Acquire();
  return admission_.TryAcquire();
}

Task<Status> TransactionBlock::WaitForAdmission() {
  const auto measurement = stage_clock_.MeasureStage(kQueueStage);
  CO_RETURN_IF_ERROR(co_await interrupter_.RunInterruptibly(admission_.WaitForAdmission()));
  co_return interrupter_.GetReason();
}

Task<Status> TransactionBlock::TakeSnapshot(bool allows_provisional) {
  if (HasSnapshot()) co_return co_await ConfirmSnapshot();
  CO_RETURN_IF_ERROR(pending_error_);
  snapshot_input_position_ = connection_.GetInputEndPosition();
  const bool is_one_shot = test_is_one_shot_();
  if (!TryAcquireAdmission()) CO_RETURN_IF_ERROR(co_await WaitForAdmission());
  if (is_one_shot && allows_provisional && BeginProvisionally(/*allows_retry=*/false)) {
    MarkOneShot();
    co_return interrupter_.GetReason();
  }
  Status status;
  if (transaction_ != nullptr) {
    const auto measurement = stage_clock_.MeasureStage(kSnapshotStage);
    status = co_await interrupter_.RunInterruptibly(transaction_->Retry());
  } else {
    const auto measurement = stage_clock_.MeasureStage(kSnapshotStage);
    CO_ASSIGN_OR_RETURN(transaction_, co_await interrupter_.RunInterruptibly(BeginTransaction()));
    ApplyIsolationLevel();
  }
  if (status.IsOk()) status = co_await LoadCatalog();
  if (!status.IsOk()) {
    DestroyTransaction();
    co_return status;
  }
  if (is_one_shot) MarkOneShot();
  for (Savepoint& savepoint : savepoints_) {
    savepoint.command_id = transaction_->StartCommand();
    savepoint.catalog = catalog_;
  }
  // An interrupt in the turn in which Begin() finished has not reached the transaction.
  co_return interrupter_.GetReason();
}

bool TransactionBlock::TakeProvisionalSnapshot(bool allows_retry) {
  return !HasSnapshot() && pending_error_.IsOk() && !test_is_one_shot_() &&
         BeginProvisionally(allows_retry);
}

bool TransactionBlock::BeginProvisionally(bool allows_retry) {
  if (transaction_ != nullptr || HasSavepoints()) return false;
  ForgetUnrelatedConflict();
  if (conflict_ != nullptr && !allows_retry) return false;
  TransactionService& service = host_.GetTransactionService();
  auto catalog = GetCatalogCache().FindCatalog(*service.GetCachedCatalog());
  if (!temporary_objects_.IsEmpty() && catalog.IsOk() && *catalog != nullptr) [[unlikely]]
    catalog = temporary_objects_.AddToCatalog(*std::move(catalog));
  if (!catalog.IsOk() || *catalog == nullptr ||
      !roles_.CheckRolesExist(**catalog, variables_).IsOk() || !admission_.TryAcquire())
    return false;
  transaction_ = conflict_ == nullptr ? service.BeginProvisionally()
                                      : service.BeginClientRetryProvisionally(conflict_->history);
  if (transaction_ == nullptr) return false;
  conflict_.reset();
  ApplyIsolationLevel();
  catalog_ = *std::move(catalog);
  return true;
}

void TransactionBlock::DiscardProvisionalTransaction() {
  if (transaction_->GetConflictHistory().age != transaction_->GetId()) RecordConflict();
  portals_.VisitUnstartedPortals([](Portal& portal) { portal.bind_visibility.reset(); });
  snapshot_use_ = SnapshotUse::kNone;
  used_definitions_.clear();
  catalog_.reset();
  transaction_.reset();
}

std::vector<std::shared_ptr<const sql::Catalog>> TransactionBlock::ListEditedCatalogs() const {
  if (!catalog_->HasUncommittedChange()) return {};
  std::vector<std::shared_ptr<const sql::Catalog>> catalogs = {catalog_};
  for (const Savepoint& savepoint : savepoints_) {
    if (savepoint.catalog != nullptr && savepoint.catalog != catalogs.back() &&
        savepoint.catalog->HasUncommittedChange())
      catalogs.push_back(savepoint.catalog);
  }
  return catalogs;
}

Task<Status> TransactionBlock::ConfirmSnapshot() {
  const auto measurement = stage_clock_.MeasureStage(kSnapshotStage);
  CatalogMove move{.edited_catalogs = ListEditedCatalogs()};
  const bool has_change = !move.edited_catalogs.empty();
  // The end of a routine's scope restores its caller's catalog, also in the savepoints.
  const bool keeps_catalog =
      (IsOneShot() && HasUnconfirmedSnapshot()) ||
      (has_change &&
       (routine_scope_count_ > 0 || move.edited_catalogs.size() > kMaxRebasedCatalogCount));
  // Savepoints survive an interrupt, so the snapshot must not move until its catalog is decoded.
  Transaction::CatalogLoader load_catalog;
  if (HasSavepoints() || has_change)
    load_catalog = std::bind_front(PrepareCatalogMove, &GetCatalogCache(), &move);
  Status status = co_await interrupter_.RunInterruptibly(
      keeps_catalog ? transaction_->ConfirmSnapshotAndCatalog()
                    : transaction_->ConfirmSnapshot(std::move(load_catalog)));
  // This fails the attempt in the way that its retry expects.
  if (move.has_conflict)
    status = co_await interrupter_.RunInterruptibly(transaction_->ConfirmSnapshotAndCatalog());
  CO_RETURN_IF_ERROR(status);
  snapshot_input_position_ = connection_.GetInputEndPosition();
  if (transaction_->GetCatalog()->version != catalog_->GetVersion()) {
    if (status = co_await LoadCatalog(); !status.IsOk()) {
      transaction_->Abort();  // A savepoint would restore the previous catalog.
      co_return status;
    }
    std::map<const sql::Catalog*, std::shared_ptr<const sql::Catalog>> rebased_catalogs;
    for (const auto& edited : move.edited_catalogs)
      rebased_catalogs[edited.get()] = edited->Rebase(*catalog_);
    for (Savepoint& savepoint : savepoints_) {
      const auto rebased = rebased_catalogs.find(savepoint.catalog.get());
      savepoint.catalog = rebased != rebased_catalogs.end() ? rebased->second : catalog_;
    }
    if (has_change) catalog_ = rebased_catalogs[move.edited_catalogs[0].get()];
  }
  co_return interrupter_.GetReason();
}

Task<Status> TransactionBlock::AdoptSnapshotCatalog() {
  if (transaction_->GetCatalog()->version == catalog_->GetVersion()) co_return Status();
  CHECK(!HasSavepoints() && !catalog_->HasUncommittedChange());
  const Status status = co_await LoadCatalog();
  if (!status.IsOk()) transaction_->Abort();
  co_return status;
}

Task<Status> TransactionBlock::ConfirmError(const Status& error) {
  if (HasUnconfirmedSnapshot()) CO_RETURN_IF_ERROR(co_await ConfirmSnapshot());
  // A name or a label may be missing only because the snapshot precedes a lock's previous holder.
  if (!MayDependOnCatalog(error) || UsesStatementSnapshots() || transaction_->CanAccessTables({}))
    co_return Status();
  co_return co_await transaction_->WaitForTables({});
}

Task<Status> TransactionBlock::MakeInteractive() {
  if (!IsOneShot()) co_return Status();
  CO_RETURN_IF_ERROR(
      co_await interrupter_.RunInterruptibly(transaction_->WaitForLockingRequests()));
  if (HasUnconfirmedSnapshot()) CO_RETURN_IF_ERROR(co_await ConfirmSnapshot());
  co_return EndOneShot();
}

Task<Status> TransactionBlock::FreezeSnapshot() {
  if (!MustStayOneShot()) co_return co_await MakeInteractive();
  // Once the snapshot is fixed, this fails the attempt, and its retry inherits the locked rows.
  while (HasUnconfirmedSnapshot()) CO_RETURN_IF_ERROR(co_await ConfirmSnapshot());
  transaction_->FreezeSnapshot();
  co_return Status();
}

Status TransactionBlock::EndOneShot() {
  return IsOneShot() ? transaction_->EndOneShot() : Status();
}

Status TransactionBlock::AddSavepoint(std::string name) {
  ASSIGN_OR_RETURN(Quota::Charge charge, savepoint_quota_.Acquire(name.size()));
  const Savepoint* previous = savepoints_.empty() ? nullptr : &savepoints_.back();
  int64_t total_catalog_size = previous != nullptr ? previous->total_catalog_size : 0;
  MemoryCharge catalog_charge;
  if (catalog_ != nullptr && catalog_->HasUncommittedChange()) {
    constexpr size_t kDefinitionCopyCount = 3;  // Decoded, it takes about twice its encoded size.
    const size_t size =
        catalog_->ComputeUnsharedSize(previous != nullptr ? previous->catalog.get() : nullptr);
    catalog_charge.SetSize(static_cast<int64_t>(kDefinitionCopyCount * size));
    total_catalog_size += catalog_charge.GetSize();
    if (ExceedsQueryMemoryShare(total_catalog_size)) return MakeQueryMemoryError();
  }
  savepoints_.push_back(
      {.name = std::move(name),
       .command_id = HasSnapshot() ? std::optional(transaction_->StartCommand()) : std::nullopt,
       .catalog = catalog_,
       .mark = undo_log_.CreateMark(UndoLog::Extent::kSavepoint),
       .charge = std::move(charge),
       .catalog_charge = std::move(catalog_charge),
       .total_catalog_size = total_catalog_size});
  return {};
}

bool TransactionBlock::NeedsLatestPrivileges(const TableAccessSet& accesses) const {
  return !IsOneShot() && !IsReadCommitted() && !HasUnconfirmedSnapshot() &&
         connection_.GetInputPosition() > snapshot_input_position_ &&
         std::ranges::any_of(accesses.GetAccesses(), [&](const TableAccess& access) {
           return !checked_table_ids_.contains(access.table_id);
         });
}

void TransactionBlock::RecordPrivilegeCheck(const TableAccessSet& accesses) {
  for (const TableAccess& access : accesses.GetAccesses())
    checked_table_ids_.insert(access.table_id);
}

void TransactionBlock::RecordDefinitionUse(ObjectId id) {
  if (IsReadCommitted()) transaction_->RecordCatalogRead();
  if (catalog_->IsCommitted(id)) used_definitions_.try_emplace(id, catalog_->GetVersion());
}

Status TransactionBlock::AddDefinitionsToCommit() {
  if (!has_locking_statement_ || IsReadCommitted()) return {};
  for (const auto& [id, version] : used_definitions_) {
    // A call that has waited for a lock can be older than the snapshot.
    if (transaction_->GetCatalog()->HasChangedSince(id, version))
      return MakeConcurrentSchemaChangeError();
    // As for a role, the manager checks only its definition.
    transaction_->RecordTableAccess({id, TableAccess::kRole});
  }
  return {};
}

Task<Status> TransactionBlock::RefreshUnusedSnapshot() {
  co_return IsSnapshotUnused() ? co_await ConfirmSnapshot() : Status();
}

Task<Status> TransactionBlock::RefreshSnapshotWithinQuery() {
  ForgetQueryWithoutTables();
  return RefreshUnusedSnapshot();
}

Status TransactionBlock::MakeSavepointLast(std::string_view name) {
  const auto savepoint =
      std::ranges::find(savepoints_.rbegin(), savepoints_.rend(), name, &Savepoint::name);
  if (savepoint == savepoints_.rend()) {
    return MakeError(sql_state::kInvalidSavepointSpecification, R"(savepoint "{}" does not exist)",
                     name);
  }
  savepoints_.erase(savepoint.base(), savepoints_.end());
  return {};
}

Status TransactionBlock::ReleaseSavepoint(std::string_view name) {
  RETURN_IF_ERROR(MakeSavepointLast(name));
  RemoveLastSavepoint();
  return {};
}

void TransactionBlock::RemoveLastSavepoint() {
  effects_.modes = savepoints_.back().mark.modes;
  savepoints_.pop_back();
}

Status TransactionBlock::RollBackToSavepoint(std::string_view name) {
  RETURN_IF_ERROR(MakeSavepointLast(name));
  RETURN_IF_ERROR(UndoToLastSavepoint());
  state_ = State::kExplicit;
  return {};
}

Status TransactionBlock::UndoToLastSavepoint() {
  const Savepoint& savepoint = savepoints_.back();
  undo_log_.UndoTo(savepoint.mark);
  catalog_ = savepoint.catalog;
  if (!savepoint.command_id) return {};
  RETURN_IF_ERROR(transaction_->RollBackToCommand(*savepoint.command_id));
  row_lock_release_ = transaction_->TrackRowLockRelease();
  has_unconfirmed_undo_ = true;
  return {};
}

Task<Status> TransactionBlock::RunPendingChecks(bool is_commit) {
  if (effects_.pending_checks->GetEventCount() > 0) {
    CO_RETURN_IF_ERROR(co_await transaction_->RunComputation(sql::FirePendingTriggers(
        *effects_.pending_checks, is_commit, catalog_, [this] { return UpdateCatalog(); },
        get_context_())));
  }
  const sql::SessionSettings settings{variables_.GetValues().time_zone};
  transaction_->SetLockTimeout(variables_.GetValues().lock_timeout);
  const auto run = [&] {
    return sql::RunPendingChecks(*effects_.pending_checks, is_commit, *transaction_, *catalog_,
                                 settings);
  };
  if (!IsReadCommitted()) co_return co_await run();
  if (is_commit) ExpireStatementSnapshot();
  CO_RETURN_IF_ERROR(co_await EnsureStatementSnapshot());
  co_return co_await ExecuteWithRestarts(StartRestartableStatement(), run, nullptr);
}

Task<Status> TransactionBlock::Commit() {
  is_commit_requested_ = true;
  if (effects_.pending_checks != nullptr) {
    CO_RETURN_IF_ERROR(co_await FreezeSnapshot());
    const Status status = co_await RunPendingChecks(/*is_commit=*/true);
    // The outcome of a check counts only under a current snapshot.
    if (HasUnconfirmedSnapshot()) CO_RETURN_IF_ERROR(co_await ConfirmSnapshot());
    CO_RETURN_IF_ERROR(status);
  }
  if (portals_.HasNamedPortals()) {
    CO_RETURN_IF_ERROR(
        co_await portals_.MaterializeCursors(variables_.GetValues().work_memory_bytes));
  }
  portals_.CloseUnlessWithHold();
  if (!effects_.channel_commands.GetCommands().empty()) co_await prepare_channel_commands_();
  if (HasSnapshot()) {
    if (catalog_->HasTemporaryObjects()) [[unlikely]] {
      CO_ASSIGN_OR_RETURN(
          catalog_, co_await interrupter_.RunInterruptibly(sql::RunCommitActions(
                        catalog_, *transaction_,
                        std::bind_front(&TemporaryObjects::ReserveIds, &temporary_objects_))));
    }
    CO_RETURN_IF_ERROR(AddDefinitionsToCommit());
    if (catalog_->HasUncommittedChange()) {
      transaction_->SetCatalogChange(sql::MakeCommittableChange(*catalog_));
    }
    const auto measurement = stage_clock_.MeasureStage(kPrepareStage);
    is_committing_ = true;
    Status status = co_await transaction_->Commit();
    is_committing_ = false;
    if (has_run_ddl_) AuditCommit(host_, transaction_->GetId(), status);
    if (catalog_->HasUncommittedChange()) temporary_objects_.RecordCommit(catalog_, status);
    if (status.HasCode(sql_state::kTransactionResolutionUnknown) &&
        !effects_.channel_commands.GetCommands().empty())
      apply_channel_commands_(/*is_outcome_known=*/false);
    if (!status.IsOk()) co_return status;
  }
  portals_.HoldCursors();
  if (!effects_.channel_commands.GetCommands().empty())
    apply_channel_commands_(/*is_outcome_known=*/true);
  End(/*is_committed=*/true);
  co_return Status();
}

void TransactionBlock::HandleError() {
  if (!IsInBlock() || is_commit_requested_) return End(/*is_committed=*/false);
  if (state_ == State::kFailed) return;
  if (HasSavepoints()) {
    // If the one-shot transaction was aborted, ROLLBACK TO gets the same error and reports it.
    std::ignore = UndoToLastSavepoint();
  } else {
    End(/*is_committed=*/false);
    effects_.modes = initial_modes_;
  }
  state_ = State::kFailed;
}

Task<bool> TransactionBlock::WaitForLockReleases(uint32_t client_id,
                                                 std::chrono::milliseconds timeout) {
  has_unconfirmed_undo_ = false;
  const TimePoint deadline = host_.GetLoop().GetTime() + timeout;
  if (!co_await host_.GetTransactionService().WaitForLockReleases(client_id, timeout))
    co_return false;
  timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - host_.GetLoop().GetTime());
  if (row_lock_release_ == nullptr) co_return true;
  co_return co_await row_lock_release_->WaitForGroups(timeout);
}

Status TransactionBlock::AbortIfStateIsLost() {
  if (transaction_ == nullptr) return {};
  // This rollback undoes nothing, but checks each participant.
  Status status = transaction_->RollBackToCommand(transaction_->StartCommand());
  if (status.IsOk()) return {};
  transaction_->Abort();
  row_lock_release_ = transaction_->TrackRowLockRelease();
  return status;
}

void TransactionBlock::ResetState(bool is_committed) {
  portals_.RollBackTo(0);
  variables_.EndTransaction(is_committed);
  savepoints_.clear();
  effects_.pending_checks.reset();
  effects_.channel_commands = {};
  checked_table_ids_.clear();
  relation_uses_.clear();
  used_definitions_.clear();

  catalog_.reset();
  state_ = State::kIdle;
  snapshot_use_ = SnapshotUse::kNone;
  has_run_query_or_ddl_ = has_run_ddl_ = starts_with_non_waiting_lock_ = false;
  is_commit_requested_ = has_locking_statement_ = false;
  has_unconfirmed_undo_ = has_imported_snapshot_ = false;
}

void TransactionBlock::End(bool is_committed) {
  ResetState(is_committed);
  if (!is_committed && transaction_ != nullptr) {
    transaction_->Abort();
    row_lock_release_ = transaction_->TrackRowLockRelease();
  }
  DestroyTransaction();
  temporary_objects_.ReleaseUnusedIds();
}

void TransactionBlock::DestroyTransaction() {
  if (transaction_ != nullptr) stage_clock_.RecordEnd();
  transaction_.reset();
}

}  // namespace snapshard
