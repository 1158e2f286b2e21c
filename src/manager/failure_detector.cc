#include "manager/failure_detector.h"

#include <algorithm>

namespace snapshard::manager {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kSilentSessionTicks = 2s / kTickInterval;
constexpr int64_t kDisconnectedSessionTicks = 500ms / kTickInterval;
// An expiry aborts the session's transactions, so these apply only if that helps others.
constexpr int64_t kSilentBlockingSessionTicks = 700ms / kTickInterval;
constexpr int64_t kDisconnectedBlockingSessionTicks = 100ms / kTickInterval;
constexpr int64_t kInheritedBlockingSessionTicks = 900ms / kTickInterval;
constexpr int64_t kRecentBlockingTicks = 300ms / kTickInterval;
constexpr int64_t kRecentActivityTicks = 300ms / kTickInterval;
// After a silent failure of the old primary, a proxy needs some timeouts to find the new one.
constexpr int64_t kInheritedSessionTicks = 3s / kTickInterval;
// A coordinator that reaches a standby is alive, and this primary may be the one that is cut off.
// Its sessions last long enough for a handover.
constexpr int64_t kRedirectedSessionExtraTicks = 4s / kTickInterval;
constexpr int64_t kPinGraceTicks = 60s / kTickInterval;
constexpr int64_t kRecentContactTicks = 1s / kTickInterval;
// A node that rotates through the members spends up to 2 s on an unreachable primary.
constexpr int64_t kRecentRedirectTicks = 2500ms / kTickInterval;
constexpr int64_t kHandoverTicks = 500ms / kTickInterval;

// A data group counts once. Its standbys reach the managers only while its primary does not, so
// their silence afterwards means nothing.
NodeId GetContactKey(NodeId node) {
  if (node.role == NodeRole::kData) node.index = 0;
  return node;
}

}  // namespace

FailureDetector::SessionHealth& FailureDetector::GetSessionHealth(SessionId session_id) {
  const SessionHealth initial{.expiry_tick = tick_ + kInheritedSessionTicks,
                              .blocking_expiry_tick = tick_ + kInheritedBlockingSessionTicks};
  return sessions_.try_emplace(session_id, initial).first->second;
}

void FailureDetector::RecordSessionActivity(SessionId session_id) {
  SessionHealth& health = GetSessionHealth(session_id);
  last_session_activity_tick_ = health.activity_tick = tick_;
  health.expiry_tick = tick_ + kSilentSessionTicks;
  health.blocking_expiry_tick = tick_ + kSilentBlockingSessionTicks;
}

void FailureDetector::RecordSessionDisconnect(SessionId session_id) {
  SessionHealth& health = GetSessionHealth(session_id);
  health.expiry_tick = std::min(health.expiry_tick, tick_ + kDisconnectedSessionTicks);
  health.blocking_expiry_tick =
      std::min(health.blocking_expiry_tick, tick_ + kDisconnectedBlockingSessionTicks);
}

void FailureDetector::RecordBlockingIds(std::span<const TransactionId> transaction_ids) {
  for (const TransactionId transaction_id : transaction_ids) blocking_ids_[transaction_id] = tick_;
}

void FailureDetector::RecordUnreachableRoutes(SessionId session_id, std::vector<Route> routes) {
  for (const Route& route : routes) reported_groups_[route.group] = tick_;
  GetSessionHealth(session_id).unreachable_routes = std::move(routes);
}

void FailureDetector::RecordContact(NodeId node) { contacts_[GetContactKey(node)] = tick_; }

void FailureDetector::RecordRedirectedNodes(uint16_t standby_index, std::span<const NodeId> nodes) {
  for (const NodeId node : nodes)
    standbys_[standby_index].redirected_nodes[GetContactKey(node)] = tick_;
}

std::vector<Command> FailureDetector::Tick(const ManagerState& state) {
  ++tick_;
  std::erase_if(sessions_, [&](auto& entry) { return !state.GetSessions().contains(entry.first); });
  std::erase_if(reported_groups_,
                [&](auto& entry) { return tick_ - entry.second > kSilentSessionTicks; });
  std::erase_if(contacts_, [&](auto& entry) { return tick_ - entry.second > kRecentContactTicks; });
  std::erase_if(blocking_ids_,
                [&](auto& entry) { return tick_ - entry.second > kRecentBlockingTicks; });
  for (StandbyHealth& standby : standbys_) {
    std::erase_if(standby.redirected_nodes,
                  [&](auto& entry) { return tick_ - entry.second > kRecentRedirectTicks; });
    const bool is_better = IsBetterConnected(standby, NodeRole::kCoordinator) ||
                           IsBetterConnected(standby, NodeRole::kData);
    standby.better_connected_tick_count = is_better ? standby.better_connected_tick_count + 1 : 0;
  }

  std::vector<Command> commands;
  // If all sessions are silent, this primary is probably the one that is cut off.
  const bool hears_a_session = tick_ - last_session_activity_tick_ <= kRecentActivityTicks;
  std::map<uint16_t, bool> is_coordinator_alive;
  for (const auto& [session_id, session] : state.GetSessions()) {
    const SessionHealth& health = GetSessionHealth(session_id);
    const TickCount overdue_tick_count = tick_ - health.expiry_tick;
    const NodeId node{.role = NodeRole::kCoordinator, .index = session.proxy.coordinator_index};
    const bool is_redirected = std::ranges::any_of(standbys_, [&](const StandbyHealth& standby) {
      const auto redirect = standby.redirected_nodes.find(node);
      return redirect != standby.redirected_nodes.end() && redirect->second >= health.activity_tick;
    });
    const TickCount extra_tick_count = is_redirected ? kRedirectedSessionExtraTicks : 0;
    const bool is_silent =
        hears_a_session && tick_ - health.blocking_expiry_tick > extra_tick_count;
    is_coordinator_alive[node.index] |= !is_silent;
    if (!session.is_expired &&
        (overdue_tick_count > extra_tick_count || (is_silent && IsBlocking(session_id, state)))) {
      commands.emplace_back(ExpireSession{session_id});
    } else if (overdue_tick_count > kPinGraceTicks) {
      commands.emplace_back(ForgetSession{session_id});
    }
  }
  silent_coordinators_.clear();
  for (const auto& [index, is_alive] : is_coordinator_alive) {
    if (!is_alive) silent_coordinators_.push_back(index);
  }
  return commands;
}

bool FailureDetector::IsBlocking(SessionId session_id, const ManagerState& state) const {
  return std::ranges::any_of(
      blocking_ids_, [&](const auto& entry) { return state.IsOwnedBy(entry.first, session_id); });
}

bool FailureDetector::IsBetterConnected(const StandbyHealth& standby, NodeRole role) const {
  const auto has_role = [&](const auto& entry) { return entry.first.role == role; };
  const auto is_cut_off = [&](const auto& entry) {
    return has_role(entry) && !contacts_.contains(entry.first);
  };
  return std::ranges::count_if(standby.redirected_nodes, is_cut_off) >
         std::ranges::count_if(contacts_, has_role);
}

bool FailureDetector::IsUnreachable(const Route& route, const ManagerState& state) const {
  if (!reported_groups_.contains(route.group)) return false;
  int balance = 0;
  for (const auto& [session_id, health] : sessions_) {
    if (state.FindLiveSession(session_id) == nullptr) continue;
    balance += std::ranges::count(health.unreachable_routes, route) > 0 ? 1 : -1;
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
