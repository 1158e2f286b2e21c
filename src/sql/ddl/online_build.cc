#include "sql/ddl/online_build.h"

#include <algorithm>

#include "sql/ddl/step_runner.h"

namespace snapshard::sql {
namespace {

// For each transaction of an online build, which other DDL or a failover can abort. With the
// backoff of Transaction::Retry(), that many attempts take about 20 s, as a session's retries do.
constexpr int kMaxAttemptCount = 400;
constexpr int kMaxRewriteAttemptCount = 3;

bool AddsConstraint(const ast::Ddl& statement, ast::Constraint::Kind kind) {
  const auto* alter = std::get_if<ast::AlterTable>(&statement.node);
  return alter != nullptr && std::ranges::any_of(alter->actions, [&](const auto& action) {
           return std::ranges::count(action.constraints, kind, &ast::Constraint::kind) > 0;
         });
}

bool AddsPrimaryKey(const ast::Ddl& statement) {
  return AddsConstraint(statement, ast::Constraint::Kind::kPrimaryKey);
}

// Excludes no writer during the row work. The commit fails instead if one has used the tables
// meanwhile, and `is_table_used` is then set.
Task<Status> ApplyOptimistically(const ast::Ddl& statement, const DdlContext& context,
                                 Transaction& transaction, CatalogPointer& catalog,
                                 DdlResult& result, bool& is_table_used) {
  CO_ASSIGN_OR_RETURN(DdlEditor trial,
                      co_await EditCatalog(statement, context, catalog, kInvalidTransactionId));
  const std::set<ObjectId> table_ids = trial.GetAffectedTableIds();
  CO_RETURN_IF_ERROR(
      co_await ApplyStatement(statement, context, std::move(trial), transaction, catalog, result));
  const Status status =
      co_await LockTables(table_ids, GlobalLockMode::kAccessExclusive, transaction, context);
  TableAccessSet reads;
  for (const ObjectId id : table_ids) reads.Add({id, TableAccess::kRead});
  is_table_used |= !status.IsOk() || !transaction.CanAccessTables(reads);
  CO_RETURN_IF_ERROR(status);
  const auto completed_catalog = std::make_shared<Catalog>(*catalog);
  catalog = completed_catalog;
  co_return completed_catalog->Apply({.consumed_table_ids = {table_ids.begin(), table_ids.end()}});
}

Task<Status> PublishBuild(const ast::Ddl& statement, const DdlContext& context,
                          TransactionId builder_id, CatalogPointer& catalog, DdlResult& result) {
  CO_ASSIGN_OR_RETURN(DdlEditor trial,
                      co_await EditCatalog(statement, context, catalog, builder_id));
  CO_ASSIGN_OR_RETURN(DdlEditor editor, co_await EditCatalog(statement, context, catalog,
                                                             builder_id, std::move(trial)));
  result.notices = std::move(editor.GetNotices());
  catalog = editor.GetCatalog();
  co_return Status();
}

// Makes one pass over the rows for the first member of the build whose ID is above `finished_id`.
// Sets `next_finished_id` to its ID unless it needs another pass, and to nothing if there is none.
Task<Status> RunBuildPass(const DdlContext& context, TransactionId builder_id,
                          Transaction& transaction, CatalogPointer catalog, ObjectId finished_id,
                          int earlier_pass_count, std::optional<ObjectId>& next_finished_id) {
  std::map<ObjectId, ObjectId> table_ids;  // By member ID.
  for (const TableDefinition* table : catalog->ListTablesWithBuilds()) {
    const auto* parent = catalog->Find<TableDefinition>(table->parent_id);
    bool is_covered = false;  // By the pass over its parent.
    if (parent != nullptr)
      VisitMembers(*parent,
                   [&](const auto& member) { is_covered |= member.builder_id == builder_id; });
    if (is_covered) continue;
    VisitMembers(*table, [&](const auto& member) {
      if (member.builder_id == builder_id && member.state == BuildState::kBuilding &&
          member.id > finished_id) {
        table_ids[member.id] = table->id;
      }
    });
  }
  next_finished_id.reset();
  if (table_ids.empty()) co_return Status();
  const auto [member_id, table_id] = *table_ids.begin();
  uint64_t skipped_row_count = 0;
  for (RowWork& work : PlanValidation(catalog, table_id, member_id, earlier_pass_count)) {
    CO_ASSIGN_OR_RETURN(skipped_row_count,
                        co_await RunRowWork(std::move(work), transaction, context));
  }
  next_finished_id = skipped_row_count == 0 ? member_id : finished_id;
  co_return Status();
}

// A pass commits its entries, and later passes skip only rows that still have none.
Task<Status> ValidateBuild(const DdlContext& context, TransactionId builder_id,
                           StepRunner locking_runner) {
  int unfinished_pass_count = 0;
  StepRunner runner(context.service, context.catalog);
  for (std::optional<ObjectId> progress = 0; progress;) {
    const ObjectId finished_id = *progress;
    CO_RETURN_IF_ERROR(co_await runner.Run(
        kMaxAttemptCount, [&](Transaction& transaction, CatalogPointer& catalog) {
          return RunBuildPass(context, builder_id, transaction, catalog, finished_id,
                              unfinished_pass_count, progress);
        }));
    unfinished_pass_count = progress == finished_id ? unfinished_pass_count + 1 : 0;
    CO_RETURN_IF_ERROR(
        co_await locking_runner.WaitForNextPass(unfinished_pass_count, kMaxAttemptCount));
  }
  co_return Status();
}

Task<Status> ApplyBuildResult(CatalogPointer& catalog, TransactionId builder_id,
                              bool is_successful) {
  const AccessContext access;
  const EvaluationContext evaluation;
  DdlEditor editor(*catalog, {access, evaluation});
  CO_RETURN_IF_ERROR(editor.FinishBuild(builder_id, is_successful));
  catalog = editor.GetCatalog();
  co_return Status();
}

Task<Status> EndBuild(Transaction& transaction, CatalogPointer& catalog, TransactionId builder_id,
                      bool is_successful) {
  // Otherwise RemoveAbandonedBuilds() may have removed the result. If it does so after this
  // snapshot, its change aborts this one.
  if (is_successful && transaction.GetSnapshot().IsVisible(builder_id)) {
    co_return MakeError(sql_state::kConnectionFailure,
                        "the online build was abandoned because its coordinator lost its session");
  }
  co_return co_await transaction.RunComputation(
      ApplyBuildResult(catalog, builder_id, is_successful));
}

Task<Status> FinishBuild(StepRunner runner, TransactionId builder_id, bool is_successful) {
  co_return co_await runner.Run(kMaxAttemptCount,
                                [&](Transaction& transaction, CatalogPointer& catalog) {
                                  return EndBuild(transaction, catalog, builder_id, is_successful);
                                });
}

// Excludes other DDL on the tables for the whole build, and returns their IDs.
Task<Status> LockBuildTables(const ast::Ddl& statement, const DdlContext& context,
                             Transaction& builder, std::set<ObjectId>& table_ids) {
  // The statement may repeat one whose session was just lost.
  if (!context.catalog->ListTablesWithBuilds().empty()) {
    CO_RETURN_IF_ERROR(co_await RemoveAbandonedBuilds(context.service, context.catalog));
    CO_RETURN_IF_ERROR(co_await context.refresh_snapshot());
  }
  CO_ASSIGN_OR_RETURN(
      const DdlEditor trial,
      co_await LockAffectedTables(statement, context, builder,
                                  GlobalLockMode::kShareUpdateExclusive, builder.GetId()));
  table_ids = trial.GetAffectedTableIds();
  co_return Status();
}

Task<Status> BeginBuilder(TransactionService& service, std::unique_ptr<Transaction>& builder) {
  CO_ASSIGN_OR_RETURN(builder, co_await service.Begin());
  co_return Status();
}

}  // namespace

bool CanRunOnline(const ast::Ddl& statement) {
  using enum ast::AlterTableAction::Kind;
  const auto* alter = std::get_if<ast::AlterTable>(&statement.node);
  if (alter == nullptr) return std::holds_alternative<ast::CreateIndex>(statement.node);
  const bool adds_key =
      AddsPrimaryKey(statement) || AddsConstraint(statement, ast::Constraint::Kind::kUnique);
  // A failed build could not undo USING INDEX, and a foreign key cannot reference an unfinished
  // key.
  const auto needs_one_transaction = [&](const ast::Constraint& constraint) {
    return !constraint.index_name.empty() ||
           (adds_key && constraint.referenced_table.name == alter->name.name);
  };
  return std::ranges::all_of(alter->actions, [&](const ast::AlterTableAction& action) {
    return action.kind == kSetNotNull ||
           (action.kind == kAddConstraint &&
            std::ranges::none_of(action.constraints, needs_one_transaction));
  });
}

// No writer that does not know the new definition commits after the first step. So each row is
// either in the snapshot of the second transaction, or was written by a transaction that enforces
// it.
Task<Status> RunOnline(const ast::Ddl& statement, const DdlContext& context, DdlResult& result) {
  // The locks belong to a transaction that is never committed. The session's own commit could
  // otherwise fail after the statement has taken effect.
  std::unique_ptr<Transaction> builder;
  CO_RETURN_IF_ERROR(co_await context.run_interruptibly(BeginBuilder(context.service, builder)));
  std::set<ObjectId> table_ids;
  CO_RETURN_IF_ERROR(
      co_await context.run_interruptibly(LockBuildTables(statement, context, *builder, table_ids)));
  StepRunner runner(context.service, context.catalog, context.run_interruptibly);
  if (AddsPrimaryKey(statement)) {
    // Storing the rows in key order is better, but only possible while nobody writes to the table.
    bool is_table_used = false;
    // Any other DDL aborts a rewrite, of which only a few fit in the duration of a session's
    // retries.
    for (int attempt_count = 0; !is_table_used;) {
      const Status status = co_await runner.Run(
          kMaxRewriteAttemptCount, [&](Transaction& transaction, CatalogPointer& catalog) {
            return ApplyOptimistically(statement, context, transaction, catalog, result,
                                       is_table_used);
          });
      if (!status.HasCode(sql_state::kSerializationFailure)) co_return status;
      attempt_count += kMaxRewriteAttemptCount;
      if (!is_table_used && attempt_count >= kMaxAttemptCount) co_return status;
    }
  }

  const TransactionId builder_id = builder->GetId();
  runner.lock_tables = [&](Transaction& transaction) {
    // The removal of a deadlocked build would redefine its tables, and so abort the survivor too.
    return LockTables(table_ids, GlobalLockMode::kAccessExclusive, transaction, context,
                      /*has_deadlock_priority=*/true);
  };
  Status status = co_await runner.Run(kMaxAttemptCount, [&](Transaction&, CatalogPointer& catalog) {
    return PublishBuild(statement, context, builder_id, catalog, result);
  });
  if (status.IsOk()) {
    // The whole validation is interruptible, so its steps need not be.
    StepRunner locking_runner(context.service, context.catalog);
    locking_runner.lock_tables = runner.lock_tables;
    status = co_await context.run_interruptibly(
        ValidateBuild(context, builder_id, std::move(locking_runner)));
  }
  if (status.HasCode(sql_state::kTransactionResolutionUnknown)) {
    // Whatever the outcome of that step, the statement has no effect.
    co_return MakeError(sql_state::kCannotConnectNow,
                        "the online build was abandoned because the manager did not answer");
  }
  if (status.IsOk()) status = co_await FinishBuild(runner, builder_id, true);
  if (!status.IsOk() && !status.HasCode(sql_state::kTransactionResolutionUnknown)) {
    // The client must not see the error while the definitions still refuse rows.
    Status removal = co_await FinishBuild({context.service, context.catalog}, builder_id, false);
    while (removal.HasCode(sql_state::kSerializationFailure)) {
      removal = co_await FinishBuild({context.service, context.catalog, context.run_interruptibly},
                                     builder_id, false);
    }
  }
  co_return status;
}

Task<Status> RemoveAbandonedBuilds(TransactionService& service, CatalogPointer cached_catalog) {
  std::set<TransactionId> builder_ids;
  for (const TableDefinition* table : cached_catalog->ListTablesWithBuilds()) {
    VisitMembers(*table, [&](const auto& member) { builder_ids.insert(member.builder_id); });
  }
  builder_ids.erase(kInvalidTransactionId);
  for (const TransactionId builder_id : builder_ids) {
    CO_ASSIGN_OR_RETURN(const TransactionOutcome outcome, co_await service.GetOutcome(builder_id));
    if (outcome == TransactionOutcome::kInProgress) continue;
    CO_RETURN_IF_ERROR(co_await FinishBuild({service, cached_catalog}, builder_id, false));
  }
  co_return Status();
}

}  // namespace snapshard::sql
