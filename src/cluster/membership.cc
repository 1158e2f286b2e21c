#include "cluster/membership.h"

#include <algorithm>
#include <utility>

#include "cluster/config_file.h"
#include "cluster/files.h"

namespace snapshard::cluster {
namespace {

Path GetMembershipFile(const Config& config) { return config.ResolvePath("membership.toml"); }

// A node is added with next_coordinator_generation, and its removal raises that. So if `membership`
// lacks a node, the counter tells whether it precedes the addition or follows the removal.
bool HasRemovedNode(const Membership& membership, NodeId node_id, const NodeConfig& node) {
  const uint32_t first_generation =
      node_id.role == NodeRole::kData ? node.group_incarnation : node.generation;
  return !membership.nodes.contains(node_id) &&
         first_generation < membership.next_coordinator_generation;
}

}  // namespace

Membership ExtractMembership(const Config& config) {
  return {config.cluster_id, config.next_coordinator_generation, config.initial_group_count,
          config.host_zones, config.nodes};
}

Membership MergeMemberships(Membership preferred, const Membership& other) {
  if (other.cluster_id != preferred.cluster_id) return preferred;
  std::erase_if(preferred.nodes, [&](const auto& entry) {
    return HasRemovedNode(other, entry.first, entry.second);
  });
  for (const auto& [node_id, node] : other.nodes) {
    if (HasRemovedNode(preferred, node_id, node)) continue;
    NodeConfig& merged = preferred.nodes.try_emplace(node_id, node).first->second;
    if (std::pair(node.group_incarnation, node.generation) >
        std::pair(merged.group_incarnation, merged.generation))
      merged = node;
  }
  preferred.host_zones.insert(other.host_zones.begin(), other.host_zones.end());
  preferred.next_coordinator_generation =
      std::max(preferred.next_coordinator_generation, other.next_coordinator_generation);
  if (preferred.initial_group_count == 0) preferred.initial_group_count = other.initial_group_count;
  return preferred;
}

Config ReplaceMembership(Config config, Membership membership) {
  config.next_coordinator_generation = membership.next_coordinator_generation;
  config.initial_group_count = membership.initial_group_count;
  config.host_zones = std::move(membership.host_zones);
  config.nodes = std::move(membership.nodes);
  return config;
}

Status CheckMembership(const Config& config, const Membership& membership) {
  return ParseConfig(FormatConfig(ReplaceMembership(config, membership)), GetMembershipFile(config))
      .GetStatus();
}

Result<std::optional<Membership>> LoadMembership(const Config& config) {
  const Path file = GetMembershipFile(config);
  if (!DoesFileExist(file)) return std::nullopt;
  ASSIGN_OR_RETURN(const std::string text, ReadFile(file));
  ASSIGN_OR_RETURN(const Config saved, ParseConfig(text, file));
  if (saved.cluster_id != config.cluster_id) return std::nullopt;
  return ExtractMembership(saved);
}

bool HasSavedMembership(const Config& config) {
  const Result<std::optional<Membership>> saved = LoadMembership(config);
  return saved.IsOk() && saved->has_value();
}

Status SaveMembership(const Config& config, const Membership& membership) {
  RETURN_IF_ERROR(CheckMembership(config, membership));
  return ReplaceFile(
      GetMembershipFile(config),
      "# The agent's copy of the managers' membership. It overwrites any change.\n" +
          FormatConfig(ReplaceMembership(config, membership), /*includes_settings=*/false));
}

}  // namespace snapshard::cluster
