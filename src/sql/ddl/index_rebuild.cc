#include "sql/ddl/index_rebuild.h"

#include "sql/ddl/index_backfill.h"

namespace snapshard::sql {
namespace {

// The caller repeats a rebuild that has failed.
constexpr int kMaxAttemptCount = 10;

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

}  // namespace

Task<Status> RebuildIndex(TransactionService& service, CatalogPointer catalog, ObjectId index_id) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Transaction> builder, co_await service.Begin());
  BackgroundBuildContext background(service, *builder, catalog);
  const DdlContext& context = background.Get();
  const std::set<ObjectId> table_ids = {catalog->FindRelation(index_id).table->id};
  CO_RETURN_IF_ERROR(
      co_await LockTables(table_ids, GlobalLockMode::kShareUpdateExclusive, *builder, context));

  StepRunner edit_runner(service, catalog);
  edit_runner.lock_tables = [&](Transaction& transaction) {
    return LockTables(table_ids, GlobalLockMode::kAccessExclusive, transaction, context);
  };
  CO_RETURN_IF_ERROR(
      co_await edit_runner.Run(kMaxAttemptCount, [&](Transaction&, CatalogPointer& current) {
        return LeaveState(context, current, index_id, BuildState::kStale);
      }));
  bool is_rebuilding = true;
  const auto check_catalog = [&](const Catalog& current) -> Status {
    is_rebuilding = HasState(current, index_id, BuildState::kRebuilding);
    if (is_rebuilding) return {};
    return MakeError(sql_state::kObjectNotInPrerequisiteState, "the index needs no rebuild");
  };
  const Status status = co_await BackfillIndex(
      context, {index_id, kMaxAttemptCount, check_catalog, edit_runner.lock_tables});
  if (!is_rebuilding) co_return Status();
  CO_RETURN_IF_ERROR(status);
  co_return co_await edit_runner.Run(kMaxAttemptCount, [&](Transaction&, CatalogPointer& current) {
    return LeaveState(context, current, index_id, BuildState::kRebuilding);
  });
}

}  // namespace snapshard::sql
