#include "cli/resize_commands.h"

#include <fmt/ranges.h>

#include <csignal>
#include <thread>

#include "cluster/config_file.h"
#include "cluster/disk_space.h"
#include "cluster/files.h"
#include "cluster/launcher.h"
#include "cluster/resizing.h"
#include "files/system_file_system.h"

namespace snapshard::cli {
namespace {

using cluster::Config;
using cluster::ResizeClient;

constexpr std::chrono::seconds kProgressInterval{1};

Result<Config> LoadCluster(const ClusterOptions& options) {
  return cluster::LoadConfig(cluster::GetConfigFile(options.directory));
}

// Fails unless every group of `config` has buckets, and no others.
Status CheckIsSettled(const Config& config, const BucketLayout& layout) {
  if (layout.resize) {
    const GroupId group_count = cluster::GetFinalGroupCount(layout);
    return MakeError(sql_state::kObjectInUse,
                     "a resize to {0} groups is in progress: finish it with `snapshard cluster "
                     "resize --groups {0}`",
                     group_count);
  }
  if (layout.map.group_count == config.GetGroupCount()) return {};
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "{} has {} groups, but {} have buckets: run `snapshard cluster resize --groups` "
                   "with one of these numbers",
                   config.file.string(), config.GetGroupCount(), layout.map.group_count);
}

Result<Config> LoadSettledCluster(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(Config config, LoadCluster(options));
  ASSIGN_OR_RETURN(const ResizeStatus status,
                   ResizeClient(config, std::chrono::seconds(options.timeout_s)).SendRequest({}));
  RETURN_IF_ERROR(CheckIsSettled(config, status.layout));
  return config;
}

Status PublishGroups(const Config& config) {
  RETURN_IF_ERROR(SaveConfig(config));
  return ReloadChangedMembership(config, config.GetNodes());
}

// Requires: the groups from `group_count` on have left.
Status RetireGroups(const ClusterOptions& options, ResizeClient& client, GroupId group_count) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, cluster::AcquireDirectoryLock(options.directory));
  ASSIGN_OR_RETURN(Config config, LoadCluster(options));
  const std::vector<NodeId> members = cluster::ListGroupMembers(config, group_count);
  if (members.empty()) return {};
  // Another command may have started a resize before the lock was acquired.
  ASSIGN_OR_RETURN(const ResizeStatus status, client.SendRequest({}));
  if (status.layout.GetActiveGroupCount() > group_count) return {};
  const bool is_local = IsLocalCluster(config);
  if (is_local) RETURN_IF_ERROR(StopNodes(config, members, SIGKILL));
  cluster::RemoveGroups(config, group_count);
  if (!is_local) {
    RETURN_IF_ERROR(PublishGroups(config));
    fmt::print("{} The nodes of the groups from {} on then stop. Delete their data directories.\n",
               DescribeDistribution(config), group_count);
    return {};
  }
  // A repetition no longer finds `members` in the file, so a failed reload must not skip this.
  RETURN_IF_ERROR(SaveConfig(config));
  Status removal;
  for (const NodeId member : members) {
    if (removal.IsOk()) removal = GetSystemFileSystem().Remove(config.GetDataDirectory(member));
  }
  RETURN_IF_ERROR(ReloadLocalNodes(config, config.GetNodes()).GetStatus());
  return removal;
}

// Starts the resize, or changes its options. Returns the status afterwards.
Result<ResizeStatus> StartResize(const ClusterOptions& options, ResizeClient& client,
                                 GroupId group_count) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, cluster::AcquireDirectoryLock(options.directory));
  ASSIGN_OR_RETURN(Config config, LoadCluster(options));
  if (group_count > config.GetGroupCount()) {
    return MakeError(sql_state::kInvalidParameterValue,
                     "--groups is {}, but {} has only {}: use `snapshard cluster add-group`",
                     group_count, config.file.string(), config.GetGroupCount());
  }
  ASSIGN_OR_RETURN(ResizeStatus status, client.SendRequest({}));
  const BucketLayout& layout = status.layout;
  ResizeOptions resize_options = layout.resize ? layout.resize->options : ResizeOptions();
  resize_options.max_rows_per_second =
      options.max_rows_per_second.value_or(resize_options.max_rows_per_second);
  resize_options.drain_ms = options.drain_ms.value_or(resize_options.drain_ms);
  if (cluster::GetFinalGroupCount(layout) == group_count &&
      (!layout.resize || layout.resize->options == resize_options))
    return status;
  if (config.initial_group_count == 0) {
    config.initial_group_count = config.GetGroupCount();
    RETURN_IF_ERROR(SaveConfig(config));
  }
  if (!layout.resize && group_count > layout.map.group_count) {
    const std::vector<NodeId> members =
        cluster::ListGroupMembers(config, layout.map.group_count, group_count);
    if (IsLocalCluster(config)) RETURN_IF_ERROR(StartNodes(config, members));
    RETURN_IF_ERROR(
        cluster::WaitForMembers(config, members, std::chrono::seconds(options.timeout_s)));
  }
  if (!layout.resize) {
    RETURN_IF_ERROR(
        cluster::CheckSpaceForResize(cluster::QueryDiskUsage(config), layout.map, group_count));
  }
  return client.ChangeLayout(
      {ResizeRequest::Action::kStart, layout.revision, group_count, resize_options});
}

