#pragma once

#include "sql/catalog/routines.h"

// The calls, conditions and printed form of triggers.

namespace snapshard::sql {

// The implicit inputs of a trigger function. NEW and OLD have the type of the call's result.
// A name and an array of rows follow them for each transition table.
const std::vector<RoutineParameter>& GetTriggerParameters();
// Those, the implicit inputs of an event trigger's function, or else the declared parameters.
const std::vector<RoutineParameter>& GetBodyParameters(const RoutineDefinition& routine);
// Its last input is an array with the values of pg_event_trigger_ddl_commands(), row by row.
ExpressionPtr MakeEventTriggerCall(const Catalog& catalog, const RoutineDefinition& routine,
                                   const TableDefinition& new_table);

// The triggers of `table` with exactly that `timing` (TriggerDefinition::kBefore, kRow, both or
// neither) that `event` fires, in order. `written_positions` are the targets of an UPDATE.
std::vector<const TriggerDefinition*> ListTriggers(
    const TableDefinition& table, unsigned timing, TriggerDefinition::Flag event,
    std::span<const ColumnPosition> written_positions = {});

// Returns `table` as a target of writes under session_replication_role = replica: it has no foreign
// keys, and only its REPLICA and ALWAYS triggers are enabled.
TableDefinition MakeReplicaTarget(TableDefinition table);

// Returns the record of `values`, which has one element for each position.
ExpressionPtr MakeTriggerRow(const TableDefinition& table, std::span<const ExpressionPtr> values);
// The reverse. A dropped column is NULL.
std::vector<ExpressionPtr> ListTriggerRowValues(const TableDefinition& table,
                                                const ExpressionPtr& row);

// The columns that the BEFORE row triggers of an update of `written_positions` can change, in
// order, with the generated columns that read them. Empty without such a trigger.
std::vector<ColumnPosition> ListTriggerAssignedPositions(
    const TableDefinition& table, std::span<const ColumnPosition> written_positions);

// The row over which an execution evaluates the call of an AFTER trigger.
enum TriggerInput : uint8_t {
  kOldRowInput,
  kNewRowInput,
  kOldTableInput,
  kNewTableInput,
  kTriggerInputCount
};

// In these two, a row is a result of MakeTriggerRow(), or null. The call of a statement trigger
// includes its condition.
ExpressionPtr MakeTriggerCall(const Catalog& catalog, const TableDefinition& table,
                              const TriggerDefinition& trigger, TriggerDefinition::Flag event,
                              const ExpressionPtr& old_row, const ExpressionPtr& new_row);
ExpressionPtr MakeTriggerCondition(const TableDefinition& table, const TriggerDefinition& trigger,
                                   const ExpressionPtr& old_row, const ExpressionPtr& new_row);

// Its function, and those of its condition.
std::vector<ObjectId> ListTriggerRoutines(const TriggerDefinition& trigger);
bool UsesColumn(const TriggerDefinition& trigger, ColumnPosition position);

// As pg_get_triggerdef().
std::string FormatTrigger(const Catalog& catalog, const AccessContext& access,
                          const TableDefinition& table, const TriggerDefinition& trigger,
                          bool is_pretty = false);

}  // namespace snapshard::sql
