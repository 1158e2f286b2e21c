#include "sql/planner/late_evaluation.h"

#include "sql/expression/evaluator.h"
#include "sql/functions/general_functions.h"
#include "sql/functions/registry.h"
#include "sql/planner/analysis.h"
#include "sql/planner/predicate_pushdown.h"

namespace snapshard::sql {
namespace {

// An expression is copied only if it is this small, and only into one that can still grow by that.
constexpr uint32_t kMaxCopiedNodeCount = 100;
constexpr uint32_t kMaxTargetNodeCount = 10'000;

using ComputedColumns = std::vector<ComputedColumn>;

bool CanGrow(const Expression& expression) {
  return expression.node_count <= kMaxTargetNodeCount &&
         expression.depth + kMaxCopiedNodeCount < Expression::kMaxDepth;
}

void InlineColumns(const ComputedColumns& columns, ExpressionPtr& expression) {
  if (!expression || !CanGrow(*expression)) return;
  expression = ReplaceColumns(expression, [&](const Expression& reference) {
    const auto source = std::ranges::find(columns, reference.index, &ComputedColumn::column);
    return source == columns.end() ? nullptr : source->expression;
  });
}

// Whether each call of `expression` that reads a column is skipped if all of `columns` are NULL.
bool IsStrictThroughout(const ExpressionPtr& expression, const ColumnSet& columns) {
  return RejectsNulls(*MakeIsNotNull(expression), columns) &&
         std::ranges::all_of(expression->arguments, [&](const ExpressionPtr& argument) {
           return !argument->Has(Expression::kUsesColumns) || IsStrictThroughout(argument, columns);
         });
}

bool CanBeLarge(Type type) {
  using enum TypeCategory;
  return !type.Is(TypeId::kUuid) && !type.Is(TypeId::kInternal) &&
         std::ranges::count(std::array{kBoolean, kDateTime, kEnum, kNumeric, kTimespan},
                            type.GetCategory()) == 0;
}

// Whether `expression` reads a value that is likely to be much larger than its result.
bool ReadsLargeValue(const Expression& expression) {
  using enum TypeCategory;
  if (expression.kind == ExpressionKind::kColumn) return CanBeLarge(expression.type);
  return std::ranges::any_of(expression.arguments, [&](const ExpressionPtr& argument) {
    const bool is_parsed_column = expression.kind == ExpressionKind::kCast &&
                                  expression.type.GetCategory() != kString && GetColumn(argument) &&
                                  argument->type.GetCategory() == kString;
    return !is_parsed_column && ReadsLargeValue(*argument);
  });
}

ExpressionPtr MakeInternalCall(std::string_view name, const ExpressionPtr& argument, Type type) {
  return MakeCall({FindOverloads(name)[0], {argument->type}, type}, {argument});
}

// Whether `node` itself can fail, apart from its arguments.
bool CanRaiseError(const Expression& node) {
  return node.function.definition != nullptr ||
         (node.kind == ExpressionKind::kCast && node.type.modifier != Type::kNoModifier);
}

// A long pattern, a character class or a bound can be too expensive to compile during planning.
bool IsCheapToCompile(std::string_view pattern) {
  constexpr size_t kMaxCompiledPatternSize = 100;
  return pattern.size() <= kMaxCompiledPatternSize &&
         pattern.find_first_of("\\{") == std::string_view::npos &&
         pattern.find("[:") == std::string_view::npos;
}

// Whether `conjunct` has a match whose pattern HasInvalidPattern() cannot check.
bool HasUncheckedPattern(const Expression& conjunct) {
  bool is_found = false;
  VisitExpression(conjunct, [&](const Expression& part) {
    if (part.kind != ExpressionKind::kCall) return;
    const std::string_view name = part.function.definition->name;
    if (name.find('~') == std::string_view::npos) return;
    const Expression& pattern = *part.arguments.back();
    if (pattern.type.GetCategory() != TypeCategory::kString) return;
    is_found |= pattern.kind != ExpressionKind::kConstant ||
                (name.find("~~") == std::string_view::npos && !pattern.value.IsNull() &&
                 !IsCheapToCompile(pattern.value.AsString()));
  });
  return is_found;
}

class EvaluationDelayer {
 public:
  explicit EvaluationDelayer(BoundStatement& statement) : analysis_(statement) {}

  // Returns the columns that IN and ANY subqueries compare.
  ColumnSet ListComparedColumns() {
    ColumnSet columns;
    for (const Subquery& subquery : analysis_.GetStatement().subqueries) {
      if (subquery.kind == SubqueryKind::kAny) analysis_.AddReferences(subquery.value, columns);
    }
    return columns;
  }

