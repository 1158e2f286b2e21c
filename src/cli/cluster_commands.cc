#include "cli/cluster_commands.h"

#include <algorithm>
#include <csignal>
#include <future>

#include "cli/archived_stop.h"
#include "cluster/administration.h"
#include "cluster/config_file.h"
#include "cluster/data_directory.h"
#include "cluster/fencing.h"
#include "cluster/files.h"
#include "cluster/launcher.h"
#include "cluster/membership.h"
#include "cluster/placement.h"
#include "cluster/secrets.h"
#include "cluster/stop_lock.h"
#include "cluster/superuser_urls.h"
#include "cluster/version_upgrade.h"
#include "cluster/zones.h"
#include "crypto/crypto.h"
#include "verify/verify.h"

namespace snapshard::cli {
namespace {

using cluster::Config;

Result<Config> LoadCluster(const ClusterOptions& options) {
  return cluster::LoadConfig(cluster::GetConfigFile(options.directory));
}

Result<std::vector<NodeId>> SelectNodes(const ClusterOptions& options, const Config& config) {
  ASSIGN_OR_RETURN(auto node_ids, SelectLocalNodes(config, options.host));
  if (!options.first_group) return node_ids;
  std::erase_if(node_ids, [&](NodeId node_id) {
    return node_id.role != NodeRole::kData || node_id.group < *options.first_group;
  });
  if (!node_ids.empty()) return node_ids;
  return MakeError(sql_state::kUndefinedObject,
                   "{} has no member of a group from {} on for this host", config.file.string(),
                   *options.first_group);
}

Result<Config> BuildConfig(const ClusterOptions& options, std::vector<std::string> hosts) {
  cluster::Topology topology = {.hosts = std::move(hosts),
                                .manager_hosts = options.manager_hosts,
                                .coordinator_hosts = options.coordinator_hosts,
                                .primary_zone = options.primary_zone};
  for (auto* arguments : {&topology.hosts, &topology.manager_hosts, &topology.coordinator_hosts}) {
    for (std::string& host : *arguments) {
      ASSIGN_OR_RETURN(host, cluster::ParseHostArgument(host, topology.host_zones));
    }
  }
  topology.group_count = options.group_count.value_or(topology.group_count);
  topology.coordinator_count = options.coordinator_count.value_or(topology.coordinator_count);
  topology.first_port = options.first_port.value_or(topology.first_port);
  Config config = {.cluster_id = GenerateSecureInteger(),
                   .host_zones = topology.host_zones,
                   .primary_zone = topology.primary_zone,
                   .file = cluster::GetConfigFile(options.directory)};
  ASSIGN_OR_RETURN(config.nodes, PlaceNodes(topology));
  config.database_name = options.database_name.value_or(config.database_name);
  config.event_loop_count = options.event_loop_count.value_or(0);
  if (!options.data_directory.empty()) config.data_directory = options.data_directory;
  for (const auto& [node_id, node] : config.nodes) {
    // On Debian a machine resolves its own name to a loopback address.
    if (!IsIpAddress(node.host) && !IsLoopbackHost(node.host)) config.listen_host = "::";
  }
  return config;
}

void CopyArchiveSettings(const Config& source, Config& config) {
  if (!source.archive_key_file.empty())
    config.archive_key_file = source.ResolvePath(source.archive_key_file);
  if (source.archive_location.find("://") == std::string::npos) {
    config.archive_location = source.ResolvePath(source.archive_location);
  } else {
    config.archive_location = source.archive_location;
    config.archive_credentials_file = source.ResolvePath(source.archive_credentials_file);
    config.archive_region = source.archive_region;
  }
}

// The configuration is written last, so that it exists only if the cluster is complete.
Status CreateCluster(const Config& config, const std::vector<NodeId>& local_nodes) {
  RETURN_IF_ERROR(CheckPorts(config, local_nodes));
  RETURN_IF_ERROR(cluster::CreatePrivateDirectories(config.file.parent_path()));
  RETURN_IF_ERROR(PrepareNodes(config, local_nodes));
  RETURN_IF_ERROR(GenerateSecrets(config));
  return SaveConfig(config);
}

template <typename T>
Status CheckOption(std::string_view name, const std::optional<T>& value, const auto& actual_value) {
  if (!value || *value == static_cast<T>(actual_value)) return {};
  return MakeError(sql_state::kInvalidParameterValue,
                   "{0} {1} applies only to a new cluster, and the existing one has {0} {2}", name,
                   *value, actual_value);
}

Status CheckCreationOptions(const ClusterOptions& options, const Config& config) {
  RETURN_IF_ERROR(CheckOption("--database", options.database_name, config.database_name));
  RETURN_IF_ERROR(CheckOption("--groups", options.group_count, config.GetGroupCount()));
  RETURN_IF_ERROR(CheckOption("--coordinators", options.coordinator_count,
                              config.GetNodes(NodeRole::kCoordinator).size()));
  RETURN_IF_ERROR(CheckOption("--event-loops", options.event_loop_count, config.event_loop_count));
  return CheckOption("--port", options.first_port, config.GetFirstPort());
}

Status WaitAndReport(const ClusterOptions& options, const Config& config) {
  RETURN_IF_ERROR(WaitUntilServing(config, std::chrono::seconds(options.timeout_s),
                                   /*needs_all_members=*/false));
  // A group tolerates a failure only once its last member has recovered, which is usually a moment
  // after it serves. A member that has much to copy must not hold up the command.
  constexpr Duration kRecoveryTimeout = std::chrono::seconds(5);
  const Status recovery = WaitUntilServing(config, kRecoveryTimeout, /*needs_all_members=*/true);
  if (!recovery.IsOk()) fmt::print("Recovery continues: {}\n", recovery.GetError().message);
  fmt::print("The cluster serves SQL. For its URLs: snapshard cluster url --dir {} --passfile\n",
             options.directory.string());
  return {};
}

Status PublishNewNode(const Config& config, NodeId node_id) {
  RETURN_IF_ERROR(PublishConfig(config, {node_id}, node_id.GetName()));
  if (HasSavedMembership(config)) return {};
  fmt::print("Start the node on {} with `snapshard cluster start {}`.\n",
             config.nodes.at(node_id).host, node_id.GetName());
  return {};
}

// An election, or a peer that has just started, needs only a moment.
Result<cluster::StopLock> WaitForStopLock(const Config& config, NodeId member, Duration timeout) {
  std::optional<cluster::StopLock> lock;
  const Status status = cluster::PollUntilOk(timeout, [&]() -> Status {
    ASSIGN_OR_RETURN(lock, cluster::StopLock::Acquire(config, member));
    return {};
  });
  if (lock) return *std::move(lock);
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "stopping {} would stop its group, because {}: pass --force to accept that",
                   member.GetName(), status.GetError().message);
}

// `config` has the successors of `members`.
Status FenceUnlessConfirmed(const ClusterOptions& options, const Config& config,
                            const std::vector<NodeId>& members) {
  if (options.is_confirmed) return {};
  const Status status =
      FenceReplacedMembers(config, members, std::chrono::seconds(options.quorum_timeout_s));
  if (status.IsOk()) return {};
  return MakeError(status.GetError().code,
                   "{}. If the replaced machine ever started with its data, commits could be lost. "
                   "Bring back the missing members, or run `snapshard cluster recover-group`, or "
                   "destroy that data and pass --old-data-destroyed",
                   status.GetError().message);
}

Status PromoteAndReport(const Config& config, NodeId target) {
  RETURN_IF_ERROR(cluster::SwitchPrimary(config, target));
  fmt::print("{} is the primary\n", target.GetName());
  return {};
}

}  // namespace

