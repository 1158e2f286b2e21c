#include <algorithm>

#include "common/cluster_version.h"
#include "sql/binder/query_resolution.h"
#include "sql/binder/statement_binder.h"
#include "sql/catalog/catalog_functions.h"
#include "sql/catalog/user_types.h"
#include "sql/expression/evaluator.h"
#include "sql/functions/missing_names.h"

namespace snapshard::sql {
namespace {

constexpr uint32_t kMaxParameterCount = 65535;  // The protocol's limit.
// BETWEEN repeats its operands, which would make nested uses grow exponentially.
constexpr uint32_t kMaxRepeatedOperandDepth = 4;
constexpr uint32_t kMaxSymmetricBoundDepth = 24;

ExpressionPtr NegateIf(bool is_negated, ExpressionPtr operand) {
  return is_negated ? MakeNot(std::move(operand)) : operand;
}

// Makes a comparison treat `row` as one value.
ExpressionPtr HideFields(const ExpressionPtr& row) {
  return MakeExpression({.kind = ExpressionKind::kCoalesce, .type = row->type, .arguments = {row}});
}

Error MakeMissingColumnError(std::string_view name, std::string_view displayed_name) {
  if (IsSystemColumn(name)) {
    return MakeError(sql_state::kFeatureNotSupported, "system column \"{}\" is not supported",
                     name);
  }
  return MakeError(sql_state::kUndefinedColumn, "column {} does not exist", displayed_name);
}

std::optional<size_t> FindField(const Expression& row, const std::string& name) {
  const std::vector<std::string> names = DescribeRow(row).names;
  for (size_t index = 0; index < row.arguments.size(); ++index) {
    if ((names.empty() ? fmt::format("f{}", index + 1) : names[index]) == name) return index;
  }
  return std::nullopt;
}

}  // namespace

using ExpressionResult = Result<ExpressionPtr>;

ExpressionResult StatementBinder::BindExpression(Scope& scope, const ast::Expression& expression) {
  const ScopedValue depth(depth_, depth_ + 1);
  const ScopedValue position(position_, expression.position);
  RETURN_IF_ERROR(CheckDepth());
  const size_t first_collation = collations_.size();
  const ScopedValue recorded(recorded_expression_,
                             record_ ? &record_->expressions[&expression] : nullptr);
  ExpressionResult result =
      std::visit([&](const auto& node) { return Bind(scope, node); }, expression.node);
  if (result.IsOk() && (expression.GetIf<ast::Operator>() != nullptr ||
                        expression.GetIf<ast::ArrayComparison>() != nullptr))
    result = ApplyOperandCollation(*std::move(result), first_collation);
  if (recorded_expression_ != nullptr) {
    recorded_expression_->sequence_number = record_->finished_expression_count++;
    if (result.IsOk()) recorded_expression_->result = *result;
  }
  if (!result.IsOk()) return AddPosition(result.GetStatus(), expression.position);
  const std::span<Collation> operands = std::span(collations_).subspan(first_collation);
  // These convert their literals to the type of the result.
  if (expression.GetIf<ast::Conditional>() != nullptr || expression.GetIf<ast::Case>() != nullptr) {
    for (Collation& operand : operands) operand = DeriveCollation((*result)->type, {&operand, 1});
  }
  if (const Collation input = DeriveCollation(TypeId::kText, operands); input.is_explicit)
    RETURN_IF_ERROR(AddPosition(CheckCollation(input), expression.position));
  RETURN_IF_ERROR(DeriveDomain(expression, **result));
  const Collation collation = DeriveCollation((*result)->type, operands);
  collations_.resize(first_collation);
  collations_.push_back(collation);
  return result;
}

ExpressionResult StatementBinder::BindOptional(Scope& scope,
                                               const ast::ExpressionPointer& expression) {
  if (expression == nullptr) return nullptr;
  return BindExpression(scope, *expression);
}

ExpressionResult StatementBinder::BindIn(Scope& scope, Clause clause,
                                         const ast::Expression& expression) {
  const ScopedValue current(scope.clause, clause);
  return BindExpression(scope, expression);
}

ExpressionResult StatementBinder::BindCondition(Scope& scope, Clause clause,
                                                const ast::ExpressionPointer& expression) {
  if (expression == nullptr) return nullptr;
  const ScopedValue current(scope.clause, clause);
  return BindBoolean(scope, *expression,
                     clause.name == "JOIN conditions" ? "JOIN/ON" : clause.name);
}

ExpressionResult StatementBinder::BindBoolean(Scope& scope, const ast::Expression& expression,
                                              std::string_view construct) {
  ASSIGN_OR_RETURN(ExpressionPtr operand, BindExpression(scope, expression));
  ExpressionResult result = resolver_.CoerceToBoolean(std::move(operand), construct);
  if (result.IsOk()) return result;
  return AddPosition(result.GetStatus(), expression.position);
}

Result<StatementBinder::Expressions> StatementBinder::BindList(Scope& scope,
                                                               const ast::ExpressionList& list) {
  Expressions expressions;
  expressions.reserve(list.size());
  for (const ast::ExpressionPointer& element : list) {
    ASSIGN_OR_RETURN(expressions.emplace_back(), BindExpression(scope, *element));
  }
  return expressions;
}

ExpressionResult StatementBinder::Bind(Scope& /*scope*/, const ast::Literal& node) {
  using enum ast::Literal::Kind;
  if (node.kind == kBoolean) return MakeBoolConstant(node.text == "true");
  if (node.kind == kInteger || node.kind == kNumber) return MakeNumberLiteral(node.text);
  ExpressionPtr literal =
      MakeConstant(node.kind == kNull ? Value() : Value::FromString(node.text), Type());
  if (record_ != nullptr) resolver_.TrackLiteral(literal);
  return literal;
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::ColumnReference& node) {
  const std::span<const std::string> names = node.names;
  if (node.is_star) {
    if (names.empty()) return MakeError(sql_state::kSyntaxError, "\"*\" is not allowed here");
    if (ExpressionPtr row = FindRowVariable(scope, node.names)) return row;
    ASSIGN_OR_RETURN(const Range* range, FindRange(scope, catalog_, names));
    return BindWholeRow(*range);
  }
  ASSIGN_OR_RETURN(ExpressionPtr variable, FindVariable(scope, node.names));
  if (variable != nullptr) return UseVariable(std::move(variable));
  const NamedExpression* column = nullptr;
  if (names.size() == 1) {
    ASSIGN_OR_RETURN(column, FindColumn(scope, names[0]));
    if (column == nullptr) {
      if (const auto range = FindRange(scope, catalog_, names); range.IsOk()) {
        return BindWholeRow(**range);
      }
      return MakeMissingColumnError(names[0], fmt::format("\"{}\"", names[0]));
    }
  } else {
    ASSIGN_OR_RETURN(const Range* range, FindRange(scope, catalog_, names.first(names.size() - 1)));
    ASSIGN_OR_RETURN(column, FindRangeColumn(*range, names.back()));
    if (column == nullptr) {
      return MakeMissingColumnError(names.back(), fmt::format("{}.{}", range->name, names.back()));
    }
  }
  if (record_ != nullptr) {
    const Range& range = GetRangeOfColumn(scope, *column);
    recorded_expression_->column = {range.id, range.GetIndex(*column)};
  }
  return UseColumn(*column);
}

ExpressionResult StatementBinder::Bind(Scope& /*scope*/, const ast::Constant& node) {
  return DecodeConstant(catalog_, *access_, node);
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::RangeColumn& node) {
  const Range& range = GetRangeById(scope, node.range_id);
  if (node.index == ast::RangeColumn::kWholeRow) return BindWholeRow(range);
  return UseColumn(range.GetColumn(node.index));
}

ExpressionPtr StatementBinder::UseColumn(const NamedExpression& column) {
  RecordUse(column.expression, position_);
  collations_.push_back(column.GetImplicitCollation());
  return column.expression;
}

ExpressionResult StatementBinder::BindWholeRow(const Range& range) {
  if (range.whole_row != nullptr) return range.whole_row;
  if (record_ != nullptr)
    recorded_expression_->column = {range.id, range.is_scalar ? 0 : ast::RangeColumn::kWholeRow};
  Expressions fields;
  std::vector<std::string> names;
  const size_t first_reference = references_.size();
  for (const NamedExpression& column : range.row_fields ? *range.row_fields : range.columns) {
    if (column.is_dropped) continue;
    RecordUse(column.expression, position_);
    fields.push_back(column.expression);
    names.push_back(column.name);
    collations_.push_back(column.GetImplicitCollation());
  }
  for (ColumnUse& use : std::span(references_).subspan(first_reference)) {
    use.is_in_whole_row = range.relation_id != 0;
    use.is_in_join_row = range.is_join;
  }
  if (range.is_scalar) return fields.front();
  ExpressionPtr row = PopFieldCollations(MakeRow(std::move(fields), names));
  if (is_view_definition_) row_relation_ids_[row] = range.relation_id;
  if (!range.is_nullable) return row;
  // The padding of an outer join is a NULL, not a row of NULLs.
  ExpressionPtr has_row = range.row_marker ? range.row_marker : MakeNot(MakeIsNull(row));
  if (range.row_marker) {
    RecordUse(has_row, position_);
    unused_row_markers_.erase(has_row->index);
  }
  return resolver_.ResolveCase(nullptr, {std::move(has_row), std::move(row)}, nullptr);
}

ExpressionPtr StatementBinder::PopFieldCollations(ExpressionPtr row) {
  const auto first = collations_.end() - std::ssize(row->arguments);
  std::vector<size_t> ascii_only_indexes;
  for (auto field = first; field != collations_.end(); ++field) {
    if (field->id > Collation::Id::kDefault) ascii_only_indexes.push_back(field - first);
  }
  if (!ascii_only_indexes.empty() && GetActiveClusterVersion() >= 6)
    row = CollateRow(*row, ascii_only_indexes);
  if (is_view_definition_ || !ascii_only_indexes.empty())
    field_collations_[row].assign(first, collations_.end());
  collations_.erase(first, collations_.end());
  return row;
}

ExpressionResult StatementBinder::BindComparedOperand(Scope& scope,
                                                      const ast::ExpressionPointer& expression) {
  ASSIGN_OR_RETURN(ExpressionPtr operand, BindOptional(scope, expression));
  if (operand == nullptr || operand->kind != ExpressionKind::kRow ||
      expression->GetIf<ast::RowConstructor>() != nullptr) {
    return operand;
  }
  return HideFields(operand);
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::Parameter& node) {
  if (variables_ != nullptr) {
    ASSIGN_OR_RETURN(ExpressionPtr variable,
                     FindVariable(scope, {fmt::format("${}", node.number)}));
    if (variable != nullptr) return UseVariable(std::move(variable));
  }
  if (!allows_parameters_ || variables_ != nullptr || node.number == 0 ||
      node.number > kMaxParameterCount) {
    return MakeError(sql_state::kUndefinedParameter, "there is no parameter ${}", node.number);
  }
  std::vector<Type>& types = statement_.parameter_types;
  if (types.size() < node.number) types.resize(node.number);
  return MakeParameter(node.number - 1, types[node.number - 1]);
}

ExpressionPtr StatementBinder::RefreshParameter(const ExpressionPtr& expression) const {
  if (expression->kind != ExpressionKind::kParameter || !expression->type.Is(TypeId::kUnknown)) {
    return expression;
  }
  return MakeParameter(expression->index, statement_.parameter_types[expression->index]);
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::Operator& node) {
  ASSIGN_OR_RETURN(ExpressionPtr left, BindOptional(scope, node.left));
  const auto* subquery = node.right->GetIf<ast::Subquery>();
  if (left != nullptr && node.left->GetIf<ast::RowConstructor>() != nullptr &&
      subquery != nullptr && subquery->kind == ast::Subquery::Kind::kScalar) {
    ASSIGN_OR_RETURN(Expressions fields,
                     BindRowSubquery(scope, *subquery->query, left->arguments.size()));
    return resolver_.ResolveOperator(node.name, std::move(left), MakeRow(std::move(fields)));
  }
  ASSIGN_OR_RETURN(ExpressionPtr right, BindExpression(scope, *node.right));
  if (left != nullptr) left = RefreshParameter(left);
  // Only two row constructors compare by field. As whole values, records treat NULLs as equal.
  const auto is_constructor = [](const ast::ExpressionPointer& operand) {
    return operand->GetIf<ast::RowConstructor>() != nullptr;
  };
  if (left != nullptr && left->kind == ExpressionKind::kRow &&
      right->kind == ExpressionKind::kRow &&
      !(is_constructor(node.left) && is_constructor(node.right))) {
    left = HideFields(left);
  }
  return resolver_.ResolveOperator(node.name, std::move(left), std::move(right));
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::Logical& node) {
  using enum ast::Logical::Kind;
  const std::string_view name = node.kind == kAnd ? "AND" : node.kind == kOr ? "OR" : "NOT";
  Expressions operands;
  for (const ast::ExpressionPointer& operand : node.operands) {
    ASSIGN_OR_RETURN(operands.emplace_back(), BindBoolean(scope, *operand, name));
  }
  if (node.kind == kNot) return MakeNot(std::move(operands.front()));
  return node.kind == kAnd ? MakeAnd(std::move(operands)) : MakeOr(std::move(operands));
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::IsTest& node) {
  using enum ast::IsTest::Kind;
  const char* name = node.kind == kTrue ? "TRUE" : node.kind == kFalse ? "FALSE" : "UNKNOWN";
  ASSIGN_OR_RETURN(ExpressionPtr operand,
                   node.kind == kNull
                       ? BindExpression(scope, *node.operand)
                       : BindBoolean(scope, *node.operand,
                                     fmt::format("IS {}{}", node.is_negated ? "NOT " : "", name)));
  if (node.kind == kNull || node.kind == kUnknown) {
    return node.is_negated ? MakeIsNotNull(std::move(operand)) : MakeIsNull(std::move(operand));
  }
  return NegateIf(node.is_negated, MakeBooleanTest(std::move(operand), node.kind == kTrue));
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::IsDistinct& node) {
  ASSIGN_OR_RETURN(ExpressionPtr left, BindExpression(scope, *node.left));
  ASSIGN_OR_RETURN(ExpressionPtr right, BindExpression(scope, *node.right));
  if (IsNullLiteral(left)) std::swap(left, right);
  // This form works for types without equality too.
  if (IsNullLiteral(right) && !left->type.Is(TypeId::kRecord)) {
    return node.is_negated ? MakeIsNull(std::move(left)) : MakeIsNotNull(std::move(left));
  }
  ASSIGN_OR_RETURN(ExpressionPtr result,
                   resolver_.ResolveIsDistinct(std::move(left), std::move(right)));
  return NegateIf(node.is_negated, std::move(result));
}

ExpressionResult StatementBinder::MakeRangeTest(const ExpressionPtr& operand,
                                                const ExpressionPtr& lower,
                                                const ExpressionPtr& upper, bool is_negated) {
  Expressions tests(2);
  ASSIGN_OR_RETURN(tests[0],
                   resolver_.ResolveOperator(is_negated ? "<" : ">=", RefreshParameter(operand),
                                             RefreshParameter(lower)));
  ASSIGN_OR_RETURN(tests[1],
                   resolver_.ResolveOperator(is_negated ? ">" : "<=", RefreshParameter(operand),
                                             RefreshParameter(upper)));
  return is_negated ? MakeOr(std::move(tests)) : MakeAnd(std::move(tests));
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::Between& node) {
  ASSIGN_OR_RETURN(const ExpressionPtr value, BindComparedOperand(scope, node.operand));
  ASSIGN_OR_RETURN(const ExpressionPtr lower, BindExpression(scope, *node.lower));
  ASSIGN_OR_RETURN(const ExpressionPtr upper, BindExpression(scope, *node.upper));
  // The planner guards a subquery by its branch only if it has a single use.
  bool has_branch = false;
  bool has_subquery = false;
  VisitExpression(*value, [&](const Expression& part) {
    has_branch |= part.kind == ExpressionKind::kCase || part.kind == ExpressionKind::kCoalesce;
    has_subquery |=
        part.kind == ExpressionKind::kColumn && columns_[part.index].kind == ColumnKind::kSubquery;
  });
  const bool is_shared = value->depth > kMaxRepeatedOperandDepth ||
                         (has_branch && has_subquery && value->kind != ExpressionKind::kRow);
  const ExpressionPtr operand =
      is_shared ? MakeExpression({.kind = ExpressionKind::kLetValue, .type = value->type}) : value;
  ASSIGN_OR_RETURN(ExpressionPtr test, MakeRangeTest(operand, lower, upper, node.is_negated));
  if (node.is_symmetric) {
    if (std::max(lower->depth, upper->depth) > kMaxSymmetricBoundDepth) {
      return MakeError(sql_state::kStatementTooComplex,
                       "a bound of BETWEEN SYMMETRIC is nested more than {} levels deep",
                       kMaxSymmetricBoundDepth);
    }
    ASSIGN_OR_RETURN(ExpressionPtr reverse, MakeRangeTest(operand, upper, lower, node.is_negated));
    test = node.is_negated ? MakeAnd({test, reverse}) : MakeOr({test, reverse});
  }
  if (!is_shared) return test;
  return MakeExpression(
      {.kind = ExpressionKind::kLet, .type = TypeId::kBool, .arguments = {value, test}});
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::InList& node) {
  ASSIGN_OR_RETURN(ExpressionPtr operand, BindComparedOperand(scope, node.operand));
  ASSIGN_OR_RETURN(Expressions elements, BindList(scope, node.elements));
  return resolver_.ResolveIn(std::move(operand), std::move(elements), node.is_negated,
                             uses_legacy_in_);
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::ArrayComparison& node) {
  ASSIGN_OR_RETURN(ExpressionPtr operand, BindExpression(scope, *node.operand));
  ASSIGN_OR_RETURN(ExpressionPtr array, BindExpression(scope, *node.array));
  return resolver_.ResolveQuantified(node.operator_name, node.is_all, std::move(operand),
                                     std::move(array));
}

ExpressionResult StatementBinder::ResolveObjectName(const ExpressionPtr& expression) const {
  ExpressionResult result = FoldObjectName(catalog_, *access_, expression);
  // A restore can create a view before the object. See StoredQuery::has_unresolved_literal.
  if (!result.IsOk() && is_view_definition_) return expression;
  return result;
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::Cast& node) {
  ASSIGN_OR_RETURN(const UserTypeDefinition* user_type, FindUserType(node.type));
  ASSIGN_OR_RETURN(const Type type, ResolveType(node.type, user_type));
  const ScopedValue depth(depth_, depth_ - (node.is_implicit ? 1 : 0));
  const size_t first_collation = collations_.size();
  ExpressionPtr operand;
  if (const auto* array = node.operand->GetIf<ast::ArrayConstructor>(); array && type.is_array) {
    ASSIGN_OR_RETURN(Expressions elements, BindList(scope, array->elements));
    ASSIGN_OR_RETURN(operand, resolver_.ResolveArray(std::move(elements), type.GetElementType()));
  } else {
    ASSIGN_OR_RETURN(operand, BindExpression(scope, *node.operand));
  }
  if (user_type != nullptr && user_type->IsComposite())
    return CastToComposite(operand, *user_type, type);
  if (record_ != nullptr && record_->Find(*node.operand) != nullptr)
    record_->expressions[node.operand.get()].needs_cast = false;
  // PostgreSQL moves a COLLATE clause above a cast, and omits a cast to the operand's own domain.
  const ast::Expression* uncast_operand = node.operand.get();
  while (const auto* cast = uncast_operand->GetIf<ast::Cast>())
    uncast_operand = cast->operand.get();
  if (user_type != nullptr && uncast_operand->GetIf<ast::Collate>() == nullptr &&
      GetDomainId(*operand) != user_type->id) {
    const Collation declared{FindCollationId(user_type->collation)};
    const Collation collation = DeriveCollation(type, {&declared, 1});
    if (collation.id > Collation::Id::kDefault) collations_.resize(first_collation);
    collations_.push_back(collation);
  }
  const bool is_literal = operand->type.Is(TypeId::kUnknown);
  ExpressionResult result = resolver_.Coerce(operand, type, CoercionContext::kExplicit);
  if (user_type != nullptr && is_literal && operand->kind == ExpressionKind::kParameter) {
    // The parameter has the domain's type, so its input must fit without a cast.
    statement_.parameter_types[operand->index].modifier = type.modifier;
    if (result.IsOk()) result = RefreshParameter(operand);
  }
  if (result.IsOk()) result = ResolveObjectName(*result);
  if (user_type != nullptr && user_type->is_domain) cast_domain_ids_.push_back(user_type->id);
  if (result.IsOk() && user_type != nullptr)
    result = CastToDomain(*user_type, *result, keeps_domain_casts_);
  if (result.IsOk() || !is_literal) return result;
  return AddPosition(result.GetStatus(), node.operand->position);
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::Collate& node) {
  ASSIGN_OR_RETURN(ExpressionPtr operand, BindExpression(scope, *node.operand));
  collations_.back() = {.id = FindCollationId(node.collation), .is_explicit = true};
  if (operand->type.GetElementType().GetCategory() != TypeCategory::kUnknown)
    RETURN_IF_ERROR(CheckCollatable(node.collation, operand->type));
  return operand;
}

ExpressionResult StatementBinder::Bind(Scope& /*scope*/, const ast::ValueFunction& node) {
  static constexpr std::pair<std::string_view, std::string_view> kSessionFunctions[] = {
      {"current_role", "current_user"},
      {"current_user", "current_user"},
      {"user", "current_user"},
      {"session_user", "session_user"},
      {"current_catalog", "current_database"},
      {"current_schema", "current_schema"}};
  static constexpr std::pair<std::string_view, TypeId> kClockFunctions[] = {
      {"current_date", TypeId::kDate},
      {"current_timestamp", TypeId::kTimestampTz},
      {"localtime", TypeId::kTime},
      {"localtimestamp", TypeId::kTimestamp}};
  for (const auto& [name, function] : kSessionFunctions) {
    if (name == node.name) return resolver_.ResolveScalarCall(function, {});
  }
  for (const auto& [name, type] : kClockFunctions) {
    if (name != node.name) continue;
    ASSIGN_OR_RETURN(ExpressionPtr now, resolver_.ResolveScalarCall("now", {}));
    const int32_t modifier = node.precision ? std::min(*node.precision, 6) : Type::kNoModifier;
    return resolver_.Coerce(std::move(now), Type(type, modifier), CoercionContext::kExplicit);
  }
  return MakeError(sql_state::kFeatureNotSupported, "CURRENT_TIME is not supported");
}

Status StatementBinder::RejectSetCalls(const Scope& scope, const ExpressionPtr& expression,
                                       std::string_view construct) const {
  if (scope.set_calls.empty() || !ContainsKind(expression, ColumnKind::kSetCall, scope.level)) {
    return {};
  }
  return MakeError(sql_state::kFeatureNotSupported, "set-returning functions are not allowed in {}",
                   construct);
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::Conditional& node) {
  using enum ast::Conditional::Kind;
  if (node.kind == kNullIf) {
    ASSIGN_OR_RETURN(ExpressionPtr left, BindComparedOperand(scope, node.operands[0]));
    ASSIGN_OR_RETURN(ExpressionPtr right, BindExpression(scope, *node.operands[1]));
    return resolver_.ResolveNullIf(std::move(left), std::move(right), uses_legacy_nullif_);
  }
  ASSIGN_OR_RETURN(Expressions operands, BindList(scope, node.operands));
  if (node.kind != kCoalesce) {
    return resolver_.ResolveScalarCall(node.kind == kGreatest ? "greatest" : "least",
                                       std::move(operands));
  }
  ASSIGN_OR_RETURN(ExpressionPtr result, resolver_.ResolveCoalesce(std::move(operands)));
  RETURN_IF_ERROR(RejectSetCalls(scope, result, "COALESCE"));
  return result;
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::Case& node) {
  ASSIGN_OR_RETURN(ExpressionPtr operand, BindComparedOperand(scope, node.operand));
  if (operand != nullptr) collations_.pop_back();  // Only the results determine the collation.
  Expressions branches;
  for (const ast::Case::Branch& branch : node.branches) {
    ASSIGN_OR_RETURN(branches.emplace_back(), BindExpression(scope, *branch.condition));
    collations_.pop_back();
    ASSIGN_OR_RETURN(branches.emplace_back(), BindExpression(scope, *branch.result));
  }
  ASSIGN_OR_RETURN(ExpressionPtr else_result, BindOptional(scope, node.else_result));
  ASSIGN_OR_RETURN(
      ExpressionPtr result,
      resolver_.ResolveCase(std::move(operand), std::move(branches), std::move(else_result)));
  RETURN_IF_ERROR(RejectSetCalls(scope, result, "CASE"));
  return result;
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::ArrayConstructor& node) {
  ASSIGN_OR_RETURN(Expressions elements, BindList(scope, node.elements));
  return resolver_.ResolveArray(std::move(elements));
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::RowConstructor& node) {
  ASSIGN_OR_RETURN(Expressions fields, BindExpandedList(scope, node.fields));
  return PopFieldCollations(MakeRow(std::move(fields)));
}

Result<StatementBinder::Expressions> StatementBinder::BindExpandedList(
    Scope& scope, const ast::ExpressionList& list) {
  Expressions fields;
  for (const ast::ExpressionPointer& field : list) {
    const auto* reference = field->GetIf<ast::ColumnReference>();
    if (reference == nullptr || !reference->is_star) {
      ASSIGN_OR_RETURN(fields.emplace_back(), BindExpression(scope, *field));
      continue;
    }
    NamedExpressions columns;
    RETURN_IF_ERROR(ExpandStar(scope, *reference, field->position, columns));
    for (NamedExpression& column : columns) {
      collations_.push_back(column.GetImplicitCollation());
      fields.push_back(std::move(column.expression));
    }
    RETURN_IF_ERROR(CheckOutputCount(fields.size()));
  }
  return fields;
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::Subscript& node) {
  if (node.continues_slice)
    return MakeError(sql_state::kFeatureNotSupported,
                     "a slice with several dimensions is not supported");
  ASSIGN_OR_RETURN(ExpressionPtr operand, BindExpression(scope, *node.operand));
  ASSIGN_OR_RETURN(ExpressionPtr lower, BindOptional(scope, node.lower));
  if (!node.is_slice) return resolver_.ResolveSubscript(std::move(operand), std::move(lower));
  ASSIGN_OR_RETURN(ExpressionPtr upper, BindOptional(scope, node.upper));
  return resolver_.ResolveSlice(std::move(operand), std::move(lower), std::move(upper));
}

ExpressionPtr StatementBinder::FindRowStructure(const ExpressionPtr& record) const {
  if (record->kind == ExpressionKind::kColumn) return columns_[record->index].row;
  if (record->kind == ExpressionKind::kRow) return record;
  if (const auto entry = routine_rows_.find(record); entry != routine_rows_.end())
    return entry->second;
  // The whole row of the nullable side of an outer join has this form.
  const bool is_row_or_null = record->kind == ExpressionKind::kCase &&
                              record->arguments.size() == 3 &&
                              record->arguments[2]->kind == ExpressionKind::kConstant &&
                              record->arguments[2]->value.IsNull();
  return is_row_or_null ? FindRowStructure(record->arguments[1]) : nullptr;
}

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::FieldSelection& node) {
  // A field of a range is its column.
  if (const auto* name = node.operand->GetIf<ast::ColumnReference>();
      name != nullptr && name->names.size() == 1) {
    ASSIGN_OR_RETURN(const NamedExpression* column, FindColumn(scope, name->names[0]));
    if ((name->is_star || column == nullptr) && FindRange(scope, catalog_, name->names).IsOk()) {
      const ScopedValue position(position_, node.operand->position);
      return Bind(scope, ast::ColumnReference{.names = {name->names[0], node.field}});
    }
  }
  ASSIGN_OR_RETURN(ExpressionPtr record, BindExpression(scope, *node.operand));
  if (!record->type.Is(TypeId::kRecord)) {
    return MakeError(sql_state::kWrongObjectType,
                     "column notation .{} applied to type {}, which is not a composite type",
                     node.field, record->type.ToString());
  }
  if (variables_ != nullptr && record->kind == ExpressionKind::kParameter) {
    ast::NameList names = variables_->names[record->index];
    names.push_back(node.field);
    ASSIGN_OR_RETURN(ExpressionPtr field, FindVariable(Scope(nullptr), names));
    if (field != nullptr) return UseVariable(std::move(field));
  }
  const ExpressionPtr row = FindRowStructure(record);
  if (row == nullptr) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "selecting field \"{}\" of a computed record is not supported", node.field);
  }
  if (record_ != nullptr) {
    recorded_expression_->row_relation_id = row_relation_ids_[row];
    record_->has_field_selection = true;
  }
  if (const std::optional<size_t> index = FindField(*row, GetFieldName(catalog_, node))) {
    if (const auto entry = field_collations_.find(row); entry != field_collations_.end())
      collations_.push_back({entry->second[*index].id});
    if (row == record) return row->arguments[*index];
    return MakeRecordField(std::move(record), *index, row->arguments[*index]->type);
  }
  return MakeError(sql_state::kUndefinedColumn,
                   "could not identify column \"{}\" in record data type", node.field);
}

ExpressionResult StatementBinder::Bind(Scope& /*scope*/, const ast::DefaultValue& /*node*/) {
  return MakeError(sql_state::kSyntaxError, "DEFAULT is not allowed in this context");
}

}  // namespace snapshard::sql
