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
// In the order of their installation. A log without its store is a fault that a member detects.
constexpr std::array<std::string_view, 2> kStateNames = {"log", "store"};

Result<cluster::DataDirectory> OpenEmptyDirectory(const cluster::Config& config, NodeId member) {
  const Path path = config.GetDataDirectory(member);
  ASSIGN_OR_RETURN(auto directory, cluster::DataDirectory::Open(config, member));
  const auto exists = [&](std::string_view name) { return cluster::DoesFileExist(path / name); };
  if (directory.IsFoundingMember() || std::ranges::any_of(kStateNames, exists)) {
    return MakeError(sql_state::kDuplicateObject,
                     "data directory \"{}\" has been prepared, started or restored; a restore "
                     "needs an empty one",
                     path.string());
  }
  return directory;
}

Task<> ReportResult(Task<Status> task, Function<void(const Status&)> report) {
  report(co_await task);
}

Status StageMember(const cluster::Config& config, NodeId member, archive::ObjectStore& store,
                   const archive::RestorePlan& plan) {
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
                              .data_directory = config.GetDataDirectory(member) / kStagingName,
                              .stop_node = finish};
  RETURN_IF_ERROR(environment.file_system.Remove(environment.data_directory));
  KeyValueStoreFactory open_store =
      CreateStoreFactory(environment, ChooseCacheSize(config, member));
  const ReplicationOptions options;
  Task<> task = ReportResult(RestoreMember(environment, options, open_store, store, plan), finish);
  loop->Post([&] { task.Start(); });
  loop->Run();
  return status;
}

Status InstallMember(const Path& path) {
  FileSystem& file_system = GetSystemFileSystem();
  for (const std::string_view name : kStateNames) {
    RETURN_IF_ERROR(file_system.Rename(path / kStagingName / name, path / name));
    RETURN_IF_ERROR(file_system.SyncDirectory(path));
  }
  return file_system.Remove(path / kStagingName);
}

}  // namespace

Status RestoreMembers(const cluster::Config& config, const std::vector<NodeId>& node_ids,
                      archive::ObjectStore& store, const archive::RestorePlan& plan) {
  umask(S_IRWXG | S_IRWXO);
  std::map<NodeId, cluster::DataDirectory> directories;
  for (const NodeId node_id : node_ids) {
    if (node_id.role == NodeRole::kCoordinator) continue;
    ASSIGN_OR_RETURN(auto directory, OpenEmptyDirectory(config, node_id));
    directories.emplace(node_id, std::move(directory));
  }
  std::vector<std::future<Status>> results;
  results.reserve(directories.size());
  for (const auto& [member, directory] : directories) {
    results.push_back(std::async(std::launch::async,
                                 [&, member] { return StageMember(config, member, store, plan); }));
  }
  for (std::future<Status>& result : results) RETURN_IF_ERROR(result.get());
  for (auto& [member, directory] : directories) {
    RETURN_IF_ERROR(directory.RaiseFormatVersion(GetActiveClusterVersion()));
    RETURN_IF_ERROR(InstallMember(config.GetDataDirectory(member)));
  }
  return {};
}

}  // namespace snapshard::cli
