// Functions and procedures.

#include <absl/strings/ascii.h>

#include "sql/catalog/extensions.h"
#include "sql/catalog/format.h"
#include "sql/catalog/grants.h"
#include "sql/catalog/routine_format.h"
#include "sql/catalog/stored_calls.h"
#include "sql/catalog/triggers.h"
#include "sql/catalog/user_types.h"
#include "sql/ddl/ddl_editor.h"
#include "sql/routine/validation.h"

namespace snapshard::sql {
namespace {

using enum ast::ParameterMode;

constexpr size_t kMaxParameterCount = 100;  // As in PostgreSQL, for inputs.

Error MakeDefinitionError(std::string message) {
  return {.code = sql_state::kInvalidFunctionDefinition, .message = std::move(message)};
}

Status CheckNextParameter(const RoutineDefinition& routine, const RoutineParameter& parameter) {
  const bool is_argument = parameter.IsInput() || routine.is_procedure;
  if (parameter.default_value && !parameter.IsInput())
    return MakeDefinitionError("only input parameters can have default values");
  for (const RoutineParameter& earlier : routine.parameters) {
    if (is_argument && earlier.mode == kVariadic)
      return MakeDefinitionError("VARIADIC parameter must be the last input parameter");
    if (is_argument && earlier.default_value && !parameter.default_value)
      return MakeDefinitionError(
          "parameters after one with a default value must also have defaults");
    if (!parameter.name.empty() && earlier.name == parameter.name &&
        ((earlier.IsInput() && parameter.IsInput()) ||
         (earlier.IsOutput() && parameter.IsOutput()) || routine.language != "sql"))
      return MakeDefinitionError(
          fmt::format(R"(parameter name "{}" used more than once)", parameter.name));
  }
  if (routine.parameters.size() < kMaxColumnCount &&
      (!is_argument || routine.ListInputTypeIds().size() < kMaxParameterCount))
    return {};
  return MakeError(sql_state::kTooManyArguments,
                   "functions cannot have more than {} inputs and {} parameters",
                   kMaxParameterCount, kMaxColumnCount);
}

// Views and stored defaults rely on the result and on the ways to call `routine`.
Status CheckReplacement(const Catalog& catalog, const RoutineDefinition& routine,
                        const RoutineDefinition& replacement) {
  if (routine.is_procedure != replacement.is_procedure)
    return MakeError(sql_state::kWrongObjectType, "cannot change routine kind");
  const auto describe = [](const DataType& field) {
    return std::tie(field.name, field.type, field.domain_id);
  };
  if (routine.result_type_id != replacement.result_type_id ||
      routine.returns_set != replacement.returns_set ||
      !std::ranges::equal(GetResultType(catalog, routine).fields,
                          GetResultType(catalog, replacement).fields, {}, describe, describe))
    return MakeDefinitionError("cannot change return type of existing function");
  auto next = replacement.parameters.begin();
  for (const RoutineParameter& parameter : routine.parameters) {
    if (!parameter.IsInput()) continue;
    while (!next->IsInput()) ++next;
    if (!parameter.name.empty() && parameter.name != next->name)
      return MakeDefinitionError(
          fmt::format(R"(cannot change name of input parameter "{}")", parameter.name));
    if (parameter.default_value && !next->default_value)
      return MakeDefinitionError("cannot remove parameter defaults from existing function");
    if ((parameter.mode == kVariadic) != (next++->mode == kVariadic))
      return MakeError(sql_state::kFeatureNotSupported,
                       "adding or removing VARIADIC is not supported");
  }
  return {};
}

Status ApplySetting(const ast::SetVariable& change, std::vector<StoredSetting>& settings) {
  using enum ast::SetVariable::Kind;
  const std::string name = absl::AsciiStrToLower(change.name);
  std::erase_if(settings, [&](const StoredSetting& setting) {
    return change.kind == kResetAll || setting.name == name;
  });
  if (change.kind != kSet) return {};
  ASSIGN_OR_RETURN(std::string text, JoinVariableItems(name, change.values));
  settings.push_back({name, std::move(text), change.values});
  return {};
}

bool RevokesFromPublic(const ast::GrantExecution& statement) {
  return !statement.is_grant && std::ranges::count(statement.grantees, kPublicRole) > 0;
}

}  // namespace

Status DdlEditor::Apply(const ast::CreateRoutine& statement) {
  ASSIGN_OR_RETURN(const SchemaDefinition* schema, ResolveCreationSchema(statement.name));
  RoutineDefinition routine{
      {.schema_id = schema->id, .name = statement.name.name, .owner = options_.access.role}};
  ApplyDefaultPrivileges(*catalog_, 'f', routine);
  routine.is_procedure = statement.is_procedure;
  routine.returns_set = statement.returns_set;
  routine.language = statement.language;
  routine.body = statement.body;
  routine.has_strict_body = options_.access.is_strict && GetActiveClusterVersion() >= 6;
  for (const ast::RoutineParameter& node : statement.parameters)
    RETURN_IF_ERROR(AddParameter(node, routine));
  RETURN_IF_ERROR(SetResultType(statement, routine));
  RETURN_IF_ERROR(ApplyRoutineOptions(statement.options, routine));

  if (const RoutineDefinition* existing = FindSameSignature(routine);
      existing != nullptr && statement.has_or_replace) {
    RETURN_IF_ERROR(CheckOwner(*existing, existing->GetKindName()));
    RETURN_IF_ERROR(CheckReplacement(*catalog_, *existing, routine));
    static_cast<OwnedObject&>(routine) = *existing;
  } else {
    routine.id = AllocateId();
  }
  routine.dependency_ids = ListRoutineDependencies(*catalog_, routine);
  RETURN_IF_ERROR(StoreRoutine(routine));
  return options_.access.is_restoring ? Status()
                                      : program::ValidateBody(*catalog_, options_.access, routine);
}

Status DdlEditor::AddParameter(const ast::RoutineParameter& node,
                               RoutineDefinition& routine) const {
  ASSIGN_OR_RETURN(const ResolvedType resolved,
                   ResolveDeclaredType(*catalog_, options_.access, node.type));
  const Type type = resolved.type.type.WithoutModifier();
  if (node.mode == kVariadic && !type.is_array)
    return MakeDefinitionError("VARIADIC parameter must be an array");
  if (type.Is(TypeId::kVoid))
    return MakeError(sql_state::kFeatureNotSupported, "a parameter of type void is not supported");
  RoutineParameter parameter{node.name, node.mode, resolved.id};
  if (node.default_value != nullptr) {
    TableDefinition value_table;
    value_table.columns = {{node.name, type}};
    ASSIGN_OR_RETURN(parameter.default_value, BindDefault(value_table, 0, *node.default_value));
    if (parameter.default_value == nullptr) parameter.default_value = MakeConstant({}, type);
    // These could close a cycle of dependencies, which no dump can restore.
    if (!ListCalledRoutines(parameter.default_value).empty() ||
        !ListNamedRelations(parameter.default_value).empty())
      return MakeError(
          sql_state::kFeatureNotSupported,
          "a relation or a user-defined function in the default of a parameter is not supported");
  }
  RETURN_IF_ERROR(CheckNextParameter(routine, parameter));
  routine.parameters.push_back(std::move(parameter));
  return {};
}

Status DdlEditor::SetResultType(const ast::CreateRoutine& statement,
                                RoutineDefinition& routine) const {
  ObjectId& id = routine.result_type_id;
  if (const std::string name = statement.result_type ? statement.result_type->type.name.name : "";
      name == "trigger" || name == "event_trigger") {
    id = name == "trigger" ? kTriggerTypeId : kEventTriggerTypeId;
    if (routine.language == "plpgsql" && routine.parameters.empty() && !routine.returns_set)
      return {};
    return MakeDefinitionError(
        "a trigger function must be in PL/pgSQL, have no parameters and return no set");
  }
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.IsOutput())
      id = id != 0 || routine.is_procedure ? Type(TypeId::kRecord).GetOid() : parameter.type_id;
  }
  if (statement.result_type) {
    ASSIGN_OR_RETURN(const ResolvedType written,
                     ResolveDeclaredType(*catalog_, options_.access, *statement.result_type));
    if (id != 0 && id != written.id)
      return MakeDefinitionError("function result type must match the OUT parameters");
    id = written.id;
  }
  if (id == 0 && routine.is_procedure) id = Type(TypeId::kVoid).GetOid();
  return id != 0 ? Status() : MakeDefinitionError("function result type must be specified");
}

