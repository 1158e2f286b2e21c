#include "cli/recovery_command.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <iostream>

#include "archive/group_recovery.h"
#include "archive/lost_commits.h"
#include "cli/archive_settings.h"
#include "cli/host_restore.h"
#include "cluster/administration.h"
#include "cluster/config_file.h"
#include "cluster/data_directory.h"
#include "cluster/launcher.h"
#include "cluster/manager_client.h"
#include "cluster/membership.h"
#include "cluster/zones.h"
#include "common/cluster_version.h"

namespace snapshard::cli {
namespace {

using archive::GroupArchive;
using archive::GroupRecoveryPlan;
using cluster::Config;
using replication::LogRequirement;

ReplicationOptions BuildReplicationOptions(const Config& config, NodeId survivor) {
  ReplicationOptions options;
  options.is_founding_member = false;
  for (const NodeId member : cluster::GetGroupMembers(survivor))
    options.member_generations[member.index] = config.nodes.at(member).generation;
  return options;
}

Task<Status> StoreResult(Result<GroupRecoveryPlan> result, GroupRecoveryPlan& plan) {
  CO_ASSIGN_OR_RETURN(plan, std::move(result));
  co_return Status();
}

Result<uint64_t> WriteLostCommits(const GroupArchive& manager_archive,
                                  const archive::RestorePlan& plan, const Path& path) {
  std::ofstream file(path);
  file << "transaction_id,outcome,commit_time,groups\n";
  uint64_t commit_count = 0;
  RETURN_IF_ERROR(VisitLostCommits(manager_archive, plan, [&](const archive::LostCommit& commit) {
    ++commit_count;
    file << fmt::format(
        "{},{},{},{}\n", commit.transaction_id, commit.is_outcome_known ? "committed" : "unknown",
        commit.time ? archive::FormatTimestamp(*commit.time) : "", fmt::join(commit.groups, " "));
    return Status();
  }));
  if (!file.flush()) return MakeError(sql_state::kIoError, "could not write {}", path.string());
  return commit_count;
}

// The other groups cannot undo their parts of the lost commits, so only a restore of all groups
// keeps the transactions whole. `store` is null without an archive.
Status ReportLoss(const Config& config, archive::ObjectStore* store, std::string_view reason) {
  if (store == nullptr) {
    return MakeError(sql_state::kDataCorrupted,
                     "{}, and the cluster has no archive_location: restore a backup", reason);
  }
  const GroupArchive archive(*store, config.cluster_id, {NodeRole::kManager});
  ASSIGN_OR_RETURN(const archive::RestoreTarget target, FindLastRestorableTarget(archive));
  ASSIGN_OR_RETURN(const archive::RestorePlan plan, PlanRestore(archive, target));
  const Path path = config.ResolvePath("lost-commits.csv");
  ASSIGN_OR_RETURN(const uint64_t commit_count, WriteLostCommits(archive, plan, path));
  fmt::print(
      "This restores a new cluster with whole transactions, and with new transaction IDs:\n"
      "  snapshard archive restore {} --cluster-id {:016x} --time {} --dir DIRECTORY\n"
      "It omits the {} transactions in {}, and any that no group has archived.\n",
      config.archive_location, config.cluster_id, archive::FormatTimestamp(*target.time),
      commit_count, path.string());
  return MakeError(sql_state::kDataCorrupted, "{}; the cluster is unchanged", reason);
}

Status AskForConfirmation(const ClusterOptions& options) {
  if (options.is_confirmed) return {};
  fmt::print("The two lost members can never rejoin. Type yes to continue: ");
  std::ignore = std::fflush(stdout);
  std::string answer;
  if (std::getline(std::cin, answer) && answer == "yes") return {};
  return MakeError(sql_state::kQueryCanceled, "the answer is not yes; the cluster is unchanged");
}

Result<Config> ReplaceLostMembers(const ClusterOptions& options, const Config& config,
                                  const std::vector<NodeId>& lost_members) {
  if (options.hosts.size() != lost_members.size()) {
    return MakeError(sql_state::kInvalidParameterValue, "--hosts has {} hosts; expected {}",
                     options.hosts.size(), lost_members.size());
  }
  Config new_config = config;
  for (size_t index = 0; index < lost_members.size(); ++index) {
    ASSIGN_OR_RETURN(const std::string host, RegisterHost(new_config, options.hosts[index]));
    RETURN_IF_ERROR(cluster::ReplaceMember(new_config, lost_members[index], host,
                                           options.first_port.value_or(config.GetFirstPort())));
  }
  RETURN_IF_ERROR(CheckZoneRisks(options, config, new_config));
  return new_config;
}

Result<LogRequirement> FetchLogRequirement(const ClusterOptions& options, const Config& config,
                                           GroupId group) {
  cluster::ManagerClient client;
  Result<LogRequirement> requirement = LogRequirement();
  std::ignore = cluster::PollUntilOk(std::chrono::seconds(options.timeout_s), [&] {
    requirement = client.SendRequest<LogRequirement>(config, cluster::LogRequirementRequest{group});
    const Status& status = requirement.GetStatus();
    return status.HasCode(sql_state::kFeatureNotSupported) ? Status() : status;
  });
  return requirement;
}

// Its stop uploads the entries that it has applied, and may fail only because of that.
Result<cluster::DataDirectory> StopAndLockMember(const Config& config, NodeId member) {
  if (const Status status = StopNodes(config, {member}, SIGTERM); !status.IsOk())
    fmt::print(stderr, "Warning: {}\n", status.GetError().message);
  // The command may run on another machine, whose listen_host accepts any address.
  RETURN_IF_ERROR(CheckIsDown(config, member));
  RETURN_IF_ERROR(CheckPorts(config, {member}));
  ASSIGN_OR_RETURN(cluster::DataDirectory directory, cluster::DataDirectory::Open(config, member));
  if (directory.IsNew()) {
    fmt::print(stderr, "Warning: {} has no files on this machine, which must be its host {}\n",
               member.GetName(), config.nodes.at(member).host);
  }
  return directory;
}

void PrintPlan(NodeId survivor, const GroupRecoveryPlan& plan) {
  const std::string source = plan.base_backup
                                 ? fmt::format("Base backup {} replaces the files of {}",
                                               plan.base_backup->number, survivor.GetName())
                                 : fmt::format("{} keeps its files", survivor.GetName());
  fmt::print("{}, and the archive adds {} log entries. No commit is lost.\n", source,
             plan.last_index - plan.start.index);
  if (plan.base_backup)
    fmt::print("A replication slot that still needs the log before that base backup is lost.\n");
}

// `new_config` has the successors of the two other members.
Status RebuildSurvivor(const ClusterOptions& options, const Config& config,
                       const Config& new_config, NodeId survivor, archive::ObjectStore* store) {
  ASSIGN_OR_RETURN(const LogRequirement requirement,
                   FetchLogRequirement(options, config, survivor.group));
  ASSIGN_OR_RETURN(cluster::DataDirectory directory, StopAndLockMember(config, survivor));
  RETURN_IF_ERROR(directory.RaiseFormatVersion(GetActiveClusterVersion()));
  std::optional<GroupArchive> group_archive;
  if (store != nullptr) {
    group_archive.emplace(*store, config.cluster_id, survivor,
                          config.nodes.at(survivor).group_incarnation);
  }
  const GroupArchive* archive = group_archive ? &*group_archive : nullptr;
  ReplicationOptions replication_options = BuildReplicationOptions(config, survivor);
  GroupRecoveryPlan plan;
  const auto build_plan = [&](NodeEnvironment& environment, KeyValueStoreFactory& open_store) {
    return StoreResult(
        PlanGroupRecovery(environment, replication_options, open_store, archive, requirement),
        plan);
  };
  RETURN_IF_ERROR(RunOnMember(config, survivor, build_plan));
  if (!plan.has_committed_writes) {
    return ReportLoss(
        config, store,
        fmt::format("no intact copy of group {} has its committed writes up to "
                    "index {} of term {}",
                    survivor.group, requirement.committed_index, requirement.committed_term));
  }
  PrintPlan(survivor, plan);
  RETURN_IF_ERROR(AskForConfirmation(options));
  replication_options = BuildReplicationOptions(new_config, survivor);
  const auto recover_log = [&](NodeEnvironment& environment, KeyValueStoreFactory& open_store) {
    return RecoverGroupLog(environment, replication_options, open_store, archive, requirement,
                           plan);
  };
  RETURN_IF_ERROR((plan.base_backup ? RebuildMember : RunOnMember)(config, survivor, recover_log));
  return PublishConfig(new_config, cluster::GetGroupMembers(survivor),
                       fmt::format("group {}", survivor.group));
}

}  // namespace

Status RecoverGroup(const ClusterOptions& options) {
  umask(S_IRWXG | S_IRWXO);
  // An agent takes the holder of a directory's lock for the node, and reloads it.
  std::ignore = signal(SIGHUP, SIG_IGN);
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockConfig(options));
  ASSIGN_OR_RETURN(const Config config,
                   cluster::LoadConfig(cluster::GetConfigFile(options.directory)));
  ASSIGN_OR_RETURN(const NodeId survivor, config.FindNode(options.node_name));
  if (survivor.role == NodeRole::kCoordinator) {
    return MakeError(sql_state::kWrongObjectType, "{} is not the member of a group",
                     survivor.GetName());
  }
  std::vector<NodeId> lost_members = cluster::GetGroupMembers(survivor);
  std::erase(lost_members, survivor);
  for (const NodeId member : lost_members) RETURN_IF_ERROR(CheckIsDown(config, member));
  std::unique_ptr<archive::ObjectStore> store;
  if (!config.archive_location.empty()) {
    ASSIGN_OR_RETURN(store, CreateObjectStore(config));
    store->EnableVersionActivation();
  }
  if (survivor.role == NodeRole::kManager) {
    return ReportLoss(config, store.get(),
                      "nothing shows that the surviving manager has every commit");
  }
  ASSIGN_OR_RETURN(const Config new_config, ReplaceLostMembers(options, config, lost_members));
  const bool was_running = FindNodeProcess(config, survivor).has_value();
  Status status = RebuildSurvivor(options, config, new_config, survivor, store.get());
  const bool has_agents = HasSavedMembership(config);
  if (!status.IsOk()) {
    if (was_running && !has_agents) std::ignore = StartNodes(config, {survivor});
    return status;
  }
  if (!has_agents) RETURN_IF_ERROR(StartNodes(new_config, {survivor}));
  for (const NodeId member : lost_members) {
    const std::string& host = new_config.nodes.at(member).host;
    if (!has_agents) {
      fmt::print("Run `snapshard cluster start {}` on {}, with an empty data directory.\n",
                 member.GetName(), host);
    } else if (host == config.nodes.at(member).host) {
      // Its agent removes that directory only once both other members are current.
      fmt::print("If {} still has the data directory of {}, remove it.\n", host, member.GetName());
    }
  }
  return {};
}

}  // namespace snapshard::cli
