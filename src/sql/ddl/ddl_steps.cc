#include "sql/ddl/ddl_steps.h"

#include "common/planning_work.h"
#include "common/query_memory.h"
#include "sql/catalog/routine_calls.h"
#include "sql/catalog/sequence_state.h"
#include "sql/expression/evaluator.h"
#include "sql/planner/planner.h"

namespace snapshard::sql {
namespace {

// Above every ID that is ever assigned.
constexpr ObjectId kFirstProvisionalId = 0xf0000000;

const SequenceDefinition* FindAlteredSequence(const ast::Ddl& statement, const Catalog& catalog,
                                              const AccessContext& access) {
  const auto* alter = std::get_if<ast::AlterSequence>(&statement.node);
  if (alter == nullptr) return nullptr;
  const Result<Relation> relation = LookUpRelation(catalog, access, alter->name);
  return relation.IsOk() ? relation->sequence : nullptr;
}

Task<Status> RunEditor(DdlEditor& editor, const ast::Ddl& statement) {
  co_return editor.Apply(statement);
}

// The manager validates only a commit with a catalog change, so a statement without one must have
// the same result under the newest catalog.
Task<Status> CheckStatementHasNoEffect(const ast::Ddl& statement, const DdlContext& context,
                                       Transaction& transaction, TransactionId builder_id) {
  CO_RETURN_IF_ERROR(co_await transaction.TakeLatestSnapshot());
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog,
                      co_await GetNewestCatalog(context.service, transaction, context.catalog));
  if (catalog == context.catalog) co_return Status();
  const Result<DdlEditor> trial = co_await EditCatalog(statement, context, catalog, builder_id);
  if (trial.IsOk() && !trial->HasChange() && !trial->DependsOnBuild()) co_return Status();
  co_return MakeConcurrentSchemaChangeError();
}

Task<Status> PlanOffLoop(RowWork& work, std::shared_ptr<const ExecutablePlan>& plan) {
  auto job = [statement = std::move(work.statement), catalog = work.catalog]() mutable {
    PlanningScope scope(/*precharged_size=*/0);
    return PlanStatement(std::move(statement), *catalog);
  };
  CO_ASSIGN_OR_RETURN(plan, RunOffLoop(OffLoopWork::kFunctionCall, std::move(job)));
  co_return Status();
}

// A sort or a hash table must continue on disk before it exceeds its share of query_memory_mb.
size_t ChooseMemoryBudget() {
  int64_t budget_bytes = int64_t{64} << 20;
  while (ExceedsQueryMemoryShare(6 * budget_bytes)) budget_bytes /= 2;
  return budget_bytes;
}

Task<Status> ReadResult(Execution& execution, const RowWork& work, const DdlContext& context) {
  RowBatch batch;
  while (!execution.IsFinished()) {
    CO_RETURN_IF_ERROR(co_await execution.ReadBatch(batch));
    if (!batch.IsEmpty() && work.make_error) {
      co_return work.make_error(batch.GetRow(0), context.evaluation.settings);
    }
  }
  co_return Status();
}

Task<Status> CallTriggers(std::vector<ExpressionPtr> calls, const DdlContext& context) {
  for (const ExpressionPtr& call : calls)
    CO_RETURN_IF_ERROR((co_await EvaluateAsync(*call, {}, context.evaluation)).GetStatus());
  co_return Status();
}

}  // namespace

Task<Status> FireTriggers(std::vector<ExpressionPtr> calls, const DdlContext& context) {
  if (calls.empty()) co_return Status();
  co_return co_await context.transaction.RunComputation(CallTriggers(std::move(calls), context));
}

Status MarkChangesCompatible(const Catalog& old_catalog, CatalogPointer& catalog) {
  const CatalogChange old_change = old_catalog.GetUncommittedChange();
  CatalogChange marks;
  const CatalogChange change = catalog->GetUncommittedChange();
  for (const auto& [id, definition] : change.definitions) {
    if (!old_change.definitions.contains(id) || old_change.IsCompatible(id))
      marks.compatible_table_ids.push_back(id);
  }
  const auto marked_catalog = std::make_shared<Catalog>(*catalog);
  catalog = marked_catalog;
  return marked_catalog->Apply(marks);
}

