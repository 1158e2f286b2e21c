#include "cluster/resizing.h"

#include <fmt/ranges.h>

#include <thread>

#include "cluster/administration_client.h"
#include "cluster/launcher.h"
#include "cluster/node_status.h"
#include "cluster/placement.h"
#include "cluster/secrets.h"
#include "cluster/zones.h"

namespace snapshard::cluster {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(2);
constexpr Duration kRepeatInterval = std::chrono::milliseconds(50);

}  // namespace

std::vector<NodeId> ListGroupMembers(const Config& config, GroupId first_group, GroupId end_group) {
  std::vector<NodeId> members = config.GetNodes(NodeRole::kData);
  std::erase_if(members, [&](NodeId member) {
    return member.group < first_group || member.group >= end_group;
  });
  return members;
}

Status AddGroups(Config& config, int group_count, std::vector<std::string> hosts,
                 std::optional<uint16_t> first_port) {
  const GroupId first_group = config.GetGroupCount();
  if (first_group + group_count > kMaxGroupCount) {
    return MakeError(sql_state::kProgramLimitExceeded, "{} groups exceed the limit of {}",
                     first_group + group_count, kMaxGroupCount);
  }
  const bool has_zones = !config.host_zones.empty();
  for (std::string& host : hosts) {
    ASSIGN_OR_RETURN(host, ParseHostArgument(host, config.host_zones));
  }
  if (!has_zones && !config.host_zones.empty()) {
    return MakeError(sql_state::kInvalidParameterValue,
                     "--hosts names a zone, but {} has no table [zones]", config.file.string());
  }
  if (hosts.empty()) hosts = {config.nodes.begin()->second.host};
  ASSIGN_OR_RETURN(const auto nodes, PlaceNodes({.group_count = group_count,
                                                 .hosts = std::move(hosts),
                                                 .host_zones = config.host_zones,
                                                 .primary_zone = config.primary_zone}));
  config.initial_group_count = config.GetInitialGroupCount();
  for (const auto& [node_id, placed_node] : nodes) {
    if (node_id.role != NodeRole::kData) continue;
    ASSIGN_OR_RETURN(NodeConfig node, PlaceNode(config, NodeRole::kData, placed_node.host,
                                                first_port.value_or(config.GetFirstPort())));
    node.group_incarnation = node.generation = config.next_coordinator_generation;
    config.nodes[{NodeRole::kData, static_cast<GroupId>(first_group + node_id.group),
                  node_id.index}] = node;
  }
  return {};
}

void RemoveGroups(Config& config, GroupId first_group) {
  config.initial_group_count = config.GetInitialGroupCount();
  for (const NodeId member : ListGroupMembers(config, first_group)) {
    config.next_coordinator_generation =
        std::max(config.next_coordinator_generation, config.nodes.at(member).generation + 1);
    config.nodes.erase(member);
  }
}

Status WaitForMembers(const Config& config, const std::vector<NodeId>& members, Duration timeout) {
  return PollUntilOk(timeout, [&]() -> Status {
    for (const auto& [member, status] : QueryStatus(config, members)) {
      if (status.is_ready) continue;
      return MakeError(sql_state::kObjectNotInPrerequisiteState, "{} is {}", member.GetName(),
                       GetStateName(status.state));
    }
    return {};
  });
}

GroupId GetFinalGroupCount(const BucketLayout& layout) {
  return layout.IsInPhase(ResizePhase::kCopying) ? layout.resize->new_map.group_count
                                                 : layout.map.group_count;
}

std::string FormatResizeStatus(const ResizeStatus& status) {
  const std::optional<Resize>& resize = status.layout.resize;
  if (!resize) return fmt::format("The buckets are on {} groups", status.layout.map.group_count);
  ResizeReport total;
  std::vector<std::string> pending_work;
  for (size_t group = 0; group < status.reports.size(); ++group) {
    const ResizeReport& report = status.reports[group];
    total.copied_row_count += report.copied_row_count;
    total.estimated_row_count += std::max(report.estimated_row_count, report.copied_row_count);
    total.purged_row_count += report.purged_row_count;
    if (!report.pending_work.empty())
      pending_work.push_back(fmt::format("; group {} {}", group, report.pending_work));
  }
  constexpr size_t kMaxListedGroupCount = 4;
  if (pending_work.size() > kMaxListedGroupCount) {
    pending_work[kMaxListedGroupCount] =
        fmt::format("; and {} more", pending_work.size() - kMaxListedGroupCount);
    pending_work.resize(kMaxListedGroupCount + 1);
  }
  const std::string progress =
      resize->phase == ResizePhase::kCopying
          ? fmt::format("copied {} of about {} rows", total.copied_row_count,
                        total.estimated_row_count)
          : fmt::format("{}, purged {} rows",
                        resize->phase == ResizePhase::kCancelled ? "cancelled" : "switched",
                        total.purged_row_count);
  return fmt::format("{} to {} groups: {}{}", resize->old_map.group_count,
                     resize->new_map.group_count, progress, fmt::join(pending_work, ""));
}

Result<ResizeStatus> ResizeClient::SendRequest(const ResizeRequest& request) const {
  ASSIGN_OR_RETURN(const auto cluster_key, ReadClusterKey(config_));
  const auto loop = SystemEventLoop::Create();
  Result<std::string> reply = std::string();
  RETURN_IF_ERROR(PollUntilOk(timeout_, [&]() -> Status {
    for (const NodeId member : config_.GetNodes(NodeRole::kManager)) {
      AdministrationClient client(*loop, config_, cluster_key, member);
      reply = RunUntilDone(*loop, client.SendRequest(request, kRequestTimeout));
      if (reply.IsOk()) return {};
    }
    return MakeError(sql_state::kCannotConnectNow, "no manager answers as the primary: {}",
                     reply.GetStatus().GetError().message);
  }));
  ASSIGN_OR_RETURN(ResizeReply result, Decode<ResizeReply>(*reply));
  RETURN_IF_ERROR(result.rejection);
  return std::move(result.status);
}

Result<ResizeStatus> ResizeClient::ChangeLayout(const ResizeRequest& request) const {
  while (true) {
    ASSIGN_OR_RETURN(ResizeStatus status, SendRequest(request));
    if (status.layout.revision > request.base_revision) return status;
    std::this_thread::sleep_for(kRepeatInterval);
  }
}

}  // namespace snapshard::cluster
