#pragma once

// An operator's changes to a running cluster.

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/config.h"
#include "cluster/node_status.h"

namespace snapshard::cluster {

// Returns once `primary` has started to hand over to `target`.
Status RequestHandover(const Config& config, NodeId primary, NodeId target);
// Makes the standby `target` its group's primary, and returns when it is.
Status SwitchPrimary(const Config& config, NodeId target);

// Returns the standbys to promote so that the primaries are spread over the hosts as evenly as the
// members' placement allows, within the primary zone for each group that has a ready member there.
// A group without a primary is left out.
std::vector<NodeId> PlanRebalance(const Config& config, const ClusterStatus& status);

// These change only `config`, and give a new node ports from `first_port`.
Status ReplaceMember(Config& config, NodeId member, const std::string& host, uint16_t first_port);
Result<NodeId> AddCoordinator(Config& config, const std::string& host, uint16_t first_port);
Status RemoveCoordinator(Config& config, NodeId coordinator);

// Fails if the node answers on its metrics_port or on its port.
Status CheckIsDown(const Config& config, NodeId node_id);

}  // namespace snapshard::cluster
