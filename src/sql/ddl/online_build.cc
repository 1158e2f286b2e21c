#include "sql/ddl/online_build.h"

#include <algorithm>

#include "common/cluster_version.h"
#include "common/logging.h"
#include "sql/ddl/index_backfill.h"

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

Error MakeLostBuildError() {
  return MakeError(sql_state::kConnectionFailure,
                   "the online build was abandoned because its coordinator lost its session");
}

// Validates the first member of the build whose ID is above `finished_id`, unless that is an index.
// Sets `next_id` to its ID, or to nothing if there is none.
Task<Status> ValidateNextMember(const DdlContext& context, TransactionId builder_id,
                                Transaction& transaction, CatalogPointer catalog,
                                ObjectId finished_id, std::optional<ObjectId>& next_id,
                                bool& is_index) {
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
  next_id.reset();
  if (table_ids.empty()) co_return Status();
  const auto [member_id, table_id] = *table_ids.begin();
  next_id = member_id;
  is_index = catalog->FindRelation(member_id).index != nullptr;
  if (is_index) co_return Status();
  for (RowWork& work : PlanValidation(catalog, table_id, member_id))
    CO_RETURN_IF_ERROR((co_await RunRowWork(std::move(work), transaction, context)).GetStatus());
  co_return Status();
}

Status CheckBuilder(const Catalog& catalog, ObjectId index_id, TransactionId builder_id) {
  const IndexDefinition* index = catalog.FindRelation(index_id).index;
  if (index != nullptr && index->builder_id == builder_id) return {};
  return MakeLostBuildError();
}

// Also passes the build from `old_builder_id` to `builder_id`.
Task<Status> ApplyProgress(CatalogPointer& catalog, ObjectId index_id, TransactionId old_builder_id,
                           TransactionId builder_id, BuildProgress progress) {
  CO_RETURN_IF_ERROR(CheckBuilder(*catalog, index_id, old_builder_id));
  const AccessContext access;
  const EvaluationContext evaluation;
  DdlEditor editor(*catalog, {access, evaluation});
  CO_RETURN_IF_ERROR(editor.SetBuildProgress(index_id, builder_id, progress));
  const CatalogPointer old_catalog = std::exchange(catalog, editor.GetCatalog());
  co_return MarkChangesCompatible(*old_catalog, catalog);
}

Task<Status> RecordProgress(const DdlContext& context, ObjectId index_id, TransactionId builder_id,
                            BuildProgress progress) {
  StepRunner runner(context.service, context.catalog);
  co_return co_await runner.Run(
      kMaxAttemptCount, [&](Transaction& transaction, CatalogPointer& catalog) {
        return transaction.RunComputation(
            ApplyProgress(catalog, index_id, builder_id, builder_id, progress));
      });
}

// Sets `progress` to that of the build, or to nothing if it no longer has `old_builder_id`.
Task<Status> AdoptBuild(CatalogPointer& catalog, ObjectId index_id, TransactionId old_builder_id,
                        TransactionId builder_id, std::optional<BuildProgress>& progress) {
  progress.reset();
  if (!CheckBuilder(*catalog, index_id, old_builder_id).IsOk()) co_return Status();
  progress = catalog->FindRelation(index_id).index->build_progress;
  progress->is_resumed = true;
  co_return co_await ApplyProgress(catalog, index_id, old_builder_id, builder_id, *progress);
}

// The state of a build whose definitions are committed.
struct PublishedBuild {
  TransactionId builder_id = kInvalidTransactionId;
  std::function<Task<Status>(Transaction&)> lock_tables;  // As in StepRunner.
  bool is_resumable = false;              // Its only member is an index without a constraint.
  std::optional<BuildProgress> progress;  // The last one that may have been recorded.
};