Result<FileDescriptor> LockConfig(const ClusterOptions& options) {
  return cluster::AcquireDirectoryLock(cluster::GetConfigFile(options.directory).parent_path());
}

Status CheckZoneRisks(const ClusterOptions& options, const Config& old_config,
                      const Config& new_config) {
  const std::vector<cluster::ZoneRisk> risks = FindAddedZoneRisks(old_config, new_config);
  if (risks.empty() || options.allows_zone_risk) return {};
  return MakeError(sql_state::kInvalidParameterValue,
                   "after this change, {}: pass --allow-zone-risk to accept that",
                   risks.front().ToString());
}

Status PublishConfig(const Config& config, const std::vector<NodeId>& changed_nodes,
                     const std::string& subject) {
  RETURN_IF_ERROR(SaveConfig(config));
  std::vector<NodeId> node_ids = config.GetNodes();
  for (const NodeId node_id : changed_nodes) std::erase(node_ids, node_id);
  if (const Status status = ReloadChangedMembership(config, node_ids); !status.IsOk()) {
    return MakeError(status.GetError().code, "the change of {} is saved in {}, but {}", subject,
                     config.file.string(), status.GetError().message);
  }
  for (const cluster::ZoneRisk& risk : FindZoneRisks(config, {})) {
    fmt::print(stderr, "Warning: {}\n", risk.ToString());
  }
  if (!IsLocalCluster(config)) fmt::print("{}\n", DescribeDistribution(config));
  return {};
}

