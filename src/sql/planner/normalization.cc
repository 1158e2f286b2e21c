#include "sql/planner/normalization.h"

#include "sql/expression/evaluator.h"
#include "sql/expression/resolver.h"
#include "sql/planner/analysis.h"
#include "sql/planner/late_evaluation.h"
#include "sql/planner/record_checks.h"
#include "sql/planner/volatility.h"

namespace snapshard::sql {
namespace {

constexpr size_t kMaxPlanDepth = 1000;

void VisitAllNodes(BoundStatement& statement, absl::FunctionRef<void(PlanNode&)> visit) {
  VisitTrees(statement, [&](PlanNode& root) { VisitNodes(root, visit); });
}

bool IsDeeperThan(const PlanNode& node, size_t depth) {
  return depth == 0 || std::ranges::any_of(node.children, [&](const PlanNode& child) {
           return IsDeeperThan(child, depth - 1);
         });
}

Status CheckPlanDepth(BoundStatement& statement) {
  bool is_too_deep = statement.common_tables.size() > kMaxPlanDepth;
  VisitTrees(statement,
             [&](const PlanNode& root) { is_too_deep |= IsDeeperThan(root, kMaxPlanDepth); });
  if (!is_too_deep) return {};
  return MakeError(sql_state::kStatementTooComplex, "query plan is nested more than {} levels deep",
                   kMaxPlanDepth);
}

Project MakeRenaming(const BoundStatement& statement, std::span<const ColumnId> targets,
                     std::span<const ColumnId> sources) {
  Project project;
  for (size_t index = 0; index < targets.size(); ++index) {
    project.columns.push_back({targets[index], statement.MakeReference(sources[index])});
  }
  return project;
}

void InlineCommonTables(BoundStatement& statement) {
  if (statement.common_tables.empty()) return;
  std::vector<size_t> scan_counts(statement.common_tables.size());
  VisitAllNodes(statement, [&](const PlanNode& node) {
    if (const auto* scan = std::get_if<CommonTableScan>(&node.operation))
      ++scan_counts[scan->index];
  });
  const auto inline_scans = [&](const auto& self, PlanNode& node, size_t depth) -> void {
    const auto* scan = std::get_if<CommonTableScan>(&node.operation);
    if (scan != nullptr && scan_counts[scan->index] == 1 && depth < kMaxPlanDepth / 2) {
      CommonTable& table = statement.common_tables[scan->index];
      if (!table.is_recursive && !table.is_materialized && !HasSideEffects(table.plan)) {
        node = MakeNode(MakeRenaming(statement, scan->columns, table.columns),
                        std::exchange(table.plan, {}));
      }
    }
    for (PlanNode& child : node.children) self(self, child, depth + 1);
  };
  VisitTrees(statement, [&](PlanNode& root) { inline_scans(inline_scans, root, 0); });
}

// Counts the copies of each row on both sides, and repeats the row as often as the counts say.
PlanNode RewriteAsAggregate(const SetOperation& operation, PlanNode node,
                            BoundStatement& statement) {
  SetOperation all_rows = operation;
  all_rows.kind = SetOperationKind::kUnion;
  all_rows.keeps_duplicates = true;
  const auto add_marker = [&](std::vector<ColumnId>& columns) {
    return columns.emplace_back(statement.AddColumn("is_left", TypeId::kBool));
  };
  const ExpressionPtr is_left = MakeColumn(add_marker(all_rows.columns), TypeId::kBool);
  PlanNode left = MakeNode(Project{{{add_marker(all_rows.left_columns), MakeBoolConstant(true)}}},
                           std::move(node.children[0]));
  PlanNode right =
      MakeNode(Project{{{add_marker(all_rows.right_columns), MakeBoolConstant(false)}}},
               std::move(node.children[1]));

  Aggregate aggregate{.keys =
                          MakeRenaming(statement, operation.columns, operation.columns).columns};
  const BoundFunction count = ExpressionResolver().ResolveFunction("count", {})->function;
  const auto add_count = [&](std::string name, ExpressionPtr filter) {
    const ColumnId column = statement.AddColumn(std::move(name), TypeId::kInt8);
    aggregate.calls.push_back({.column = column, .function = count, .filter = std::move(filter)});
    return MakeColumn(column, TypeId::kInt8);
  };
  const ExpressionPtr left_count = add_count("left_count", is_left);
  const ExpressionPtr right_count = add_count("right_count", MakeNot(is_left));
  PlanNode counted = MakeNode(std::move(aggregate),
                              MakeNode(std::move(all_rows), std::move(left), std::move(right)));

  const bool is_intersection = operation.kind == SetOperationKind::kIntersect;
  if (!operation.keeps_duplicates) {
    const Comparison right_test = is_intersection ? Comparison::kGreater : Comparison::kEqual;
    return MakeFilter({MakeComparison(Comparison::kGreater, left_count, MakeBigint(0)),
                       MakeComparison(right_test, right_count, MakeBigint(0))},
                      std::move(counted));
  }
  ResolvedCall series = *ExpressionResolver().ResolveFunction(
      "generate_series",
      {MakeBigint(1), MakeBuiltinCall(is_intersection ? "least" : "-", {left_count, right_count})});
  return MakeNode(FunctionScan{.calls = {{std::move(series.function),
                                          std::move(series.arguments),
                                          {statement.AddColumn("copy", TypeId::kInt8)}}}},
                  std::move(counted));
}

// Rewrites (a AND b) OR (a AND c) as a AND (b OR c), so that `a` can be a key or a join condition.
ExpressionPtr FactorDisjunction(const ExpressionPtr& conjunct) {
  constexpr size_t kMaxConjunctCount = 32;  // Each one is compared with all others.
  if (conjunct->kind != ExpressionKind::kOr || conjunct->Has(Expression::kVolatile))
    return conjunct;
  std::vector<Conjuncts> branches;
  std::ranges::transform(conjunct->arguments, std::back_inserter(branches), SplitConjuncts);
  if (branches[0].size() > kMaxConjunctCount) return conjunct;
  Conjuncts factors;
  for (const ExpressionPtr& candidate : SplitConjuncts(conjunct->arguments[0])) {
    const auto is_same = [&](const ExpressionPtr& other) { return *other == *candidate; };
    const auto has_candidate = [&](const Conjuncts& branch) {
      return std::ranges::any_of(branch, is_same);
    };
    if (!std::ranges::all_of(branches, has_candidate)) continue;
    for (Conjuncts& branch : branches) std::erase_if(branch, is_same);
    factors.push_back(candidate);
  }
  if (factors.empty()) return conjunct;
  std::vector<ExpressionPtr> remainders;
  std::ranges::transform(branches, std::back_inserter(remainders), MakeAnd);
  factors.push_back(FoldConstants(MakeOr(std::move(remainders))));
  return MakeAnd(std::move(factors));
}

// A comparison of `operand` with `constant`, which may be written in either order.
struct ConstantComparison {
  ExpressionPtr operand;
  ExpressionPtr constant;

