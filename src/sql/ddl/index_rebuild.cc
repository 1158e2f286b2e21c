#include "sql/ddl/index_rebuild.h"

#include "sql/ddl/step_runner.h"

namespace snapshard::sql {
namespace {

// The caller repeats a rebuild that has failed.
constexpr int kMaxAttemptCount = 10;

class NoVirtualTables final : public VirtualTableSource {
 public:
  Task<Result<std::vector<Row>>> ReadVirtualTable(std::string_view name) override {
    Panic(fmt::format("an index build reads system table {}", name));
  }
};

// DDL may have dropped the index or replaced its storage, which makes it valid.
bool HasState(const Catalog& catalog, ObjectId index_id, BuildState state) {
  const IndexDefinition* index = catalog.FindRelation(index_id).index;
  return index != nullptr && index->state == state;
}

Task<Status> LeaveState(const DdlContext& context, CatalogPointer& catalog, ObjectId index_id,
                        BuildState state) {
  if (!HasState(*catalog, index_id, state)) co_return Status();
  DdlEditor::Options options{context.access, context.evaluation};
  CO_ASSIGN_OR_RETURN(options.first_id, co_await ReserveObjectIds(context.service, 1));
  DdlEditor editor(*catalog, options);
  CO_RETURN_IF_ERROR(editor.AdvanceRebuild(index_id));
  catalog = editor.GetCatalog();
  co_return Status();
}

Task<Status> RunRebuildPass(const DdlContext& context, Transaction& transaction,
                            CatalogPointer catalog, ObjectId index_id, int earlier_pass_count,
                            uint64_t& skipped_row_count) {
  skipped_row_count = 0;
  if (!HasState(*catalog, index_id, BuildState::kRebuilding)) co_return Status();
  const ObjectId table_id = catalog->FindRelation(index_id).table->id;
  for (RowWork& work : PlanValidation(catalog, table_id, index_id, earlier_pass_count)) {
    CO_ASSIGN_OR_RETURN(skipped_row_count,
                        co_await RunRowWork(std::move(work), transaction, context));
  }
  co_return Status();
}

}  // namespace

Task<Status> RebuildIndex(TransactionService& service, CatalogPointer catalog, ObjectId index_id) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Transaction> builder, co_await service.Begin());
  const AccessContext access;
  const EvaluationContext evaluation;
  NoVirtualTables virtual_tables;
  const DdlContext context{service, *builder, catalog, access, virtual_tables, evaluation};
  const std::set<ObjectId> table_ids = {catalog->FindRelation(index_id).table->id};
  CO_RETURN_IF_ERROR(
      co_await LockTables(table_ids, GlobalLockMode::kShareUpdateExclusive, *builder, context));

  StepRunner pass_runner(service, catalog);
  StepRunner edit_runner(service, catalog);
  edit_runner.lock_tables = [&](Transaction& transaction) {
    return LockTables(table_ids, GlobalLockMode::kAccessExclusive, transaction, context);
  };
  CO_RETURN_IF_ERROR(
      co_await edit_runner.Run(kMaxAttemptCount, [&](Transaction&, CatalogPointer& current) {
        return LeaveState(context, current, index_id, BuildState::kStale);
      }));
  int pass_count = 0;
  for (uint64_t skipped_row_count = 1; skipped_row_count > 0; ++pass_count) {
    CO_RETURN_IF_ERROR(co_await edit_runner.WaitForNextPass(pass_count, kMaxAttemptCount));
    CO_RETURN_IF_ERROR(co_await pass_runner.Run(kMaxAttemptCount, [&](Transaction& transaction,
                                                                      CatalogPointer& current) {
      return RunRebuildPass(context, transaction, current, index_id, pass_count, skipped_row_count);
    }));
  }
  co_return co_await edit_runner.Run(kMaxAttemptCount, [&](Transaction&, CatalogPointer& current) {
    return LeaveState(context, current, index_id, BuildState::kRebuilding);
  });
}

}  // namespace snapshard::sql