Status DdlEditor::ApplyRoutineOptions(const ast::RoutineOptions& options,
                                      RoutineDefinition& routine) const {
  if (routine.is_procedure && (options.volatility || options.parallel_mode || options.is_strict ||
                               options.is_leakproof || options.cost || options.row_count))
    return MakeDefinitionError("invalid attribute in procedure definition");
  if (options.is_leakproof == true) RETURN_IF_ERROR(CheckSuperuser("define a leakproof function"));
  for (const auto& estimate : {options.cost, options.row_count}) {
    if (estimate && std::strtof(estimate->c_str(), nullptr) <= 0)
      return MakeError(sql_state::kInvalidParameterValue, "COST and ROWS must be positive");
  }
  if (options.row_count && !routine.returns_set)
    return MakeError(sql_state::kInvalidParameterValue,
                     "ROWS is not applicable when function does not return a set");
  if (const auto& mode = options.parallel_mode) {
    if (mode != "safe" && mode != "restricted" && mode != "unsafe")
      return MakeError(sql_state::kSyntaxError,
                       R"(parameter "parallel" must be SAFE, RESTRICTED, or UNSAFE)");
    routine.parallel_mode = mode == "unsafe" ? "" : *mode;
  }
  if (options.volatility)
    routine.volatility = static_cast<Volatility>(
        std::ranges::find(kVolatilityNames, *options.volatility) - kVolatilityNames.begin());
  routine.is_strict = options.is_strict.value_or(routine.is_strict);
  routine.is_security_definer = options.is_security_definer.value_or(routine.is_security_definer);
  routine.is_leakproof = options.is_leakproof.value_or(routine.is_leakproof);
  routine.cost = options.cost.value_or(routine.cost);
  routine.row_count = options.row_count.value_or(routine.row_count);
  for (const ast::SetVariable& change : options.settings)
    RETURN_IF_ERROR(ApplySetting(change, routine.settings));
  return {};
}

