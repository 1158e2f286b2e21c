#include "sql/binder/binder.h"

#include <algorithm>

#include "sql/binder/call_privileges.h"
#include "sql/binder/statement_binder.h"
#include "sql/catalog/routine_calls.h"
#include "sql/catalog/user_types.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

// Bounds the work on a statement that binds a part of itself repeatedly, as a named window does.
constexpr size_t kMaxPlanColumnCount = 250000;

CommandKind GetCommandKind(const ast::Query& query) {
  if (std::holds_alternative<ast::Insert>(query.body)) return CommandKind::kInsert;
  if (std::holds_alternative<ast::Update>(query.body)) return CommandKind::kUpdate;
  if (std::holds_alternative<ast::Delete>(query.body)) return CommandKind::kDelete;
  if (std::holds_alternative<ast::Merge>(query.body)) return CommandKind::kMerge;
  return CommandKind::kSelect;
}

Clause GetClause(StoredExpressionKind kind) {
  // In the order of StoredExpressionKind.
  static constexpr std::string_view kNames[] = {
      "check constraints", "DEFAULT expressions", "column generation expressions",
      "index expressions", "index predicates",    "transform expressions",
      "policy expressions"};
  return {kNames[static_cast<size_t>(kind)], 0};
}

void SetCollations(const NamedExpressions& outputs, std::vector<NamedColumn>& columns) {
  for (size_t index = 0; index < std::min(outputs.size(), columns.size()); ++index) {
    columns[index].collation =
        GetDeclaredCollationName(outputs[index].GetImplicitCollation(), columns[index].type);
  }
}

}  // namespace

StatementBinder::StatementBinder(const BindContext& context)
    : catalog_(context.catalog),
      statement_access_(context.access),
      access_(&context.access),
      allows_parameters_(context.allows_parameters),
      variables_(context.variables),
      defines_table_(context.defines_table),
      expands_functions_(context.expands_functions),
      resolver_(&statement_.parameter_types, context.settings, context.time_zone,
                context.access.date_order, context.access.is_strict) {
  statement_.parameter_types.assign(context.parameter_types.begin(), context.parameter_types.end());
}

Result<BindResult> StatementBinder::BindStatement(const ast::Query& query) {
  if (query.invocation != ast::Query::Invocation::kNone) return BindInvocation(query);
  BoundQuery bound;
  RETURN_IF_ERROR(BindQuery(nullptr, query, bound));
  const ast::Modification* modification = query.GetModification();
  return Finish(bound, GetCommandKind(query),
                modification == nullptr || !modification->returning.empty());
}

Result<BindResult> StatementBinder::Finish(BoundQuery& query, CommandKind command,
                                           bool returns_rows) {
  RETURN_IF_ERROR(column_denial_);
  RETURN_IF_ERROR(Materialize(Scope(nullptr), query));
  for (size_t index = 0; index < statement_.parameter_types.size(); ++index) {
    if (!statement_.parameter_types[index].Is(TypeId::kUnknown)) continue;
    return MakeError(sql_state::kIndeterminateDatatype,
                     "could not determine data type of parameter ${}", index + 1);
  }
  BindResult result{.command = command,
                    .returns_rows = returns_rows,
                    .uses_time_zone = resolver_.UsesTimeZone(),
                    .has_unknown_domains = has_unknown_domains_,
                    .view_ids = view_ids_,
                    .domain_ids = cast_domain_ids_,
                    .function_grant_ids = function_grant_ids_,
                    .expanded_routine_ids = expanded_routine_ids_,
                    .relation_uses = relation_uses_};
  for (NamedExpression& column : query.columns) {
    const ColumnId id = column.expression->index;
    statement_.output_columns.push_back(id);
    result.columns.push_back({std::move(column.name), column.expression->type,
                              columns_[id].table_id, columns_[id].column_number, column.domain_id,
                              column.GetImplicitCollation().id > Collation::Id::kDefault});
  }
  statement_.root = std::move(query.plan);
  RemoveUnusedRowMarkers(statement_.root);
  for (Subquery& subquery : statement_.subqueries) RemoveUnusedRowMarkers(subquery.plan);
  for (CommonTable& table : statement_.common_tables) RemoveUnusedRowMarkers(table.plan);
  RETURN_IF_ERROR(
      CheckCallPrivileges(catalog_, statement_access_, statement_, result.function_grant_ids));
  result.statement = std::move(statement_);
  return result;
}

