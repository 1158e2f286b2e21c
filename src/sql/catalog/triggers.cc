#include "sql/catalog/triggers.h"

#include <fmt/ranges.h>

#include "sql/catalog/catalog_functions.h"
#include "sql/catalog/format.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/printed_collations.h"
#include "sql/catalog/routine_calls.h"
#include "sql/catalog/routine_format.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/string_functions.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

using enum TriggerDefinition::Flag;

std::string_view GetEventName(TriggerDefinition::Flag event) {
  if (event == kInsert) return "INSERT";
  if (event == kDelete) return "DELETE";
  return event == kUpdate ? "UPDATE" : "TRUNCATE";
}

std::string FormatCondition(const Catalog& catalog, const AccessContext& access,
                            const TableDefinition& table, const ExpressionPtr& condition) {
  const auto has_ascii_collation = [&](const Expression& node) {
    return node.kind == ExpressionKind::kColumn && node.index / 2 != TriggerDefinition::kWholeRow &&
           (node.type.id == TypeId::kName ||
            IsAsciiCollation(table.columns[node.index / 2].collation));
  };
  const ExpressionPtr renamed = UpdateObjectNames(
      catalog, access,
      AddCollateClauses(RemoveDomainChecks(condition), access, has_ascii_collation));
  return FormatExpression(
      *ReplaceEnumTypes(renamed, [&](Type type) { return QualifyType(catalog, access, type); }),
      [&](uint32_t index) {
        const ColumnPosition position = index / 2;
        return (index % 2 == 0 ? "old." : "new.") +
               (position == TriggerDefinition::kWholeRow
                    ? "*"
                    : QuoteIdentifier(table.columns[position].name));
      });
}

}  // namespace

const std::vector<RoutineParameter>& GetTriggerParameters() {
  static const std::vector<RoutineParameter> kParameters = [] {
    using enum TypeId;
    const std::pair<const char*, Type> variables[] = {
        {"new", kRecord},           {"old", kRecord},      {"tg_name", kName},
        {"tg_when", kText},         {"tg_level", kText},   {"tg_op", kText},
        {"tg_relid", kOid},         {"tg_relname", kName}, {"tg_table_name", kName},
        {"tg_table_schema", kName}, {"tg_nargs", kInt4},   {"tg_argv", Type::ArrayOf(kText)}};
    std::vector<RoutineParameter> parameters;
    for (const auto& [name, type] : variables)
      parameters.push_back({.name = name, .type_id = type.GetOid()});
    return parameters;
  }();
  return kParameters;
}

const std::vector<RoutineParameter>& GetBodyParameters(const RoutineDefinition& routine) {
  constexpr auto kTextId = static_cast<ObjectId>(TypeId::kText);
  static const std::vector<RoutineParameter> kEventParameters = {
      {.name = "tg_event", .type_id = kTextId}, {.name = "tg_tag", .type_id = kTextId}};
  if (routine.IsEventTrigger()) return kEventParameters;
  return routine.IsTrigger() ? GetTriggerParameters() : routine.parameters;
}

ExpressionPtr MakeEventTriggerCall(const Catalog& catalog, const RoutineDefinition& routine,
                                   const TableDefinition& new_table) {
  Row commands;
  const auto add_command = [&](const char* tag, const Relation& relation) {
    commands.insert(commands.end(),
                    {Value::FromInteger(catalog.FindRelation(kSystemSchemaId, "pg_class").GetId()),
                     Value::FromInteger(relation.GetId()), Value::FromInteger(0),
                     Value::FromString(tag), Value::FromString(relation.GetKindName()),
                     Value::FromString(catalog.Find<SchemaDefinition>(new_table.schema_id)->name),
                     Value::FromString(FormatRelationName(catalog, {.search_path = {}}, relation)),
                     Value::FromBool(false)});
  };
  const auto sequences = catalog.ListDependents<SequenceDefinition>(new_table.id);
  for (const SequenceDefinition* sequence : sequences)
    add_command("CREATE SEQUENCE", {.sequence = sequence});
  add_command("CREATE TABLE", {&new_table});
  for (const IndexDefinition& index : new_table.indexes) {
    if (index.parent_id == 0) add_command("CREATE INDEX", {&new_table, &index});
  }
  if (std::ranges::count(new_table.foreign_keys, new_table.id, &ForeignKeyDefinition::table_id) > 0)
    add_command("ALTER TABLE", {&new_table});
  for (const SequenceDefinition* sequence : sequences)
    add_command("ALTER SEQUENCE", {.sequence = sequence});
  return MakeRoutineCall(routine, {TypeId::kVoid},
                         {MakeConstant(Value::FromString("ddl_command_end"), TypeId::kText),
                          MakeConstant(Value::FromString("CREATE TABLE"), TypeId::kText),
                          MakeConstant(Value::FromArray(std::move(commands)), TypeId::kInternal)});
}

