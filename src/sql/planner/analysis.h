#pragma once

// Questions about the columns and expressions of a logical plan.

#include <absl/functional/function_ref.h>
#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "common/hash_map.h"
#include "sql/plan/plan.h"
#include "sql/plan/visit_fields.h"
#include "sql/planner/row_counts.h"

namespace snapshard::sql {

using ColumnSet =
    boost::container::flat_set<ColumnId, std::less<>, boost::container::small_vector<ColumnId, 8>>;
using Conjuncts = std::vector<ExpressionPtr>;

inline bool Intersects(const ColumnSet& left, const ColumnSet& right) {
  return std::ranges::any_of(left, [&](ColumnId column) { return right.contains(column); });
}
inline bool IsSubset(const ColumnSet& part, const ColumnSet& whole) {
  return std::ranges::includes(whole, part);
}
inline void AddColumns(const auto& columns, ColumnSet& set) {
  set.insert(columns.begin(), columns.end());
}

struct OrderedColumn {
  ColumnId column = 0;
  SortOrder order;

  bool operator==(const OrderedColumn&) const = default;
};
using Ordering = std::vector<OrderedColumn>;

// Whether rows in the order `actual`, in which `constants` have one value, are in order `expected`.
bool SatisfiesOrder(const Ordering& actual, const ColumnSet& constants, const Ordering& expected);

// Returns the column if `expression` is a reference to one, possibly with a cast that keeps its
// key.
std::optional<ColumnId> GetColumn(const ExpressionPtr& expression);

// Each subquery that needs an Apply or a join adds levels to the plan.
inline constexpr size_t kMaxAppliedSubqueryCount = 500;

// Whether the evaluation of `expression` can skip some of its arguments.
inline bool IsConditional(const Expression& expression) {
  using enum ExpressionKind;
  const ExpressionKind kind = expression.kind;
  return kind == kCase || kind == kCoalesce || kind == kAnd || kind == kOr;
}

// Whether a data node can evaluate it, and gives the same result when a request is resent.
inline bool CanRunOnDataNode(const Expression& expression) {
  return !expression.Has(Expression::kVolatile | Expression::kCoordinatorOnly);
}

// Replaces each column reference for which `replace` returns an expression.
ExpressionPtr ReplaceColumns(const ExpressionPtr& expression,
                             absl::FunctionRef<ExpressionPtr(const Expression& column)> replace);
// Replaces the references to sources[i] by references to targets[i].
ExpressionPtr RenameColumns(const ExpressionPtr& expression, std::span<const ColumnId> sources,
                            std::span<const ColumnId> targets);
// Converts an expression of the catalog, whose references are positions in `columns`.
ExpressionPtr BindToColumns(const ExpressionPtr& expression, std::span<const ColumnId> columns);
ExpressionPtr MakeBigint(std::optional<int64_t> value);
ExpressionPtr MakeConditional(ExpressionPtr condition, ExpressionPtr if_true,
                              ExpressionPtr otherwise);
// Calls a built-in operator or function with arguments that are known to be valid.
ExpressionPtr MakeBuiltinCall(std::string_view name, std::vector<ExpressionPtr> arguments);

// Calls `visit` on each expression of one node's operation.
template <typename Node, typename Visitor>
void VisitExpressions(Node& node, Visitor visit) {
  VisitFields<ExpressionPtr>(node.operation, [&](auto& expression) {
    if (expression) visit(expression);
  });
}

// Calls `visit` on each node of a tree, children first.
template <typename Node, typename Visitor>
void VisitNodes(Node& node, Visitor&& visit) {
  for (auto& child : node.children) VisitNodes(child, visit);
  visit(node);
}

// Calls `visit` on the root of each tree of `statement`.
inline void VisitTrees(BoundStatement& statement, absl::FunctionRef<void(PlanNode&)> visit) {
  for (CommonTable& table : statement.common_tables) visit(table.plan);
  for (Subquery& subquery : statement.subqueries) visit(subquery.plan);
  visit(statement.root);
}

template <typename Operation>
PlanNode MakeNode(Operation operation, auto... children) {
  PlanNode node{.operation = std::move(operation)};
  (node.children.push_back(std::move(children)), ...);
  return node;
}
// Returns `input` itself if there are no conjuncts.
PlanNode MakeFilter(Conjuncts conjuncts, PlanNode input);

// Includes the columns that nodes higher in the tree hide.
ColumnSet GetDefinedColumns(const PlanNode& node);
// Whether the tree is small enough to be planned both for look-ups and for a scan, as the right
// side of an adaptive join is.
bool CanPlanTwice(const PlanNode& node);
bool ModifiesTable(const PlanNode& node);
// Whether `node` is a LIMIT other than that of a locking query, which can run beside its locks.
inline bool IsOuterLimit(const PlanNode& node) {
  return std::holds_alternative<Limit>(node.operation) &&
         !std::holds_alternative<LockRows>(node.children[0].operation);
}
// Whether two runs of one plan of the tree, with equal outer columns, can yield different rows.
bool IsVolatile(const PlanNode& node);
// Whether two plans of the tree can yield different rows, because they order ties differently.
bool DependsOnRowOrder(const PlanNode& node);
// Whether the number of times that the tree runs, and its filters, can be observed.
bool HasSideEffects(const PlanNode& node);

// An equality between an expression on some columns and an expression on none of them.
struct EqualityKey {
  ExpressionPtr inside;
  ExpressionPtr outside;
};

class Statistics;

// Answers the questions that depend on a statement's subqueries and WITH queries.
class StatementAnalysis {
 public:
  // Later changes to `statement` must not add subqueries or change their outer references.
  explicit StatementAnalysis(BoundStatement& statement);