Task<Status> ValidateBuild(const DdlContext& context, PublishedBuild& build) {
  StepRunner runner(context.service, context.catalog);
  for (std::optional<ObjectId> member_id = 0; member_id;) {
    const ObjectId finished_id = *member_id;
    bool is_index = false;
    CO_RETURN_IF_ERROR(co_await runner.Run(
        kMaxAttemptCount, [&](Transaction& transaction, CatalogPointer& catalog) {
          return ValidateNextMember(context, build.builder_id, transaction, catalog, finished_id,
                                    member_id, is_index);
        }));
    if (!member_id || !is_index) continue;
    BackfillOptions options{
        *member_id, kMaxAttemptCount,
        [&](const Catalog& catalog) { return CheckBuilder(catalog, *member_id, build.builder_id); },
        build.lock_tables, build.progress};
    if (build.is_resumable) {
      options.record_progress = [&](BuildProgress progress) {
        build.progress = progress;
        return RecordProgress(context, *member_id, build.builder_id, std::move(progress));
      };
    }
    CO_RETURN_IF_ERROR(co_await BackfillIndex(context, std::move(options)));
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
  if (is_successful && transaction.GetSnapshot().IsVisible(builder_id))
    co_return MakeLostBuildError();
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

bool IsOutage(const Status& status) {
  return status.HasCode(sql_state::kTransactionResolutionUnknown) ||
         status.HasCode(sql_state::kCannotConnectNow) ||
         status.HasCode(sql_state::kConnectionFailure) ||
         status.HasCode(sql_state::kSerializationFailure);
}

Error MakeContinuingBuildError(const Status& cause) {
  Error error = MakeError(sql_state::kTransactionResolutionUnknown,
                          "the index build was interrupted, and may continue in the background");
  error.detail = cause.GetError().message;
  error.hint = "snapshard_index_builds shows its progress, and DROP INDEX stops it.";
  return error;
}

// Takes the second and the third step. `status` is the result of the first.
Task<Status> CompleteBuild(const DdlContext& context, PublishedBuild build, Status status) {
  // The whole validation is interruptible, so its steps need not be.
  if (status.IsOk()) status = co_await context.run_interruptibly(ValidateBuild(context, build));
  if (status.HasCode(sql_state::kTransactionResolutionUnknown) && !build.progress) {
    // Whatever the outcome of that step, the statement has no effect.
    co_return MakeError(sql_state::kCannotConnectNow,
                        "the online build was abandoned because the manager did not answer");
  }
  StepRunner runner(context.service, context.catalog, context.run_interruptibly);
  runner.lock_tables = build.lock_tables;
  if (status.IsOk()) status = co_await FinishBuild(runner, build.builder_id, true);
  if (build.progress && IsOutage(status)) co_return MakeContinuingBuildError(status);
  if (status.IsOk() || status.HasCode(sql_state::kTransactionResolutionUnknown)) co_return status;
  // The client must not see the error while the definitions still refuse rows.
  Status removal =
      co_await FinishBuild({context.service, context.catalog}, build.builder_id, false);
  while (removal.HasCode(sql_state::kSerializationFailure)) {
    removal = co_await FinishBuild({context.service, context.catalog, context.run_interruptibly},
                                   build.builder_id, false);
  }
  if (!build.progress) co_return status;
  // No coordinator has resumed the build if its builder has outlived the removal.
  const Result<TransactionOutcome> outcome = co_await context.service.GetOutcome(build.builder_id);
  const bool is_removed =
      removal.IsOk() && outcome.IsOk() && *outcome == TransactionOutcome::kInProgress;
  co_return is_removed ? status : MakeContinuingBuildError(status);
}

// The removal of a deadlocked build would redefine its tables, and so abort the survivor too.
Task<Status> LockOutWriters(const std::set<ObjectId>& table_ids, const DdlContext& context,
                            Transaction& transaction) {
  return LockTables(table_ids, GlobalLockMode::kAccessExclusive, transaction, context,
                    /*has_deadlock_priority=*/true);
}

// Returns whether this coordinator has taken the build over from `old_builder_id`, and completed
// it.
Task<Result<bool>> ResumeBuild(TransactionService& service, EventLoop& loop, CatalogPointer catalog,
                               ObjectId index_id, TransactionId old_builder_id) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Transaction> builder, co_await service.Begin());
  BackgroundBuildContext background(service, *builder, catalog);
  DdlContext& context = background.Get();
  context.loop = &loop;
  const TableDefinition& table = *catalog->FindRelation(index_id).table;
  std::set<ObjectId> table_ids = {table.id};
  if (table.parent_id != 0) table_ids.insert(table.parent_id);
  for (const TableDefinition& partition : table.partitions) table_ids.insert(partition.id);
  // The holder is usually another coordinator that has resumed the build.
  context.lock_timeout = std::chrono::seconds(1);
  const Status lock =
      co_await LockTables(table_ids, GlobalLockMode::kShareUpdateExclusive, *builder, context);
  if (!lock.IsOk()) co_return false;
  context.lock_timeout = {};
  PublishedBuild build{builder->GetId(),
                       std::bind_front(LockOutWriters, table_ids, std::cref(context)),
                       /*is_resumable=*/true};
  StepRunner runner(service, catalog);
  CO_RETURN_IF_ERROR(
      co_await runner.Run(kMaxAttemptCount, [&](Transaction& transaction, CatalogPointer& current) {
        return transaction.RunComputation(
            AdoptBuild(current, index_id, old_builder_id, build.builder_id, build.progress));
      }));
  if (!build.progress) co_return false;
  CO_RETURN_IF_ERROR(co_await CompleteBuild(context, std::move(build), Status()));
  co_return true;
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

  PublishedBuild build{
      builder->GetId(), std::bind_front(LockOutWriters, table_ids, std::cref(context)),
      std::holds_alternative<ast::CreateIndex>(statement.node) && GetActiveClusterVersion() >= 6};
  runner.lock_tables = build.lock_tables;
  Status status = co_await runner.Run(kMaxAttemptCount, [&](Transaction&, CatalogPointer& catalog) {
    return PublishBuild(statement, context, build.builder_id, catalog, result);
  });
  co_return co_await CompleteBuild(context, std::move(build), std::move(status));
}