std::vector<const TriggerDefinition*> ListTriggers(
    const TableDefinition& table, unsigned timing, TriggerDefinition::Flag event,
    std::span<const ColumnPosition> written_positions) {
  // As in PostgreSQL, a BEFORE row trigger counts as assigning the inputs of generated columns.
  const auto is_written = [&](ColumnPosition position) {
    return std::ranges::count(written_positions, position) > 0 ||
           (table.columns[position].is_generated &&
            std::ranges::any_of(table.triggers, [](const TriggerDefinition& other) {
              return other.Has(kBefore) && other.Has(kRow) && other.Has(kUpdate);
            }));
  };
  std::vector<const TriggerDefinition*> triggers;
  for (const TriggerDefinition& trigger : table.triggers) {
    if ((trigger.flags & (kBefore | kRow)) != timing || !trigger.Has(event) || !trigger.IsEnabled())
      continue;
    if (event != kUpdate || trigger.columns.empty() ||
        std::ranges::any_of(trigger.columns, is_written))
      triggers.push_back(&trigger);
  }
  return triggers;
}

TableDefinition MakeReplicaTarget(TableDefinition table) {
  table.foreign_keys.clear();
  table.incoming_foreign_keys.clear();
  std::erase_if(table.triggers, [](const TriggerDefinition& trigger) {
    return trigger.firing_mode != 'R' && trigger.firing_mode != 'A';
  });
  for (TriggerDefinition& trigger : table.triggers) trigger.firing_mode = 'A';
  for (TableDefinition& partition : table.partitions)
    partition = MakeReplicaTarget(std::move(partition));
  return table;
}

std::vector<ColumnPosition> ListTriggerAssignedPositions(
    const TableDefinition& table, std::span<const ColumnPosition> written_positions) {
  const auto triggers = ListTriggers(table, kBefore | kRow, kUpdate, written_positions);
  const auto is_assigned = [&](ColumnPosition position) {
    return std::ranges::count(written_positions, position) > 0 ||
           std::ranges::any_of(triggers, [&](const TriggerDefinition* trigger) {
             return trigger->CanAssign(table.columns[position]);
           });
  };
  std::vector<ColumnPosition> positions;
  for (ColumnPosition position = 0; !triggers.empty() && position < table.columns.size();
       ++position) {
    const ColumnDefinition& column = table.columns[position];
    if (column.is_dropped) continue;
    if (is_assigned(position) ||
        (column.is_generated && UsesAnyColumn(column.default_value, is_assigned)))
      positions.push_back(position);
  }
  return positions;
}

ExpressionPtr MakeTriggerRow(const TableDefinition& table, std::span<const ExpressionPtr> values) {
  std::vector<ExpressionPtr> fields;
  std::vector<std::string> names;
  for (ColumnPosition position = 0; position < values.size(); ++position) {
    if (table.columns[position].is_dropped) continue;
    fields.push_back(values[position]);
    names.push_back(table.columns[position].name);
  }
  return MakeRow(std::move(fields), names);
}

std::vector<ExpressionPtr> ListTriggerRowValues(const TableDefinition& table,
                                                const ExpressionPtr& row) {
  std::vector<ExpressionPtr> values;
  values.reserve(table.columns.size());
  size_t field_index = 0;
  for (const ColumnDefinition& column : table.columns)
    values.push_back(column.is_dropped ? MakeConstant({}, column.type)
                     : row->kind == ExpressionKind::kRow
                         ? row->arguments[field_index++]
                         : MakeRecordField(row, field_index++, column.type));
  return values;
}

ExpressionPtr MakeTriggerCall(const Catalog& catalog, const TableDefinition& table,
                              const TriggerDefinition& trigger, TriggerDefinition::Flag event,
                              const ExpressionPtr& old_row, const ExpressionPtr& new_row) {
  Row arguments;
  for (const std::string& argument : trigger.arguments)
    arguments.push_back(Value::FromString(argument));
  const auto get_id = [](const TableDefinition& target) { return Value::FromInteger(target.id); };
  const auto get_name = [](const TableDefinition& target) {
    return Value::FromString(target.name);
  };
  const auto get_schema_name = [&](const TableDefinition& target) {
    return Value::FromString(catalog.Find<SchemaDefinition>(target.schema_id)->name);
  };
  const Value values[] = {
      {},
      {},
      Value::FromString(trigger.name),
      Value::FromString(trigger.Has(kBefore) ? "BEFORE" : "AFTER"),
      Value::FromString(trigger.Has(kRow) ? "ROW" : "STATEMENT"),
      Value::FromString(GetEventName(event)),
      get_id(table),
      get_name(table),
      get_name(table),
      get_schema_name(table),
      Value::FromInteger(std::ssize(arguments)),
      arguments.empty() ? Value() : Value::FromArray(arguments, /*lower_bound=*/0)};
  std::vector<ExpressionPtr> inputs;
  for (const Value& value : values)
    inputs.push_back(
        MakeConstant(value, *Type::FromOid(GetTriggerParameters()[inputs.size()].type_id)));
  if (new_row != nullptr) inputs[0] = new_row;
  if (old_row != nullptr) inputs[1] = old_row;
  if (table.IsPartitioned() && trigger.Has(kRow)) {
    const ExpressionPtr& row = event == kInsert ? new_row : old_row;
    const ExpressionPtr key = ListTriggerRowValues(table, row)[*table.partition_column];
    // TG_RELID, TG_RELNAME, TG_TABLE_NAME and TG_TABLE_SCHEMA.
    inputs[6] = MakePartitionAttribute(table, key, inputs[6]->type, get_id);
    inputs[7] = inputs[8] = MakePartitionAttribute(table, key, inputs[7]->type, get_name);
    inputs[9] = MakePartitionAttribute(table, key, inputs[9]->type, get_schema_name);
  }
  for (const auto& [name, input] : {std::pair(trigger.old_table_name, kOldTableInput),
                                    std::pair(trigger.new_table_name, kNewTableInput)}) {
    if (name.empty()) continue;
    inputs.push_back(MakeConstant(Value::FromString(name), TypeId::kText));
    inputs.push_back(MakeColumn(input, TypeId::kInternal));
  }
  RoutineDefinition header;  // Volatile, so that the planner keeps each call.
  static_cast<OwnedObject&>(header) = *catalog.Find<RoutineDefinition>(trigger.routine_id);
  ExpressionPtr call = MakeRoutineCall(header, GetDataType(catalog, table.id), std::move(inputs));
  if (trigger.Has(kRow) || trigger.condition == nullptr) return call;
  return MakeExpression({.kind = ExpressionKind::kCase,
                         .type = call->type,
                         .arguments = {trigger.condition, call, MakeConstant({}, call->type)}});
}

