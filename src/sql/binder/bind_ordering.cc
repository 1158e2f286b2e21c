// ORDER BY, DISTINCT, LIMIT and the locking clauses.

#include <algorithm>

#include "sql/binder/statement_binder.h"
#include "sql/plan/volatile_calls.h"

namespace snapshard::sql {
namespace {

// Returns the first output that `key`, an item of `scope.clause`, denotes by name or number, or
// null.
Result<const NamedExpression*> FindOutput(const Scope& scope, const ast::Expression& key,
                                          std::span<const NamedExpression> outputs) {
  const std::string_view clause = scope.clause.name;
  if (const auto* literal = key.GetIf<ast::Literal>()) {
    if (literal->kind != ast::Literal::Kind::kInteger) {
      return MakeError(sql_state::kSyntaxError, "non-integer constant in {}", clause);
    }
    const auto number = static_cast<size_t>(std::stoi(literal->text));
    if (number >= 1 && number <= outputs.size()) return &outputs[number - 1];
    return MakeError(sql_state::kInvalidColumnReference, "{} position {} is not in select list",
                     clause, literal->text);
  }
  const auto* reference = key.GetIf<ast::ColumnReference>();
  if (reference == nullptr || reference->is_star || reference->names.size() != 1) return nullptr;
  const std::string& name = reference->names[0];
  if (clause == "GROUP BY") {
    ASSIGN_OR_RETURN(const NamedExpression* input, FindLocalColumn(scope, name));
    if (input != nullptr) return nullptr;
  }
  const auto match = std::ranges::find(outputs, name, &NamedExpression::name);
  return match == outputs.end() ? nullptr : &*match;
}

std::string_view GetLockName(const ast::LockingClause& clause) {
  static constexpr std::string_view kNames[] = {"FOR KEY SHARE", "FOR SHARE", "FOR NO KEY UPDATE",
                                                "FOR UPDATE"};
  return kNames[static_cast<size_t>(clause.strength)];
}

Error MakeLockRestrictionError(const ast::LockingClause& clause, std::string_view restriction) {
  return MakeError(sql_state::kFeatureNotSupported, "{} is not allowed with {}",
                   GetLockName(clause), restriction);
}

bool ScansTable(const PlanNode& node, const TableReference& table) {
  if (const auto* scan = std::get_if<TableScan>(&node.operation))
    return scan->source.columns == table.columns;
  return std::ranges::any_of(node.children,
                             [&](const PlanNode& child) { return ScansTable(child, table); });
}

// Filters the scan of `table` below `node` by `table.update_policy`.
void ApplyUpdatePolicy(const LockableTable& table, PlanNode& node) {
  for (PlanNode& child : node.children) ApplyUpdatePolicy(table, child);
  if (node.children.empty() && ScansTable(node, table.reference))
    AddParent(node, Filter{table.update_policy});
}

// A table that several clauses name gets the strongest mode, and NOWAIT before SKIP LOCKED.
Status AddLockTargets(const ast::LockingClause& clause, const LockInfo& info, LockRows& locks,
                      PlanNode& plan) {
  using enum ast::LockingClause::WaitPolicy;
  if (!info.restriction.empty()) return MakeLockRestrictionError(clause, info.restriction);
  for (const LockableTable& table : info.tables) {
    if (table.is_nullable) {
      return MakeError(sql_state::kFeatureNotSupported,
                       "{} cannot be applied to the nullable side of an outer join",
                       GetLockName(clause));
    }
    if (!table.is_permitted) {
      return MakeError(sql_state::kInsufficientPrivilege, "permission denied for table {}",
                       table.reference.table->name);
    }
    auto target = std::ranges::find_if(locks.targets, [&](const LockRows::Target& other) {
      return other.table.columns == table.reference.columns;
    });
    if (target == locks.targets.end()) {
      target = locks.targets.insert(target, {table.reference, LockMode::kKeyShare});
      if (table.update_policy != nullptr) ApplyUpdatePolicy(table, plan);
    }
    target->mode = std::max(target->mode, static_cast<LockMode>(clause.strength));
    if (clause.wait_policy == kNoWait) target->policy = LockWaitPolicy::kFail;
    if (clause.wait_policy == kSkipLocked && target->policy == LockWaitPolicy::kWait) {
      target->policy = LockWaitPolicy::kSkip;
    }
  }
  return {};
}

// Moves each target of `locks` that `root` scans below a Limit to just below the innermost one.
void MoveLocksBelowLimits(PlanNode& root, LockRows& locks) {
  for (PlanNode& child : root.children) MoveLocksBelowLimits(child, locks);
  const auto* limit = std::get_if<Limit>(&root.operation);
  if (limit == nullptr || limit->is_security_barrier) return;
  const auto is_scanned = [&](const LockRows::Target& target) {
    return ScansTable(root, target.table);
  };
  LockRows inner_locks;
  std::ranges::copy_if(locks.targets, std::back_inserter(inner_locks.targets), is_scanned);
  std::erase_if(locks.targets, is_scanned);
  if (!inner_locks.targets.empty()) AddParent(root.children[0], std::move(inner_locks));
}

}  // namespace

using ExpressionResult = Result<ExpressionPtr>;

Result<size_t> StatementBinder::BindKey(Scope& scope, const ast::Expression& key,
                                        SelectClauses& clauses) {
  TargetList& targets = clauses.targets;
  const bool is_for_ordering = scope.clause.name == "ORDER BY";
  const Result<const NamedExpression*> output = FindOutput(scope, key, targets.GetOutputs());
  if (!output.IsOk()) return AddPosition(output.GetStatus(), key.position);
  if (*output == nullptr) {
    ASSIGN_OR_RETURN(ExpressionPtr expression, BindExpression(scope, key));
    return FindOrAddTarget(scope, {"", std::move(expression), key.position}, is_for_ordering,
                           targets);
  }
  const size_t index = *output - targets.entries.data();
  if (key.GetIf<ast::ColumnReference>() != nullptr)
    clauses.output_name_uses.push_back({index, scope.clause.name, key.position});
  ExpressionPtr& expression = targets.entries[index].expression;
  ASSIGN_OR_RETURN(expression, PrepareKey(expression, is_for_ordering, key.position));
  return index;
}

Result<size_t> StatementBinder::FindOrAddTarget(const Scope& scope, NamedExpression key,
                                                bool is_for_ordering, TargetList& targets) {
  const ast::Position position = key.position;
  auto target = std::ranges::find_if(targets.entries, [&](const NamedExpression& candidate) {
    return MatchesKey(scope, key.expression, candidate.expression);
  });
  if (target == targets.entries.end()) target = targets.entries.insert(target, std::move(key));
  ASSIGN_OR_RETURN(target->expression, PrepareKey(target->expression, is_for_ordering, position));
  return static_cast<size_t>(target - targets.entries.begin());
}

Status StatementBinder::CheckOutputNameUses(const SelectClauses& clauses) {
  for (const OutputNameUse& use : clauses.output_name_uses) {
    const NamedExpression& first = clauses.targets.entries[use.target_index];
    for (const NamedExpression& other : clauses.targets.GetOutputs()) {
      if (other.name != first.name || AreEqual(other.expression, first.expression)) continue;
      return MakeErrorAt(use.position, sql_state::kAmbiguousColumn, "{} \"{}\" is ambiguous",
                         use.clause_name, first.name);
    }
  }
  return {};
}

Status StatementBinder::BindOrderBy(Scope& scope, const ast::Query& query, SelectClauses& clauses) {
  RETURN_IF_ERROR(CheckOutputCount(query.order_by.size()));
  const ScopedValue clause(scope.clause, {"ORDER BY", scope.clause.allowances});
  for (const ast::SortItem& item : query.order_by) {
    ASSIGN_OR_RETURN(const size_t index, BindKey(scope, *item.expression, clauses));
    clauses.order.push_back({index, {item.is_descending, item.is_nulls_first}});
  }
  return {};
}

Status StatementBinder::BindDistinct(Scope& scope, const ast::Select& select,
                                     SelectClauses& clauses) {
  if (!select.is_distinct) return {};
  std::vector<size_t>& keys = clauses.distinct_keys.emplace();
  RETURN_IF_ERROR(CheckOutputCount(select.distinct_on.size()));
  const ScopedValue clause(scope.clause, {"DISTINCT ON", Clause::kEverything});
  for (const ast::ExpressionPointer& key : select.distinct_on) {
    ASSIGN_OR_RETURN(keys.emplace_back(), BindKey(scope, *key, clauses));
  }
  if (!keys.empty()) return {};
  for (size_t index = 0; index < clauses.targets.output_count; ++index) {
    NamedExpression& output = clauses.targets.entries[index];
    ASSIGN_OR_RETURN(output.expression, PrepareKey(output.expression, false, output.position));
    keys.push_back(index);
  }
  return {};
}

// The leading sort keys must be the DISTINCT ON keys, in any order. Those that ORDER BY omits are
// appended to it.
Status StatementBinder::AlignOrderWithDistinct(const ast::Select& select, SelectClauses& clauses) {
  if (!select.is_distinct) return {};
  const Expressions keys = clauses.targets.GetExpressions(*clauses.distinct_keys);
  Expressions sorted_keys;
  for (const SortKey& key : clauses.targets.GetSortKeys(clauses.order)) {
    if (!ContainsKey(keys, key.expression)) break;
    sorted_keys.push_back(key.expression);
  }
  const bool has_other_keys = sorted_keys.size() < clauses.order.size();
  if (select.distinct_on.empty() && has_other_keys) {
    return MakeError(sql_state::kInvalidColumnReference,
                     "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
  }
  for (size_t index = 0; index < select.distinct_on.size(); ++index) {
    if (ContainsKey(sorted_keys, keys[index])) continue;
    if (has_other_keys) {
      return MakeErrorAt(select.distinct_on.front()->position, sql_state::kInvalidColumnReference,
                         "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
    clauses.order.push_back({(*clauses.distinct_keys)[index]});
  }
  return {};
}

// Applies the trailing clauses of VALUES or of a set operation.
Status StatementBinder::SortResult(Scope& scope, const ast::Query& query, BoundQuery& output) {
  const bool is_values = std::holds_alternative<ast::Values>(query.body);
  if (!query.locking.empty()) {
    return MakeLockRestrictionError(query.locking[0],
                                    is_values ? "VALUES" : output.lock_info.restriction);
  }
  scope.ranges.push_back({.id = query.range_id, .columns = output.columns});
  scope.clause = {};
  SelectClauses clauses{.targets = TargetList(std::move(output.columns))};
  RETURN_IF_ERROR(BindOrderBy(scope, query, clauses));
  RETURN_IF_ERROR(CheckOutputNameUses(clauses));
  for (size_t index = 0; index < clauses.order.size() && !is_values; ++index) {
    if (clauses.targets.entries[clauses.order[index].target_index].expression->kind ==
        ExpressionKind::kColumn)
      continue;
    return Error{.code = sql_state::kFeatureNotSupported,
                 .message = "invalid UNION/INTERSECT/EXCEPT ORDER BY clause",
                 .detail = "Only result column names can be used, not expressions or functions.",
                 .position = query.order_by[index].expression->position};
  }
  ASSIGN_OR_RETURN(Limit limit, BindLimit(scope, query));
  std::vector<SortKey> order = AddSortAndDistinct(scope, clauses, false, output);
  if (query.is_with_ties) limit.tie_keys = std::move(order);
  return AddLimit(scope, std::move(limit), output);
}

std::vector<SortKey> StatementBinder::AddSortAndDistinct(const Scope& scope,
                                                         const SelectClauses& clauses,
                                                         bool is_distinct_on, BoundQuery& output) {
  // Each key is computed once, below the sort. The other outputs are computed after the LIMIT.
  Project project;
  const auto replace_if_computed = [&](ExpressionPtr& expression) {
    const auto computed = std::ranges::find_if(project.columns, [&](const ComputedColumn& column) {
      return AreEqual(column.expression, expression);
    });
    if (computed == project.columns.end()) return false;
    expression = MakeColumn(computed->column, expression->type);
    return true;
  };
  const auto compute_key = [&](ExpressionPtr& key) {
    const bool is_available =
        key->kind == ExpressionKind::kColumn && columns_[key->index].kind != ColumnKind::kSubquery;
    if (is_available || replace_if_computed(key)) return;
    const auto named = std::ranges::find_if(output.columns, [&](const NamedExpression& column) {
      return AreEqual(column.expression, key);
    });
    key = AddProjection(scope, named == output.columns.end() ? "?column?" : named->name, key,
                        project);
  };
  const std::span outputs = clauses.targets.GetOutputs();
  output.columns.assign(outputs.begin(), outputs.end());
  std::vector<SortKey> order = clauses.targets.GetSortKeys(clauses.order);
  Expressions distinct_keys;
  if (clauses.distinct_keys) distinct_keys = clauses.targets.GetExpressions(*clauses.distinct_keys);
  for (SortKey& key : order) compute_key(key.expression);
  std::ranges::for_each(distinct_keys, compute_key);
  for (NamedExpression& column : output.columns) replace_if_computed(column.expression);

  if (!project.columns.empty()) AddParent(output.plan, std::move(project));
  if (clauses.distinct_keys && !is_distinct_on) AddParent(output.plan, Distinct{distinct_keys});
  if (!order.empty()) AddParent(output.plan, Sort{order});
  if (is_distinct_on) AddParent(output.plan, Distinct{distinct_keys});
  return order;
}

Status StatementBinder::AddLocking(const Scope& scope, const ast::Query& query,
                                   BoundQuery& output) {
  LockRows locks;
  LockInfo& info = output.lock_info;
  for (const ast::LockingClause& clause : query.locking) {
    if (!info.restriction.empty()) return MakeLockRestrictionError(clause, info.restriction);
    for (const ast::QualifiedName& name : clause.tables) {
      const auto range = std::ranges::find(scope.ranges, name.name, &Range::name);
      if (!name.schema.empty()) {
        return MakeErrorAt(name.position, sql_state::kSyntaxError,
                           "{} must specify unqualified relation names", GetLockName(clause));
      }
      if (range == scope.ranges.end()) {
        return MakeErrorAt(name.position, sql_state::kUndefinedTable,
                           "relation \"{}\" in {} clause not found in FROM clause", name.name,
                           GetLockName(clause));
      }
      if (range->lock_info.tables.empty() && range->lock_info.restriction.empty()) {
        return MakeErrorAt(name.position, sql_state::kFeatureNotSupported,
                           "{} cannot be applied to \"{}\", which reads no table directly",
                           GetLockName(clause), name.name);
      }
      RETURN_IF_ERROR(AddLockTargets(clause, range->lock_info, locks, output.plan));
    }
    if (!clause.tables.empty()) continue;
    for (const Range& range : scope.ranges) {
      RETURN_IF_ERROR(AddLockTargets(clause, range.lock_info, locks, output.plan));
    }
  }
  if (!locks.targets.empty()) {
    MoveLocksBelowLimits(output.plan, locks);
    AddParent(output.plan, locks);
    // As in PostgreSQL, the result omits a row that a routine of the select list has changed. The
    // routine runs only for locked rows, so a second lock finds that.
    const VolatileCallFinder finder(statement_);
    const auto has_call = [&](const NamedExpression& column) {
      return finder.MayCallRoutine(column.expression);
    };
    if (std::ranges::any_of(output.columns, has_call)) {
      Project project;
      for (NamedExpression& column : output.columns) {
        if (column.expression->Has(Expression::kVolatile) || has_call(column))
          column.expression = AddProjection(scope, column.name, column.expression, project);
      }
      AddParent(output.plan, std::move(project));
      for (LockRows::Target& target : locks.targets) target.policy = LockWaitPolicy::kWait;
      AddParent(output.plan, std::move(locks));
    }
  }
  for (const Range& range : scope.ranges) {
    std::ranges::copy(range.lock_info.tables, std::back_inserter(info.tables));
    if (info.restriction.empty()) info.restriction = range.lock_info.restriction;
  }
  return {};
}

ExpressionResult StatementBinder::BindInvariant(Scope& scope, std::string_view construct,
                                                const ast::Expression& node) {
  const size_t first_reference = references_.size();
  ASSIGN_OR_RETURN(ExpressionPtr value, BindIn(scope, {construct}, node));
  for (const ColumnUse& use : std::span(references_).subspan(first_reference)) {
    if (columns_[use.column].level != scope.level) continue;
    return MakeErrorAt(use.position, sql_state::kInvalidColumnReference,
                       "argument of {} must not contain variables", construct);
  }
  return value;
}

ExpressionResult StatementBinder::BindRowCount(Scope& scope, std::string_view construct,
                                               const ast::Expression& node) {
  ASSIGN_OR_RETURN(ExpressionPtr value, BindInvariant(scope, construct, node));
  if (!ExpressionResolver::CanCoerce(value->type, TypeId::kInt8, CoercionContext::kAssignment)) {
    return MakeErrorAt(node.position, sql_state::kDatatypeMismatch,
                       "argument of {} must be type bigint, not type {}", construct,
                       value->type.ToString());
  }
  return resolver_.Coerce(std::move(value), TypeId::kInt8, CoercionContext::kAssignment);
}

// As in PostgreSQL, a volatile output is also computed for the rows that OFFSET skips.
Status StatementBinder::ComputeVolatileOutputs(const Scope& scope, const Limit& limit,
                                               BoundQuery& output) {
  if (limit.count != nullptr &&
      (limit.count->Has(Expression::kVolatile) || limit.offset->Has(Expression::kVolatile)))
    return {};
  Project project;
  for (NamedExpression& column : output.columns) {
    if (column.expression->Has(Expression::kVolatile))
      column.expression = AddProjection(scope, column.name, column.expression, project);
  }
  if (project.columns.empty()) return {};
  if (limit.count != nullptr) {
    // The bounds keep the sum from failing, so `limit` reports a negative argument.
    const auto clamp = [&](const ExpressionPtr& value, int64_t null_value) -> ExpressionResult {
      const auto make_bigint = [](int64_t number) {
        return MakeConstant(Value::FromInteger(number), TypeId::kInt8);
      };
      ASSIGN_OR_RETURN(ExpressionPtr result,
                       resolver_.ResolveCoalesce({value, make_bigint(null_value)}));
      ASSIGN_OR_RETURN(result, resolver_.ResolveScalarCall("greatest", {result, make_bigint(0)}));
      return resolver_.ResolveScalarCall("least", {result, make_bigint(INT64_MAX / 2)});
    };
    ASSIGN_OR_RETURN(const ExpressionPtr offset, clamp(limit.offset, 0));
    ASSIGN_OR_RETURN(const ExpressionPtr count, clamp(limit.count, INT64_MAX));
    Limit read_limit{.tie_keys = limit.tie_keys};
    ASSIGN_OR_RETURN(read_limit.count, resolver_.ResolveOperator("+", offset, count));
    AddParent(output.plan, std::move(read_limit));
  }
  AddParent(output.plan, std::move(project));
  return {};
}

Result<Limit> StatementBinder::BindLimit(Scope& scope, const ast::Query& query) {
  Limit limit;
  if (query.offset != nullptr) {
    ASSIGN_OR_RETURN(limit.offset, BindRowCount(scope, "OFFSET", *query.offset));
  }
  if (query.limit != nullptr) {
    const auto* literal = query.limit->GetIf<ast::Literal>();
    if (query.is_with_ties && access_->is_strict && literal != nullptr &&
        literal->kind == ast::Literal::Kind::kNull)
      return MakeError(sql_state::kInvalidRowCountInLimitClause,
                       "row count cannot be null in FETCH FIRST ... WITH TIES clause");
    ASSIGN_OR_RETURN(limit.count, BindRowCount(scope, "LIMIT", *query.limit));
  }
  return limit;
}

Status StatementBinder::AddLimit(const Scope& scope, Limit limit, BoundQuery& output) {
  if (limit.count == nullptr && limit.offset == nullptr) return {};
  if (limit.offset != nullptr) RETURN_IF_ERROR(ComputeVolatileOutputs(scope, limit, output));
  AddParent(output.plan, std::move(limit));
  return {};
}

}  // namespace snapshard::sql
