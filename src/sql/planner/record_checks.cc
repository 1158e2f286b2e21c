#include "sql/planner/record_checks.h"

#include <algorithm>
#include <map>
#include <set>

#include "common/functional.h"
#include "common/planning_work.h"
#include "sql/expression/resolver.h"
#include "sql/planner/analysis.h"
#include "sql/types/record_types.h"

namespace snapshard::sql {
namespace {

using Keys = std::vector<ExpressionPtr*>;

bool HasRecords(const ExpressionPtr* expression) {
  return (*expression)->type.id == TypeId::kRecord;
}

void VisitAllExpressions(BoundStatement& statement, absl::FunctionRef<void(ExpressionPtr&)> visit) {
  VisitTrees(statement, [&](PlanNode& root) {
    VisitNodes(root, [&](PlanNode& node) { VisitExpressions(node, visit); });
  });
  for (Subquery& subquery : statement.subqueries) {
    if (subquery.value != nullptr) visit(subquery.value);
  }
}

// Traces records back to the constructors and constants that they can come from.
class RecordSources {
 public:
  explicit RecordSources(BoundStatement& statement) {
    VisitTrees(statement, [&](const PlanNode& root) {
      VisitNodes(root, [&](const PlanNode& node) { AddColumns(node, statement); });
    });
    for (const Subquery& subquery : statement.subqueries)
      AddSource(subquery.result, subquery.value);
  }

  // False if all the records that `pending` can yield have similar fields.
  bool MayDiffer(std::vector<ExpressionPtr> pending) const {
    std::optional<std::vector<Type>> first_types;
    const auto differs = [&](const std::vector<Type>& types) {
      if (!first_types) first_types = types;
      return std::ranges::count(types, TypeId::kRecord, &Type::id) > 0 ||
             !std::ranges::equal(*first_types, types, AreFieldTypesSimilar);
    };
    std::set<ColumnId> visited_columns;
    while (!pending.empty()) {
      AddWork(kNodeVisitCost);
      const ExpressionPtr node = std::move(pending.back());
      pending.pop_back();
      if (!HasRecords(&node)) continue;
      if (node->kind == ExpressionKind::kRow) {
        if (differs(GetTypes(node->arguments))) return true;
      } else if (node->kind == ExpressionKind::kConstant && !node->type.is_array) {
        if (!node->value.IsNull() && differs(node->value.AsRecord().types)) return true;
      } else if (node->kind == ExpressionKind::kColumn && sources_.contains(node->index)) {
        if (visited_columns.insert(node->index).second)
          std::ranges::copy(sources_.at(node->index), std::back_inserter(pending));
      } else {
        if (node->arguments.empty()) return true;
        std::ranges::copy(node->arguments, std::back_inserter(pending));
      }
    }
    return false;
  }

 private:
  void AddSource(ColumnId column, const ExpressionPtr& source) {
    if (source == nullptr || !HasRecords(&source)) return;
    if (source->kind != ExpressionKind::kColumn || source->index != column)
      sources_[column].push_back(source);
  }

  void AddColumns(const PlanNode& node, const BoundStatement& statement) {
    const auto add_computed = [&](const std::vector<ComputedColumn>& columns) {
      for (const ComputedColumn& column : columns) AddSource(column.column, column.expression);
    };
    const auto add_arguments = [&](ColumnId column, const auto& call) {
      for (const ExpressionPtr& argument : call.arguments) AddSource(column, argument);
    };
    const auto add_copies = [&](std::span<const ColumnId> targets,
                                std::span<const ColumnId> columns) {
      for (size_t index = 0; index < std::min(targets.size(), columns.size()); ++index)
        AddSource(targets[index], statement.MakeReference(columns[index]));
    };
    std::visit(Overloaded{[&](const Project& project) { add_computed(project.columns); },
                          [&](const Aggregate& aggregate) {
                            add_computed(aggregate.keys);
                            for (const AggregateCall& call : aggregate.calls)
                              add_arguments(call.column, call);
                          },
                          [&](const Window& window) {
                            for (const WindowCall& call : window.calls)
                              add_arguments(call.column, call);
                          },
                          [&](const Values& values) {
                            for (const auto& row : values.rows) {
                              for (size_t index = 0; index < row.size(); ++index)
                                AddSource(values.columns[index], row[index]);
                            }
                          },
                          [&](const SetOperation& operation) {
                            add_copies(operation.columns, operation.left_columns);
                            add_copies(operation.columns, operation.right_columns);
                          },
                          [&](const CommonTableScan& scan) {
                            add_copies(scan.columns, statement.common_tables[scan.index].columns);
                          },
                          [](const auto&) {}},
               node.operation);
  }

