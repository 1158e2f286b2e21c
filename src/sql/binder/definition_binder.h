#pragma once

// Binds the expressions and queries that DDL stores in the catalog or runs.

#include <map>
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
};

// The column references of the result hold positions in `table`. A check or a predicate is boolean;
// any other literal keeps TypeId::kUnknown.
Result<ExpressionPtr> BindStoredExpression(const ast::Expression& expression,
                                           StoredExpressionKind kind, const TableDefinition& table,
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
  std::vector<ViewReference> references;
};

Result<BoundView> BindView(const ast::CreateView& view, const BindContext& context);
// Whether the query of `view` reads a column that its GROUP BY does not determine, as it does after
// the removal of a primary key on which it relied.
bool HasUngroupedColumn(const Relation& view, const BindContext& context);
// Returns the constants of the string literals in the query of `view`, by offset. The value of a
// constant of regclass or a similar type is the object's name as text.
Result<std::map<uint32_t, ExpressionPtr>> ListViewLiterals(const Relation& view,
                                                           const BindContext& context);
// The relations that the regclass literals of `view` denote.
std::vector<ObjectId> ListLiteralRelations(const ViewDefinition& view, const BindContext& context);
// The tables on whose primary keys a GROUP BY in the query of `view` relies.
std::set<ObjectId> ListGroupedTables(const ViewDefinition& view, const BindContext& context);
// The columns of `view` with the collations of its query, which a legacy view does not store.
std::vector<NamedColumn> ListCollatedColumns(const ViewDefinition& view,
                                             const BindContext& context);
// Whether the query of `view` stays valid without that column of a table, or with another type.
bool UsesColumnOnlyInWholeRow(const ViewDefinition& view, ObjectId table_id,
                              ColumnPosition position, const BindContext& context);

}  // namespace snapshard::sql
