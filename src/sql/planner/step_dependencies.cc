#include "sql/planner/step_dependencies.h"

#include <algorithm>
#include <map>

#include "common/computation.h"
#include "sql/planner/analysis.h"

namespace snapshard::sql {
namespace {

// What a tree needs, including through the WITH queries that it fills on demand.
struct Needs {
  void Add(const Needs& other) {
    step_count = std::max(step_count, other.step_count);
    remote_count = std::min(2, remote_count + other.remote_count);
    uses_session |= other.uses_session;
    has_range_scan |= other.has_range_scan;
  }

  size_t step_count = 0;
  int remote_count = 0;  // At most 2.
  bool uses_session = false;
  bool has_range_scan = false;
};

class NeedsAnalysis {
 public:
  explicit NeedsAnalysis(const ExecutablePlan& plan) : plan_(plan) {
    for (size_t index = 0; index < plan.initial_steps.size(); ++index) {
      const InitialStep& step = plan.initial_steps[index];
      if (step.parameter) {
        step_counts_by_parameter_[*step.parameter] = index + 1;
      } else {
        needs_by_buffer_[step.buffer].step_count = index + 1;
      }
    }
  }

  Needs ComputeNeeds(const PhysicalNode& root) {
    Needs needs;
    VisitNodes(root, [&](const PhysicalNode& node) {
      AddWork(kNodeCreationCost);
      needs.Add({.remote_count = FindRemoteCall(node) != nullptr ? 1 : 0});
      if (const auto* scan = std::get_if<physical::Scan>(&node.operation))
        needs.has_range_scan |= !scan->is_point || scan->array_index;
      if (const auto* scan = std::get_if<physical::BufferScan>(&node.operation))
        needs.Add(GetBufferNeeds(scan->buffer));
      VisitFields<ExpressionPtr>(node.operation, [&](const ExpressionPtr& expression) {
        if (expression != nullptr) AddExpressionNeeds(*expression, needs);
      });
    });
    return needs;
  }

 private:
  Needs GetBufferNeeds(uint32_t buffer) {
    const auto [entry, is_new] = needs_by_buffer_.try_emplace(buffer);
    const std::optional<PhysicalNode>& producer = plan_.buffers[buffer].producer;
    if (is_new && producer) entry->second = ComputeNeeds(*producer);
    return entry->second;
  }

  void AddExpressionNeeds(const Expression& expression, Needs& needs) const {
    needs.uses_session |= expression.Has(Expression::kCoordinatorOnly);
    if (!expression.Has(Expression::kUsesParameters)) return;
    VisitExpression(expression, [&](const Expression& part) {
      if (part.kind != ExpressionKind::kParameter) return;
      const auto step = step_counts_by_parameter_.find(part.index);
      if (step != step_counts_by_parameter_.end()) needs.Add({.step_count = step->second});
    });
  }

  const ExecutablePlan& plan_;
  std::map<uint32_t, size_t> step_counts_by_parameter_;
  std::map<uint32_t, Needs> needs_by_buffer_;
};

// Whether the tree has a node that sends requests, below nodes that read all its rows at once and
// have no effects.
bool EndsWithRequests(const PhysicalNode& node) {
  if (const auto* apply = std::get_if<physical::RemoteApply>(&node.operation))
    return !apply->global_key && apply->apply.kind != physical::ApplyKind::kEffect;
  if (const auto* remote = std::get_if<physical::Remote>(&node.operation))
    return remote->merge_keys.empty();
  return (std::holds_alternative<physical::Project>(node.operation) ||
          std::holds_alternative<physical::Filter>(node.operation)) &&
         EndsWithRequests(node.children[0]);
}

void MarkLastRequests(PhysicalNode& root) {
  for (PhysicalNode* node = &root; !node->children.empty(); node = &node->children[0]) {
    physical::RemoteCall* call = FindRemoteCall(*node);
    if (call != nullptr) call->is_last = true;
    if (call != nullptr || node->children.size() > 1) return;
  }
}

}  // namespace

void MarkStepDependencies(ExecutablePlan& plan) {
  std::vector<InitialStep>& steps = plan.initial_steps;
  // A lazy subquery can send a request at any time, and a fallback replaces the remaining steps.
  const bool has_lazy_step =
      std::ranges::any_of(steps, [](const InitialStep& step) { return !!step.lazy_result_column; });
  const bool has_fallback = std::ranges::any_of(steps, &InitialStep::may_need_fallback);
  PhysicalNode* last_sender = has_lazy_step ? nullptr : &plan.root;
  if (!steps.empty() && !has_lazy_step && !has_fallback) {
    NeedsAnalysis analysis(plan);
    // A function of the session, such as nextval(), keeps its order with the locks before it.
    for (InitialStep& step : steps) {
      const Needs needs = analysis.ComputeNeeds(step.node);
      if (needs.uses_session) continue;
      step.dependency_count = needs.step_count;
      step.is_key_lookup =
          needs.remote_count == 1 && !needs.has_range_scan && EndsWithRequests(step.node);
    }
    if (const Needs needs = analysis.ComputeNeeds(plan.root); !needs.uses_session) {
      plan.root_dependency_count = needs.step_count;
      if (needs.remote_count == 0) last_sender = &steps.back().node;
    }
  }
  if (!plan.deferred_steps.empty()) last_sender = &plan.deferred_steps.back().node;
  if (last_sender != nullptr) MarkLastRequests(*last_sender);
}

}  // namespace snapshard::sql
