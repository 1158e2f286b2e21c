#include "sql/ddl/ddl_steps.h"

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

}  // namespace

// The editor is synchronous, so a first run with provisional IDs counts the IDs to reserve.
Task<Result<DdlEditor>> EditCatalog(const ast::Ddl& statement, const DdlContext& context,
                                    CatalogPointer catalog, TransactionId builder_id) {
  DdlEditor::Options options{context.access, context.evaluation, kFirstProvisionalId, builder_id};
  if (const SequenceDefinition* sequence =
          FindAlteredSequence(statement, *catalog, context.access)) {
    CO_ASSIGN_OR_RETURN(options.sequence_counter,
                        co_await context.service.AdvanceCounter(sequence->GetCounter(), 0));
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

Task<Result<uint64_t>> RunRowWork(RowWork work, Transaction& transaction,
                                  const DdlContext& context) {
  CO_ASSIGN_OR_RETURN(auto plan, PlanStatement(std::move(work.statement), *work.catalog));
  const auto execution =
      Execution::Start(std::move(plan), {.transaction = transaction,
                                         .virtual_tables = context.virtual_tables,
                                         .context = context.evaluation,
                                         .is_row_work = !work.is_user_query});
  RowBatch batch;
  while (!execution->IsFinished()) {
    CO_RETURN_IF_ERROR(co_await execution->ReadBatch(batch));
    if (!batch.IsEmpty() && work.make_error) {
      co_return work.make_error(batch.GetRow(0), context.evaluation.settings);
    }
  }
  co_return execution->GetAffectedRowCount();
}

Task<Status> ApplyStatement(const ast::Ddl& statement, const DdlContext& context,
                            Transaction& transaction, CatalogPointer& catalog, DdlResult& result) {
  CO_ASSIGN_OR_RETURN(DdlEditor editor,
                      co_await EditCatalog(statement, context, catalog, kInvalidTransactionId));
  result.notices = std::move(editor.GetNotices());
  catalog = editor.GetCatalog();
  for (RowWork& work : editor.GetRowWork()) {
    CO_ASSIGN_OR_RETURN(const uint64_t row_count,
                        co_await RunRowWork(std::move(work), transaction, context));
    if (std::holds_alternative<ast::CreateTableAs>(statement.node)) {
      result.command_tag = fmt::format("SELECT {}", row_count);
    }
  }
  co_return Status();
}

}  // namespace snapshard::sql
