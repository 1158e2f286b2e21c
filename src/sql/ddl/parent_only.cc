#include "sql/ddl/parent_only.h"

#include <algorithm>

namespace snapshard::sql {
namespace {

using enum ast::AlterTableAction::Kind;

Error MakeRecursionError(const TableDefinition& table, SqlState code) {
  return {.code = code,
          .message =
              fmt::format(R"(cannot apply this change to only partitioned table "{}")", table.name),
          .hint = "Do not specify the ONLY keyword."};
}

const CheckDefinition* FindCheck(const TableDefinition& table, const std::string& name) {
  const auto check = std::ranges::find(table.checks, name, &CheckDefinition::name);
  return check == table.checks.end() ? nullptr : &*check;
}

bool IsNullableInPartition(const TableDefinition& table, const std::string& column_name) {
  const std::optional<ColumnPosition> position = table.FindColumn(column_name);
  return position && std::ranges::any_of(table.partitions, [&](const TableDefinition& partition) {
           return !partition.columns[*position].is_not_null;
         });
}

bool RemovesFromPartitions(const TableDefinition& table, const ast::AlterTableAction& action) {
  if (action.kind == kDropConstraint) return FindCheck(table, action.name) != nullptr;
  return (action.kind == kDropColumn || action.kind == kSetType || action.kind == kDropNotNull) &&
         table.FindColumn(action.name);
}

// A key is not among these: as in PostgreSQL, the output of pg_dump adds it with ONLY.
bool AddsToPartitions(const TableDefinition& table, const ast::AlterTableAction& action) {
  if (action.kind == kAddColumn) return !table.FindColumn(action.column.name.name);
  if (action.kind == kSetNotNull) return IsNullableInPartition(table, action.name);
  if (action.kind == kValidateConstraint) {
    const CheckDefinition* check = FindCheck(table, action.name);
    return check != nullptr && check->state == BuildState::kNotValid;
  }
  if (action.kind != kAddConstraint) return false;
  const ast::Constraint& constraint = action.constraints[0];
  return constraint.kind == ast::Constraint::Kind::kCheck ||
         (constraint.kind == ast::Constraint::Kind::kPrimaryKey &&
          std::ranges::any_of(constraint.columns,
                              std::bind_front(IsNullableInPartition, std::cref(table))));
}

bool ChangesRowTrigger(const TableDefinition& table, const ast::AlterTableAction& action) {
  return action.kind == kSetTriggerMode &&
         std::ranges::any_of(table.triggers, [&](const TriggerDefinition& trigger) {
           return trigger.Has(TriggerDefinition::kRow) &&
                  (action.name.empty() || trigger.name == action.name) &&
                  trigger.firing_mode != static_cast<uint8_t>(action.trigger_mode);
         });
}

}  // namespace

Status CheckParentOnlyAction(const TableDefinition& table, const ast::AlterTableAction& action,
                             bool is_strict) {
  if (is_strict && table.IsPartitioned() && action.kind == kAddConstraint &&
      action.constraints[0].kind == ast::Constraint::Kind::kForeignKey)
    return MakeRecursionError(table, sql_state::kWrongObjectType);
  if (table.partitions.empty()) return {};
  // PostgreSQL leaves the partitions' triggers unchanged, but they cannot differ here.
  if (ChangesRowTrigger(table, action))
    return MakeRecursionError(table, sql_state::kFeatureNotSupported);
  if (RemovesFromPartitions(table, action) || (is_strict && AddsToPartitions(table, action)))
    return MakeRecursionError(table, sql_state::kInvalidTableDefinition);
  return {};
}

Status CheckParentOnlyRename(const TableDefinition& table, const ast::ObjectName& object) {
  const bool is_inherited =
      object.kind == ast::ObjectKind::kColumn ||
      (object.kind == ast::ObjectKind::kConstraint && FindCheck(table, object.member) != nullptr);
  if (!is_inherited || table.partitions.empty()) return {};
  return MakeRecursionError(table, sql_state::kInvalidTableDefinition);
}

}  // namespace snapshard::sql
