// Values of composite types. They are records, whose fields the binder tracks beside their type.

#include "sql/binder/statement_binder.h"
#include "sql/catalog/catalog_functions.h"

namespace snapshard::sql {

Result<ExpressionPtr> StatementBinder::CastToComposite(const ExpressionPtr& operand,
                                                       const UserTypeDefinition& definition,
                                                       Type type) {
  if (record_ != nullptr || keeps_domain_casts_)
    return MakeError(
        sql_state::kFeatureNotSupported,
        "a cast to a composite type is not supported in a view or a stored expression");
  if (operand->kind == ExpressionKind::kConstant)
    return resolver_.Coerce(operand, type, CoercionContext::kExplicit);
  if (operand->kind != (type.is_array ? ExpressionKind::kArray : ExpressionKind::kRow))
    return MakeError(
        sql_state::kFeatureNotSupported,
        R"(a cast to composite type "{}" is supported only for a row constructor, or an array of those)",
        definition.name);
  Expressions values = operand->arguments;
  if (type.is_array) {
    for (ExpressionPtr& element : values) {
      ASSIGN_OR_RETURN(element, CastToComposite(element, definition, type.GetElementType()));
    }
    return ReplaceArguments(operand, std::move(values));
  }
  if (values.size() != definition.fields.size())
    return MakeError(sql_state::kCannotCoerce, "cannot cast a row of {} fields to type {}",
                     values.size(), definition.name);
  std::vector<std::string> names;
  for (const NamedColumn& field : definition.fields) {
    ExpressionPtr& value = values[names.size()];
    ASSIGN_OR_RETURN(
        value, resolver_.Coerce(RefreshParameter(value), field.type, CoercionContext::kExplicit));
    names.push_back(field.name);
  }
  for (const NamedColumn& field : definition.fields)
    collations_.push_back({FindCollationId(field.collation)});
  return PopFieldCollations(MakeRow(std::move(values), names));
}

Result<bool> StatementBinder::ExpandArrayElement(const Scope& scope, const ast::Expression& node,
                                                 const Expression& array, Project& fields,
                                                 NamedExpressions& columns) {
  NamedExpressions element_fields;  // Their expressions supply only the types.
  if (variables_ != nullptr && array.kind == ExpressionKind::kParameter) {
    ast::NameList names = variables_->names[array.index];
    names.emplace_back();
    ExpandVariable(Scope(nullptr), names, element_fields);
  } else if (const auto* cast = node.GetIf<ast::Cast>(); cast != nullptr && access_->is_strict) {
    ASSIGN_OR_RETURN(const UserTypeDefinition* type, FindUserType(cast->type));
    for (size_t index = 0; type != nullptr && index < type->fields.size(); ++index)
      element_fields.push_back({.name = type->fields[index].name,
                                .expression = MakeConstant({}, type->fields[index].type),
                                .collation = {FindCollationId(type->fields[index].collation)}});
  }
  if (element_fields.empty()) return false;
  const ExpressionPtr element = columns.back().expression;
  columns.pop_back();
  for (size_t index = 0; const NamedExpression& field : element_fields)
    columns.push_back(
        {.name = field.name,
         .expression = AddProjection(
             scope, field.name, MakeRecordField(element, index++, field.expression->type), fields),
         .collation = field.collation});
  return true;
}

}  // namespace snapshard::sql
