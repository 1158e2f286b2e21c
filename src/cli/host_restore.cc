#include "cli/host_restore.h"

#include <sys/stat.h>

#include <future>

#include "archive/member_restore.h"
#include "cli/node_role.h"
#include "cluster/data_directory.h"
#include "cluster/files.h"
#include "cluster/machine_share.h"
#include "files/system_file_system.h"
#include "net/system_event_loop.h"
#include "rpc/stream_network.h"

namespace snapshard::cli {
namespace {

constexpr std::string_view kStagingName = "restore";
// Replaces that name once all members of the host are complete, until this one is installed.
constexpr std::string_view kStagedName = "restored";
// In the order of their installation. A log without its store is a fault that a member detects.
constexpr std::array<std::string_view, 2> kStateNames = {"log", "store"};

enum class Stage : uint8_t { kEmpty, kStaged, kInstalled };

// With `was_interrupted`, another member of the host is in kStaged.
Result<Stage> FindStage(const Path& path, bool is_founding_member, bool was_interrupted) {
  const auto exists = [&](const Path& name) { return cluster::DoesFileExist(path / name); };
  const auto is_duplicate = [&](std::string_view name) {
    return exists(name) && exists(Path(kStagedName) / name);
  };
  if (!is_founding_member) {
    if (exists(kStagedName)) {
      if (std::ranges::none_of(kStateNames, is_duplicate)) return Stage::kStaged;
    } else if (std::ranges::none_of(kStateNames, exists)) {
      return Stage::kEmpty;
    } else if (was_interrupted && !exists(kStagingName)) {
      return Stage::kInstalled;
    }
  }
  return MakeError(sql_state::kDuplicateObject,
                   "data directory \"{}\" has been prepared, started or restored; a restore "
                   "needs an empty one",
                   path.string());
}

Task<> ReportResult(Task<Status> task, Function<void(const Status&)> report) {
  report(co_await task);
}

Status RunInDirectory(const cluster::Config& config, NodeId member, const Path& directory,
                      MemberTask start_task) {
  const auto loop = SystemEventLoop::Create();
  StreamNetwork unused_network(*loop, {}, nullptr);
  Status status;
  const auto finish = [&](const Status& result) {
    if (status.IsOk()) status = result;
    loop->Stop();
  };
  NodeEnvironment environment{.loop = *loop,
                              .network = unused_network,
                              .file_system = GetSystemFileSystem(),
                              .node_id = member,
                              .cluster_id = config.cluster_id,
                              .group_count = config.GetGroupCount(),
                              .data_directory = directory,
                              .stop_node = finish};
  KeyValueStoreFactory open_store =
      CreateStoreFactory(environment, ChooseCacheSize(config, member));
  Task<> task = ReportResult(start_task(environment, open_store), finish);
  loop->Post([&] { task.Start(); });
  loop->Run();
  return status;
}

Status StageMember(const cluster::Config& config, NodeId member, MemberTask task) {
  const Path directory = config.GetDataDirectory(member) / kStagingName;
  RETURN_IF_ERROR(GetSystemFileSystem().Remove(directory));
  return RunInDirectory(config, member, directory, task);
}

Status RenameDurably(const Path& source, const Path& target) {
  RETURN_IF_ERROR(GetSystemFileSystem().Rename(source, target));
  return GetSystemFileSystem().SyncDirectory(target.parent_path());
}

Status InstallMember(const Path& path) {
  for (const std::string_view name : kStateNames) {
    if (cluster::DoesFileExist(path / kStagedName / name))
      RETURN_IF_ERROR(RenameDurably(path / kStagedName / name, path / name));
  }
  return GetSystemFileSystem().Remove(path / kStagedName);
}

}  // namespace

Status RunOnMember(const cluster::Config& config, NodeId member, MemberTask task) {
  return RunInDirectory(config, member, config.GetDataDirectory(member), task);
}

Status RebuildMember(const cluster::Config& config, NodeId member, MemberTask task) {
  RETURN_IF_ERROR(StageMember(config, member, task));
  const Path path = config.GetDataDirectory(member);
  for (const std::string_view name : {kStagedName, kStateNames[1], kStateNames[0]})
    RETURN_IF_ERROR(GetSystemFileSystem().Remove(path / name));
  RETURN_IF_ERROR(RenameDurably(path / kStagingName, path / kStagedName));
  return InstallMember(path);
}

Status RestoreMembers(const cluster::Config& config, const std::vector<NodeId>& node_ids,
                      archive::ObjectStore& store, const archive::RestorePlan& plan) {
  umask(S_IRWXG | S_IRWXO);
  std::map<NodeId, cluster::DataDirectory> directories;
  bool was_interrupted = false;
  for (const NodeId node_id : node_ids) {
    if (node_id.role == NodeRole::kCoordinator) continue;
    ASSIGN_OR_RETURN(auto directory, cluster::DataDirectory::Open(config, node_id));
    directories.emplace(node_id, std::move(directory));
    was_interrupted |= cluster::DoesFileExist(config.GetDataDirectory(node_id) / kStagedName);
  }
  std::vector<NodeId> empty_members;
  for (const auto& [member, directory] : directories) {
    ASSIGN_OR_RETURN(const Stage stage, FindStage(config.GetDataDirectory(member),
                                                  directory.IsFoundingMember(), was_interrupted));
    if (stage == Stage::kEmpty) empty_members.push_back(member);
  }
  RETURN_IF_ERROR(archive::CheckMembersAreNew(store, config.cluster_id, empty_members));
  std::vector<std::future<Status>> results;
  results.reserve(empty_members.size());
  for (const NodeId member : empty_members) {
    results.push_back(std::async(std::launch::async, [&, member] {
      const ReplicationOptions options;
      return StageMember(config, member, [&](NodeEnvironment& environment, auto& open_store) {
        return RestoreMember(environment, options, open_store, store, plan);
      });
    }));
  }
  for (std::future<Status>& result : results) RETURN_IF_ERROR(result.get());
  for (const NodeId member : empty_members) {
    const Path path = config.GetDataDirectory(member);
    RETURN_IF_ERROR(directories.at(member).RaiseFormatVersion(GetActiveClusterVersion()));
    RETURN_IF_ERROR(RenameDurably(path / kStagingName, path / kStagedName));
  }
  for (const auto& [member, directory] : directories)
    RETURN_IF_ERROR(archive::RecordRestoredMember(store, config.cluster_id, member));
  for (const auto& [member, directory] : directories)
    RETURN_IF_ERROR(InstallMember(config.GetDataDirectory(member)));
  return {};
}

}  // namespace snapshard::cli
