#include "sql/planner/lazy_subqueries.h"

#include <algorithm>
#include <ranges>

#include "sql/expression/resolver.h"
#include "sql/functions/general_functions.h"
#include "sql/planner/analysis.h"

namespace snapshard::sql {
namespace {

bool CallsStatefulFunction(const ExpressionPtr& expression) {
  // The other volatile functions change the state of the session or of the cluster.
  constexpr std::string_view kPureNames[] = {"random", "gen_random_uuid", "clock_timestamp"};
  if (expression == nullptr || !expression->Has(Expression::kVolatile)) return false;
  bool is_found = false;
  VisitExpression(*expression, [&](const Expression& node) {
    const FunctionDefinition* function = node.function.definition;
    is_found |= function != nullptr && function->volatility == Volatility::kVolatile &&
                std::ranges::count(kPureNames, function->name) == 0;
  });
  return is_found;
}

void AddReadColumns(const ExpressionPtr& expression, ColumnSet& columns) {
  if (expression == nullptr) return;
  VisitExpression(*expression, [&](const Expression& node) {
    if (node.kind == ExpressionKind::kColumn) columns.insert(node.index);
  });
}

// Adds the columns that every evaluation of `expression` reads.
void AddUnconditionalColumns(const Expression& expression, ColumnSet& columns) {
  if (expression.kind == ExpressionKind::kColumn) columns.insert(expression.index);
  for (const ExpressionPtr& argument : expression.arguments) {
    AddUnconditionalColumns(*argument, columns);
    if (IsConditional(expression)) break;
  }
}

// Adds the columns by which `scan` can select groups or a range of an index.
void AddKeyColumns(const TableReference& scan, ColumnSet& columns) {
  const TableDefinition& table = *scan.table;
  if (table.distribution_column) columns.insert(scan.columns[*table.distribution_column]);
  for (const IndexDefinition& index : table.indexes) {
    for (const IndexKey& key : index.keys)
      AddReadColumns(BindToColumns(key.expression, scan.columns), columns);
  }
}

class LazinessPlanner {
 public:
  explicit LazinessPlanner(BoundStatement& statement)
      : statement_(statement), analysis_(statement) {}

  void Run() {
    FindEagerResults(statement_.root, /*always_runs=*/true);
    for (const CommonTable& table : statement_.common_tables) FindEagerResults(table.plan, true);
    // A subquery precedes the one that contains it.
    for (const Subquery& subquery : std::views::reverse(statement_.subqueries)) {
      FindEagerResults(subquery.plan, eager_results_.contains(subquery.result));
      AddReadColumns(subquery.value, eager_results_);
    }
    for (Subquery& subquery : statement_.subqueries) {
      RewriteUses(subquery.plan);
      subquery.is_lazy = !eager_results_.contains(subquery.result) &&
                         analysis_.GetOuterColumns(subquery).empty() &&
                         CausesEffects(subquery.plan);
    }
    for (CommonTable& table : statement_.common_tables) RewriteUses(table.plan);
    RewriteUses(statement_.root);
  }

 private:
  bool CausesEffects(const PlanNode& root) const {
    bool is_found = HasLastingEffects(root);
    VisitNodes(root, [&](const PlanNode& node) {
      const auto* scan = std::get_if<CommonTableScan>(&node.operation);
      if (scan == nullptr) return;
      // One that modifies a table has run already. The others run as far as they are read.
      const PlanNode& plan = statement_.common_tables[scan->index].plan;
      is_found |= !ModifiesTable(plan) && HasLastingEffects(plan);
    });
    return is_found;
  }

  void FindEagerResults(const PlanNode& root, bool always_runs) {
    ColumnSet key_columns;
    VisitNodes(root, [&](const PlanNode& node) {
      if (const auto* scan = std::get_if<TableScan>(&node.operation))
        AddKeyColumns(scan->source, key_columns);
      const auto* join = std::get_if<Join>(&node.operation);
      // These evaluate their expressions without waiting.
      const bool is_synchronous = std::holds_alternative<Limit>(node.operation) ||
                                  std::holds_alternative<Window>(node.operation) ||
                                  (join != nullptr && join->kind == JoinKind::kFull);
      const bool has_condition = join != nullptr || std::holds_alternative<Filter>(node.operation);
      VisitExpressions(node, [&](const ExpressionPtr& expression) {
        if (is_synchronous) return AddReadColumns(expression, eager_results_);
        if (!always_runs || !has_condition) return;
        for (const ExpressionPtr& conjunct : SplitConjuncts(expression)) {
          const ColumnSet columns = analysis_.GetReferences(conjunct);
          if (columns.empty() || Intersects(columns, key_columns))
            AddUnconditionalColumns(*conjunct, eager_results_);
        }
      });
    });
  }

  void RewriteUses(PlanNode& root) const {
    const auto rewrite = [&](const Expression& column) -> ExpressionPtr {
      const Subquery* subquery = analysis_.FindSubquery(column.index);
      if (subquery == nullptr || !subquery->is_lazy) return nullptr;
      return MakeConditional(*ExpressionResolver().ResolveScalarCall(kRunSubqueryFunctionName,
                                                                     {MakeBigint(column.index)}),
                             MakeColumn(column.index, column.type), MakeConstant({}, column.type));
    };
    VisitNodes(root, [&](PlanNode& node) {
      VisitExpressions(node, [&](ExpressionPtr& entry) { entry = ReplaceColumns(entry, rewrite); });
    });
  }

  BoundStatement& statement_;
  StatementAnalysis analysis_;
  ColumnSet eager_results_;  // Also has columns that are no results.
};

}  // namespace

bool HasLastingEffects(const PlanNode& node) {
  bool is_found = false;
  VisitNodes(node, [&](const PlanNode& part) {
    is_found |= std::holds_alternative<LockRows>(part.operation);
    VisitExpressions(part,
                     [&](const ExpressionPtr& entry) { is_found |= CallsStatefulFunction(entry); });
  });
  return is_found;
}

void MakeSubqueriesLazy(BoundStatement& statement) {
  if (!statement.subqueries.empty()) LazinessPlanner(statement).Run();
}

}  // namespace snapshard::sql
