#include "simulation/base_cluster/base_cluster.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "archive/archiver.h"
#include "common/cluster_version.h"
#include "common/metrics.h"
#include "datanode/data_node.h"
#include "datanode/replica_reader.h"
#include "manager/manager.h"
#include "simulation/environment/latent_damage.h"
#include "storage/key_range.h"
#include "storage/row_cache.h"

namespace snapshard::simulation {
namespace {

// Exceeds the grace period of a lost session's pinned snapshots.
constexpr Duration kCleanupTimeout = std::chrono::seconds(90);

struct ManagerApplication final : Application {
  ReplicatedLog* GetLog() override { return &manager->GetLog(); }

  std::unique_ptr<Manager> manager;
  std::unique_ptr<archive::Archiver> archiver;
};

struct DataApplication final : Application {
  ReplicatedLog* GetLog() override { return &node->GetLog(); }

  std::unique_ptr<DataNode> node;
  KeyValueStore* store = nullptr;  // Owned by `node`.
  std::unique_ptr<archive::Archiver> archiver;
};

std::unique_ptr<archive::Archiver> CreateArchiver(const ClusterOptions& options,
                                                  NodeEnvironment& environment, ReplicatedLog& log,
                                                  Manager* manager) {
  if (options.archive_store == nullptr) return nullptr;
  return std::make_unique<archive::Archiver>(environment, log, manager, *options.archive_store,
                                             options.archive);
}

thread_local std::optional<uint16_t> contended_member_index;

template <uint16_t kMemberIndex>
HostLoad GetHostLoad() {
  if (GetActiveClusterVersion() < 6) return {};
  const uint8_t percent = contended_member_index == kMemberIndex ? 80 : 0;
  return {.busy_percent = percent,
          .used_percent = percent,
          .cpu_wait_percent = percent,
          .cpu_set_id = kMemberIndex + 1,
          .cpu_count = 1};
}

ReplicationOptions AddManagerPlacement(ReplicationOptions options, uint16_t member_index) {
  constexpr std::array kHostLoadGetters = {GetHostLoad<0>, GetHostLoad<1>, GetHostLoad<2>};
  options.placement.is_placed_by_manager = options.placement.leaves_degraded_member;
  options.placement.get_host_load = kHostLoadGetters[member_index];
  return options;
}

}  // namespace

BaseCluster::BaseCluster(const ClusterOptions& options)
    : simulation(options.simulation),
      deployment(simulation, options.replication, std::bind_front(&BaseCluster::OpenNode, this)),
      options_(options) {
  SetContendedHost(std::nullopt);
}

void BaseCluster::SetContendedHost(std::optional<uint16_t> member_index) {
  contended_member_index = member_index;
}

void BaseCluster::StartNodes() {
  deployment.SetInitialDisks(options_.disk_images);
  deployment.AddGroup(NodeRole::kManager, 0);
  for (GroupId group = 0; group < GetGroupCount(); ++group) {
    deployment.AddGroup(NodeRole::kData, group);
  }
  for (uint16_t index = 0; index < options_.coordinator_count; ++index) {
    deployment.AddNode(GetCoordinatorId(index));
  }
}

void BaseCluster::KillNodes() {
  for (SimulatedNode& node : simulation.GetNodes()) node.Kill();
}

Result<std::unique_ptr<Application>> BaseCluster::OpenNode(NodeEnvironment& environment,
                                                           const ReplicationOptions& options) {
  KeyValueStoreFactory open_store =
      CreateMemoryStoreFactory(environment.file_system, options_.cache_miss_period);
  if (environment.node_id.role == NodeRole::kManager) {
    auto application = std::make_unique<ManagerApplication>();
    ASSIGN_OR_RETURN(application->manager, Manager::Open(environment, options, open_store));
    application->archiver =
        CreateArchiver(options_, environment, *application->GetLog(), application->manager.get());
    return application;
  }
  if (environment.node_id.role == NodeRole::kData) {
    auto application = std::make_unique<DataApplication>();
    // Tiny sizes, so that pages are split, evicted and written back all the time.
    Random& random = simulation.GetRandom();
    if (options_.has_row_cache) {
      open_store = AddRowCache(std::move(open_store),
                               {.capacity = size_t{256} << random.GenerateBelow(10),
                                .max_dirty_size = size_t{16} << random.GenerateBelow(10),
                                .page_size = size_t{32} << random.GenerateBelow(5)});
    }
    KeyValueStoreFactory open_and_keep_store = [&](const Path& directory) {
      Result<std::unique_ptr<KeyValueStore>> store = open_store(directory);
      if (store.IsOk()) application->store = store->get();
      return store;
    };
    ASSIGN_OR_RETURN(
        application->node,
        DataNode::Open(environment, AddManagerPlacement(options, environment.node_id.index),
                       open_and_keep_store, GetFragmentDecoder(), options_.data_node));
    ClusterOptions node_options = options_;
    node_options.archive.get_history_id =
        std::bind_front(&DataNode::GetHistoryId, application->node.get());
    node_options.archive.get_last_history_id =
        std::bind_front(&DataNode::GetLastHistoryId, application->node.get());
    node_options.archive.get_logged_term =
        std::bind_front(&DataNode::GetLoggedTerm, application->node.get());
    node_options.archive.get_commit_version =
        std::bind_front(&DataNode::GetCommitVersion, application->node.get());
    node_options.archive.get_manager_reply_time =
        std::bind_front(&DataNode::GetManagerReplyTime, application->node.get());
    node_options.archive.get_map_version = [node = application->node.get()] {
      return node->GetReplicaReader().GetBucketMap().version;
    };
    application->archiver =
        CreateArchiver(node_options, environment, *application->GetLog(), nullptr);
    return application;
  }
  return OpenCoordinator(environment);
}

KeyValueStore& BaseCluster::GetStore(NodeId data_node_id) const {
  return *deployment.GetApplication<DataApplication>(data_node_id)->store;
}

std::map<std::string, std::string> BaseCluster::ReadKeyspace(NodeId node_id,
                                                             Keyspace keyspace) const {
  KeyValueStore& store = GetStore(node_id);
  std::map<std::string, std::string> entries;
  CHECK_OK(store.Scan(keyspace, GetFullRange(), ReadMode::kBlocking,
                      [&](std::string_view key, std::string_view value) {
                        return entries.emplace(key, value).second;
                      }));
  return entries;
}

Task<> BaseCluster::FinishUploads(NodeId member) const {
  const auto& archiver = member.role == NodeRole::kManager
                             ? deployment.GetApplication<ManagerApplication>(member)->archiver
                             : deployment.GetApplication<DataApplication>(member)->archiver;
  return archiver->GetUploader().FinishUploads();
}

Result<ResizeStatus> BaseCluster::SendResizeRequest(const ResizeRequest& request) const {
  const SimulatedNode* primary = deployment.FindPrimary(GetManagerId(0));
  if (primary == nullptr) return MakeViolation("no manager is the primary");
  return deployment.GetApplication<ManagerApplication>(primary->GetId())
      ->manager->HandleResizeRequest(request);
}

Status BaseCluster::PollUntilOk(Function<Status()> check, Duration timeout) {
  const Duration deadline = simulation.GetTime() + timeout;
  while (true) {
    Status status = check();
    if (status.IsOk() || simulation.GetTime() >= deadline) return status;
    simulation.RunFor(std::chrono::milliseconds(100));
  }
}

Status BaseCluster::WaitForCleanup(Function<bool(std::string_view key) const> is_dropped) {
  const auto check_members = [&]() -> Status {
    for (const SimulatedNode* node : deployment.GetNodes()) {
      if (node->GetId().role == NodeRole::kCoordinator) continue;
      RETURN_IF_ERROR(CheckMemberCleanup(node->GetId(), is_dropped));
    }
    return {};
  };
  return PollUntilOk(check_members, kCleanupTimeout);
}

Status BaseCluster::CheckMemberCleanup(
    NodeId node_id, const Function<bool(std::string_view key) const>& is_dropped) const {
  if (std::ranges::count(GetNode(node_id).GetDisk().ListFiles(), kLatentDamagePath) > 0) {
    return MakeViolation("{} has not repaired its store", node_id.GetName());
  }
  if (deployment.GetState(node_id).value_or(MemberState::kRecovering) == MemberState::kRecovering) {
    return MakeViolation("cleanup: {} does not recover", node_id.GetName());
  }
  if (node_id.role == NodeRole::kManager) {
    const auto& state = deployment.GetApplication<ManagerApplication>(node_id)->manager->GetState();
    if (state.GetInFlightCount() == 0 &&
        state.ComputeRetention().GetOldestVersion() == state.GetVersion()) {
      return {};
    }
    return MakeViolation("cleanup: {} has {} transactions in flight, or retains an old snapshot",
                         node_id.GetName(), state.GetInFlightCount());
  }
  if (!ReadKeyspace(node_id, Keyspace::kHistory).empty()) {
    return MakeViolation("cleanup: {} keeps superseded versions", node_id.GetName());
  }
  const auto rows = ReadKeyspace(node_id, Keyspace::kRows);
  if (std::ranges::any_of(rows | std::views::keys, std::cref(is_dropped))) {
    return MakeViolation("cleanup: {} keeps rows of dropped storage", node_id.GetName());
  }
  if (rows == ReadKeyspace(GetDataNodeId(node_id.group, 0), Keyspace::kRows)) return {};
  return MakeViolation("P1: {} stores other rows than member 0", node_id.GetName());
}

uint64_t GetCounterValue(std::string_view name) {
  const std::string metrics = FormatMetrics(std::array<std::string_view, 2>{"coordinator", "data"});
  const std::string prefix = fmt::format("\nsnapshard_{} ", name);
  const size_t offset = metrics.find(prefix);
  CHECK(offset != std::string::npos);
  return std::stoull(metrics.substr(offset + prefix.size()));
}

}  // namespace snapshard::simulation
