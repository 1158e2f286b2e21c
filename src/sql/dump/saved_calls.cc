#include "sql/dump/saved_calls.h"

#include "sql/catalog/format.h"
#include "sql/catalog/routine_format.h"
#include "sql/catalog/user_types.h"
#include "sql/ddl/restorable_definition.h"

namespace snapshard::sql {
namespace {

// Returns the body of an inlined call with $1, $2 and so on for its inputs, and without the test
// that STRICT adds.
std::string FormatBody(const BindContext& context, const Expression& call) {
  const auto inputs = std::span(call.arguments).subspan(2);
  const auto* routine =
      context.catalog.Find<RoutineDefinition>(call.arguments[0]->value.AsInteger());
  ExpressionPtr body = call.arguments[1];
  if (routine->is_strict && !inputs.empty()) body = body->arguments.back();
  body = RewriteExpression(body, [&](const ExpressionPtr& node) -> ExpressionPtr {
    const auto input =
        std::ranges::find_if(inputs, [&](const ExpressionPtr& other) { return *other == *node; });
    return input == inputs.end() ? nullptr : MakeParameter(input - inputs.begin(), node->type);
  });
  return FormatStoredExpression(context.catalog, context.access, {}, body);
}

bool IsBoundAgainAs(const BindContext& context, const TableDefinition& table,
                    const ExpressionPtr& call, const std::string& body) {
  const auto statement = ReparseExpression(call, table, context);
  if (!statement.IsOk()) return false;
  const auto bound = BindStoredExpression(GetReparsedExpression(**statement),
                                          StoredExpressionKind::kIndexKey, table, context);
  return bound.IsOk() && IsInlinedCall(**bound) && FormatBody(context, **bound) == body;
}

ExpressionPtr SaveBodies(const BindContext& context, const TableDefinition& table,
                         const ExpressionPtr& expression) {
  static const FunctionDefinition kSavedCall{.name = std::string(kSavedCallFunctionName)};
  return RewriteExpression(expression, [&](const ExpressionPtr& node) -> ExpressionPtr {
    if (!IsInlinedCall(*node)) return nullptr;
    std::vector<ExpressionPtr> arguments = node->arguments;
    for (ExpressionPtr& input : std::span(arguments).subspan(2))
      input = SaveBodies(context, table, input);
    ExpressionPtr call = ReplaceArguments(node, std::move(arguments));
    const std::string body = FormatBody(context, *node);
    if (IsBoundAgainAs(context, table, node, body)) return call;
    return MakeCall({.definition = &kSavedCall, .result_type = node->type},
                    {std::move(call), MakeConstant(Value::FromString(body), TypeId::kUnknown)});
  });
}

}  // namespace

TableDefinition SaveInlinedBodies(const Catalog& catalog, const TableDefinition& table) {
  const AccessContext access{.search_path = {}, .is_administrator = true, .is_restoring = true};
  TableDefinition result = table;
  VisitStoredExpressions(result, [&](ExpressionPtr& expression) {
    if (expression != nullptr) expression = SaveBodies({catalog, access}, table, expression);
  });
  return result;
}

}  // namespace snapshard::sql
