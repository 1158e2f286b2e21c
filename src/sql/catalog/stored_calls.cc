#include "sql/catalog/stored_calls.h"

#include "sql/catalog/routine_calls.h"
#include "sql/catalog/user_types.h"

namespace snapshard::sql {
namespace {

// Returns `expression` itself, which may be null, if it is up to date.
ExpressionPtr UpdateCalls(const Catalog& catalog, const ExpressionPtr& expression) {
  if (expression == nullptr) return nullptr;
  return RewriteExpression(expression, [&](const ExpressionPtr& node) -> ExpressionPtr {
    if (!IsRoutineCall(*node) && !IsInlinedCall(*node)) return nullptr;
    const auto* routine = catalog.Find<RoutineDefinition>(node->arguments[0]->value.AsInteger());
    if (routine == nullptr) return nullptr;
    const ExpressionPtr current = MakeRoutineCall(*routine, {}, {});
    BoundFunction function = node->function;
    if (IsRoutineCall(*node)) function.definition = current->function.definition;
    if (function == node->function && *node->arguments[0] == *current->arguments[0]) return nullptr;
    std::vector<ExpressionPtr> arguments = node->arguments;
    for (ExpressionPtr& argument : arguments) argument = UpdateCalls(catalog, argument);
    arguments[0] = current->arguments[0];
    return MakeCall(std::move(function), std::move(arguments));
  });
}

// Also visits the copies of its partitions.
void VisitExpressions(auto& table, const auto& visit) {
  VisitStoredExpressions(table, visit);
  for (auto& partition : table.partitions) VisitStoredExpressions(partition, visit);
}

}  // namespace

std::optional<TableDefinition> UpdateStoredCalls(const Catalog& catalog,
                                                 const TableDefinition& table) {
  bool is_outdated = false;
  VisitExpressions(table, [&](const ExpressionPtr& expression) {
    is_outdated = is_outdated || UpdateCalls(catalog, expression) != expression;
  });
  if (!is_outdated) return std::nullopt;
  TableDefinition result = table;
  VisitExpressions(
      result, [&](ExpressionPtr& expression) { expression = UpdateCalls(catalog, expression); });
  return result;
}

}  // namespace snapshard::sql
