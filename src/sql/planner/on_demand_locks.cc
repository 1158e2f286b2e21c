#include "sql/planner/on_demand_locks.h"

#include <algorithm>
#include <map>

namespace snapshard::sql {
namespace {

template <typename... Operations>
bool IsOneOf(const PhysicalNode& node) {
  return (std::holds_alternative<Operations>(node.operation) || ...);
}

// Whether `node` is an Apply or a RemoteApply that yields each left row at most once.
bool IsSingleRowApply(const PhysicalNode& node) {
  const auto* remote = std::get_if<physical::RemoteApply>(&node.operation);
  const auto* apply =
      remote != nullptr ? &remote->apply : std::get_if<physical::Apply>(&node.operation);
  if (apply == nullptr) return false;
  return (apply->kind != physical::ApplyKind::kInner &&
          apply->kind != physical::ApplyKind::kLeft) ||
         YieldsAtMostOneRow(node.children[1]);
}

// What a tree does with the rows that it locks, from the best case to the worst.
enum class LockedRows : uint8_t { kNone, kYieldedAtOnce, kBuffered };

class ReadAheadPreventer {
 public:
  explicit ReadAheadPreventer(ExecutablePlan& plan) : plan_(plan) {}

  // `is_repeated` is set within the right child of an Apply.
  LockedRows VisitNode(PhysicalNode& node, bool is_repeated) {
    if (const auto* scan = std::get_if<physical::BufferScan>(&node.operation))
      return VisitBuffer(scan->buffer, is_repeated);
    LockedRows result = LockedRows::kNone;
    for (PhysicalNode& child : node.children) {
      result = std::max(result, VisitNode(child, is_repeated));
      is_repeated |= IsOneOf<physical::Apply>(node);
    }
    VisitFields<physical::RemoteCall>(node.operation, [&](const physical::RemoteCall& call) {
      if (call.acquires_locks) result = std::max(result, LockedRows::kYieldedAtOnce);
    });
    if (result == LockedRows::kNone) return result;
    if (auto* remote = std::get_if<physical::RemoteApply>(&node.operation))
      remote->apply.avoids_read_ahead = result == LockedRows::kYieldedAtOnce;
    const bool is_streaming =
        IsOneOf<physical::Project, physical::Filter, physical::Limit, physical::Append>(node) ||
        IsSingleRowApply(node) || YieldsAtMostOneRow(node);
    return is_streaming ? result : LockedRows::kBuffered;
  }

 private:
  LockedRows VisitBuffer(uint32_t buffer, bool is_repeated) {
    const auto [entry, is_first_scan] = buffer_results_.try_emplace(buffer, LockedRows::kNone);
    std::optional<PhysicalNode>& producer = plan_.buffers[buffer].producer;
    if (is_first_scan && producer) entry->second = VisitNode(*producer, /*is_repeated=*/false);
    const bool is_read_once = is_first_scan && !is_repeated;
    return is_read_once || entry->second == LockedRows::kNone ? entry->second
                                                              : LockedRows::kBuffered;
  }

  ExecutablePlan& plan_;
  std::map<uint32_t, LockedRows> buffer_results_;
};

}  // namespace

bool YieldsAtMostOneRow(const PhysicalNode& node) {
  if (const auto* scan = std::get_if<physical::Scan>(&node.operation))
    return scan->is_point && !scan->array_index;
  if (const auto* values = std::get_if<physical::Values>(&node.operation))
    return values->rows.size() <= 1;
  if (IsOneOf<physical::SubqueryResult>(node)) return true;
  return (IsOneOf<physical::Project, physical::Filter, physical::Limit, physical::Sort,
                  physical::LockKey, physical::Remote>(node) ||
          IsSingleRowApply(node)) &&
         YieldsAtMostOneRow(node.children[0]);
}

void PreventReadAhead(ExecutablePlan& plan) {
  ReadAheadPreventer preventer(plan);
  plan.buffers_locked_rows =
      preventer.VisitNode(plan.root, /*is_repeated=*/false) == LockedRows::kBuffered;
  for (InitialStep& step : plan.initial_steps) {
    plan.buffers_locked_rows |=
        preventer.VisitNode(step.node, /*is_repeated=*/false) != LockedRows::kNone;
  }
}

}  // namespace snapshard::sql
