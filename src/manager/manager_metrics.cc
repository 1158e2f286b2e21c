#include "manager/manager_metrics.h"

#include <algorithm>

#include "common/metrics.h"

namespace snapshard::manager {
namespace {

constexpr std::chrono::seconds kSampleInterval{1};

Gauge in_flight_gauge("manager_in_flight_transactions", "The length of the in-flight list.");
Gauge session_gauge("manager_sessions", "Live sessions: one per event loop of a coordinator.");
Gauge oldest_snapshot_gauge("manager_oldest_snapshot_age_seconds",
                            "The age of the oldest snapshot that holds back cleanup.");
Gauge slot_gauge("manager_slots", "Replication slots.");
Gauge lost_slot_gauge("manager_lost_slots", "Replication slots that have been invalidated.");
Gauge slot_lag_gauge("manager_slot_lag_seconds",
                     "The age of the oldest commit that a replication slot has not confirmed.");
Gauge slot_backlog_gauge("manager_slot_lag_bytes", "The bytes of changes since that commit.");

void UpdateSlotGauges(const ChangeLogState& change_log) {
  const auto& slots = change_log.GetSlots();
  int64_t confirmed_time_us = change_log.GetTimeUs();
  for (const auto& slot : slots) {
    if (!slot.is_lost) confirmed_time_us = std::min(confirmed_time_us, slot.confirmed.time_us);
  }
  slot_gauge.Set(static_cast<double>(slots.size()));
  lost_slot_gauge.Set(
      static_cast<double>(std::ranges::count_if(slots, &ChangeLogState::Slot::is_lost)));
  slot_lag_gauge.Set(std::chrono::microseconds(change_log.GetTimeUs() - confirmed_time_us));
  slot_backlog_gauge.Set(
      static_cast<double>(change_log.GetEndLsn() - change_log.ComputeRetainedLsn()));
}

}  // namespace

void ManagerMetrics::Update(const ManagerState& state, TimePoint now) {
  if (!samples_.empty() && now - samples_.back().time < kSampleInterval) return;
  samples_.push_back({state.GetVersion(), now});
  const SnapshotVersion oldest_version = state.ComputeRetention().GetOldestVersion();
  while (samples_.size() > 1 && samples_[1].version <= oldest_version) samples_.pop_front();

  UpdateSlotGauges(state.GetChangeLog());
  oldest_snapshot_gauge.Set(now - samples_.front().time);
  in_flight_gauge.Set(static_cast<double>(state.GetInFlightCount()));
  session_gauge.Set(static_cast<double>(std::ranges::count_if(
      state.GetSessions(), [](const auto& entry) { return !entry.second.is_expired; })));
}

}  // namespace snapshard::manager
