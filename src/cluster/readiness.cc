#include "cluster/readiness.h"

#include <algorithm>

namespace snapshard::cluster {
namespace {

Error MakeNotReadyError(const ClusterStatus& status, NodeId node_id) {
  return MakeError(sql_state::kCannotConnectNow, "{} is {} and not ready", node_id.GetName(),
                   GetStateName(status.at(node_id).state));
}

Error MakeNoPrimaryError(NodeId member) {
  return MakeError(sql_state::kCannotConnectNow, "the group of {} has no primary",
                   member.GetName());
}

// The primary's view also covers a standby whose status this machine cannot query.
Status CheckMemberIsCurrent(const ClusterStatus& status, NodeId primary, NodeId member) {
  const std::optional<GroupView>& view = status.at(primary).group_view;
  const bool has_answered = status.at(member).state != NodeState::kDown;
  const bool is_confirmed = member != primary && view && view->current_standbys[member.index];
  if (!status.at(member).is_ready && (has_answered || !is_confirmed))
    return MakeNotReadyError(status, member);
  if (member == primary || !view || is_confirmed) return {};
  return MakeError(sql_state::kCannotConnectNow, "{} does not keep up with its primary {}",
                   member.GetName(), primary.GetName());
}

// Whether the two other members could elect a primary and commit.
Status CheckPeers(const ClusterStatus& status, NodeId primary, NodeId member) {
  std::vector<NodeId> peers = GetGroupMembers(member);
  std::erase(peers, member);
  for (const NodeId peer : peers) RETURN_IF_ERROR(CheckMemberIsCurrent(status, primary, peer));
  for (size_t index = 0; index < peers.size(); ++index) {
    const std::optional<GroupView>& view = status.at(peers[index]).group_view;
    if (view && !view->connected_peers[peers[1 - index].index]) {
      return MakeError(sql_state::kCannotConnectNow, "{} has no link to {}", peers[index].GetName(),
                       peers[1 - index].GetName());
    }
  }
  return {};
}

}  // namespace

Status CheckReadiness(const ClusterStatus& status, bool needs_all_members) {
  const bool has_coordinator = std::ranges::any_of(
      status, [](const auto& entry) { return entry.second.reaches_all_groups; });
  for (const auto& [node_id, node_status] : status) {
    if (node_id.role == NodeRole::kCoordinator) {
      const bool is_optional =
          node_status.state == NodeState::kDown && has_coordinator && !needs_all_members;
      if (!is_optional && !node_status.reaches_all_groups)
        return MakeNotReadyError(status, node_id);
      continue;
    }
    const std::optional<NodeId> primary = FindPrimary(status, node_id);
    if (!primary) return MakeNoPrimaryError(node_id);
    if (!needs_all_members) continue;
    if (!node_status.is_ready) return MakeNotReadyError(status, node_id);
    RETURN_IF_ERROR(CheckPeers(status, *primary, node_id));
  }
  return {};
}

Status CheckQuorumWithout(const ClusterStatus& status, NodeId member) {
  if (const std::optional<NodeId> primary = FindPrimary(status, member))
    return CheckPeers(status, *primary, member);
  // Two standbys may be about to elect one of them.
  const auto standby_count = std::ranges::count_if(GetGroupMembers(member), [&](NodeId other) {
    return status.at(other).state == NodeState::kStandby;
  });
  return standby_count >= 2 ? MakeNoPrimaryError(member) : Status();
}

}  // namespace snapshard::cluster