  // Below a join, splits each column that reduces a large value to a small one: its result or error
  // is computed there, and PullUpColumns() can delay the call that raises the error. That would
  // hide the expression from an index, so it skips `condition_columns`, which the nodes above test.
  void CatchEarlyErrors(PlanNode& node, bool is_joined, ColumnSet& condition_columns) {
    const auto add_references = [&](const ExpressionPtr& entry) {
      analysis_.AddReferences(entry, condition_columns);
    };
    auto* project = std::get_if<Project>(&node.operation);
    const bool is_join = std::holds_alternative<Join>(node.operation);
    const bool has_condition = is_join || std::holds_alternative<Filter>(node.operation);
    if (has_condition) VisitExpressions(node, add_references);
    if (const auto* aggregate = std::get_if<Aggregate>(&node.operation)) {
      for (const ComputedColumn& key : aggregate->keys) {
        if (condition_columns.contains(key.column)) add_references(key.expression);
      }
    } else if (const auto* operation = std::get_if<SetOperation>(&node.operation)) {
      for (size_t index = 0; index < operation->columns.size(); ++index) {
        if (condition_columns.contains(operation->columns[index]))
          condition_columns.insert(
              {operation->left_columns[index], operation->right_columns[index]});
      }
    }
    ComputedColumns results;
    for (ComputedColumn& column :
         project != nullptr ? std::span(project->columns) : std::span<ComputedColumn>()) {
      const ExpressionPtr value = column.expression;
      if (condition_columns.contains(column.column)) {
        add_references(value);
      } else if (is_joined && !CanBeLarge(value->type) && CanCopy(*value) && CanFail(*value) &&
                 ReadsLargeValue(*value)) {
        results.push_back({analysis_.GetStatement().AddColumn("result", TypeId::kInternal),
                           MakeInternalCall(kCatchErrorFunctionName, value, TypeId::kInternal)});
        column.expression = MakeInternalCall(
            kRethrowErrorFunctionName, analysis_.MakeReference(results.back().column), value->type);
      }
    }
    for (size_t index = node.children.size(); index-- > 0;)
      CatchEarlyErrors(node.children[index],
                       is_join || (is_joined && (has_condition || project != nullptr)),
                       condition_columns);
    if (project != nullptr) AddProjection(node.children[0], std::move(results));
  }

  // If `can_defer`, removes computed columns from the tree and returns them. They do not reference
  // each other, and the caller must define them.
  ComputedColumns PullUpColumns(PlanNode& node, bool can_defer) {
    ComputedColumns deferred;
    for (size_t index = node.children.size(); index-- > 0;) PullUpFromChild(node, index, deferred);
    if (!can_defer) {
      AddProjection(node, std::exchange(deferred, {}));
    } else if (auto* project = std::get_if<Project>(&node.operation)) {
      const size_t deferred_count =
          std::erase_if(project->columns, [&](const ComputedColumn& column) {
            const Expression& value = *column.expression;
            if (!CanFail(value) || !CanCopy(value) || ReadsLargeValue(value) ||
                CanBeLarge(value.type))
              return false;
            deferred.push_back(column);
            return true;
          });
      if (deferred_count > 0)
        VisitNodes(node, [](PlanNode& part) { part.guards_outer_conditions = true; });
    }
    return deferred;
  }

  // A key is computed before any condition is tested, so it becomes NULL if a condition on the
  // outer row fails.
  void GuardOuterKeys(PlanNode& node) {
    if (!std::holds_alternative<Filter>(node.operation) &&
        !std::holds_alternative<Join>(node.operation))
      return;
    VisitExpressions(node, [&](ExpressionPtr& condition) {
      if (condition->kind == ExpressionKind::kAnd && CanGrow(*condition) && CanFail(*condition))
        condition = GuardOuterOperands(condition, GetDefinedColumns(node));
    });
  }

  // If `is_separate_query`, PostgreSQL does not merge `node` into its outer query, and tests its
  // conditions on the outer row first, as written. A match with an unchecked pattern counts as
  // infallible and overtakes them, so a copy of them that cannot fail must precede it.
  void GuardUncheckedPatterns(PlanNode& node, bool is_separate_query) {
    auto* filter = std::get_if<Filter>(&node.operation);
    if (filter != nullptr && is_separate_query && CanGrow(*filter->condition) &&
        HasUncheckedPattern(*filter->condition))
      filter->condition = AddPatternGuards(filter->condition, GetDefinedColumns(node));
    is_separate_query = std::holds_alternative<Limit>(node.operation) ||
                        std::holds_alternative<Aggregate>(node.operation) ||
                        (is_separate_query && !std::holds_alternative<Join>(node.operation));
    for (PlanNode& child : node.children) GuardUncheckedPatterns(child, is_separate_query);
  }

 private:
  static bool CanFail(const Expression& expression) {
    return expression.Has(Expression::kUsesColumns) &&
           (CanRaiseError(expression) ||
            std::ranges::any_of(expression.arguments,
                                [](const ExpressionPtr& argument) { return CanFail(*argument); }));
  }

