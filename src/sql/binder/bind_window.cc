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

  const ast::WindowDefinition* definition = node.window.get();
  size_t visible_count = scope.window_definitions == nullptr ? 0 : scope.window_definitions->size();
  if (!definition->name.empty()) {
    ASSIGN_OR_RETURN(visible_count, FindWindow(scope, definition->name, visible_count));
    definition = &(*scope.window_definitions)[visible_count];
  }
  const ScopedValue clause(scope.clause, kWindowClause);
  has_reordered_clauses_ = true;
  if (!is_inference_only_) {
    RETURN_IF_ERROR(
        AddPosition(BindWindow(scope, *definition, visible_count, pending), definition->position));
    RETURN_IF_ERROR(AddPosition(BindFrame(scope, *definition, pending), definition->position));
  } else if (definition->name.empty()) {
    scope.deferred_windows.push_back(definition);
  }

  const Type type = pending.call.function.result_type;
  for (const PendingWindowCall& other : scope.window_calls) {
    if (other.call.function == pending.call.function &&
        AreEqual(other.call.arguments, pending.call.arguments) &&
        AreEqual(other.call.filter, pending.call.filter) &&
        AreEqual(other.partition, pending.partition) && AreEqual(other.order, pending.order) &&
        AreFramesEqual(other.call.frame, pending.call.frame) &&
        CanShareCall(scope, pending.call.arguments)) {
      return MakeColumn(other.call.column, type);
    }
  }
  ExpressionPtr result = AddColumn(scope, node.name.name, type, ColumnKind::kWindow);
  pending.call.column = result->index;
  scope.window_calls.push_back(std::move(pending));
  return result;
}

Status StatementBinder::BindDeferredWindows(Scope& scope) {
  const ScopedValue clause(scope.clause, kWindowClause);
  const size_t named_count = scope.window_definitions->size();
  for (size_t index = 0; index < named_count + scope.deferred_windows.size(); ++index) {
    const ast::WindowDefinition& definition = index < named_count
                                                  ? (*scope.window_definitions)[index]
                                                  : *scope.deferred_windows[index - named_count];
    PendingWindowCall pending;
    RETURN_IF_ERROR(BindWindow(scope, definition, std::min(index, named_count), pending));
    RETURN_IF_ERROR(BindFrame(scope, definition, pending));
  }
  return {};
}

Status StatementBinder::BindWindow(Scope& scope, const ast::WindowDefinition& definition,
                                   size_t visible_count, PendingWindowCall& output) {
  const ScopedValue depth(depth_, depth_ + 1);
  RETURN_IF_ERROR(CheckDepth());
  if (!definition.base_name.empty()) {
    ASSIGN_OR_RETURN(const size_t index, FindWindow(scope, definition.base_name, visible_count));
    const ast::WindowDefinition& base = (*scope.window_definitions)[index];
    RETURN_IF_ERROR(BindWindow(scope, base, index, output));
    RETURN_IF_ERROR(CheckWindowCopy(definition, base, !output.order.empty()));
  }
  if (is_inference_only_) RETURN_IF_ERROR(BindSortKeys(scope, definition.order_by, output.order));
  for (const ast::ExpressionPointer& node : definition.partition_by) {
    ASSIGN_OR_RETURN(ExpressionPtr key, BindExpression(scope, *node));
    ASSIGN_OR_RETURN(output.partition.emplace_back(),
                     PrepareKey(std::move(key), false, node->position));
  }
  return is_inference_only_ ? Status() : BindSortKeys(scope, definition.order_by, output.order);
}

Status StatementBinder::BindFrame(Scope& scope, const ast::WindowDefinition& definition,
                                  PendingWindowCall& output) {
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
    ASSIGN_OR_RETURN(ExpressionPtr offset, BindInvariant(scope, "RANGE", *node->offset));
    ASSIGN_OR_RETURN(bound->offset, BindRangeBound(std::move(offset), output.order[0],
                                                   bound->kind == FrameBoundKind::kPreceding,
                                                   bound == &frame.start));
  }
  return {};
}

ExpressionResult StatementBinder::BindRangeBound(ExpressionPtr offset, SortKey& key,
                                                 bool is_preceding, bool is_start) {
  // The bound evaluates the key a second time.
  if (key.expression->Has(Expression::kVolatile)) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "RANGE with an offset is not supported for a volatile ORDER BY key");
  }
  const Type key_type = key.expression->type;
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
  // A date plus an interval is a timestamp, which does not compare with a date as it is.
  if (key_type.Is(TypeId::kDate)) {
    ASSIGN_OR_RETURN(key.expression, resolver_.Coerce(key.expression, TypeId::kTimestamp,
                                                      CoercionContext::kImplicit));
  }
  const bool is_descending = key.order.is_descending;
  return resolver_.ResolveScalarCall(
      kRangeBoundFunctionName,
      {key.expression, std::move(offset), MakeBoolConstant(is_preceding != is_descending),
       MakeBoolConstant(is_start != is_descending)});
}

Status StatementBinder::AddWindowNodes(Scope& scope, PlanNode& plan) {
  std::vector<Window> windows;
  for (PendingWindowCall& pending : scope.window_calls) {
    auto window = std::ranges::find_if(windows, [&](const Window& other) {
      return AreEqual(other.partition, pending.partition) && AreEqual(other.order, pending.order);
    });
    if (window == windows.end()) {
      window = windows.insert(window, {std::move(pending.partition), std::move(pending.order)});
    }
    window->calls.push_back(std::move(pending.call));
  }
  RETURN_IF_ERROR(CheckDepth(windows.size()));
  for (Window& window : windows) AddParent(plan, std::move(window));
  return {};
}

}  // namespace snapshard::sql