bool IsLocalCluster(const Config& config) {
  return SelectLocalNodes(config, "").IsOk() && !HasSavedMembership(config);
}

Status ReloadChangedMembership(const Config& config, std::vector<NodeId> node_ids) {
  if (HasSavedMembership(config)) return {};
  return ReloadLocalNodes(config, std::move(node_ids)).GetStatus();
}

std::string DescribeDistribution(const Config& config) {
  if (HasSavedMembership(config)) return "The agents pass the change on to every host.";
  return fmt::format("Copy {} to every host, and run `snapshard cluster reload` there.",
                     config.file.string());
}

Status InitializeLocalCluster(const ClusterOptions& options, const Config* standby_source) {
  ASSIGN_OR_RETURN(Config config, BuildConfig(options, {"127.0.0.1"}));
  if (standby_source != nullptr) CopyArchiveSettings(*standby_source, config);
  return CreateCluster(config, {});
}

Status InitializeCluster(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, BuildConfig(options, options.hosts));
  if (cluster::DoesFileExist(config.file)) {
    return MakeError(sql_state::kDuplicateObject, "{} exists already", config.file.string());
  }
  RETURN_IF_ERROR(CreateCluster(config, {}));
  fmt::print(
      "Wrote {} with {} nodes. Copy its directory to every host, and run there:\n"
      "  snapshard cluster up --dir DIRECTORY --host HOST --create\n",
      config.file.string(), config.nodes.size());
  return {};
}

Status PrepareHost(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  ASSIGN_OR_RETURN(const auto node_ids, SelectNodes(options, config));
  RETURN_IF_ERROR(PrepareNodes(config, node_ids));
  for (const NodeId node_id : node_ids) fmt::print("{}\n", node_id.GetName());
  return {};
}

Status StartCluster(const ClusterOptions& options) {
  if (options.host.empty() && !cluster::DoesFileExist(cluster::GetConfigFile(options.directory))) {
    ASSIGN_OR_RETURN(const Config config, BuildConfig(options, {"127.0.0.1"}));
    RETURN_IF_ERROR(CreateCluster(config, config.GetNodes()));
  }
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  RETURN_IF_ERROR(CheckCreationOptions(options, config));
  ASSIGN_OR_RETURN(const auto node_ids, SelectNodes(options, config));
  if (options.is_new_cluster) RETURN_IF_ERROR(PrepareNodes(config, node_ids));
  RETURN_IF_ERROR(StartNodes(config, node_ids));
  if (options.host.empty()) return WaitAndReport(options, config);
  fmt::print("{} nodes run on {}\n", node_ids.size(), options.host);
  return {};
}

Status WaitForCluster(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  return WaitUntilServing(config, std::chrono::seconds(options.timeout_s),
                          options.needs_all_members);
}

Status StopCluster(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  return config.archive_location.empty() ? StopAllNodes(config) : StopArchivedCluster(config);
}

Status StartNode(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  ASSIGN_OR_RETURN(const NodeId node_id, config.FindNode(options.node_name));
  return StartNodes(config, {node_id});
}

Status StopNode(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  ASSIGN_OR_RETURN(const NodeId node_id, config.FindNode(options.node_name));
  std::optional<cluster::StopLock> lock;
  if (!options.is_forced && node_id.role != NodeRole::kCoordinator &&
      cluster::FindNodeProcess(config, node_id)) {
    ASSIGN_OR_RETURN(
        lock, WaitForStopLock(config, node_id, std::chrono::seconds(options.quorum_timeout_s)));
  }
  RETURN_IF_ERROR(StopNodes(config, {node_id}, SIGTERM));
  return CheckIsDown(config, node_id);
}

Status PrintUrls(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  ASSIGN_OR_RETURN(const auto urls, options.uses_password_file ? BuildUrlsWithPasswordFile(config)
                                                               : BuildUrlsWithPassword(config));
  for (const std::string& url : urls) fmt::print("{}\n", url);
  return {};
}

Status PrintStatus(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  const cluster::ClusterStatus status = QueryStatus(config, config.GetNodes());
  fmt::print(
      "{}", options.is_json ? FormatStatusJson(config, status) : FormatStatusTable(config, status));
  return {};
}

Status PrintPrometheusTargets(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  fmt::print("{}", cluster::FormatPrometheusTargets(config));
  return {};
}

Status VerifyCluster(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  return verify::VerifyCluster(config, std::chrono::seconds(options.timeout_s));
}