  std::map<ColumnId, std::vector<ExpressionPtr>> sources_;
};

ExpressionPtr MakeCoalesce(std::vector<ExpressionPtr> conditions) {
  return MakeExpression({.kind = ExpressionKind::kCoalesce,
                         .type = TypeId::kBool,
                         .arguments = std::move(conditions)});
}

// Keeps the comparisons of records from becoming the keys of hash joins.
ExpressionPtr HideRecordComparisons(const ExpressionPtr& expression, const RecordSources& sources) {
  return RewriteExpression(expression, [&](const ExpressionPtr& node) {
    const bool is_comparison =
        node->kind == ExpressionKind::kComparison || node->kind == ExpressionKind::kIsDistinct;
    return is_comparison && sources.MayDiffer(node->arguments) ? MakeCoalesce({node}) : nullptr;
  });
}

// Sorts `input` by `keys`, which become its columns, and compares each row with the preceding one.
// If any two rows first differ in a field's type, two adjacent ones do.
void CompareAdjacentRows(const Keys& keys, PlanNode& input, const RecordSources& sources,
                         BoundStatement& statement) {
  if (std::ranges::none_of(keys, [&](const auto* key) { return sources.MayDiffer({*key}); }))
    return;
  Project project;
  Window window;
  std::vector<ExpressionPtr> columns;
  for (ExpressionPtr* key : keys) {
    project.columns.push_back({statement.AddColumn("key", (*key)->type), *key});
    columns.push_back(statement.MakeReference(project.columns.back().column));
    window.order.push_back({columns.back()});
    if ((*key)->kind != ExpressionKind::kColumn) *key = columns.back();
  }
  const ExpressionPtr row = MakeRow(std::move(columns));
  const ResolvedCall lag = *ExpressionResolver().ResolveFunction("lag", {row});
  const ColumnId previous_row = statement.AddColumn("previous_keys", TypeId::kRecord);
  window.calls.push_back({previous_row, lag.function, lag.arguments});
  const ExpressionPtr is_sorted =
      MakeComparison(Comparison::kGreaterOrEqual, row, statement.MakeReference(previous_row));
  input = MakeNode(Filter{MakeOr({MakeIsNotNull(is_sorted), MakeIsNull(is_sorted)})},
                   MakeNode(std::move(window), MakeNode(std::move(project), std::move(input))));
}

void AppendSortKeys(std::vector<SortKey>& order, Keys& keys) {
  for (SortKey& key : order) keys.push_back(&key.expression);
}

void CheckAggregate(Aggregate& aggregate, PlanNode& input, const RecordSources& sources,
                    BoundStatement& statement) {
  Keys keys;
  for (ComputedColumn& key : aggregate.keys) keys.push_back(&key.expression);
  if (aggregate.step != AggregateStep::kFinal) CompareAdjacentRows(keys, input, sources, statement);
  for (AggregateCall& call : aggregate.calls) {
    Keys call_keys;
    AppendSortKeys(call.order, call_keys);
    for (ExpressionPtr& argument : call.arguments) {
      if (call.is_distinct) call_keys.push_back(&argument);
    }
    if (std::ranges::none_of(call_keys, [&](const auto* key) { return sources.MayDiffer({*key}); }))
      continue;
    // The call evaluates its own copies, so a volatile one stays unchecked.
    std::vector<ExpressionPtr> fields;
    for (const ExpressionPtr* key : call_keys) fields.push_back(*key);
    ExpressionPtr row = MakeRow(std::move(fields));
    if (call.filter != nullptr) {
      row = MakeExpression({.kind = ExpressionKind::kCase,
                            .type = row->type,
                            .arguments = {call.filter, row, MakeConstant({}, row->type)}});
    }
    call_keys = keys;
    call_keys.push_back(&row);
    if (!row->Has(Expression::kVolatile)) CompareAdjacentRows(call_keys, input, sources, statement);
  }
}

void CheckNode(PlanNode& node, const RecordSources& sources, BoundStatement& statement) {
  Keys keys;
  if (auto* operation = std::get_if<SetOperation>(&node.operation);
      operation != nullptr && !operation->keeps_duplicates) {
    Distinct distinct;
    for (const ColumnId column : operation->columns) {
      distinct.keys.push_back(statement.MakeReference(column));
      operation->keeps_duplicates |= sources.MayDiffer({distinct.keys.back()});
    }
    if (operation->keeps_duplicates) node = MakeNode(std::move(distinct), std::move(node));
  }
  if (auto* distinct = std::get_if<Distinct>(&node.operation)) {
    for (ExpressionPtr& key : distinct->keys) keys.push_back(&key);
    // DISTINCT ON depends on the order of its sort.
    if (PlanNode& child = node.children[0]; std::holds_alternative<Sort>(child.operation))
      return CompareAdjacentRows(keys, child.children[0], sources, statement);
  } else if (auto* sort = std::get_if<Sort>(&node.operation)) {
    AppendSortKeys(sort->keys, keys);
  } else if (auto* window = std::get_if<Window>(&node.operation)) {
    for (ExpressionPtr& key : window->partition) keys.push_back(&key);
    AppendSortKeys(window->order, keys);
  } else if (auto* aggregate = std::get_if<Aggregate>(&node.operation)) {
    CheckAggregate(*aggregate, node.children[0], sources, statement);
  }
  if (!keys.empty()) CompareAdjacentRows(keys, node.children[0], sources, statement);
}

}  // namespace

bool HasDissimilarRecords(BoundStatement& statement) {
  const Expression* first_row = nullptr;
  bool is_found = false;
  VisitAllExpressions(statement, [&](const ExpressionPtr& expression) {
    VisitExpression(*expression, [&](const Expression& node) {
      if (node.kind != ExpressionKind::kRow) return;
      if (first_row == nullptr) first_row = &node;
      is_found |= !std::ranges::equal(first_row->arguments, node.arguments, AreFieldTypesSimilar,
                                      &Expression::type, &Expression::type);
    });
  });
  return is_found;
}

void AddRecordChecks(BoundStatement& statement) {
  const RecordSources sources(statement);
  VisitAllExpressions(statement, [&](ExpressionPtr& expression) {
    expression = HideRecordComparisons(expression, sources);
  });
  VisitTrees(statement, [&](PlanNode& root) {
    const bool is_recursive = std::ranges::any_of(
        statement.common_tables,
        [&](const CommonTable& table) { return table.is_recursive && &table.plan == &root; });
    VisitNodes(root, [&](PlanNode& node) {
      if (!is_recursive || &node != &root) CheckNode(node, sources, statement);
    });
  });
}

}  // namespace snapshard::sql
