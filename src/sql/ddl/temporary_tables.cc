#include "sql/ddl/temporary_tables.h"

#include <algorithm>

#include "common/cluster_version.h"
#include "sql/catalog/grants.h"
#include "sql/catalog/stored_calls.h"
#include "sql/catalog/temporary_objects.h"
#include "sql/catalog/temporary_search_path.h"
#include "sql/ddl/ddl_editor.h"
#include "sql/types/enum_type.h"

namespace snapshard::sql {
namespace {

DdlEditor CreateInternalEditor(const Catalog& catalog,
                               ObjectId first_temporary_id = kFirstProvisionalTemporaryId) {
  static const AccessContext kAccess{.is_administrator = true};
  static const EvaluationContext kEvaluation;
  return {catalog,
          {.access = kAccess, .evaluation = kEvaluation, .first_temporary_id = first_temporary_id}};
}

Error MakeInvalidatedError(std::string_view reason) {
  return MakeError(sql_state::kDependentObjectsStillExist,
                   "DDL of another session has invalidated a temporary table: {}", reason);
}

Status CheckTable(const Catalog& catalog, const TableDefinition& table) {
  const bool is_temporary = IsTemporaryId(table.id);
  const std::string_view kind = is_temporary ? "temporary" : "permanent";
  if (is_temporary && table.IsMaterializedView())
    return MakeError(sql_state::kFeatureNotSupported,
                     "a temporary materialized view is not supported");
  if (table.parent_id != 0 && IsTemporaryId(table.parent_id) != is_temporary) {
    return MakeError(sql_state::kWrongObjectType,
                     R"(the parent of {0} partition "{1}" must be {0})", kind, table.name);
  }
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    if (IsTemporaryId(key.referenced_table_id) != is_temporary) {
      return MakeError(sql_state::kInvalidTableDefinition,
                       "constraints on {0} tables may reference only {0} tables", kind);
    }
    const TableDefinition& referenced = *catalog.Find<TableDefinition>(key.referenced_table_id);
    const bool loses_rows =
        referenced.is_emptied_on_commit ||
        std::ranges::any_of(referenced.partitions, &TableDefinition::is_emptied_on_commit);
    if (loses_rows && !table.is_emptied_on_commit && !table.is_dropped_on_commit)
      return MakeError(sql_state::kFeatureNotSupported,
                       "unsupported ON COMMIT and foreign key combination");
  }
  // Otherwise its rows would outlive it, or be dropped with the session.
  const auto has_other_kind = [&](StorageId id) { return IsTemporaryId(id) != is_temporary; };
  if (has_other_kind(table.storage_id) ||
      std::ranges::any_of(table.indexes, has_other_kind, &IndexDefinition::storage_id))
    return MakeError(sql_state::kInternalError, R"(the storage of table "{}" is not {})",
                     table.name, kind);
  return {};
}

}  // namespace

bool DdlEditor::IsInTemporarySchema(const ast::QualifiedName& name) const {
  return name.schema.empty() ? IsTemporarySchemaFirst(*catalog_, options_.access)
                             : IsTemporarySchemaName(name.schema);
}

Status DdlEditor::PrepareTemporarySchema() {
  if (GetActiveClusterVersion() < 6)
    return MakeError(sql_state::kFeatureNotSupported,
                     "a temporary table is not supported below cluster version 6");
  RETURN_IF_ERROR(CheckDatabasePrivilege(*catalog_, options_.access, kTemporaryPrivilege));
  if (!catalog_->HasTemporaryObjects()) Store(kTemporarySchemaId, GetTemporarySchema());
  return {};
}

Status DdlEditor::SetCommitAction(TableDefinition& table, ast::CommitAction action) {
  if (action != ast::CommitAction::kNone && !IsTemporaryId(table.id))
    return MakeError(sql_state::kInvalidTableDefinition,
                     "ON COMMIT can only be used on temporary tables");
  table.is_emptied_on_commit = action == ast::CommitAction::kDeleteRows;
  table.is_dropped_on_commit = action == ast::CommitAction::kDrop;
  return {};
}

Status DdlEditor::CheckTemporaryObjects(const Catalog& old_catalog) const {
  if (!catalog_->HasTemporaryObjects()) return {};
  const auto* schema = catalog_->Find<SchemaDefinition>(kTemporarySchemaId);
  if (schema == nullptr || Encode(*schema) != Encode(GetTemporarySchema()))
    return MakeError(sql_state::kFeatureNotSupported,
                     "changing the temporary schema is not supported");
  for (const ObjectId id : catalog_->ListChangesSince(old_catalog)) {
    if (catalog_->Retain(id) == nullptr) continue;
    const Relation relation = catalog_->FindRelation(id);
    if (relation.Exists() &&
        IsTemporaryId(id) != IsTemporaryId(relation.GetOwnedObject().schema_id))
      return MakeError(sql_state::kFeatureNotSupported,
                       "cannot move objects into or out of temporary schemas");
    if (relation.table != nullptr) RETURN_IF_ERROR(CheckTable(*catalog_, *relation.table));
    const auto* publication = catalog_->Find<PublicationDefinition>(id);
    if (publication != nullptr && std::ranges::any_of(publication->member_ids, IsTemporaryId))
      return MakeError(sql_state::kInvalidParameterValue,
                       "cannot add a temporary object to a publication");
    if (!IsTemporaryId(id) && std::ranges::any_of(catalog_->GetReferencedIds(id), IsTemporaryId)) {
      return MakeError(sql_state::kFeatureNotSupported,
                       "a view, a routine or a permanent table that depends on a temporary object "
                       "is not supported");
    }
  }
  return {};
}

