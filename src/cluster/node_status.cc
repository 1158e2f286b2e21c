#include "cluster/node_status.h"

#include <boost/json.hpp>

#include <algorithm>
#include <array>

#include "cluster/data_directory.h"
#include "cluster/http.h"
#include "cluster/zones.h"

namespace snapshard::cluster {
namespace {

constexpr Duration kStatusTimeout = std::chrono::milliseconds(1500);
constexpr std::array<std::string_view, 5> kStateNames = {"down", "recovering", "standby", "primary",
                                                         "up"};

constexpr std::array<std::pair<std::string_view, MemberSet GroupView::*>, 4> kGroupViewFields = {{
    {"connected_peers", &GroupView::connected_peers},
    {"current_standbys", &GroupView::current_standbys},
    {"awaited_peers", &GroupView::awaited_peers},
    {"non_voters", &GroupView::non_voters},
}};

// Each set is an array of member indexes.
boost::json::value FormatGroupView(const std::optional<GroupView>& view) {
  if (!view) return nullptr;
  boost::json::object fields;
  for (const auto& [name, members] : kGroupViewFields) {
    boost::json::array& indexes = fields[name].emplace_array();
    for (uint16_t index = 0; index < kMemberCount; ++index) {
      if (((*view).*members)[index]) indexes.emplace_back(index);
    }
  }
  return fields;
}

std::optional<GroupView> ParseGroupView(boost::json::value& document) {
  if (!document.is_object()) return std::nullopt;
  GroupView view;
  for (const auto& [name, members] : kGroupViewFields) {
    const boost::json::array* indexes = document.get_object()[name].if_array();
    for (uint16_t index = 0; indexes != nullptr && index < kMemberCount; ++index)
      (view.*members)[index] = std::ranges::count(*indexes, boost::json::value(index)) > 0;
  }
  return view;
}

// Returns kDown if another program or node has answered on the address.
NodeStatus ParseNodeStatus(uint64_t cluster_id, NodeId node_id, std::string_view body) {
  boost::json::error_code error;
  boost::json::value document = boost::json::parse(body, error);
  if (!document.is_object()) return {};
  boost::json::object& fields = document.get_object();
  const auto state = std::ranges::find_if(kStateNames, [&](std::string_view name) {
    return fields["state"] == boost::json::value(name);
  });
  if (fields["cluster_id"] != fmt::format("{:016x}", cluster_id).c_str() ||
      fields["name"] != node_id.GetName().c_str() || state == kStateNames.end()) {
    return {};
  }
  return {.state = static_cast<NodeState>(state - kStateNames.begin()),
          .pid = fields["pid"].to_number<pid_t>(error),
          .is_ready = fields["is_ready"] == true,
          .group_view = ParseGroupView(fields["group_view"]),
          .reaches_all_groups = fields["reaches_all_groups"] == true,
          .reload_count = fields["reload_count"].to_number<uint64_t>(error),
          .reload_error =
              fields["reload_error"].is_string() ? fields["reload_error"].get_string().c_str() : "",
          .cluster_version = fields["cluster_version"].to_number<ClusterVersion>(error),
          .max_cluster_version = fields["max_cluster_version"].to_number<ClusterVersion>(error)};
}

std::string FormatVersions(const NodeStatus& status) {
  if (status.cluster_version == 0) return "-";
  return fmt::format("{}/{}", status.cluster_version, status.max_cluster_version);
}

}  // namespace

std::string_view GetStateName(NodeState state) { return kStateNames[static_cast<size_t>(state)]; }

std::string FormatNodeStatus(uint64_t cluster_id, NodeId node_id, const NodeStatus& status) {
  return serialize(boost::json::object{{"cluster_id", fmt::format("{:016x}", cluster_id)},
                                       {"name", node_id.GetName()},
                                       {"state", GetStateName(status.state)},
                                       {"pid", status.pid.value_or(0)},
                                       {"is_ready", status.is_ready},
                                       {"group_view", FormatGroupView(status.group_view)},
                                       {"reaches_all_groups", status.reaches_all_groups},
                                       {"reload_count", status.reload_count},
                                       {"reload_error", status.reload_error},
                                       {"cluster_version", status.cluster_version},
                                       {"max_cluster_version", status.max_cluster_version}}) +
         "\n";
}

Task<ClusterStatus> QueryStatus(SystemEventLoop& loop, const Config& config,
                                std::vector<NodeId> node_ids) {
  std::vector<Address> addresses;
  addresses.reserve(node_ids.size());
  for (const NodeId node_id : node_ids) {
    addresses.push_back(config.nodes.at(node_id).GetMetricsAddress());
  }
  const auto bodies = co_await FetchAll(loop, addresses, "/status", kStatusTimeout);
  ClusterStatus cluster_status;
  for (size_t index = 0; index < node_ids.size(); ++index) {
    cluster_status[node_ids[index]] =
        ParseNodeStatus(config.cluster_id, node_ids[index], bodies[index].value_or(""));
  }
  co_return cluster_status;
}

ClusterStatus QueryStatus(const Config& config, const std::vector<NodeId>& node_ids) {
  const auto loop = SystemEventLoop::Create();
  ClusterStatus cluster_status = RunUntilDone(*loop, QueryStatus(*loop, config, node_ids));
  for (auto& [node_id, status] : cluster_status) {
    if (!status.pid) status.pid = FindNodeProcess(config, node_id);
  }
  return cluster_status;
}

std::optional<NodeId> FindPrimary(const ClusterStatus& status, NodeId member) {
  for (const NodeId candidate : GetGroupMembers(member)) {
    if (status.at(candidate).state == NodeState::kPrimary) return candidate;
  }
  return std::nullopt;
}

std::string FormatStatusJson(const Config& config, const ClusterStatus& cluster_status) {
  using boost::json::value;
  boost::json::array nodes;
  for (const auto& [node_id, status] : cluster_status) {
    const NodeConfig& node = config.nodes.at(node_id);
    nodes.push_back(boost::json::object{
        {"name", node_id.GetName()},
        {"role", GetRoleName(node_id.role)},
        {"group", node_id.role == NodeRole::kData ? value(node_id.group) : value()},
        {"zone", config.host_zones.empty() ? value() : value(config.GetZone(node_id))},
        {"state", GetStateName(status.state)},
        {"pid", status.pid ? value(*status.pid) : value()},
        {"cluster_version", status.cluster_version != 0 ? value(status.cluster_version) : value()},
        {"max_cluster_version",
         status.max_cluster_version != 0 ? value(status.max_cluster_version) : value()},
        {"address", node.GetMainAddress().ToString()},
        {"link_address", node.GetLinkAddress().ToString()},
        {"metrics_address", node.GetMetricsAddress().ToString()},
        {"data_dir", config.GetDataDirectory(node_id).string()},
        {"log_file", config.GetLogFile(node_id).string()}});
  }
  boost::json::array risks;
  for (const ZoneRisk& risk : FindZoneRisks(config, cluster_status)) {
    risks.push_back(boost::json::object{{"zone", risk.zone},
                                        {"groups", boost::json::value_from(risk.groups)},
                                        {"loses_all_coordinators", risk.loses_all_coordinators}});
  }
  return serialize(boost::json::object{{"nodes", nodes}, {"zone_risks", risks}}) + "\n";
}

std::string FormatStatusTable(const Config& config, const ClusterStatus& cluster_status) {
  constexpr std::string_view kRowFormat = "{:<16} {:<12} {:<6} {:<11} {:<8} {}{:<21} {}\n";
  const auto format_zone = [&](std::string_view zone) {
    return config.host_zones.empty() ? "" : fmt::format("{:<16} ", zone);
  };
  std::string table = fmt::format(kRowFormat, "NAME", "ROLE", "GROUP", "STATE", "PID",
                                  format_zone("ZONE"), "ADDRESS", "VERSION");
  for (const auto& [node_id, status] : cluster_status) {
    table +=
        fmt::format(kRowFormat, node_id.GetName(), GetRoleName(node_id.role),
                    node_id.role == NodeRole::kData ? std::to_string(node_id.group) : "-",
                    GetStateName(status.state), status.pid ? std::to_string(*status.pid) : "-",
                    format_zone(config.GetZone(node_id)),
                    config.nodes.at(node_id).GetMainAddress().ToString(), FormatVersions(status));
  }
  for (const ZoneRisk& risk : FindZoneRisks(config, cluster_status)) {
    table += fmt::format("Warning: {}\n", risk.ToString());
  }
  return table;
}

std::string FormatPrometheusTargets(const Config& config) {
  boost::json::array targets;
  for (const auto& [node_id, node] : config.nodes) {
    boost::json::object labels = {{"node", node_id.GetName()}, {"role", GetRoleName(node_id.role)}};
    if (node_id.role == NodeRole::kData) labels["group"] = std::to_string(node_id.group);
    if (node_id.role == NodeRole::kManager) labels["group"] = "manager";
    if (!config.host_zones.empty()) labels["zone"] = config.GetZone(node_id);
    boost::json::array addresses;
    addresses.emplace_back(node.GetMetricsAddress().ToString());
    targets.push_back(boost::json::object{{"targets", addresses}, {"labels", labels}});
  }
  return serialize(targets) + "\n";
}

}  // namespace snapshard::cluster
