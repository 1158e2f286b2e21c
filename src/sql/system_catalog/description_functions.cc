#include "sql/system_catalog/description_functions.h"

#include <fmt/ranges.h>

#include "sql/binder/stored_views.h"
#include "sql/catalog/format.h"
#include "sql/catalog/grants.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/portable_definitions.h"
#include "sql/catalog/routine_format.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/function_set.h"
#include "sql/functions/missing_names.h"
#include "sql/functions/registry.h"
#include "sql/functions/string_functions.h"
#include "sql/parser/parser.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/system_catalog/system_tables.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using OptionalText = std::optional<std::string>;

constexpr int64_t kUtf8EncodingId = 6;

SystemCatalogHost& GetHost(const FunctionCall& call) { return call.GetHost<SystemCatalogHost>(); }

Relation FindRelation(const FunctionCall& call, int64_t id) {
  return GetHost(call).GetCatalog().FindRelation(static_cast<ObjectId>(id));
}

DefinitionFormatter MakeFormatter(const FunctionCall& call, const TableDefinition& table,
                                  bool is_pretty) {
  return {GetHost(call).GetCatalog(), GetHost(call).GetAccessContext(), table, is_pretty,
          call.GetSettings()};
}

OptionalText FormatTypeName(const Value& oid, const Value& modifier, const FunctionCall& call) {
  if (oid.IsNull()) return std::nullopt;
  std::optional<Type> type = Type::FromOid(oid.AsInteger());
  if (!type) {
    return FormatTypeId(GetHost(call).GetCatalog(), GetHost(call).GetAccessContext(),
                        oid.AsInteger())
        .value_or(oid.AsInteger() == 0 ? "-" : "???");
  }
  if (modifier.IsNull()) return type->ToString();
  type->modifier = static_cast<int32_t>(std::max<int64_t>(modifier.AsInteger(), Type::kNoModifier));
  return type->ToSql();
}

OptionalText DescribeIndex(const FunctionCall& call) {
  const Relation relation = FindRelation(call, call[0].AsInteger());
  if (relation.index == nullptr) return std::nullopt;
  const bool has_options = call.arguments.size() == 3;
  const DefinitionFormatter formatter =
      MakeFormatter(call, *relation.table, has_options && call[2].AsBool());
  if (!has_options || call[1].AsInteger() == 0) return formatter.FormatIndex(*relation.index);
  return formatter.FormatIndexColumn(*relation.index, call[1].AsInteger() - 1);
}

// Returns describe(table, constraint) for the constraint `id`.
template <typename Function>
OptionalText VisitConstraint(const Catalog& catalog, int64_t id, Function describe) {
  for (const auto* table : catalog.List<TableDefinition>()) {
    for (const IndexDefinition& index : table->indexes) {
      if (index.constraint != IndexConstraint::kNone && index.constraint_id == id)
        return describe(*table, index);
    }
    for (const CheckDefinition& check : table->checks) {
      if (check.id == id) return describe(*table, check);
    }
  }
  for (const auto* type : catalog.List<UserTypeDefinition>()) {
    for (const CheckDefinition& check : type->checks) {
      if (check.id == id) return describe(type->MakeValueTable(), check);
    }
  }
  OptionalText text;
  VisitForeignKeys(catalog, [&](const auto& table, const auto& key, ObjectId oid) {
    if (oid == id) text = describe(table, key);
  });
  return text;
}

Result<OptionalText> DescribeConstraint(int64_t id, std::optional<bool> is_pretty,
                                        const FunctionCall& call) {
  std::optional<Catalog> dump_catalog;
  if (id >= kFirstGenerationCheckId) {
    ASSIGN_OR_RETURN(dump_catalog, MakeDumpCatalog(GetHost(call).GetCatalog()));
  }
  return VisitConstraint(
      dump_catalog ? *dump_catalog : GetHost(call).GetCatalog(), id,
      [&](const TableDefinition& table, const auto& constraint) {
        return MakeFormatter(call, table, is_pretty.value_or(false)).FormatConstraint(constraint);
      });
}

