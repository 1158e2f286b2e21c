// Calls of user-defined functions in checks, indexes and generated columns.

#include <re2/re2.h>

#include "sql/binder/statement_binder.h"
#include "sql/catalog/printed_collations.h"
#include "sql/catalog/routine_calls.h"
#include "sql/functions/ascii_variants.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

ExpressionPtr SelectUnicodeVariants(const ExpressionPtr& expression) {
  return RewriteExpression(expression, [](const ExpressionPtr& node) -> ExpressionPtr {
    const FunctionDefinition* variant = FindUnicodeVariant(node->function.definition);
    if (variant == nullptr) return nullptr;
    Expression copy = *node;
    copy.function.definition = variant;
    for (ExpressionPtr& argument : copy.arguments) argument = SelectUnicodeVariants(argument);
    return MakeExpression(std::move(copy));
  });
}

}  // namespace

Result<ExpressionPtr> StatementBinder::InlineRoutineCall(const RoutineCall& call) {
  const RoutineDefinition& routine = *call.routine;
  const Error error{
      .code = sql_state::kFeatureNotSupported,
      .message = fmt::format(
          "function {} is not supported in a check, an index or a generated column", routine.name),
      .hint =
          "It must be IMMUTABLE, and return one expression that calls only built-in functions."};
  static const LazyRE2 kReturnPattern = {R"((?is)\s*BEGIN\s+RETURN\b(.*);\s*END\s*;?\s*)"};
  std::string text = routine.body;
  if (routine.language == "plpgsql") {
    if (!RE2::FullMatch(routine.body, *kReturnPattern, &text)) return error;
    text.insert(0, "SELECT ");
  }
  const auto statements = ParseStatements(text);
  const auto* query = statements.IsOk() && statements->size() == 1
                          ? statements->front()->GetIf<ast::Query>()
                          : nullptr;
  if (query == nullptr || routine.volatility != Volatility::kImmutable || routine.returns_set ||
      !routine.settings.empty() || call.result.domain_id != 0 ||
      call.result.type.id == TypeId::kRecord || routine.parameters.size() != call.inputs.size())
    return error;
  RETURN_IF_ERROR(CheckPrivilege(catalog_, *access_, routine, kExecutePrivilege, "function"));

  VariableNames variables{.first_expanded_index = 2 * call.inputs.size()};
  std::vector<Type> types;
  Expressions null_tests;
  for (size_t index = 0; index < call.inputs.size(); ++index) {
    const DataType type = GetDataType(catalog_, routine.parameters[index].type_id);
    if (type.domain_id != 0 || type.type.id == TypeId::kRecord) return error;
    variables.names.push_back({routine.parameters[index].name});
    variables.names.push_back({fmt::format("${}", index + 1)});
    types.insert(types.end(), 2, type.type);
    if (call.is_ascii_only)
      variables.ascii_only_indexes.insert(variables.ascii_only_indexes.end(),
                                          {2 * index, 2 * index + 1});
    if (routine.is_strict) null_tests.push_back(MakeIsNull(call.inputs[index]));
  }
  const auto bind_body = [&](const AccessContext& access) {
    return BindSimpleQuery(
        *query,
        {.catalog = catalog_, .access = access, .parameter_types = types, .variables = &variables});
  };
  Result<ExpressionPtr> bound = bind_body(*access_);
  if (!bound.IsOk() && access_->is_restoring && access_->search_path.empty()) {
    // A body can name a type without its schema. Binding it runs no function.
    AccessContext access = *access_;
    access.search_path = {"public", catalog_.Find<SchemaDefinition>(routine.schema_id)->name};
    bound = bind_body(access);
  }
  if (!bound.IsOk() || *bound == nullptr ||
      (*bound)->Has(Expression::kCoordinatorOnly | Expression::kVolatile))
    return error;
  if (!uses_ascii_variants_ || (keeps_domain_casts_ && access_->uses_legacy_letter_case))
    bound = SelectUnicodeVariants(*bound);
  ExpressionPtr body = RewriteExpression(*bound, [&](const ExpressionPtr& node) {
    return node->kind == ExpressionKind::kParameter ? call.inputs[node->index / 2] : nullptr;
  });
  ASSIGN_OR_RETURN(body, resolver_.Coerce(body, call.result.type, CoercionContext::kAssignment));
  if (!null_tests.empty()) {
    body = MakeExpression(
        {.kind = ExpressionKind::kCase,
         .type = body->type,
         .arguments = {MakeOr(std::move(null_tests)), MakeConstant({}, body->type), body}});
  }
  ExpressionPtr result = MakeInlinedCall(routine, body, call.inputs);
  // Otherwise it equals the call in an index of release 0.5.0.
  if (UsesAsciiVariant(**bound)) result = ApplyCallCollation(call, std::move(result));
  return sql::CheckDepth(std::move(result));
}

}  // namespace snapshard::sql