ExpressionPtr MakeTriggerCondition(const TableDefinition& table, const TriggerDefinition& trigger,
                                   const ExpressionPtr& old_row, const ExpressionPtr& new_row) {
  if (trigger.condition == nullptr) return MakeBoolConstant(true);
  return RewriteExpression(trigger.condition, [&](const ExpressionPtr& node) -> ExpressionPtr {
    if (node->kind != ExpressionKind::kColumn) return nullptr;
    const ExpressionPtr& row = node->index % 2 == 0 ? old_row : new_row;
    const ColumnPosition position = node->index / 2;
    return position == TriggerDefinition::kWholeRow ? row
                                                    : ListTriggerRowValues(table, row)[position];
  });
}

std::vector<ObjectId> ListTriggerRoutines(const TriggerDefinition& trigger) {
  std::vector<ObjectId> ids = ListCalledRoutines(trigger.condition);
  ids.push_back(trigger.routine_id);
  return ids;
}

bool UsesColumn(const TriggerDefinition& trigger, ColumnPosition position) {
  return std::ranges::count(trigger.columns, position) > 0 ||
         UsesAnyColumn(trigger.condition, [&](uint32_t index) { return index / 2 == position; });
}

std::string FormatTrigger(const Catalog& catalog, const AccessContext& access,
                          const TableDefinition& table, const TriggerDefinition& trigger,
                          bool is_pretty) {
  std::vector<std::string> events;
  for (const TriggerDefinition::Flag event : {kInsert, kDelete, kUpdate, kTruncate}) {
    if (!trigger.Has(event)) continue;
    std::string& text = events.emplace_back(GetEventName(event));
    for (size_t index = 0; event == kUpdate && index < trigger.columns.size(); ++index)
      text += (index == 0 ? " OF " : ", ") +
              QuoteIdentifier(table.columns[trigger.columns[index]].name);
  }
  std::string text = fmt::format(
      "CREATE {}TRIGGER {} {} {} ON {} ", trigger.is_constraint ? "CONSTRAINT " : "",
      QuoteIdentifier(trigger.name), trigger.Has(kBefore) ? "BEFORE" : "AFTER",
      fmt::join(events, " OR "),
      FormatRelationName(catalog, is_pretty ? access : AccessContext{.search_path = {}}, {&table}));
  if (trigger.is_constraint)
    text += fmt::format("{}DEFERRABLE INITIALLY {} ", trigger.is_deferrable ? "" : "NOT ",
                        trigger.is_initially_deferred ? "DEFERRED" : "IMMEDIATE");
  if (trigger.HasTransitionTable()) text += "REFERENCING ";
  if (!trigger.old_table_name.empty())
    text += fmt::format("OLD TABLE AS {} ", QuoteIdentifier(trigger.old_table_name));
  if (!trigger.new_table_name.empty())
    text += fmt::format("NEW TABLE AS {} ", QuoteIdentifier(trigger.new_table_name));
  text += trigger.Has(kRow) ? "FOR EACH ROW " : "FOR EACH STATEMENT ";
  if (trigger.condition != nullptr) {
    const std::string condition = FormatCondition(catalog, access, table, trigger.condition);
    text += fmt::format("WHEN ({}) ", is_pretty ? RemoveOuterParentheses(condition) : condition);
  }
  std::vector<std::string> arguments = trigger.arguments;
  for (std::string& argument : arguments) argument = QuoteLiteral(argument);
  return text + fmt::format("EXECUTE FUNCTION {}({})",
                            FormatRoutineName(catalog, access,
                                              *catalog.Find<RoutineDefinition>(trigger.routine_id)),
                            fmt::join(arguments, ", "));
}

}  // namespace snapshard::sql
