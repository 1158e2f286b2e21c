#include "manager/failure_detector.h"

#include <algorithm>

namespace snapshard::manager {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kSilentSessionTicks = 2s / kTickInterval;
constexpr int64_t kDisconnectedSessionTicks = 500ms / kTickInterval;
// After a silent failure of the old primary, a proxy needs some timeouts to find the new one.
constexpr int64_t kInheritedSessionTicks = 3s / kTickInterval;
// Once most sessions have found it, those timeouts have ended, or end within a second.
constexpr int64_t kLateSessionTicks = 1200ms / kTickInterval;
// A coordinator that reaches a standby is alive, and this primary may be the one that is cut off.
// Its sessions last long enough for a handover.
constexpr int64_t kRedirectedSessionExtraTicks = 4s / kTickInterval;
// A proxy that gets no replies repeats its batches. Its unknown outcomes must settle within 30 s.
constexpr int64_t kStuckSessionTicks = 20s / kTickInterval;
constexpr int64_t kPinGraceTicks = 60s / kTickInterval;
// Each failover prolongs that period by up to this much.
constexpr int64_t kOverdueRecordTicks = 1s / kTickInterval;
constexpr int64_t kRecentContactTicks = 1s / kTickInterval;
// A node that rotates through the members spends up to 2 s on an unreachable primary.
constexpr int64_t kRecentRedirectTicks = 2500ms / kTickInterval;
// One redirect is part of every search for the primary. A repeated one shows that the node has
// tried this primary in between.
constexpr int64_t kRepeatedRedirectTicks = 500ms / kTickInterval;
constexpr int64_t kHandoverTicks = 500ms / kTickInterval;
// A coordinator that was cut off itself needs up to one link timeout to reconnect to the groups.
constexpr int64_t kReconnectTicks = 2500ms / kTickInterval;

constexpr auto kLateTickDelay = 500ms;
constexpr int64_t kThrottledTickCount = 3;
// After this long, proxies may have left to search for another primary.
constexpr auto kLongPauseDelay = 900ms;

// The members of a data group count as one node, because the standbys also probe the manager.
NodeId GetCountedNode(NodeId node) {
  if (node.role == NodeRole::kData) node.index = 0;
  return node;
}

}  // namespace

FailureDetector::SessionHealth& FailureDetector::GetSessionHealth(SessionId session_id) {
  const SessionHealth initial{.expiry_tick = tick_ + kInheritedSessionTicks};
  return sessions_.try_emplace(session_id, initial).first->second;
}

void FailureDetector::RecordSessionActivity(SessionId session_id) {
  SessionHealth& health = GetSessionHealth(session_id);
  health.expiry_tick = tick_ + kSilentSessionTicks;
  const TickCount gap = tick_ - std::exchange(health.last_activity_tick, tick_).value_or(tick_);
  health.connected_tick_count = gap > kRecentContactTicks ? 0 : health.connected_tick_count + gap;
}

void FailureDetector::RecordSessionWait(SessionId session_id) {
  RecordSessionActivity(session_id);
  GetSessionHealth(session_id).stuck_tick_count = 0;
}

void FailureDetector::RecordSessionDisconnect(SessionId session_id) {
  SessionHealth& health = GetSessionHealth(session_id);
  health.expiry_tick = std::min(health.expiry_tick, tick_ + kDisconnectedSessionTicks);
}

void FailureDetector::RecordUnreachableRoutes(SessionId session_id, std::vector<Route> routes) {
  GetSessionHealth(session_id).unreachable_routes = std::move(routes);
}

void FailureDetector::RecordContact(NodeId node) {
  node = GetCountedNode(node);
  contacts_[node] = tick_;
  for (StandbyHealth& standby : standbys_) {
    const auto entry = standby.redirected_nodes.find(node);
    if (entry != standby.redirected_nodes.end()) entry->second.first_tick.reset();
  }
}

void FailureDetector::RecordRedirectedNodes(uint16_t standby_index, std::span<const NodeId> nodes) {
  for (const NodeId node : nodes) {
    RedirectTicks& redirects = standbys_[standby_index].redirected_nodes[GetCountedNode(node)];
    redirects = {.first_tick = redirects.first_tick.value_or(tick_), .last_tick = tick_};
  }
}

void FailureDetector::RecordTickDelay(std::chrono::nanoseconds delay) {
  late_tick_count_ = delay >= kLateTickDelay ? late_tick_count_ + 1 : 0;
  if (delay >= kLongPauseDelay) pause_grace_end_tick_ = tick_ + kInheritedSessionTicks;
}

bool FailureDetector::IsThrottled() const { return late_tick_count_ >= kThrottledTickCount; }

