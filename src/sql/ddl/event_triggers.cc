#include "sql/catalog/triggers.h"
#include "sql/ddl/ddl_editor.h"

namespace snapshard::sql {

Status DdlEditor::Apply(const ast::EventTriggerCommand& statement) {
  RETURN_IF_ERROR(CheckSuperuser("change an event trigger"));
  for (const auto* listed : catalog_->ListDependents<RoutineDefinition>(kEventTriggerTypeId)) {
    RoutineDefinition routine = *listed;
    if (std::erase_if(routine.event_triggers, [&](const EventTrigger& trigger) {
          return trigger.name == statement.name;
        }) == 0)
      continue;
    if (statement.function)
      return MakeError(sql_state::kDuplicateObject, R"(event trigger "{}" already exists)",
                       statement.name);
    if (statement.new_owner) {  // Every superuser acts as the owner, so none is stored.
      ASSIGN_OR_RETURN(const std::string owner, ResolveRole(*statement.new_owner));
      if (const RoleDefinition* role = catalog_->FindRole(owner);
          role == nullptr || role->is_superuser)
        return {};
      return MakeError(sql_state::kInsufficientPrivilege,
                       "the owner of an event trigger must be a superuser");
    }
    Store(routine.id, routine);
    return {};
  }
  if (!statement.function)
    return SkipOrFail(statement.has_if_exists,
                      MakeError(sql_state::kUndefinedObject, R"(event trigger "{}" does not exist)",
                                statement.name));
  ASSIGN_OR_RETURN(
      const RoutineDefinition* function,
      ResolveRoutine(*catalog_, options_.access,
                     {"function", *statement.function, std::vector<ast::RoutineParameter>()}));
  if (!function->IsEventTrigger())
    return MakeError(sql_state::kInvalidObjectDefinition,
                     "function {} must return type event_trigger", function->name);
  RoutineDefinition routine = *function;
  routine.event_triggers.push_back({AllocateId(), statement.name});
  Store(routine.id, routine);
  return {};
}

void DdlEditor::AddEventTriggers(ObjectId new_table_id) {
  if (options_.access.is_replica_session) return;
  std::map<std::string, ExpressionPtr> calls;
  for (const auto* routine : catalog_->ListDependents<RoutineDefinition>(kEventTriggerTypeId)) {
    for (const EventTrigger& trigger : routine->event_triggers)
      calls[trigger.name] =
          MakeEventTriggerCall(*catalog_, *routine, *catalog_->GetTable(new_table_id));
  }
  for (const auto& [name, call] : calls) after_trigger_calls_.push_back(call);
}

}  // namespace snapshard::sql
