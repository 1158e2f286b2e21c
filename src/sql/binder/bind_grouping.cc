#include <algorithm>

#include "sql/binder/statement_binder.h"

namespace snapshard::sql {
namespace {

// Whether `column` belongs to a table whose primary key is among `keys`.
bool IsFunctionallyDependent(const Scope& scope, const HashSet<ColumnId>& keys, ColumnId column) {
  return std::ranges::any_of(scope.tables, [&](const TableReference& table) {
    const IndexDefinition* primary_key = table.table->FindPrimaryKey();
    return primary_key != nullptr && primary_key->state == BuildState::kValid &&
           std::ranges::count(table.columns, column) > 0 &&
           std::ranges::all_of(primary_key->keys, [&](const IndexKey& key) {
             return keys.contains(table.columns[*key.GetColumn()]);
           });
  });
}

std::string FormatQualifiedColumn(const Scope& scope, ColumnId id, const std::string& fallback) {
  for (const Range& range : scope.ranges) {
    for (const NamedExpression& column : range.columns) {
      const Expression& expression = *column.expression;
      if (!range.name.empty() && expression.kind == ExpressionKind::kColumn &&
          expression.index == id) {
        return range.name + "." + column.name;
      }
    }
  }
  return fallback;
}

void CollectColumns(const ExpressionPtr& expression, HashSet<ColumnId>& columns) {
  VisitExpression(*expression, [&](const Expression& node) {
    if (node.kind == ExpressionKind::kColumn) columns.insert(node.index);
  });
}

// Two outputs with equal expressions are two keys if GROUP BY names both, because a grouping set
// can have one without the other, and volatile ones have different values. Gives each later one an
// expression that equals no other.
void SeparateEqualKeys(std::span<const size_t> key_indexes, NamedExpressions& targets) {
  for (const size_t index : key_indexes) {
    ExpressionPtr& key = targets[index].expression;
    const auto precedes = [&](size_t other) {
      return other < index && AreEqual(targets[other].expression, key);
    };
    if (std::ranges::any_of(key_indexes, precedes)) key = MakeUniqueOutput(key, index);
  }
}

// PostgreSQL folds such an expression, and then never recognizes it as a key.
bool IsConstant(const Expression& expression) {
  return !expression.Has(Expression::kUsesColumns | Expression::kUsesSettings);
}

}  // namespace

bool StatementBinder::ContainsAggregate(const ExpressionPtr& expression, int level) const {
  const auto is_aggregate = [&](ColumnId id) {
    return columns_[id].kind == ColumnKind::kAggregate && columns_[id].level == level;
  };
  HashSet<ColumnId> ids;
  CollectColumns(expression, ids);
  return std::ranges::any_of(ids, [&](ColumnId id) {
    const ColumnInfo& info = columns_[id];
    if (info.kind != ColumnKind::kSubquery) return is_aggregate(id);
    const ExpressionPtr& value =
        statement_.subqueries[info.index].value;  // It holds the left operand of IN.
    return (value != nullptr && ContainsAggregate(value, level)) ||
           std::ranges::any_of(references_.begin() + info.first_reference,
                               references_.begin() + info.end_reference, is_aggregate,
                               &ColumnUse::column);
  });
}

Status StatementBinder::BindGroupBy(Scope& scope, const ast::Select& select,
                                    SelectClauses& clauses) {
  std::vector<size_t> key_indexes;
  const ScopedValue clause(scope.clause,
                           {"GROUP BY", Clause::kSubqueries | Clause::kSetReturningFunctions});
  for (const ast::ExpressionPointer& node : select.group_by) {
    ASSIGN_OR_RETURN(const size_t target_index, BindKey(scope, *node, clauses));
    const ExpressionPtr& key = clauses.targets.entries[target_index].expression;
    if (ContainsAggregate(key, scope.level)) {
      return MakeErrorAt(node->position, sql_state::kGroupingError,
                         "aggregate functions are not allowed in GROUP BY");
    }
    if (ContainsKind(key, ColumnKind::kWindow, scope.level)) {
      return MakeErrorAt(node->position, sql_state::kWindowingError,
                         "window functions are not allowed in GROUP BY");
    }
    std::vector<size_t>& keys = clauses.group_keys;
    key_indexes.push_back(select.grouping_sets.empty() && !key->Has(Expression::kVolatile)
                              ? FindKey(clauses.written_group_keys, key)
                              : std::ranges::find(keys, target_index) - keys.begin());
    if (key_indexes.back() < keys.size()) continue;
    keys.push_back(target_index);
    clauses.written_group_keys.push_back(key);
  }
  for (const std::vector<size_t>& set : select.grouping_sets) {
    std::vector<bool>& has_key = clauses.grouping_sets.emplace_back(clauses.group_keys.size());
    for (const size_t index : set) has_key[key_indexes[index]] = true;
  }
  return {};
}

// The set-returning calls that the keys read run before the aggregation, the others after it.
void StatementBinder::AddSetCallsOfKeys(Scope& scope, const Expressions& keys, PlanNode& plan) {
  HashSet<ColumnId> needed_columns;
  for (const ExpressionPtr& key : keys) CollectColumns(key, needed_columns);
  std::vector<PendingSetCall> calls;
  // A call follows those in its arguments.
  for (size_t index = scope.set_calls.size(); index-- > 0;) {
    const FunctionScan::Call& call = scope.set_calls[index].call;
    if (std::ranges::none_of(call.columns,
                             [&](ColumnId id) { return needed_columns.contains(id); })) {
      continue;
    }
    for (const ExpressionPtr& argument : call.arguments) CollectColumns(argument, needed_columns);
    for (const ColumnId id : call.columns) columns_[id].kind = ColumnKind::kPlain;
    calls.push_back(std::move(scope.set_calls[index]));
    scope.set_calls.erase(scope.set_calls.begin() + index);
  }
  AddSetCallNodes(std::move(calls), plan);
}

Status StatementBinder::AddGrouping(Scope& scope, SelectClauses& clauses, PlanNode& plan) {
  NamedExpressions& targets = clauses.targets.entries;
  SeparateEqualKeys(clauses.group_keys, targets);
  const Expressions keys = clauses.targets.GetExpressions(clauses.group_keys);
  AddSetCallsOfKeys(scope, keys, plan);
  Grouping grouping{.has_sets = !clauses.grouping_sets.empty()};
  for (const ExpressionPtr& key : keys) {
    const bool is_in_every_set = std::ranges::all_of(
        clauses.grouping_sets,
        [&](const std::vector<bool>& set) -> bool { return set[grouping.aggregate.keys.size()]; });
    const bool is_plain = is_in_every_set && key->kind == ExpressionKind::kColumn &&
                          ContainsKind(key, ColumnKind::kPlain, scope.level);
    const ColumnId id = is_plain ? key->index : AddColumn(scope, "?column?", key->type)->index;
    grouping.aggregate.keys.push_back({id, key});
    grouping.key_columns.insert(id);
  }

  grouping.written_keys = grouping.aggregate.keys;

  std::vector<ExpressionPtr*> expressions = {&clauses.having};
  const auto add_all = [&](Expressions& list) {
    for (ExpressionPtr& expression : list) expressions.push_back(&expression);
  };
  for (NamedExpression& column : targets) expressions.push_back(&column.expression);
  for (PendingSetCall& pending : scope.set_calls) add_all(pending.call.arguments);
  for (PendingWindowCall& pending : scope.window_calls) {
    WindowCall& call = pending.call;
    add_all(call.arguments);
    expressions.insert(expressions.end(),
                       {&call.filter, &call.frame.start.offset, &call.frame.end.offset});
  }
  for (ExpressionPtr* expression : expressions) {
    RETURN_IF_ERROR(ApplyGrouping(scope, grouping, *expression));
  }
  for (size_t index = 0; grouping.has_sets && index < keys.size(); ++index) {
    targets[clauses.group_keys[index]].expression =
        MakeColumn(grouping.written_keys[index].column, keys[index]->type);
  }

  Aggregate& aggregate = grouping.aggregate;
  aggregate.calls = std::move(scope.aggregates);
  // The direct arguments of an ordered-set aggregate have one value per group.
  std::vector<ExpressionPtr*> direct_arguments;
  for (AggregateCall& call : aggregate.calls) {
    for (size_t index = 0;
         call.function.definition->is_ordered_set && index + 1 < call.arguments.size(); ++index) {
      direct_arguments.push_back(&call.arguments[index]);
      RETURN_IF_ERROR(ApplyGrouping(scope, grouping, call.arguments[index]));
    }
  }
  ExpressionPtr set_number;
  if (grouping.has_sets) {
    for (NamedExpression& column : targets) ClearDomainIfNotNull(column.domain_id);
    ASSIGN_OR_RETURN(set_number, ExpandGroupingSets(scope, clauses, aggregate, plan));
  }
  // They are computed from the input, in which a key is now NULL outside its grouping sets.
  for (ExpressionPtr* argument : direct_arguments) {
    *argument = RewriteExpression(*argument, [&](const ExpressionPtr& node) -> ExpressionPtr {
      if (node->kind != ExpressionKind::kColumn) return nullptr;
      const auto key = std::ranges::find(aggregate.keys, node->index, &ComputedColumn::column);
      return key == aggregate.keys.end() ? node : key->expression;
    });
  }
  AddParent(plan, std::move(grouping.aggregate));
  RETURN_IF_ERROR(AddGroupingMasks(scope, clauses, set_number, plan));
  if (clauses.having != nullptr) AddParent(plan, Filter{std::move(clauses.having)});
  return {};
}

Status StatementBinder::ApplyGrouping(const Scope& scope, Grouping& grouping,
                                      ExpressionPtr& expression) {
  if (expression == nullptr) return {};
  Status status;
  expression = RewriteExpression(expression, [&](const ExpressionPtr& node) -> ExpressionPtr {
    if (!status.IsOk()) return node;
    // Without grouping sets, a constant is the same in every group.
    if (!grouping.has_sets && !node->Has(Expression::kUsesColumns | Expression::kVolatile))
      return node;
    // With them, it is a key only as the target that GROUP BY denotes.
    if (IsConstant(*node)) return node;
    for (const ComputedColumn& key : grouping.written_keys) {
      if (MatchesKey(scope, key.expression, node)) return MakeColumn(key.column, node->type);
    }
    if (node->kind != ExpressionKind::kColumn) return nullptr;
    const ColumnInfo& info = columns_[node->index];
    status = info.kind == ColumnKind::kSubquery && info.level == scope.level
                 ? CheckGroupedSubquery(scope, grouping, node->index)
                 : CheckGroupedColumn(scope, grouping, node->index, false);
    return node;
  });
  return status;
}

Status StatementBinder::CheckGroupedSubquery(const Scope& scope, Grouping& grouping,
                                             ColumnId result) {
  if (!grouping.visited_subqueries.insert(result).second) return {};
  const ColumnInfo& info = columns_[result];
  for (size_t index = info.first_reference; index < info.end_reference; ++index) {
    if (references_[index].is_aggregated) continue;
    RETURN_IF_ERROR(CheckGroupedColumn(scope, grouping, references_[index].column, true));
  }
  // It holds the left operand of IN.
  return ApplyGrouping(scope, grouping, statement_.subqueries[info.index].value);
}

Status StatementBinder::CheckGroupedColumn(const Scope& scope, Grouping& grouping, ColumnId column,
                                           bool is_in_subquery) {
  const ColumnInfo& info = columns_[column];
  if (info.level != scope.level || info.kind != ColumnKind::kPlain ||
      grouping.key_columns.contains(column)) {
    return {};
  }
  const auto is_column = [&](const ComputedColumn& key) {
    return key.expression->kind == ExpressionKind::kColumn && key.expression->index == column;
  };
  if (std::ranges::any_of(grouping.written_keys, is_column)) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "a subquery that reads a key which some grouping sets omit is not supported");
  }
  if (IsFunctionallyDependent(scope, grouping.key_columns, column)) {
    if (record_ != nullptr) record_->grouped_table_ids.insert(info.table_id);
    grouping.aggregate.keys.push_back({column, statement_.MakeReference(column)});
    grouping.key_columns.insert(column);
    return {};
  }
  const auto use = std::ranges::find_if(references_, [&](const ColumnUse& other) {
    return other.column == column && !other.is_aggregated;
  });
  const ast::Position position = use == references_.end() ? 0 : use->position;
  const std::string name = FormatQualifiedColumn(scope, column, statement_.columns[column].name);
  if (is_in_subquery) {
    return MakeErrorAt(position, sql_state::kGroupingError,
                       "subquery uses ungrouped column \"{}\" from outer query", name);
  }
  return MakeErrorAt(
      position, sql_state::kGroupingError,
      "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function", name);
}

}  // namespace snapshard::sql