std::vector<Command> FailureDetector::Tick(const ManagerState& state) {
  ++tick_;
  std::erase_if(sessions_, [&](auto& entry) { return !state.GetSessions().contains(entry.first); });
  std::erase_if(contacts_, [&](auto& entry) { return tick_ - entry.second > kRecentContactTicks; });
  for (StandbyHealth& standby : standbys_) {
    std::erase_if(standby.redirected_nodes, [&](auto& entry) {
      return tick_ - entry.second.last_tick > kRecentRedirectTicks;
    });
    const bool is_better = IsBetterConnected(standby, NodeRole::kCoordinator) ||
                           IsBetterConnected(standby, NodeRole::kData);
    standby.better_connected_tick_count = is_better ? standby.better_connected_tick_count + 1 : 0;
  }

  for (const auto& [session_id, session] : state.GetSessions()) {
    if (session.overdue_ms == 0) continue;
    const TickCount logged_tick_count = session.overdue_ms * 1ms / kTickInterval;
    sessions_.try_emplace(session_id, SessionHealth{.expiry_tick = tick_ - logged_tick_count});
  }
  ShortenInheritedTimeouts(state);
  std::vector<Command> commands;
  for (const auto& [session_id, session] : state.GetSessions()) {
    SessionHealth& health = GetSessionHealth(session_id);
    const bool is_stuck =
        std::exchange(health.last_sequence, session.last_sequence) == session.last_sequence;
    health.stuck_tick_count = is_stuck ? health.stuck_tick_count + 1 : 0;
    const TickCount overdue_tick_count = tick_ - health.expiry_tick;
    const NodeId node{.role = NodeRole::kCoordinator, .index = session.proxy.coordinator_index};
    const bool is_redirected = std::ranges::any_of(standbys_, [&](const StandbyHealth& standby) {
      return standby.redirected_nodes.contains(node);
    });
    const bool may_be_searching = is_redirected || tick_ < pause_grace_end_tick_;
    if (!session.is_expired &&
        (health.stuck_tick_count > kStuckSessionTicks ||
         overdue_tick_count > (may_be_searching ? kRedirectedSessionExtraTicks : 0))) {
      // A closed link does not show a crash: a packet filter can reset it.
      commands.emplace_back(ExpireSession{session_id, /*pins_recent_snapshots=*/true});
    } else if (overdue_tick_count > kPinGraceTicks) {
      commands.emplace_back(ForgetSession{session_id});
    } else if (session.is_expired && overdue_tick_count > 0 &&
               overdue_tick_count % kOverdueRecordTicks == 0) {
      const auto overdue_ms = static_cast<uint32_t>(overdue_tick_count * kTickInterval / 1ms);
      commands.emplace_back(RecordOverdueTime{session_id, overdue_ms});
    }
  }
  return commands;
}

// The locks of coordinators that have failed together with the old primary block others meanwhile.
void FailureDetector::ShortenInheritedTimeouts(const ManagerState& state) {
  if (tick_ > kInheritedSessionTicks) return;
  int balance = 0;
  for (const auto& [session_id, session] : state.GetSessions()) {
    balance += GetSessionHealth(session_id).last_activity_tick ? 1 : -1;
  }
  if (balance <= 0) return;
  for (auto& [session_id, health] : sessions_) {
    if (!health.last_activity_tick)
      health.expiry_tick = std::min(health.expiry_tick, tick_ + kLateSessionTicks);
  }
}

bool FailureDetector::IsBetterConnected(const StandbyHealth& standby, NodeRole role) const {
  const auto has_role = [&](const auto& entry) { return entry.first.role == role; };
  const auto is_cut_off = [&](const auto& entry) {
    const auto& [first_tick, last_tick] = entry.second;
    return has_role(entry) && !contacts_.contains(entry.first) &&
           last_tick - first_tick.value_or(last_tick) >= kRepeatedRedirectTicks;
  };
  return std::ranges::count_if(standby.redirected_nodes, is_cut_off) >
         std::ranges::count_if(contacts_, has_role);
}

bool FailureDetector::IsUnreachable(const Route& route, const ManagerState& state) const {
  int balance = 0;
  for (const auto& [session_id, session] : state.GetSessions()) {
    if (session.is_expired) continue;
    const auto health = sessions_.find(session_id);
    const bool is_reported = health != sessions_.end() &&
                             health->second.connected_tick_count >= kReconnectTicks &&
                             std::ranges::count(health->second.unreachable_routes, route) > 0;
    balance += is_reported ? 1 : -1;
  }
  return balance > 0;
}

std::optional<uint16_t> FailureDetector::FindBetterConnectedStandby() const {
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    if (standbys_[index].better_connected_tick_count >= kHandoverTicks) return index;
  }
  return std::nullopt;
}

}  // namespace snapshard::manager
