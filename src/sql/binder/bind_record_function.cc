// json_to_record, json_to_recordset and their jsonb forms, whose columns the query defines.

#include <algorithm>

#include "sql/binder/statement_binder.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/json_functions.h"
#include "sql/functions/registry.h"

namespace snapshard::sql {
namespace {

Status CheckColumnDefinitions(const ast::TableFunction& function) {
  if (function.has_ordinality) {
    return MakeError(sql_state::kSyntaxError,
                     "WITH ORDINALITY cannot be used with a column definition list");
  }
  if (function.columns.size() > kMaxColumnCount) {
    return MakeError(sql_state::kTooManyColumns,
                     "column definition lists can have at most {} entries", kMaxColumnCount);
  }
  for (const auto& column : function.columns) {
    if (std::ranges::count(function.columns, column.name, &ast::TableFunction::Column::name) > 1) {
      return MakeError(sql_state::kDuplicateColumn, "column name \"{}\" specified more than once",
                       column.name);
    }
  }
  return {};
}

}  // namespace

// The scan produces one JSON object for each row, and a projection reads the columns from it.
Status StatementBinder::BindRecordFunction(Scope& scope, const ast::TableFunction& function,
                                           PlanNode& plan) {
  RETURN_IF_ERROR(CheckColumnDefinitions(function));
  Range range{.name = GetColumnName(*function.calls.front())};
  const auto* node = function.calls.front()->GetIf<ast::FunctionCall>();
  if (node == nullptr || FindOverloads(std::string(kRecordScanPrefix) + range.name).empty()) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "a column definition list for function {} is not supported", range.name);
  }
  ASSIGN_OR_RETURN(Expressions arguments, BindArguments(scope, *node));
  ASSIGN_OR_RETURN(
      ResolvedCall call,
      resolver_.ResolveFunction(std::string(kRecordScanPrefix) + range.name, std::move(arguments)));
  const ExpressionPtr object = AddColumn(scope, range.name, call.function.result_type);
  FunctionScan scan;
  FunctionScan::Call& added = scan.calls.emplace_back();
  added.function = std::move(call.function);
  added.arguments = std::move(call.arguments);
  added.columns = {object->index};
  Project project;
  for (const auto& column : function.columns) {
    ASSIGN_OR_RETURN(ExpressionPtr value, BindRecordColumn(object, column));
    range.columns.push_back(
        {column.name, AddProjection(scope, column.name, std::move(value), project)});
  }
  scope.ranges.push_back(std::move(range));
  plan = MakeSingleRow();
  AddParent(plan, std::move(scan));
  AddParent(plan, std::move(project));
  return {};
}

Result<ExpressionPtr> StatementBinder::BindRecordColumn(const ExpressionPtr& object,
                                                        const ast::TableFunction::Column& column) {
  ASSIGN_OR_RETURN(const UserTypeDefinition* user_type, FindUserType(column.type));
  if (user_type != nullptr && user_type->is_domain) {
    return MakeErrorAt(column.type.name.position, sql_state::kFeatureNotSupported,
                       "a domain in a column definition list is not supported");
  }
  ASSIGN_OR_RETURN(const Type type, ResolveType(column.type, user_type));
  if (type.is_array) {
    return MakeErrorAt(column.type.name.position, sql_state::kFeatureNotSupported,
                       "an array in a column definition list is not supported");
  }
  const bool is_json = type.Is(TypeId::kJson) || type.Is(TypeId::kJsonb);
  ASSIGN_OR_RETURN(ExpressionPtr member,
                   resolver_.ResolveScalarCall(
                       is_json ? kNonNullMemberFunction : "->>",
                       {object, MakeConstant(Value::FromString(column.name), TypeId::kText)}));
  if (type.Is(TypeId::kInterval))
    return MakeCall({FindOverloads(kIntervalInputFunction)[0], {TypeId::kText}, type}, {member});
  // An explicit cast would truncate a string that is too long for the column.
  ASSIGN_OR_RETURN(ExpressionPtr value, resolver_.Coerce(std::move(member), type.WithoutModifier(),
                                                         CoercionContext::kExplicit));
  return resolver_.Coerce(std::move(value), type, CoercionContext::kAssignment);
}

}  // namespace snapshard::sql
