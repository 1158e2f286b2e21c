#include "sql/catalog/routines.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/catalog/extensions.h"
#include "sql/catalog/printed_collations.h"
#include "sql/catalog/routine_format.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/registry.h"

namespace snapshard::sql {
namespace {

std::vector<DataType> ListColumnTypes(const Relation& relation) {
  std::vector<DataType> fields;
  const auto add_field = [&](const auto& column) {
    fields.push_back({.type = column.type,
                      .domain_id = column.domain_id,
                      .name = column.name,
                      .is_ascii_only = IsAsciiCollation(column.collation)});
  };
  if (relation.view != nullptr) std::ranges::for_each(relation.view->columns, add_field);
  if (!relation.IsTable()) return fields;
  for (const ColumnDefinition& column : relation.table->columns) {
    if (!column.is_dropped) add_field(column);
  }
  return fields;
}

// `id` may be that of its array type.
const UserTypeDefinition* FindCompositeType(const Catalog& catalog, ObjectId id) {
  if (id < kFirstUserObjectId) return nullptr;
  for (const ObjectId candidate : {id, id - 1}) {
    const auto* type = catalog.Find<UserTypeDefinition>(candidate);
    if (type != nullptr && type->IsComposite()) return type;
  }
  return nullptr;
}

Result<ResolvedType> ResolveColumnType(const Catalog& catalog, const AccessContext& access,
                                       const ast::NameList& names) {
  if (names.size() < 2 || names.size() > 3)
    return MakeError(sql_state::kSyntaxError, "improper %TYPE reference: {}",
                     fmt::join(names, "."));
  ASSIGN_OR_RETURN(
      const Relation relation,
      ResolveRelation(catalog, access, {names.size() == 3 ? names[0] : "", names.end()[-2]}));
  if (relation.virtual_table != nullptr)
    return MakeError(sql_state::kFeatureNotSupported,
                     "%TYPE of a system relation is not supported");
  for (const DataType& column : ListColumnTypes(relation)) {
    if (column.name == names.back())
      return ResolvedType{column.domain_id != 0 ? column.domain_id : column.type.GetOid(), column};
  }
  return MakeError(sql_state::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                   names.back(), relation.GetName());
}

// Whether a built-in function of that name has more parameters than `routine`, and the registry
// represents their defaults by shorter overloads. Those match a call, but no signature.
bool OmitsBuiltInDefaults(const RoutineDefinition& routine) {
  static constexpr std::pair<std::string_view, size_t> kParameterCounts[] = {
      {"jsonb_insert", 4},  {"jsonb_set", 4},
      {"make_interval", 7}, {"pg_create_logical_replication_slot", 4},
      {"pg_promote", 2},    {"pg_terminate_backend", 2}};
  return std::ranges::any_of(kParameterCounts, [&](const auto& entry) {
    return routine.name == entry.first && routine.ListInputTypeIds().size() < entry.second;
  });
}

// Whether `name` denotes a built-in function with the input types of `routine` instead of it.
bool IsHiddenByBuiltIn(const Catalog& catalog, const AccessContext& access,
                       const ast::QualifiedName& name, const RoutineDefinition& routine) {
  const auto schemas = ListSchemasBeforeBuiltIn(catalog, access, name);
  if (!schemas || std::ranges::count(*schemas, routine.schema_id, &SchemaDefinition::id) > 0)
    return false;
  const std::vector<ObjectId> type_ids = routine.ListInputTypeIds();
  return std::ranges::any_of(
      FindOverloads(GetBuiltInName(name.name)), [&](const FunctionDefinition* built_in) {
        return std::ranges::equal(built_in->argument_types, type_ids, {}, &Type::GetOid);
      });
}

}  // namespace

Value DataType::MakeNullRow() const {
  if (!IsRow()) return {};
  Record record{.fields = Row(fields.size())};
  for (const DataType& field : fields) {
    if (field.is_ascii_only) record.ascii_only_indexes.push_back(record.types.size());
    record.types.push_back(field.type);
    record.names.push_back(field.name);
  }
  return Value::FromRecord(std::move(record));
}

DataType DataType::FromRow(Type type, const Value& row) {
  DataType result{type};
  if (row.GetKind() != ValueKind::kRecord) return result;
  const Record& record = row.AsRecord();
  for (size_t index = 0; index < record.types.size(); ++index) {
    result.fields.push_back(
        {.type = record.types[index],
         .name = record.names.empty() ? fmt::format("f{}", index + 1) : record.names[index],
         .is_ascii_only = std::ranges::binary_search(record.ascii_only_indexes, index)});
  }
  return result;
}

DataType GetDataType(const Catalog& catalog, ObjectId type_id) {
  if (type_id == kEventTriggerTypeId) return {TypeId::kVoid};
  if (type_id == kTriggerTypeId) return {TypeId::kRecord};
  if (type_id >= kFirstUserObjectId && catalog.FindRelation(type_id).Exists())
    return {.type = TypeId::kRecord,
            .fields = ListColumnTypes(catalog.FindRelation(type_id)),
            .row_type_id = type_id};
  if (const UserTypeDefinition* composite = FindCompositeType(catalog, type_id)) {
    DataType result{.type = *ResolveTypeOid(catalog, type_id),
                    .row_type_id = composite->id == type_id ? type_id : 0};
    for (const NamedColumn& field : composite->fields)
      result.fields.push_back({.type = field.type,
                               .name = field.name,
                               .is_ascii_only = IsAsciiCollation(field.collation)});
    return result;
  }
  const auto* user_type = catalog.Find<UserTypeDefinition>(type_id);
  return {.type = *ResolveTypeOid(catalog, type_id),
          .domain_id = user_type != nullptr && user_type->is_domain ? type_id : 0,
          .is_ascii_only = user_type != nullptr && IsAsciiCollation(user_type->collation)};
}

DataType GetResultType(const Catalog& catalog, const RoutineDefinition& routine) {
  DataType result = GetDataType(catalog, routine.result_type_id);
  if (!routine.is_procedure &&
      std::ranges::count_if(routine.parameters, &RoutineParameter::IsOutput) < 2)
    return result;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (!parameter.IsOutput()) continue;
    result.fields.push_back(GetDataType(catalog, parameter.type_id));
    result.fields.back().name =
        parameter.name.empty() ? fmt::format("column{}", result.fields.size()) : parameter.name;
  }
  return result;
}