Task<Status> DecodeCatalog(CatalogImage image, CatalogPointer& catalog) {
  CO_ASSIGN_OR_RETURN(catalog, Catalog::Decode(image, catalog.get()));
  co_return Status();
}

Task<Result<ObjectId>> ReserveObjectIds(TransactionService& service, uint32_t id_count) {
  CO_ASSIGN_OR_RETURN(const uint64_t counter,
                      co_await service.AdvanceCounter(kObjectIdCounter, id_count));
  if (kFirstUserObjectId + counter + id_count > kTemporarySchemaId) {
    co_return MakeError(sql_state::kProgramLimitExceeded, "the cluster has used all object IDs");
  }
  co_return static_cast<ObjectId>(kFirstUserObjectId + counter);
}

// The editor is synchronous, so a first run with provisional IDs counts the IDs to reserve.
Task<Result<DdlEditor>> EditCatalog(const ast::Ddl& statement, const DdlContext& context,
                                    CatalogPointer catalog, TransactionId builder_id,
                                    std::optional<DdlEditor> trial) {
  const uint32_t id_count = trial ? trial->GetUsedIdCount() : 0;
  const uint32_t temporary_id_count = trial ? trial->GetUsedTemporaryIdCount() : 0;
  if (trial && id_count + temporary_id_count == 0) co_return *std::move(trial);
  DdlEditor::Options options{context.access, context.evaluation,   kFirstProvisionalId,
                             builder_id,     context.session_user, context.administrator_name};
  options.parameter_types = context.parameter_types;
  options.variables = context.variables;
  options.transaction = &context.transaction;
  if (const SequenceDefinition* sequence =
          FindAlteredSequence(statement, *catalog, context.access)) {
    CO_ASSIGN_OR_RETURN(options.sequence_position,
                        co_await ReadSequencePosition(context.service, sequence->MakeOperation()));
  }
  if (id_count > 0) {
    CO_ASSIGN_OR_RETURN(options.first_id, co_await ReserveObjectIds(context.service, id_count));
  }
  if (temporary_id_count > 0) {
    CO_ASSIGN_OR_RETURN(options.first_temporary_id,
                        co_await context.reserve_temporary_ids(temporary_id_count));
  }
  DdlEditor editor(*catalog, options);
  CO_RETURN_IF_ERROR(co_await context.transaction.RunComputation(RunEditor(editor, statement)));
  // A default that reads the OID of a new object can make the count depend on the IDs.
  if (trial &&
      (editor.GetUsedIdCount() > id_count || editor.GetUsedTemporaryIdCount() > temporary_id_count))
    co_return co_await EditCatalog(statement, context, catalog, builder_id, std::move(editor));
  co_return editor;
}

Task<Status> LockTables(const std::set<ObjectId>& table_ids, GlobalLockMode mode,
                        Transaction& transaction, const DdlContext& context,
                        bool has_deadlock_priority, bool protects_all_reads) {
  GlobalLockRequest request{.mode = mode,
                            .client_id = context.client_id,
                            .protects_all_reads = protects_all_reads,
                            .has_deadlock_priority = has_deadlock_priority};
  for (const ObjectId id : table_ids) request.keys.push_back(GlobalLockKey::ForTable(id));
  transaction.SetLockTimeout(context.lock_timeout);
  const Status status = co_await transaction.AcquireTransactionLock(std::move(request));
  // The client has asked for no lock, so it gets the error on which it retries.
  co_return status.HasCode(sql_state::kDeadlockDetected) ? MakeConcurrentSchemaChangeError()
                                                         : status;
}