// Every step can be repeated, so an interrupted command resumes by calling this again.
Status RunResize(const ClusterOptions& options, const Config& config, GroupId group_count) {
  ResizeClient client(config, std::chrono::seconds(options.timeout_s));
  ASSIGN_OR_RETURN(ResizeStatus status, StartResize(options, client, group_count));
  for (std::string previous_text;;) {
    if (cluster::GetFinalGroupCount(status.layout) != group_count)
      return MakeError(sql_state::kQueryCanceled, "the resize to {} groups was cancelled",
                       group_count);
    const std::string text = cluster::FormatResizeStatus(status);
    if (text != std::exchange(previous_text, text)) fmt::print("{}\n", text);
    std::ignore = std::fflush(stdout);
    if (!status.layout.resize) return RetireGroups(options, client, group_count);
    std::this_thread::sleep_for(kProgressInterval);
    ASSIGN_OR_RETURN(status, client.SendRequest({}));
  }
}

Result<Config> ConfigureNewGroups(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, cluster::AcquireDirectoryLock(options.directory));
  ASSIGN_OR_RETURN(Config config, LoadSettledCluster(options));
  const GroupId first_group = config.GetGroupCount();
  if (options.hosts.empty() != IsLocalCluster(config)) {
    return MakeError(sql_state::kInvalidParameterValue,
                     "--hosts is required if, and only if, the cluster spans machines");
  }
  RETURN_IF_ERROR(
      cluster::AddGroups(config, options.changed_group_count, options.hosts, options.first_port));
  RETURN_IF_ERROR(cluster::ParseConfig(FormatConfig(config), config.file).GetStatus());
  if (IsLocalCluster(config)) {
    const std::vector<NodeId> members = cluster::ListGroupMembers(config, first_group);
    RETURN_IF_ERROR(CheckPorts(config, members));
    RETURN_IF_ERROR(PrepareNodes(config, members));
  }
  RETURN_IF_ERROR(PublishGroups(config));
  return config;
}

}  // namespace

Status AddGroups(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, ConfigureNewGroups(options));
  if (IsLocalCluster(config)) return RunResize(options, config, config.GetGroupCount());
  fmt::print(
      "{} Then run:\n"
      "  snapshard cluster up --dir DIRECTORY --host HOST --create --first-group {}   on each of "
      "{}\n"
      "  snapshard cluster resize --dir DIRECTORY --groups {}\n",
      DescribeDistribution(config), config.GetGroupCount() - options.changed_group_count,
      fmt::join(options.hosts, ", "), config.GetGroupCount());
  return {};
}

Status RemoveGroups(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, LoadSettledCluster(options));
  if (options.changed_group_count >= config.GetGroupCount()) {
    return MakeError(sql_state::kInvalidParameterValue,
                     "cannot remove {} of {} groups: one must remain", options.changed_group_count,
                     config.GetGroupCount());
  }
  return RunResize(options, config, config.GetGroupCount() - options.changed_group_count);
}

Status ResizeCluster(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  if (options.group_count) return RunResize(options, config, *options.group_count);
  if (options.max_rows_per_second || options.drain_ms)
    return MakeError(sql_state::kInvalidParameterValue,
                     "--max-rows-per-second and --drain-ms need --groups");
  ASSIGN_OR_RETURN(const ResizeStatus status,
                   ResizeClient(config, std::chrono::seconds(options.timeout_s)).SendRequest({}));
  fmt::print("{}\n", cluster::FormatResizeStatus(status));
  return {};
}

Status CancelResize(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Config config, LoadCluster(options));
  ResizeClient client(config, std::chrono::seconds(options.timeout_s));
  ASSIGN_OR_RETURN(ResizeStatus status, client.SendRequest({}));
  const bool has_unused_groups =
      !status.layout.resize && config.GetGroupCount() > status.layout.map.group_count;
  if (!has_unused_groups && !status.layout.IsInPhase(ResizePhase::kCancelled)) {
    const GroupId group_count = status.layout.map.group_count;
    do {
      ASSIGN_OR_RETURN(
          status, client.ChangeLayout({ResizeRequest::Action::kCancel, status.layout.revision}));
    } while (cluster::GetFinalGroupCount(status.layout) != group_count);
  }
  return RunResize(options, config, status.layout.map.group_count);
}

}  // namespace snapshard::cli
