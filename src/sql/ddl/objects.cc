// Schemas, and the names and comments of all objects.

#include <algorithm>

#include "sql/catalog/grants.h"
#include "sql/ddl/ddl_editor.h"
#include "sql/ddl/parent_only.h"
#include "sql/functions/missing_names.h"

namespace snapshard::sql {
namespace {

using ast::ObjectKind;

// The kind that the relation of `object` must have. ALTER TABLE accepts any.
std::optional<ObjectKind> GetRequiredKind(const ast::ObjectName& object) {
  if (object.kind == ObjectKind::kConstraint) return ObjectKind::kTable;
  if (object.kind == ObjectKind::kTable || object.kind == ObjectKind::kColumn) return std::nullopt;
  return object.kind;
}

IndexDefinition& GetIndex(TableDefinition& table, ObjectId id) {
  return *std::ranges::find(table.indexes, id, &IndexDefinition::id);
}

}  // namespace

Status DdlEditor::CheckNewSchemaName(const std::string& name) const {
  if (name.starts_with("pg_")) {
    return Error{.code = sql_state::kReservedName,
                 .message = fmt::format("unacceptable schema name \"{}\"", name),
                 .detail = "The prefix \"pg_\" is reserved for system schemas."};
  }
  if (catalog_->FindSchema(name) == nullptr) return {};
  return MakeError(sql_state::kDuplicateSchema, "schema \"{}\" already exists", name);
}

Status DdlEditor::Apply(const ast::CreateSchema& statement) {
  RETURN_IF_ERROR(CheckDatabasePrivilege(*catalog_, options_.access, kCreatePrivilege));
  ASSIGN_OR_RETURN(const std::string owner, ResolveOwner(statement.owner));
  const std::string& name = statement.name.empty() ? owner : statement.name;
  if (const Status status = CheckNewSchemaName(name); !status.IsOk()) {
    return SkipOrFail(statement.has_if_not_exists && status.HasCode(sql_state::kDuplicateSchema),
                      status.GetError());
  }
  SchemaDefinition schema{{.id = AllocateId(), .name = name, .owner = owner}};
  ApplyDefaultPrivileges(*catalog_, 'n', schema);
  Store(schema.id, schema);
  return {};
}

Status DdlEditor::Apply(const ast::SetSchemaOwner& statement) {
  ASSIGN_OR_RETURN(const SchemaDefinition* old_schema, ResolveSchema(statement.name));
  SchemaDefinition schema = *old_schema;
  RETURN_IF_ERROR(CheckOwner(schema, "schema"));
  RETURN_IF_ERROR(ChangeOwner(schema, statement.owner));
  if (schema.owner == old_schema->owner) return {};
  RETURN_IF_ERROR(CheckDatabasePrivilege(*catalog_, options_.access, kCreatePrivilege));
  Store(schema.id, schema);
  return {};
}

Status DdlEditor::Apply(const ast::Rename& statement) {
  const ast::ObjectName& object = statement.object;
  if (ast::IsTypeKind(object.kind)) return RenameType(object, "", statement.new_name);
  if (object.kind == ObjectKind::kSchema) {
    ASSIGN_OR_RETURN(const SchemaDefinition* schema, ResolveSchema(object.relation.name));
    RETURN_IF_ERROR(CheckOwner(*schema, "schema"));
    // The new name could be in another role's search path.
    RETURN_IF_ERROR(CheckDatabasePrivilege(*catalog_, options_.access, kCreatePrivilege));
    RETURN_IF_ERROR(CheckNewSchemaName(statement.new_name));
    SchemaDefinition renamed = *schema;
    renamed.name = statement.new_name;
    Store(renamed.id, renamed);
    // Their qualified names change, so they count as redefined, as in ALTER TABLE ... RENAME.
    for (const auto* table : catalog_->List<TableDefinition>()) {
      if (table->schema_id == renamed.id) Store(table->id, *table);
    }
    return {};
  }
  ASSIGN_OR_RETURN(const Relation relation,
                   OpenRelation(object.relation, GetRequiredKind(object), statement.has_if_exists));
  if (!relation.Exists()) return {};
  if (object.relation.has_only && relation.IsTable() && options_.access.is_strict)
    RETURN_IF_ERROR(CheckParentOnlyRename(*relation.table, object));
  if (object.kind == ObjectKind::kColumn) return RenameColumn(relation, statement);
  if (object.kind == ObjectKind::kConstraint) return RenameConstraint(*relation.table, statement);
  OwnedObject header = relation.GetOwnedObject();
  RETURN_IF_ERROR(CheckPrivilege(*catalog_, options_.access,
                                 *catalog_->Find<SchemaDefinition>(header.schema_id),
                                 kCreatePrivilege, "schema"));
  RETURN_IF_ERROR(CheckRelationNameIsFree(header.schema_id, statement.new_name));
  if (relation.IsTable() || relation.view != nullptr)
    RETURN_IF_ERROR(CheckTypeNameIsFree(header.schema_id, statement.new_name));
  if (relation.index == nullptr) {
    header.name = statement.new_name;
    StoreObject(relation, header);
    return {};
  }
  TableDefinition table = *relation.table;
  if (relation.index->constraint != IndexConstraint::kNone) {
    RETURN_IF_ERROR(CheckConstraintNameIsFree(table, statement.new_name));
  }
  GetIndex(table, relation.GetId()).name = statement.new_name;
  StoreTable(std::move(table));
  return {};
}

Status DdlEditor::RenameColumn(const Relation& relation, const ast::Rename& statement) {
  const auto rename = [&](auto definition) -> Status {
    const auto find_column = [&](const std::string& name) {
      return std::ranges::find_if(definition.columns,
                                  [&](const auto& other) { return other.name == name; });
    };
    const auto column = find_column(statement.object.member);
    if (column == definition.columns.end() ||
        (relation.IsTable() && !relation.table->FindColumn(column->name))) {
      return MakeError(sql_state::kUndefinedColumn, "column \"{}\" does not exist",
                       statement.object.member);
    }
    if (find_column(statement.new_name) != definition.columns.end()) {
      return MakeError(sql_state::kDuplicateColumn,
                       "column \"{}\" of relation \"{}\" already exists", statement.new_name,
                       definition.name);
    }
    column->name = statement.new_name;
    Store(definition.id, definition);
    return {};
  };
  if (relation.IsTable()) {
    RETURN_IF_ERROR(CheckNotSystemColumn(statement.new_name));
    return rename(*relation.table);
  }
  if (relation.view != nullptr) return rename(*relation.view);
  return MakeError(sql_state::kWrongObjectType, "cannot rename columns of relation \"{}\"",
                   relation.GetName());
}

Status DdlEditor::RenameConstraint(TableDefinition table, const ast::Rename& statement) {
  const std::string& name = statement.object.member;
  if (!HasConstraint(table, name)) return MakeMissingConstraintError(table, name);
  if (std::ranges::count(table.indexes, name, &IndexDefinition::name) > 0) {
    RETURN_IF_ERROR(CheckRelationNameIsFree(table.schema_id, statement.new_name));
  }
  RETURN_IF_ERROR(CheckConstraintNameIsFree(table, statement.new_name));
  VisitConstraints(table, [&](auto& member) {
    if (member.name == name) member.name = statement.new_name;
  });
  StoreTable(std::move(table));
  return {};
}

Status DdlEditor::Apply(const ast::SetSchema& statement) {
  if (ast::IsTypeKind(statement.object.kind))
    return RenameType(statement.object, statement.schema, "");
  const ast::QualifiedName& name = statement.object.relation;
  ASSIGN_OR_RETURN(const Relation relation,
                   OpenRelation(name, GetRequiredKind(statement.object), statement.has_if_exists));
  if (!relation.Exists()) return {};
  if (relation.index != nullptr) {
    return MakeError(sql_state::kWrongObjectType, "cannot change schema of index \"{}\"",
                     name.name);
  }
  if (relation.sequence != nullptr && relation.sequence->owning_table_id != 0) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "cannot move an owned sequence into another schema");
  }
  ASSIGN_OR_RETURN(const SchemaDefinition* schema,
                   ResolveCreationSchema({statement.schema, name.name}));
  if (schema->id == relation.GetOwnedObject().schema_id) return {};
  for (size_t index = 0; relation.table != nullptr && index < relation.table->indexes.size();
       ++index) {
    RETURN_IF_ERROR(CheckRelationNameIsFree(schema->id, relation.table->indexes[index].name));
  }
  std::vector<ObjectId> ids = ListOwnedSequences(relation.GetId());
  ids.push_back(relation.GetId());
  for (const ObjectId id : ids) {
    const Relation moved = catalog_->FindRelation(id);
    OwnedObject header = moved.GetOwnedObject();
    RETURN_IF_ERROR(CheckRelationNameIsFree(schema->id, header.name));
    if (moved.sequence == nullptr) RETURN_IF_ERROR(CheckTypeNameIsFree(schema->id, header.name));
    header.schema_id = schema->id;
    StoreObject(moved, header);
  }
  return {};
}

