#include "sql/executor/pending_checks.h"

#include <algorithm>

namespace snapshard::sql {

bool PendingChecks::IsDeferred(const DeferrableCheck& check) const {
  const auto mode = state_.defers_key.find(check.key_id);
  return mode != state_.defers_key.end() ? mode->second
                                         : state_.defers_all.value_or(check.is_initially_deferred);
}

void PendingChecks::SetDeferred(const std::optional<std::vector<ObjectId>>& key_ids,
                                bool is_deferred) {
  if (key_ids) {
    for (const ObjectId id : *key_ids) state_.defers_key[id] = is_deferred;
  } else {
    state_.defers_key.clear();
    state_.defers_all = is_deferred;
  }
}

Status PendingChecks::AddRows(const DeferrableCheck& check, RowBuffer& rows,
                              size_t memory_budget_bytes) {
  auto segment = std::ranges::find(segments_.begin() + state_.segment_count, segments_.end(), check,
                                   &Segment::check);
  for (size_t index = 0; index < rows.GetRowCount(); ++index) {
    ASSIGN_OR_RETURN(const RowView row, rows.GetRow(index));
    if (segment == segments_.end()) {
      segment =
          segments_.insert(segment, {check, RowBuffer(check.column_count, memory_budget_bytes)});
    }
    RETURN_IF_ERROR(segment->rows.AddRow(row.first(check.column_count)));
  }
  return {};
}

std::map<DeferrableCheck, std::vector<RowBuffer*>> PendingChecks::ListUncheckedRows() {
  std::map<DeferrableCheck, std::vector<RowBuffer*>> rows;
  for (size_t index = 0; index < segments_.size(); ++index) {
    Segment& segment = segments_[index];
    if (index >= state_.checked_segment_counts[segment.check.key_id])
      rows[segment.check].push_back(&segment.rows);
  }
  return rows;
}

void PendingChecks::MarkAsChecked(ObjectId key_id) {
  state_.checked_segment_counts[key_id] = state_.segment_count = segments_.size();
}

void PendingChecks::AddEvent(TriggerEvent event) {
  events_.push_back(std::move(event));
  state_.event_count = events_.size();
  event_charge_.SetSize(static_cast<int64_t>(events_.capacity() * sizeof(TriggerEvent)));
}

std::optional<TriggerEvent> PendingChecks::TakeEventIfDue(size_t index, bool is_commit) {
  TriggerEvent& event = events_[index];
  if (event.firing_number != 0 || (!is_commit && IsDeferred(*event.trigger.check)))
    return std::nullopt;
  event.firing_number = ++state_.fired_event_count;
  return event;
}

PendingChecks::State PendingChecks::SaveState() {
  state_.segment_count = segments_.size();
  return state_;
}

void PendingChecks::RestoreState(State state) {
  events_.resize(state.event_count);
  if (state.fired_event_count < state_.fired_event_count) {
    for (TriggerEvent& event : events_) {
      if (event.firing_number > state.fired_event_count) event.firing_number = 0;
    }
  }
  state_ = std::move(state);
  segments_.resize(state_.segment_count);
}

}  // namespace snapshard::sql
