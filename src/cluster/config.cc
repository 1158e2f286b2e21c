#include "cluster/config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

namespace snapshard::cluster {
namespace {

template <typename Predicate>
std::vector<NodeId> SelectNodes(const Config& config, Predicate is_selected) {
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, node] : config.nodes) {
    if (is_selected(node_id, node)) node_ids.push_back(node_id);
  }
  return node_ids;
}

}  // namespace

std::vector<uint16_t> NodeConfig::GetPorts() const {
  if (sql_port == 0) return {port, metrics_port};
  return {sql_port, port, metrics_port};
}

Path Config::GetDataDirectory(NodeId node_id) const {
  return ResolvePath(data_directory) / node_id.GetName();
}

Path Config::GetLogFile(NodeId node_id) const {
  return ResolvePath(log_directory) / (node_id.GetName() + ".log");
}

Address Config::GetListenAddress(NodeId node_id, uint16_t port) const {
  return {listen_host.empty() ? nodes.at(node_id).host : listen_host, port};
}

std::string Config::GetZone(NodeId node_id) const {
  return host_zones.empty() ? "" : host_zones.at(nodes.at(node_id).host);
}

bool Config::IsInPrimaryZone(NodeId node_id) const {
  return !primary_zone.empty() && GetZone(node_id) == primary_zone;
}

GroupId Config::GetInitialGroupCount() const {
  return initial_group_count != 0 ? initial_group_count : GetGroupCount();
}

uint16_t Config::GetFirstPort() const {
  uint16_t first_port = UINT16_MAX;
  for (const auto& [node_id, node] : nodes) {
    first_port = std::min(first_port, std::ranges::min(node.GetPorts()));
  }
  return first_port;
}

GroupId Config::GetGroupCount() const { return GetNodes(NodeRole::kData).size() / kMemberCount; }

std::vector<NodeId> Config::GetNodes() const {
  return SelectNodes(*this, [](NodeId, const NodeConfig&) { return true; });
}

std::vector<NodeId> Config::GetNodes(NodeRole role) const {
  return SelectNodes(*this,
                     [&](NodeId node_id, const NodeConfig&) { return node_id.role == role; });
}

std::vector<NodeId> Config::GetNodesOfHost(std::string_view host) const {
  return SelectNodes(*this, [&](NodeId, const NodeConfig& node) { return node.host == host; });
}

Result<NodeId> Config::FindNode(std::string_view name) const {
  ASSIGN_OR_RETURN(const NodeId node_id, ParseNodeName(name));
  if (nodes.contains(node_id)) return node_id;
  return MakeError(sql_state::kUndefinedObject, "{} has no node {}", file.string(), name);
}

Result<std::vector<NodeId>> SelectLocalNodes(const Config& config, const std::string& host) {
  if (host.empty()) {
    for (const auto& [node_id, node] : config.nodes) {
      if (IsLoopbackHost(node.host)) continue;
      return MakeError(sql_state::kInvalidParameterValue,
                       "the cluster spans machines: name this one with --host, such as --host {}",
                       node.host);
    }
    return config.GetNodes();
  }
  std::vector<NodeId> node_ids = config.GetNodesOfHost(host);
  if (!node_ids.empty()) return node_ids;
  return MakeError(sql_state::kUndefinedObject, "{} has no node on host {}", config.file.string(),
                   host);
}

Status CheckName(std::string_view name) {
  const auto is_valid = [](char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '-';
  };
  if (!name.empty() && name.size() <= kMaxNameSize && std::ranges::all_of(name, is_valid))
    return {};
  return MakeError(sql_state::kInvalidParameterValue,
                   "must have 1 to {} ASCII letters, digits, underscores or hyphens", kMaxNameSize);
}

Result<NodeId> ParseNodeName(std::string_view name) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(name), '-');
  uint32_t group = 0;
  uint32_t index = 0;
  if (absl::SimpleAtoi(parts.back(), &index) &&
      (parts.size() != 3 || absl::SimpleAtoi(parts[1], &group)) && group < kMaxGroupCount) {
    for (const NodeRole role : {NodeRole::kManager, NodeRole::kData, NodeRole::kCoordinator}) {
      const NodeId node_id = {role, static_cast<GroupId>(group), static_cast<uint16_t>(index)};
      const uint32_t limit = role == NodeRole::kCoordinator ? kMaxCoordinatorCount : kMemberCount;
      if (index < limit && node_id.GetName() == name) return node_id;
    }
  }
  return MakeError(sql_state::kInvalidParameterValue,
                   "invalid node name {:?}: expected manager-MEMBER, data-GROUP-MEMBER or "
                   "coordinator-INDEX, with MEMBER below {}, GROUP below {} and INDEX below {}",
                   name, kMemberCount, kMaxGroupCount, kMaxCoordinatorCount);
}

std::vector<NodeId> GetGroupMembers(NodeId node_id) {
  std::vector<NodeId> members;
  for (node_id.index = 0; node_id.index < kMemberCount; ++node_id.index) members.push_back(node_id);
  return members;
}

std::string_view GetRoleName(NodeRole role) {
  constexpr std::array<std::string_view, 3> kNames = {"manager", "data", "coordinator"};
  return kNames[static_cast<size_t>(role)];
}

}  // namespace snapshard::cluster
