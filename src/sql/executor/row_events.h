#pragma once

#include <list>
#include <optional>
#include <vector>

#include "sql/executor/executable_plan.h"

namespace snapshard::sql {

// The rows that one modification has queued for one DeferredStep.
struct StepEvents {
  const DeferredStep* step = nullptr;
  RowBuffer rows;
  size_t next_row_index = 0;
  bool is_indivisible = false;  // All rows fire together, at the position of the last one.
};

inline bool IsExhausted(const StepEvents& events) {
  return events.next_row_index == events.rows.GetRowCount();
}

// The events of one modification, in the order of ExecutablePlan::deferred_steps.
using RowEvents = std::vector<StepEvents>;

// Whether DeferredStep::ordering_node must process `step_events`, an element of `events`.
bool NeedsOrdering(const StepEvents& step_events, const RowEvents& events);

// Replaces the rows of `step_events` by `rows`, the result of DeferredStep::ordering_node.
Status SetOrderedRows(StepEvents& step_events, RowBuffer rows);

// An interleaved WITH query divides the events of an update among several elements of `queue`. If
// an ON UPDATE CASCADE would then move a reference twice, moves its events to its last element.
Status MergeChainedCascades(std::list<RowEvents>& queue);

// Removes and returns the longest run of one step's events that no pending event of a conflicting
// step precedes. Returns nothing if no event remains.
Result<std::optional<StepEvents>> TakeNextRun(RowEvents& events, size_t memory_budget_bytes);

}  // namespace snapshard::sql