Status ReloadNodes(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  ASSIGN_OR_RETURN(const size_t node_count, ReloadLocalNodes(config, config.GetNodes()));
  fmt::print("Sent SIGHUP to {} nodes\n", node_count);
  return {};
}

Status SwitchPrimary(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  ASSIGN_OR_RETURN(const NodeId target, config.FindNode(options.node_name));
  return PromoteAndReport(config, target);
}

Status RebalancePrimaries(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  RETURN_IF_ERROR(WaitUntilServing(config, std::chrono::seconds(options.timeout_s),
                                   /*needs_all_members=*/false));
  for (const NodeId target : PlanRebalance(config, QueryStatus(config, config.GetNodes()))) {
    RETURN_IF_ERROR(PromoteAndReport(config, target));
  }
  return {};
}

Status RaiseVersion(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  RETURN_IF_ERROR(RaiseClusterVersion(config, std::chrono::seconds(options.timeout_s)));
  fmt::print("The cluster version is {}.\n", kMaxClusterVersion);
  return {};
}

Status ReplaceMember(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockConfig(options));
  ASSIGN_OR_RETURN(Config config, LoadCluster(options));
  ASSIGN_OR_RETURN(const NodeId member, config.FindNode(options.node_name));
  ASSIGN_OR_RETURN(const std::string host, RegisterHost(config, options.host));
  RETURN_IF_ERROR(CheckIsDown(config, member));
  Config new_config = config;
  RETURN_IF_ERROR(cluster::ReplaceMember(new_config, member, host,
                                         options.first_port.value_or(config.GetFirstPort())));
  RETURN_IF_ERROR(CheckZoneRisks(options, config, new_config));
  RETURN_IF_ERROR(FenceUnlessConfirmed(options, new_config, {member}));
  return PublishNewNode(new_config, member);
}

Status ReplaceHost(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockConfig(options));
  ASSIGN_OR_RETURN(Config config, LoadCluster(options));
  ASSIGN_OR_RETURN(const std::string host, RegisterHost(config, options.host));
  std::vector<NodeId> members = config.GetNodesOfHost(options.target_host);
  std::erase_if(members, [](NodeId node_id) { return node_id.role == NodeRole::kCoordinator; });
  if (members.empty()) {
    return MakeError(sql_state::kUndefinedObject, "{} has no member on host {}",
                     config.file.string(), options.target_host);
  }
  // Each check of a silent host takes seconds.
  std::vector<std::future<Status>> checks;
  checks.reserve(members.size());
  for (const NodeId member : members)
    checks.push_back(
        std::async(std::launch::async, cluster::CheckIsDown, std::cref(config), member));
  for (std::future<Status>& check : checks) RETURN_IF_ERROR(check.get());
  Config new_config = config;
  for (const NodeId member : members) {
    RETURN_IF_ERROR(cluster::ReplaceMember(new_config, member, host,
                                           options.first_port.value_or(config.GetFirstPort())));
  }
  RETURN_IF_ERROR(CheckZoneRisks(options, config, new_config));
  RETURN_IF_ERROR(CheckPorts(new_config, members));
  RETURN_IF_ERROR(FenceUnlessConfirmed(options, new_config, members));
  RETURN_IF_ERROR(PublishConfig(new_config, members, options.target_host));
  // The agent starts a data member once the managers have logged its generation.
  std::vector<NodeId> started_members = members;
  if (HasSavedMembership(new_config))
    std::erase_if(started_members, [](NodeId member) { return member.role == NodeRole::kData; });
  RETURN_IF_ERROR(StartNodes(new_config, started_members));
  fmt::print("The {} members of {} have moved to {}\n", members.size(), options.target_host, host);
  return {};
}

Status AddCoordinator(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockConfig(options));
  ASSIGN_OR_RETURN(Config config, LoadCluster(options));
  ASSIGN_OR_RETURN(const std::string host, RegisterHost(config, options.host));
  ASSIGN_OR_RETURN(
      const NodeId node_id,
      cluster::AddCoordinator(config, host, options.first_port.value_or(config.GetFirstPort())));
  return PublishNewNode(config, node_id);
}

Status RemoveCoordinator(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockConfig(options));
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  ASSIGN_OR_RETURN(const NodeId node_id, config.FindNode(options.node_name));
  Config new_config = config;
  RETURN_IF_ERROR(cluster::RemoveCoordinator(new_config, node_id));
  RETURN_IF_ERROR(CheckZoneRisks(options, config, new_config));
  RETURN_IF_ERROR(StopNode(options));
  return PublishConfig(new_config, {node_id}, node_id.GetName());
}

}  // namespace snapshard::cli
