// The members of TransactionBlock that implement READ COMMITTED.

#include "coordinator/session/state/transaction_block.h"

namespace snapshard {
namespace {

// Whether `error` may come from the constraint of an online build that has been removed since.
bool MayNameRemovedConstraint(const Error& error, const sql::Catalog& catalog,
                              const CatalogImage& latest_catalog) {
  return std::ranges::any_of(catalog.ListTablesWithBuilds(), [&](const auto* table) {
    return table->name == error.table_name &&
           latest_catalog.HasChangedSince(table->id, catalog.GetVersion());
  });
}

Status ReportImpossibleRestart(const Status& outcome, const sql::Catalog& catalog,
                               const CatalogImage& latest_catalog) {
  // These errors do not depend on the snapshot.
  if (outcome.HasCode(sql_state::kDeadlockDetected) ||
      ((outcome.HasCode(sql_state::kUniqueViolation) ||
        outcome.HasCode(sql_state::kForeignKeyViolation)) &&
       !MayNameRemovedConstraint(outcome.GetError(), catalog, latest_catalog)))
    return outcome;
  return MakeError(sql_state::kSerializationFailure,
                   "could not serialize access due to a concurrent change, and the statement "
                   "cannot be repeated");
}

}  // namespace

Task<Status> TransactionBlock::EnsureStatementSnapshot() {
  if (NeedsSnapshot()) CO_RETURN_IF_ERROR(co_await TakeSnapshot());
  if (!IsReadCommitted() || !IsOneShot()) co_return Status();
  const bool renews_snapshot = HasUnconfirmedSnapshot();
  CO_RETURN_IF_ERROR(co_await MakeInteractive());
  if (renews_snapshot) snapshot_use_ = SnapshotUse::kNone;
  if (renews_snapshot || !has_run_query_or_ddl_) co_return Status();
  ExpireStatementSnapshot();
  co_return co_await ConfirmSnapshot();
}

void TransactionBlock::ExpireStatementSnapshot() {
  if (!UsesStatementSnapshots()) return;
  transaction_->EndStatement();

  snapshot_use_ = SnapshotUse::kNone;
}

bool TransactionBlock::HasOutdatedCatalog() const {
  return IsReadCommitted() &&
         host_.GetTransactionService().GetCachedCatalog()->version != catalog_->GetVersion() &&
         !catalog_->HasUncommittedChange();
}

Task<Status> TransactionBlock::UpdateCatalog() {
  if (!HasOutdatedCatalog()) co_return Status();
  ExpireStatementSnapshot();
  co_return co_await EnsureStatementSnapshot();
}

bool TransactionBlock::CanUseCachedSnapshot(const TableAccessSet& accesses) const {
  return IsSnapshotExpired() && UsesStatementSnapshots() &&
         host_.GetTransactionService().GetCachedCatalog()->version == catalog_->GetVersion() &&
         transaction_->CanAccessTables(accesses);
}

void TransactionBlock::TryResumeOneShot() {
  if (transaction_->ShouldResumeOneShot() && !HasSavepoints() && !is_commit_requested_ &&
      !has_run_ddl_ && test_is_one_shot_())
    MarkOneShot();
}

std::unique_ptr<RestartableStatement> TransactionBlock::StartRestartableStatement() {
  CHECK(UsesStatementSnapshots());
  return transaction_->StartRestartableStatement();
}

Task<Status> TransactionBlock::ExecuteWithRestarts(std::unique_ptr<RestartableStatement> statement,
                                                   Function<Task<Status>()> execute,
                                                   Function<Task<Status>()> prepare_restart) {
  const UndoLog::Mark mark = undo_log_.CreateMark(UndoLog::Extent::kStatement);
  const bool is_outermost = statement_mark_ == nullptr;
  const ScopedValue statement_mark(statement_mark_, &mark);
  while (true) {
    // The statements of its routines add to those of the outermost one.
    if (is_outermost) used_definitions_.clear();
    const bool needs_confirmation =
        IsSnapshotExpired() && connection_.GetInputPosition() > snapshot_input_position_;
    statement->StartExecution(needs_confirmation);
    const Status outcome = co_await execute();
    std::optional<DefinitionVersions> irreversible_definitions;
    if (!MayRestartStatement()) irreversible_definitions = used_definitions_;
    CO_ASSIGN_OR_RETURN(const bool is_valid, co_await statement->FinishExecution(
                                                 outcome, std::move(irreversible_definitions)));
    if (is_valid) {
      if (needs_confirmation) snapshot_input_position_ = connection_.GetInputEndPosition();
      co_return outcome;
    }
    if (!MayRestartStatement()) {
      const auto latest_catalog = host_.GetTransactionService().GetCachedCatalog();
      co_return ReportImpossibleRestart(outcome, *catalog_, *latest_catalog);
    }
    undo_log_.UndoTo(mark);
    snapshot_use_ = SnapshotUse::kNone;
    CO_RETURN_IF_ERROR(co_await ConfirmSnapshot());
    if (prepare_restart) CO_RETURN_IF_ERROR(co_await prepare_restart());
    snapshot_use_ = SnapshotUse::kFixed;
  }
}

TransactionBlock::RoutineScope::RoutineScope(TransactionBlock& block, bool joins_caller,
                                             bool may_separate)
    : block_(block),
      sharing_(block.is_snapshot_shared_, block.is_snapshot_shared_ || joins_caller),
      can_separate_(may_separate && block.HasSnapshot() &&
                    block.transaction_->IsInStatementScope()) {
  if (can_separate_ && !block.transaction_->AcceptsRoutineWrites()) Separate();
}

void TransactionBlock::RoutineScope::Separate() {
  if (!std::exchange(can_separate_, false)) return;
  catalog_ = block_.catalog_;
  snapshot_use_ = block_.snapshot_use_;
  ++block_.routine_scope_count_;
  block_.transaction_->PushRoutineScope();
  block_.is_snapshot_shared_ = false;
}

TransactionBlock::RoutineScope::~RoutineScope() {
  if (catalog_ == nullptr) return;
  --block_.routine_scope_count_;
  block_.transaction_->PopRoutineScope();
  block_.snapshot_use_ = snapshot_use_;
  if (std::exchange(block_.catalog_, catalog_) == catalog_) return;
  // The snapshot has moved to another catalog, so the transaction has no DDL of its own.
  for (Savepoint& savepoint : block_.savepoints_) savepoint.catalog = catalog_;
}

}  // namespace snapshard
