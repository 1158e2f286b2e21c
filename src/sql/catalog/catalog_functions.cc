#include "sql/catalog/catalog_functions.h"

#include <re2/re2.h>

#include <algorithm>
#include <charconv>
#include <mutex>

#include "sql/catalog/routine_calls.h"
#include "sql/catalog/temporary_objects.h"
#include "sql/catalog/temporary_search_path.h"
#include "sql/catalog/user_types.h"
#include "sql/expression/bounded_evaluation.h"
#include "sql/expression/evaluator.h"
#include "sql/functions/registry.h"
#include "sql/parser/parser.h"
#include "sql/types/identifier_list.h"
#include "txn/standby_marker.h"

namespace snapshard::sql {
namespace {

// The SQL parser cannot be preempted, and takes about 100 bytes of memory per byte of text.
Status CheckObjectNameSize(std::string_view text) {
  constexpr size_t kMaxSize = size_t{16} << 10;
  if (text.size() <= kMaxSize) return {};
  return MakeError(sql_state::kProgramLimitExceeded,
                   "object name of {} bytes exceeds the limit of {} bytes", text.size(), kMaxSize);
}

// Reads `text` as the single expression of "SELECT <prefix><text>". The result keeps its statement.
template <typename Node>
std::shared_ptr<const Node> ParseExpression(std::string_view prefix, std::string_view text) {
  const auto statements = ParseStatements(fmt::format("SELECT {}{}", prefix, text));
  if (!statements.IsOk() || statements->size() != 1) return nullptr;
  const auto* query = statements->front()->GetIf<ast::Query>();
  const auto* select = query == nullptr ? nullptr : std::get_if<ast::Select>(&query->body);
  if (select == nullptr || select->items.size() != 1 || !select->items[0].alias.empty()) {
    return nullptr;
  }
  return {statements->front(), select->items[0].expression->GetIf<Node>()};
}

Result<ast::QualifiedName> ParseLocalName(std::string_view text) {
  const std::optional<ast::NameList> names = SplitIdentifiers(text, '.');
  if (!names || names->empty()) return MakeError(sql_state::kInvalidName, "invalid name syntax");
  if (names->size() > 2)
    return MakeError(sql_state::kSyntaxError, "improper name (too many dotted names): {}", text);
  return ast::QualifiedName{.schema = names->size() == 2 ? names->front() : "",
                            .name = names->back()};
}

Result<ast::QualifiedName> ParseQualifiedName(CatalogHost& host, std::string_view text) {
  RETURN_IF_ERROR(CheckObjectNameSize(text));
  static const LazyRE2 kThreePartName = {
      R"(((?:"[^"]*"|[^".])+)\.((?:"[^"]*"|[^".])+\.(?:"[^"]*"|[^".])+))"};
  std::string database_text;
  std::string local_text;
  if (!RE2::FullMatch(text, *kThreePartName, &database_text, &local_text))
    return ParseLocalName(text);
  ASSIGN_OR_RETURN(const ast::QualifiedName database, ParseLocalName(database_text));
  ASSIGN_OR_RETURN(ast::QualifiedName name, ParseLocalName(local_text));
  const std::string& database_name = host.GetAccessContext().database_name;
  if (database_name.empty() || database.name == database_name) return name;
  return MakeError(sql_state::kFeatureNotSupported,
                   R"(cross-database references are not implemented: "{}.{}")", database.name,
                   name.ToString());
}

Result<Relation> ResolveRelationText(CatalogHost& host, std::string_view text) {
  ASSIGN_OR_RETURN(const ast::QualifiedName name, ParseQualifiedName(host, text));
  return ResolveRelation(host.GetCatalog(), host.GetAccessContext(), name);
}

// Returns an empty string if there is no such object.
std::string GetObjectName(CatalogHost& host, TypeId type, uint32_t oid) {
  const Catalog& catalog = host.GetCatalog();
  if (type == TypeId::kRegclass) {
    const Relation relation = catalog.FindRelation(oid);
    return relation.Exists() ? FormatRelationName(catalog, host.GetAccessContext(), relation) : "";
  }
  if (type == TypeId::kRegtype) {
    const std::optional<Type> found = Type::FromOid(oid);
    return found ? found->ToString()
                 : FormatUserTypeOid(catalog, host.GetAccessContext(), oid).value_or("");
  }
  if (const auto* schema = catalog.Find<SchemaDefinition>(oid);
      schema && type == TypeId::kRegnamespace) {
    return QuoteIdentifier(schema->name);
  }
  const auto* role = catalog.Find<RoleDefinition>(oid);
  return role != nullptr && type == TypeId::kRegrole ? QuoteIdentifier(role->name) : "";
}

Result<uint32_t> FindObjectId(CatalogHost& host, TypeId type, std::string_view text) {
  uint32_t oid = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), oid);
  if (text == "-" || (error == std::errc() && end == text.data() + text.size())) return oid;
  if (type == TypeId::kRegclass) {
    ASSIGN_OR_RETURN(const Relation relation, ResolveRelationText(host, text));
    return relation.GetId();
  }
  if (type == TypeId::kRegtype) {
    RETURN_IF_ERROR(CheckObjectNameSize(text));
    const auto cast = ParseExpression<ast::Cast>("NULL::", text);
    if (cast.get() == nullptr) {
      return MakeError(sql_state::kSyntaxError, "invalid type name \"{}\"", text);
    }
    ast::TypeName name = cast->type;
    name.name.position = 0;
    ASSIGN_OR_RETURN(const auto* definition,
                     LookUpUserType(host.GetCatalog(), host.GetAccessContext(), name.name));
    // pg_type names the array type of an enum with a leading underscore.
    if (definition == nullptr && name.name.name.starts_with('_') && !name.is_array) {
      ASSIGN_OR_RETURN(const auto* element,
                       LookUpUserType(host.GetCatalog(), host.GetAccessContext(),
                                      {name.name.schema, name.name.name.substr(1)}));
      if (element != nullptr && !element->is_domain) return Type::ArrayOf(element->type).GetOid();
    }
    ASSIGN_OR_RETURN(const Type found,
                     definition ? GetValueType(*definition, name) : ResolveTypeName(name));
    return definition != nullptr && definition->is_domain ? definition->id : found.GetOid();
  }
  ASSIGN_OR_RETURN(const ast::QualifiedName name, ParseQualifiedName(host, text));
  if (type == TypeId::kRegnamespace) {
    if (const auto* schema = host.GetCatalog().FindSchema(name.ToString())) return schema->id;
    return MakeError(sql_state::kInvalidSchemaName, "schema \"{}\" does not exist", name.name);
  }
  if (const auto* role = host.GetCatalog().FindRole(name.ToString())) return role->id;
  return MakeError(sql_state::kUndefinedObject, "role \"{}\" does not exist", name.name);
}

Value MakeObjectValue(CatalogHost& host, TypeId type, uint32_t oid) {
  const std::string name = oid == 0 ? "-" : GetObjectName(host, type, oid);
  return Value::FromNamedOid(oid, name.empty() ? std::to_string(oid) : name);
}

Result<Value> ConvertOidToObject(const FunctionCall& call) {
  return MakeObjectValue(call.GetHost<CatalogHost>(), call.result_type.id,
                         static_cast<uint32_t>(call[0].AsInteger()));
}

Result<Value> ConvertTextToObject(const FunctionCall& call) {
  auto& host = call.GetHost<CatalogHost>();
  ASSIGN_OR_RETURN(const uint32_t oid, FindObjectId(host, call.result_type.id, call[0].AsString()));
  return MakeObjectValue(host, call.result_type.id, oid);
}

Result<Value> ConvertTextToObjectOrNull(const FunctionCall& call) {
  Result<Value> value = ConvertTextToObject(call);
  for (const SqlState code :
       {sql_state::kUndefinedTable, sql_state::kUndefinedObject, sql_state::kInvalidSchemaName}) {
    if (value.GetStatus().HasCode(code)) return Value();
  }
  return value;
}

// The role needs one of `privileges`, unless that is 0, both in the snapshot and in the newest
// catalog. Each reply of the manager brings that catalog, so the callers check again after one.
Status CheckSequencePrivilege(CatalogHost& host, const SequenceDefinition& sequence,
                              PrivilegeMask privileges) {
  const AccessContext& access = host.GetAccessContext();
  if (privileges == 0 || access.is_administrator) return {};
  RETURN_IF_ERROR(CheckPrivilege(host.GetCatalog(), access, sequence, privileges, "sequence"));
  ASSIGN_OR_RETURN(const auto catalog, host.FindLatestPrivileges());
  const auto* latest = catalog ? catalog->Find<SequenceDefinition>(sequence.id) : nullptr;
  if (latest == nullptr) return {};
  return CheckPrivilege(*catalog, access, *latest, privileges, "sequence");
}

// A REVOKE also outdates the operation that has given `result`, but a retry would not help.
template <typename T>
Result<T> RecheckPrivilege(CatalogHost& host, const SequenceDefinition& sequence,
                           PrivilegeMask privileges, Result<T> result) {
  RETURN_IF_ERROR(CheckSequencePrivilege(host, sequence, privileges));
  return result;
}

Task<Result<SequencePosition>> ReadPermittedPosition(CatalogHost& host,
                                                     const SequenceDefinition& sequence,
                                                     PrivilegeMask privileges) {
  co_return RecheckPrivilege(host, sequence, privileges,
                             co_await host.GetSequenceState().ReadPosition(sequence));
}

// `writer_name` is the name of a function that changes the sequence, or empty.
Result<const SequenceDefinition*> OpenSequence(const FunctionCall& call, PrivilegeMask privileges,
                                               std::string_view writer_name) {
  auto& host = call.GetHost<CatalogHost>();
  const auto id = static_cast<ObjectId>(call[0].AsInteger());
  const Relation relation = host.GetCatalog().FindRelation(id);
  if (!relation.Exists()) {
    return MakeError(sql_state::kUndefinedTable, "relation with OID {} does not exist", id);
  }
  if (relation.sequence == nullptr) {
    return MakeError(sql_state::kWrongObjectType, "\"{}\" is not a sequence", relation.GetName());
  }
  RETURN_IF_ERROR(CheckSequencePrivilege(host, *relation.sequence, privileges));
  if (!writer_name.empty() && !IsTemporaryId(relation.sequence->id) &&
      (host.IsReadOnly() || host.GetCatalog().IsCommitted(kStandbyMarkerId))) {
    return MakeError(sql_state::kReadOnlySqlTransaction,
                     "cannot execute {}() in a read-only transaction", writer_name);
  }
  return relation.sequence;
}

template <PrivilegeMask kPrivileges>
Task<Result<Value>> GetNextValue(const FunctionCall& call) {
  auto& host = call.GetHost<CatalogHost>();
  CO_ASSIGN_OR_RETURN(const auto* sequence, OpenSequence(call, kPrivileges, "nextval"));
  SequenceState& state = host.GetSequenceState();
  Result<int64_t> result = co_await state.GetNextValue(*sequence);
  for (auto newer = state.FindNewerDefinition(*sequence, result.GetStatus()); newer;
       newer = state.FindNewerDefinition(*newer, result.GetStatus()))
    result = co_await state.GetNextValue(*newer);
  CO_ASSIGN_OR_RETURN(const int64_t value,
                      RecheckPrivilege(host, *sequence, kPrivileges, std::move(result)));
  co_return Value::FromInteger(value);
}

Task<Result<Value>> SetSequenceValue(const FunctionCall& call) {
  CO_ASSIGN_OR_RETURN(const auto* sequence, OpenSequence(call, kUpdatePrivilege, "setval"));
  auto& host = call.GetHost<CatalogHost>();
  if (!host.GetAccessContext().is_administrator)
    CO_RETURN_IF_ERROR(
        (co_await ReadPermittedPosition(host, *sequence, kUpdatePrivilege)).GetStatus());
  SequenceState& state = host.GetSequenceState();
  SequenceDefinition definition = *sequence;
  Status status = co_await state.WaitForLockRelease(definition);
  while (auto newer = state.FindNewerDefinition(definition, status)) {
    definition = *std::move(newer);
    status = co_await state.WaitForLockRelease(definition);
  }
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(CheckSequencePrivilege(host, *sequence, kUpdatePrivilege));
  CO_RETURN_IF_ERROR(co_await host.PreventRetry());
  CO_RETURN_IF_ERROR(co_await state.SetValue(definition, call[1].AsInteger(),
                                             call.arguments.size() == 2 || call[2].AsBool()));
  co_return call[1];
}

Task<Result<Value>> ReadLastValue(const FunctionCall& call) {
  CO_ASSIGN_OR_RETURN(const auto* sequence,
                      OpenSequence(call, kUsagePrivilege | kSelectPrivilege, ""));
  CO_ASSIGN_OR_RETURN(const SequencePosition position,
                      co_await ReadPermittedPosition(call.GetHost<CatalogHost>(), *sequence,
                                                     kUsagePrivilege | kSelectPrivilege));
  co_return position.is_called ? Value::FromInteger(position.last_value) : Value();
}

Task<Result<Value>> ReadSequencePosition(const FunctionCall& call) {
  CO_ASSIGN_OR_RETURN(const auto* sequence, OpenSequence(call, kSelectPrivilege, ""));
  CO_ASSIGN_OR_RETURN(
      const SequencePosition position,
      co_await ReadPermittedPosition(call.GetHost<CatalogHost>(), *sequence, kSelectPrivilege));
  co_return Value::FromInteger(position.last_value);
}

Result<Value> GetCurrentValue(const FunctionCall& call) {
  ASSIGN_OR_RETURN(const auto* sequence,
                   OpenSequence(call, kUsagePrivilege | kSelectPrivilege, ""));
  const auto value = call.GetHost<CatalogHost>().GetSequenceState().GetCurrentValue(sequence->id);
  if (value) return Value::FromInteger(*value);
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "currval of sequence \"{}\" is not yet defined in this session", sequence->name);
}

Result<Value> GetLastValue(const FunctionCall& call) {
  auto& host = call.GetHost<CatalogHost>();
  const ObjectId id = host.GetSequenceState().GetLastSequenceId();
  const auto* sequence = host.GetCatalog().Find<SequenceDefinition>(id);
  if (sequence != nullptr) {
    RETURN_IF_ERROR(CheckSequencePrivilege(host, *sequence, kUsagePrivilege | kSelectPrivilege));
  }
  const auto value =
      sequence == nullptr ? std::nullopt : host.GetSequenceState().GetCurrentValue(id);
  if (value) return Value::FromInteger(*value);
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "lastval is not yet defined in this session");
}

Result<Value> GetSerialSequence(const FunctionCall& call) {
  auto& host = call.GetHost<CatalogHost>();
  ASSIGN_OR_RETURN(const Relation relation, ResolveRelationText(host, call[0].AsString()));
  if (relation.view != nullptr &&
      std::ranges::count(relation.view->columns, call[1].AsString(), &NamedColumn::name) > 0) {
    return Value();
  }
  const auto position =
      relation.IsTable() ? relation.table->FindColumn(call[1].AsString()) : std::nullopt;
  if (!position) {
    return MakeError(sql_state::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist",
                     call[1].AsString(), relation.GetName());
  }
  for (const auto* sequence :
       host.GetCatalog().ListDependents<SequenceDefinition>(relation.GetId())) {
    if (sequence->owning_column == *position) {
      return Value::FromString(
          FormatRelationName(host.GetCatalog(), {.search_path = {}}, {.sequence = sequence}));
    }
  }
  return Value();
}

// Unlike GetSearchSchemas(), includes a leading temporary schema that has no object yet.
std::vector<const SchemaDefinition*> ListCurrentSchemas(CatalogHost& host) {
  const Catalog& catalog = host.GetCatalog();
  auto schemas = GetSearchSchemas(catalog, host.GetAccessContext());
  if (!catalog.HasTemporaryObjects() && IsTemporarySchemaFirst(catalog, host.GetAccessContext()))
    schemas.insert(schemas.begin(), &GetTemporarySchema());
  return schemas;
}

Result<Value> GetCurrentSchema(const FunctionCall& call) {
  const auto schemas = ListCurrentSchemas(call.GetHost<CatalogHost>());
  return schemas.empty() ? Value() : Value::FromString(schemas.front()->name);
}

Result<Value> GetTemporarySchemaId(const FunctionCall& call) {
  const bool has_schema = call.GetHost<CatalogHost>().GetCatalog().HasTemporaryObjects();
  return Value::FromInteger(has_schema ? kTemporarySchemaId : 0);
}

// A session's catalog has no temporary schema of another one.
Result<Value> IsOtherTemporarySchema(const FunctionCall& /*call*/) {
  return Value::FromBool(false);
}

Result<Value> GetCurrentSchemas(const FunctionCall& call) {
  auto& host = call.GetHost<CatalogHost>();
  auto schemas = ListCurrentSchemas(host);
  // pg_dump writes this result as the search path of its output. The types, functions and operators
  // of extensions are built in, and printed without the schemas that they have in PostgreSQL.
  if (host.GetAccessContext().is_dumping) {
    std::ranges::copy_if(host.GetCatalog().List<SchemaDefinition>(), std::back_inserter(schemas),
                         [](const SchemaDefinition* schema) {
                           return schema->id != kSystemSchemaId && !schema->extension_ids.empty();
                         });
  }
  std::vector<Value> names;
  if (call[0].AsBool() && IsTemporarySchemaImplicit(host.GetCatalog(), host.GetAccessContext()))
    names.push_back(Value::FromString(kTemporarySchemaName));
  if (call[0].AsBool() && std::ranges::count(schemas, kSystemSchemaId, &OwnedObject::id) == 0) {
    names.push_back(Value::FromString("pg_catalog"));
  }
  for (const SchemaDefinition* schema : schemas) names.push_back(Value::FromString(schema->name));
  return Value::FromArray(std::move(names));
}

Result<Value> GetRecordField(const FunctionCall& call) {
  const auto& fields = call[0].AsRecord().fields;
  const auto index = static_cast<size_t>(call[1].AsInteger());
  return index < fields.size() ? fields[index] : Value();
}

// The name has a space, so that no query calls it by accident.

FunctionDefinition DefineFunction(std::string name, std::vector<Type> argument_types,
                                  Type result_type,
                                  decltype(FunctionDefinition::implementation) implementation,
                                  Volatility volatility = Volatility::kStable) {
  return {.name = std::move(name),
          .argument_types = std::move(argument_types),
          .result_type = result_type,
          .implementation = implementation,
          .volatility = volatility,
          .is_coordinator_only = true};
}

constexpr TypeId kObjectTypes[] = {TypeId::kRegclass, TypeId::kRegtype, TypeId::kRegnamespace,
                                   TypeId::kRegrole};

void RegisterDefinitions() {
  using enum TypeId;
  RegisterRoutineCalls();
  constexpr Volatility kVolatile = Volatility::kVolatile;
  std::vector<FunctionDefinition> functions = {
      DefineFunction("nextval", {kRegclass}, kInt8,
                     &GetNextValue < kUsagePrivilege | kUpdatePrivilege >, kVolatile),
      DefineFunction(std::string(kNextIdentityFunctionName), {kRegclass}, kInt8, &GetNextValue<0>,
                     kVolatile),
      DefineFunction("currval", {kRegclass}, kInt8, &GetCurrentValue, kVolatile),
      DefineFunction("lastval", {}, kInt8, &GetLastValue, kVolatile),
      DefineFunction("setval", {kRegclass, kInt8}, kInt8, &SetSequenceValue, kVolatile),
      DefineFunction("setval", {kRegclass, kInt8, kBool}, kInt8, &SetSequenceValue, kVolatile),
      DefineFunction("pg_sequence_last_value", {kRegclass}, kInt8, &ReadLastValue, kVolatile),
      DefineFunction("sequence position", {kRegclass}, kInt8, &ReadSequencePosition, kVolatile),
      DefineFunction("pg_get_serial_sequence", {kText, kText}, kText, &GetSerialSequence),
      DefineFunction(std::string(kRecordFieldFunction), {kRecord, kInt4}, kAnyElement,
                     &GetRecordField),
      DefineFunction("pg_my_temp_schema", {}, kOid, &GetTemporarySchemaId),
      DefineFunction("pg_is_other_temp_schema", {kOid}, kBool, &IsOtherTemporarySchema),
      DefineFunction("current_schema", {}, kName, &GetCurrentSchema),
      DefineFunction("current_schemas", {kBool}, Type::ArrayOf(kName), &GetCurrentSchemas)};
  for (const TypeId type : kObjectTypes) {
    const std::string name(Type(type).GetDefinition().name);
    functions.push_back(DefineFunction("to_" + name, {kText}, type, &ConvertTextToObjectOrNull));
    RegisterCast(type == kRegclass ? CoercionContext::kImplicit : CoercionContext::kExplicit,
                 DefineFunction(name, {kText}, type, &ConvertTextToObject));
    RegisterCast(CoercionContext::kImplicit,
                 DefineFunction(name, {kOid}, type, &ConvertOidToObject));
  }
  RegisterFunctions(std::move(functions));
}

// Serves the casts, which read only the catalog and the search path.
class LookupHost final : public FunctionHost, public CatalogHost {
 public:
  LookupHost(const Catalog& catalog, const AccessContext& access)
      : catalog_(catalog), access_(access) {}

  const Catalog& GetCatalog() override { return catalog_; }
  const AccessContext& GetAccessContext() override { return access_; }
  SequenceState& GetSequenceState() override { Panic("a cast used a sequence"); }
  bool IsReadOnly() override { return true; }

 private:
  const Catalog& catalog_;
  const AccessContext& access_;
};

}  // namespace

Result<ExpressionPtr> FoldObjectName(const Catalog& catalog, const AccessContext& access,
                                     ExpressionPtr expression) {
  if (expression->kind != ExpressionKind::kCast || expression->type.is_array ||
      std::ranges::count(kObjectTypes, expression->type.id) == 0) {
    return expression;
  }
  const Expression* operand = expression.get();
  while (operand->kind == ExpressionKind::kCast) operand = operand->arguments[0].get();
  if (operand->kind != ExpressionKind::kConstant) return expression;
  LookupHost host(catalog, access);
  ASSIGN_OR_RETURN(Value value, EvaluateWithBoundedCost(*expression, {}, {.host = &host}));
  return MakeConstant(std::move(value), expression->type);
}

ExpressionPtr MakeRecordField(ExpressionPtr record, size_t index, Type type) {
  return MakeCall(
      {FindOverloads(kRecordFieldFunction).front(), {TypeId::kRecord, TypeId::kInt4}, type},
      {std::move(record), MakeConstant(Value::FromInteger(index), TypeId::kInt4)});
}

ExpressionPtr MakeDefaultValue(const ColumnDefinition& column) {
  if (column.default_value == nullptr || column.is_generated)
    return MakeConstant(Value(), column.type);
  if (column.identity == IdentityKind::kNone) return column.default_value;
  const ExpressionPtr stored_call = column.GetWrittenDefault();
  const ExpressionPtr call = MakeCall(
      {FindOverloads(kNextIdentityFunctionName).front(), {TypeId::kRegclass}, TypeId::kInt8},
      stored_call->arguments);
  return stored_call == column.default_value ? call
                                             : ReplaceArguments(column.default_value, {call});
}

void RegisterCatalogFunctions() {
  static std::once_flag flag;
  std::call_once(flag, RegisterDefinitions);
}

}  // namespace snapshard::sql
