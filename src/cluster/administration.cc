#include "cluster/administration.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "cluster/administration_client.h"
#include "cluster/launcher.h"
#include "cluster/placement.h"
#include "cluster/secrets.h"
#include "net/system_event_loop.h"

namespace snapshard::cluster {
namespace {

constexpr int kMaxHandoverAttemptCount = 10;
constexpr Duration kHandoverTimeout = std::chrono::seconds(2);

// Finds chains of handovers that take one primary from a host to another with at least two fewer.
// When none is left, no assignment is more even.
class Rebalancer {
 public:
  Rebalancer(const Config& config, const ClusterStatus& status) : config_(config), status_(status) {
    for (const auto& [node_id, node_status] : status) {
      if (FindPrimaryOf(node_id) != node_id) continue;
      const std::vector<NodeId> candidates = GetCandidates(node_id);
      const bool must_move = !candidates.empty() && config.IsInPrimaryZone(candidates.front()) &&
                             !config.IsInPrimaryZone(node_id);
      const NodeId primary = must_move ? candidates.front() : node_id;
      primaries_[GetHost(primary)].insert(primary);
    }
  }

  std::vector<NodeId> Run() {
    while (std::ranges::any_of(
        config_.nodes, [this](const auto& entry) { return MovePrimaryFrom(entry.second.host); })) {
    }
    std::vector<NodeId> targets;
    for (const auto& [host, members] : primaries_) {
      std::ranges::copy_if(members, std::back_inserter(targets),
                           [this](NodeId member) { return FindPrimaryOf(member) != member; });
    }
    return targets;
  }

 private:
  struct Handover {
    NodeId source;
    NodeId target;
  };

  const std::string& GetHost(NodeId node_id) const { return config_.nodes.at(node_id).host; }

  std::optional<NodeId> FindPrimaryOf(NodeId node_id) const {
    return node_id.role == NodeRole::kCoordinator ? std::nullopt : FindPrimary(status_, node_id);
  }

  // Returns the members of the group of `primary` that may take its role.
  std::vector<NodeId> GetCandidates(NodeId primary) const {
    std::vector<NodeId> members = GetGroupMembers(primary);
    std::erase_if(members, [this](NodeId member) { return !status_.at(member).is_ready; });
    const auto is_preferred = [this](NodeId member) { return config_.IsInPrimaryZone(member); };
    if (std::ranges::any_of(members, is_preferred))
      std::erase_if(members, std::not_fn(is_preferred));
    return members;
  }

  bool MovePrimaryFrom(const std::string& first_host) {
    std::map<std::string, Handover> incoming_handovers = {{first_host, {}}};
    for (std::deque hosts = {first_host}; !hosts.empty(); hosts.pop_front()) {
      if (primaries_[hosts.front()].size() + 2 <= primaries_[first_host].size()) {
        for (std::string host = hosts.front(); host != first_host;) {
          const auto [source, target] = incoming_handovers.at(host);
          primaries_[host].insert(target);
          host = GetHost(source);
          primaries_[host].erase(source);
        }
        return true;
      }
      for (const NodeId source : primaries_[hosts.front()]) {
        for (const NodeId target : GetCandidates(source)) {
          if (incoming_handovers.emplace(GetHost(target), Handover{source, target}).second) {
            hosts.push_back(GetHost(target));
          }
        }
      }
    }
    return false;
  }

