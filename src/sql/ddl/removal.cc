// DROP, and the dependencies between objects.

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/binder/stored_views.h"
#include "sql/catalog/format.h"
#include "sql/catalog/triggers.h"
#include "sql/catalog/user_types.h"
#include "sql/ddl/ddl_editor.h"

namespace snapshard::sql {
namespace {

// Refuses an index or a sequence that exists only as a part of another object.
Status CheckIndependent(const Catalog& catalog, const Relation& relation) {
  std::string owner;
  if (relation.index != nullptr && relation.index->constraint != IndexConstraint::kNone) {
    owner = fmt::format("constraint {} on table {}", relation.index->name, relation.table->name);
  } else if (relation.sequence != nullptr && IsIdentitySequence(catalog, *relation.sequence)) {
    const auto table = catalog.GetTable(relation.sequence->owning_table_id);
    const ColumnDefinition& column = table->columns[relation.sequence->owning_column];
    owner = fmt::format("column {} of table {}", column.name, table->name);
  }
  if (owner.empty()) return {};
  return Error{.code = sql_state::kDependentObjectsStillExist,
               .message = fmt::format("cannot drop {} {} because {} requires it",
                                      relation.GetKindName(), relation.GetName(), owner),
               .hint = fmt::format("You can drop {} instead.", owner)};
}

}  // namespace

// Returns 0 if the object is missing and the statement has IF EXISTS.
Result<ObjectId> DdlEditor::ResolveDropTarget(const ast::Drop& statement,
                                              const ast::QualifiedName& name) {
  const bool is_schema = statement.kind == ast::ObjectKind::kSchema;
  if (is_schema || !name.schema.empty()) {
    auto schema = ResolveSchema(is_schema ? name.name : name.schema);
    if (is_schema && name.name == kTemporarySchemaAlias)  // The alias only qualifies other names.
      schema = MakeError(sql_state::kInvalidSchemaName, R"(schema "{}" does not exist)", name.name);
    if (!schema.IsOk()) {
      RETURN_IF_ERROR(SkipOrFail(statement.has_if_exists, schema.GetStatus().GetError()));
      return 0;
    }
    if (is_schema) {
      RETURN_IF_ERROR(CheckOwner(**schema, "schema"));
      return (*schema)->id;
    }
  }
  if (ast::IsTypeKind(statement.kind)) {
    const Result<UserTypeDefinition> type = OpenType(name, statement.kind);
    if (type.IsOk()) return type->id;
    const Status& status = type.GetStatus();
    RETURN_IF_ERROR(SkipOrFail(
        statement.has_if_exists && status.HasCode(sql_state::kUndefinedObject), status.GetError()));
    return 0;
  }
  const Result<Relation> relation = OpenRelation(name, statement.kind);
  if (relation.GetStatus().HasCode(sql_state::kUndefinedTable)) {
    const bool is_index = statement.kind == ast::ObjectKind::kIndex;
    RETURN_IF_ERROR(SkipOrFail(
        statement.has_if_exists,
        MakeError(is_index ? sql_state::kUndefinedObject : sql_state::kUndefinedTable,
                  "{} \"{}\" does not exist", ast::GetKindName(statement.kind), name.name)));
    return 0;
  }
  RETURN_IF_ERROR(relation.GetStatus());
  RETURN_IF_ERROR(CheckIndependent(*catalog_, *relation));
  return relation->GetId();
}

Status DdlEditor::Apply(const ast::Drop& statement) {
  is_drop_statement_ = true;
  std::string description = "desired object(s)";
  for (const ast::QualifiedName& name : statement.names) {
    ASSIGN_OR_RETURN(const ObjectId id, ResolveDropTarget(statement, name));
    if (id != 0) drop_targets_.insert(id);
  }
  if (statement.names.size() == 1) {
    description =
        fmt::format("{} {}", ast::GetKindName(statement.kind), statement.names[0].ToString());
  }
  for (const ObjectId id : std::set(drop_targets_)) RemoveObject(id);
  return CheckDependents(description, statement.is_cascade);
}

Status DdlEditor::CheckDependents(const std::string& description, bool is_cascade) {
  const std::vector<std::string> dependents = std::exchange(dependents_, {});
  if (dependents.empty()) return {};
  if (!is_cascade) {
    return Error{.code = sql_state::kDependentObjectsStillExist,
                 .message = fmt::format("cannot drop {} because other objects depend on {}",
                                        description, description.ends_with("(s)") ? "them" : "it"),
                 .detail = fmt::format("Dependent objects: {}.", fmt::join(dependents, ", ")),
                 .hint = "Use DROP ... CASCADE to drop the dependent objects too."};
  }
  const std::string list =
      fmt::format("drop cascades to {}", fmt::join(dependents, "\ndrop cascades to "));
  if (dependents.size() == 1) {
    AddNotice(sql_state::kSuccessfulCompletion, list);
  } else {
    AddNotice(sql_state::kSuccessfulCompletion,
              fmt::format("drop cascades to {} other objects", dependents.size()));
    notices_.back().detail = list;
  }
  return {};
}

void DdlEditor::RemoveObject(ObjectId id) {
  if (catalog_->Find<UserTypeDefinition>(id) != nullptr) return RemoveType(id);
  if (catalog_->Find<SchemaDefinition>(id) != nullptr) {
    std::vector<ObjectId> contents = ListDependentViews(id);
    const auto add_contents = [&](const auto& objects) {
      for (const OwnedObject* object : objects) {
        if (object->schema_id == id) contents.push_back(object->id);
      }
    };
    add_contents(catalog_->List<TableDefinition>());
    add_contents(catalog_->List<ViewDefinition>());
    add_contents(catalog_->List<SequenceDefinition>());
    add_contents(catalog_->List<UserTypeDefinition>());
    add_contents(catalog_->List<RoutineDefinition>());
    for (const ObjectId content_id : contents) RemoveDependent(content_id);
    if (id == kPublicSchemaId) return Store(id, std::monostate());
    return ApplyChange({.definitions = {{id, std::nullopt}}});
  }
  const Relation relation = catalog_->FindRelation(id);
  if (!relation.Exists()) return;  // It was a dependent of an earlier object.
  if (relation.index != nullptr) return RemoveIndex(id);
  if (relation.table != nullptr) {
    // Detaching it first would validate the foreign keys that reference the parent.
    const auto* parent = catalog_->Find<TableDefinition>(relation.table->parent_id);
    if (parent != nullptr && IsDropTarget(*parent)) return RemoveDependent(parent->id);
    RemoveTable(id);
  }
  if (relation.sequence != nullptr) RemoveSequence(id);
  ApplyChange({.definitions = {{id, std::nullopt}}});
  for (const ObjectId view_id : ListDependentViews(id)) RemoveDependent(view_id);
  RemoveDependentRoutines(id);
}

void DdlEditor::RemoveDependent(ObjectId id) {
  if (catalog_->Find<RoutineDefinition>(id) != nullptr) return RemoveRoutine(id);
  if (const auto* type = catalog_->Find<UserTypeDefinition>(id)) {
    if (!drop_targets_.contains(id))
      dependents_.push_back("type " + FormatUserTypeName(*catalog_, options_.access, *type));
    return RemoveType(id);
  }
  const Relation relation = catalog_->FindRelation(id);
  if (!relation.Exists()) return;
  if (!drop_targets_.contains(id)) {
    dependents_.push_back(fmt::format("{} {}", relation.GetKindName(),
                                      FormatRelationName(*catalog_, options_.access, relation)));
  }
  RemoveObject(id);
}

// Removes everything but the definition itself.
void DdlEditor::RemoveTable(ObjectId id) {
  drop_targets_.insert(id);
  if (const auto parent = catalog_->GetTable(catalog_->GetTable(id)->parent_id)) {
    std::set<ObjectId> ids;
    for (const TableDefinition& partition : parent->partitions) {
      if (IsDropTarget(*catalog_->GetTable(partition.id))) ids.insert(partition.id);
    }
    // A key that references the parent depends on each partition.
    RemoveForeignKeysIf(parent->id, [](const ForeignKeyDefinition&) { return true; });
    DetachPartitions(parent->id, ids);
  }
  for (const auto original = catalog_->GetTable(id);
       const IndexDefinition& index : original->indexes) {
    for (const ObjectId view_id : ListDependentViews(index.id)) RemoveDependent(view_id);
  }
  RemoveForeignKeysIf(id, [](const ForeignKeyDefinition&) { return true; });
  std::vector<ObjectId> partition_ids;
  for (const auto parent = catalog_->GetTable(id);
       const TableDefinition& partition : parent->partitions) {
    // Detaching each one would take quadratic time.
    TableDefinition detached = CopyTable(partition.id);
    detached.parent_id = 0;
    StoreUnchanged(detached.id, detached);
    partition_ids.push_back(detached.id);
  }
  if (!partition_ids.empty()) {
    TableDefinition parent = CopyTable(id);
    parent.partitions.clear();
    StoreUnchanged(id, parent);
    for (const ObjectId partition_id : partition_ids) RemoveObject(partition_id);
  }
  RemoveOwnedSequences(id, std::nullopt);
  TableDefinition table = CopyTable(id);
  ApplyChange({.consumed_table_ids = {id}});
  DropStorage(table);
  if (table.foreign_keys.empty()) return;
  table.foreign_keys.clear();
  StoreTable(std::move(table));
}

// Removes everything but the definition itself.
void DdlEditor::RemoveSequence(ObjectId id) {
  ApplyChange(
      {.definitions = {{catalog_->Find<SequenceDefinition>(id)->counter_id, std::nullopt}}});
  RemoveDefaultsThatUse(id, ListNamedRelations);
}

void DdlEditor::RemoveDefaultsThatUse(
    ObjectId id, std::vector<ObjectId> (*list_used_ids)(const ExpressionPtr&)) {
  for (const TableDefinition* listed : catalog_->ListDependents<TableDefinition>(id)) {
    if (drop_targets_.contains(listed->id)) continue;
    TableDefinition table = CopyTable(listed->id);
    for (ColumnDefinition& column : table.columns) {
      if (std::ranges::count(list_used_ids(column.default_value), id) == 0) continue;
      dependents_.push_back(
          fmt::format("default value for column {} of table {}", column.name, table.name));
      column.default_value = nullptr;
    }
    StoreTable(std::move(table));
  }
}

void DdlEditor::RemoveIndex(ObjectId id) {
  for (const ObjectId view_id : ListDependentViews(id)) RemoveDependent(view_id);
  const ObjectId table_id = catalog_->FindRelation(id).table->id;
  for (const ObjectId partition_id : ListPartitionIds(table_id)) {
    const IndexDefinition* copy = catalog_->Find<TableDefinition>(partition_id)->FindIndex(id);
    if (copy == nullptr) continue;
    for (const ObjectId view_id : ListDependentViews(copy->id)) RemoveDependent(view_id);
  }
  RemoveForeignKeysIf(table_id, [&](const auto& key) { return key.referenced_index_id == id; });
  TableDefinition table = CopyTable(table_id);
  const IndexDefinition index = *table.FindIndex(id);
  std::erase_if(table.indexes, [&](const IndexDefinition& other) { return other.id == id; });
  if (index.is_clustered) return RewriteTable(std::move(table));
  ApplyChange({.dropped_storage_ids = {index.storage_id}});
  StoreTable(std::move(table));
}

void DdlEditor::RemoveForeignKeysIf(
    ObjectId referenced_table_id, absl::FunctionRef<bool(const ForeignKeyDefinition&)> predicate) {
  const auto parent = catalog_->GetTable(referenced_table_id);
  for (const ForeignKeyDefinition& key : parent->incoming_foreign_keys) {
    if (!predicate(key)) continue;
    TableDefinition child = CopyTable(key.table_id);
    if (!drop_targets_.contains(child.id)) {
      dependents_.push_back(fmt::format("constraint {} on table {}", key.name, child.name));
    }
    std::erase_if(child.foreign_keys, [&](const auto& other) { return other.id == key.id; });
    StoreTable(std::move(child));
  }
}

void DdlEditor::RemoveOwnedSequences(ObjectId table_id, std::optional<ColumnPosition> position) {
  for (const ObjectId id : ListOwnedSequences(table_id, position)) RemoveObject(id);
}

std::vector<ObjectId> DdlEditor::ListOwnedSequences(ObjectId table_id,
                                                    std::optional<ColumnPosition> position) const {
  std::vector<ObjectId> ids;
  for (const SequenceDefinition* sequence :
       catalog_->ListDependents<SequenceDefinition>(table_id)) {
    if (!position || sequence->owning_column == position) ids.push_back(sequence->id);
  }
  return ids;
}

std::vector<ObjectId> DdlEditor::ListDependentViews(ObjectId relation_id,
                                                    std::optional<ColumnPosition> position) const {
  const auto is_use = [&](const QueryDependency& dependency) {
    return dependency.object_id == relation_id &&
           (!position || dependency.used_columns.contains(*position));
  };
  std::vector<ObjectId> ids;
  for (const ViewDefinition* view : catalog_->ListDependents<ViewDefinition>(relation_id)) {
    if (std::ranges::any_of(view->query.dependencies, is_use)) ids.push_back(view->id);
  }
  for (const TableDefinition* table : catalog_->ListDependents<TableDefinition>(relation_id)) {
    if (std::ranges::any_of(table->query.dependencies, is_use)) ids.push_back(table->id);
  }
  return ids;
}

Status DdlEditor::DropColumn(ObjectId table_id, ColumnPosition position, bool is_cascade) {
  const auto table = catalog_->GetTable(table_id);
  RemoveColumn(table_id, position);
  return CheckDependents(
      fmt::format("column {} of table {}", table->columns[position].name, table->name), is_cascade);
}

void DdlEditor::RemoveColumnDependents(ObjectId table_id, ColumnPosition position) {
  RemovePoliciesIf(table_id,
                   [&](const auto& expression) { return UsesColumn(expression, position); });
  RemoveTriggersIf(table_id, [&](const auto& trigger) { return UsesColumn(trigger, position); });
  for (const ObjectId view_id : ListDependentViews(table_id, position)) RemoveDependent(view_id);
  const auto original = catalog_->GetTable(table_id);
  for (const IndexDefinition& index : original->indexes) {
    if (!IsIndexedColumn(index, position)) continue;
    for (const ObjectId view_id : ListDependentViews(index.id)) RemoveDependent(view_id);
  }
  TableDefinition table = CopyTable(table_id);
  const auto is_removed = [&](const ForeignKeyDefinition& key) {
    return table.OwnsKey(key) && std::ranges::count(key.columns, position) > 0;
  };
  if (std::erase_if(table.foreign_keys, is_removed) > 0) StoreTable(std::move(table));
}

void DdlEditor::RemoveColumn(ObjectId table_id, ColumnPosition position) {
  const std::vector<ObjectId> partition_ids = ListPartitionIds(table_id);
  RemoveColumnDependents(table_id, position);
  for (const ObjectId id : partition_ids) RemoveColumnDependents(id, position);
  const auto original = catalog_->GetTable(table_id);
  for (ColumnPosition other = 0; other < original->columns.size(); ++other) {
    if (!UsesColumn(original->columns[other].default_value, position)) continue;
    dependents_.push_back(
        fmt::format("column {} of table {}", original->columns[other].name, original->name));
    RemoveColumn(table_id, other);
  }
  const auto is_removed = [&](const IndexDefinition& index) {
    return IsIndexedColumn(index, position);
  };
  RemoveForeignKeysIf(table_id, [&](const ForeignKeyDefinition& key) {
    return is_removed(*original->FindIndex(key.referenced_index_id));
  });

  TableDefinition table = CopyTable(table_id);
  bool needs_rewrite = table.distribution_column == position;
  std::vector<StorageId> storage_ids;
  for (const IndexDefinition& index : table.indexes) {
    if (!is_removed(index)) continue;
    needs_rewrite |= index.is_clustered;
    storage_ids.push_back(index.storage_id);
  }
  std::erase_if(table.indexes, is_removed);
  std::erase_if(table.checks,
                [&](const auto& check) { return UsesColumn(check.condition, position); });
  table.columns[position] = {.name = fmt::format("........pg.dropped.{}........", position + 1),
                             .type = table.columns[position].type,
                             .is_dropped = true};
  if (needs_rewrite) {
    RewriteTable(std::move(table));
  } else {
    ApplyChange({.dropped_storage_ids = std::move(storage_ids)});
    StoreTable(std::move(table));
  }
  RemoveOwnedSequences(table_id, position);
  for (const ObjectId id : partition_ids) RemoveOwnedSequences(id, position);
}

Status DdlEditor::DropConstraint(ObjectId table_id, const ast::AlterTableAction& action) {
  TableDefinition table = CopyTable(table_id);
  const auto is_named = [&](const auto& member) { return member.name == action.name; };
  if (!HasConstraint(table, action.name)) {
    return SkipOrFail(action.is_conditional, MakeMissingConstraintError(table, action.name));
  }
  if (std::ranges::any_of(table.checks, [&](const auto& check) {
        return is_named(check) && check.not_null_column;
      })) {
    return MakeError(sql_state::kObjectInUse, "constraint \"{}\" is being validated", action.name);
  }
  if (std::erase_if(table.checks, is_named) + std::erase_if(table.foreign_keys, is_named) > 0) {
    StoreTable(std::move(table));
    return {};
  }
  const auto index = std::ranges::find_if(table.indexes, is_named);
  RemoveIndex(index->id);
  if (index->constraint == IndexConstraint::kPrimaryKey) {
    std::vector<ObjectId> view_ids = ListDependentViews(table_id);
    for (const ObjectId id : ListPartitionIds(table_id))
      std::ranges::copy(ListDependentViews(id), std::back_inserter(view_ids));
    for (const ObjectId view_id : view_ids) {
      const Relation view = catalog_->FindRelation(view_id);
      if (view.Exists() && HasUngroupedColumn(view.IsTable() ? view.table->MakeView() : *view.view,
                                              GetBindContext()))
        RemoveDependent(view_id);
    }
  }
  return CheckDependents(fmt::format("constraint {} on table {}", action.name, table.name),
                         action.is_cascade);
}

}  // namespace snapshard::sql