OptionalText DescribeView(int64_t id, std::optional<bool> /*is_pretty*/, const FunctionCall& call) {
  const Relation relation = FindRelation(call, id);
  if (relation.view == nullptr && !relation.IsMaterializedView()) return std::nullopt;
  const ViewDefinition view = relation.IsTable() ? relation.table->MakeView() : *relation.view;
  const Catalog& catalog = GetHost(call).GetCatalog();
  return fmt::format(" {};", FormatViewQuery(catalog, GetHost(call).GetAccessContext(), view));
}

std::string GetRoleName(int64_t id, const FunctionCall& call) {
  if (id == kAdministratorId) return std::string(GetHost(call).GetAdministratorName());
  const auto* role = GetHost(call).GetCatalog().Find<RoleDefinition>(id);
  return role != nullptr ? role->name : fmt::format("unknown (OID={})", id);
}

// The only tablespace is the default one, which has no location.
std::string GetTablespaceLocation(int64_t /*id*/) { return {}; }

std::optional<bool> IsRelationVisible(int64_t id, const FunctionCall& call) {
  const Relation relation = FindRelation(call, id);
  if (!relation.Exists()) return std::nullopt;
  const Result<Relation> found = LookUpRelation(
      GetHost(call).GetCatalog(), GetHost(call).GetAccessContext(), {.name = relation.GetName()});
  return found.IsOk() && found->Exists() && found->GetId() == id;
}

std::optional<bool> IsTypeVisible(int64_t oid, const FunctionCall& call) {
  if (Type::FromOid(oid)) return true;
  const Catalog& catalog = GetHost(call).GetCatalog();
  const OptionalText name = FormatUserTypeOid(catalog, GetHost(call).GetAccessContext(), oid);
  if (!name) return std::nullopt;
  return name != FormatUserTypeOid(catalog, {.search_path = {}}, oid);
}

OptionalText OmitEmpty(const std::string& text) { return text.empty() ? OptionalText() : text; }

// Objects of all kinds share one range of IDs, so the name of the system table is not needed.
OptionalText GetComment(int64_t id, std::optional<std::string_view> /*table_name*/,
                        const FunctionCall& call) {
  const Catalog& catalog = GetHost(call).GetCatalog();
  if (const auto* schema = catalog.Find<SchemaDefinition>(id)) return OmitEmpty(schema->comment);
  if (const auto* type = catalog.Find<UserTypeDefinition>(id)) return OmitEmpty(type->comment);
  if (const auto routine = FindRoutine(GetHost(call), catalog, id))
    return OmitEmpty(routine->comment);
  if (const Relation relation = FindRelation(call, id); relation.Exists()) {
    return OmitEmpty(relation.index != nullptr ? relation.index->comment
                                               : relation.GetOwnedObject().comment);
  }
  return VisitConstraint(catalog, id, [](const TableDefinition&, const auto& constraint) {
    return OmitEmpty(GetConstraintComment(constraint));
  });
}

OptionalText GetColumnComment(int64_t id, int64_t number, const FunctionCall& call) {
  const Relation relation = FindRelation(call, id);
  if (relation.view != nullptr && number >= 1 && number <= std::ssize(relation.view->columns)) {
    const auto entry = relation.view->column_comments.find(number - 1);
    if (entry != relation.view->column_comments.end()) return entry->second;
  }
  if (!relation.IsTable() || number < 1 || number > std::ssize(relation.table->columns))
    return std::nullopt;
  return OmitEmpty(relation.table->columns[number - 1].comment);
}

Result<PrivilegeMask> ParsePrivileges(std::string_view text) {
  PrivilegeMask privileges = 0;
  for (const std::string_view word : SplitText(text, ",")) {
    const std::string text_name = ConvertToLowercase(TrimWhitespace(word));
    const auto* name =
        std::ranges::find(kPrivilegeNames, text_name == "temp" ? "temporary" : text_name);
    if (name == kPrivilegeNames.end()) {
      return MakeError(sql_state::kInvalidParameterValue, "unrecognized privilege type: \"{}\"",
                       word);
    }
    privileges |= 1 << (name - kPrivilegeNames.begin());
  }
  return privileges;
}

