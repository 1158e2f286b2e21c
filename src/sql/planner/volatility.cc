#include "sql/planner/volatility.h"

#include <set>

#include "sql/catalog/catalog_functions.h"
#include "sql/functions/registry.h"
#include "sql/planner/analysis.h"

namespace snapshard::sql {
namespace {

class SubqueryIsolator {
 public:
  explicit SubqueryIsolator(BoundStatement& statement)
      : statement_(statement), analysis_(statement) {}

  void Run() {
    for (uint32_t index = 0; index < statement_.common_tables.size(); ++index) MarkTable(index);
    for (Subquery& subquery : statement_.subqueries) MarkSubquery(subquery);
    MarkTree(statement_.root);
    std::ranges::move(added_tables_, std::back_inserter(statement_.common_tables));
  }

 private:
  struct Effects {
    void Add(Effects other) {
      is_volatile |= other.is_volatile;
      is_stateful |= other.is_stateful;
    }

    bool is_volatile = false;  // Another run with equal outer columns can give another result.
    bool is_stateful = false;  // A run can lock rows, or use the state of the session.
  };

  Effects MarkExpression(ExpressionPtr& expression) {
    Effects effects{.is_stateful = expression->Has(Expression::kVolatile) &&
                                   expression->Has(Expression::kCoordinatorOnly)};
    expression = ReplaceColumns(expression, [&](const Expression& column) -> ExpressionPtr {
      const Subquery* subquery = analysis_.FindSubquery(column.index);
      if (subquery == nullptr) return nullptr;
      const Effects inner =
          MarkSubquery(statement_.subqueries[subquery - statement_.subqueries.data()]);
      effects.Add(inner);
      if (!inner.is_volatile) return nullptr;
      Expression reference = column;
      reference.is_volatile_column = true;
      return MakeExpression(std::move(reference));
    });
    effects.is_volatile = expression->Has(Expression::kVolatile);
    return effects;
  }

  Effects MarkTree(PlanNode& root) {
    Effects effects;
    VisitNodes(root, [&](PlanNode& node) {
      VisitExpressions(node, [&](ExpressionPtr& entry) { effects.Add(MarkExpression(entry)); });
      effects.is_stateful |= std::holds_alternative<LockRows>(node.operation);
      if (auto* scan = std::get_if<CommonTableScan>(&node.operation)) {
        const Effects table_effects = MarkTable(scan->index);
        scan->is_volatile = table_effects.is_volatile;
        effects.Add(table_effects);
      }
    });
    return effects;
  }

  Effects MarkTable(uint32_t index) {
    // The first entry ends the recursion of a recursive query.
    const auto [entry, is_new] = table_effects_.try_emplace(index);
    if (!is_new) return entry->second;
    PlanNode& plan = statement_.common_tables[index].plan;
    Effects effects = MarkTree(plan);
    effects.is_volatile &= !analysis_.GetCommonTableOuterColumns(index).empty();
    // The time of a modification does not depend on its reads.
    effects.is_stateful &= !ModifiesTable(plan);
    return table_effects_[index] = effects;
  }

  Effects MarkSubquery(Subquery& subquery) {
    const auto entry = subquery_effects_.find(subquery.result);
    if (entry != subquery_effects_.end()) return entry->second;
    Effects effects = MarkTree(subquery.plan);
    if (effects.is_volatile || effects.is_stateful) {
      const bool is_correlated = !analysis_.GetOuterColumns(subquery.plan).empty();
      effects.is_volatile &= is_correlated;
      if (effects.is_volatile || !is_correlated) MoveIntoTable(subquery, effects.is_volatile);
    }
    if (subquery.value) effects.Add(MarkExpression(subquery.value));
    subquery.is_lazy =
        effects.is_stateful && statement_.subqueries.size() <= kMaxAppliedSubqueryCount;
    return subquery_effects_[subquery.result] = effects;
  }

  void MoveIntoTable(Subquery& subquery, bool is_volatile) {
    CommonTableScan scan{
        .index = static_cast<uint32_t>(statement_.common_tables.size() + added_tables_.size()),
        .is_volatile = is_volatile};
    CommonTable table{.name = "subquery", .is_materialized = true};
    const ColumnSet own_columns = GetDefinedColumns(subquery.plan);
    for (const ColumnId column : analysis_.GetReferences(subquery.value)) {
      if (!own_columns.contains(column)) continue;
      table.columns.push_back(column);
      const PlanColumn source = statement_.columns[column];
      scan.columns.push_back(statement_.AddColumn(source.name, source.type));
    }
    if (subquery.value) subquery.value = RenameColumns(subquery.value, table.columns, scan.columns);
    table.plan = std::exchange(subquery.plan, MakeNode(std::move(scan)));
    added_tables_.push_back(std::move(table));
  }

  BoundStatement& statement_;
  StatementAnalysis analysis_;
  std::vector<CommonTable> added_tables_;
  HashMap<uint32_t, Effects> table_effects_;
  HashMap<ColumnId, Effects> subquery_effects_;
};

}  // namespace

bool HasDependentCalls(const BoundStatement& statement) {
  std::set<std::string_view> names;
  const auto add_names = [&](const ExpressionPtr& expression) {
    if (!expression || !expression->Has(Expression::kCoordinatorOnly)) return;
    VisitExpression(*expression, [&](const Expression& part) {
      if (part.function.definition != nullptr) names.insert(part.function.definition->name);
    });
  };
  const auto add_target = [&](const TableDefinition& table) {
    add_names(table.insertion_check);
    add_names(table.update_check);
    for (const TriggerDefinition& trigger : table.triggers) add_names(trigger.condition);
  };
  const auto add_node = [&](const PlanNode& node) {
    VisitExpressions(node, add_names);
    std::visit(
        [&](const auto& operation) {
          if constexpr (requires { operation.target.table; }) add_target(*operation.target.table);
        },
        node.operation);
  };
  VisitNodes(statement.root, add_node);
  for (const CommonTable& table : statement.common_tables) VisitNodes(table.plan, add_node);
  for (const Subquery& subquery : statement.subqueries) {
    VisitNodes(subquery.plan, add_node);
    add_names(subquery.value);
  }
  if (names.contains(kNextIdentityFunctionName)) names.insert("nextval");
  const bool reads_sequence = names.contains("currval") || names.contains("lastval");
  const bool reads_setting = names.contains("current_setting") ||
                             names.contains(kStableRoutineFunctionName) ||
                             names.contains("current_schema") || names.contains("current_schemas");
  return names.contains(kVolatileRoutineFunctionName) ||
         (names.contains("nextval") && reads_sequence) ||
         (names.contains("setval") && (reads_sequence || names.contains("nextval"))) ||
         (names.contains("set_config") && reads_setting);
}

void IsolateVolatileSubqueries(BoundStatement& statement) {
  if (!statement.subqueries.empty() || !statement.common_tables.empty())
    SubqueryIsolator(statement).Run();
}

}  // namespace snapshard::sql
