#pragma once

// Conclusions from the status of several nodes. A node of release 0.5.0 reports no GroupView, and
// then only its own state counts.

#include "cluster/node_status.h"
#include "common/status.h"

namespace snapshard::cluster {

// Fails unless every group has a primary that every running coordinator reaches, and one
// coordinator runs. With `needs_all_members` all must run, and each group must tolerate the stop of
// any one member. Requires: `status` includes all nodes.
Status CheckReadiness(const ClusterStatus& status, bool needs_all_members);

// Fails if the group of `member` can commit, but could not without `member`. Requires: `status`
// includes all its members.
Status CheckQuorumWithout(const ClusterStatus& status, NodeId member);

}  // namespace snapshard::cluster
