#include "sql/catalog/user_types.h"

#include <algorithm>

#include "sql/catalog/extensions.h"
#include "sql/catalog/format.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/resolver.h"
#include "sql/functions/registry.h"
#include "sql/functions/user_type_functions.h"
#include "sql/parser/parser.h"
#include "sql/types/enum_type.h"

namespace snapshard::sql {
namespace {

// Returns null unless `node` is a cast to a domain that has kept its identity.
ExpressionPtr FindDomainCastOperand(const Expression& node) {
  const auto is_call = [](const Expression& call, std::string_view name) {
    return call.kind == ExpressionKind::kCall && call.function.definition->name == name;
  };
  if (!is_call(node, kDomainCastFunctionName) || !IsObjectConstant(*node.arguments[1]))
    return nullptr;
  ExpressionPtr operand = node.arguments[0];
  while (is_call(*operand, kCheckDomainFunctionName)) operand = operand->arguments[0];
  return operand;
}

// Returns null if `cast` is a client's call of the internal function with another type.
const UserTypeDefinition* FindCastDomain(const Catalog& catalog, const Expression& cast) {
  const auto* type = catalog.Find<UserTypeDefinition>(cast.arguments[1]->value.AsInteger());
  const Type operand_type = FindDomainCastOperand(cast)->type.WithoutModifier();
  return type != nullptr && type->type.WithoutModifier() == operand_type ? type : nullptr;
}

bool IsValidConstant(const Expression& checked) {
  return checked.properties == 0 && Evaluate(checked, {}, {}).IsOk();
}

void CollectTypeIds(const ExpressionPtr& expression, std::set<ObjectId>& ids) {
  if (expression == nullptr) return;
  VisitExpression(*expression, [&](const Expression& node) {
    if (node.type.id == TypeId::kEnum) ids.insert(node.type.enum_type->oid);
    if (IsInlinedCall(node)) ids.insert(node.arguments[0]->value.AsInteger());
    if (FindDomainCastOperand(node) != nullptr) ids.insert(node.arguments[1]->value.AsInteger());
  });
}

}  // namespace

Result<const UserTypeDefinition*> LookUpUserType(const Catalog& catalog,
                                                 const AccessContext& access,
                                                 const ast::QualifiedName& name) {
  if (!name.schema.empty()) {
    const SchemaDefinition* schema = catalog.FindSchema(name.schema);
    if (schema == nullptr) return nullptr;
    RETURN_IF_ERROR(CheckPrivilege(catalog, access, *schema, kUsagePrivilege, "schema"));
    return catalog.FindType(schema->id, name.name);
  }
  if (!IsExtensionType(name.name) &&
      !Type::FromName(name.name).GetStatus().HasCode(sql_state::kUndefinedObject))
    return nullptr;
  for (const SchemaDefinition* schema : GetSearchSchemas(catalog, access)) {
    if (const UserTypeDefinition* type = catalog.FindType(schema->id, name.name)) return type;
  }
  return nullptr;
}

Result<Type> GetValueType(const UserTypeDefinition& definition, const ast::TypeName& name) {
  if (!name.modifiers.empty()) {
    return MakeErrorAt(name.name.position, sql_state::kSyntaxError,
                       R"(type modifier is not allowed for type "{}")", definition.name);
  }
  if (!name.is_array) return definition.type;
  if (!definition.is_domain) return Type::ArrayOf(definition.type);
  return MakeErrorAt(name.name.position, sql_state::kFeatureNotSupported,
                     "an array of a domain is not supported");
}

std::optional<Type> FindValueType(const Catalog& catalog, ObjectId oid) {
  if (const auto* definition = catalog.Find<UserTypeDefinition>(oid)) return definition->type;
  const auto* element = catalog.Find<UserTypeDefinition>(oid - 1);
  if (element == nullptr || element->is_domain) return std::nullopt;
  return Type::ArrayOf(element->type);
}

Result<Type> ResolveTypeOid(const Catalog& catalog, ObjectId oid, int32_t modifier) {
  if (std::optional<Type> type = Type::FromOid(oid)) {
    type->modifier = modifier;
    return *type;
  }
  if (const std::optional<Type> type = FindValueType(catalog, oid)) return *type;
  return MakeError(sql_state::kUndefinedObject, "type with OID {} does not exist", oid);
}

std::string FormatUserTypeName(const Catalog& catalog, const AccessContext& access,
                               const UserTypeDefinition& definition) {
  std::string name = QuoteIdentifier(definition.name);
  if (*LookUpUserType(catalog, access, {.name = definition.name}) == &definition) return name;
  return QuoteIdentifier(catalog.Find<SchemaDefinition>(definition.schema_id)->name) + "." + name;
}

std::optional<std::string> FormatUserTypeOid(const Catalog& catalog, const AccessContext& access,
                                             ObjectId oid) {
  if (const auto* type = catalog.Find<UserTypeDefinition>(oid))
    return FormatUserTypeName(catalog, access, *type);
  const auto* element = catalog.Find<UserTypeDefinition>(oid - 1);  // Its array has the next ID.
  if (element == nullptr || element->is_domain) return std::nullopt;
  return FormatUserTypeName(catalog, access, *element) + "[]";
}

Type QualifyType(const Catalog& catalog, const AccessContext& access, Type type) {
  if (type.id != TypeId::kEnum) return type;
  EnumType renamed = *type.enum_type;
  renamed.sql_name = FormatUserTypeOid(catalog, access, renamed.oid).value_or(renamed.sql_name);
  type.enum_type = renamed.ToType().enum_type;
  return type;
}

Type GetCurrentType(const Catalog& catalog, Type type) {
  if (type.id != TypeId::kEnum) return type;
  const auto* definition = catalog.Find<UserTypeDefinition>(type.enum_type->oid);
  if (definition != nullptr) type.enum_type = definition->type.enum_type;
  return type;
}

ExpressionPtr ReplaceEnumTypes(const ExpressionPtr& expression,
                               absl::FunctionRef<Type(Type)> replace) {
  if (expression == nullptr) return nullptr;
  Expression node = *expression;
  bool has_enum = false;
  const auto update = [&](Type& type) {
    if (type.id != TypeId::kEnum) return;
    type = replace(type);
    has_enum = true;
  };
  update(node.type);
  if (has_enum && node.kind == ExpressionKind::kConstant)
    node.value = UpdateEnumLabels(node.type, node.value);
  update(node.function.result_type);
  std::ranges::for_each(node.function.argument_types, update);
  for (ExpressionPtr& argument : node.arguments) argument = ReplaceEnumTypes(argument, replace);
  return has_enum || node.arguments != expression->arguments ? MakeExpression(std::move(node))
                                                             : expression;
}

ExpressionPtr AddDomainChecks(const UserTypeDefinition& domain, const ExpressionPtr& value) {
  using enum TypeId;
  ExpressionPtr result = value;
  const auto add_check = [&](ExpressionPtr condition, Value constraint_name) {
    result = MakeCall({FindOverloads(kCheckDomainFunctionName)[0],
                       {value->type, kBool, kText, kText},
                       value->type},
                      {result, std::move(condition),
                       MakeConstant(Value::FromString(QuoteIdentifier(domain.name)), kText),
                       MakeConstant(std::move(constraint_name), kText)});
  };
  if (domain.is_not_null) add_check(MakeIsNotNull(value), Value());
  for (const CheckDefinition& check : domain.checks) {
    const auto substitute = [&](const ExpressionPtr& node) {
      return node->kind == ExpressionKind::kColumn ? value : nullptr;
    };
    add_check(RewriteExpression(check.condition, substitute), Value::FromString(check.name));
  }
  return result;
}

Result<ExpressionPtr> CastToDomain(const UserTypeDefinition& domain, const ExpressionPtr& value,
                                   bool keeps_identity) {
  using enum TypeId;
  ExpressionPtr checked = AddDomainChecks(domain, value);
  if (checked != value) {
    if (value->Has(Expression::kVolatile | Expression::kUsesLetValue)) {
      return MakeError(sql_state::kFeatureNotSupported,
                       "a cast of a volatile value to a domain with constraints is not supported");
    }
    RETURN_IF_ERROR(CheckDepth(checked).GetStatus());
    if (!keeps_identity && IsValidConstant(*checked)) return value;
  }
  if (!keeps_identity || !domain.is_domain) return checked;
  return CheckDepth(MakeCall(
      {FindOverloads(kDomainCastFunctionName)[0], {value->type, kRegtype}, value->type},
      {std::move(checked),
       MakeConstant(Value::FromNamedOid(domain.id, QuoteIdentifier(domain.name)), kRegtype)}));
}

Result<ExpressionPtr> UpdateDomainCasts(const Catalog& catalog, const ExpressionPtr& expression) {
  if (expression == nullptr) return nullptr;
  if (ExpressionPtr operand = FindDomainCastOperand(*expression)) {
    const UserTypeDefinition* type = FindCastDomain(catalog, *expression);
    if (type == nullptr) return expression;
    UserTypeDefinition domain = *type;
    for (CheckDefinition& check : domain.checks) {
      ASSIGN_OR_RETURN(check.condition, UpdateDomainCasts(catalog, check.condition));
    }
    ASSIGN_OR_RETURN(operand, UpdateDomainCasts(catalog, operand));
    return CastToDomain(domain, operand, /*keeps_identity=*/true);
  }
  std::vector<ExpressionPtr> arguments = expression->arguments;
  for (ExpressionPtr& argument : arguments) {
    ASSIGN_OR_RETURN(argument, UpdateDomainCasts(catalog, argument));
  }
  return CheckDepth(ReplaceArguments(expression, std::move(arguments)));
}

ExpressionPtr RemoveDomainChecks(const ExpressionPtr& expression) {
  return RewriteExpression(expression, [](const ExpressionPtr& node) -> ExpressionPtr {
    const ExpressionPtr operand = FindDomainCastOperand(*node);
    if (operand == nullptr) return nullptr;
    return ReplaceArguments(node, {RemoveDomainChecks(operand), node->arguments[1]});
  });
}

ExpressionPtr RemoveDomainCasts(const ExpressionPtr& expression) {
  return RewriteExpression(expression, [](const ExpressionPtr& node) {
    const ExpressionPtr operand = FindDomainCastOperand(*node);
    return operand == nullptr ? nullptr : RemoveDomainCasts(operand);
  });
}

ExpressionPtr ExpandDomainCasts(const Catalog& catalog, const ExpressionPtr& expression) {
  return RewriteExpression(expression, [&](const ExpressionPtr& node) -> ExpressionPtr {
    const ExpressionPtr operand = FindDomainCastOperand(*node);
    const UserTypeDefinition* domain = operand ? FindCastDomain(catalog, *node) : nullptr;
    if (domain == nullptr) return nullptr;
    const ExpressionPtr value = ExpandDomainCasts(catalog, operand);
    const ExpressionPtr checked = AddDomainChecks(*domain, value);
    return IsValidConstant(*checked) ? value : checked;
  });
}

bool UsesType(const ExpressionPtr& expression, ObjectId type_id) {
  std::set<ObjectId> ids;
  CollectTypeIds(expression, ids);
  return ids.contains(type_id);
}

ColumnPosition GetCheckedColumn(const Expression& check) {
  return check.arguments.empty() ? check.index : GetCheckedColumn(*check.arguments[0]);
}

std::vector<ObjectId> ListUsedTypeIds(const CatalogObject& object) {
  std::set<ObjectId> ids;
  const auto add_type = [&](Type type) {
    if (type.id == TypeId::kEnum) ids.insert(type.enum_type->oid);
  };
  const auto add_table = [&](const TableDefinition& table) {
    for (const ColumnDefinition& column : table.columns) {
      if (!column.is_dropped) add_type(column.type);
      if (column.domain_id != 0) ids.insert(column.domain_id);
    }
    VisitStoredExpressions(
        table, [&](const ExpressionPtr& expression) { CollectTypeIds(expression, ids); });
  };
  if (const auto* table = std::get_if<TableDefinition>(&object)) add_table(*table);
  if (const auto* type = std::get_if<UserTypeDefinition>(&object);
      type != nullptr && type->is_domain) {
    add_table(type->MakeValueTable());
  }
  if (const auto* view = std::get_if<ViewDefinition>(&object)) {
    for (const NamedColumn& column : view->columns) {
      add_type(column.type);
      if (column.domain_id != 0) ids.insert(column.domain_id);
    }
  }
  return {ids.begin(), ids.end()};
}

}  // namespace snapshard::sql
