#include "sql/executor/request_pattern.h"

#include <algorithm>

#include "sql/executor/executable_plan.h"

namespace snapshard::sql {
namespace {

bool UsesSession(const ExpressionPtr& expression) {
  return expression->Has(Expression::kCoordinatorOnly);
}

// Skips the nodes that compute one row from one row, without the session.
const PhysicalNode& SkipProjections(const PhysicalNode& node) {
  const auto* project = std::get_if<physical::Project>(&node.operation);
  const bool is_skipped = project != nullptr
                              ? std::ranges::none_of(project->expressions, UsesSession)
                              : std::holds_alternative<physical::ComputeKey>(node.operation);
  return is_skipped ? SkipProjections(node.children[0]) : node;
}

bool IsOrdered(const physical::RemoteCall& call) {
  return call.acquires_locks && !(call.route.key && UsesSession(*call.route.key));
}

}  // namespace

RequestPattern GetRequestPattern(const ExecutablePlan& plan) {
  if (!plan.initial_steps.empty() || !plan.deferred_steps.empty()) return RequestPattern::kOther;
  const PhysicalNode& node = SkipProjections(plan.root);
  if (const auto* remote = std::get_if<physical::Remote>(&node.operation)) {
    return IsOrdered(remote->call) ? RequestPattern::kOrderedAtOnce : RequestPattern::kOther;
  }
  const auto* apply = std::get_if<physical::RemoteApply>(&node.operation);
  if (apply == nullptr || !IsOrdered(apply->call) ||
      (apply->apply.guard && UsesSession(*apply->apply.guard))) {
    return RequestPattern::kOther;
  }
  const auto* values = std::get_if<physical::Values>(&SkipProjections(node.children[0]).operation);
  const auto uses_session = [](const auto& row) { return std::ranges::any_of(row, UsesSession); };
  if (values == nullptr || std::ranges::any_of(values->rows, uses_session))
    return RequestPattern::kOther;
  // Several rows can take several rounds.
  return values->rows.size() == 1 ? RequestPattern::kOrderedAtOnce : RequestPattern::kOrdered;
}

}  // namespace snapshard::sql