// `role` is a name, which must exist, or an OID.
Result<std::string> ResolveRoleName(const Value& role, const FunctionCall& call) {
  if (role.GetKind() != ValueKind::kString) return GetRoleName(role.AsInteger(), call);
  const std::string_view name = role.AsString();
  if (name != GetHost(call).GetAdministratorName() &&
      GetHost(call).GetCatalog().FindRole(name) == nullptr) {
    RETURN_IF_ERROR(CheckNotPredefinedRole(name));
    return MakeError(sql_state::kUndefinedObject, "role \"{}\" does not exist", name);
  }
  return std::string(name);
}

// Returns the context of the first of `max_argument_count` arguments, or else that of the current
// user.
Result<AccessContext> ResolveTestedUser(const FunctionCall& call, size_t max_argument_count = 3) {
  AccessContext access = GetHost(call).GetAccessContext();
  if (call.arguments.size() < max_argument_count) return access;
  if (call[0].GetKind() == ValueKind::kString && call[0].AsString() == kPublicRole) {
    access.role = kPublicRole;
  } else {
    ASSIGN_OR_RETURN(access.role, ResolveRoleName(call[0], call));
  }
  access.is_administrator = access.role == GetHost(call).GetAdministratorName();
  return access;
}

// `object` is an OID, or a name for the reg* type `type`.
Result<Value> ResolveObject(const Value& object, TypeId type, const FunctionCall& call) {
  if (object.GetKind() != ValueKind::kString) return object;
  const Type source = kText;
  return std::get<ScalarFunction>(FindCast(source, type)->function->implementation)(
      {{&object, 1}, {&source, 1}, type, call.context});
}

// The arguments are an optional role name, the name or OID of an object of the reg* type `kType`,
// and a list of privileges.
template <TypeId kType>
Result<Value> TestPrivilege(const FunctionCall& call) {
  ASSIGN_OR_RETURN(const auto latest, GetHost(call).FindLatestPrivileges());
  const Catalog& catalog = latest != nullptr ? *latest : GetHost(call).GetCatalog();
  ASSIGN_OR_RETURN(const AccessContext access, ResolveTestedUser(call));
  ASSIGN_OR_RETURN(const Value id, ResolveObject(call.arguments.end()[-2], kType, call));
  ASSIGN_OR_RETURN(const PrivilegeMask privileges,
                   ParsePrivileges(call.arguments.back().AsString()));
  const OwnedObject* object = catalog.Find<SchemaDefinition>(id.AsInteger());
  std::optional<RoutineDefinition> routine;
  if (kType == kRegprocedure) {
    routine = FindRoutine(GetHost(call), catalog, id.AsInteger());
    object = routine ? &*routine : nullptr;
  }
  if (kType == kRegclass) {
    const Relation relation = catalog.FindRelation(id.AsInteger());
    object = relation.Exists() ? &relation.GetOwnedObject() : nullptr;
  }
  return object == nullptr ? Value()
                           : Value::FromBool(HasPrivilege(catalog, access, *object, privileges));
}

// The arguments are [user,] relation, the name or number of a column if `kHasColumn`, and
// privileges.
template <bool kHasColumn>
Result<Value> TestColumnPrivilege(const FunctionCall& call) {
  ASSIGN_OR_RETURN(const auto latest, GetHost(call).FindLatestPrivileges());
  const Catalog& catalog = latest != nullptr ? *latest : GetHost(call).GetCatalog();
  ASSIGN_OR_RETURN(const AccessContext access, ResolveTestedUser(call, kHasColumn ? 4 : 3));
  ASSIGN_OR_RETURN(const Value id,
                   ResolveObject(call.arguments.end()[kHasColumn ? -3 : -2], kRegclass, call));
  ASSIGN_OR_RETURN(const PrivilegeMask privileges,
                   ParsePrivileges(call.arguments.back().AsString()));
  const Relation relation = catalog.FindRelation(id.AsInteger());
  if (!relation.Exists()) return Value();
  if (!kHasColumn)
    return Value::FromBool(HasAnyColumnPrivilege(catalog, access, relation, privileges));
  const Value& column = call.arguments.end()[-2];
  const bool has_name = column.GetKind() == ValueKind::kString;
  const std::vector<ColumnDefinition> columns = ListColumns(relation);
  for (ColumnPosition position = 0; position < columns.size(); ++position) {
    if (!columns[position].is_dropped && (has_name ? columns[position].name == column.AsString()
                                                   : position + 1 == column.AsInteger()))
      return Value::FromBool(HasColumnPrivilege(catalog, access, relation, position, privileges));
  }
  if (!has_name) return Value();
  return MakeError(sql_state::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                   column.AsString(), relation.GetName());
}