  BoundStatement& GetStatement() const { return statement_; }
  ExpressionPtr MakeReference(ColumnId column) const { return statement_.MakeReference(column); }
  // Returns null unless `column` is the result of a subquery.
  const Subquery* FindSubquery(ColumnId column) const;

  // The result of a subquery stands for the outer columns of that subquery.
  void AddReferences(const ExpressionPtr& expression, ColumnSet& columns);
  ColumnSet GetReferences(const ExpressionPtr& expression);
  // The columns that the tree references and does not define.
  ColumnSet GetOuterColumns(const PlanNode& node);
  ColumnSet GetOuterColumns(const Subquery& subquery);
  ColumnSet GetCommonTableOuterColumns(uint32_t index);
  bool HasCorrelatedSubquery(const ExpressionPtr& expression);
  // Whether the subquery, or one of `expression`, cannot run before the statement.
  bool NeedsApply(const Subquery& subquery) {
    return subquery.is_lazy || !GetOuterColumns(subquery).empty();
  }
  bool NeedsApply(const ExpressionPtr& expression);

  // Null in a generic plan, which follows from row counts, keys and the form of conditions.
  Statistics* GetStatistics() const { return statistics_; }
  void SetStatistics(Statistics* statistics) { statistics_ = statistics; }

  // Whether the guesses use an index for IS NULL, for ranges in an OR and for a part of an order.
  // On a large table, that can be far faster or slower than a table scan.
  bool AssumesSelectiveConditions() const { return assumes_selective_conditions_; }
  void AssumeSelectiveConditions() { assumes_selective_conditions_ = true; }

  // Has either all tables that the statement scans or none.
  RowCounts& GetTableRowCounts() { return table_row_counts_; }
  // The estimated sizes of the WITH queries that have been optimized, by index.
  HashMap<uint32_t, double>& GetCommonTableRowCounts() { return common_table_row_counts_; }

  // Returns nothing unless `conjunct` is an equality that can serve as a hash key for `columns`.
  std::optional<EqualityKey> SplitEquality(const ExpressionPtr& conjunct, const ColumnSet& columns);

 private:
  bool HasSubquery(const ExpressionPtr& expression,
                   absl::FunctionRef<bool(const Subquery&)> matches) const;

  BoundStatement& statement_;
  Statistics* statistics_ = nullptr;
  bool assumes_selective_conditions_ = false;
  HashMap<ColumnId, size_t> subquery_indexes_;
  HashMap<ColumnId, ColumnSet> subquery_outer_columns_;
  HashMap<uint32_t, ColumnSet> common_table_outer_columns_;
  HashMap<uint32_t, double> common_table_row_counts_;
  RowCounts table_row_counts_;
};

}  // namespace snapshard::sql
