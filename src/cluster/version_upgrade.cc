#include "cluster/version_upgrade.h"

#include <algorithm>
#include <thread>

#include "cluster/administration_client.h"
#include "cluster/node_status.h"
#include "cluster/secrets.h"

namespace snapshard::cluster {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(10);
constexpr Duration kPollInterval = std::chrono::milliseconds(50);

Status CheckNodesSupportVersion(const ClusterStatus& cluster_status) {
  for (const auto& [node_id, status] : cluster_status) {
    if (status.max_cluster_version >= kMaxClusterVersion) continue;
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     "cannot raise the cluster version to {}: {} {}", kMaxClusterVersion,
                     node_id.GetName(),
                     status.state == NodeState::kDown ? "is down" : "runs an older binary");
  }
  return {};
}

Status WaitUntilVersionIsActive(const Config& config, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const ClusterStatus status = QueryStatus(config, config.GetNodes());
    const auto outdated = std::ranges::find_if(status, [](const auto& entry) {
      return entry.second.cluster_version < kMaxClusterVersion;
    });
    if (outdated == status.end()) return {};
    if (std::chrono::steady_clock::now() < deadline) continue;
    return MakeError(sql_state::kConnectionFailure,
                     "cluster version {} is active, but {} has not reported it", kMaxClusterVersion,
                     outdated->first.GetName());
  }
}

}  // namespace

Status RaiseClusterVersion(const Config& config, Duration timeout) {
  ASSIGN_OR_RETURN(const std::string cluster_key, ReadClusterKey(config));
  const ClusterStatus status = QueryStatus(config, config.GetNodes());
  RETURN_IF_ERROR(CheckNodesSupportVersion(status));
  const std::optional<NodeId> primary = FindPrimary(status, {.role = NodeRole::kManager});
  if (!primary) return MakeError(sql_state::kConnectionFailure, "the managers have no primary");
  const auto loop = SystemEventLoop::Create();
  AdministrationClient client(*loop, config, cluster_key, *primary);
  RETURN_IF_ERROR(RunUntilDone(*loop, client.SendRequest(RaiseVersionRequest{kMaxClusterVersion},
                                                         kRequestTimeout))
                      .GetStatus());
  return WaitUntilVersionIsActive(config, timeout);
}

}  // namespace snapshard::cluster
