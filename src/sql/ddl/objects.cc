// Schemas, views, and the names and comments of all objects.

#include <algorithm>

#include "sql/ddl/ddl_editor.h"
#include "sql/ddl/restorable_definition.h"
#include "sql/functions/missing_names.h"

namespace snapshard::sql {
namespace {

using ast::ObjectKind;

Status CheckViewReplacement(const ViewDefinition& view, const std::vector<NamedColumn>& columns) {
  if (columns.size() < view.columns.size()) {
    return MakeError(sql_state::kInvalidTableDefinition, "cannot drop columns from view");
  }
  for (size_t index = 0; index < view.columns.size(); ++index) {
    const NamedColumn& column = view.columns[index];
    if (column.name != columns[index].name) {
      return MakeError(sql_state::kInvalidTableDefinition,
                       "cannot change name of view column \"{}\" to \"{}\"", column.name,
                       columns[index].name);
    }
    if (column.type != columns[index].type) {
      return MakeError(sql_state::kInvalidTableDefinition,
                       "cannot change data type of view column \"{}\" from {} to {}", column.name,
                       column.type.ToString(), columns[index].type.ToString());
    }
  }
  return {};
}

bool HasOtherCollation(const ViewDefinition& view, const std::vector<NamedColumn>& columns) {
  return !std::ranges::equal(view.columns, std::span(columns).first(view.columns.size()), {},
                             &NamedColumn::collation, &NamedColumn::collation);
}

// Returns new definitions for the views whose stored collations came from a replaced view.
std::vector<ViewDefinition> UpdateViewCollations(const Catalog& catalog) {
  const AccessContext access{.is_administrator = true};
  const auto is_view = [&](const ViewReference& reference) {
    return catalog.FindRelation(reference.relation_id).view != nullptr;
  };
  std::vector<ViewDefinition> updated_views;
  for (const auto* view : catalog.List<ViewDefinition>()) {
    if (view->is_legacy || std::ranges::none_of(view->references, is_view)) continue;
    std::vector<NamedColumn> columns = ListCollatedColumns(*view, {catalog, access});
    if (HasOtherCollation(*view, columns))
      updated_views.emplace_back(*view).columns = std::move(columns);
  }
  return updated_views;
}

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
  RETURN_IF_ERROR(CheckSuperuser("create schema"));
  ASSIGN_OR_RETURN(const std::string owner, ResolveOwner(statement.owner));
  const std::string& name = statement.name.empty() ? owner : statement.name;
  if (const Status status = CheckNewSchemaName(name); !status.IsOk()) {
    return SkipOrFail(statement.has_if_not_exists && status.HasCode(sql_state::kDuplicateSchema),
                      status.GetError());
  }
  const ObjectId id = AllocateId();
  Store(id, SchemaDefinition{{.id = id, .name = name, .owner = owner}});
  return {};
}

Status DdlEditor::Apply(const ast::SetSchemaOwner& statement) {
  ASSIGN_OR_RETURN(const SchemaDefinition* old_schema, ResolveSchema(statement.name));
  SchemaDefinition schema = *old_schema;
  RETURN_IF_ERROR(CheckOwner(schema, "schema"));
  RETURN_IF_ERROR(ChangeOwner(schema, statement.owner));
  if (schema.owner == old_schema->owner) return {};
  RETURN_IF_ERROR(CheckSuperuser("change the owner of a schema"));
  Store(schema.id, schema);
  return {};
}

Status DdlEditor::Apply(const ast::CreateView& statement) {
  ASSIGN_OR_RETURN(BoundView bound, BindView(statement, GetBindContext()));
  if (statement.column_names.size() > bound.columns.size()) {
    return MakeError(sql_state::kSyntaxError,
                     "CREATE VIEW specifies more column names than columns");
  }
  std::set<std::string_view> names;
  for (size_t index = 0; index < bound.columns.size(); ++index) {
    std::string& name = bound.columns[index].name;
    if (index < statement.column_names.size()) name = statement.column_names[index];
    if (names.insert(name).second) continue;
    return MakeError(sql_state::kDuplicateColumn, "column \"{}\" specified more than once", name);
  }
  ASSIGN_OR_RETURN(const SchemaDefinition* schema, ResolveCreationSchema(statement.name));
  std::optional<OwnedObject> header;
  bool may_change_collation = false;
  if (statement.has_or_replace &&
      catalog_->FindRelation(schema->id, statement.name.name).Exists()) {
    ASSIGN_OR_RETURN(const Relation existing,
                     OpenRelation({schema->name, statement.name.name}, ObjectKind::kView));
    RETURN_IF_ERROR(CheckViewReplacement(*existing.view, bound.columns));
    header = *existing.view;
    may_change_collation =
        existing.view->is_legacy || HasOtherCollation(*existing.view, bound.columns);
  } else {
    ASSIGN_OR_RETURN(header, PrepareRelation(statement.name, false));
  }
  // With the schema in the text, `schema.name.column` still matches after the relation has moved.
  ASSIGN_OR_RETURN(const ViewDefinition view,
                   RebindView({*header, std::move(bound.columns), statement.query_text,
                               std::move(bound.references), statement.has_legacy_nullif},
                              GetBindContext()));
  // Qualified names in literals are independent of the search path of the view's readers.
  Store(view.id,
        UpdateObjectLiterals(view, {*catalog_, options_.access}, {*catalog_, {.search_path = {}}})
            .value_or(view));
  if (!may_change_collation) return {};
  for (const ViewDefinition& updated : UpdateViewCollations(*catalog_)) Store(updated.id, updated);
  return {};
}

void DdlEditor::UpdateObjectNamesInViews(const Catalog& old_catalog) {
  for (const auto* view : old_catalog.List<ViewDefinition>()) {
    const auto updated =
        UpdateObjectLiterals(*view, {old_catalog, options_.access}, {*catalog_, options_.access});
    if (!updated) continue;
    ViewDefinition current = *catalog_->Find<ViewDefinition>(view->id);  // It may be renamed too.
    current.query_text = updated->query_text;
    current.references = updated->references;
    Store(current.id, current);
  }
}

Status DdlEditor::Apply(const ast::Rename& statement) {
  const Catalog old_catalog = *catalog_;
  RETURN_IF_ERROR(RenameObject(statement));
  if (statement.object.kind != ObjectKind::kColumn) UpdateObjectNamesInViews(old_catalog);
  return {};
}

Status DdlEditor::Apply(const ast::SetSchema& statement) {
  const Catalog old_catalog = *catalog_;
  RETURN_IF_ERROR(MoveObject(statement));
  UpdateObjectNamesInViews(old_catalog);
  return {};
}

Status DdlEditor::RenameObject(const ast::Rename& statement) {
  const ast::ObjectName& object = statement.object;
  if (ast::IsTypeKind(object.kind)) return RenameType(object, "", statement.new_name);
  if (object.kind == ObjectKind::kSchema) {
    ASSIGN_OR_RETURN(const SchemaDefinition* schema, ResolveSchema(object.relation.name));
    RETURN_IF_ERROR(CheckOwner(*schema, "schema"));
    // The new name could be in another role's search path.
    RETURN_IF_ERROR(CheckSuperuser("rename schema"));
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
    if (column == definition.columns.end()) {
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

Status DdlEditor::MoveObject(const ast::SetSchema& statement) {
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
  ASSIGN_OR_RETURN(const Relation relation,
                   OpenRelation(object.relation, is_member ? ObjectKind::kTable : object.kind));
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
