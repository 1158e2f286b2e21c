// Triggers.

#include "sql/catalog/triggers.h"

#include "sql/catalog/format.h"
#include "sql/ddl/ddl_editor.h"

namespace snapshard::sql {
namespace {

Status CheckCondition(const TriggerDefinition& trigger, const TableDefinition& table) {
  using enum TriggerDefinition::Flag;
  Status status;
  VisitExpression(*trigger.condition, [&](const Expression& node) {
    if (IsRoutineCall(node) || (IsObjectConstant(node) && !node.type.Is(TypeId::kRegtype)) ||
        (node.kind == ExpressionKind::kRow && !node.value.IsNull())) {
      status = MakeError(sql_state::kFeatureNotSupported,
                         "a whole row, an object name or a user-defined function is not supported "
                         "in the condition of a trigger");
    }
    if (node.kind != ExpressionKind::kColumn) return;
    const bool is_new = node.index % 2 == 1;
    if (!trigger.Has(kRow) || trigger.Has(is_new ? kDelete : kInsert) ||
        (is_new && trigger.Has(kBefore) && table.columns[node.index / 2].is_generated)) {
      status = MakeError(sql_state::kInvalidObjectDefinition,
                         "the condition of this trigger cannot reference {}.{}",
                         is_new ? "NEW" : "OLD", table.columns[node.index / 2].name);
    }
  });
  return status;
}

}  // namespace

Status DdlEditor::Apply(const ast::CreateTrigger& statement) {
  ASSIGN_OR_RETURN(const Relation relation, OpenRelation(statement.table, ast::ObjectKind::kTable));
  TableDefinition table = *relation.table;
  ASSIGN_OR_RETURN(
      const RoutineDefinition* routine,
      ResolveRoutine(*catalog_, options_.access,
                     {"function", statement.function, std::vector<ast::RoutineParameter>()}));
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
                            .is_initially_deferred = statement.is_initially_deferred};
  if (trigger.Has(TriggerDefinition::kTruncate) && trigger.Has(TriggerDefinition::kRow))
    return MakeError(sql_state::kFeatureNotSupported,
                     "TRUNCATE FOR EACH ROW triggers are not supported");
  for (const std::string& name : statement.columns) {
    ASSIGN_OR_RETURN(trigger.columns.emplace_back(), ResolveColumn(table, name));
  }
  if (statement.condition != nullptr) {
    ASSIGN_OR_RETURN(trigger.condition,
                     BindTriggerCondition(*statement.condition, table, GetBindContext()));
    RETURN_IF_ERROR(CheckCondition(trigger, table));
  }
  const auto existing =
      std::ranges::lower_bound(table.triggers, trigger.name, {}, &TriggerDefinition::name);
  if (existing == table.triggers.end() || existing->name != trigger.name) {
    table.triggers.insert(existing, std::move(trigger));
  } else if (statement.has_or_replace && !existing->is_constraint) {
    *existing = std::move(trigger);
  } else {
    return MakeError(sql_state::kDuplicateObject,
                     R"(trigger "{}" for relation "{}" already exists)", trigger.name, table.name);
  }
  StoreTable(std::move(table));
  return {};
}

Status DdlEditor::Apply(const ast::DropTrigger& statement) {
  ASSIGN_OR_RETURN(const Relation relation,
                   OpenRelation(statement.table, ast::ObjectKind::kTable, statement.has_if_exists));
  if (!relation.Exists()) return {};
  TableDefinition table = *relation.table;
  if (std::erase_if(table.triggers,
                    [&](const auto& trigger) { return trigger.name == statement.name; }) == 0) {
    return SkipOrFail(
        statement.has_if_exists,
        MakeError(sql_state::kUndefinedObject, R"(trigger "{}" for table "{}" does not exist)",
                  statement.name, table.name));
  }
  StoreTable(std::move(table));
  return {};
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
