#include "sql/ddl/ddl.h"

#include <algorithm>

#include "sql/ddl/ddl_editor.h"
#include "sql/planner/planner.h"

namespace snapshard::sql {
namespace {

// Above every ID that is ever assigned.
constexpr ObjectId kFirstProvisionalId = 0xf0000000;
// For each transaction of an online build, which other DDL or a failover can abort. With the
// backoff of Transaction::Retry(), that many attempts take about 20 s, as a session's retries do.
constexpr int kMaxAttemptCount = 400;
constexpr int kMaxRewriteAttemptCount = 3;

using CatalogPointer = std::shared_ptr<const Catalog>;

bool AddsConstraint(const ast::Ddl& statement, ast::Constraint::Kind kind) {
  const auto* alter = std::get_if<ast::AlterTable>(&statement.node);
  return alter != nullptr && std::ranges::any_of(alter->actions, [&](const auto& action) {
           return std::ranges::count(action.constraints, kind, &ast::Constraint::kind) > 0;
         });
}

bool AddsPrimaryKey(const ast::Ddl& statement) {
  return AddsConstraint(statement, ast::Constraint::Kind::kPrimaryKey);
}

// Whether the statement only adds indexes and constraints, none of which needs another to be built.
bool CanRunOnline(const ast::Ddl& statement) {
  using enum ast::AlterTableAction::Kind;
  const auto* alter = std::get_if<ast::AlterTable>(&statement.node);
  if (alter == nullptr) return std::holds_alternative<ast::CreateIndex>(statement.node);
  const bool adds_key =
      AddsPrimaryKey(statement) || AddsConstraint(statement, ast::Constraint::Kind::kUnique);
  const auto may_reference_new_key = [&](const ast::Constraint& constraint) {
    return adds_key && constraint.referenced_table.name == alter->name.name;
  };
  return std::ranges::all_of(alter->actions, [&](const ast::AlterTableAction& action) {
    return action.kind == kSetNotNull ||
           (action.kind == kAddConstraint &&
            std::ranges::none_of(action.constraints, may_reference_new_key));
  });
}

const SequenceDefinition* FindAlteredSequence(const ast::Ddl& statement, const Catalog& catalog,
                                              const AccessContext& access) {
  const auto* alter = std::get_if<ast::AlterSequence>(&statement.node);
  if (alter == nullptr) return nullptr;
  const Result<Relation> relation = LookUpRelation(catalog, access, alter->name);
  return relation.IsOk() ? relation->sequence : nullptr;
}

// The editor is synchronous, so a first run with provisional IDs counts the IDs to reserve.
Task<Result<DdlEditor>> EditCatalog(const ast::Ddl& statement, const DdlContext& context,
                                    CatalogPointer catalog, TransactionId builder_id) {
  DdlEditor::Options options{context.access, context.evaluation, kFirstProvisionalId, builder_id};
  if (const SequenceDefinition* sequence =
          FindAlteredSequence(statement, *catalog, context.access)) {
    CO_ASSIGN_OR_RETURN(options.sequence_counter,
                        co_await context.service.AdvanceCounter(sequence->counter_id, 0));
  }
  DdlEditor trial(*catalog, options);
  CO_RETURN_IF_ERROR(trial.Apply(statement));
  const uint32_t id_count = trial.GetUsedIdCount();
  if (id_count == 0) co_return trial;
  CO_ASSIGN_OR_RETURN(const uint64_t counter,
                      co_await context.service.AdvanceCounter(kObjectIdCounter, id_count));
  if (kFirstUserObjectId + counter + id_count > kFirstProvisionalId) {
    co_return MakeError(sql_state::kProgramLimitExceeded, "the cluster has used all object IDs");
  }
  options.first_id = static_cast<ObjectId>(kFirstUserObjectId + counter);
  DdlEditor editor(*catalog, options);
  CO_RETURN_IF_ERROR(editor.Apply(statement));
  CHECK_EQ(editor.GetUsedIdCount(), id_count);
  co_return editor;
}

// Returns the affected row count.
Task<Result<uint64_t>> RunRowWork(RowWork work, Transaction& transaction,
                                  const DdlContext& context) {
  CO_ASSIGN_OR_RETURN(auto plan, PlanStatement(std::move(work.statement), *work.catalog));
  const auto execution =
      Execution::Start(std::move(plan), {transaction, context.virtual_tables, context.evaluation});
  RowBatch batch;
  while (!execution->IsFinished()) {
    CO_RETURN_IF_ERROR(co_await execution->ReadBatch(batch));
    if (!batch.IsEmpty() && work.make_error) {
      co_return work.make_error(batch.GetRow(0), context.evaluation.settings);
    }
  }
  co_return execution->GetAffectedRowCount();
}

// Runs `body` in a transaction of its own with that transaction's catalog, and commits.
template <typename Body>
Task<Status> RunTransaction(TransactionService& service, const Catalog& previous_catalog,
                            Body body) {
  CO_ASSIGN_OR_RETURN(const auto transaction, co_await service.Begin());
  for (int attempt = 1;; ++attempt) {
    CO_ASSIGN_OR_RETURN(CatalogPointer catalog,
                        Catalog::Decode(*transaction->GetCatalog(), &previous_catalog));
    Status status = co_await body(*transaction, std::move(catalog));
    if (status.IsOk()) status = co_await transaction->Commit();
    if (status.IsOk() || attempt == kMaxAttemptCount || !transaction->CanRetry(status))
      co_return status;
    CO_RETURN_IF_ERROR(co_await transaction->Retry());
  }
}

void SetChange(Transaction& transaction, const Catalog& catalog) {
  if (catalog.HasUncommittedChange()) transaction.SetCatalogChange(catalog.GetUncommittedChange());
}

Task<Status> PublishBuild(const ast::Ddl& statement, const DdlContext& context,
                          Transaction& transaction, CatalogPointer catalog, DdlResult& result) {
  CO_ASSIGN_OR_RETURN(DdlEditor editor, co_await EditCatalog(statement, context, std::move(catalog),
                                                             context.transaction.GetId()));
  result.notices = std::move(editor.GetNotices());
  SetChange(transaction, *editor.GetCatalog());
  co_return Status();
}

// Makes one pass over the rows for the first member of the build whose ID is above `finished_id`.
// Sets `next_finished_id` to its ID unless it needs another pass, and to nothing if there is none.
Task<Status> RunBuildPass(const DdlContext& context, Transaction& transaction,
                          CatalogPointer catalog, ObjectId finished_id,
                          std::optional<ObjectId>& next_finished_id) {
  std::map<ObjectId, ObjectId> table_ids;  // By member ID.
  for (const TableDefinition* table : catalog->List<TableDefinition>()) {
    VisitMembers(*table, [&](const auto& member) {
      if (member.builder_id == context.transaction.GetId() &&
          member.state == BuildState::kBuilding && member.id > finished_id) {
        table_ids[member.id] = table->id;
      }
    });
  }
  next_finished_id.reset();
  if (table_ids.empty()) co_return Status();
  const auto [member_id, table_id] = *table_ids.begin();
  CO_ASSIGN_OR_RETURN(
      const uint64_t skipped_row_count,
      co_await RunRowWork(PlanValidation(catalog, table_id, member_id), transaction, context));
  next_finished_id = skipped_row_count == 0 ? member_id : finished_id;
  co_return Status();
}

// A pass commits its entries, and later passes skip only rows that still have none.
Task<Status> ValidateBuild(const DdlContext& context) {
  for (std::optional<ObjectId> progress = 0; progress;) {
    const ObjectId finished_id = *progress;
    CO_RETURN_IF_ERROR(co_await RunTransaction(
        context.service, *context.catalog, [&](Transaction& transaction, CatalogPointer current) {
          return RunBuildPass(context, transaction, std::move(current), finished_id, progress);
        }));
  }
  co_return Status();
}

Task<Status> EndBuild(Transaction& transaction, CatalogPointer catalog, TransactionId builder_id,
                      bool is_successful) {
  // Otherwise RemoveAbandonedBuilds() may have removed the result. If it does so after this
  // snapshot, its change aborts this one.
  if (is_successful && transaction.GetSnapshot().IsVisible(builder_id)) {
    co_return MakeError(sql_state::kConnectionFailure,
                        "the online build was abandoned because its coordinator lost its session");
  }
  const AccessContext access;
  const EvaluationContext evaluation;
  DdlEditor editor(*catalog, {access, evaluation});
  editor.FinishBuild(builder_id, is_successful);
  SetChange(transaction, *editor.GetCatalog());
  co_return Status();
}

Task<Status> FinishBuild(TransactionService& service, const Catalog& catalog,
                         TransactionId builder_id, bool is_successful) {
  return RunTransaction(service, catalog, [=](Transaction& transaction, CatalogPointer current) {
    return EndBuild(transaction, std::move(current), builder_id, is_successful);
  });
}

Task<Status> RunInTransaction(const ast::Ddl& statement, const DdlContext& context,
                              DdlResult& result) {
  CO_ASSIGN_OR_RETURN(DdlEditor editor, co_await EditCatalog(statement, context, context.catalog,
                                                             kInvalidTransactionId));
  result.notices = std::move(editor.GetNotices());
  context.catalog = editor.GetCatalog();
  for (RowWork& work : editor.GetRowWork()) {
    CO_ASSIGN_OR_RETURN(const uint64_t row_count,
                        co_await RunRowWork(std::move(work), context.transaction, context));
    if (std::holds_alternative<ast::CreateTableAs>(statement.node)) {
      result.command_tag = fmt::format("SELECT {}", row_count);
    }
  }
  co_return Status();
}

// Makes one attempt in a transaction of its own, so that the caller learns of a conflict.
Task<Status> RunSeparately(const ast::Ddl& statement, const DdlContext& context,
                           DdlResult& result) {
  CO_ASSIGN_OR_RETURN(const auto transaction, co_await context.service.Begin());
  CO_ASSIGN_OR_RETURN(CatalogPointer catalog,
                      Catalog::Decode(*transaction->GetCatalog(), context.catalog.get()));
  CO_ASSIGN_OR_RETURN(DdlEditor editor, co_await EditCatalog(statement, context, std::move(catalog),
                                                             kInvalidTransactionId));
  result.notices = std::move(editor.GetNotices());
  for (RowWork& work : editor.GetRowWork()) {
    CO_RETURN_IF_ERROR((co_await RunRowWork(std::move(work), *transaction, context)).GetStatus());
  }
  SetChange(*transaction, *editor.GetCatalog());
  co_return co_await transaction->Commit();
}

// The first commit aborts every writer that does not know the new definition. So each row is either
// in the snapshot of the second transaction, or was written by a transaction that enforces it.
Task<Status> RunOnline(const ast::Ddl& statement, const DdlContext& context, DdlResult& result) {
  const Catalog& catalog = *context.catalog;
  context.transaction.ExposeId();  // The definitions name it, so a retry must not replace it.
  // The statement may repeat one that was just canceled.
  CO_RETURN_IF_ERROR(co_await RemoveAbandonedBuilds(context.service, context.catalog));
  // Storing the rows in key order is better, but only possible while nobody writes to the table.
  for (int attempt = 0; attempt < kMaxRewriteAttemptCount && AddsPrimaryKey(statement); ++attempt) {
    const Status status = co_await RunSeparately(statement, context, result);
    if (!status.HasCode(sql_state::kSerializationFailure)) co_return status;
  }
  CO_RETURN_IF_ERROR(co_await RunTransaction(
      context.service, catalog, [&](Transaction& transaction, CatalogPointer current) {
        return PublishBuild(statement, context, transaction, std::move(current), result);
      }));
  const Status status = co_await ValidateBuild(context);
  // If this fails, RemoveAbandonedBuilds() removes the definitions.
  const Status finish_status =
      co_await FinishBuild(context.service, catalog, context.transaction.GetId(), status.IsOk());
  co_return status.IsOk() ? finish_status : status;
}

}  // namespace

Task<Result<DdlResult>> ExecuteDdl(const ast::Ddl& statement, DdlContext context) {
  const auto* index = std::get_if<ast::CreateIndex>(&statement.node);
  if (index != nullptr && index->is_concurrent && !context.is_only_statement) {
    co_return MakeError(sql_state::kActiveSqlTransaction,
                        "CREATE INDEX CONCURRENTLY cannot run inside a transaction block");
  }
  DdlResult result{.command_tag = statement.command_tag};

  const bool is_online = context.is_only_statement && CanRunOnline(statement);
  CO_RETURN_IF_ERROR(
      co_await (is_online ? RunOnline : RunInTransaction)(statement, context, result));
  co_return result;
}

Task<Status> RemoveAbandonedBuilds(TransactionService& service, CatalogPointer cached_catalog) {
  std::set<TransactionId> builder_ids;
  for (const TableDefinition* table : cached_catalog->List<TableDefinition>()) {
    VisitMembers(*table, [&](const auto& member) { builder_ids.insert(member.builder_id); });
  }
  builder_ids.erase(kInvalidTransactionId);
  for (const TransactionId builder_id : builder_ids) {
    CO_ASSIGN_OR_RETURN(const TransactionOutcome outcome, co_await service.GetOutcome(builder_id));
    if (outcome == TransactionOutcome::kInProgress) continue;
    CO_RETURN_IF_ERROR(co_await FinishBuild(service, *cached_catalog, builder_id, false));
  }
  co_return Status();
}

}  // namespace snapshard::sql
