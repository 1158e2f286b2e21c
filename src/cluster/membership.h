#pragma once

// The part of the configuration that the managers' log holds. Each host's agent saves a copy beside
// cluster.toml, which LoadConfig() merges with that file.

#include <cstdint>
#include <map>
#include <optional>

#include "cluster/config.h"
#include "common/fields.h"

namespace snapshard::cluster {

// An automatic replacement takes the next multiple of this as the generation, and a command takes
// the next integer. So the two never give one generation to two machines.
inline constexpr uint32_t kAutomaticGenerationStep = 1000;

struct Membership {
  uint64_t cluster_id = 0;
  uint32_t next_coordinator_generation = 0;
  uint32_t initial_group_count = 0;
  HostZones host_zones;
  std::map<NodeId, NodeConfig> nodes;

  bool operator==(const Membership&) const = default;
  SNAPSHARD_FIELDS(cluster_id, next_coordinator_generation, initial_group_count, host_zones, nodes)
};

Membership ExtractMembership(const Config& config);

// Returns the additions, removals and replacements of both. Where they differ within one
// generation, `preferred` counts. An `other` of another cluster is ignored.
Membership MergeMemberships(Membership preferred, const Membership& other);

// Returns `config` with the nodes and zones of `membership`.
Config ReplaceMembership(Config config, Membership membership);
// Returns F0000 unless that is a valid configuration.
Status CheckMembership(const Config& config, const Membership& membership);

// Returns the saved copy, unless there is none for the cluster of `config`.
Result<std::optional<Membership>> LoadMembership(const Config& config);
// Whether there is such a copy, so that an agent has run here.
bool HasSavedMembership(const Config& config);
Status SaveMembership(const Config& config, const Membership& membership);

}  // namespace snapshard::cluster