Task<Result<DdlEditor>> LockAffectedTables(const ast::Ddl& statement, const DdlContext& context,
                                           Transaction& transaction, GlobalLockMode mode,
                                           TransactionId builder_id) {
  std::map<GlobalLockMode, std::set<ObjectId>> locked_ids;
  while (true) {
    const CatalogPointer catalog = context.catalog;
    CO_ASSIGN_OR_RETURN(DdlEditor trial,
                        co_await EditCatalog(statement, context, catalog, builder_id));
    // A statement without a change excludes other DDL on its table, but no writer.
    const std::set<ObjectId>& table_ids =
        trial.HasChange() ? trial.GetAffectedTableIds() : trial.GetOpenedTableIds();
    const GlobalLockMode lock_mode =
        trial.HasChange() ? mode : GlobalLockMode::kShareUpdateExclusive;
    if (!std::ranges::includes(locked_ids[lock_mode], table_ids)) {
      CO_RETURN_IF_ERROR(co_await LockTables(table_ids, lock_mode, transaction, context));
      locked_ids[lock_mode].insert(table_ids.begin(), table_ids.end());
      if (context.refresh_snapshot) CO_RETURN_IF_ERROR(co_await context.refresh_snapshot());
    }
    if (context.catalog != catalog) continue;
    // The build has lost its lock, so it is about to be removed, or has ended since the snapshot.
    if (trial.DependsOnBuild()) co_return MakeConcurrentSchemaChangeError();
    if (!trial.HasChange() && !trial.HasTemporaryTarget()) {
      CO_RETURN_IF_ERROR(
          co_await CheckStatementHasNoEffect(statement, context, transaction, builder_id));
    }
    co_return trial;
  }
}

Task<Result<uint64_t>> RunRowWork(RowWork work, Transaction& transaction,
                                  const DdlContext& context) {
  transaction.SetLockTimeout(context.lock_timeout);
  if (!work.is_user_query) {
    CO_RETURN_IF_ERROR(co_await transaction.TakeLatestSnapshot());
    // Otherwise that snapshot may have rows of a later definition.
    for (const ObjectId id : work.scanned_table_ids) {
      if (!work.catalog->IsCommitted(id) ||
          !context.service.GetCachedCatalog()->HasChangedSince(id, work.catalog->GetVersion()))
        continue;
      co_return MakeConcurrentSchemaChangeError();
    }
  }
  std::shared_ptr<const ExecutablePlan> plan;
  if (work.is_user_query) {
    CO_RETURN_IF_ERROR(co_await transaction.RunComputation(PlanOffLoop(work, plan)));
    if (context.record_query) context.record_query(*work.catalog, GetTableAccesses(*plan));
  } else {
    CO_ASSIGN_OR_RETURN(plan, PlanStatement(std::move(work.statement), *work.catalog));
  }
  const auto execution = Execution::Start(
      std::move(plan), {.transaction = transaction,
                        .virtual_tables = context.virtual_tables,
                        .context = context.evaluation,
                        .memory_budget_bytes = ChooseMemoryBudget() / work.memory_budget_divisor,
                        .is_row_work = !work.is_user_query,
                        .is_part_of_ddl = true});
  Task<Status> task = ReadResult(*execution, work, context);
  if (!work.owner.empty()) {
    task = dynamic_cast<RoutineHost&>(*context.evaluation.host)
               .RunAsOwner(work.owner, /*is_restricted=*/true, std::move(task));
  }
  CO_RETURN_IF_ERROR(co_await task);
  co_return execution->GetAffectedRowCount();
}

Task<Status> ApplyStatement(const ast::Ddl& statement, const DdlContext& context, DdlEditor trial,
                            Transaction& transaction, CatalogPointer& catalog, DdlResult& result) {
  CO_ASSIGN_OR_RETURN(
      DdlEditor editor,
      co_await EditCatalog(statement, context, catalog, kInvalidTransactionId, std::move(trial)));
  result.notices = std::move(editor.GetNotices());
  catalog = editor.GetCatalog();
  for (RowWork& work : editor.GetRowWork()) {
    CO_ASSIGN_OR_RETURN(const uint64_t row_count,
                        co_await RunRowWork(std::move(work), transaction, context));
    if (std::holds_alternative<ast::CreateTableAs>(statement.node) ||
        std::holds_alternative<ast::CreateMaterializedView>(statement.node)) {
      result.command_tag = fmt::format("SELECT {}", row_count);
      result.row_count = row_count;
    }
  }
  co_return co_await FireTriggers(editor.GetTriggerCalls(/*is_before=*/false), context);
}

}  // namespace snapshard::sql