Result<BindResult> StatementBinder::BindCopy(const ast::Copy& copy) {
  if (copy.is_from) return BindCopyFrom(copy);
  if (copy.query != nullptr) {
    ASSIGN_OR_RETURN(BindResult result, BindStatement(*copy.query));
    if (result.returns_rows) return result;
    return MakeError(sql_state::kFeatureNotSupported, "COPY query must have a RETURNING clause");
  }
  ASSIGN_OR_RETURN(const Relation relation, ResolveRelation(catalog_, *access_, copy.table));
  if (!relation.IsTable()) {
    return Error{.code = sql_state::kWrongObjectType,
                 .message = fmt::format("cannot copy from {} \"{}\"", relation.GetKindName(),
                                        relation.GetName()),
                 .hint = "Try the COPY (SELECT ...) TO variant."};
  }
  ASSIGN_OR_RETURN(const auto positions, ResolveCopyColumns(*relation.table, copy));
  Scope scope(nullptr);
  BoundQuery scan;
  RETURN_IF_ERROR(ScanRelation(scope, relation, copy.table.name, scan));
  const NamedExpressions all_columns = std::exchange(scan.columns, {});
  for (const ColumnPosition position : positions) {
    scan.columns.push_back(all_columns[position]);
    RecordUse(scan.columns.back().expression, 0);
  }
  return Finish(scan, CommandKind::kSelect, true);
}

Status StatementBinder::RecordQuery(const ast::Query& query, const ViewDefinition* view,
                                    const ViewNesting& nesting, QueryRecord& record) {
  record_ = &record;
  current_view_ = view;
  view_nesting_ = nesting;
  depth_ = nesting.depth;
  is_view_definition_ = true;
  checks_view_owners_ = false;  // Each query of the view does.
  const auto output = std::make_unique<BoundQuery>();
  Status status = BindQuery(nullptr, query, *output);
  if (status.IsOk()) status = CheckViewCollations(output->columns);
  if (status.IsOk()) status = Materialize(Scope(nullptr), *output);
  record.literal_conversions = resolver_.TakeLiteralConversions();
  RETURN_IF_ERROR(status);

  for (const NamedExpression& column : output->columns)
    record.output_columns.push_back({column.name, column.expression->type, column.domain_id});
  SetCollations(output->columns, record.output_columns);
  // The whole row of a join loses a dropped column, unless this view or another one may select that
  // field by its name.
  const bool depends_on_join_rows =
      record.has_field_selection ||
      std::ranges::any_of(record.output_columns, [](const NamedColumn& column) {
        return column.type.id == TypeId::kRecord;
      });
  for (const ColumnUse& use : references_) {
    const auto column = record.relation_columns.find(use.column);
    if (column == record.relation_columns.end()) continue;
    if (use.is_in_join_row && !depends_on_join_rows) continue;
    const auto [relation_id, position] = column->second;
    if (use.is_in_whole_row) {
      record.whole_row_relation_ids.insert(relation_id);
    } else {
      record.used_columns[relation_id].insert(position);
    }
  }
  return {};
}

Result<std::vector<NamedColumn>> StatementBinder::BindStoredView(const ViewDefinition& view) {
  is_view_definition_ = true;
  checks_view_owners_ = false;
  Scope scope(nullptr);
  BoundQuery query;
  RETURN_IF_ERROR(ExpandView(scope, {.view = &view}, query));
  std::vector<NamedColumn> columns = view.columns;
  SetCollations(query.columns, columns);
  return columns;
}

