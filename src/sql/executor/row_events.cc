#include "sql/executor/row_events.h"

#include <map>
#include <numeric>

#include "sql/executor/row_keys.h"

namespace snapshard::sql {
namespace {

bool HasConflict(const StepEvents& events, const StepEvents& other) {
  return events.step->conflicting_queues.contains(other.step->queue_buffer);
}

// Returns the order key of the next event.
Result<Value> GetOrderKey(StepEvents& events) {
  const size_t index =
      events.is_indivisible ? events.rows.GetRowCount() - 1 : events.next_row_index;
  ASSIGN_OR_RETURN(const RowView row, events.rows.GetRow(index));
  return row.back();
}

// Whether the next event of `events` precedes the next event of each of `conflicts`.
Result<bool> CanFireNextEvent(StepEvents& events, std::span<StepEvents* const> conflicts) {
  if (IsExhausted(events)) return false;
  ASSIGN_OR_RETURN(const Value key, GetOrderKey(events));
  for (StepEvents* other : conflicts) {
    AddWork(key.GetMemorySize());
    ASSIGN_OR_RETURN(const Value other_key, GetOrderKey(*other));
    const int order = CompareValues(key, other_key);
    if (order > 0 || (order == 0 && other->step < events.step)) return false;
  }
  return true;
}

// Whether an old key in one of `parts`, the events of one ON UPDATE CASCADE, is a new key in an
// earlier part.
Result<bool> HasChainAcrossParts(std::span<StepEvents* const> parts) {
  std::vector<Position> positions(parts[0]->step->cascaded_column_count);
  std::iota(positions.begin(), positions.end(), 0U);
  KeySet new_keys(positions);
  for (StepEvents* part : parts) {
    const size_t earlier_key_count = new_keys.GetKeyCount();
    for (size_t index = 0; index < part->rows.GetRowCount(); ++index) {
      ASSIGN_OR_RETURN(const RowView row, part->rows.GetRow(index));
      AddWork(GetMemorySize(row));
      const uint32_t key_index = new_keys.Find(row);
      if (key_index != HashIndex::kNoRow && key_index < earlier_key_count) return true;
      const RowView new_key = row.subspan(positions.size());
      if (part != parts.back() && new_keys.Find(new_key) == HashIndex::kNoRow)
        new_keys.Add(new_key);
    }
  }
  return false;
}

}  // namespace

bool NeedsOrdering(const StepEvents& step_events, const RowEvents& events) {
  return step_events.rows.GetRowCount() > 1 &&
         std::ranges::any_of(
             events, [&](const StepEvents& other) { return HasConflict(step_events, other); });
}

Status SetOrderedRows(StepEvents& step_events, RowBuffer rows) {
  step_events.rows = std::move(rows);
  std::vector<Position> positions(step_events.step->cascaded_column_count);
  if (positions.empty()) return {};
  // After 1 -> 2, a separate run for 2 -> 3 would also move the former references of key 1.
  std::iota(positions.begin(), positions.end(), 0U);
  KeySet new_keys(positions);
  for (size_t index = 0; index < step_events.rows.GetRowCount(); ++index) {
    ASSIGN_OR_RETURN(const RowView row, step_events.rows.GetRow(index));
    AddWork(GetMemorySize(row));
    step_events.is_indivisible = new_keys.Find(row) != HashIndex::kNoRow;
    if (step_events.is_indivisible) break;
    const RowView new_key = row.subspan(positions.size());
    if (new_keys.Find(new_key) == HashIndex::kNoRow) new_keys.Add(new_key);
  }
  return {};
}

Status MergeChainedCascades(std::list<RowEvents>& queue) {
  if (queue.size() < 2) return {};
  std::map<const DeferredStep*, std::vector<StepEvents*>> parts_by_step;
  for (RowEvents& events : queue) {
    for (StepEvents& part : events) {
      if (part.step->cascaded_column_count > 0) parts_by_step[part.step].push_back(&part);
    }
  }
  for (const auto& [step, parts] : parts_by_step) {
    if (parts.size() < 2) continue;
    ASSIGN_OR_RETURN(const bool has_chain, HasChainAcrossParts(parts));
    if (!has_chain) continue;
    for (StepEvents* part : std::span(parts).first(parts.size() - 1)) {
      for (size_t index = 0; index < part->rows.GetRowCount(); ++index) {
        ASSIGN_OR_RETURN(const RowView row, part->rows.GetRow(index));
        AddWork(GetMemorySize(row));
        RETURN_IF_ERROR(parts.back()->rows.AddRow(row));
      }
      part->rows.Clear();
    }
  }
  return {};
}

Result<std::optional<StepEvents>> TakeNextRun(RowEvents& events, size_t memory_budget_bytes) {
  std::erase_if(events, IsExhausted);
  for (StepEvents& candidate : events) {
    AddWork(events.size());
    std::vector<StepEvents*> conflicts;
    for (StepEvents& other : events) {
      if (HasConflict(candidate, other)) conflicts.push_back(&other);
    }
    if (conflicts.empty() && candidate.next_row_index == 0)
      return std::optional(std::exchange(candidate, {}));

    std::optional<StepEvents> run;
    while (true) {
      ASSIGN_OR_RETURN(const bool can_fire, CanFireNextEvent(candidate, conflicts));
      if (!can_fire) break;
      ASSIGN_OR_RETURN(const RowView row, candidate.rows.GetRow(candidate.next_row_index++));
      if (!run) run = {.step = candidate.step, .rows = RowBuffer(row.size(), memory_budget_bytes)};
      RETURN_IF_ERROR(run->rows.AddRow(row));
    }
    if (run) return run;
  }
  CHECK(events.empty());
  return std::optional<StepEvents>();
}

}  // namespace snapshard::sql
