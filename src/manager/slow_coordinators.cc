#include "manager/slow_coordinators.h"

#include <algorithm>

#include "manager/failure_detector.h"

namespace snapshard::manager {
namespace {

constexpr uint8_t kMinSlowPercent = 70;
// It exceeds the longest pause that a session survives.
constexpr int64_t kReportTickCount = std::chrono::seconds(3) / kTickInterval;
// A new primary waits this long for the reports of all coordinators that have stalls.
constexpr int64_t kInitialTickCount = std::chrono::seconds(1) / kTickInterval;
constexpr uint8_t kMinLongStallPercent = 50;
// It is below the timeout of a wait for a predecessor, after which the retry starts a new wait.
constexpr uint32_t kLongStallTimeoutMs = 500;
// A saturated host also causes short stalls, so they abort only what would soon break promise P5.
constexpr uint32_t kShortStallTimeoutMs = 4000;

}  // namespace

void SlowCoordinators::RecordStalls(uint16_t coordinator_index,
                                    session_protocol::ReportStalls report) {
  Stalls& stalls = stalls_[coordinator_index];
  stalls.report_end_tick = tick_ + kReportTickCount;
  if (report.stalled_percent >= kMinSlowPercent) stalls.slow_end_tick = stalls.report_end_tick;
  if (report.long_stall_percent >= kMinLongStallPercent)
    stalls.long_stall_end_tick = stalls.report_end_tick;
}

std::vector<uint16_t> SlowCoordinators::Tick(const ManagerState& state) {
  ++tick_;
  std::erase_if(stalls_, [&](const auto& entry) { return entry.second.report_end_tick <= tick_; });
  UpdateTimeouts(state);
  const std::set<uint16_t> blocking_indexes = ListBlockingCoordinators(state);
  std::vector<uint16_t> overdue_indexes;
  for (auto& [index, stalls] : stalls_) {
    const bool is_blocking = IsSlow(index) && blocking_indexes.contains(index);
    stalls.blocking_tick_count = is_blocking ? stalls.blocking_tick_count + 1 : 0;
    if (!is_blocking || stalls.blocking_tick_count * kTickInterval.count() <= timeouts_.at(index))
      continue;
    stalls.blocking_tick_count = 0;
    overdue_indexes.push_back(index);
  }
  return overdue_indexes;
}

std::set<uint16_t> SlowCoordinators::ListBlockingCoordinators(const ManagerState& state) const {
  std::set<uint16_t> indexes;
  if (timeouts_.empty()) return indexes;
  const auto get_index = [&](SessionId session_id) {
    return state.GetSessions().at(session_id).proxy.coordinator_index;
  };
  for (const SessionId session_id : state.GetLocks().ListBlockingSessions(
           [&](SessionId waiter_id) { return !IsSlow(get_index(waiter_id)); }))
    indexes.insert(get_index(session_id));
  return indexes;
}

void SlowCoordinators::UpdateTimeouts(const ManagerState& state) {
  timeouts_.clear();
  if (stalls_.empty() || tick_ < kInitialTickCount) return;

  std::set<uint16_t> live_indexes;
  for (const auto& [session_id, session] : state.GetSessions()) {
    if (!session.is_expired) live_indexes.insert(session.proxy.coordinator_index);
  }
  if (std::ranges::all_of(live_indexes, [&](uint16_t index) { return stalls_.contains(index); }))
    return;
  for (const auto& [index, stalls] : stalls_) {
    if (stalls.slow_end_tick <= tick_) continue;
    timeouts_[index] =
        stalls.long_stall_end_tick > tick_ ? kLongStallTimeoutMs : kShortStallTimeoutMs;
    live_indexes.erase(index);
  }
  other_coordinator_count_ = live_indexes.size();
}

bool SlowCoordinators::ShouldDivertClients(uint16_t coordinator_index) const {
  return IsSlow(coordinator_index) && timeouts_.size() <= other_coordinator_count_;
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

}  // namespace snapshard::manager
