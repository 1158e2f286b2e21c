#include "cluster/fencing.h"

#include <future>

#include "cluster/administration_client.h"
#include "cluster/data_directory.h"
#include "cluster/launcher.h"
#include "cluster/membership.h"
#include "cluster/secrets.h"
#include "common/cluster_version.h"

namespace snapshard::cluster {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(5);
constexpr ClusterVersion kVoterRemovalVersion = FenceRequest::kAddedInVersion;

// Succeeds without sending `request` if `peer` answers below kVoterRemovalVersion.
Status SendFenceRequest(const Config& config, NodeId peer, FenceRequest request) {
  ASSIGN_OR_RETURN(const std::string cluster_key, ReadClusterKey(config));
  const auto loop = SystemEventLoop::Create();
  AdministrationClient client(*loop, config, cluster_key, peer);
  // This raises nothing, but the link announces the version of `peer` before the reply.
  RETURN_IF_ERROR(
      RunUntilDone(*loop, client.SendRequest(RaiseVersionRequest(), kRequestTimeout)).GetStatus());
  if (GetActiveClusterVersion() < kVoterRemovalVersion) return {};
  return RunUntilDone(*loop, client.SendRequest(request, kRequestTimeout)).GetStatus();
}

// Whether a member or a data directory of this machine shows a version below kVoterRemovalVersion,
// and none shows a later one.
bool IsVoterRemovalInactive(const Config& config, bool has_any_peer_answered) {
  if (HasSavedMembership(config)) return false;
  bool is_version_known = has_any_peer_answered;
  for (const NodeId node_id : config.GetNodes()) {
    const std::optional<ClusterVersion> version = FindDirectoryVersion(config, node_id);
    if (version >= kVoterRemovalVersion) return false;
    is_version_known |= version.has_value();
  }
  for (const NodeId manager : config.GetNodes(NodeRole::kManager)) {
    if (is_version_known) break;
    const FenceRequest request{manager.index, /*generation=*/0};
    is_version_known = SendFenceRequest(config, manager, request).IsOk();
  }
  return is_version_known && GetActiveClusterVersion() < kVoterRemovalVersion;
}

// One peer does not suffice: it may be a non-voter that has not learned of its removal.
Status AskAllPeers(const Config& config, const std::vector<NodeId>& members, bool is_query) {
  struct PendingReply {
    NodeId member;
    NodeId peer;
    std::future<Status> status;
  };
  std::vector<PendingReply> replies;
  for (const NodeId member : members) {
    const FenceRequest request{member.index, is_query ? 0 : config.nodes.at(member).generation};
    for (const NodeId peer : GetGroupMembers(member)) {
      if (peer == member) continue;
      replies.emplace_back(
          member, peer,
          std::async(std::launch::async, SendFenceRequest, std::cref(config), peer, request));
    }
  }
  const bool has_agents = HasSavedMembership(config);
  bool has_any_peer_answered = false;
  Status result;
  for (PendingReply& reply : replies) {
    const Status status = reply.status.get();
    has_any_peer_answered |= status.IsOk();
    if (status.HasCode(sql_state::kObjectNotInPrerequisiteState)) return status;
    // After a power loss, the agents start no data member before the managers serve. That rule
    // also keeps the replaced machine out of a data group.
    if (status.IsOk() || (has_agents && reply.member.role == NodeRole::kData)) continue;
    result = MakeError(sql_state::kObjectNotInPrerequisiteState,
                       "{} may be one of only two voters, because {} does not answer ({})",
                       reply.member.GetName(), reply.peer.GetName(), status.GetError().message);
  }
  return result.IsOk() || IsVoterRemovalInactive(config, has_any_peer_answered) ? Status() : result;
}

}  // namespace

Status FenceReplacedMembers(const Config& config, const std::vector<NodeId>& members,
                            Duration timeout) {
  RETURN_IF_ERROR(
      PollUntilOk(timeout, [&] { return AskAllPeers(config, members, /*is_query=*/true); }));
  const Status status = AskAllPeers(config, members, /*is_query=*/false);
  if (status.IsOk()) return {};
  return MakeError(status.GetError().code, "{}, and another peer may already refuse it",
                   status.GetError().message);
}

}  // namespace snapshard::cluster
