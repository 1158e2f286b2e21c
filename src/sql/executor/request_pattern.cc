#include "sql/executor/request_pattern.h"

#include <algorithm>

#include "sql/catalog/catalog_functions.h"
#include "sql/catalog/routine_calls.h"
#include "sql/executor/executable_plan.h"
#include "sql/expression/clock_use.h"

namespace snapshard::sql {
namespace {

bool UsesSession(const ExpressionPtr& expression) {
  return expression->Has(Expression::kCoordinatorOnly);
}

bool NeedsCoordinator(const FunctionDefinition& function) {
  return function.is_coordinator_only ||
         std::holds_alternative<AsyncFunction>(function.implementation);
}

// Skips the nodes that compute one row from one row.
const PhysicalNode& SkipProjections(const PhysicalNode& node) {
  const bool is_skipped = std::holds_alternative<physical::Project>(node.operation) ||
                          std::holds_alternative<physical::ComputeKey>(node.operation);
  return is_skipped ? SkipProjections(node.children[0]) : node;
}

const physical::RemoteCall* FindRemoteCall(const PhysicalNode& node) {
  if (const auto* remote = std::get_if<physical::Remote>(&node.operation)) return &remote->call;
  const auto* apply = std::get_if<physical::RemoteApply>(&node.operation);
  return apply == nullptr ? nullptr : &apply->call;
}

bool IsSingleRound(const ExecutablePlan& plan) {
  if (!plan.initial_steps.empty() || !plan.insertion_steps.empty() || !plan.deferred_steps.empty())
    return false;
  const PhysicalNode& node = SkipProjections(plan.root);
  if (!std::holds_alternative<physical::RemoteApply>(node.operation))
    return std::holds_alternative<physical::Remote>(node.operation);
  const auto* values = std::get_if<physical::Values>(&SkipProjections(node.children[0]).operation);
  // Several rows can take several rounds.
  return values != nullptr && values->rows.size() == 1;
}

// Finds what the trees of a plan do, other than sending requests that acquire locks.
struct PlanInspector {
  // `precedes_request` is true within the input of a RemoteApply.
  void InspectNode(const PhysicalNode& node, bool precedes_request) {
    const physical::RemoteCall* call = FindRemoteCall(node);
    has_read_request |= call != nullptr && !call->acquires_locks;
    has_other_session_use |= std::holds_alternative<physical::VirtualTableScan>(node.operation);
    if (const auto* scan = std::get_if<physical::FunctionScan>(&node.operation)) {
      for (const physical::FunctionScan::Call& scan_call : scan->calls)
        has_other_session_use |= scan_call.function.definition->is_coordinator_only;
    }
    VisitFields<ExpressionPtr>(node.operation, [&](const ExpressionPtr& expression) {
      if (expression == nullptr) return;
      reads_clock |= ReadsClock(*expression);
      if (!UsesSession(expression)) return;
      has_other_session_use |= !precedes_request;
      InspectSessionUse(*expression);
    });
    for (const PhysicalNode& child : node.children)
      InspectNode(child, precedes_request || call != nullptr);
  }

  void InspectSessionUse(const Expression& expression) {
    const FunctionDefinition* function = expression.function.definition;
    const std::string_view name = function == nullptr ? std::string_view() : function->name;
    if (name == "nextval" || name == kNextIdentityFunctionName || name == "currval" ||
        name == "lastval") {
      uses_sequences = true;
    } else if ((function != nullptr && NeedsCoordinator(*function)) ||
               std::ranges::none_of(expression.arguments, UsesSession)) {
      has_other_session_use = true;
    }
    for (const ExpressionPtr& argument : expression.arguments) {
      if (UsesSession(argument)) InspectSessionUse(*argument);
    }
  }

