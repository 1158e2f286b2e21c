// Replaces the calls of simple SQL functions in a query by their bodies, so that the planner sees
// through them. A function that does not qualify, or whose body has an error, stays a call.

#include "sql/binder/statement_binder.h"
#include "sql/catalog/routine_calls.h"
#include "sql/parser/parser.h"
#include "sql/plan/visit_fields.h"

namespace snapshard::sql {
namespace {

constexpr int kMaxExpansionDepth = 4;  // It also ends a recursion.
constexpr size_t kMaxSetExpansionCount = 100;
// Whether a scalar call is expanded must depend only on that call, because GROUP BY and DISTINCT
// compare expressions. A body can repeat an input, so nested calls grow exponentially.
constexpr size_t kMaxExpandedNodeCount = 1000;
constexpr size_t kMaxBodySize = size_t{16} << 10;

// Each parameter of a function is a variable under three names.
constexpr size_t kNameCountPerParameter = 3;

bool IsPlainType(const DataType& type) {
  return type.domain_id == 0 && !type.is_ascii_only && type.type.id != TypeId::kRecord &&
         type.type.id != TypeId::kVoid;
}

template <typename Visitor>
void VisitTree(PlanNode& node, const Visitor& visit) {
  for (PlanNode& child : node.children) VisitTree(child, visit);
  visit(node);
}

// Visits `root`, and the subqueries and WITH queries of `statement` from the given indexes on.
void VisitParts(PlanNode& root, BoundStatement& statement, size_t first_subquery,
                size_t first_common_table, absl::FunctionRef<void(PlanNode&)> visit_node,
                absl::FunctionRef<void(ExpressionPtr&)> visit_expression) {
  const auto visit_optional = [&](ExpressionPtr& expression) {
    if (expression != nullptr) visit_expression(expression);
  };
  const auto visit = [&](PlanNode& node) {
    visit_node(node);
    VisitFields<ExpressionPtr>(node.operation, visit_optional);
  };
  VisitTree(root, visit);
  for (Subquery& subquery : std::span(statement.subqueries).subspan(first_subquery)) {
    VisitTree(subquery.plan, visit);
    visit_optional(subquery.value);
  }
  for (CommonTable& table : std::span(statement.common_tables).subspan(first_common_table))
    VisitTree(table.plan, visit);
}

bool OnlyReadsRows(BoundStatement& statement) {
  bool only_reads = true;
  const auto check_node = [&]<typename T>(const T&) {
    only_reads &= !std::same_as<T, LockRows> && !std::same_as<T, Insert> &&
                  !std::same_as<T, Update> && !std::same_as<T, Delete>;
  };
  VisitParts(
      statement.root, statement, 0, 0,
      [&](const PlanNode& node) { std::visit(check_node, node.operation); },
      [&](const ExpressionPtr& expression) {
        only_reads &= !expression->Has(Expression::kVolatile);
      });
  return only_reads;
}

ExpressionPtr SubstituteInputs(const ExpressionPtr& expression,
                               const std::vector<ExpressionPtr>& inputs) {
  return RewriteExpression(expression, [&](const ExpressionPtr& node) {
    return node->kind == ExpressionKind::kParameter ? inputs[node->index / kNameCountPerParameter]
                                                    : nullptr;
  });
}

// Returns null unless a NULL input makes the call's result NULL.
ExpressionPtr MakeNullInputTest(const RoutineDefinition& routine,
                                const std::vector<ExpressionPtr>& inputs) {
  if (!routine.is_strict || inputs.empty()) return nullptr;
  std::vector<ExpressionPtr> tests;
  std::ranges::transform(inputs, std::back_inserter(tests), MakeIsNull);
  return MakeOr(std::move(tests));
}

}  // namespace

std::optional<StatementBinder::FunctionBody> StatementBinder::LoadExpandableBody(
    const RoutineCall& call) const {
  const RoutineDefinition& routine = *call.routine;
  // A view runs with its owner's privileges, but its functions with those of the statement.
  if (!expands_functions_ || access_ != &statement_access_ ||
      expansion_depth_ == kMaxExpansionDepth || routine.language != "sql" ||
      routine.is_security_definer || !routine.settings.empty() ||
      routine.body.size() > kMaxBodySize || call.is_ascii_only ||
      call.inputs.size() != routine.ListInputTypeIds().size() ||
      !HasPrivilege(catalog_, *access_, routine, kExecutePrivilege))
    return std::nullopt;
  FunctionBody body{.variables = {.conflict_rule = NameConflictRule::kUseColumn}};
  for (const RoutineParameter& parameter : routine.parameters) {
    if (!parameter.IsInput()) continue;
    const size_t index = body.types.size() / kNameCountPerParameter;
    const DataType type = GetDataType(catalog_, parameter.type_id);
    // The body can evaluate an input any number of times, and anywhere.
    bool is_plain_input = !call.inputs[index]->Has(Expression::kVolatile | Expression::kAsync) &&
                          call.inputs[index]->type.WithoutModifier() == type.type.WithoutModifier();
    VisitExpression(*call.inputs[index], [&](const Expression& part) {
      is_plain_input &=
          part.kind != ExpressionKind::kColumn || columns_[part.index].kind == ColumnKind::kPlain;
    });
    if (!IsPlainType(type) || !is_plain_input) return std::nullopt;
    body.variables.names.push_back({fmt::format("${}", index + 1)});
    body.variables.names.push_back({parameter.name});
    body.variables.names.push_back({routine.name, parameter.name});
    body.types.insert(body.types.end(), kNameCountPerParameter, type.type.WithoutModifier());
  }
  body.variables.first_expanded_index = body.types.size();
  AddPlanningWork(kNodeVisitCost * routine.body.size());
  auto statements = ParseStatements(routine.body);
  if (!statements.IsOk() || statements->size() != 1) return std::nullopt;
  const auto* query = statements->front()->GetIf<ast::Query>();
  if (query == nullptr || query->invocation != ast::Query::Invocation::kNone ||
      query->GetModification() != nullptr)
    return std::nullopt;
  body.query = std::shared_ptr<const ast::Query>(statements->front(), query);
  return body;
}

std::optional<BindResult> StatementBinder::BindBodyAlone(const FunctionBody& body) const {
  Result<BindResult> bound = sql::BindQuery(*body.query, {.catalog = catalog_,
                                                          .access = *access_,
                                                          .parameter_types = body.types,
                                                          .variables = &body.variables});
  if (!bound.IsOk() || !OnlyReadsRows(bound->statement)) return std::nullopt;
  return *std::move(bound);
}

ExpressionPtr StatementBinder::TryExpandScalarCall(const RoutineCall& call) {
  // Any other call runs once in a statement.
  const bool runs_for_each_row = std::ranges::any_of(
      call.inputs, [](const ExpressionPtr& input) { return input->Has(Expression::kUsesColumns); });
  if (!runs_for_each_row || call.routine->returns_set || !IsPlainType(call.result)) return nullptr;
  const std::optional<FunctionBody> body = LoadExpandableBody(call);
  if (!body) return nullptr;
  std::vector<ObjectId> domain_ids;
  const Result<ExpressionPtr> bound = BindSimpleQuery(*body->query,
                                                      {.catalog = catalog_,
                                                       .access = *access_,
                                                       .parameter_types = body->types,
                                                       .variables = &body->variables},
                                                      &domain_ids);
  if (!bound.IsOk() || *bound == nullptr || !domain_ids.empty() ||
      (*bound)->Has(Expression::kVolatile | Expression::kCoordinatorOnly))
    return nullptr;
  const Result<ExpressionPtr> converted =
      resolver_.Coerce(*bound, call.result.type, CoercionContext::kAssignment);
  if (!converted.IsOk()) return nullptr;
  ExpressionPtr value = SubstituteInputs(*converted, call.inputs);
  if (const ExpressionPtr null_test = MakeNullInputTest(*call.routine, call.inputs)) {
    value = MakeExpression({.kind = ExpressionKind::kCase,
                            .type = value->type,
                            .arguments = {null_test, MakeConstant({}, value->type), value}});
  }
  // A plain column would pass its origin, domain and type modifier on to the result.
  if (value->kind == ExpressionKind::kColumn || value->type != call.result.type ||
      !value->Has(Expression::kUsesColumns) || value->node_count > kMaxExpandedNodeCount ||
      !sql::CheckDepth(value).IsOk())
    return nullptr;
  if (std::ranges::count(expanded_routine_ids_, call.routine->id) == 0)
    expanded_routine_ids_.push_back(call.routine->id);
  return value;
}

Result<std::optional<PlanNode>> StatementBinder::TryExpandSetCall(Scope& scope,
                                                                  const RoutineCall& call,
                                                                  const std::string& name,
                                                                  Project& fields,
                                                                  NamedExpressions& columns) {
  const RoutineDefinition& routine = *call.routine;
  const std::span<const DataType> results =
      call.result.IsRow() ? std::span(call.result.fields) : std::span(&call.result, 1);
  // The query of a volatile function has a snapshot of its own.
  if (!routine.returns_set || routine.volatility == Volatility::kVolatile ||
      expanded_queries_.size() >= kMaxSetExpansionCount)
    return std::nullopt;
  const std::optional<FunctionBody> body = LoadExpandableBody(call);
  const std::optional<BindResult> alone = body ? BindBodyAlone(*body) : std::nullopt;
  const auto is_convertible = [&](const ResultColumn& column, const DataType& result) {
    return result.type.id != TypeId::kRecord && result.type.id != TypeId::kVoid &&
           (result.domain_id == 0 || result.domain_id == column.domain_id) &&
           resolver_.Coerce(MakeColumn(0, column.type), result.type, CoercionContext::kAssignment)
               .IsOk();
  };
  if (!alone || !std::ranges::equal(alone->columns, results, is_convertible)) return std::nullopt;

  expanded_routine_ids_.push_back(routine.id);
  const size_t first_subquery = statement_.subqueries.size();
  const size_t first_common_table = statement_.common_tables.size();
  const auto query = std::make_unique<BoundQuery>();
  {
    const ScopedValue parameter_types(statement_.parameter_types, body->types);
    const ScopedValue variables(variables_, &body->variables);
    const ScopedValue depth(expansion_depth_, expansion_depth_ + 1);
    expanded_queries_.push_back(body->query);
    Scope barrier(nullptr);  // The body sees no name of the enclosing query.
    barrier.level = scope.level;
    if (const Status status = BindQuery(&barrier, *body->query, *query); !status.IsOk()) {
      Error error = status.GetError();
      error.position = 0;  // It refers to the body's text.
      return error;
    }
    RETURN_IF_ERROR(Materialize(scope, *query));
  }
  Status status;
  VisitParts(
      query->plan, statement_, first_subquery, first_common_table, [](PlanNode&) {},
      [&](ExpressionPtr& expression) {
        expression = SubstituteInputs(expression, call.inputs);
        if (status.IsOk()) status = sql::CheckDepth(expression).GetStatus();
      });
  RETURN_IF_ERROR(status);
  PlanNode& plan = query->plan;
  if (const ExpressionPtr null_test = MakeNullInputTest(routine, call.inputs))
    AddParent(plan, Filter{MakeNot(null_test)});
  Project scalar;
  Project& projection = call.result.IsRow() ? fields : scalar;
  for (size_t index = 0; index < results.size(); ++index) {
    const DataType& result = results[index];
    ASSIGN_OR_RETURN(ExpressionPtr value,
                     resolver_.Coerce(query->columns[index].expression, result.type,
                                      CoercionContext::kAssignment));
    const std::string& column_name =
        call.result.IsRow() ? result.name : GetScalarColumnName(routine, name);
    columns.push_back({column_name, AddColumn(scope, column_name, result.type)});
    projection.columns.push_back({columns.back().expression->index, std::move(value)});
    columns.back().collation = {result.is_ascii_only ? Collation::Id::kC : Collation::Id::kNone};
  }
  if (!scalar.columns.empty()) AddParent(plan, std::move(scalar));
  return std::optional(std::move(plan));
}

}  // namespace snapshard::sql