const RoutineDefinition* DdlEditor::FindSameSignature(const RoutineDefinition& routine) const {
  for (const RoutineDefinition* other : catalog_->ListRoutines(routine.name)) {
    if (other->id != routine.id && other->schema_id == routine.schema_id &&
        other->ListInputTypeIds() == routine.ListInputTypeIds())
      return other;
  }
  return nullptr;
}

Status DdlEditor::CheckStoredResults(const RoutineDefinition& old, const RoutineDefinition& routine,
                                     const TableDefinition& table) {
  if ((std::tie(old.body, old.is_strict, old.volatility) ==
           std::tie(routine.body, routine.is_strict, routine.volatility) &&
       routine.settings.empty()) ||
      std::ranges::count(ListUsedTypeIds(table), routine.id) == 0)
    return {};
  return MakeError(
      sql_state::kFeatureNotSupported,
      R"(changing function {} is not supported while a check, an index or a generated column of table "{}" calls it)",
      routine.name, table.name);
}

Status DdlEditor::StoreRoutine(RoutineDefinition routine) {
  const auto* old = catalog_->Find<RoutineDefinition>(routine.id);
  if (old != nullptr) routine.event_triggers = old->event_triggers;
  if (FindSameSignature(routine) != nullptr)
    return MakeError(sql_state::kDuplicateFunction,
                     R"(function "{}" already exists with same argument types)", routine.name);
  for (const TableDefinition* table : catalog_->ListDependents<TableDefinition>(routine.id)) {
    if (old != nullptr) RETURN_IF_ERROR(CheckStoredResults(*old, routine, *table));
  }
  Store(routine.id, routine);
  if (routine.IsTrigger()) UpdateTriggers(routine);
  for (const TableDefinition* dependent : catalog_->ListDependents<TableDefinition>(routine.id)) {
    if (auto table = UpdateStoredCalls(*catalog_, CopyTable(dependent->id)))
      StoreTable(*std::move(table));
  }
  return {};
}

Status DdlEditor::Apply(const ast::AlterRoutine& statement) {
  ASSIGN_OR_RETURN(const RoutineDefinition* existing,
                   ResolveRoutine(*catalog_, options_.access, statement.routine));
  RETURN_IF_ERROR(CheckOwner(*existing, existing->GetKindName()));
  RoutineDefinition routine = *existing;
  RETURN_IF_ERROR(ApplyRoutineOptions(statement.options, routine));
  if (statement.new_name || statement.new_schema) {
    routine.name = statement.new_name.value_or(routine.name);
    const std::string& schema_name = catalog_->Find<SchemaDefinition>(routine.schema_id)->name;
    ASSIGN_OR_RETURN(
        const SchemaDefinition* schema,
        ResolveCreationSchema({statement.new_schema.value_or(schema_name), routine.name}));
    routine.schema_id = schema->id;
  }
  if (statement.new_owner) RETURN_IF_ERROR(ChangeOwner(routine, *statement.new_owner));
  routine.comment = statement.comment.value_or(routine.comment);
  return StoreRoutine(routine);
}

