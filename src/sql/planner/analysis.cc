#include "sql/planner/analysis.h"

#include <cctype>

#include "common/functional.h"
#include "common/planning_work.h"
#include "sql/expression/resolver.h"

namespace snapshard::sql {
namespace {

void AddDefinedColumns(const PlanNode& node, std::vector<ColumnId>& columns) {
  AddPlanningWork(kNodeVisitCost);
  const auto add = [&](const std::vector<ColumnId>& added) {
    columns.insert(columns.end(), added.begin(), added.end());
  };
  const auto add_each = [&](const auto& elements) {
    for (const auto& element : elements) columns.push_back(element.column);
  };
  std::visit(Overloaded{
                 [&](const TableScan& scan) {
                   add(scan.source.columns);
                   if (scan.source.key_column) add({*scan.source.key_column});
                 },
                 [&](const FunctionScan& scan) {
                   for (const FunctionScan::Call& call : scan.calls) add(call.columns);
                   if (scan.ordinality) columns.push_back(*scan.ordinality);
                 },
                 [&](const Project& project) { add_each(project.columns); },
                 [&](const Aggregate& aggregate) {
                   for (const ComputedColumn& key : aggregate.keys) {
                     if (GetColumn(key.expression) != key.column) columns.push_back(key.column);
                   }
                   add_each(aggregate.calls);
                 },
                 [&](const Window& window) { add_each(window.calls); },
                 [&](const Insert& insert) {
                   add(insert.target.columns);
                   if (!insert.on_conflict) return;
                   add(insert.on_conflict->existing_columns);
                   add(insert.on_conflict->excluded_columns);
                 },
                 [&](const Update& update) { add(update.new_columns); },
                 [&](const auto& other) {
                   if constexpr (requires { other.columns; }) add(other.columns);
                 },
             },
             node.operation);
}

ColumnSet Subtract(const ColumnSet& columns, const ColumnSet& removed) {
  ColumnSet result;
  for (const ColumnId column : columns) {
    if (!removed.contains(column)) result.insert(result.end(), column);
  }
  return result;
}

}  // namespace

bool SatisfiesOrder(const Ordering& actual, const ColumnSet& constants, const Ordering& expected) {
  auto next = actual.begin();
  for (const OrderedColumn& key : expected) {
    if (constants.contains(key.column)) continue;
    while (next != actual.end() && constants.contains(next->column)) ++next;
    if (next == actual.end() || *next++ != key) return false;
  }
  return true;
}

std::optional<ColumnId> GetColumn(const ExpressionPtr& expression) {
  const Expression& operand = *SkipRelabeling(expression);
  return operand.kind == ExpressionKind::kColumn ? std::optional(operand.index) : std::nullopt;
}

ExpressionPtr ReplaceColumns(const ExpressionPtr& expression,
                             absl::FunctionRef<ExpressionPtr(const Expression& column)> replace) {
  return RewriteExpression(expression, [&](const ExpressionPtr& part) -> ExpressionPtr {
    if (!part->Has(Expression::kUsesColumns)) return part;
    return part->kind == ExpressionKind::kColumn ? replace(*part) : nullptr;
  });
}

ExpressionPtr RenameColumns(const ExpressionPtr& expression, std::span<const ColumnId> sources,
                            std::span<const ColumnId> targets) {
  return ReplaceColumns(expression, [&](const Expression& column) {
    const size_t index = std::ranges::find(sources, column.index) - sources.begin();
    return index < sources.size() ? MakeColumn(targets[index], column.type) : nullptr;
  });
}

ExpressionPtr BindToColumns(const ExpressionPtr& expression, std::span<const ColumnId> columns) {
  return ReplaceColumns(expression, [&](const Expression& column) {
    return MakeColumn(columns[column.index], column.type);
  });
}

ExpressionPtr MakeBigint(std::optional<int64_t> value) {
  return MakeConstant(value ? Value::FromInteger(*value) : Value(), TypeId::kInt8);
}

ExpressionPtr MakeConditional(ExpressionPtr condition, ExpressionPtr if_true,
                              ExpressionPtr otherwise) {
  const Type type = if_true->type;
  return MakeExpression(
      {.kind = ExpressionKind::kCase,
       .type = type,
       .arguments = {std::move(condition), std::move(if_true), std::move(otherwise)}});
}

ExpressionPtr MakeBuiltinCall(std::string_view name, std::vector<ExpressionPtr> arguments) {
  ExpressionResolver resolver;
  if (std::isalpha(name.front()) == 0)
    return *resolver.ResolveOperator(name, arguments[0], arguments[1]);
  return *resolver.ResolveScalarCall(name, std::move(arguments));
}

PlanNode MakeFilter(Conjuncts conjuncts, PlanNode input) {
  if (conjuncts.empty()) return input;
  if (auto* filter = std::get_if<Filter>(&input.operation)) {
    conjuncts.insert(conjuncts.begin(), filter->condition);
    filter->condition = MakeAnd(std::move(conjuncts));
    return input;
  }
  return MakeNode(Filter{MakeAnd(std::move(conjuncts))}, std::move(input));
}

ColumnSet GetDefinedColumns(const PlanNode& node) {
  std::vector<ColumnId> columns;
  VisitNodes(node, [&](const PlanNode& part) { AddDefinedColumns(part, columns); });
  return {columns.begin(), columns.end()};
}

bool CanPlanTwice(const PlanNode& node) {
  constexpr size_t kMaxNodeCount = 8;
  size_t node_count = 0;
  VisitNodes(node, [&](const PlanNode&) { ++node_count; });
  return node_count <= kMaxNodeCount;
}

bool ModifiesTable(const PlanNode& node) {
  bool is_found = false;
  VisitNodes(node, [&](const PlanNode& part) {
    is_found |= std::holds_alternative<Insert>(part.operation) ||
                std::holds_alternative<Update>(part.operation) ||
                std::holds_alternative<Delete>(part.operation);
  });
  return is_found;
}

bool DependsOnRowOrder(const PlanNode& node) {
  bool is_found = false;
  VisitNodes(node, [&](const PlanNode& part) {
    is_found |= std::holds_alternative<Distinct>(part.operation) ||
                std::holds_alternative<Limit>(part.operation) ||
                std::holds_alternative<Window>(part.operation);
    if (const auto* aggregate = std::get_if<Aggregate>(&part.operation)) {
      for (const AggregateCall& call : aggregate->calls)
        is_found |= call.function.definition->name.ends_with("_agg");
    }
  });
  return is_found;
}

bool HasSideEffects(const PlanNode& node) {
  bool is_found = ModifiesTable(node) || IsVolatile(node);
  VisitNodes(node, [&](const PlanNode& part) {
    is_found |= std::holds_alternative<LockRows>(part.operation);
  });
  return is_found;
}

bool IsVolatile(const PlanNode& node) {
  bool is_found = false;
  VisitNodes(node, [&](const PlanNode& part) {
    const auto* scan = std::get_if<CommonTableScan>(&part.operation);
    is_found |= scan != nullptr && scan->is_volatile;
    VisitExpressions(part, [&](const ExpressionPtr& expression) {
      is_found |= expression->Has(Expression::kVolatile);
    });
  });
  return is_found;
}

StatementAnalysis::StatementAnalysis(BoundStatement& statement) : statement_(statement) {
  for (size_t index = 0; index < statement.subqueries.size(); ++index) {
    subquery_indexes_[statement.subqueries[index].result] = index;
  }
  // Computed now, because a rewrite moves a plan out of the statement while it runs.
  for (const Subquery& subquery : statement.subqueries) GetOuterColumns(subquery);
  for (uint32_t index = 0; index < statement.common_tables.size(); ++index) {
    GetCommonTableOuterColumns(index);
  }
}

const Subquery* StatementAnalysis::FindSubquery(ColumnId column) const {
  const auto entry = subquery_indexes_.find(column);
  return entry == subquery_indexes_.end() ? nullptr : &statement_.subqueries[entry->second];
}

void StatementAnalysis::AddReferences(const ExpressionPtr& expression, ColumnSet& columns) {
  AddPlanningWork(kNodeVisitCost);
  if (!expression || !expression->Has(Expression::kUsesColumns)) return;
  VisitExpression(*expression, [&](const Expression& part) {
    if (part.kind != ExpressionKind::kColumn) return;
    if (const Subquery* subquery = FindSubquery(part.index)) {
      AddColumns(GetOuterColumns(*subquery), columns);
    } else {
      columns.insert(part.index);
    }
  });
}

ColumnSet StatementAnalysis::GetReferences(const ExpressionPtr& expression) {
  ColumnSet columns;
  AddReferences(expression, columns);
  return columns;
}

ColumnSet StatementAnalysis::GetOuterColumns(const PlanNode& node) {
  AddPlanningWork(kNodeVisitCost);
  ColumnSet columns;
  VisitNodes(node, [&](const PlanNode& part) {
    VisitExpressions(part, [&](const ExpressionPtr& entry) { AddReferences(entry, columns); });
    if (const auto* scan = std::get_if<CommonTableScan>(&part.operation)) {
      AddColumns(GetCommonTableOuterColumns(scan->index), columns);
    }
  });
  return Subtract(columns, GetDefinedColumns(node));
}

ColumnSet StatementAnalysis::GetOuterColumns(const Subquery& subquery) {
  const auto entry = subquery_outer_columns_.find(subquery.result);
  if (entry != subquery_outer_columns_.end()) return entry->second;
  ColumnSet columns = Subtract(GetReferences(subquery.value), GetDefinedColumns(subquery.plan));
  AddColumns(GetOuterColumns(subquery.plan), columns);
  return subquery_outer_columns_[subquery.result] = std::move(columns);
}

ColumnSet StatementAnalysis::GetCommonTableOuterColumns(uint32_t index) {
  // The empty entry ends the recursion of a recursive query.
  const auto [entry, is_new] = common_table_outer_columns_.try_emplace(index);
  if (!is_new || index >= statement_.common_tables.size()) return entry->second;
  ColumnSet columns = GetOuterColumns(statement_.common_tables[index].plan);
  return common_table_outer_columns_[index] = std::move(columns);
}

bool StatementAnalysis::HasCorrelatedSubquery(const ExpressionPtr& expression) {
  AddPlanningWork(kNodeVisitCost);
  return HasSubquery(expression,
                     [&](const Subquery& entry) { return !GetOuterColumns(entry).empty(); });
}

bool StatementAnalysis::NeedsApply(const ExpressionPtr& expression) {
  return HasSubquery(expression, [&](const Subquery& entry) { return NeedsApply(entry); });
}

bool StatementAnalysis::HasSubquery(const ExpressionPtr& expression,
                                    absl::FunctionRef<bool(const Subquery&)> matches) const {
  if (subquery_indexes_.empty() || !expression->Has(Expression::kUsesColumns)) return false;
  bool is_found = false;
  VisitExpression(*expression, [&](const Expression& part) {
    const Subquery* subquery =
        part.kind == ExpressionKind::kColumn ? FindSubquery(part.index) : nullptr;
    is_found |= subquery != nullptr && matches(*subquery);
  });
  return is_found;
}

std::optional<EqualityKey> StatementAnalysis::SplitEquality(const ExpressionPtr& conjunct,
                                                            const ColumnSet& columns) {
  if (conjunct->kind != ExpressionKind::kComparison || conjunct->comparison != Comparison::kEqual ||
      conjunct->Has(Expression::kVolatile | Expression::kAsync) ||
      HasCorrelatedSubquery(conjunct)) {
    return std::nullopt;
  }
  for (const size_t side : {0, 1}) {
    EqualityKey key{SkipRelabeling(conjunct->arguments[side]),
                    SkipRelabeling(conjunct->arguments[1 - side])};
    const ColumnSet inside_columns = GetReferences(key.inside);
    if (!inside_columns.empty() && IsSubset(inside_columns, columns) &&
        !Intersects(GetReferences(key.outside), columns)) {
      return key;
    }
  }
  return std::nullopt;
}

}  // namespace snapshard::sql