  const Config& config_;
  const ClusterStatus& status_;
  std::map<std::string, std::set<NodeId>> primaries_;  // By host, as planned so far.
};

Status CheckIsMember(NodeId node_id) {
  if (node_id.role != NodeRole::kCoordinator) return {};
  return MakeError(sql_state::kWrongObjectType, "{} is not the member of a group",
                   node_id.GetName());
}

}  // namespace

Status RequestHandover(const Config& config, NodeId primary, NodeId target) {
  ASSIGN_OR_RETURN(const std::string cluster_key, ReadClusterKey(config));
  const auto loop = SystemEventLoop::Create();
  AdministrationClient client(*loop, config, cluster_key, primary);
  return RunUntilDone(*loop, client.SendRequest(HandoverRequest{target.index}, kHandoverTimeout))
      .GetStatus();
}

Status SwitchPrimary(const Config& config, NodeId target) {
  RETURN_IF_ERROR(CheckIsMember(target));
  RETURN_IF_ERROR(ReadClusterKey(config).GetStatus());
  const auto check_state = [&](NodeState expected_state) -> Status {
    const NodeState state = QueryStatus(config, {target}).at(target).state;
    if (state == expected_state || state == NodeState::kPrimary) return {};
    return MakeError(sql_state::kObjectNotInPrerequisiteState, "{} is {}; expected {}",
                     target.GetName(), GetStateName(state), GetStateName(expected_state));
  };
  RETURN_IF_ERROR(check_state(NodeState::kStandby));
  // The request is repeated, because the primary can change or give the handover up.
  Status status;
  for (int attempt = 0; attempt < kMaxHandoverAttemptCount; ++attempt) {
    const std::optional<NodeId> primary =
        FindPrimary(QueryStatus(config, GetGroupMembers(target)), target);
    if (primary) {
      status = RequestHandover(config, *primary, target);
      if (status.HasCode(sql_state::kInvalidAuthorizationSpecification)) break;
    }
    status = PollUntilOk(kHandoverTimeout, [&] { return check_state(NodeState::kPrimary); });
    if (status.IsOk()) break;
  }
  return status;
}

Status CheckIsDown(const Config& config, NodeId node_id) {
  if (QueryStatus(config, {node_id}).at(node_id).state == NodeState::kDown) {
    // A firewall can close metrics_port to this host, but `port` is open between all hosts.
    ASSIGN_OR_RETURN(const std::string cluster_key, ReadClusterKey(config));
    const auto loop = SystemEventLoop::Create();
    AdministrationClient client(*loop, config, cluster_key, node_id);
    if (!RunUntilDone(*loop, client.IsNodeListening())) return {};
  }
  return MakeError(sql_state::kObjectInUse, "{} is running on {}: stop it there first",
                   node_id.GetName(), config.nodes.at(node_id).host);
}

std::vector<NodeId> PlanRebalance(const Config& config, const ClusterStatus& status) {
  return Rebalancer(config, status).Run();
}

Status ReplaceMember(Config& config, NodeId member, const std::string& host, uint16_t first_port) {
  RETURN_IF_ERROR(CheckIsMember(member));
  for (const NodeId peer : GetGroupMembers(member)) {
    if (peer == member || config.nodes.at(peer).host != host || IsLoopbackHost(host)) continue;
    return MakeError(sql_state::kInvalidParameterValue, "host {} already has the member {}", host,
                     peer.GetName());
  }
  ASSIGN_OR_RETURN(NodeConfig node, PlaceNode(config, member.role, host, first_port));
  node.generation = config.nodes.at(member).generation + 1;
  node.group_incarnation = config.nodes.at(member).group_incarnation;
  config.nodes[member] = node;
  return {};
}

Result<NodeId> AddCoordinator(Config& config, const std::string& host, uint16_t first_port) {
  NodeId node_id = {.role = NodeRole::kCoordinator};
  while (config.nodes.contains(node_id)) ++node_id.index;
  ASSIGN_OR_RETURN(NodeConfig node, PlaceNode(config, node_id.role, host, first_port));
  node.generation = config.next_coordinator_generation;
  config.nodes[node_id] = node;
  return node_id;
}

Status RemoveCoordinator(Config& config, NodeId coordinator) {
  if (coordinator.role != NodeRole::kCoordinator) {
    return MakeError(sql_state::kWrongObjectType, "{} is not a coordinator", coordinator.GetName());
  }
  if (config.GetNodes(NodeRole::kCoordinator).size() == 1) {
    return MakeError(sql_state::kObjectNotInPrerequisiteState, "{} is the only coordinator",
                     coordinator.GetName());
  }
  config.next_coordinator_generation =
      std::max(config.next_coordinator_generation, config.nodes.at(coordinator).generation + 1);
  config.nodes.erase(coordinator);
  return {};
}

}  // namespace snapshard::cluster
