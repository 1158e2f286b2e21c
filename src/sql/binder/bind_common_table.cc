// WITH queries, and the set operations of which recursive ones consist.

#include <algorithm>

#include "sql/binder/statement_binder.h"

namespace snapshard::sql {
namespace {

using State = CommonTableEntry::State;

std::vector<ColumnId> GetColumnIds(const NamedExpressions& columns) {
  std::vector<ColumnId> ids;
  ids.reserve(columns.size());
  for (const NamedExpression& column : columns) ids.push_back(column.expression->index);
  return ids;
}

std::string_view GetOperationName(const ast::SetOperation& operation) {
  static constexpr std::string_view kNames[] = {"UNION", "INTERSECT", "EXCEPT"};
  return kNames[static_cast<size_t>(operation.kind)];
}

Status SetColumns(CommonTableEntry& entry, const NamedExpressions& columns) {
  const ast::CommonTableExpression& definition = *entry.definition;
  if (definition.column_names.size() > columns.size()) {
    return MakeErrorAt(definition.name.position, sql_state::kInvalidColumnReference,
                       "WITH query \"{}\" has {} columns available but {} columns specified",
                       definition.name.name, columns.size(), definition.column_names.size());
  }
  entry.columns = columns;
  for (size_t index = 0; index < definition.column_names.size(); ++index) {
    entry.columns[index].name = definition.column_names[index];
  }
  return {};
}

// A chain of set operations nests to the left, so a cell passes through each later common type.
Status CoerceFromLeft(ExpressionResolver& resolver, std::span<ExpressionPtr> cells,
                      std::string_view construct) {
  Type common;
  for (size_t index = 0; index + 1 < cells.size(); ++index) {
    if (common.Is(TypeId::kUnknown) && cells[index]->type.Is(TypeId::kUnknown)) continue;
    const Type types[] = {common, cells[index]->type.WithoutModifier()};
    ASSIGN_OR_RETURN(common, SelectCommonType(types, construct));
    for (size_t earlier = common == types[0] ? index : 0; earlier <= index; ++earlier) {
      ASSIGN_OR_RETURN(cells[earlier],
                       resolver.Coerce(cells[earlier], common, CoercionContext::kImplicit));
    }
  }
  return resolver.CoerceToCommonType(cells, construct).GetStatus();
}

}  // namespace

Status StatementBinder::BindWith(Scope& scope, const ast::Query& query) {
  RETURN_IF_ERROR(CheckOutputCount(query.with.size()));
  HashSet<std::string> names;
  for (const ast::CommonTableExpression& table : query.with) {
    if (!names.insert(table.name.name).second) {
      return MakeErrorAt(table.name.position, sql_state::kDuplicateAlias,
                         "WITH query name \"{}\" specified more than once", table.name.name);
    }
    if (table.query->GetModification() != nullptr && scope.parent != nullptr) {
      return MakeErrorAt(
          table.name.position, sql_state::kFeatureNotSupported,
          "WITH clause containing a data-modifying statement must be at the top level");
    }
    CommonTableEntry entry{.definition = &table,
                           .subquery_depth = subquery_depth_,
                           .enclosing_query = current_common_table_};
    // Without RECURSIVE, a name is visible only after its query.
    if (!query.is_recursive) RETURN_IF_ERROR(BindCommonTable(scope, entry, false));
    scope.common_tables.push_back(std::move(entry));
  }
  for (CommonTableEntry& entry : scope.common_tables) {
    if (entry.state == State::kUnbound) RETURN_IF_ERROR(BindCommonTable(scope, entry, true));
  }
  return {};
}

Status StatementBinder::BindCommonTable(Scope& scope, CommonTableEntry& entry,
                                        bool may_be_recursive) {
  const ast::CommonTableExpression& definition = *entry.definition;
  const ScopedValue current(current_common_table_,
                            may_be_recursive ? &entry : current_common_table_);
  const ScopedValue restriction(recursion_restriction_,
                                may_be_recursive ? "" : recursion_restriction_);
  const ScopedValue working_table(has_read_working_table_, false);
  const ScopedValue subquery_depth(subquery_depth_, entry.subquery_depth);
  const ScopedValue max_depth(max_depth_, depth_);
  entry.state = State::kInBody;
  entry.index = static_cast<uint32_t>(statement_.common_tables.size());
  statement_.common_tables.emplace_back();

  const auto query = std::make_unique<BoundQuery>();
  const auto* operation = std::get_if<ast::SetOperation>(&definition.query->body);
  if (may_be_recursive && operation != nullptr &&
      operation->kind == ast::SetOperation::Kind::kUnion) {
    RETURN_IF_ERROR(BindRecursiveUnion(scope, entry, *query));
  } else {
    RETURN_IF_ERROR(BindQuery(&scope, *definition.query, *query));
  }
  RETURN_IF_ERROR(Materialize(Scope(&scope), *query));
  RETURN_IF_ERROR(SetColumns(entry, query->columns));
  entry.state = State::kBound;
  entry.height = max_depth_ - depth_;
  entry.reads_working_table = has_read_working_table_ && entry.self_reference_count == 0;
  statement_.common_tables[entry.index] = {
      .name = definition.name.name,
      .plan = std::move(query->plan),
      .columns = GetColumnIds(query->columns),
      .is_recursive = entry.self_reference_count > 0,
      .is_materialized =
          definition.materialization == ast::CommonTableExpression::Materialization::kAlways};
  return {};
}

Status StatementBinder::BindRecursiveUnion(Scope& parent, CommonTableEntry& entry,
                                           BoundQuery& output) {
  const ScopedValue depth(depth_, depth_ + 1);
  const ast::Query& query = *entry.definition->query;
  const auto& operation = std::get<ast::SetOperation>(query.body);
  const auto scope = std::make_unique<Scope>(&parent);
  std::vector<BoundQuery> terms(2);
  entry.state = State::kInNonRecursiveTerm;
  RETURN_IF_ERROR(BindWith(*scope, query));
  RETURN_IF_ERROR(BindSetOperands(*scope, operation, operation.operands.size() - 1, terms[0]));
  RETURN_IF_ERROR(SetColumns(entry, terms[0].columns));
  entry.state = State::kInRecursiveTerm;
  RETURN_IF_ERROR(BindQuery(scope.get(), *operation.operands.back(), terms[1]));
  if (entry.self_reference_count == 0) {
    RETURN_IF_ERROR(CombineOperands(*scope, operation, terms, output));
    return SortResult(*scope, query, output);
  }
  if (!query.order_by.empty() || query.limit || query.offset || !query.locking.empty()) {
    return MakeError(
        sql_state::kFeatureNotSupported,
        "ORDER BY, LIMIT, OFFSET or FOR UPDATE in a recursive query is not implemented");
  }
  if (terms[1].has_aggregates) {
    return MakeError(sql_state::kInvalidRecursion,
                     "aggregate functions are not allowed in a recursive query's recursive term");
  }
  RETURN_IF_ERROR(Materialize(Scope(scope.get()), terms[0]));
  const NamedExpressions initial_columns = terms[0].columns;
  RETURN_IF_ERROR(CombineOperands(*scope, operation, terms, output));
  for (size_t index = 0; index < output.columns.size(); ++index) {
    const Type initial_type = initial_columns[index].expression->type;
    const Type type = output.columns[index].expression->type;
    if (initial_type == type) continue;
    return Error{.code = sql_state::kDatatypeMismatch,
                 .message = fmt::format("recursive query \"{}\" column {} has type {} in "
                                        "non-recursive term but type {} overall",
                                        entry.definition->name.name, index + 1,
                                        initial_type.ToString(), type.ToString()),
                 .hint = "Cast the output of the non-recursive term to the correct type.",
                 .position = initial_columns[index].position};
  }
  return {};
}

Status StatementBinder::CheckSelfReference(CommonTableEntry& entry) const {
  const std::string& name = entry.definition->name.name;
  if (current_common_table_ != &entry) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "mutual recursion between WITH items is not implemented");
  }
  if (entry.state == State::kInBody) {
    return MakeError(sql_state::kInvalidRecursion,
                     "recursive query \"{}\" does not have the form non-recursive-term UNION [ALL] "
                     "recursive-term",
                     name);
  }
  std::string_view restriction = recursion_restriction_;
  if (subquery_depth_ != entry.subquery_depth) restriction = "a subquery";
  if (entry.state == State::kInNonRecursiveTerm) restriction = "its non-recursive term";
  if (restriction.empty() && ++entry.self_reference_count == 1) return {};
  return MakeError(sql_state::kInvalidRecursion,
                   "recursive reference to query \"{}\" must not appear {}{}", name,
                   restriction.empty() ? "more than once" : "within ", restriction);
}

