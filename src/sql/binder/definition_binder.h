#pragma once

// Binds the expressions and queries that DDL stores in the catalog or runs.

#include <vector>

#include "sql/binder/binder.h"
#include "sql/expression/resolver.h"

namespace snapshard::sql {

enum class StoredExpressionKind : uint8_t {
  kCheck,
  kDefault,
  kGeneration,
  kIndexKey,
  kIndexPredicate,
  kConversion,  // ALTER COLUMN TYPE USING.
  kPolicy,
};

// The column references of the result hold positions in `table`. A check or a predicate is boolean;
// any other literal keeps TypeId::kUnknown.
Result<ExpressionPtr> BindStoredExpression(const ast::Expression& expression,
                                           StoredExpressionKind kind, const TableDefinition& table,
                                           const BindContext& context);

// Returns a TriggerDefinition::condition.
Result<ExpressionPtr> BindTriggerCondition(const ast::Expression& expression,
                                           const TableDefinition& table,
                                           const BindContext& context);

// Converts `value` as an assignment to `column` does. `description` names `value` in an error.
Result<ExpressionPtr> CoerceToColumn(ExpressionResolver& resolver, ExpressionPtr value,
                                     const ColumnDefinition& column,
                                     std::string_view description = "expression");

// Replaces each column position in a stored expression by values[position].
ExpressionPtr SubstituteColumns(const ExpressionPtr& expression,
                                std::span<const ExpressionPtr> values);

// Makes `node` the only child of a new node.
template <typename Operation>
void AddParent(PlanNode& node, Operation operation) {
  std::vector<PlanNode> children;
  children.push_back(std::move(node));
  node = {std::move(operation), std::move(children)};
}

// Makes `left` and `right` the children of a new node, which replaces `left`.
template <typename Operation>
void AddParent(PlanNode& left, PlanNode&& right, Operation operation) {
  AddParent(left, std::move(operation));
  left.children.push_back(std::move(right));
}

struct BoundView {
  std::vector<NamedColumn> columns;
  StoredQuery query;
  std::string warning;  // Unless it is empty, it follows the name of the view in a notice.
};

}  // namespace snapshard::sql
