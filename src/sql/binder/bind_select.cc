#include <algorithm>

#include "sql/binder/statement_binder.h"

namespace snapshard::sql {
namespace {

constexpr size_t kMaxOutputColumnCount = 1664;  // As in PostgreSQL.

std::string_view GetLockRestriction(const Scope& scope, const ast::Select& select) {
  if (select.is_distinct) return "DISTINCT clause";
  if (select.has_group_by) return "GROUP BY clause";
  if (select.having != nullptr) return "HAVING clause";
  if (!scope.aggregates.empty()) return "aggregate functions";
  if (!scope.window_calls.empty()) return "window functions";
  return scope.set_calls.empty() ? "" : "set-returning functions in the target list";
}

Status CheckWindowNames(const std::vector<ast::WindowDefinition>& windows) {
  HashSet<std::string> names;
  for (const ast::WindowDefinition& window : windows) {
    if (names.insert(window.name).second) continue;
    return MakeErrorAt(window.position, sql_state::kWindowingError,
                       "window \"{}\" is already defined", window.name);
  }
  return {};
}

// Under DISTINCT, equal volatile outputs are separate keys, and each is evaluated.
void SeparateVolatileOutputs(NamedExpressions& outputs) {
  std::vector<ExpressionPtr> earlier_outputs;
  for (size_t index = 0; index < outputs.size(); ++index) {
    ExpressionPtr& expression = outputs[index].expression;
    if (!expression->Has(Expression::kVolatile)) continue;
    if (ContainsKey(earlier_outputs, expression)) expression = MakeUniqueOutput(expression, index);
    earlier_outputs.push_back(expression);
  }
}

struct InferredName {
  std::string_view name;
  bool is_strong = false;  // It takes precedence over the name of an enclosing cast or CASE.
};

InferredName InferName(const ast::Expression& expression,
                       const std::map<const ast::Subquery*, std::string>& subquery_names) {
  const auto prefer = [&](const ast::ExpressionPointer& inner, std::string_view fallback) {
    const InferredName name = inner == nullptr ? InferredName() : InferName(*inner, subquery_names);
    return name.is_strong ? name : InferredName{fallback};
  };
  if (const auto* node = expression.GetIf<ast::ColumnReference>(); node && !node->names.empty()) {
    return {node->names.back(), true};
  }
  if (const auto* node = expression.GetIf<ast::FunctionCall>()) return {node->name.name, true};
  if (const auto* node = expression.GetIf<ast::ValueFunction>()) return {node->name, true};
  if (const auto* node = expression.GetIf<ast::FieldSelection>()) return {node->field, true};
  if (const auto* node = expression.GetIf<ast::Cast>())
    return prefer(node->operand, node->type.name.name);
  if (const auto* node = expression.GetIf<ast::Case>()) return prefer(node->else_result, "case");
  if (const auto* node = expression.GetIf<ast::Collate>())
    return InferName(*node->operand, subquery_names);
  if (const auto* node = expression.GetIf<ast::Subscript>())
    return InferName(*node->operand, subquery_names);
  if (const auto* node = expression.GetIf<ast::Conditional>()) {
    static constexpr std::string_view kNames[] = {"coalesce", "nullif", "greatest", "least"};
    return {kNames[static_cast<size_t>(node->kind)], true};
  }
  if (expression.GetIf<ast::ArrayConstructor>() != nullptr) return {"array", true};
  if (expression.GetIf<ast::GroupingMask>() != nullptr) return {"grouping", true};
  if (expression.GetIf<ast::RowConstructor>() != nullptr) return {"row", true};
  if (const auto* node = expression.GetIf<ast::Subquery>()) {
    if (node->kind == ast::Subquery::Kind::kExists) return {"exists", true};
    if (node->kind == ast::Subquery::Kind::kArray) return {"array", true};
    if (subquery_names.contains(node)) return {subquery_names.at(node), true};
  }
  return {"?column?"};
}

}  // namespace

std::string StatementBinder::GetColumnName(const ast::Expression& expression) const {
  return std::string(InferName(expression, subquery_names_).name);
}

Status StatementBinder::BindQuery(Scope* parent, const ast::Query& query, BoundQuery& output) {
  const ScopedValue depth(depth_, depth_ + 1);
  RETURN_IF_ERROR(CheckDepth());
  const auto scope = std::make_unique<Scope>(parent);
  output.level = scope->level;
  RETURN_IF_ERROR(BindWith(*scope, query));
  if (const auto* node = std::get_if<ast::Select>(&query.body)) {
    return BindSelect(*scope, query, *node, output);
  }
  if (const auto* node = std::get_if<ast::Insert>(&query.body))
    return BindInsert(*scope, *node, output);
  if (const auto* node = std::get_if<ast::Update>(&query.body))
    return BindUpdate(*scope, *node, output);
  if (const auto* node = std::get_if<ast::Delete>(&query.body))
    return BindDelete(*scope, *node, output);
  if (const auto* node = std::get_if<ast::Merge>(&query.body))
    return BindMerge(*scope, *node, output);
  if (const auto* node = std::get_if<ast::Values>(&query.body)) {
    RETURN_IF_ERROR(BindValues(*scope, *node, output));
  } else {
    const auto& operation = std::get<ast::SetOperation>(query.body);
    RETURN_IF_ERROR(BindSetOperands(*scope, operation, operation.operands.size(), output));
    output.lock_info.restriction = "UNION/INTERSECT/EXCEPT";
  }
  return SortResult(*scope, query, output);
}

Status StatementBinder::BindSelect(Scope& scope, const ast::Query& query, const ast::Select& select,
                                   BoundQuery& output) {
  output.plan = MakeSingleRow();
  RETURN_IF_ERROR(BindFromList(scope, select.from, output.plan));
  RETURN_IF_ERROR(CheckWindowNames(select.windows));
  scope.window_definitions = &select.windows;
  scope.clause = {"SELECT", Clause::kEverything};
  RETURN_IF_ERROR(BindSelectItems(scope, select.items, output.columns));
  if (select.is_distinct && select.distinct_on.empty()) SeparateVolatileOutputs(output.columns);
  ASSIGN_OR_RETURN(ExpressionPtr where, BindCondition(scope, {"WHERE"}, select.where));
  if (where != nullptr) AddParent(output.plan, Filter{std::move(where)});

  SelectClauses clauses{.targets = TargetList(std::move(output.columns))};
  ASSIGN_OR_RETURN(
      clauses.having,
      BindCondition(scope, {"HAVING", Clause::kSubqueries | Clause::kAggregates}, select.having));
  // This is PostgreSQL's order, in which the first use of an untyped parameter determines its type.
  RETURN_IF_ERROR(BindOrderBy(scope, query, clauses));
  RETURN_IF_ERROR(BindGroupBy(scope, select, clauses));
  RETURN_IF_ERROR(BindDistinct(scope, select, clauses));
  ASSIGN_OR_RETURN(Limit limit, BindLimit(scope, query));
  RETURN_IF_ERROR(BindWindows(scope, clauses.targets));
  RETURN_IF_ERROR(CheckOutputNameUses(clauses));
  RETURN_IF_ERROR(AlignOrderWithDistinct(select, clauses));
  output.has_aggregates = !scope.aggregates.empty();
  output.lock_info.restriction = GetLockRestriction(scope, select);

  if (select.has_group_by || select.having != nullptr || !scope.aggregates.empty() ||
      !scope.grouping_masks.empty()) {
    RETURN_IF_ERROR(AddGrouping(scope, clauses, output.plan));
  }
  RETURN_IF_ERROR(AddWindowNodes(scope, clauses.targets, output.plan));
  // As in PostgreSQL, ORDER BY postpones the set-returning calls until after DISTINCT ON, unless a
  // key needs one of them. `clauses.order` includes the DISTINCT ON keys.
  const bool is_distinct_on = !select.distinct_on.empty();
  const bool postpones_set_calls =
      is_distinct_on && !query.order_by.empty() &&
      std::ranges::none_of(clauses.targets.GetSortKeys(clauses.order), [&](const SortKey& key) {
        return ContainsKind(key.expression, ColumnKind::kSetCall, scope.level);
      });
  if (!postpones_set_calls) AddSetCallNodes(std::exchange(scope.set_calls, {}), output.plan);
  std::vector<SortKey> order = AddSortAndDistinct(scope, clauses, is_distinct_on, output);
  AddSetCallNodes(std::move(scope.set_calls), output.plan);
  RETURN_IF_ERROR(AddLocking(scope, query, output));
  if (query.is_with_ties) limit.tie_keys = std::move(order);
  return AddLimit(scope, std::move(limit), output);
}

Status StatementBinder::BindValues(Scope& scope, const ast::Values& values, BoundQuery& output) {
  scope.clause = {"VALUES"};
  Values node;
  node.rows.reserve(values.rows.size());
  for (const ast::ExpressionList& row : values.rows) {
    ASSIGN_OR_RETURN(node.rows.emplace_back(), BindExpandedList(scope, row));
    if (node.rows.back().size() != node.rows.front().size()) {
      return MakeErrorAt(row.front()->position, sql_state::kSyntaxError,
                         "VALUES lists must all be the same length");
    }
  }
  RETURN_IF_ERROR(CheckOutputCount(node.rows.front().size()));
  Expressions cells(node.rows.size());
  const auto cell_collations = std::span(collations_).last(cells.size() * node.rows.front().size());
  for (size_t index = 0; index < node.rows.front().size(); ++index) {
    for (size_t row = 0; row < cells.size(); ++row)
      cells[row] = RefreshParameter(node.rows[row][index]);
    ASSIGN_OR_RETURN(const Type type, resolver_.CoerceToCommonType(cells, "VALUES"));
    for (size_t row = 0; row < cells.size(); ++row) node.rows[row][index] = std::move(cells[row]);
    const std::string name = fmt::format("column{}", index + 1);
    output.columns.push_back({name, AddColumn(scope, name, type)});
    node.columns.push_back(output.columns.back().expression->index);
    columns_.back().domain_id = output.columns.back().domain_id =
        FindCommonDomain(values, node.rows.front().size(), index);
    Collation& collation = output.columns.back().collation;
    for (size_t cell = index; cell < cell_collations.size(); cell += node.rows.front().size())
      collation =
          MergeCollations(collation, DeriveCollation(type, cell_collations.subspan(cell, 1)));
    collation.is_explicit = false;
  }
  output.plan.operation = std::move(node);
  return {};
}

Status StatementBinder::CheckOutputCount(size_t column_count) {
  if (column_count <= kMaxOutputColumnCount) return {};
  return MakeError(sql_state::kTooManyColumns, "target lists can have at most {} entries",
                   kMaxOutputColumnCount);
}

Status StatementBinder::BindSelectItems(Scope& scope, const std::vector<ast::SelectItem>& items,
                                        NamedExpressions& output) {
  for (const ast::SelectItem& item : items) {
    const ast::Expression& node = *item.expression;
    if (const auto* star = node.GetIf<ast::ColumnReference>(); star != nullptr && star->is_star) {
      RETURN_IF_ERROR(AddPosition(ExpandStar(scope, *star, node.position, output), node.position));
    } else {
      ASSIGN_OR_RETURN(ExpressionPtr expression, BindExpression(scope, node));
      if (record_ != nullptr) AddOutputCollation(node, expression->type);
      const InferredName name =
          item.alias.empty() ? InferName(node, subquery_names_) : InferredName{item.alias};
      if (record_ != nullptr) record_->output_names[&item] = name.name;
      output.push_back({std::string(name.name), std::move(expression), node.position,
                        GetDomainId(&node), collations_.back()});
    }
    RETURN_IF_ERROR(CheckOutputCount(output.size()));
  }
  return {};
}

Status StatementBinder::ExpandStar(Scope& scope, const ast::ColumnReference& star,
                                   ast::Position position, NamedExpressions& output) {
  if (record_ != nullptr) record_->stars[&star].clear();
  const auto expand = [&](const Range& range) {
    for (const NamedExpression& column : range.columns) {
      RecordUse(column.expression, position);
      output.push_back({column.name, column.expression, position, GetDomainId(*column.expression),
                        column.GetImplicitCollation()});
      if (record_ != nullptr)
        record_->stars[&star].push_back({column.name, {range.id, range.GetIndex(column)}});
    }
  };
  if (!star.names.empty()) {
    if (ExpandVariable(scope, star.names, output)) return {};
    ASSIGN_OR_RETURN(const Range* range, FindRange(scope, catalog_, star.names));
    expand(*range);
    return {};
  }
  if (scope.ranges.empty()) {
    return MakeError(sql_state::kSyntaxError, "SELECT * with no tables specified is not valid");
  }
  for (const Range& range : scope.ranges) {
    if (range.are_columns_visible) expand(range);
  }
  return {};
}

void StatementBinder::AddSetCallNodes(std::vector<PendingSetCall> calls, PlanNode& plan) {
  std::map<int, FunctionScan> scans_by_level;
  for (PendingSetCall& pending : calls) {
    scans_by_level[pending.nesting_level].calls.push_back(std::move(pending.call));
  }
  for (auto& [level, scan] : scans_by_level) AddParent(plan, std::move(scan));
}

}  // namespace snapshard::sql