// The arguments are [user,] the name or OID of a database, and privileges.
Result<Value> TestDatabasePrivilege(const FunctionCall& call) {
  ASSIGN_OR_RETURN(const AccessContext access, ResolveTestedUser(call));
  ASSIGN_OR_RETURN(const PrivilegeMask privileges,
                   ParsePrivileges(call.arguments.back().AsString()));
  const Catalog& catalog = GetHost(call).GetCatalog();
  const Value& argument = call.arguments.end()[-2];
  const DatabaseDefinition* database = nullptr;
  if (argument.GetKind() == ValueKind::kString) {
    ASSIGN_OR_RETURN(
        database, ResolveDatabase(catalog, argument.AsString(), access.configured_database_name));
  } else {
    for (const DatabaseDefinition* listed : ListDatabases(catalog)) {
      if (std::cmp_equal(listed->id, argument.AsInteger())) database = listed;
    }
  }
  if (database == nullptr) return Value();
  return Value::FromBool(
      HasPrivilege(catalog, access, DescribeDatabase(*database, ""), privileges));
}

// The arguments are [user,] role and mode. Every role inherits, so the mode makes no difference.
Result<Value> TestRole(const FunctionCall& call) {
  ASSIGN_OR_RETURN(const AccessContext access, ResolveTestedUser(call));
  ASSIGN_OR_RETURN(const std::string role, ResolveRoleName(call.arguments.end()[-2], call));
  const std::string_view mode = call.arguments.back().AsString();
  const std::string name = ConvertToLowercase(TrimWhitespace(mode));
  if (name != "usage" && name != "member") {
    return MakeError(sql_state::kInvalidParameterValue, "unrecognized privilege type: \"{}\"",
                     mode);
  }
  ASSIGN_OR_RETURN(const auto latest, GetHost(call).FindLatestPrivileges());
  return Value::FromBool(
      HasRole(latest != nullptr ? *latest : GetHost(call).GetCatalog(), access, role));
}

Value ReturnNull() { return {}; }

// array_in is the only function of pg_catalog that has an OID.
Value ConvertOidToFunction(int64_t id, const FunctionCall& call) {
  if (const auto name = FormatRoutineReference(id, call)) return Value::FromNamedOid(id, *name);
  if (id != kArrayInputFunctionId)
    return Value::FromNamedOid(id, id == 0 ? "-" : std::to_string(id));
  return Value::FromNamedOid(
      id, call.result_type.Is(kRegproc) ? "array_in" : "array_in(cstring,oid,integer)");
}

Result<Value> ConvertNameToFunction(std::string_view name, const FunctionCall& call) {
  for (const ObjectId id : {ObjectId{0}, kArrayInputFunctionId}) {
    Value function = ConvertOidToFunction(id, call);
    const std::string text = FormatValue(call.result_type, function);
    if (name == text || name == "pg_catalog." + text) return function;
  }
  const Result<ObjectId> id = ParseRoutineReference(name, call);
  if (id.IsOk()) return ConvertOidToFunction(*id, call);
  // Built-in functions have no OID.
  const std::string_view qualified_name = name.substr(0, name.find('('));
  const std::string_view function_name = qualified_name.substr(qualified_name.rfind('.') + 1);
  if (FindOverloads(function_name).empty() && !IsMissingFunction(function_name, {}))
    return id.GetStatus();
  return MakeError(sql_state::kFeatureNotSupported, "{} value \"{}\" is not supported",
                   call.result_type.ToString(), name);
}