  bool CanShareArray(const ConstantComparison& other) const {
    return constant->type == other.constant->type && *operand == *other.operand;
  }
};

std::optional<ConstantComparison> MatchConstantComparison(const Expression& term,
                                                          Comparison comparison) {
  if (term.kind != ExpressionKind::kComparison || term.comparison != comparison ||
      term.Has(Expression::kVolatile)) {
    return std::nullopt;
  }
  for (const size_t side : {1, 0}) {
    const ExpressionPtr& constant = term.arguments[side];
    if (constant->kind == ExpressionKind::kConstant && !constant->type.is_array &&
        !constant->type.Is(TypeId::kRecord)) {
      return ConstantComparison{term.arguments[1 - side], constant};
    }
  }
  return std::nullopt;
}

// Rewrites `a = 1 OR a = 2 ...` as `a = ANY (...)`, and `a <> 1 AND a <> 2 ...` as `a <> ALL
// (...)`, which cost one binary search per row. Merging only adjacent terms keeps the evaluation
// order.
ExpressionPtr MergeComparisonChains(const ExpressionPtr& original) {
  // A shorter chain stays as written, so that it can match the predicate of a partial index.
  constexpr size_t kMinChainLength = 32;
  if (original->node_count < kMinChainLength) return original;
  std::vector<ExpressionPtr> terms = original->arguments;
  std::ranges::transform(terms, terms.begin(), MergeComparisonChains);
  const bool is_or = original->kind == ExpressionKind::kOr;
  if (!is_or && original->kind != ExpressionKind::kAnd) {
    return ReplaceArguments(original, std::move(terms));
  }
  const Comparison comparison = is_or ? Comparison::kEqual : Comparison::kNotEqual;
  std::vector<ExpressionPtr> merged;
  for (auto begin = terms.begin(), end = begin; begin != terms.end(); begin = end) {
    const auto first = MatchConstantComparison(**end++, comparison);
    if (!first) {
      merged.push_back(*begin);
      continue;
    }
    Row values = {first->constant->value};
    for (; end != terms.end(); ++end) {
      const auto next = MatchConstantComparison(**end, comparison);
      if (!next || !next->CanShareArray(*first)) break;
      values.push_back(next->constant->value);
    }
    if (values.size() < kMinChainLength) {
      merged.insert(merged.end(), begin, end);
      continue;
    }
    const ExpressionPtr array =
        MakeConstant(Value::FromArray(std::move(values)),
                     Type::ArrayOf(first->constant->type.WithoutModifier()));
    merged.push_back(MakeExpression({.kind = is_or ? ExpressionKind::kAny : ExpressionKind::kAll,
                                     .comparison = comparison,
                                     .type = TypeId::kBool,
                                     .arguments = {first->operand, array}}));
  }
  return is_or ? MakeOr(std::move(merged)) : MakeAnd(std::move(merged));
}

void SimplifyCondition(ExpressionPtr& condition) {
  Conjuncts conjuncts = SplitConjuncts(condition);
  std::ranges::transform(conjuncts, conjuncts.begin(), FactorDisjunction);
  condition = MergeComparisonChains(MakeAnd(std::move(conjuncts)));
}

void SimplifyNode(PlanNode& node, BoundStatement& statement) {
  VisitExpressions(node, [](ExpressionPtr& expression) { expression = FoldConstants(expression); });
  if (std::holds_alternative<Filter>(node.operation) ||
      std::holds_alternative<Join>(node.operation)) {
    VisitExpressions(node, SimplifyCondition);
  }
  if (auto* join = std::get_if<Join>(&node.operation); join && join->kind == JoinKind::kRight) {
    join->kind = JoinKind::kLeft;
    std::swap(node.children[0], node.children[1]);
  }
  const auto* operation = std::get_if<SetOperation>(&node.operation);
  if (operation != nullptr && operation->kind != SetOperationKind::kUnion) {
    node = RewriteAsAggregate(SetOperation(*operation), std::move(node), statement);
  }
}

// Turns the stable session functions of conditions and new values, such as current_setting(), into
// subqueries, so that their results reach data nodes as parameters.
void ExtractSessionValues(BoundStatement& statement) {
  std::vector<Subquery> subqueries;
  const auto extract = [&](const ExpressionPtr& part) -> ExpressionPtr {
    // A conditional expression can protect a call from an argument for which it fails.
    if (!part->Has(Expression::kCoordinatorOnly) ||
        (part->kind == ExpressionKind::kCase && part->Has(Expression::kUsesColumns))) {
      return part;
    }
    if (part->Has(Expression::kVolatile | Expression::kUsesColumns | Expression::kUsesLetValue)) {
      return nullptr;
    }
    subqueries.push_back({.result = statement.AddColumn("session_value", part->type),
                          .plan = MakeNode(Values{.rows = {{}}}),
                          .value = part});
    if (part->Has(Expression::kAsync)) {  // The value of a subquery cannot wait.
      const ColumnId column = statement.AddColumn("call", part->type);
      subqueries.back().plan = MakeNode(Values{{column}, {{part}}});
      subqueries.back().value = statement.MakeReference(column);
    }
    return MakeColumn(subqueries.back().result, part->type);
  };
  VisitAllNodes(statement, [&](PlanNode& node) {
    if (!std::holds_alternative<Filter>(node.operation) &&
        !std::holds_alternative<Join>(node.operation) &&
        !std::holds_alternative<Update>(node.operation))
      return;
    VisitExpressions(node,
                     [&](ExpressionPtr& entry) { entry = RewriteExpression(entry, extract); });
  });
  std::ranges::move(subqueries, std::back_inserter(statement.subqueries));
}

// Computes each volatile FILTER clause as a column, because it also guards the call's arguments.
void ProjectVolatileFilters(PlanNode& node, BoundStatement& statement) {
  Project project;
  const auto project_filters = [&](auto& calls) {
    for (auto& call : calls) {
      if (!call.filter || !call.filter->Has(Expression::kVolatile)) continue;
      project.columns.push_back({statement.AddColumn("filter", TypeId::kBool), call.filter});
      call.filter = statement.MakeReference(project.columns.back().column);
    }
  };
  if (auto* aggregate = std::get_if<Aggregate>(&node.operation)) project_filters(aggregate->calls);
  if (auto* window = std::get_if<Window>(&node.operation)) project_filters(window->calls);
  if (!project.columns.empty())
    node.children[0] = MakeNode(std::move(project), std::move(node.children[0]));
}

// Removes the projected columns that copy a column of the child, and uses that column instead.
class RenamingRemover {
 public:
  void Run(BoundStatement& statement) {
    VisitAllNodes(statement, [&](PlanNode& node) { CollectRenamings(node); });
    if (sources_.empty()) return;
    VisitAllNodes(statement, [&](PlanNode& node) { RenameInNode(node); });
    for (CommonTable& table : statement.common_tables) RenameAll(table.columns);
    for (Subquery& subquery : statement.subqueries) {
      if (subquery.value) RenameInExpression(subquery.value);
    }
    RenameAll(statement.output_columns);
  }

