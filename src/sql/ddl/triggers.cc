// Triggers.

#include "sql/catalog/triggers.h"

#include "common/cluster_version.h"
#include "sql/catalog/format.h"
#include "sql/ddl/ddl_editor.h"
#include "sql/ddl/restorable_definition.h"
#include "sql/functions/missing_names.h"
#include "sql/routine/validation.h"

namespace snapshard::sql {
namespace {

using enum TriggerDefinition::Flag;

Status CheckCondition(const TriggerDefinition& trigger, const TableDefinition& table) {
  if (!ListNamedRelations(trigger.condition).empty())
    return MakeError(sql_state::kFeatureNotSupported,
                     "the name of a relation is not supported in the condition of a trigger");
  Status status;
  VisitExpression(*trigger.condition, [&](const Expression& node) {
    if (node.kind != ExpressionKind::kColumn) return;
    const bool is_new = node.index % 2 == 1;
    const ColumnPosition position = node.index / 2;
    const bool is_whole_row = position == TriggerDefinition::kWholeRow;
    const bool is_generated =
        is_whole_row ? std::ranges::any_of(table.columns, &ColumnDefinition::is_generated)
                     : table.columns[position].is_generated;
    if (!trigger.Has(kRow) || trigger.Has(is_new ? kDelete : kInsert) ||
        (is_new && trigger.Has(kBefore) && is_generated)) {
      status = MakeError(sql_state::kInvalidObjectDefinition,
                         "the condition of this trigger cannot reference {}.{}",
                         is_new ? "NEW" : "OLD", is_whole_row ? "*" : table.columns[position].name);
    }
  });
  return status;
}

Status CheckTransitionTables(const TriggerDefinition& trigger, bool has_column_list) {
  if (trigger.Has(kBefore))
    return MakeError(sql_state::kInvalidObjectDefinition,
                     "transition table name can only be specified for an AFTER trigger");
  if (trigger.Has(kTruncate) || has_column_list ||
      !std::has_single_bit<unsigned>(trigger.flags & ~kRow))
    return MakeError(sql_state::kFeatureNotSupported,
                     "a trigger with transition tables must have one event, other than TRUNCATE, "
                     "and no column list");
  if (trigger.Has(kInsert) && !trigger.old_table_name.empty())
    return MakeError(sql_state::kInvalidObjectDefinition,
                     "OLD TABLE can only be specified for a DELETE or UPDATE trigger");
  if (trigger.Has(kDelete) && !trigger.new_table_name.empty())
    return MakeError(sql_state::kInvalidObjectDefinition,
                     "NEW TABLE can only be specified for an INSERT or UPDATE trigger");
  return {};
}

Status InsertTrigger(TableDefinition& table, TriggerDefinition trigger) {
  const auto next =
      std::ranges::lower_bound(table.triggers, trigger.name, {}, &TriggerDefinition::name);
  if (next != table.triggers.end() && next->name == trigger.name)
    return MakeError(sql_state::kDuplicateObject,
                     R"(trigger "{}" for relation "{}" already exists)", trigger.name, table.name);
  table.triggers.insert(next, std::move(trigger));
  return {};
}

Error MakeMissingTriggerError(const TableDefinition& table, std::string_view name) {
  return MakeError(sql_state::kUndefinedObject, R"(trigger "{}" for table "{}" does not exist)",
                   name, table.name);
}

Result<const RoutineDefinition*> ResolveTriggerFunction(const Catalog& catalog,
                                                        const AccessContext& access,
                                                        const ast::QualifiedName& name) {
  auto routine =
      ResolveRoutine(catalog, access, {"function", name, std::vector<ast::RoutineParameter>()});
  if (routine.IsOk() || !IsMissingTriggerFunction(name.name) ||
      (!name.schema.empty() && name.schema != "pg_catalog"))
    return routine;
  return MakeError(sql_state::kFeatureNotSupported, "the trigger function {}() is not supported",
                   name.name);
}

Status CheckKeysCanBeDisabled(const Catalog& catalog, const AccessContext& access,
                              const TableDefinition& table) {
  if (!IsSuperuser(catalog, access)) {
    return MakeError(sql_state::kInsufficientPrivilege,
                     R"(permission denied: the foreign keys of table "{}" are system triggers)",
                     table.name);
  }
  if (table.IsPartitioned() || table.parent_id != 0) {
    return Error{
        .code = sql_state::kFeatureNotSupported,
        .message = fmt::format(
            R"(DISABLE TRIGGER ALL is not supported for table "{}", because it has foreign keys and is partitioned or a partition)",
            table.name),
        .hint = "Use SET session_replication_role = replica."};
  }
  return CheckClusterVersionIsActive(6);
}

}  // namespace

Status DdlEditor::Apply(const ast::CreateTrigger& statement) {
  ASSIGN_OR_RETURN(const Relation relation,
                   ResolveRelation(*catalog_, options_.access, statement.table));
  if (!relation.IsWritableTable())
    return MakeError(
        relation.view != nullptr ? sql_state::kFeatureNotSupported : sql_state::kWrongObjectType,
        R"(a trigger on {} "{}" is not supported)", relation.GetKindName(), relation.GetName());
  RETURN_IF_ERROR(
      CheckPrivilege(*catalog_, options_.access, *relation.table, kTriggerPrivilege, "table"));
  TableDefinition table = *relation.table;
  ASSIGN_OR_RETURN(const RoutineDefinition* routine,
                   ResolveTriggerFunction(*catalog_, options_.access, statement.function));
  RETURN_IF_ERROR(
      CheckPrivilege(*catalog_, options_.access, *routine, kExecutePrivilege, "function"));
  if (!routine->IsTrigger())
    return MakeError(sql_state::kInvalidObjectDefinition, "function {} must return type trigger",
                     routine->name);
  TriggerDefinition trigger{.id = AllocateId(),
                            .name = statement.name,
                            .routine_id = routine->id,
                            .arguments = statement.arguments,
                            .flags = statement.flags,
                            .is_constraint = statement.is_constraint,
                            .is_deferrable = statement.is_deferrable,
                            .is_initially_deferred = statement.is_initially_deferred,
                            .old_table_name = statement.old_table_name,
                            .new_table_name = statement.new_table_name,
                            .assigned_columns = program::ListAssignedColumns(*routine)};
  if (trigger.HasTransitionTable())
    RETURN_IF_ERROR(
        CheckTransitionTables(trigger, !statement.columns.empty() && options_.access.is_strict));
  if (trigger.Has(kTruncate) && trigger.Has(kRow))
    return MakeError(sql_state::kFeatureNotSupported,
                     "TRUNCATE FOR EACH ROW triggers are not supported");
  for (const std::string& name : statement.columns) {
    ASSIGN_OR_RETURN(trigger.columns.emplace_back(), ResolveColumn(table, name));
    if (options_.access.is_strict &&
        std::ranges::count(trigger.columns, trigger.columns.back()) > 1)
      return MakeError(sql_state::kDuplicateColumn, R"(column "{}" specified more than once)",
                       name);
  }
  if (statement.condition != nullptr) {
    ASSIGN_OR_RETURN(trigger.condition,
                     BindTriggerCondition(*statement.condition, table, GetBindContext()));
    RETURN_IF_ERROR(CheckCondition(trigger, table));
    RETURN_IF_ERROR(CheckTriggerIsRestorable(trigger, table, GetBindContext()));
  }
  std::erase_if(table.triggers, [&](const TriggerDefinition& other) {
    return statement.has_or_replace && other.name == trigger.name && !other.is_constraint;
  });
  RETURN_IF_ERROR(InsertTrigger(table, std::move(trigger)));
  StoreTable(std::move(table));
  return {};
}

Status DdlEditor::Apply(const ast::AlterTrigger& statement) {
  ASSIGN_OR_RETURN(const Relation relation,
                   OpenRelation(statement.table, ast::ObjectKind::kTable, statement.has_if_exists));
  if (!relation.Exists()) return {};
  TableDefinition table = *relation.table;
  const auto existing = std::ranges::find(table.triggers, statement.name, &TriggerDefinition::name);
  if (existing == table.triggers.end())
    return SkipOrFail(statement.has_if_exists, MakeMissingTriggerError(table, statement.name));
  TriggerDefinition trigger = std::move(*existing);
  table.triggers.erase(existing);
  if (statement.new_name || statement.comment) {
    trigger.name = statement.new_name.value_or(trigger.name);
    trigger.comment = statement.comment.value_or(trigger.comment);
    RETURN_IF_ERROR(InsertTrigger(table, std::move(trigger)));
  }
  StoreTable(std::move(table));
  return {};
}

Status DdlEditor::SetTriggerMode(TableDefinition table, const ast::AlterTableAction& action) {
  std::vector<ObjectId> disabled_key_ids;
  if (!action.includes_foreign_keys) {
    disabled_key_ids = table.disabled_key_ids;
  } else if (action.trigger_mode == 'D') {
    for (const auto* keys : {&table.foreign_keys, &table.incoming_foreign_keys}) {
      for (const ForeignKeyDefinition& key : *keys) disabled_key_ids.push_back(key.id);
    }
  }
  const bool changes_keys = disabled_key_ids != table.disabled_key_ids;
  if (changes_keys) {
    RETURN_IF_ERROR(CheckKeysCanBeDisabled(*catalog_, options_.access, table));
    table.disabled_key_ids = std::move(disabled_key_ids);
  }
  if (!action.name.empty() &&
      std::ranges::count(table.triggers, action.name, &TriggerDefinition::name) == 0)
    return MakeMissingTriggerError(table, action.name);
  if (table.triggers.empty() && !changes_keys) return {};
  for (TriggerDefinition& trigger : table.triggers) {
    if (action.name.empty() || trigger.name == action.name)
      trigger.firing_mode = action.trigger_mode;
  }
  StoreTable(std::move(table));
  return {};
}

void DdlEditor::UpdateTriggers(const RoutineDefinition& routine) {
  const auto columns = program::ListAssignedColumns(routine);
  for (const TableDefinition* dependent : catalog_->ListDependents<TableDefinition>(routine.id)) {
    TableDefinition table = CopyTable(dependent->id);
    bool has_changed = false;
    for (TriggerDefinition& trigger : table.triggers)
      has_changed |= trigger.routine_id == routine.id &&
                     std::exchange(trigger.assigned_columns, columns) != columns;
    if (has_changed) StoreTable(std::move(table));
  }
}

void DdlEditor::AddTruncateTriggers(const TableDefinition& definition) {
  const TableDefinition& table =
      options_.access.is_replica_session ? MakeReplicaTarget(definition) : definition;
  for (const bool is_before : {true, false}) {
    for (const TriggerDefinition* trigger : ListTriggers(table, is_before ? kBefore : 0, kTruncate))
      (is_before ? before_trigger_calls_ : after_trigger_calls_)
          .push_back(MakeTriggerCall(*catalog_, table, *trigger, kTruncate, nullptr, nullptr));
  }
}

void DdlEditor::RemoveTriggersIf(ObjectId table_id,
                                 absl::FunctionRef<bool(const TriggerDefinition&)> predicate) {
  TableDefinition table = CopyTable(table_id);
  const auto is_removed = [&](const TriggerDefinition& trigger) {
    if (!predicate(trigger)) return false;
    dependents_.push_back(fmt::format("trigger {} on table {}", trigger.name, table.name));
    return true;
  };
  if (std::erase_if(table.triggers, is_removed) > 0) StoreTable(std::move(table));
}

}  // namespace snapshard::sql