Result<BindResult> StatementBinder::BindViewRows(const ViewDefinition& view) {
  Scope scope(nullptr);
  BoundQuery query;
  RETURN_IF_ERROR(ExpandView(scope, {.view = &view}, query));
  return Finish(query, CommandKind::kSelect, /*returns_rows=*/true);
}

Result<ExpressionPtr> StatementBinder::BindStandalone(const ast::Expression& expression,
                                                      Clause clause, const TableDefinition* table) {
  Scope scope(nullptr);
  if (table != nullptr) {
    Range& range = scope.ranges.emplace_back(Range{table->name, table->schema_id});
    for (const ColumnDefinition& column : table->columns) {
      ExpressionPtr reference = AddColumn(scope, column.name, column.type);
      if (!column.is_dropped)
        range.columns.push_back({.name = column.name,
                                 .expression = std::move(reference),
                                 .collation = {FindCollationId(column.collation)}});
    }
  }
  return BindIn(scope, clause, expression);
}

ExpressionPtr StatementBinder::AddColumn(const Scope& scope, std::string name, Type type,
                                         ColumnKind kind) {
  columns_.push_back({.kind = kind, .level = scope.level});
  return MakeColumn(statement_.AddColumn(std::move(name), type), type);
}

ExpressionPtr StatementBinder::AddProjection(const Scope& scope, std::string name,
                                             ExpressionPtr expression, Project& project) {
  ExpressionPtr column = AddColumn(scope, std::move(name), expression->type);
  ColumnInfo& info = columns_.back();
  if (expression->kind == ExpressionKind::kColumn) CopyOrigin(expression->index, info);
  info.row = FindRowStructure(expression);
  project.columns.push_back({column->index, std::move(expression)});
  return column;
}

void StatementBinder::CopyOrigin(ColumnId source, ColumnInfo& target) const {
  target.table_id = columns_[source].table_id;
  target.column_number = columns_[source].column_number;
  target.domain_id = columns_[source].domain_id;
  target.row = columns_[source].row;
}

Status StatementBinder::Materialize(const Scope& scope, BoundQuery& query) {
  Project project;
  HashSet<ColumnId> reused_columns;
  for (NamedExpression& column : query.columns) {
    ASSIGN_OR_RETURN(column.expression,
                     resolver_.CoerceUnknownToText(RefreshParameter(column.expression)));
    const Expression& expression = *column.expression;
    // An outer column or a subquery result is not yielded by the query's own plan.
    if (expression.kind == ExpressionKind::kColumn &&
        columns_[expression.index].kind != ColumnKind::kSubquery &&
        columns_[expression.index].level >= query.level &&
        reused_columns.insert(expression.index).second) {
      columns_[expression.index].kind = ColumnKind::kPlain;
      columns_[expression.index].level = scope.level;
    } else {
      column.expression = AddProjection(scope, column.name, column.expression, project);
    }
    columns_[column.expression->index].domain_id = column.domain_id;
  }
  query.level = scope.level;
  if (!project.columns.empty()) AddParent(query.plan, std::move(project));
  return {};
}

void StatementBinder::RecordUse(const ExpressionPtr& expression, ast::Position position) {
  VisitExpression(*expression, [&](const Expression& node) {
    if (node.kind != ExpressionKind::kColumn) return;
    references_.push_back({node.index, position});
    if (const auto entry = denied_columns_.find(node.index);
        entry != denied_columns_.end() && column_denial_.IsOk())
      column_denial_ = entry->second;
  });
}

bool StatementBinder::IsAnyUsed(std::span<const ColumnId> columns) const {
  // The columns of one relation have consecutive IDs.
  return !columns.empty() && std::ranges::any_of(references_, [&](const ColumnUse& use) {
    return use.column >= columns.front() && use.column <= columns.back();
  });
}

