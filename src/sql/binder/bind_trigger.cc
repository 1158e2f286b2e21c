// BEFORE row triggers, and the conditions of all triggers.

#include "sql/binder/statement_binder.h"
#include "sql/catalog/routine_calls.h"
#include "sql/catalog/triggers.h"

namespace snapshard::sql {

using Trigger = TriggerDefinition;

Result<ExpressionPtr> StatementBinder::BindTriggerCondition(const ast::Expression& expression,
                                                            const TableDefinition& table) {
  Scope scope(nullptr);
  scope.ranges = {{"old"}, {"new"}};
  scope.clause = {"trigger WHEN conditions", 0};
  for (const ColumnDefinition& column : table.columns) {
    for (Range& range : scope.ranges) {
      ExpressionPtr reference = AddColumn(scope, column.name, column.type);
      if (!column.is_dropped) range.columns.push_back({column.name, std::move(reference)});
    }
  }
  KeepDomainCasts();
  return BindBoolean(scope, expression, "WHEN");
}

Result<ExpressionPtr> BindTriggerCondition(const ast::Expression& expression,
                                           const TableDefinition& table,
                                           const BindContext& context) {
  return StatementBinder(context).BindTriggerCondition(expression, table);
}

void StatementBinder::AddBeforeTriggers(const Scope& scope, const TableDefinition& table,
                                        std::span<const Trigger* const> triggers,
                                        const Expressions& old_values, Expressions& new_values,
                                        PlanNode& plan) {
  if (triggers.empty()) return;
  const Trigger::Flag event = old_values.empty()   ? Trigger::kInsert
                              : new_values.empty() ? Trigger::kDelete
                                                   : Trigger::kUpdate;
  // A scan evaluates its argument once, and drops the row for a NULL.
  const auto add_scan = [&](ExpressionPtr value) {
    ExpressionPtr column = AddColumn(scope, "row", TypeId::kRecord);
    AddParent(plan, FunctionScan{{{MakeTriggerRowScan(), {std::move(value)}, {column->index}}}});
    return column;
  };
  for (ColumnPosition position = 0; position < new_values.size(); ++position) {
    if (table.columns[position].is_generated)
      new_values[position] = MakeConstant({}, table.columns[position].type);
  }
  const ExpressionPtr old_row = old_values.empty() ? nullptr : MakeTriggerRow(table, old_values);
  ExpressionPtr new_row =
      new_values.empty() ? nullptr : add_scan(MakeTriggerRow(table, new_values));
  for (const Trigger* trigger : triggers) {
    const ExpressionPtr result = add_scan(MakeExpression(
        {.kind = ExpressionKind::kCase,
         .type = TypeId::kRecord,
         .arguments = {MakeTriggerCondition(table, *trigger, old_row, new_row),
                       MakeTriggerCall(catalog_, table, *trigger, event, old_row, new_row),
                       new_row ? new_row : old_row}}));
    if (new_row != nullptr) new_row = result;
  }
  if (new_row != nullptr) new_values = ListTriggerRowValues(table, new_row);
}

Status StatementBinder::AddBeforeChangeTriggers(const Scope& scope, const TableReference& target,
                                                Update* update, PlanNode& plan) {
  const TableDefinition& table = *target.table;
  if (table.triggers.empty()) return {};
  const Expressions old_values = statement_.MakeReferences(target.columns);
  Expressions new_values;
  std::vector<ColumnPosition> positions;
  if (update != nullptr) {
    new_values = old_values;
    for (const Assignment& assignment : update->assignments)
      new_values[positions.emplace_back(assignment.position)] = assignment.value;
  }
  const auto triggers = ListTriggers(table, Trigger::kBefore | Trigger::kRow,
                                     update ? Trigger::kUpdate : Trigger::kDelete, positions);
  if (triggers.empty()) return {};
  if (scope.ranges.size() > 1) {
    // A join can yield a row several times.
    const IndexDefinition* key = table.FindPrimaryKey();
    if (key == nullptr || key->state != BuildState::kValid) {
      return MakeError(sql_state::kFeatureNotSupported,
                       "FROM or USING is not supported for a table with a BEFORE row trigger and "
                       "no primary key");
    }
    Distinct distinct;
    for (const IndexKey& part : key->keys) distinct.keys.push_back(old_values[*part.GetColumn()]);
    AddParent(plan, std::move(distinct));
  }
  AddBeforeTriggers(scope, table, triggers, old_values, new_values, plan);
  if (update == nullptr) return {};
  update->written_positions = std::move(positions);
  update->assignments.clear();
  for (ColumnPosition position = 0; position < new_values.size(); ++position) {
    const ColumnDefinition& column = table.columns[position];
    if (!column.is_dropped && !column.is_generated)
      update->assignments.push_back({position, new_values[position]});
  }
  return AddGeneratedAssignments(target, update->assignments);
}

}  // namespace snapshard::sql
