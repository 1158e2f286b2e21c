#include "cluster/stop_lock.h"

#include "cluster/node_status.h"
#include "cluster/readiness.h"
#include "cluster/secrets.h"
#include "common/cluster_version.h"

namespace snapshard::cluster {

Result<StopLock> StopLock::Acquire(const Config& config, NodeId member) {
  constexpr Duration kRequestTimeout = std::chrono::seconds(2);
  StopLock lock;
  SystemEventLoop& loop = *lock.loop_;
  const auto query_status = [&] {
    return RunUntilDone(loop, QueryStatus(loop, config, GetGroupMembers(member)));
  };
  const ClusterStatus status = query_status();
  RETURN_IF_ERROR(CheckQuorumWithout(status, member));
  for (const auto& [node_id, node_status] : status) {
    if (node_status.cluster_version < StopLockRequest::kAddedInVersion) continue;
    RETURN_IF_ERROR(ActivateClusterVersion(StopLockRequest::kAddedInVersion));
    ASSIGN_OR_RETURN(const std::string cluster_key, ReadClusterKey(config));
    auto& client = lock.clients_.emplace_back(
        std::make_unique<AdministrationClient>(loop, config, cluster_key, node_id));
    const auto reply = RunUntilDone(loop, client->SendRequest(StopLockRequest(), kRequestTimeout));
    // A member that cannot be asked is like one that is down.
    if (reply.GetStatus().HasCode(sql_state::kLockNotAvailable)) return reply.GetStatus();
  }
  RETURN_IF_ERROR(CheckQuorumWithout(query_status(), member));
  return lock;
}

}  // namespace snapshard::cluster
