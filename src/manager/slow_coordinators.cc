#include "manager/slow_coordinators.h"

#include <algorithm>
#include <set>

#include "manager/failure_detector.h"

namespace snapshard::manager {
namespace {

constexpr uint8_t kMinSlowPercent = 70;
// It exceeds the longest pause that a session survives.
constexpr int64_t kReportTickCount = std::chrono::seconds(3) / kTickInterval;
// A new primary waits this long for the reports of all coordinators that have stalls.
constexpr int64_t kInitialTickCount = std::chrono::seconds(1) / kTickInterval;

}  // namespace

void SlowCoordinators::RecordStalls(uint16_t coordinator_index, uint8_t stalled_percent) {
  Stalls& stalls = stalls_[coordinator_index];
  stalls.report_end_tick = tick_ + kReportTickCount;
  if (stalled_percent >= kMinSlowPercent) stalls.slow_end_tick = stalls.report_end_tick;
}

void SlowCoordinators::Tick(const ManagerState& state) {
  ++tick_;
  std::erase_if(stalls_, [&](const auto& entry) { return entry.second.report_end_tick <= tick_; });
  slow_indexes_.clear();
  if (stalls_.empty() || tick_ < kInitialTickCount) return;

  std::set<uint16_t> live_indexes;
  for (const auto& [session_id, session] : state.GetSessions()) {
    if (!session.is_expired) live_indexes.insert(session.proxy.coordinator_index);
  }
  if (std::ranges::all_of(live_indexes, [&](uint16_t index) { return stalls_.contains(index); }))
    return;
  for (const auto& [index, stalls] : stalls_) {
    if (stalls.slow_end_tick <= tick_) continue;
    slow_indexes_.push_back(index);
    live_indexes.erase(index);
  }
  other_coordinator_count_ = live_indexes.size();
}

bool SlowCoordinators::ShouldDivertClients(uint16_t coordinator_index) const {
  return IsSlow(coordinator_index) && slow_indexes_.size() <= other_coordinator_count_;
}

std::vector<SessionId> SlowCoordinators::ListSlowSessions(
    std::span<const uint16_t> coordinator_indexes, const ManagerState& state) const {
  std::vector<SessionId> session_ids;
  if (coordinator_indexes.empty()) return session_ids;
  for (const auto& [session_id, session] : state.GetSessions()) {
    const uint16_t index = session.proxy.coordinator_index;
    if (!session.is_expired && IsSlow(index) && std::ranges::count(coordinator_indexes, index) > 0)
      session_ids.push_back(session_id);
  }
  return session_ids;
}

bool SlowCoordinators::IsSlow(uint16_t coordinator_index) const {
  return std::ranges::binary_search(slow_indexes_, coordinator_index);
}

}  // namespace snapshard::manager
