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

}  // namespace

void ManagerMetrics::Update(const ManagerState& state, TimePoint now) {
  if (!samples_.empty() && now - samples_.back().time < kSampleInterval) return;
  samples_.push_back({state.GetVersion(), now});
  const SnapshotVersion oldest_version = state.ComputeRetention().GetOldestVersion();
  while (samples_.size() > 1 && samples_[1].version <= oldest_version) samples_.pop_front();

  oldest_snapshot_gauge.Set(now - samples_.front().time);
  in_flight_gauge.Set(static_cast<double>(state.GetInFlightCount()));
  session_gauge.Set(static_cast<double>(std::ranges::count_if(
      state.GetSessions(), [](const auto& entry) { return !entry.second.is_expired; })));
}

}  // namespace snapshard::manager
