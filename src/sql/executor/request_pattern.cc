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

// Adds the scans of `node` to `unlocked_scan_count`, and subtracts the nodes that lock a scanned
// row. Returns false if it reads in any other way.
bool CountUnlockedScans(const PhysicalNode& node, int& unlocked_scan_count) {
  bool is_eligible = true;
  std::visit(
      Overloaded{
          [&](const physical::Scan& scan) {
            is_eligible = scan.is_point && !scan.fetches_rows;
            ++unlocked_scan_count;
          },
          [&](const physical::LockKey& lock) {
            if (lock.mode != LockMode::kKeyShare) --unlocked_scan_count;
          },
          [&](const physical::WriteRow& write) {
            if (write.kind != physical::WriteKind::kInsert) --unlocked_scan_count;
          },
          [&](const physical::Remote& remote) { is_eligible = remote.call.acquires_locks; },
          [&](const physical::RemoteApply& apply) { is_eligible = apply.call.acquires_locks; },
          [&](const physical::VirtualTableScan&) { is_eligible = false; },
          [](const auto&) {},
      },
      node.operation);
  VisitFields<ExpressionPtr>(node.operation, [&](const ExpressionPtr& expression) {
    is_eligible &= expression == nullptr || !UsesSession(expression);
  });
  return is_eligible && std::ranges::all_of(node.children, [&](const PhysicalNode& child) {
           return CountUnlockedScans(child, unlocked_scan_count);
         });
}

bool LocksAllScans(const PhysicalNode& node) {
  int unlocked_scan_count = 0;
  return CountUnlockedScans(node, unlocked_scan_count) && unlocked_scan_count <= 0;
}

bool WaitsForAllLocks(const PhysicalNode& node) {
  const auto* lock = std::get_if<physical::LockKey>(&node.operation);
  return (lock == nullptr || lock->policy == LockWaitPolicy::kWait) &&
         std::ranges::all_of(node.children, WaitsForAllLocks);
}

bool TestAllRoots(const ExecutablePlan& plan, bool (*predicate)(const PhysicalNode&)) {
  return predicate(plan.root) &&
         std::ranges::all_of(plan.initial_steps, predicate, &InitialStep::node) &&
         std::ranges::all_of(plan.insertion_steps, predicate, &InsertionStep::node) &&
         std::ranges::all_of(plan.deferred_steps, predicate, &DeferredStep::node) &&
         std::ranges::all_of(plan.buffers, [&](const BufferPlan& buffer) {
           return !buffer.producer || predicate(*buffer.producer);
         });
}

}  // namespace

bool LocksAllReads(const ExecutablePlan& plan) {
  return plan.acquires_locks && plan.fallback == nullptr && TestAllRoots(plan, LocksAllScans);
}

bool HasNonWaitingLock(const ExecutablePlan& plan) { return !TestAllRoots(plan, WaitsForAllLocks); }

bool HasOnDemandVariant(const ExecutablePlan& plan) {
  return plan.on_demand_variant != nullptr &&
         (plan.max_row_count == nullptr || plan.max_row_count->value != Value::FromInteger(1));
}

RequestPattern GetRequestPattern(const ExecutablePlan& plan) {
  if (!plan.initial_steps.empty() || !plan.deferred_steps.empty() || HasNonWaitingLock(plan))
    return RequestPattern::kOther;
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

bool SendsRequestsInEachRun(const PhysicalNode& node) {
  if (std::holds_alternative<physical::Cache>(node.operation)) return false;
  return std::holds_alternative<physical::Remote>(node.operation) ||
         std::holds_alternative<physical::RemoteApply>(node.operation) ||
         std::ranges::any_of(node.children, SendsRequestsInEachRun);
}

}  // namespace snapshard::sql