Status DdlEditor::Apply(const ast::Comment& statement) {
  const ast::ObjectName& object = statement.object;
  if (object.kind == ObjectKind::kSchema) {
    ASSIGN_OR_RETURN(const SchemaDefinition* schema, ResolveSchema(object.relation.name));
    RETURN_IF_ERROR(CheckOwner(*schema, "schema"));
    SchemaDefinition commented = *schema;
    commented.comment = statement.text;
    Store(commented.id, commented);
    return {};
  }
  if (ast::IsTypeKind(object.kind)) {
    ASSIGN_OR_RETURN(UserTypeDefinition type, OpenType(object.relation, object.kind));
    type.comment = statement.text;
    Store(type.id, type);
    return {};
  }
  const bool is_member =
      object.kind == ObjectKind::kColumn || object.kind == ObjectKind::kConstraint;
  ObjectKind kind = is_member ? ObjectKind::kTable : object.kind;
  if (object.kind == ObjectKind::kColumn) {
    ASSIGN_OR_RETURN(const Relation owner, OpenRelation(object.relation, std::nullopt));
    if (owner.view != nullptr)
      return SetViewColumnComment(*owner.view, object.member, statement.text);
    if (owner.IsMaterializedView()) kind = ObjectKind::kMaterializedView;
  }
  ASSIGN_OR_RETURN(const Relation relation, OpenRelation(object.relation, kind));
  if (!is_member && relation.index == nullptr) {
    OwnedObject header = relation.GetOwnedObject();
    header.comment = statement.text;
    StoreObject(relation, header);
    return {};
  }
  TableDefinition table = *relation.table;
  if (relation.index != nullptr) {
    GetIndex(table, relation.GetId()).comment = statement.text;
  } else if (object.kind == ObjectKind::kColumn) {
    ASSIGN_OR_RETURN(const ColumnPosition position, ResolveColumn(table, object.member));
    table.columns[position].comment = statement.text;
  } else {
    if (!HasConstraint(table, object.member))
      return MakeMissingConstraintError(table, object.member);
    VisitConstraints(table, [&](auto& member) {
      if (member.name == object.member) GetConstraintComment(member) = statement.text;
    });
  }
  StoreTable(std::move(table));
  return {};
}

}  // namespace snapshard::sql
