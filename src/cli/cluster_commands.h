#pragma once

// The actions of `snapshard cluster`. They print their results to stdout.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/config.h"
#include "common/status.h"
#include "files/file_descriptor.h"
#include "files/file_system.h"

namespace snapshard::cli {

// Each command reads only the options that it declares.
struct ClusterOptions {
  Path directory;
  std::string node_name;
  std::string host;
  std::string target_host;
  uint32_t max_member_count = 0;
  std::optional<std::string> database_name;
  std::optional<int> group_count;
  std::optional<int> first_group;
  int changed_group_count = 1;
  std::optional<int> max_rows_per_second;
  std::optional<int> drain_ms;
  std::optional<int> coordinator_count;
  std::optional<int> event_loop_count;
  std::optional<uint16_t> first_port;
  std::vector<std::string> hosts;
  std::vector<std::string> manager_hosts;
  std::vector<std::string> coordinator_hosts;
  std::string primary_zone;
  std::string data_directory;
  bool allows_zone_risk = false;
  bool is_new_cluster = false;
  bool needs_all_members = false;
  bool uses_password_file = false;
  bool is_json = false;
  bool is_forced = false;
  bool is_confirmed = false;
  int timeout_s = 120;
  int quorum_timeout_s = 15;
};

// A command that rewrites the configuration holds this lock from before it reads the file.
Result<FileDescriptor> LockConfig(const ClusterOptions& options);
Status CheckZoneRisks(const ClusterOptions& options, const cluster::Config& old_config,
                      const cluster::Config& new_config);
// Saves `config`, and reloads the other local nodes. `subject` is the name of the node, host or
// group of `changed_nodes`.
Status PublishConfig(const cluster::Config& config, const std::vector<NodeId>& changed_nodes,
                     const std::string& subject);

// Whether all nodes are on loopback, and the commands rather than agents start them.
bool IsLocalCluster(const cluster::Config& config);
// After a change of the membership, reloads `node_ids`, unless this host's agent does.
Status ReloadChangedMembership(const cluster::Config& config, std::vector<NodeId> node_ids);
// Returns a sentence on how the other hosts learn of a change that was saved in `config.file`.
std::string DescribeDistribution(const cluster::Config& config);

// Writes the configuration and secrets of a cluster on loopback, without data directories.
// A standby gets the archive settings of `standby_source`, which is null for another cluster.
Status InitializeLocalCluster(const ClusterOptions& options, const cluster::Config* standby_source);
Status InitializeCluster(const ClusterOptions& options);
Status PrepareHost(const ClusterOptions& options);
Status StartCluster(const ClusterOptions& options);
Status WaitForCluster(const ClusterOptions& options);
Status StopCluster(const ClusterOptions& options);
Status StartNode(const ClusterOptions& options);
Status StopNode(const ClusterOptions& options);
Status PrintUrls(const ClusterOptions& options);
Status PrintStatus(const ClusterOptions& options);
Status PrintPrometheusTargets(const ClusterOptions& options);
Status VerifyCluster(const ClusterOptions& options);
Status ReloadNodes(const ClusterOptions& options);
Status SwitchPrimary(const ClusterOptions& options);
Status RebalancePrimaries(const ClusterOptions& options);
Status RaiseVersion(const ClusterOptions& options);
Status ReplaceMember(const ClusterOptions& options);
Status ReplaceHost(const ClusterOptions& options);
Status AddCoordinator(const ClusterOptions& options);
Status RemoveCoordinator(const ClusterOptions& options);

}  // namespace snapshard::cli