Result<ResolvedType> ResolveDeclaredType(const Catalog& catalog, const AccessContext& access,
                                         const ast::DeclaredType& declared) {
  if (!declared.column.empty()) return ResolveColumnType(catalog, access, declared.column);
  const ast::TypeName& name = declared.type;
  ASSIGN_OR_RETURN(const UserTypeDefinition* user_type, LookUpUserType(catalog, access, name.name));
  if (user_type != nullptr && user_type->IsComposite()) {
    const ObjectId id = user_type->id + (name.is_array ? 1 : 0);
    return ResolvedType{id, GetDataType(catalog, id)};
  }
  if (user_type != nullptr && user_type->is_domain) {
    ASSIGN_OR_RETURN(const Type type, GetValueType(*user_type, name));
    return ResolvedType{user_type->id,
                        {.type = type,
                         .domain_id = user_type->id,
                         .is_ascii_only = IsAsciiCollation(user_type->collation)}};
  }
  const Result<Type> type = ResolveTypeName(catalog, access, name);
  if (!type.IsOk()) {
    ASSIGN_OR_RETURN(const Relation relation, LookUpRelation(catalog, access, name.name));
    constexpr std::string_view kMissingNames[] = {"trigger",  "event_trigger",    "refcursor",
                                                  "cstring",  "language_handler", "anyarray",
                                                  "anyrange", "anymultirange"};
    if (!relation.Exists() && (std::ranges::count(kMissingNames, name.name.name) > 0 ||
                               name.name.name.starts_with("anycompatible")))
      return MakeError(sql_state::kFeatureNotSupported, "type {} is not supported in a function",
                       name.name.name);
    if (name.is_array || ListColumnTypes(relation).empty()) return type.GetStatus();
    return ResolvedType{relation.GetId(), GetDataType(catalog, relation.GetId())};
  }
  const TypeCategory category = type->GetElementType().GetCategory();
  if ((category == TypeCategory::kPseudo || category == TypeCategory::kUnknown) &&
      !type->Is(TypeId::kRecord) && !type->Is(TypeId::kVoid))
    return MakeError(sql_state::kFeatureNotSupported, "type {} is not supported in a function",
                     type->ToString());
  return ResolvedType{type->GetOid(), {*type}};
}

Result<std::vector<const RoutineDefinition*>> LookUpRoutines(const Catalog& catalog,
                                                             const AccessContext& access,
                                                             const ast::QualifiedName& name) {
  const std::vector<const RoutineDefinition*> all_routines = catalog.ListRoutines(name.name);
  std::vector<const RoutineDefinition*> routines;
  if (all_routines.empty()) return routines;
  std::vector<const SchemaDefinition*> schemas;
  if (name.schema.empty()) {
    schemas = GetSearchSchemas(catalog, access);
  } else if (const SchemaDefinition* schema = catalog.FindSchema(name.schema)) {
    RETURN_IF_ERROR(CheckPrivilege(catalog, access, *schema, kUsagePrivilege, "schema"));
    schemas = {schema};
  }
  for (const SchemaDefinition* schema : schemas) {
    for (const RoutineDefinition* routine : all_routines) {
      if (routine->schema_id == schema->id && std::ranges::count(routines, routine) == 0)
        routines.push_back(routine);
    }
  }
  return routines;
}

std::optional<std::vector<const SchemaDefinition*>> ListSchemasBeforeBuiltIn(
    const Catalog& catalog, const AccessContext& access, const ast::QualifiedName& name) {
  const Extension* extension = FindFunctionExtension(name.name);
  if (extension == nullptr && !name.schema.empty()) return std::nullopt;
  auto schemas = name.schema.empty() ? GetSearchSchemas(catalog, access)
                                     : std::vector{catalog.FindSchema(name.schema)};
  const auto location = std::ranges::find(
      schemas, extension == nullptr ? catalog.Find<SchemaDefinition>(kSystemSchemaId)
                                    : FindExtensionSchema(catalog, extension->name));
  if (location == schemas.end() && extension != nullptr) return std::nullopt;
  // pg_catalog is searched first unless the search path names it. In the extension's own schema,
  // PostgreSQL would refuse a routine with the same signature.
  schemas.erase(location == schemas.end() ? schemas.begin() : std::next(location), schemas.end());
  return schemas;
}

