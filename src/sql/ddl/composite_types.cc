// CREATE TYPE AS (...), and the ALTER TYPE of its fields.

#include "common/cluster_version.h"
#include "sql/ddl/ddl_editor.h"

namespace snapshard::sql {

Status DdlEditor::Apply(const ast::CreateCompositeType& statement) {
  ASSIGN_OR_RETURN(UserTypeDefinition type, PrepareType(statement.name));
  AllocateId();  // That of its array type.
  type.type = TypeId::kRecord;
  if (statement.fields.empty())
    return MakeError(sql_state::kFeatureNotSupported,
                     "a composite type without fields is not supported");
  for (const ast::ColumnDefinition& field : statement.fields) {
    RETURN_IF_ERROR(ChangeField(type, {}, field));
  }
  Store(type.id, type);
  return {};
}

Status DdlEditor::AlterCompositeType(const ast::AlterTable& statement) {
  ASSIGN_OR_RETURN(UserTypeDefinition type, OpenType(statement.name, ast::ObjectKind::kType));
  if (!type.IsComposite())
    return MakeError(sql_state::kWrongObjectType, R"("{}" is not a composite type)", type.name);
  for (const ast::AlterTableAction& action : statement.actions)
    RETURN_IF_ERROR(ChangeField(type, action, action.column));
  Store(type.id, type);
  return {};
}

Status DdlEditor::ChangeField(UserTypeDefinition& type, const ast::AlterTableAction& action,
                              const ast::ColumnDefinition& node) const {
  using enum ast::AlterTableAction::Kind;
  const std::string& name = action.kind == kAddColumn ? node.name.name : action.name;
  auto field = std::ranges::find(type.fields, name, &NamedColumn::name);
  if (action.kind == kAddColumn) {
    if (field != type.fields.end())
      return MakeError(sql_state::kDuplicateColumn, R"(column "{}" specified more than once)",
                       name);
    if (type.fields.size() == kMaxColumnCount)
      return MakeError(sql_state::kTooManyColumns, "types can have at most {} fields",
                       kMaxColumnCount);
    field = type.fields.insert(field, {name});
  } else if (field == type.fields.end()) {
    if (action.is_conditional) return {};
    return MakeError(sql_state::kUndefinedColumn, R"(column "{}" of type "{}" does not exist)",
                     name, type.name);
  }
  if (action.kind == kDropColumn) {
    type.fields.erase(field);
    if (!type.fields.empty()) return {};
    return MakeError(sql_state::kFeatureNotSupported,
                     "dropping the last field of a composite type is not supported");
  }
  ColumnDefinition column;
  RETURN_IF_ERROR(ResolveColumnType(node, column));
  if (column.domain_id != 0 || column.type.id == TypeId::kEnum)
    return MakeError(sql_state::kFeatureNotSupported,
                     R"(field "{}": a user-defined type is not supported within a composite type)",
                     name);
  field->type = column.type;
  if (GetActiveClusterVersion() >= 6) field->collation = column.collation;
  return CheckColumnType(name, column.type);
}

}  // namespace snapshard::sql
