#include "sql/binder/statement_binder.h"
#include "sql/catalog/catalog_functions.h"

namespace snapshard::sql {
namespace {

Status CheckColumnCount(size_t actual_count, size_t expected_count) {
  if (actual_count == expected_count) return {};
  return MakeError(sql_state::kSyntaxError, "subquery has too {} columns",
                   actual_count > expected_count ? "many" : "few");
}

// Returns the operator that yields the negation of the comparison `name`, or an empty string.
std::string_view GetNegator(std::string_view name) {
  static constexpr std::pair<std::string_view, std::string_view> kNegators[] = {
      {"=", "<>"}, {"<", ">="}, {">", "<="}};
  for (const auto& [first, second] : kNegators) {
    if (name == first) return second;
    if (name == second) return first;
  }
  return {};
}

}  // namespace

using ExpressionResult = Result<ExpressionPtr>;

ExpressionResult StatementBinder::AddSubquery(
    Scope& scope, const ast::Query& query, SubqueryKind kind,
    absl::FunctionRef<ExpressionResult(Expressions)> make_value) {
  if (!scope.clause.Allows(Clause::kSubqueries)) {
    std::string_view name = scope.clause.name;
    if (name.ends_with('s')) name.remove_suffix(1);
    return MakeError(sql_state::kFeatureNotSupported, "cannot use subquery in {}", name);
  }
  const ScopedValue subquery_depth(subquery_depth_, subquery_depth_ + 1);
  const size_t first_reference = references_.size();
  const auto bound = std::make_unique<BoundQuery>();
  const size_t collation_count = collations_.size();
  RETURN_IF_ERROR(BindQuery(&scope, query, *bound));
  RETURN_IF_ERROR(Materialize(Scope(&scope), *bound));
  collations_.resize(collation_count);
  if (!bound->columns.empty()) collations_.push_back(bound->columns[0].GetImplicitCollation());
  Expressions columns;
  for (const NamedExpression& column : bound->columns) columns.push_back(column.expression);
  ASSIGN_OR_RETURN(ExpressionPtr value, make_value(std::move(columns)));

  Type type = TypeId::kBool;
  if (kind == SubqueryKind::kScalar) type = value->type;
  if (kind == SubqueryKind::kArray) type = Type::ArrayOf(value->type);
  ExpressionPtr result = AddColumn(scope, bound->columns.empty() ? "" : bound->columns[0].name,
                                   type, ColumnKind::kSubquery);
  ColumnInfo& info = columns_.back();
  info.index = statement_.subqueries.size();
  if (kind == SubqueryKind::kScalar || kind == SubqueryKind::kArray)
    info.domain_id = GetDomainId(*value);
  info.first_reference = first_reference;
  info.end_reference = references_.size();
  statement_.subqueries.push_back({result->index, kind, std::move(bound->plan), std::move(value)});
  if (query.equivalence_id != 0) {
    const auto [first, is_new] = scope.first_subqueries.emplace(query.equivalence_id, result);
    if (!is_new) scope.repeated_subqueries.emplace(result->index, first->second);
  }
  return result;
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::Subquery& node) {
  using enum ast::Subquery::Kind;
  if (node.kind == kAny || node.kind == kAll) return BindQuantifiedSubquery(scope, node);
  if (node.kind == kExists) {
    return AddSubquery(scope, *node.query, SubqueryKind::kExists,
                       [](const Expressions&) -> ExpressionResult { return nullptr; });
  }
  const auto get_only_column = [&](Expressions columns) -> ExpressionResult {
    if (columns.size() != 1) {
      return MakeError(sql_state::kSyntaxError, "subquery must return only one column");
    }
    if (node.kind == kArray && columns[0]->type.is_array) {
      return MakeError(sql_state::kFeatureNotSupported,
                       "a multidimensional array is not supported");
    }
    return columns[0];
  };
  ASSIGN_OR_RETURN(ExpressionPtr result,
                   AddSubquery(scope, *node.query,
                               node.kind == kArray ? SubqueryKind::kArray : SubqueryKind::kScalar,
                               get_only_column));
  subquery_names_[&node] = statement_.columns[result->index].name;
  return result;
}

ExpressionResult StatementBinder::BindQuantifiedSubquery(Scope& scope, const ast::Subquery& node) {
  const size_t first_collation = collations_.size();
  ASSIGN_OR_RETURN(const ExpressionPtr operand, BindExpression(scope, *node.operand));
  // The plan evaluates the comparison, and so the operand, once per row of the subquery.
  if (operand->Has(Expression::kVolatile)) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "a volatile operand of IN, ANY or ALL with a subquery is not supported");
  }
  const bool is_all = node.kind == ast::Subquery::Kind::kAll;
  const auto compare = [&](Expressions columns) -> ExpressionResult {
    const bool is_row = node.operand->GetIf<ast::RowConstructor>() != nullptr;
    RETURN_IF_ERROR(CheckColumnCount(columns.size(), is_row ? operand->arguments.size() : 1));
    const std::string_view negator = is_all ? GetNegator(node.operator_name) : "";
    ASSIGN_OR_RETURN(ExpressionPtr test,
                     resolver_.ResolveOperator(negator.empty() ? node.operator_name : negator,
                                               RefreshParameter(operand),
                                               is_row ? MakeRow(std::move(columns)) : columns[0]));
    if (!test->type.Is(TypeId::kBool)) {
      return MakeError(sql_state::kDatatypeMismatch,
                       "row comparison operator must yield type boolean, not type {}",
                       test->type.ToString());
    }
    test = ApplyOperandCollation(std::move(test), first_collation);
    return is_all && negator.empty() ? MakeNot(std::move(test)) : test;
  };
  ASSIGN_OR_RETURN(ExpressionPtr result,
                   AddSubquery(scope, *node.query, SubqueryKind::kAny, compare));
  return is_all ? MakeNot(std::move(result)) : result;
}

Result<StatementBinder::Expressions> StatementBinder::BindRowSubquery(Scope& scope,
                                                                      const ast::Query& query,
                                                                      size_t column_count) {
  Expressions fields;
  const auto make_row = [&](Expressions columns) -> ExpressionResult {
    RETURN_IF_ERROR(CheckColumnCount(columns.size(), column_count));
    fields = columns;
    return MakeRow(std::move(columns));
  };
  ASSIGN_OR_RETURN(const ExpressionPtr record,
                   AddSubquery(scope, query, SubqueryKind::kScalar, make_row));
  for (size_t index = 0; index < fields.size(); ++index) {
    fields[index] = MakeRecordField(record, index, fields[index]->type);
  }
  return fields;
}

}  // namespace snapshard::sql