Result<const RoutineDefinition*> ResolveRoutine(const Catalog& catalog, const AccessContext& access,
                                                const ast::RoutineName& name) {
  if (!name.name.schema.empty() && catalog.FindSchema(name.name.schema) == nullptr)
    return MakeError(sql_state::kInvalidSchemaName, R"(schema "{}" does not exist)",
                     name.name.schema);
  ASSIGN_OR_RETURN(auto routines, LookUpRoutines(catalog, access, name.name));
  RoutineDefinition written;
  for (size_t index = 0; name.parameters && index < name.parameters->size(); ++index) {
    const ast::RoutineParameter& parameter = (*name.parameters)[index];
    ASSIGN_OR_RETURN(const ResolvedType type, ResolveDeclaredType(catalog, access, parameter.type));
    written.parameters.push_back({.mode = parameter.mode, .type_id = type.id});
  }
  const std::vector<ObjectId> type_ids = written.ListInputTypeIds();
  const auto has_kind = [&](const RoutineDefinition* routine) {
    return name.kind == "routine" || name.kind == routine->GetKindName();
  };
  // A backup names each routine by its input types alone.
  const bool lists_only_inputs =
      access.is_restoring &&
      std::ranges::count(routines, type_ids, &RoutineDefinition::ListInputTypeIds) > 0;
  std::erase_if(routines, [&](const RoutineDefinition* routine) {
    if (!name.parameters) return !has_kind(routine);
    // The outputs of a procedure may be listed without their mode.
    return routine->ListInputTypeIds() != type_ids &&
           !(!lists_only_inputs && routine->is_procedure && has_kind(routine) &&
             std::ranges::equal(routine->parameters, type_ids, {}, &RoutineParameter::type_id));
  });
  const auto is_hidden = [&](const auto* other) {
    return other->ListInputTypeIds() == routines[0]->ListInputTypeIds();
  };
  if (!std::ranges::all_of(routines, is_hidden))
    return MakeError(sql_state::kAmbiguousFunction, R"({} name "{}" is not unique)", name.kind,
                     name.name.ToString());
  if (routines.empty() || (IsHiddenByBuiltIn(catalog, access, name.name, *routines[0]) &&
                           !(name.parameters && OmitsBuiltInDefaults(*routines[0])))) {
    return MakeError(sql_state::kUndefinedFunction, "{} {}({}) does not exist", name.kind,
                     name.name.ToString(), FormatInputTypes(catalog, access, written));
  }
  if (has_kind(routines[0])) return routines[0];
  return MakeError(sql_state::kWrongObjectType, "{} is not a {}",
                   FormatRoutineSignature(catalog, access, *routines[0]), name.kind);
}

bool IsRoutineVisible(const Catalog& catalog, const AccessContext& access,
                      const RoutineDefinition& routine) {
  const std::vector<ObjectId> type_ids = routine.ListInputTypeIds();
  const auto routines = *LookUpRoutines(catalog, access, {.name = routine.name});
  const auto first = std::ranges::find(routines, type_ids, &RoutineDefinition::ListInputTypeIds);
  const bool denotes_user_routine =
      first != routines.end() &&
      !IsHiddenByBuiltIn(catalog, access, {.name = routine.name}, **first);
  // It is an extension's function, and pg_catalog has none of its name.
  if (routine.id < kFirstUserObjectId && FindFunctionExtension(routine.name) != nullptr) {
    return !denotes_user_routine &&
           std::ranges::count(GetSearchSchemas(catalog, access), routine.schema_id,
                              &SchemaDefinition::id) > 0;
  }
  return denotes_user_routine && (*first)->id == routine.id;
}

std::vector<ObjectId> ListRoutineDependencies(const Catalog& catalog,
                                              const RoutineDefinition& routine) {
  std::set<ObjectId> ids;
  const auto add_type = [&](ObjectId type_id) {
    if (type_id < kFirstUserObjectId) return;
    if (const UserTypeDefinition* composite = FindCompositeType(catalog, type_id))
      type_id = composite->id;
    const DataType type = GetDataType(catalog, type_id);
    ids.insert(type.type.is_array && type.domain_id == 0 ? type.type.GetElementType().GetOid()
                                                         : type_id);
  };
  add_type(routine.result_type_id);
  for (const RoutineParameter& parameter : routine.parameters) {
    add_type(parameter.type_id);
    TableDefinition value_table;
    value_table.columns = {{.default_value = parameter.default_value}};
    for (const ObjectId id : ListUsedTypeIds(value_table)) ids.insert(id);
  }
  return {ids.begin(), ids.end()};
}

}  // namespace snapshard::sql