Result<Value> GetDefaultAccessList(std::string_view object_kind, int64_t owner_id,
                                   const FunctionCall& call) {
  static constexpr struct {
    std::string_view kinds, owner_letters, public_letters;
  } kDefaults[] = {{"c", "", ""},        {"d", "CTc", "Tc"}, {"f", "X", "X"}, {"FS", "U", ""},
                   {"lT", "U", "U"},     {"L", "rw", ""},    {"n", "UC", ""}, {"p", "sA", ""},
                   {"r", "arwdDxt", ""}, {"s", "rwU", ""},   {"t", "C", ""}};
  const std::string owner = QuoteIdentifier(GetRoleName(owner_id, call));
  for (const auto& [kinds, owner_letters, public_letters] : kDefaults) {
    if (kinds.find_first_of(object_kind) == std::string_view::npos) continue;
    Row items;
    if (!public_letters.empty())
      items.push_back(Value::FromString(fmt::format("={}/{}", public_letters, owner)));
    if (!owner_letters.empty())
      items.push_back(Value::FromString(fmt::format("{0}={1}/{0}", owner, owner_letters)));
    return Value::FromArray(std::move(items));
  }
  return MakeError(sql_state::kInvalidParameterValue,
                   "unrecognized object type abbreviation: \"{}\"", object_kind);
}

Result<std::unique_ptr<RowGenerator>> ListOptions(const Array& options) {
  Row values;
  for (const Value& option : options.elements) {
    if (option.IsNull())
      return MakeError(sql_state::kNullValueNotAllowed,
                       "null array element not allowed in this context");
    const std::string_view text = option.AsString();
    const size_t separator = text.find('=');
    values.push_back(Value::FromString(text.substr(0, separator)));
    values.push_back(separator == std::string_view::npos
                         ? Value()
                         : Value::FromString(text.substr(separator + 1)));
  }
  return MakeListGenerator(std::move(values));
}

Result<std::unique_ptr<RowGenerator>> ListKeywordRows() {
  Row values;
  for (const auto& [word, category] : ListKeywords()) {
    values.push_back(Value::FromString(word));
    values.push_back(Value::FromString(std::string_view(&category, 1)));
  }
  return MakeListGenerator(std::move(values));
}

std::optional<bool> IsCollationVisible(int64_t id) {
  if (IsCollationId(id)) return true;
  return std::nullopt;
}

void AddCatalogReaders(FunctionSet& set) {
  AddRoutineReaders(set);
  AddPartitionReaders(set);
  AddPublicationReaders(set);
  set.Add<DescribeIndex>("pg_get_indexdef", {kOid}, kText);
  set.Add<DescribeIndex>("pg_get_indexdef", {kOid, kInt4, kBool}, kText);
  set.Add<DescribeConstraint>("pg_get_constraintdef", {kOid, kBool}, kText);
  set.Add<DescribeView>("pg_get_viewdef", {kRegclass, kBool}, kText);
  set.Add<FormatTypeName>("format_type", {kOid, kInt4}, kText).AcceptNulls();
  set.Add<IsTypeVisible>("pg_type_is_visible", {kOid}, kBool);
  set.Add<GetTablespaceLocation>("pg_tablespace_location", {kOid}, kText);
  set.Add<GetRoleName>("pg_get_userbyid", {kOid}, kName);
  set.Add<GetDefaultAccessList>("acldefault", {kChar, kOid}, Type::ArrayOf(kAclItem));
  set.Add<IsCollationVisible>("pg_collation_is_visible", {kOid}, kBool);
  for (const TypeId role : {kName, kOid}) {
    set.AddDefinition("pg_has_role", {role, kText}, kBool, TestRole);
    for (const TypeId user : {kName, kOid})
      set.AddDefinition("pg_has_role", {user, role, kText}, kBool, TestRole);
  }
  set.Add<IsRelationVisible>("pg_table_is_visible", {kOid}, kBool);
  set.Add<GetComment>("obj_description", {kOid, kName}, kText);
  set.Add<GetColumnComment>("col_description", {kOid, kInt4}, kText);
  for (const TypeId object : {kText, kOid}) {
    for (const auto& [name, function] :
         {std::pair("has_table_privilege", &TestPrivilege<kRegclass>),
          std::pair("has_sequence_privilege", &TestPrivilege<kRegclass>),
          std::pair("has_function_privilege", &TestPrivilege<kRegprocedure>),
          std::pair("has_any_column_privilege", &TestColumnPrivilege<false>),
          std::pair("has_database_privilege", &TestDatabasePrivilege),
          std::pair("has_schema_privilege", &TestPrivilege<kRegnamespace>)}) {
      set.AddDefinition(name, {object, kText}, kBool, function);
      for (const TypeId user : {kName, kOid})
        set.AddDefinition(name, {user, object, kText}, kBool, function);
    }
    for (const TypeId column : {kText, kInt2}) {
      set.AddDefinition("has_column_privilege", {object, column, kText}, kBool,
                        TestColumnPrivilege<true>);
      for (const TypeId user : {kName, kOid})
        set.AddDefinition("has_column_privilege", {user, object, column, kText}, kBool,
                          TestColumnPrivilege<true>);
    }
  }
}

