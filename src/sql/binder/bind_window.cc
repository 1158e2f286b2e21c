#include <algorithm>

#include "sql/binder/statement_binder.h"
#include "sql/expression/evaluator.h"
#include "sql/functions/range_bounds.h"

namespace snapshard::sql {
namespace {

constexpr Clause kWindowClause{"window definitions", Clause::kSubqueries | Clause::kAggregates};

Status CheckWindowCallSyntax(const ast::FunctionCall& node, const FunctionDefinition& function) {
  const char* feature = node.is_distinct                                ? "DISTINCT"
                        : node.is_within_group                          ? "WITHIN GROUP"
                        : !node.order_by.empty()                        ? "aggregate ORDER BY"
                        : node.filter != nullptr && function.IsWindow() ? "FILTER"
                                                                        : nullptr;
  if (feature == nullptr) return {};
  return MakeError(sql_state::kFeatureNotSupported, "{} is not implemented for window functions",
                   feature);
}

// Returns the index of the window `name` among the first `visible_count` definitions.
Result<size_t> FindWindow(const Scope& scope, const std::string& name, size_t visible_count) {
  for (size_t index = 0; index < visible_count; ++index) {
    if ((*scope.window_definitions)[index].name == name) return index;
  }
  return MakeError(sql_state::kUndefinedObject, "window \"{}\" does not exist", name);
}

Status CheckWindowCopy(const ast::WindowDefinition& copy, const ast::WindowDefinition& base,
                       bool has_base_order) {
  if (base.has_frame) {
    return MakeError(sql_state::kWindowingError,
                     "cannot copy window \"{}\" because it has a frame clause", base.name);
  }
  if (copy.partition_by.empty() && (copy.order_by.empty() || !has_base_order)) return {};
  return MakeError(sql_state::kWindowingError, "cannot override {} clause of window \"{}\"",
                   copy.partition_by.empty() ? "ORDER BY" : "PARTITION BY", base.name);
}

// The type of a RANGE offset for a sort key of `key_type`, if there is one.
std::optional<Type> GetRangeOffsetType(Type key_type) {
  using enum TypeId;
  if (key_type.Is(kInt2) || key_type.Is(kInt4) || key_type.Is(kInt8)) return kInt8;
  if (key_type.Is(kFloat4) || key_type.Is(kFloat8)) return kFloat8;
  if (key_type.Is(kNumeric)) return kNumeric;
  if (key_type.Is(kDate) || key_type.Is(kTimestamp) || key_type.Is(kTimestampTz) ||
      key_type.Is(kTime) || key_type.Is(kInterval)) {
    return kInterval;
  }
  return std::nullopt;
}

// The plan holds only the sum of the key and the offset, so a constant offset is checked here.
Status CheckRangeOffset(const ExpressionPtr& offset) {
  const ExpressionPtr folded = FoldConstants(offset);
  if (folded->kind != ExpressionKind::kConstant || !folded->value.IsNull()) return {};
  return MakeError(sql_state::kNullValueNotAllowed, "frame offset must not be null");
}

bool AreFramesEqual(const WindowFrame& left, const WindowFrame& right) {
  return left.mode == right.mode && left.exclusion == right.exclusion &&
         left.start.kind == right.start.kind && left.end.kind == right.end.kind &&
         AreEqual(left.start.offset, right.start.offset) &&
         AreEqual(left.end.offset, right.end.offset);
}

bool AreCallsEqual(const TargetList& targets, const PendingWindowCall& left,
                   const PendingWindowCall& right) {
  return left.call.function == right.call.function &&
         AreEqual(left.call.arguments, right.call.arguments) &&
         AreEqual(left.call.filter, right.call.filter) &&
         AreFramesEqual(left.call.frame, right.call.frame) &&
         AreEqual(targets.GetExpressions(left.partition),
                  targets.GetExpressions(right.partition)) &&
         AreEqual(targets.GetSortKeys(left.order), targets.GetSortKeys(right.order));
}

// Replaces each offset of a RANGE frame by its sum with the sort key.
Status AddKeyToRangeOffsets(ExpressionResolver& resolver, std::span<SortKey> order,
                            WindowFrame& frame) {
  for (auto* bound : {&frame.start, &frame.end}) {
    if (frame.mode != FrameMode::kRange || bound->offset == nullptr) continue;
    ExpressionPtr& key = order[0].expression;
    // A date plus an interval is a timestamp, which does not compare with a date as it is.
    if (key->type.Is(TypeId::kDate)) {
      ASSIGN_OR_RETURN(key, resolver.Coerce(key, TypeId::kTimestamp, CoercionContext::kImplicit));
    }
    const bool is_descending = order[0].order.is_descending;
    const bool is_preceding = bound->kind == FrameBoundKind::kPreceding;
    const bool is_start = bound == &frame.start;
    ASSIGN_OR_RETURN(bound->offset,
                     resolver.ResolveScalarCall(
                         kRangeBoundFunctionName,
                         {key, bound->offset, MakeBoolConstant(is_preceding != is_descending),
                          MakeBoolConstant(is_start != is_descending)}));
  }
  return {};
}

}  // namespace

using ExpressionResult = Result<ExpressionPtr>;

ExpressionResult StatementBinder::BindWindowCall(Scope& scope, const ast::FunctionCall& node,
                                                 ResolvedCall call) {
  if (!scope.clause.Allows(Clause::kWindowFunctions)) {
    return MakeError(sql_state::kWindowingError, "window functions are not allowed in {}",
                     scope.clause.name);
  }
  RETURN_IF_ERROR(CheckWindowCallSyntax(node, *call.function.definition));
  for (const ExpressionPtr& argument : call.arguments) {
    if (ContainsKind(argument, ColumnKind::kWindow, scope.level)) {
      return MakeError(sql_state::kWindowingError, "window function calls cannot be nested");
    }
    RETURN_IF_ERROR(RejectSetCalls(scope, argument, "window function calls"));
  }
  PendingWindowCall pending{
      .call = {.function = std::move(call.function), .arguments = std::move(call.arguments)}};
  ASSIGN_OR_RETURN(pending.call.filter, BindCondition(scope, {"FILTER"}, node.filter));

  pending.can_share = CanShareCall(scope, pending.call.arguments);
  pending.definition = node.window.get();
  pending.visible_count =
      scope.window_definitions == nullptr ? 0 : scope.window_definitions->size();
  if (!node.window->name.empty()) {
    ASSIGN_OR_RETURN(pending.visible_count,
                     FindWindow(scope, node.window->name, pending.visible_count));
    pending.definition = &(*scope.window_definitions)[pending.visible_count];
  }
  ExpressionPtr result =
      AddColumn(scope, node.name.name, pending.call.function.result_type, ColumnKind::kWindow);
  pending.call.column = result->index;
  scope.window_calls.push_back(std::move(pending));
  return result;
}

Status StatementBinder::BindWindows(Scope& scope, TargetList& targets) {
  const ScopedValue clause(scope.clause, kWindowClause);
  std::multimap<size_t, PendingWindowCall*> calls;  // The named windows come first.
  for (PendingWindowCall& pending : scope.window_calls)
    calls.emplace(pending.visible_count, &pending);
  for (const auto& [visible_count, pending] : calls) {
    const ast::WindowDefinition& definition = *pending->definition;
    RETURN_IF_ERROR(AddPosition(BindWindow(scope, definition, visible_count, targets, *pending),
                                definition.position));
    RETURN_IF_ERROR(AddPosition(BindFrame(scope, targets, *pending), definition.position));
  }
  std::map<ColumnId, ExpressionPtr> shared_results;
  for (PendingWindowCall& pending : scope.window_calls) {
    const auto first = std::ranges::find_if(
        scope.window_calls,
        [&](const PendingWindowCall& other) { return AreCallsEqual(targets, other, pending); });
    if (&*first == &pending || !pending.can_share) continue;
    pending.shared_result = statement_.MakeReference(first->call.column);
    shared_results[pending.call.column] = pending.shared_result;
  }
  if (shared_results.empty()) return {};
  for (NamedExpression& target : targets.entries) {
    target.expression = RewriteExpression(target.expression, [&](const ExpressionPtr& node) {
      const bool is_repeated =
          node->kind == ExpressionKind::kColumn && shared_results.contains(node->index);
      return is_repeated ? shared_results[node->index] : nullptr;
    });
  }
  return {};
}

Result<size_t> StatementBinder::BindWindowKey(Scope& scope, const ast::Expression& key,
                                              bool is_for_ordering, TargetList& targets) {
  ASSIGN_OR_RETURN(ExpressionPtr expression, BindExpression(scope, key));
  if (!expression->Has(Expression::kUsesColumns))
    return FindOrAddTarget(scope, {"", std::move(expression), key.position}, is_for_ordering,
                           targets);
  // The planner guards a subquery by its branch only if it has a single use.
  ASSIGN_OR_RETURN(targets.entries.emplace_back().expression,
                   PrepareKey(std::move(expression), is_for_ordering, key.position));
  return targets.entries.size() - 1;
}

Status StatementBinder::BindWindow(Scope& scope, const ast::WindowDefinition& definition,
                                   size_t visible_count, TargetList& targets,
                                   PendingWindowCall& output) {
  const ScopedValue depth(depth_, depth_ + 1);
  RETURN_IF_ERROR(CheckDepth());
  if (!definition.base_name.empty()) {
    ASSIGN_OR_RETURN(const size_t index, FindWindow(scope, definition.base_name, visible_count));
    const ast::WindowDefinition& base = (*scope.window_definitions)[index];
    RETURN_IF_ERROR(BindWindow(scope, base, index, targets, output));
    RETURN_IF_ERROR(CheckWindowCopy(definition, base, !output.order.empty()));
  }
  for (const ast::SortItem& item : definition.order_by) {
    ASSIGN_OR_RETURN(const size_t index, BindWindowKey(scope, *item.expression, true, targets));
    output.order.push_back({index, {item.is_descending, item.is_nulls_first}});
  }
  for (const ast::ExpressionPointer& node : definition.partition_by) {
    ASSIGN_OR_RETURN(output.partition.emplace_back(), BindWindowKey(scope, *node, false, targets));
  }
  return {};
}

Status StatementBinder::BindFrame(Scope& scope, const TargetList& targets,
                                  PendingWindowCall& output) {
  const ast::WindowDefinition& definition = *output.definition;
  WindowFrame& frame = output.call.frame;
  frame.mode = static_cast<FrameMode>(definition.unit);
  frame.exclusion = static_cast<FrameExclusion>(definition.exclusion);
  if (frame.mode == FrameMode::kGroups && output.order.empty()) {
    return MakeError(sql_state::kWindowingError, "GROUPS mode requires an ORDER BY clause");
  }
  for (const auto& [node, bound] :
       {std::pair(&definition.start, &frame.start), std::pair(&definition.end, &frame.end)}) {
    bound->kind = static_cast<FrameBoundKind>(node->kind);
    if (node->offset == nullptr) continue;
    if (frame.mode != FrameMode::kRange) {
      ASSIGN_OR_RETURN(bound->offset, BindRowCount(scope, "ROWS", *node->offset));
      continue;
    }
    if (output.order.size() != 1) {
      return MakeError(
          sql_state::kWindowingError,
          "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
    }
    const Expression& key = *targets.entries[output.order[0].target_index].expression;
    ASSIGN_OR_RETURN(bound->offset, BindRangeOffset(scope, *node->offset, key));
  }
  return {};
}

ExpressionResult StatementBinder::BindRangeOffset(Scope& scope, const ast::Expression& node,
                                                  const Expression& key) {
  ASSIGN_OR_RETURN(ExpressionPtr offset, BindInvariant(scope, "RANGE", node));
  // The bound evaluates the key a second time.
  if (key.Has(Expression::kVolatile)) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "RANGE with an offset is not supported for a volatile ORDER BY key");
  }
  const Type key_type = key.type;
  const std::optional<Type> offset_type = GetRangeOffsetType(key_type);
  if (!offset_type ||
      !ExpressionResolver::CanCoerce(offset->type, *offset_type, CoercionContext::kImplicit)) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "RANGE with offset PRECEDING/FOLLOWING is not supported for column type {} "
                     "and offset type {}",
                     key_type.ToString(), offset->type.ToString());
  }
  ASSIGN_OR_RETURN(offset, resolver_.Coerce(offset, *offset_type, CoercionContext::kImplicit));
  RETURN_IF_ERROR(CheckRangeOffset(offset));
  return offset;
}

Status StatementBinder::AddWindowNodes(Scope& scope, const TargetList& targets, PlanNode& plan) {
  std::vector<Window> windows;
  Project repetitions;  // For the operands of IN and of set-returning calls.
  for (PendingWindowCall& pending : scope.window_calls) {
    if (pending.shared_result != nullptr) {
      repetitions.columns.push_back({pending.call.column, pending.shared_result});
      continue;
    }
    Expressions partition = targets.GetExpressions(pending.partition);
    std::vector<SortKey> order = targets.GetSortKeys(pending.order);
    RETURN_IF_ERROR(AddKeyToRangeOffsets(resolver_, order, pending.call.frame));
    auto window = std::ranges::find_if(windows, [&](const Window& other) {
      return AreEqual(other.partition, partition) && AreEqual(other.order, order);
    });
    if (window == windows.end())
      window = windows.insert(window, {std::move(partition), std::move(order)});
    window->calls.push_back(std::move(pending.call));
  }
  RETURN_IF_ERROR(CheckDepth(windows.size()));
  for (Window& window : windows) AddParent(plan, std::move(window));
  if (!repetitions.columns.empty()) AddParent(plan, std::move(repetitions));
  return {};
}

}  // namespace snapshard::sql