bool DropsResumedBuild(const ast::Ddl& statement, const DdlContext& context) {
  const auto* drop = std::get_if<ast::Drop>(&statement.node);
  if (drop == nullptr || drop->kind != ast::ObjectKind::kIndex || drop->names.size() != 1)
    return false;
  const Result<Relation> relation =
      LookUpRelation(*context.catalog, context.access, drop->names[0]);
  return relation.IsOk() && relation->index != nullptr && relation->index->build_progress &&
         relation->index->build_progress->is_resumed;
}

Task<Status> DropResumedBuild(const ast::Ddl& statement, const DdlContext& context,
                              DdlResult& result) {
  StepRunner runner(context.service, context.catalog, context.run_interruptibly);
  co_return co_await runner.Run(kMaxAttemptCount, [&](Transaction&, CatalogPointer& catalog) {
    return PublishBuild(statement, context, kInvalidTransactionId, catalog, result);
  });
}

Task<> ResumeAbandonedBuilds(TransactionService& service, EventLoop& loop,
                             CatalogPointer cached_catalog) {
  for (const TableDefinition* table : cached_catalog->ListTablesWithBuilds()) {
    for (const IndexDefinition& index : table->indexes) {
      if (!index.build_progress || IsStandby(*service.GetCachedCatalog())) continue;
      const Result<TransactionOutcome> outcome = co_await service.GetOutcome(index.builder_id);
      if (!outcome.IsOk() || *outcome == TransactionOutcome::kInProgress) continue;
      const Result<bool> is_completed =
          co_await ResumeBuild(service, loop, cached_catalog, index.id, index.builder_id);
      if (!is_completed.IsOk()) {
        const Error& error = is_completed.GetStatus().GetError();
        LogWarning("could not complete a resumed index build: name={:?} error={:?}", index.name,
                   error.message);
      } else if (*is_completed) {
        LogInfo("completed a resumed index build: name={:?}", index.name);
      }
    }
  }
}

Task<Status> RemoveAbandonedBuilds(TransactionService& service, CatalogPointer cached_catalog) {
  std::set<TransactionId> builder_ids;
  for (const TableDefinition* table : cached_catalog->ListTablesWithBuilds()) {
    VisitMembers(*table, [&](const auto& member) { builder_ids.insert(member.builder_id); });
  }
  builder_ids.erase(kInvalidTransactionId);
  for (const TableDefinition* table : cached_catalog->ListTablesWithBuilds()) {
    for (const IndexDefinition& index : table->indexes) {
      if (index.build_progress) builder_ids.erase(index.builder_id);
    }
  }
  for (const TransactionId builder_id : builder_ids) {
    CO_ASSIGN_OR_RETURN(const TransactionOutcome outcome, co_await service.GetOutcome(builder_id));
    if (outcome == TransactionOutcome::kInProgress) continue;
    CO_RETURN_IF_ERROR(co_await FinishBuild({service, cached_catalog}, builder_id, false));
  }
  co_return Status();
}

}  // namespace snapshard::sql