  bool CanCopy(const Expression& expression) const {
    if (expression.node_count > kMaxCopiedNodeCount || !CanRunOnDataNode(expression)) return false;
    bool has_subquery = false;
    VisitExpression(expression, [&](const Expression& part) {
      has_subquery |=
          part.kind == ExpressionKind::kColumn && analysis_.FindSubquery(part.index) != nullptr;
    });
    return !has_subquery;
  }

  static void AddProjection(PlanNode& node, ComputedColumns columns) {
    if (!columns.empty()) node = MakeNode(Project{std::move(columns)}, std::move(node));
  }

  // Adds the columns that can move above `node` to `deferred`, which has those of later children.
  void PullUpFromChild(PlanNode& node, size_t child_index, ComputedColumns& deferred) {
    PlanNode& child = node.children[child_index];
    auto* aggregate = std::get_if<Aggregate>(&node.operation);
    const auto* join = std::get_if<Join>(&node.operation);
    const bool passes_columns = join != nullptr || std::holds_alternative<Filter>(node.operation) ||
                                std::holds_alternative<Project>(node.operation);
    ComputedColumns columns = PullUpColumns(child, passes_columns || aggregate != nullptr);
    if (columns.empty()) return;
    const auto inline_columns = [&](ExpressionPtr& entry) { InlineColumns(columns, entry); };
    if (aggregate != nullptr) {
      VisitFields<ExpressionPtr>(aggregate->calls, inline_columns);
      return AddProjection(child, std::move(columns));
    }
    ComputedColumns kept_columns;
    const auto keep_columns = [&](const auto& is_kept) {
      std::ranges::copy_if(columns, std::back_inserter(kept_columns), is_kept);
      std::erase_if(columns, is_kept);
    };
    if (join != nullptr &&
        (join->kind == JoinKind::kFull || (join->kind != JoinKind::kInner && child_index == 1))) {
      // Above the join, the column must be NULL in the rows without a match.
      const ColumnSet nullable_columns = GetDefinedColumns(child);
      keep_columns([&](const ComputedColumn& column) {
        return !IsStrictThroughout(column.expression, nullable_columns);
      });
    }
    VisitExpressions(node, inline_columns);
    ColumnSet needed_columns;
    if (child_index + 1 < node.children.size())
      needed_columns = analysis_.GetOuterColumns(node.children[1]);
    const auto add_references = [&](const ExpressionPtr& entry) {
      analysis_.AddReferences(entry, needed_columns);
    };
    VisitExpressions(node, add_references);
    for (const ComputedColumn& column : deferred) add_references(column.expression);
    keep_columns(
        [&](const ComputedColumn& column) { return needed_columns.contains(column.column); });
    AddProjection(child, std::move(kept_columns));
    std::ranges::move(columns, std::back_inserter(deferred));
  }

  bool ReadsOnlyOuterRow(const ExpressionPtr& expression, const ColumnSet& own_columns) {
    const ColumnSet references = analysis_.GetReferences(expression);
    return !references.empty() && !Intersects(references, own_columns);
  }

  ExpressionPtr AddPatternGuards(const ExpressionPtr& condition, const ColumnSet& own_columns) {
    Conjuncts guards;  // Each holds if its original is TRUE or fails.
    Conjuncts conjuncts;
    for (const ExpressionPtr& conjunct : SplitConjuncts(condition)) {
      if (CanCopy(*conjunct) && ReadsOnlyOuterRow(conjunct, own_columns)) {
        if (MayNeedGuard(*conjunct, analysis_)) {
          guards.push_back(MakeBooleanTest(conjunct, true));
        } else if (!guards.empty() && HasUncheckedPattern(*conjunct)) {
          // The new conjunct holds if the guards are TRUE or fail.
          const ExpressionPtr true_or_null =
              MakeConditional(MakeAnd(std::exchange(guards, {})), MakeBoolConstant(true),
                              MakeConstant({}, TypeId::kBool));
          conjuncts.push_back(MakeIsNotNull(
              MakeInternalCall(kCatchErrorFunctionName, true_or_null, TypeId::kInternal)));
        }
      }
      conjuncts.push_back(conjunct);
    }
    return MakeAnd(std::move(conjuncts));
  }

