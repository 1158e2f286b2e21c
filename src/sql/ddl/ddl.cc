#include "sql/ddl/ddl.h"

#include "sql/catalog/change_conflicts.h"
#include "sql/ddl/ddl_steps.h"
#include "sql/ddl/online_build.h"
#include "txn/standby_marker.h"

namespace snapshard::sql {
namespace {

// The check needs every group, and the table's writers wait meanwhile.
constexpr std::chrono::seconds kEmptinessCheckTimeout{2};

bool OnlyValidatesConstraints(const ast::Ddl& statement) {
  const auto* alter = std::get_if<ast::AlterTable>(&statement.node);
  return alter != nullptr && std::ranges::all_of(alter->actions, [](const auto& action) {
           return action.kind == ast::AlterTableAction::Kind::kValidateConstraint;
         });
}

bool RequiresOwnTransaction(const ast::Ddl& statement, bool is_strict) {
  if (const auto* index = std::get_if<ast::CreateIndex>(&statement.node))
    return index->is_concurrent;
  const auto* drop = std::get_if<ast::Drop>(&statement.node);
  const auto* alter = std::get_if<ast::AlterTable>(&statement.node);
  return is_strict &&
         ((drop != nullptr && drop->is_concurrent) ||
          (alter != nullptr &&
           std::ranges::any_of(alter->actions, &ast::AlterTableAction::is_concurrent)));
}

Task<Status> CheckTableIsEmpty(ObjectId table_id, const DdlContext& context) {
  const Result<uint64_t> result = co_await RunRowWork(PlanEmptinessCheck(context.catalog, table_id),
                                                      context.transaction, context);
  co_return result.GetStatus();
}

// Each job of pg_restore truncates a new table without indexes of its own, and loads it in that
// transaction. With a catalog change, those transactions would abort each other. `trial` has the
// lock of its table, and of a partition's parent.
Task<Result<bool>> IsRedundantTruncate(const ast::Ddl& statement, const DdlContext& context,
                                       const DdlEditor& trial) {
  const auto* truncate = std::get_if<ast::Truncate>(&statement.node);
  if (truncate == nullptr || truncate->is_restart_identity || context.is_only_statement ||
      context.catalog->HasUncommittedChange() || truncate->tables.size() != 1) {
    co_return false;
  }
  CO_ASSIGN_OR_RETURN(const Relation relation,
                      ResolveRelation(*context.catalog, context.access, truncate->tables[0]));
  const ObjectId table_id = relation.GetId();
  if (IsTemporaryId(table_id)) co_return false;
  TableAccessSet reads;
  reads.Add({table_id, TableAccess::kRead});
  const auto table = context.catalog->GetTable(table_id);
  const auto is_other_table = [&](ObjectId id) { return id != table_id && id != table->parent_id; };
  if (std::ranges::any_of(trial.GetAffectedTableIds(), is_other_table) ||
      std::ranges::count(table->indexes, 0, &IndexDefinition::parent_id) > 0 ||
      !table->foreign_keys.empty() || !table->triggers.empty() || table->published_actions != 0 ||
      !context.transaction.CanAccessTables(reads)) {
    co_return false;
  }
  const Status check = co_await context.run_with_timeout(
      CheckTableIsEmpty(table_id, context), kEmptinessCheckTimeout,
      MakeError(sql_state::kCardinalityViolation, "the table may have rows"));
  if (check.HasCode(sql_state::kCardinalityViolation)) co_return false;
  CO_RETURN_IF_ERROR(check);
  // The manager will not validate the statement, so it must denote that table in the newest
  // catalog.
  CO_ASSIGN_OR_RETURN(
      const CatalogPointer catalog,
      co_await GetNewestCatalog(context.service, context.transaction, context.catalog));
  const Result<DdlEditor> editor =
      co_await EditCatalog(statement, context, catalog, kInvalidTransactionId);
  co_return editor.IsOk() && editor->GetAffectedTableIds() == trial.GetAffectedTableIds();
}

Task<Status> RunInTransaction(const ast::Ddl& statement, const DdlContext& context,
                              DdlResult& result) {
  using enum GlobalLockMode;
  // Writers already enforce a constraint that is being validated, so they may continue.
  const GlobalLockMode mode =
      OnlyValidatesConstraints(statement) ? kShareUpdateExclusive : kAccessExclusive;
  CO_ASSIGN_OR_RETURN(DdlEditor trial,
                      co_await LockAffectedTables(statement, context, context.transaction, mode,
                                                  kInvalidTransactionId));
  CO_ASSIGN_OR_RETURN(const bool is_redundant,
                      co_await IsRedundantTruncate(statement, context, trial));
  const std::set<ObjectId> table_ids = trial.GetAffectedTableIds();
  if (is_redundant) {
    // No new definition shows this holder to the next one, so it needs the lock of LOCK TABLE.
    co_return co_await LockTables(table_ids, mode, context.transaction, context,
                                  /*has_deadlock_priority=*/false, /*protects_all_reads=*/true);
  }
  CO_RETURN_IF_ERROR(co_await FireTriggers(trial.GetTriggerCalls(/*is_before=*/true), context));
  const CatalogPointer old_catalog = context.catalog;
  CO_RETURN_IF_ERROR(co_await ApplyStatement(statement, context, std::move(trial),
                                             context.transaction, context.catalog, result));
  if (OnlyValidatesConstraints(statement))
    co_return MarkChangesCompatible(*old_catalog, context.catalog);
  // The commit follows at once, and would otherwise abort the running writers.
  co_return context.is_only_statement
      ? co_await LockTables(table_ids, kAccessExclusive, context.transaction, context)
      : Status();
}

// The transactions of an online build have no temporary objects, so it also returns false if the
// statement fails with them.
Task<bool> HasPermanentTarget(const ast::Ddl& statement, const DdlContext& context) {
  if (!context.catalog->HasTemporaryObjects()) co_return true;
  const Result<DdlEditor> trial =
      co_await EditCatalog(statement, context, context.catalog, kInvalidTransactionId);
  co_return trial.IsOk() && !trial->HasTemporaryTarget();
}

}  // namespace

Task<Result<CatalogPointer>> GetNewestCatalog(const TransactionService& service,
                                              Transaction& transaction, CatalogPointer catalog) {
  const CatalogImage& image = *service.GetCachedCatalog();
  if (image.version == catalog->GetVersion()) co_return catalog;
  CatalogPointer newest = catalog;
  CO_RETURN_IF_ERROR(co_await transaction.RunComputation(DecodeCatalog(image, newest)));
  co_return RebaseChange(*catalog, std::move(newest));
}

Task<Result<DdlResult>> ExecuteDdl(const ast::Ddl& statement, DdlContext context) {
  if (context.catalog->IsCommitted(kStandbyMarkerId))
    co_return MakeError(sql_state::kReadOnlySqlTransaction, "cannot execute DDL on a standby");
  if (!context.is_only_statement && RequiresOwnTransaction(statement, context.access.is_strict)) {
    co_return MakeError(sql_state::kActiveSqlTransaction,
                        "{} with CONCURRENTLY cannot run inside a transaction block",
                        statement.command_tag);
  }
  DdlResult result{.command_tag = statement.command_tag};
  if (context.is_only_statement && CanRunOnline(statement) &&
      co_await HasPermanentTarget(statement, context)) {
    CO_RETURN_IF_ERROR(co_await RunOnline(statement, context, result));
  } else if (context.is_only_statement && DropsResumedBuild(statement, context)) {
    CO_RETURN_IF_ERROR(co_await DropResumedBuild(statement, context, result));
  } else {
    CO_RETURN_IF_ERROR(
        co_await context.run_interruptibly(RunInTransaction(statement, context, result)));
  }
  co_return result;
}

}  // namespace snapshard::sql