Result<bool> StatementBinder::ScanCommonTable(Scope& scope, const ast::QualifiedName& name,
                                              PlanNode& plan) {
  if (!name.schema.empty()) return false;
  for (Scope* owner = &scope; owner != nullptr; owner = owner->parent) {
    const auto entry = std::ranges::find_if(
        owner->common_tables,
        [&](const CommonTableEntry& other) { return other.definition->name.name == name.name; });
    if (entry == owner->common_tables.end()) continue;
    if (entry->state == State::kUnbound) RETURN_IF_ERROR(BindCommonTable(*owner, *entry, true));
    if (entry->state != State::kBound) RETURN_IF_ERROR(CheckSelfReference(*entry));
    has_read_working_table_ |= entry->state != State::kBound || entry->reads_working_table;
    if (entry->reads_working_table && (subquery_depth_ != entry->subquery_depth ||
                                       current_common_table_ != entry->enclosing_query)) {
      return MakeError(sql_state::kFeatureNotSupported,
                       "reading WITH query \"{}\", which has a recursive reference, in a subquery "
                       "is not supported",
                       name.name);
    }
    RETURN_IF_ERROR(CheckDepth(entry->height));  // The planner may inline it here.
    const ast::Modification* modification = entry->definition->query->GetModification();
    if (modification != nullptr && modification->returning.empty()) {
      return MakeError(sql_state::kFeatureNotSupported,
                       "WITH query \"{}\" does not have a RETURNING clause", name.name);
    }
    Range range{.name = name.name};
    for (const NamedExpression& column : entry->columns) {
      const Expression& source = *column.expression;
      const Type type = source.type.Is(TypeId::kUnknown) ? TypeId::kText : source.type;
      range.columns.push_back({column.name, AddColumn(scope, column.name, type)});
      range.columns.back().collation = column.collation;
      if (source.kind == ExpressionKind::kColumn) CopyOrigin(source.index, columns_.back());
    }
    plan.operation = CommonTableScan{entry->index, GetColumnIds(range.columns)};
    scope.ranges.push_back(std::move(range));
    return true;
  }
  return false;
}