Status DdlEditor::Apply(const ast::GrantExecution& statement) {
  std::vector<const RoutineDefinition*> routines;
  for (const ast::RoutineName& name : statement.routines) {
    if (!statement.is_all_in_schemas) {
      const auto routine = ResolveRoutine(*catalog_, options_.access, name);
      const SchemaDefinition* location =
          name.kind == "procedure" ? nullptr : FindFunctionSchema(*catalog_, name.name);
      // A backup names each routine of the catalog with its parameters.
      if (location != nullptr && (routine.GetStatus().HasCode(sql_state::kUndefinedFunction) ||
                                  (options_.access.is_restoring && !name.parameters))) {
        RETURN_IF_ERROR(GrantExtensionFunctions(statement, *location, {name.name.name}));
        continue;
      }
      RETURN_IF_ERROR(routine.GetStatus());
      routines.push_back(*routine);
      continue;
    }
    ASSIGN_OR_RETURN(const SchemaDefinition* schema, ResolveSchema(name.name.name));
    for (const RoutineDefinition* routine : catalog_->List<RoutineDefinition>()) {
      if (routine->schema_id == schema->id &&
          (name.kind == "routine" || name.kind == routine->GetKindName()))
        routines.push_back(routine);
    }
    if (name.kind == "procedure") continue;
    if ((schema->id == kSystemSchemaId || schema->id == kInformationSchemaId) &&
        RevokesFromPublic(statement)) {
      return MakeError(
          sql_state::kFeatureNotSupported,
          R"(revoking EXECUTE on the built-in functions of schema "{}" from PUBLIC is not supported)",
          schema->name);
    }
    RETURN_IF_ERROR(GrantExtensionFunctions(statement, *schema, ListExtensionFunctions(*schema)));
  }
  for (const std::string& name : statement.grantees) {
    ASSIGN_OR_RETURN(const std::string grantee, name == kPublicRole ? name : ResolveRole(name));
    for (const RoutineDefinition* listed : routines) {
      RoutineDefinition routine = *catalog_->Find<RoutineDefinition>(listed->id);
      RETURN_IF_ERROR(CheckOwner(routine, routine.GetKindName()));
      UpdateGrants(routine, grantee, kExecutePrivilege, statement.is_grant);
      Store(routine.id, routine);
    }
  }
  return {};
}

Status DdlEditor::GrantExtensionFunctions(const ast::GrantExecution& statement,
                                          SchemaDefinition schema,
                                          const std::vector<std::string>& function_names) {
  if (function_names.empty()) return {};
  if (!CheckOwner(schema, "schema").IsOk()) {
    AddNotice(sql_state::kWarning,
              fmt::format(R"(no privileges could be {} for the extensions of schema "{}")",
                          statement.is_grant ? "granted" : "revoked", schema.name));
    return {};
  }
  const auto old_grants = schema.function_grants;
  for (const std::string& name : statement.grantees) {
    ASSIGN_OR_RETURN(const std::string grantee, name == kPublicRole ? name : ResolveRole(name));
    for (const std::string& function_name : function_names)
      UpdateFunctionGrants(schema, function_name, grantee, statement.is_grant);
  }
  if (schema.function_grants != old_grants) Store(schema.id, schema);
  return {};
}

Status DdlEditor::Apply(const ast::DropRoutines& statement) {
  is_drop_statement_ = true;
  for (const ast::RoutineName& name : statement.routines) {
    const auto routine = ResolveRoutine(*catalog_, options_.access, name);
    if (const Status& status = routine.GetStatus(); !status.IsOk()) {
      const bool is_missing = status.HasCode(sql_state::kUndefinedFunction) ||
                              status.HasCode(sql_state::kUndefinedObject) ||
                              status.HasCode(sql_state::kInvalidSchemaName);
      RETURN_IF_ERROR(SkipOrFail(statement.has_if_exists && is_missing, status.GetError()));
      continue;
    }
    RETURN_IF_ERROR(CheckOwner(**routine, (*routine)->GetKindName()));
    drop_targets_.insert((*routine)->id);
  }
  for (const ObjectId id : std::set(drop_targets_)) RemoveRoutine(id);
  const ast::RoutineName& first = statement.routines[0];
  return CheckDependents(statement.routines.size() == 1 ? first.kind + " " + first.name.ToString()
                                                        : "desired object(s)",
                         statement.is_cascade);
}

void DdlEditor::RemoveRoutine(ObjectId id) {
  const auto* routine = catalog_->Find<RoutineDefinition>(id);
  if (routine == nullptr) return;  // It was a dependent of an earlier object.
  if (!drop_targets_.contains(id))
    dependents_.push_back("function " + FormatRoutineName(*catalog_, options_.access, *routine));
  for (const EventTrigger& trigger : routine->event_triggers)
    dependents_.push_back("event trigger " + trigger.name);
  ApplyChange({.definitions = {{id, std::nullopt}}});
  for (const ObjectId view_id : ListDependentViews(id)) RemoveDependent(view_id);
  RemoveDefaultsThatUse(id, ListCalledRoutines);
  for (const TableDefinition* table : catalog_->ListDependents<TableDefinition>(id))
    RemoveTypeUses(table->id, id);
  for (const TableDefinition* table : catalog_->ListDependents<TableDefinition>(id))
    RemoveTriggersIf(table->id, [&](const auto& trigger) {
      return std::ranges::count(ListTriggerRoutines(trigger), id) > 0;
    });
}

void DdlEditor::RemoveDependentRoutines(ObjectId id) {
  for (const RoutineDefinition* routine : catalog_->ListDependents<RoutineDefinition>(id))
    RemoveRoutine(routine->id);
}

}  // namespace snapshard::sql