bool StatementBinder::ContainsKind(const ExpressionPtr& expression, ColumnKind kind,
                                   int level) const {
  bool is_found = false;
  if (expression == nullptr || !expression->Has(Expression::kUsesColumns)) return false;
  VisitExpression(*expression, [&](const Expression& node) {
    is_found |= node.kind == ExpressionKind::kColumn && columns_[node.index].kind == kind &&
                columns_[node.index].level == level;
  });
  return is_found;
}

Status StatementBinder::CheckDepth(size_t extra_depth) {
  if (depth_ + extra_depth > kMaxNestingDepth) {
    return MakeError(sql_state::kStatementTooComplex,
                     "statement is nested more than {} levels deep", kMaxNestingDepth);
  }
  if (columns_.size() > kMaxPlanColumnCount) {
    return MakeError(sql_state::kStatementTooComplex, "statement expands to more than {} columns",
                     kMaxPlanColumnCount);
  }
  max_depth_ = std::max(max_depth_, depth_ + static_cast<int>(extra_depth));
  return {};
}

Result<BindResult> BindQuery(const ast::Query& query, const BindContext& context) {
  return StatementBinder(context).BindStatement(query);
}

Result<BindResult> BindCopy(const ast::Copy& copy, const BindContext& context) {
  return StatementBinder(context).BindCopy(copy);
}

Result<std::vector<ExpressionPtr>> BindExecuteArguments(const ast::Execute& execute,
                                                        std::span<const Type> types,
                                                        const BindContext& context) {
  if (execute.arguments.size() != types.size()) {
    return Error{.code = sql_state::kSyntaxError,
                 .message = fmt::format("wrong number of parameters for prepared statement \"{}\"",
                                        execute.name),
                 .detail = fmt::format("Expected {} parameters but got {}.", types.size(),
                                       execute.arguments.size())};
  }
  StatementBinder binder(context);
  std::vector<ExpressionPtr> arguments;
  for (size_t index = 0; index < types.size(); ++index) {
    const ast::Expression& node = *execute.arguments[index];
    ASSIGN_OR_RETURN(ExpressionPtr value,
                     binder.BindStandalone(node, {"EXECUTE parameters", 0}, nullptr));
    if (!ExpressionResolver::CanCoerce(value->type, types[index], CoercionContext::kAssignment)) {
      return MakeErrorAt(node.position, sql_state::kDatatypeMismatch,
                         "parameter ${} of type {} cannot be coerced to the expected type {}",
                         index + 1, value->type.ToString(), types[index].ToString());
    }
    ASSIGN_OR_RETURN(
        arguments.emplace_back(),
        binder.GetResolver().Coerce(std::move(value), GetCurrentType(context.catalog, types[index]),
                                    CoercionContext::kAssignment));
  }
  return arguments;
}

Result<ExpressionPtr> BindStoredExpression(const ast::Expression& expression,
                                           StoredExpressionKind kind, const TableDefinition& table,
                                           const BindContext& context) {
  using enum StoredExpressionKind;
  StatementBinder binder(context);
  if (kind != kConversion) binder.KeepDomainCasts();
  if (kind != kConversion && kind != kDefault && kind != kPolicy) binder.InlineRoutines();
  Result<ExpressionPtr> result =
      binder.BindStandalone(expression, GetClause(kind), kind == kDefault ? nullptr : &table);
  if (kind == kDefault && result.GetStatus().HasCode(sql_state::kUndefinedColumn)) {
    return MakeErrorAt(result.GetStatus().GetError().position, sql_state::kFeatureNotSupported,
                       "cannot use column reference in DEFAULT expression");
  }
  if (!result.IsOk() || (kind != kCheck && kind != kIndexPredicate)) return result;
  return binder.GetResolver().CoerceToBoolean(*result, kind == kCheck ? "CHECK" : "WHERE");
}

ExpressionPtr SubstituteColumns(const ExpressionPtr& expression,
                                std::span<const ExpressionPtr> values) {
  return RewriteExpression(expression, [&](const ExpressionPtr& node) {
    return node->kind == ExpressionKind::kColumn ? values[node->index] : nullptr;
  });
}

}  // namespace snapshard::sql