void AddFormatters(FunctionSet& set) {
  set.Add("pg_get_expr", {kPgNodeTree, kOid, kBool}, kText,
          [](std::string_view text, int64_t /*table_id*/, std::optional<bool> is_pretty) {
            return is_pretty.value_or(false) ? RemoveOuterParentheses(text) : text;
          });
  set.Add("pg_encoding_to_char", {kInt4}, kName,
          [](int64_t id) { return std::string_view(id == kUtf8EncodingId ? "UTF8" : ""); });
  set.AddSetReturning<ListOptions>("pg_options_to_table", {Type::ArrayOf(kText)}, kRecord)
      .SetColumns({{"option_name", kText}, {"option_value", kText}});
  set.AddSetReturning<ListKeywordRows>("pg_get_keywords", {}, kRecord)
      .SetColumns({{"word", kText}, {"catcode", kChar}});
}

// psql's queries name these. No such object exists, and PostgreSQL too returns NULL for a missing
// one.
void AddFunctionsOfAbsentObjects(FunctionSet& set) {
  for (const char* name : {"pg_get_statisticsobjdef_columns", "pg_get_function_sqlbody"}) {
    set.Add<ReturnNull>(name, {kOid}, kText);
  }
  set.AddDefinition("pg_get_ruledef", {kOid, kBool}, kText, CallScalar<ReturnNull>,
                    /*optional_count=*/1);
  set.Add<ReturnNull>("shobj_description", {kOid, kName}, kText);
  for (const char* kind : {"opclass", "operator", "opfamily"}) {
    set.Add<ReturnNull>(fmt::format("pg_{}_is_visible", kind), {kOid}, kBool);
  }
}

}  // namespace

void RegisterDescriptionFunctions() {
  FunctionSet readers;
  AddCatalogReaders(readers);
  std::vector<FunctionDefinition> definitions(readers.GetFunctions().begin(),
                                              readers.GetFunctions().end());
  for (FunctionDefinition& definition : definitions) definition.volatility = Volatility::kStable;
  FunctionSet others;
  AddFormatters(others);
  AddFunctionsOfAbsentObjects(others);
  definitions.insert(definitions.end(), others.GetFunctions().begin(), others.GetFunctions().end());
  RegisterFunctions(std::move(definitions));
  for (const TypeId type : {kRegproc, kRegprocedure}) {
    RegisterCast(CoercionContext::kExplicit, {.argument_types = {kText},
                                              .result_type = type,
                                              .implementation = CallScalar<ConvertNameToFunction>,
                                              .volatility = Volatility::kStable});
    RegisterCast(CoercionContext::kImplicit, {.argument_types = {kOid},
                                              .result_type = type,
                                              .implementation = CallScalar<ConvertOidToFunction>,
                                              .volatility = Volatility::kStable});
  }
}

}  // namespace snapshard::sql