  bool has_read_request = false;
  bool reads_clock = false;
  bool uses_sequences = false;
  bool has_other_session_use = false;  // Also of a sequence, if that can follow the last request.
};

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
            // The write that follows such a search counts for its row.
            if (lock.mode != LockMode::kKeyShare &&
                lock.action != physical::LockAction::kFindWrittenRow)
              --unlocked_scan_count;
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
  return is_eligible && std::ranges::all_of(node.children, [&](const PhysicalNode& child) {
           return CountUnlockedScans(child, unlocked_scan_count);
         });
}

bool LocksAllScans(const PhysicalNode& node) {
  int unlocked_scan_count = 0;
  return CountUnlockedScans(node, unlocked_scan_count) && unlocked_scan_count <= 0;
}

bool LacksSessionUse(const PhysicalNode& node) {
  bool uses_session = false;
  VisitFields<ExpressionPtr>(node.operation, [&](const ExpressionPtr& expression) {
    uses_session |= expression != nullptr && UsesSession(expression);
  });
  return !uses_session && std::ranges::all_of(node.children, LacksSessionUse);
}

bool LacksSearchNode(const PhysicalNode& node) {
  return !std::holds_alternative<physical::Scan>(node.operation) &&
         !std::holds_alternative<physical::FindConflict>(node.operation) &&
         std::ranges::all_of(node.children, LacksSearchNode);
}

bool WaitsForAllLocks(const PhysicalNode& node) {
  const auto* lock = std::get_if<physical::LockKey>(&node.operation);
  return (lock == nullptr || lock->policy == LockWaitPolicy::kWait) &&
         std::ranges::all_of(node.children, WaitsForAllLocks);
}

bool IsSelfContainedNode(const PhysicalNode& node) {
  bool is_eligible = !std::holds_alternative<physical::VirtualTableScan>(node.operation) &&
                     !std::holds_alternative<physical::Parallel>(node.operation);
  VisitFields<ExpressionPtr>(node.operation, [&](const ExpressionPtr& expression) {
    is_eligible &= expression == nullptr ||
                   (UsesSessionOnlyForRoutines(*expression) && !ReadsClock(*expression));
  });
  VisitFields<BoundFunction>(node.operation, [&](const BoundFunction& function) {
    is_eligible &= !NeedsCoordinator(*function.definition) || IsResultScan(*function.definition);
  });
  return is_eligible && std::ranges::all_of(node.children, IsSelfContainedNode);
}

bool LacksIncrementPlan(const PhysicalNode& node) {
  const physical::RemoteCall* call = FindRemoteCall(node);
  return (call == nullptr || !call->has_increment_plan) &&
         std::ranges::all_of(node.children, LacksIncrementPlan);
}

bool TestAllRoots(const ExecutablePlan& plan, const auto& predicate) {
  return predicate(plan.root) &&
         std::ranges::all_of(plan.initial_steps, predicate, &InitialStep::node) &&
         std::ranges::all_of(plan.insertion_steps, predicate, &InsertionStep::node) &&
         std::ranges::all_of(plan.deferred_steps, predicate, &DeferredStep::node) &&
         std::ranges::all_of(plan.buffers, [&](const BufferPlan& buffer) {
           return !buffer.producer || predicate(*buffer.producer);
         });
}

// Requires: the plan acquires no locks.
RequestPattern GetReadPattern(const ExecutablePlan& plan) {
  PlanInspector inspector;
  const auto inspect_tree = [&](const PhysicalNode& root) {
    inspector.InspectNode(root, /*precedes_request=*/false);
    return !inspector.has_other_session_use && !inspector.uses_sequences;
  };
  if (!TestAllRoots(plan, inspect_tree)) return {};
  return {.is_pure_read = inspector.has_read_request &&
                          (plan.fallback == nullptr || GetReadPattern(*plan.fallback).is_pure_read),
          .is_pure_computation = !inspector.has_read_request && plan.fallback == nullptr &&
                                 plan.table_accesses.GetAccesses().empty()};
}

bool LocksAllScannedRows(const ExecutablePlan& plan) {
  if (!plan.triggers.calls.empty()) return false;  // A trigger may run any query.
  return plan.acquires_locks && plan.fallback == nullptr && TestAllRoots(plan, LocksAllScans);
}

}  // namespace

bool LocksAllReads(const ExecutablePlan& plan) {
  return LocksAllScannedRows(plan) && TestAllRoots(plan, LacksSessionUse);
}

bool LacksSearch(const ExecutablePlan& plan) { return TestAllRoots(plan, LacksSearchNode); }

bool HasNonWaitingLock(const ExecutablePlan& plan) { return !TestAllRoots(plan, WaitsForAllLocks); }

bool IsSelfContained(const ExecutablePlan& plan) {
  const auto needs_coordinator = [](const DeferredStep& step) {
    return step.uses_latest_snapshot || step.deferrable_check.has_value();
  };
  return plan.triggers.calls.empty() && !plan.reads_system_tables && !HasNonWaitingLock(plan) &&
         !HasOnDemandVariant(plan) &&
         std::ranges::none_of(plan.deferred_steps, needs_coordinator) &&
         TestAllRoots(plan, IsSelfContainedNode) &&
         (plan.fallback == nullptr || IsSelfContained(*plan.fallback));
}

bool HasIncrementPlan(const ExecutablePlan& plan) {
  return !TestAllRoots(plan, LacksIncrementPlan);
}

bool HasOnDemandVariant(const ExecutablePlan& plan) {
  return plan.on_demand_variant != nullptr &&
         (plan.max_row_count == nullptr || plan.max_row_count->value != Value::FromInteger(1));
}

RequestPattern GetRequestPattern(const ExecutablePlan& plan) {
  if (!plan.acquires_locks) return GetReadPattern(plan);
  if (plan.fallback != nullptr || HasNonWaitingLock(plan)) return {};
  // A successor would start with that role.
  if (std::ranges::any_of(plan.deferred_steps, NeedsOwnerRole)) return {};
  PlanInspector inspector;
  const auto inspect_tree = [&](const PhysicalNode& root) {
    inspector.InspectNode(root, /*precedes_request=*/false);
    return !inspector.has_other_session_use;
  };
  if (!TestAllRoots(plan, inspect_tree)) return {};
  const bool can_start_early = !inspector.has_read_request && !inspector.uses_sequences &&
                               !inspector.reads_clock &&
                               std::ranges::none_of(plan.deferred_steps, &DeferredStep::reads_rows);
  const bool locks_reads = LocksAllScannedRows(plan);
  return {.allows_early_successor = true,
          .locks_reads_beside_sequences = locks_reads,
          .inserts_without_reads = locks_reads && LacksSearch(plan),
          .can_start_early = can_start_early,
          .is_single_round = can_start_early && IsSingleRound(plan)};
}

bool NeedsOwnerRole(const DeferredStep& step) {
  if (step.owner.empty()) return false;
  PlanInspector inspector;
  inspector.InspectNode(step.node, /*precedes_request=*/false);
  return inspector.uses_sequences || inspector.has_other_session_use;
}

bool SendsRequestsInEachRun(const PhysicalNode& node) {
  if (std::holds_alternative<physical::Cache>(node.operation)) return false;
  return std::holds_alternative<physical::Remote>(node.operation) ||
         std::holds_alternative<physical::RemoteApply>(node.operation) ||
         std::ranges::any_of(node.children, SendsRequestsInEachRun);
}

}  // namespace snapshard::sql