Status StatementBinder::BindSetOperands(Scope& scope, const ast::SetOperation& operation,
                                        size_t operand_count, BoundQuery& output) {
  if (operand_count == 1) return BindQuery(&scope, *operation.operands[0], output);
  const ScopedValue restriction(recursion_restriction_,
                                operation.kind == ast::SetOperation::Kind::kUnion
                                    ? recursion_restriction_
                                    : GetOperationName(operation));
  std::vector<BoundQuery> operands(operand_count);
  for (size_t index = 0; index < operand_count; ++index) {
    RETURN_IF_ERROR(BindQuery(&scope, *operation.operands[index], operands[index]));
  }
  return CombineOperands(scope, operation, operands, output);
}

Status StatementBinder::CombineOperands(Scope& scope, const ast::SetOperation& operation,
                                        std::span<BoundQuery> operands, BoundQuery& output) {
  const std::string_view name = GetOperationName(operation);
  const size_t column_count = operands[0].columns.size();
  for (const BoundQuery& operand : operands) {
    if (operand.columns.size() == column_count) continue;
    return MakeErrorAt(operand.columns.empty() ? 0 : operand.columns[0].position,
                       sql_state::kSyntaxError,
                       "each {} query must have the same number of columns", name);
  }
  Expressions cells(operands.size());
  for (size_t column = 0; column < column_count; ++column) {
    const ast::Position position = operands.back().columns[column].position;
    for (size_t index = 0; index < cells.size(); ++index) {
      cells[index] = RefreshParameter(operands[index].columns[column].expression);
    }
    RETURN_IF_ERROR(AddPosition(CoerceFromLeft(resolver_, cells, name), position));
    if (operation.kind != ast::SetOperation::Kind::kUnion || !operation.is_all) {
      RETURN_IF_ERROR(PrepareKey(cells[0], false, position).GetStatus());
    }
    Collation& collation = operands[0].columns[column].collation;
    for (size_t index = 0; index < cells.size(); ++index) {
      NamedExpression& cell = operands[index].columns[column];
      cell.expression = std::move(cells[index]);
      cell.collation = DeriveCollation(cell.expression->type, {&cell.collation, 1});
      if (index == 0) continue;
      collation = MergeCollations(collation, cell.collation);
      if (collation.is_explicit || operation.kind != ast::SetOperation::Kind::kUnion ||
          !operation.is_all)
        RETURN_IF_ERROR(CheckCollation(collation));
      collation.is_explicit = false;
    }
  }
  for (BoundQuery& operand : operands) RETURN_IF_ERROR(Materialize(Scope(&scope), operand));
  BuildSetOperationTree(scope, operation, operands);
  output.plan = std::move(operands[0].plan);
  output.columns = std::move(operands[0].columns);
  output.level = scope.level;
  return {};
}

// Leaves the result in operands[0]. The tree is balanced, so that a long chain stays shallow.
void StatementBinder::BuildSetOperationTree(const Scope& scope, const ast::SetOperation& operation,
                                            std::span<BoundQuery> operands) {
  if (operands.size() == 1) return;
  const size_t middle = (operands.size() + 1) / 2;
  BuildSetOperationTree(scope, operation, operands.first(middle));
  BuildSetOperationTree(scope, operation, operands.subspan(middle));
  BoundQuery& left = operands[0];
  BoundQuery& right = operands[middle];
  SetOperation node{.kind = static_cast<SetOperationKind>(operation.kind),
                    .keeps_duplicates = operation.is_all,
                    .left_columns = GetColumnIds(left.columns),
                    .right_columns = GetColumnIds(right.columns)};
  for (size_t index = 0; index < left.columns.size(); ++index) {
    NamedExpression& column = left.columns[index];
    const Type type = column.expression->type;
    if (column.domain_id != right.columns[index].domain_id) column.domain_id = 0;
    const bool is_same_type = type == right.columns[index].expression->type;
    column.expression = AddColumn(scope, column.name, is_same_type ? type : type.WithoutModifier());
  }
  node.columns = GetColumnIds(left.columns);
  AddParent(left.plan, std::move(right.plan), std::move(node));
}

}  // namespace snapshard::sql
