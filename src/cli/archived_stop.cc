#include "cli/archived_stop.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <thread>
#include <vector>

#include "archive/object_codec.h"
#include "archive/restore_plan.h"
#include "cli/archive_settings.h"
#include "cluster/data_directory.h"
#include "cluster/launcher.h"
#include "cluster/node_status.h"
#include "cluster/resizing.h"

namespace snapshard::cli {
namespace {

using cluster::Config;

constexpr auto kPollInterval = std::chrono::milliseconds(200);
constexpr auto kLayoutTimeout = std::chrono::seconds(2);

// A primary has all commits of its group, so its own upload stands for that of the other members.
std::vector<NodeId> SelectMembersWithOtherPrimary(const cluster::ClusterStatus& status,
                                                  std::vector<NodeId> members) {
  std::erase_if(members, [&](NodeId member) {
    return FindPrimary(status, member).value_or(member) == member;
  });
  return members;
}

// Returns the current layout, unless the manager primary does not answer.
std::optional<BucketLayout> QueryLayout(const Config& config) {
  const auto status = cluster::ResizeClient(config, kLayoutTimeout).SendRequest({});
  return status.IsOk() ? std::optional(status->layout) : std::nullopt;
}

// A base backup that is due, as in a new cluster, can complete only while the nodes run.
void WaitForBaseBackup(const Config& config, const archive::GroupArchive& archive,
                       std::optional<SnapshotVersion> map_version) {
  const auto deadline =
      std::chrono::steady_clock::now() + std::chrono::milliseconds(config.drain_timeout_ms);
  while (std::chrono::steady_clock::now() < deadline) {
    const Result<bool> has_backup =
        HasCurrentBaseBackup(archive, config.GetGroupCount(), map_version);
    if (!has_backup.IsOk() || *has_backup) return;
    std::this_thread::sleep_for(kPollInterval);
  }
}

// Without `has_pending_upload`, the nodes may never have run with this archive.
Status CheckLogEndIsRestorable(const Config& config, const archive::GroupArchive& archive,
                               bool has_pending_upload, bool was_resizing) {
  if (!has_pending_upload) {
    ASSIGN_OR_RETURN(const auto head, archive::FindObject<archive::LogHead>(archive.GetStore(),
                                                                            archive.GetHeadKey()));
    if (!head) return {};
  }
  ASSIGN_OR_RETURN(const bool has_backup, HasCurrentBaseBackup(archive, config.GetGroupCount()));
  return has_backup && !was_resizing ? Status() : PlanRestore(archive, {}).GetStatus();
}

}  // namespace

Status StopArchivedCluster(const Config& config) {
  const auto is_pending = [&](NodeId member) { return IsUploadPending(config, member); };
  std::vector<NodeId> members = config.GetNodes();
  std::erase_if(members, [&](NodeId member) { return !is_pending(member); });

  const cluster::ClusterStatus cluster_status = QueryStatus(config, config.GetNodes());
  const bool awaits_backup = !members.empty() && FindPrimary(cluster_status, {NodeRole::kManager});
  // This request must precede any activation, because its link carries the cluster version.
  const auto layout = awaits_backup ? QueryLayout(config) : std::nullopt;
  const auto map_version = layout ? std::optional(layout->map.version) : std::nullopt;
  const auto store = CreateObjectStore(config);
  // As in a restore, whose plan depends on it. Status requests use HTTP, so no node learns of it.
  if (store.IsOk()) (*store)->EnableVersionActivation();
  const auto get_archive = [&] {
    return archive::GroupArchive(**store, config.cluster_id, {NodeRole::kManager});
  };
  if (awaits_backup && store.IsOk()) WaitForBaseBackup(config, get_archive(), map_version);
  RETURN_IF_ERROR(StopAllNodes(config));
  for (const NodeId member : SelectMembersWithOtherPrimary(cluster_status, members))
    RETURN_IF_ERROR(SetUploadPending(config, member, false));
  if (const auto member = std::ranges::find_if(members, is_pending); member != members.end()) {
    return MakeError(sql_state::kIoError,
                     "the nodes have stopped, but the archive may lack commits of {}; start the "
                     "cluster to complete it",
                     member->GetName());
  }
  const Status status = store.IsOk()
                            ? CheckLogEndIsRestorable(config, get_archive(), !members.empty(),
                                                      layout && layout->resize)
                            : store.GetStatus();
  if (status.IsOk()) return {};
  if (!members.empty()) RETURN_IF_ERROR(SetUploadPending(config, members.front(), true));
  return MakeError(sql_state::kIoError,
                   "the nodes have stopped, but the latest commits cannot be restored: {}; start "
                   "the cluster and run `snapshard archive backup`",
                   status.GetError().message);
}

}  // namespace snapshard::cli