Status DdlEditor::ApplyCommitActions(std::span<const ObjectId> dropped_ids,
                                     std::span<const ObjectId> emptied_ids) {
  for (const ObjectId id : emptied_ids) {
    target_id_ = id;
    TableDefinition table = CopyTable(id);
    ReplaceStorage(table);
    StoreTable(std::move(table));
  }
  UpdatePartitionCopies();
  drop_targets_.insert(dropped_ids.begin(), dropped_ids.end());
  for (const ObjectId id : dropped_ids) RemoveObject(id);
  return FinishChange();
}

Status DdlEditor::UpdateTemporaryUses(ObjectId id, const Catalog& old_catalog) {
  if (const auto* routine = catalog_->Find<RoutineDefinition>(id)) {
    if (routine->IsTrigger()) UpdateTriggers(*routine);
    for (const TableDefinition* table : catalog_->ListDependents<TableDefinition>(id)) {
      if (!IsTemporaryId(table->id)) continue;
      RETURN_IF_ERROR(
          CheckStoredResults(*old_catalog.Find<RoutineDefinition>(id), *routine, *table));
      if (auto updated = UpdateStoredCalls(*catalog_, CopyTable(table->id)))
        StoreTable(*std::move(updated));
    }
  } else if (const auto* type = catalog_->Find<UserTypeDefinition>(id);
             type != nullptr && type->is_domain) {
    RETURN_IF_ERROR(UpdateDomainUses(id));
  } else if (type != nullptr && !type->IsComposite()) {
    const EnumType& labels = *type->type.enum_type;
    // A row has the text of its label.
    for (const EnumLabel& old : old_catalog.Find<UserTypeDefinition>(id)->type.enum_type->labels) {
      if (std::ranges::find(labels.labels, old.rank, &EnumLabel::rank)->text != old.text)
        return MakeError(sql_state::kDependentObjectsStillExist, "a label of type {} was renamed",
                         type->name);
    }
    StoreEnum(*type, labels, /*changes_label_text=*/false);
  }
  return FinishChange();
}

Result<std::shared_ptr<const Catalog>> CarryOverTemporaryObjects(const Catalog& catalog,
                                                                 const Catalog& newer) {
  if (LacksTemporaryOwner(catalog, newer))
    return MakeInvalidatedError("its owner was dropped or renamed");
  std::set<ObjectId> changed_ids;
  for (const ObjectId temporary_id : catalog.ListTemporaryIds()) {
    for (const ObjectId id : catalog.GetReferencedIds(temporary_id)) {
      if (IsTemporaryId(id) || catalog.Retain(id) == newer.Retain(id)) continue;
      if (newer.Retain(id) == nullptr)
        return MakeInvalidatedError(
            fmt::format("it depends on the dropped object with OID {}", id));
      changed_ids.insert(id);
    }
  }
  std::shared_ptr<const Catalog> result = newer.AddTemporaryObjects(catalog);
  if (const auto change = RemoveDroppedGrantees(catalog, newer); !change.definitions.empty()) {
    Catalog revoked = *result;
    RETURN_IF_ERROR(revoked.Apply(change));
    result = newer.AddTemporaryObjects(revoked);
  }
  if (changed_ids.empty()) return result;
  DdlEditor editor = CreateInternalEditor(*result);
  for (const ObjectId id : changed_ids) {
    if (const Status status = editor.UpdateTemporaryUses(id, catalog); !status.IsOk())
      return MakeInvalidatedError(status.GetError().message);
  }
  return newer.AddTemporaryObjects(*editor.GetCatalog());
}

Task<Result<std::shared_ptr<const Catalog>>> RunCommitActions(
    std::shared_ptr<const Catalog> catalog, const Transaction& transaction,
    TemporaryIdSource reserve_ids) {
  std::vector<ObjectId> dropped_ids;
  std::vector<ObjectId> emptied_ids;
  for (const ObjectId id : catalog->ListTemporaryIds()) {
    const auto* table = catalog->Find<TableDefinition>(id);
    if (table == nullptr) continue;
    if (table->is_dropped_on_commit) dropped_ids.push_back(id);
    if (table->is_emptied_on_commit && !table->IsPartitioned() &&
        (transaction.HasWrittenTable(id) || transaction.HasWrittenTable(table->parent_id)))
      emptied_ids.push_back(id);
  }
  if (dropped_ids.empty() && emptied_ids.empty()) co_return catalog;
  DdlEditor trial = CreateInternalEditor(*catalog);
  CO_RETURN_IF_ERROR(trial.ApplyCommitActions(dropped_ids, emptied_ids));
  if (trial.GetUsedTemporaryIdCount() == 0) co_return trial.GetCatalog();
  CO_ASSIGN_OR_RETURN(const ObjectId first_id,
                      co_await reserve_ids(trial.GetUsedTemporaryIdCount()));
  DdlEditor editor = CreateInternalEditor(*catalog, first_id);
  CO_RETURN_IF_ERROR(editor.ApplyCommitActions(dropped_ids, emptied_ids));
  co_return editor.GetCatalog();
}

}  // namespace snapshard::sql
