#include "cluster/zones.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

namespace snapshard::cluster {
namespace {

constexpr int kMajorityCount = kMemberCount / 2 + 1;

// Returns the zones whose loss takes `node_ids` below `required_count`.
std::vector<std::string> FindRequiredZones(const Config& config, const ClusterStatus& status,
                                           std::vector<NodeId> node_ids, int required_count) {
  const auto is_ready = [&](NodeId node_id) {
    return status.contains(node_id) && status.at(node_id).is_ready;
  };
  if (std::ranges::count_if(node_ids, is_ready) >= required_count) {
    std::erase_if(node_ids, std::not_fn(is_ready));
  }
  std::map<std::string, int> node_counts;
  for (const NodeId node_id : node_ids) ++node_counts[config.GetZone(node_id)];
  std::vector<std::string> zones;
  for (const auto& [zone, node_count] : node_counts) {
    if (std::ssize(node_ids) - node_count < required_count) zones.push_back(zone);
  }
  return zones;
}

}  // namespace

Status AssignZone(HostZones& host_zones, const std::string& host, const std::string& zone) {
  if (const Status status = CheckName(zone); !status.IsOk()) {
    return MakeError(sql_state::kInvalidParameterValue, "zone {:?} of host {} {}", zone, host,
                     status.GetError().message);
  }
  const std::string& assigned_zone = host_zones.try_emplace(host, zone).first->second;
  if (assigned_zone == zone) return {};
  return MakeError(sql_state::kInvalidParameterValue, "host {} cannot be in both zones {} and {}",
                   host, assigned_zone, zone);
}

Result<std::string> ParseHostArgument(std::string_view argument, HostZones& host_zones) {
  const size_t separator = argument.find('@');
  std::string host(argument.substr(0, separator));
  if (separator != std::string_view::npos) {
    RETURN_IF_ERROR(AssignZone(host_zones, host, std::string(argument.substr(separator + 1))));
  }
  return host;
}

Result<std::string> RegisterHost(Config& config, std::string_view argument) {
  const bool has_zones = !config.host_zones.empty();
  ASSIGN_OR_RETURN(std::string host, ParseHostArgument(argument, config.host_zones));
  if (has_zones || config.host_zones.empty()) return host;
  return MakeError(sql_state::kInvalidParameterValue,
                   "--host {} names a zone, but {} has no table [zones]", argument,
                   config.file.string());
}

std::string ZoneRisk::ToString() const {
  std::vector<std::string> parts;
  if (!groups.empty()) {
    parts.push_back(
        fmt::format("{} {}", groups.size() == 1 ? "group" : "groups", fmt::join(groups, ", ")));
  }
  if (loses_all_coordinators) parts.emplace_back("all coordinators");
  return fmt::format("the loss of zone {} would stop {}", zone, fmt::join(parts, " and "));
}

std::vector<ZoneRisk> FindZoneRisks(const Config& config, const ClusterStatus& status) {
  if (config.host_zones.empty()) return {};
  std::map<std::string, ZoneRisk> risks_by_zone;
  for (const NodeId node_id : config.GetNodes()) {
    if (node_id.role == NodeRole::kCoordinator || node_id.index != 0) continue;
    const std::string name = node_id.GetName();
    for (const std::string& zone :
         FindRequiredZones(config, status, GetGroupMembers(node_id), kMajorityCount)) {
      risks_by_zone[zone].groups.push_back(name.substr(0, name.rfind('-')));
    }
  }
  for (const std::string& zone :
       FindRequiredZones(config, status, config.GetNodes(NodeRole::kCoordinator), 1)) {
    risks_by_zone[zone].loses_all_coordinators = true;
  }
  std::vector<ZoneRisk> risks;
  for (auto& [zone, risk] : risks_by_zone) risks.emplace_back(std::move(risk)).zone = zone;
  return risks;
}

std::vector<ZoneRisk> FindAddedZoneRisks(const Config& old_config, const Config& new_config) {
  std::vector<ZoneRisk> risks = FindZoneRisks(new_config, {});
  for (const ZoneRisk& old_risk : FindZoneRisks(old_config, {})) {
    const auto risk = std::ranges::find(risks, old_risk.zone, &ZoneRisk::zone);
    if (risk == risks.end()) continue;
    for (const std::string& group : old_risk.groups) std::erase(risk->groups, group);
    risk->loses_all_coordinators &= !old_risk.loses_all_coordinators;
    if (risk->groups.empty() && !risk->loses_all_coordinators) risks.erase(risk);
  }
  return risks;
}

}  // namespace snapshard::cluster
