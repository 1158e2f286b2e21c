// The system tables and the functions that describe functions and procedures.

#include "sql/catalog/extensions.h"
#include "sql/catalog/routine_format.h"
#include "sql/catalog/routines.h"
#include "sql/catalog/triggers.h"
#include "sql/functions/function_set.h"
#include "sql/functions/registry.h"
#include "sql/functions/string_functions.h"
#include "sql/parser/parser.h"
#include "sql/system_catalog/system_tables.h"

namespace snapshard::sql {
namespace {

using enum TypeId;

constexpr ObjectId kSqlLanguageId = 14;
constexpr ObjectId kPlpgsqlLanguageId = 13561;
constexpr ObjectId kFirstExtensionRoutineId = 16100;

Value MakeArrayOrNull(Row elements, bool is_present) {
  return is_present ? Value::FromArray(std::move(elements)) : Value();
}

Value ParseEstimate(const std::string& text, float default_value) {
  return Value::FromFloat(text.empty() ? default_value : std::strtof(text.c_str(), nullptr));
}

// Unlike that of other objects, the default list lets every role use a routine.
Value FormatRoutineAccessList(SystemCatalogHost& host, OwnedObject object) {
  object.grants[object.owner] = kExecutePrivilege;
  if (object.grants.size() == 2 && object.grants.contains(std::string(kPublicRole))) return {};
  return FormatAccessList(host, object, kExecutePrivilege);
}

void WriteRoutine(RowWriter& writer, const RoutineDefinition& routine) {
  Row input_types;
  Row types;
  Row modes;
  Row names;
  Row settings;
  bool has_modes = false;
  bool has_names = false;
  size_t default_count = 0;
  ObjectId variadic_type_id = 0;
  for (const RoutineParameter& parameter : routine.parameters) {
    types.push_back(Value::FromInteger(parameter.type_id));
    if (parameter.IsInput()) input_types.push_back(types.back());
    modes.push_back(Value::FromString(std::string(1, static_cast<char>(parameter.mode))));
    names.push_back(Value::FromString(parameter.name));
    has_modes |= parameter.mode != ast::ParameterMode::kIn;
    has_names |= !parameter.name.empty();
    if (parameter.default_value != nullptr) ++default_count;
    if (parameter.mode == ast::ParameterMode::kVariadic)
      variadic_type_id =
          GetDataType(writer.GetCatalog(), parameter.type_id).type.GetElementType().GetOid();
  }
  for (const StoredSetting& setting : routine.settings)
    settings.push_back(Value::FromString(setting.name + "=" + setting.text));
  writer.AddRow(
      {{"oid", routine.id},
       {"proname", routine.name},
       {"pronamespace", routine.schema_id},
       {"proowner", GetRoleId(writer.GetCatalog(), routine.owner)},
       {"prolang", routine.language == "sql" ? kSqlLanguageId : kPlpgsqlLanguageId},
       {"procost", ParseEstimate(routine.cost, 100)},
       {"prorows", ParseEstimate(routine.row_count, routine.returns_set ? 1000 : 0)},
       {"provariadic", variadic_type_id},
       {"prosupport", Value::FromNamedOid(0, "-")},
       {"prokind", routine.is_procedure ? "p" : "f"},
       {"prosecdef", routine.is_security_definer},
       {"proleakproof", routine.is_leakproof},
       {"proisstrict", routine.is_strict},
       {"proretset", routine.returns_set},
       {"provolatile", kVolatilityNames[static_cast<size_t>(routine.volatility)].substr(0, 1)},
       {"proparallel", routine.parallel_mode.empty() ? "u" : routine.parallel_mode.substr(0, 1)},
       {"pronargs", input_types.size()},
       {"pronargdefaults", default_count},
       {"prorettype", routine.result_type_id},
       {"proargtypes", Value::FromArray(input_types, /*lower_bound=*/0)},
       {"proallargtypes", MakeArrayOrNull(types, has_modes)},
       {"proargmodes", MakeArrayOrNull(modes, has_modes)},
       {"proargnames", MakeArrayOrNull(names, has_names)},
       {"prosrc", routine.body},
       {"proconfig", MakeArrayOrNull(settings, !settings.empty())},
       {"proacl", FormatRoutineAccessList(writer.GetHost(), routine)}});
}

// The overloads of the functions of the created extensions. Their IDs do not depend on `catalog`.
std::vector<RoutineDefinition> ListAllExtensionRoutines(SystemCatalogHost& host,
                                                        const Catalog& catalog) {
  std::vector<RoutineDefinition> routines;
  ObjectId next_id = kFirstExtensionRoutineId;
  for (const Extension& extension : ListExtensions()) {
    const SchemaDefinition* schema = FindExtensionSchema(catalog, extension.name);
    for (const std::string_view word : SplitText(extension.function_names, " ")) {
      const std::string name(word);
      // No grant lets another role than a superuser call it.
      if (name == "pg_stat_statements_reset") continue;
      for (const FunctionDefinition* function : FindOverloads(GetBuiltInName(name))) {
        const ObjectId id = next_id++;
        if (schema == nullptr) continue;
        RoutineDefinition routine{{.id = id,
                                   .schema_id = schema->id,
                                   .name = name,
                                   .owner = std::string(host.GetAdministratorName()),
                                   .grants = DescribeExtensionFunction(*schema, name).grants}};
        routine.language = "sql";
        routine.result_type_id = function->result_type.GetOid();
        routine.volatility = function->volatility;
        for (const Type& type : function->argument_types)
          routine.parameters.push_back({.type_id = type.GetOid()});
        routines.push_back(std::move(routine));
      }
    }
  }
  return routines;
}

// Returns the ID of the only routine of ListExtensionRoutines() that `name` denotes, or else 0.
Result<ObjectId> FindExtensionRoutineId(SystemCatalogHost& host, const ast::RoutineName& name) {
  const Catalog& catalog = host.GetCatalog();
  if (FindFunctionSchema(catalog, name.name) == nullptr) return ObjectId{0};
  std::vector<ObjectId> type_ids;
  for (size_t index = 0; name.parameters && index < name.parameters->size(); ++index) {
    ASSIGN_OR_RETURN(const ResolvedType type, ResolveDeclaredType(catalog, host.GetAccessContext(),
                                                                  (*name.parameters)[index].type));
    type_ids.push_back(type.id);
  }
  std::vector<RoutineDefinition> routines = ListExtensionRoutines(host, catalog);
  std::erase_if(routines, [&](const RoutineDefinition& routine) {
    return routine.name != name.name.name ||
           (name.parameters && routine.ListInputTypeIds() != type_ids);
  });
  return routines.size() == 1 ? routines[0].id : ObjectId{0};
}

template <RoutineFormatter kFormat>
std::optional<std::string> DescribeRoutine(int64_t id, const FunctionCall& call) {
  auto& host = call.GetHost<SystemCatalogHost>();
  const auto routine = FindRoutine(host, host.GetCatalog(), id);
  if (!routine || (routine->is_procedure && kFormat == FormatRoutineResult)) return std::nullopt;
  return kFormat(host.GetCatalog(), host.GetAccessContext(), *routine);
}

std::optional<std::string> DescribeTrigger(int64_t id, std::optional<bool> is_pretty,
                                           const FunctionCall& call) {
  auto& host = call.GetHost<SystemCatalogHost>();
  for (const auto* table : host.GetCatalog().ListDependents<TableDefinition>(id)) {
    for (const TriggerDefinition& trigger : table->triggers) {
      if (trigger.id == id)
        return FormatTrigger(host.GetCatalog(), host.GetAccessContext(), *table, trigger,
                             is_pretty.value_or(false));
    }
  }
  return std::nullopt;
}

std::optional<bool> TestVisibility(int64_t id, const FunctionCall& call) {
  auto& host = call.GetHost<SystemCatalogHost>();
  const auto routine = FindRoutine(host, host.GetCatalog(), id);
  if (!routine) return std::nullopt;
  return IsRoutineVisible(host.GetCatalog(), host.GetAccessContext(), *routine);
}

}  // namespace

std::vector<RoutineDefinition> ListExtensionRoutines(SystemCatalogHost& host,
                                                     const Catalog& catalog) {
  std::vector<RoutineDefinition> routines = ListAllExtensionRoutines(host, catalog);
  std::erase_if(routines, [&](const RoutineDefinition& routine) {
    return !catalog.Find<SchemaDefinition>(routine.schema_id)
                ->function_grants.contains(routine.name);
  });
  return routines;
}

std::optional<RoutineDefinition> FindRoutine(SystemCatalogHost& host, const Catalog& catalog,
                                             int64_t id) {
  if (const auto* routine = catalog.Find<RoutineDefinition>(id)) return *routine;
  if (id < kFirstExtensionRoutineId || id >= kFirstUserObjectId) return std::nullopt;
  for (RoutineDefinition& routine : ListAllExtensionRoutines(host, catalog)) {
    if (routine.id == id) return std::move(routine);
  }
  return std::nullopt;
}

void WriteRoutines(RowWriter& writer) {
  for (const RoutineDefinition& routine :
       ListExtensionRoutines(writer.GetHost(), writer.GetCatalog()))
    WriteRoutine(writer, routine);
  for (const auto* routine : writer.GetCatalog().List<RoutineDefinition>())
    WriteRoutine(writer, *routine);
}

void WriteTriggers(RowWriter& writer) {
  const auto make_name = [](const std::string& name) {
    return name.empty() ? Value() : Value::FromString(name);
  };
  for (const auto* table : writer.GetCatalog().List<TableDefinition>()) {
    for (const TriggerDefinition& trigger : table->triggers) {
      Row column_numbers;
      for (const ColumnPosition position : trigger.columns)
        column_numbers.push_back(Value::FromInteger(position + 1));
      std::string arguments;
      for (const std::string& argument : trigger.arguments) arguments.append(argument).push_back(0);
      writer.AddRow({{"oid", trigger.id},
                     {"tgrelid", table->id},
                     {"tgparentid", trigger.parent_id},
                     {"tgname", trigger.name},
                     {"tgfoid", trigger.routine_id},
                     {"tgtype", trigger.flags},
                     {"tgenabled", std::string(1, static_cast<char>(trigger.firing_mode))},
                     {"tgoldtable", make_name(trigger.old_table_name)},
                     {"tgnewtable", make_name(trigger.new_table_name)},
                     {"tgconstraint", trigger.is_constraint ? trigger.id : 0},
                     {"tgdeferrable", trigger.is_deferrable},
                     {"tginitdeferred", trigger.is_initially_deferred},
                     {"tgnargs", trigger.arguments.size()},
                     {"tgattr", Value::FromArray(column_numbers, /*lower_bound=*/0)},
                     {"tgargs", arguments}});
    }
  }
}

void WriteEventTriggers(RowWriter& writer) {
  for (const auto* routine :
       writer.GetCatalog().ListDependents<RoutineDefinition>(kEventTriggerTypeId)) {
    for (const EventTrigger& trigger : routine->event_triggers) {
      writer.AddRow({{"oid", trigger.id},
                     {"evtname", trigger.name},
                     {"evtevent", "ddl_command_end"},
                     {"evtowner", kAdministratorId},
                     {"evtfoid", routine->id},
                     {"evtenabled", "O"},
                     {"evttags", Value::FromArray({Value::FromString("CREATE TABLE")})}});
    }
  }
}

void WriteLanguages(RowWriter& writer) {
  for (const auto& [id, name] :
       {std::pair(kSqlLanguageId, "sql"), std::pair(kPlpgsqlLanguageId, "plpgsql")}) {
    writer.AddRow({{"oid", id},
                   {"lanname", name},
                   {"lanowner", kAdministratorId},
                   {"lanispl", id != kSqlLanguageId},
                   {"lanpltrusted", true}});
  }
}

std::optional<std::string> FormatRoutineReference(int64_t id, const FunctionCall& call) {
  return call.result_type.Is(kRegproc) ? DescribeRoutine<FormatRoutineName>(id, call)
                                       : DescribeRoutine<FormatRoutineSignature>(id, call);
}

Result<ObjectId> ParseRoutineReference(std::string_view text, const FunctionCall& call) {
  const auto statements = ParseStatements(fmt::format("COMMENT ON ROUTINE {} IS NULL", text));
  const auto* statement = statements.IsOk() && statements->size() == 1
                              ? statements->front()->GetIf<ast::Ddl>()
                              : nullptr;
  const ast::RoutineName* name =
      statement == nullptr ? nullptr : &std::get<ast::AlterRoutine>(statement->node).routine;
  if (name == nullptr || name->parameters.has_value() == call.result_type.Is(kRegproc))
    return MakeError(sql_state::kInvalidTextRepresentation, R"(invalid {} value "{}")",
                     call.result_type.ToString(), text);
  auto& host = call.GetHost<SystemCatalogHost>();
  const auto routine = ResolveRoutine(host.GetCatalog(), host.GetAccessContext(), *name);
  if (routine.IsOk()) return (*routine)->id;
  if (routine.GetStatus().HasCode(sql_state::kUndefinedFunction)) {
    ASSIGN_OR_RETURN(const ObjectId id, FindExtensionRoutineId(host, *name));
    if (id != 0) return id;
  }
  return routine.GetStatus();
}

void AddRoutineReaders(FunctionSet& set) {
  set.Add<DescribeTrigger>("pg_get_triggerdef", {kOid, kBool}, kText);
  set.Add<DescribeRoutine<FormatRoutineDefinition>>("pg_get_functiondef", {kOid}, kText);
  set.Add<DescribeRoutine<FormatRoutineParameters>>("pg_get_function_arguments", {kOid}, kText);
  set.Add<DescribeRoutine<FormatIdentityParameters>>("pg_get_function_identity_arguments", {kOid},
                                                     kText);
  set.Add<DescribeRoutine<FormatRoutineResult>>("pg_get_function_result", {kOid}, kText);
  set.Add<TestVisibility>("pg_function_is_visible", {kOid}, kBool);
}

}  // namespace snapshard::sql