  ExpressionPtr GuardOuterOperands(const ExpressionPtr& condition, const ColumnSet& own_columns) {
    const auto reads_only_outer_row = [&](const ExpressionPtr& expression) {
      return ReadsOnlyOuterRow(expression, own_columns);
    };
    Conjuncts guards;
    Conjuncts conjuncts;
    for (const ExpressionPtr& conjunct : SplitConjuncts(condition))
      (CanCopy(*conjunct) && reads_only_outer_row(conjunct) ? guards : conjuncts)
          .push_back(conjunct);
    if (guards.empty()) return condition;
    const ExpressionPtr guard = MakeAnd(guards);
    if (!CanCopy(*guard)) return condition;
    for (const ExpressionPtr& conjunct : conjuncts) {
      guards.push_back(RewriteExpression(conjunct, [&](const ExpressionPtr& part) -> ExpressionPtr {
        if (!CanFail(*part)) return part;
        if (part->Has(Expression::kUsesLetValue) || !reads_only_outer_row(part)) return nullptr;
        return MakeConditional(guard, part, MakeConstant({}, part->type));
      }));
    }
    return MakeAnd(std::move(guards));
  }

  StatementAnalysis analysis_;
};

// Whether `call` is a LIKE or a regular expression match whose pattern is known to be invalid.
bool HasInvalidPattern(const Expression& call) {
  const std::string_view name = call.function.definition->name;
  const Expression& pattern = *call.arguments.back();
  if (name.find('~') == std::string_view::npos || pattern.kind != ExpressionKind::kConstant ||
      pattern.value.IsNull() || pattern.type.GetCategory() != TypeCategory::kString)
    return false;
  std::string_view text = pattern.value.AsString();
  if (name.find("~~") != std::string_view::npos) {
    while (text.ends_with(R"(\\)")) text.remove_suffix(2);
    return text.ends_with('\\');
  }
  if (!IsCheapToCompile(text)) return false;
  Expression match = call;
  match.arguments[0] = MakeConstant(Value::FromString(""), call.arguments[0]->type);
  return !Evaluate(*MakeExpression(std::move(match)), {}, {}).IsOk();
}

// Whether `expression` calls a common function that fails for no value of its first argument.
bool AcceptsAnyFirstArgument(const Expression& expression) {
  static constexpr std::string_view kNames[] = {"~~",  "!~~", "~~*", "!~~*", "~",     "!~",   "~*",
                                                "!~*", "->",  "->>", "?",    "lower", "upper"};
  const auto& arguments = expression.arguments;
  return expression.kind == ExpressionKind::kCall &&
         std::ranges::count(kNames, expression.function.definition->name) > 0 &&
         !arguments[0]->type.Is(TypeId::kJson) && !HasInvalidPattern(expression) &&
         (arguments.size() == 1 ||
          !arguments[1]->Has(Expression::kUsesColumns | Expression::kUsesLetValue));
}

}  // namespace

bool MayNeedGuard(const Expression& expression, const StatementAnalysis& analysis) {
  if (expression.kind == ExpressionKind::kIsNotNull &&
      expression.arguments[0]->kind == ExpressionKind::kCall &&
      expression.arguments[0]->function.definition->name == kCatchErrorFunctionName)
    return false;
  bool is_found = !CanRunOnDataNode(expression);
  VisitExpression(expression, [&](const Expression& part) {
    if (part.kind == ExpressionKind::kColumn) {
      is_found |= analysis.FindSubquery(part.index) != nullptr;
    } else if (part.Has(Expression::kUsesColumns | Expression::kUsesLetValue)) {
      is_found |= CanRaiseError(part) && !AcceptsAnyFirstArgument(part);
    }
  });
  return is_found;
}

void DelayFallibleConjuncts(Conjuncts& conjuncts, const StatementAnalysis& analysis) {
  if (conjuncts.size() < 2) return;
  Conjuncts fallible_conjuncts;
  for (ExpressionPtr& conjunct : std::exchange(conjuncts, {})) {
    Conjuncts& target = MayNeedGuard(*conjunct, analysis) ? fallible_conjuncts : conjuncts;
    target.push_back(std::move(conjunct));
  }
  std::ranges::move(fallible_conjuncts, std::back_inserter(conjuncts));
}

void DelayEvaluation(BoundStatement& statement) {
  EvaluationDelayer delayer(statement);
  // A subquery's value can become a join condition.
  ColumnSet condition_columns = delayer.ListComparedColumns();
  VisitTrees(statement, [&](PlanNode& root) {
    delayer.CatchEarlyErrors(root, /*is_joined=*/false, condition_columns);
    delayer.PullUpColumns(root, /*can_defer=*/false);
    VisitNodes(root, [&](PlanNode& node) { delayer.GuardOuterKeys(node); });
  });
  for (CommonTable& table : statement.common_tables)
    delayer.GuardUncheckedPatterns(table.plan, /*is_separate_query=*/true);
  for (Subquery& subquery : statement.subqueries)
    delayer.GuardUncheckedPatterns(subquery.plan, subquery.kind != SubqueryKind::kExists);
  delayer.GuardUncheckedPatterns(statement.root, /*is_separate_query=*/false);
}

}  // namespace snapshard::sql
