#pragma once

// A zone is a set of hosts that can fail together.

#include <string>
#include <string_view>
#include <vector>

#include "cluster/config.h"
#include "cluster/node_status.h"

namespace snapshard::cluster {

// Fails if `zone` is not a valid name, or if `host` has another zone.
Status AssignZone(HostZones& host_zones, const std::string& host, const std::string& zone);
// Returns the host of "HOST" or "HOST@ZONE", and adds the zone to `host_zones`.
Result<std::string> ParseHostArgument(std::string_view argument, HostZones& host_zones);
// The same for the option --host. It fails if that names the only zone of `config`.
Result<std::string> RegisterHost(Config& config, std::string_view argument);

// What the loss of one zone would stop.
struct ZoneRisk {
  std::string zone;
  std::vector<std::string> groups;  // "manager" or "data-GROUP".
  bool loses_all_coordinators = false;

  std::string ToString() const;
};

// Returns the risks of the configured placement, and those that the nodes which are not ready in
// `status` add. `status` may be empty.
std::vector<ZoneRisk> FindZoneRisks(const Config& config, const ClusterStatus& status);

// Returns the risks of `new_config` that `old_config` does not have.
std::vector<ZoneRisk> FindAddedZoneRisks(const Config& old_config, const Config& new_config);

}  // namespace snapshard::cluster
