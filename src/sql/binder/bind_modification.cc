// UPDATE, DELETE, and what INSERT shares with them.

#include <algorithm>

#include "sql/binder/statement_binder.h"
#include "sql/catalog/catalog_functions.h"
#include "sql/catalog/format.h"
#include "sql/catalog/grants.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/triggers.h"

namespace snapshard::sql {

using ExpressionResult = Result<ExpressionPtr>;

ExpressionResult CoerceToColumn(ExpressionResolver& resolver, ExpressionPtr value,
                                const ColumnDefinition& column, std::string_view description) {
  if (ExpressionResolver::CanCoerce(value->type, column.type, CoercionContext::kAssignment)) {
    return resolver.Coerce(std::move(value), column.type, CoercionContext::kAssignment);
  }
  return Error{.code = sql_state::kDatatypeMismatch,
               .message = fmt::format("column \"{}\" is of type {} but {} is of type {}",
                                      column.name, column.type.WithoutModifier().ToString(),
                                      description, value->type.WithoutModifier().ToString()),
               .hint = "You will need to rewrite or cast the expression."};
}

ExpressionResult StatementBinder::PrepareStoredValue(const ExpressionPtr& value,
                                                     const ColumnDefinition& column,
                                                     ast::Position position) {
  if (value == nullptr) {
    return RewriteExpression(MakeDefaultValue(column), [&](const ExpressionPtr& node) {
      // A sequence function reads only the OID, and BindInsertRows() compares its call by address.
      if (node->Has(Expression::kAsync) && node->arguments.size() == 1 &&
          IsObjectConstant(*node->arguments[0]))
        return node;
      return IsObjectConstant(*node) ? UpdateObjectNames(catalog_, *access_, node) : nullptr;
    });
  }
  ExpressionResult result = CoerceToColumn(resolver_, RefreshParameter(value), column);
  if (result.IsOk()) return result;
  return AddPosition(result.GetStatus(), position);
}

Result<ColumnPosition> StatementBinder::ResolveTargetColumn(const TableDefinition& table,
                                                            const ast::Identifier& name) {
  if (const auto position = table.FindColumn(name.name)) return *position;
  return MakeErrorAt(name.position, sql_state::kUndefinedColumn,
                     "column \"{}\" of relation \"{}\" does not exist", name.name, table.name);
}

Result<TableReference> StatementBinder::BindTarget(Scope& scope, const ast::Modification& node,
                                                   Privilege privilege, bool is_restore) {
  ASSIGN_OR_RETURN(const Relation relation, ResolveRelation(catalog_, *access_, node.table));
  if (relation.virtual_table != nullptr) {
    return MakeError(sql_state::kInsufficientPrivilege,
                     "permission denied: \"{}\" is a system catalog", relation.GetName());
  }
  if (relation.view != nullptr) {
    return MakeError(sql_state::kFeatureNotSupported, "writing to view \"{}\" is not supported",
                     relation.GetName());
  }
  if (!(is_restore ? relation.IsTable() : relation.IsWritableTable())) {
    return MakeError(sql_state::kWrongObjectType, "cannot change {} \"{}\"", relation.GetKindName(),
                     relation.GetName());
  }
  RETURN_IF_ERROR(CheckIncludesPartitions(node.table, relation));
  RETURN_IF_ERROR(CheckAnyColumnPrivilege(catalog_, *access_, relation, privilege));
  TableReference target = MakeTableReference(scope, relation.GetId(),
                                             node.alias.empty() ? node.table.name : node.alias);
  if (access_->is_replica_session)
    target.table = std::make_shared<const TableDefinition>(MakeReplicaTarget(*target.table));
  return target;
}

void StatementBinder::AddTargetRange(Scope& scope, const TableReference& target) {
  const TableDefinition& table = *target.table;
  scope.ranges.push_back({.name = target.alias,
                          .schema_id = target.alias == table.name ? table.schema_id : 0,
                          .columns = GetTableColumns(table, target.columns)});
  scope.tables.push_back(target);
}

Status StatementBinder::CheckTargetReads(const TableDefinition& table,
                                         std::span<const ColumnId> columns) const {
  if (HasPrivilege(catalog_, *access_, table, kSelectPrivilege)) return {};
  std::vector<ColumnPosition> positions;
  for (ColumnPosition position = 0; position < columns.size(); ++position) {
    if (IsAnyUsed(columns.subspan(position, 1))) positions.push_back(position);
  }
  return CheckColumnPrivileges(catalog_, *access_, {.table = &table}, positions, kSelectPrivilege);
}

Status StatementBinder::BindTargetRows(Scope& scope, const TableReference& target,
                                       const ast::FromList& from,
                                       const ast::ExpressionPointer& where, PlanNode& plan) {
  plan.operation = TableScan{target};
  AddTargetRange(scope, target);
  scope.ranges[0].is_lateral_forbidden = true;
  RETURN_IF_ERROR(BindFromList(scope, from, plan));
  scope.ranges[0].is_lateral_forbidden = false;
  ASSIGN_OR_RETURN(ExpressionPtr condition, BindCondition(scope, {"WHERE"}, where));
  if (condition != nullptr) AddParent(plan, Filter{std::move(condition)});
  return {};
}

Status StatementBinder::BindReturning(Scope& scope, const ast::Modification& node,
                                      BoundQuery& output) {
  scope.clause = {"RETURNING"};
  return BindSelectItems(scope, node.returning, output.columns);
}

Status StatementBinder::BindDelete(Scope& scope, const ast::Delete& node, BoundQuery& output) {
  ASSIGN_OR_RETURN(const TableReference target, BindTarget(scope, node, kDeletePrivilege));
  RETURN_IF_ERROR(BindTargetRows(scope, target, node.from, node.where, output.plan));
  AddParent(output.plan, Delete{target});
  RETURN_IF_ERROR(BindReturning(scope, node, output));
  RETURN_IF_ERROR(HideRows(
      kDeletePrivilege, target.table->has_row_security && IsAnyUsed(target.columns), output.plan));
  return CheckTargetReads(*target.table, target.columns);
}

Status StatementBinder::BindUpdate(Scope& scope, const ast::Update& node, BoundQuery& output) {
  ASSIGN_OR_RETURN(TableReference target, BindTarget(scope, node, kUpdatePrivilege));
  const TableDefinition& table = *target.table;
  RETURN_IF_ERROR(BindTargetRows(scope, target, node.from, node.where, output.plan));
  // As in PostgreSQL, RETURNING comes before SET in determining the type of a parameter.
  const std::vector<ColumnId> new_columns = MakeTableReference(scope, table.id, "").columns;
  NamedExpressions old_columns =
      std::exchange(scope.ranges[0].columns, GetTableColumns(table, new_columns));
  RETURN_IF_ERROR(BindReturning(scope, node, output));
  scope.ranges[0].columns = std::move(old_columns);
  ASSIGN_OR_RETURN(auto assignments, BindAssignments(scope, target, node.assignments));
  const bool reads_columns =
      table.has_row_security && (IsAnyUsed(target.columns) || IsAnyUsed(new_columns));
  RETURN_IF_ERROR(HideRows(kUpdatePrivilege, reads_columns, output.plan));
  RETURN_IF_ERROR(AddPolicyChecks(reads_columns, target, /*conflict=*/nullptr));
  AddParent(output.plan, Update{target, std::move(assignments), new_columns});
  RETURN_IF_ERROR(CheckTargetReads(table, target.columns));
  return CheckTargetReads(table, new_columns);
}

Result<StatementBinder::Expressions> StatementBinder::BindAssignedValues(
    Scope& scope, const ast::Assignment& node) {
  std::vector<const ast::Expression*> sources = {node.value.get()};
  if (node.is_multiple) {
    const auto* subquery = node.value->GetIf<ast::Subquery>();
    if (subquery != nullptr && subquery->kind == ast::Subquery::Kind::kScalar) {
      return BindRowSubquery(scope, *subquery->query, node.columns.size());
    }
    const auto* row = node.value->GetIf<ast::RowConstructor>();
    if (row == nullptr) {
      return MakeErrorAt(node.value->position, sql_state::kFeatureNotSupported,
                         "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() "
                         "expression");
    }
    sources.clear();
    for (const ast::ExpressionPointer& field : row->fields) sources.push_back(field.get());
  }
  Expressions values;
  for (const ast::Expression* source : sources) {
    const auto* star = source->GetIf<ast::ColumnReference>();
    if (node.is_multiple && star != nullptr && star->is_star) {
      NamedExpressions columns;
      RETURN_IF_ERROR(ExpandStar(scope, *star, source->position, columns));
      for (NamedExpression& column : columns) values.push_back(std::move(column.expression));
    } else if (source->GetIf<ast::DefaultValue>() != nullptr) {
      values.emplace_back();
    } else {
      ASSIGN_OR_RETURN(values.emplace_back(), BindExpression(scope, *source));
    }
  }
  if (values.size() == node.columns.size()) return values;
  return MakeErrorAt(node.value->position, sql_state::kSyntaxError,
                     "number of columns does not match number of values");
}

Result<std::vector<Assignment>> StatementBinder::BindAssignments(
    Scope& scope, const TableReference& target, const std::vector<ast::Assignment>& nodes) {
  const ScopedValue clause(scope.clause, {"UPDATE"});
  const TableDefinition& table = *target.table;
  std::vector<Assignment> assignments;
  std::vector<bool> is_assigned(table.columns.size());
  for (const ast::Assignment& node : nodes) {
    ASSIGN_OR_RETURN(const Expressions values, BindAssignedValues(scope, node));
    for (size_t index = 0; index < values.size(); ++index) {
      ASSIGN_OR_RETURN(const ColumnPosition position,
                       ResolveTargetColumn(table, node.columns[index]));
      const ColumnDefinition& column = table.columns[position];
      if (is_assigned[position]) {
        return MakeError(sql_state::kSyntaxError, "multiple assignments to same column \"{}\"",
                         column.name);
      }
      is_assigned[position] = true;
      RETURN_IF_ERROR(CheckColumnPrivileges(catalog_, *access_, {.table = &table}, {&position, 1},
                                            kUpdatePrivilege));
      if (values[index] != nullptr &&
          (column.is_generated || column.identity == IdentityKind::kAlways)) {
        return MakeError(sql_state::kGeneratedAlways,
                         "column \"{}\" can only be updated to DEFAULT", column.name);
      }
      if (column.is_generated) continue;
      ASSIGN_OR_RETURN(ExpressionPtr value,
                       PrepareStoredValue(values[index], column, node.value->position));
      assignments.push_back({position, std::move(value)});
    }
  }
  RETURN_IF_ERROR(AddGeneratedAssignments(target, assignments));
  // After a change of its type, a generated column can differ from the result of its expression.
  std::erase_if(assignments, [&](const Assignment& assignment) {
    return !is_assigned[assignment.position] &&
           !UsesAnyColumn(table.columns[assignment.position].default_value,
                          [&](ColumnPosition input) -> bool { return is_assigned[input]; });
  });
  return assignments;
}

Status StatementBinder::AddGeneratedAssignments(const TableReference& target,
                                                std::vector<Assignment>& assignments) {
  const std::vector<ColumnDefinition>& columns = target.table->columns;
  if (std::ranges::none_of(columns, &ColumnDefinition::is_generated)) return {};
  Expressions new_row = statement_.MakeReferences(target.columns);
  for (const Assignment& assignment : assignments) new_row[assignment.position] = assignment.value;
  for (ColumnPosition position = 0; position < columns.size(); ++position) {
    if (!columns[position].is_generated) continue;
    ExpressionPtr value = SubstituteColumns(columns[position].default_value, new_row);
    if (value->Has(Expression::kVolatile)) {
      return MakeError(sql_state::kFeatureNotSupported,
                       "a volatile value for an input of generated column \"{}\" is not supported",
                       columns[position].name);
    }
    assignments.push_back({position, std::move(value)});
  }
  return {};
}

}  // namespace snapshard::sql
