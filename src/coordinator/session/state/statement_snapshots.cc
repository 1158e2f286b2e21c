// The members of TransactionBlock that implement READ COMMITTED.

#include <absl/cleanup/cleanup.h>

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

Status ReportUnrepeatableRun(const Status& outcome, const sql::Catalog& catalog,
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
  if (!IsReadCommitted() || !is_whole_) co_return Status();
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
  is_snapshot_expired_ = true;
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
  return is_snapshot_expired_ && UsesStatementSnapshots() &&
         host_.GetTransactionService().GetCachedCatalog()->version == catalog_->GetVersion() &&
         transaction_->CanAccessTables(accesses);
}

std::unique_ptr<RepeatableStatement> TransactionBlock::StartRepeatableStatement() {
  CHECK(UsesStatementSnapshots());
  return transaction_->StartRepeatableStatement();
}

Task<Status> TransactionBlock::RunRepeatably(std::unique_ptr<RepeatableStatement> statement,
                                             Function<Task<Status>()> run,
                                             Function<Task<Status>()> prepare_next_run) {
  using enum RepeatableStatement::SnapshotSource;
  const UndoState initial_state = SaveUndoState();
  const ScopedValue run_depth(run_depth_, run_depth_ + 1);
  ++repeatable_run_count_;
  const absl::Cleanup end_runs = [this] {
    if (MayRepeatStatement()) --repeatable_run_count_;
  };
  while (true) {
    const bool is_input_newer = connection_.GetInputPosition() > snapshot_input_position_;
    const auto source = !is_snapshot_expired_ ? kTransaction
                        : is_input_newer      ? kUnconfirmedCache
                                              : kCache;
    // The statements of its routines add to those of the outermost one.
    if (run_depth_ == 1) used_definitions_.clear();
    statement->StartRun(source);
    const ScopedValue run_state(run_state_,
                                statement->MayShareRun() ? RunState::kStarted : RunState::kResumed);
    const Status outcome = co_await run();
    if (!MayRepeatStatement()) statement->RecordIrreversibleEffect(used_definitions_);
    CO_ASSIGN_OR_RETURN(const bool is_valid, co_await statement->FinishRun(outcome));
    if (is_valid) {
      if (source == kUnconfirmedCache) snapshot_input_position_ = connection_.GetInputEndPosition();
      co_return outcome;
    }
    if (!MayRepeatStatement()) {
      const auto latest_catalog = host_.GetTransactionService().GetCachedCatalog();
      co_return ReportUnrepeatableRun(outcome, *catalog_, *latest_catalog);
    }
    RestoreUndoState(initial_state);
    snapshot_use_ = SnapshotUse::kNone;
    CO_RETURN_IF_ERROR(co_await ConfirmSnapshot());
    if (prepare_next_run) CO_RETURN_IF_ERROR(co_await prepare_next_run());
    snapshot_use_ = SnapshotUse::kFixed;
  }
}

TransactionBlock::RunSuspension::RunSuspension(TransactionBlock& block)
    : block_(block),
      catalog_(block.catalog_),
      snapshot_use_(block.snapshot_use_),
      is_snapshot_expired_(block.is_snapshot_expired_) {
  CHECK(block_.IsInRun());
  block_.run_state_ = RunState::kNone;
  block_.transaction_->SuspendRun();
}

TransactionBlock::RunSuspension::~RunSuspension() {
  block_.transaction_->ResumeRun();
  block_.run_state_ = RunState::kResumed;
  block_.snapshot_use_ = snapshot_use_;
  block_.is_snapshot_expired_ = is_snapshot_expired_;
  if (std::exchange(block_.catalog_, catalog_) == catalog_) return;
  // The snapshot has moved to another catalog, so the transaction has no DDL of its own.
  for (Savepoint& savepoint : block_.savepoints_) savepoint.catalog = catalog_;
}

}  // namespace snapshard