 private:
  void CollectRenamings(PlanNode& node) {
    auto* project = std::get_if<Project>(&node.operation);
    if (project == nullptr) return;
    // A copy of an outer column must stay: an outer join above can turn it into NULL.
    const ColumnSet child_columns = GetDefinedColumns(node.children[0]);
    std::erase_if(project->columns, [&](const ComputedColumn& column) {
      const Expression& source = *column.expression;
      if (source.kind != ExpressionKind::kColumn || !child_columns.contains(Rename(source.index))) {
        return false;
      }
      if (Rename(source.index) != column.column) sources_[column.column] = Rename(source.index);
      return true;
    });
    if (project->columns.empty()) node = PlanNode(std::move(node.children[0]));
  }

  ColumnId Rename(ColumnId column) const {
    const auto entry = sources_.find(column);
    return entry == sources_.end() ? column : entry->second;
  }

  void RenameAll(std::vector<ColumnId>& columns) const {
    for (ColumnId& column : columns) column = Rename(column);
  }

  void RenameInExpression(ExpressionPtr& expression) const {
    expression = ReplaceColumns(expression, [&](const Expression& column) {
      return sources_.contains(column.index) ? MakeColumn(Rename(column.index), column.type)
                                             : nullptr;
    });
  }

  void RenameInNode(PlanNode& node) const {
    VisitExpressions(node, [&](ExpressionPtr& expression) { RenameInExpression(expression); });
    if (auto* aggregate = std::get_if<Aggregate>(&node.operation)) {
      for (ComputedColumn& key : aggregate->keys) key.column = Rename(key.column);
    } else if (auto* operation = std::get_if<SetOperation>(&node.operation)) {
      RenameAll(operation->left_columns);
      RenameAll(operation->right_columns);
    }
  }

  HashMap<ColumnId, ColumnId> sources_;
};

}  // namespace

Status NormalizeStatement(BoundStatement& statement) {
  RETURN_IF_ERROR(CheckPlanDepth(statement));
  InlineCommonTables(statement);
  const bool has_dissimilar_records = HasDissimilarRecords(statement);
  VisitAllNodes(statement, [&](PlanNode& node) { SimplifyNode(node, statement); });
  if (has_dissimilar_records) AddRecordChecks(statement);
  RETURN_IF_ERROR(CheckPlanDepth(statement));
  if (!HasDependentCalls(statement)) ExtractSessionValues(statement);
  DelayEvaluation(statement);
  RenamingRemover().Run(statement);
  IsolateVolatileSubqueries(statement);
  VisitAllNodes(statement, [&](PlanNode& node) { ProjectVolatileFilters(node, statement); });
  return {};
}

}  // namespace snapshard::sql
