#include <algorithm>
#include <ctime>
#include <optional>

#include "archive/archiver.h"
#include "cli/administration_server.h"
#include "cli/archive_settings.h"
#include "cli/host_load_sampler.h"
#include "cli/node_role.h"
#include "cli/peer_wait_logger.h"
#include "cli/time_zone_confirmer.h"
#include "cluster/data_directory.h"
#include "cluster/machine_share.h"
#include "common/logging.h"
#include "coordinator/session/session_server.h"
#include "datanode/data_node.h"
#include "datanode/replica_reader.h"
#include "manager/manager.h"
#include "runtime/blocking_call.h"
#include "runtime/pacing_policy.h"
#include "sql/executor/catalog_bucket_resolver.h"
#include "storage/rocksdb_store.h"
#include "storage/row_cache.h"

namespace snapshard::cli {
namespace {

constexpr Duration kMaxBatchIntervalOnOneHost = std::chrono::milliseconds(3);

constexpr Duration kHandoverPollInterval = std::chrono::milliseconds(10);
// Without a standby that can take over, waiting longer would only delay the restart.
constexpr Duration kHandoverTimeout = std::chrono::seconds(2);
constexpr Duration kRecoveryPollInterval = std::chrono::seconds(1);

size_t CountEarlierGroupsOfHost(const cluster::Config& config, NodeId node_id) {
  const std::string& host = config.nodes.at({node_id.role, node_id.group, 0}).host;
  size_t group_count = 0;
  for (GroupId group = 0; group < node_id.group; ++group) {
    if (config.nodes.at({NodeRole::kData, group, 0}).host == host) ++group_count;
  }
  return group_count;
}

PlacementOptions ChoosePlacementOptions(const cluster::Config& config, NodeId node_id) {
  const std::string& host = config.nodes.at(node_id).host;
  const std::vector<NodeId> members = cluster::GetGroupMembers(node_id);
  const bool is_data_node = node_id.role == NodeRole::kData;
  if (IsLoopbackHost(host)) {
    // The members share their disks and network, but separate hosts may have separate CPUs.
    const bool has_several_hosts = std::ranges::any_of(
        members, [&](NodeId member) { return config.nodes.at(member).host != host; });
    return {.is_placed_by_manager = is_data_node && has_several_hosts,
            .get_host_load = SampleHostLoad};
  }
  const auto zone_member =
      std::ranges::find_if(members, [&](NodeId member) { return config.IsInPrimaryZone(member); });
  const bool has_zone_member = zone_member != members.end();
  // There is only one manager primary, so its host does not affect the balance.
  return {.is_placed_by_manager = is_data_node,
          .leaves_degraded_member = true,
          .returns_to_preferred_member = has_zone_member || is_data_node,
          .preferred_member = has_zone_member ? zone_member->index : uint16_t{0},
          .is_preferred_member_in_primary_zone = has_zone_member,
          .prefers_last_member = CountEarlierGroupsOfHost(config, node_id) % 2 == 1,
          .get_cpu_time = GetThreadWorkTime,
          .get_host_load = SampleHostLoad,
          .leaves_stolen_cpu = !is_data_node};
}

class MemberRole final : public Role {
 public:
  MemberRole(NodeEnvironment& environment, size_t cache_size)
      : environment_(environment), store_factory_(CreateStoreFactory(environment, cache_size)) {}

  Status Open(const ReplicationOptions& options, const cluster::Config& config) {
    RETURN_IF_ERROR(ReplicatedLog::RemoveTransfers(environment_));
    if (environment_.node_id.role == NodeRole::kManager) {
      ASSIGN_OR_RETURN(manager_, Manager::Open(environment_, options, store_factory_));
      time_zone_confirmer_.emplace(environment_, GetLog());
    } else {
      const DataNodeOptions node_options{
          .max_slot_backlog_size = uint64_t{config.slot_backlog_mb} << 20,
          .create_bucket_resolver = sql::CreateBucketResolver,
          .scan_thread_count = cluster::ChooseScanThreadCount(config, environment_.node_id)};
      ASSIGN_OR_RETURN(data_node_, DataNode::Open(environment_, options, store_factory_,
                                                  CreateDataNodeDecoder(), node_options));
    }
    administration_server_.emplace(environment_, GetLog(), data_node_.get(), manager_.get(),
                                   config);
    store_removal_ = RemoveRetainedStoresAfterRecovery();
    store_removal_.Start();
    peer_wait_logger_ = LogPeerWaits(environment_, GetLog());
    peer_wait_logger_.Start();
    return {};
  }

  Status StartArchiver(const cluster::Config& config) {
    ASSIGN_OR_RETURN(object_store_, CreateObjectStore(config));
    archive::ArchiveOptions options = BuildArchiveOptions(config);
    if (data_node_ != nullptr) {
      options.group_incarnation = config.nodes.at(environment_.node_id).group_incarnation;
      options.get_history_id = [this] { return data_node_->GetHistoryId(); };
      options.get_last_history_id = [this] { return data_node_->GetLastHistoryId(); };
      options.get_logged_term = [this] { return data_node_->GetLoggedTerm(); };
      options.get_commit_version = [this] { return data_node_->GetCommitVersion(); };
      options.get_manager_reply_time = [this] { return data_node_->GetManagerReplyTime(); };
      options.get_map_version = [this] {
        return data_node_->GetReplicaReader().GetBucketMap().version;
      };
    }
    archiver_.emplace(environment_, GetLog(), manager_.get(), *object_store_, options);
    return {};
  }

  cluster::NodeStatus GetStatus() const override {
    const MemberState state = GetLog().GetState();
    const GroupView view = GetLog().GetGroupView();
    if (state == MemberState::kRecovering)
      return {.state = cluster::NodeState::kRecovering, .group_view = view};
    return {.state = state == MemberState::kPrimary ? cluster::NodeState::kPrimary
                                                    : cluster::NodeState::kStandby,
            .is_ready = GetLog().IsCurrent(),
            .group_view = view};
  }

  std::vector<std::string_view> GetMetricSubsystems() const override {
    return {GetRoleName(), "archive", "replication", "store"};
  }

  void Drain(Function<void()> done) override {
    knew_primary_at_drain_ = GetLog().GetPrimaryIndex().has_value();
    handover_ = HandOver(std::move(done));
    handover_.Start();
  }

  Status GetDrainStatus() const override {
    return archiver_ ? archiver_->GetUploader().GetFinishStatus() : Status();
  }

  bool HasKnownPrimary() const override {
    return knew_primary_at_drain_ || (archiver_ && archiver_->GetUploader().HasKnownPrimary());
  }

 private:
  ReplicatedLog& GetLog() const { return manager_ ? manager_->GetLog() : data_node_->GetLog(); }
  std::string_view GetRoleName() const { return cluster::GetRoleName(environment_.node_id.role); }

  // A member that is not recovering has every committed entry in its store or its log.
  Task<> RemoveRetainedStoresAfterRecovery() {
    while (GetLog().GetState() == MemberState::kRecovering) {
      co_await Sleep(environment_.loop, kRecoveryPollInterval);
    }
    removal_worker_ = environment_.loop.CreateWorker({.name = "store-removal"});
    RunBlockingCall(
        *removal_worker_,
        [&file_system = environment_.file_system,
         directory = environment_.data_directory / "store"] {
          return RemoveRetainedStores(file_system, directory);
        },
        [](const Status& status) {
          if (!status.IsOk()) LogWarning("cannot remove a retained store: {}", status.ToString());
        });
  }

  Task<> HandOver(Function<void()> done) {
    if (GetLog().GetState() == MemberState::kPrimary) {
      GetLog().TransferPrimary(std::nullopt);
      co_await WaitForSuccessor();  // It may need this member's vote.
    }
    if (archiver_) co_await archiver_->GetUploader().FinishUploads();
    done();
  }

  Task<> WaitForSuccessor() {
    const TimePoint deadline = environment_.loop.GetTime() + kHandoverTimeout;
    while (environment_.loop.GetTime() < deadline) {
      const std::optional<uint16_t> primary_index = GetLog().GetPrimaryIndex();
      if (primary_index && primary_index != environment_.node_id.index) {
        co_return LogInfo("handed over to member {}", *primary_index);
      }
      co_await Sleep(environment_.loop, kHandoverPollInterval);
    }
    LogWarning("no standby has taken over");
  }

  NodeEnvironment& environment_;
  KeyValueStoreFactory store_factory_;
  // Exactly one of the two is set.
  std::unique_ptr<Manager> manager_;
  std::unique_ptr<DataNode> data_node_;
  std::optional<AdministrationServer> administration_server_;
  std::optional<TimeZoneConfirmer> time_zone_confirmer_;
  std::unique_ptr<archive::ObjectStore> object_store_;
  std::optional<archive::Archiver> archiver_;
  bool knew_primary_at_drain_ = false;
  Task<> handover_;
  std::unique_ptr<Worker> removal_worker_;
  Task<> store_removal_;
  Task<> peer_wait_logger_;
};

}  // namespace

KeyValueStoreFactory CreateStoreFactory(NodeEnvironment& environment, size_t cache_size) {
  if (environment.node_id.role == NodeRole::kManager) {
    return CreateRocksDbFactory(environment.file_system, {.cache_size = cache_size});
  }
  const size_t block_cache_size = cache_size / 4;
  // With equal limits, all nodes would write and compact their table files in the same second.
  const size_t mean_dirty_size = RowCacheOptions().max_dirty_size;
  const size_t max_dirty_size =
      mean_dirty_size * 3 / 4 + environment.loop.GenerateRandom() % (mean_dirty_size / 2);
  return AddRowCache(
      CreateRocksDbFactory(environment.file_system, {.cache_size = block_cache_size}),
      {.capacity = cache_size - block_cache_size, .max_dirty_size = max_dirty_size});
}

Result<std::unique_ptr<Role>> OpenMember(const cluster::Config& config, NodeLoop& node_loop,
                                         bool is_founding_member) {
  const NodeId node_id = node_loop.environment.node_id;
  ReplicationOptions options;
  options.is_founding_member = is_founding_member;
  options.founding_marker_name = cluster::kFoundingMemberFileName;
  options.placement = ChoosePlacementOptions(config, node_id);
  if (node_id.role == NodeRole::kData) {
    options.second_standby_wait = std::chrono::milliseconds(config.second_standby_wait_ms);
  }
  if (config.store_flush_mb != 0) options.flush_request_size = size_t{config.store_flush_mb} << 20;
  options.scrub = {std::chrono::seconds(config.scrub_interval_s),
                   uint64_t{config.scrub_mb_per_s} << 20};
  options.max_seeding_bytes_per_second = uint64_t{config.seeding_mb_per_s} << 20;
  options.voter_removal_delay = std::chrono::seconds(config.voter_removal_delay_s);
  options.max_batch_interval = kMaxBatchIntervalOnOneHost;
  for (const NodeId member : cluster::GetGroupMembers(node_id)) {
    options.member_generations[member.index] = config.nodes.at(member).generation;
    if (config.nodes.at(member).host != config.nodes.at(node_id).host)
      options.max_batch_interval = {};
  }
  // The grid would add latency and save nothing for the manager's log, or beside that interval.
  if (node_id.role == NodeRole::kData && options.max_batch_interval == Duration::zero()) {
    options.get_batch_delay = [&loop = *node_loop.loop] {
      return loop.GetPacingPolicy().GetBatchDelay(loop.GetTime());
    };
  }
  auto role = std::make_unique<MemberRole>(node_loop.environment, ChooseCacheSize(config, node_id));
  RETURN_IF_ERROR(role->Open(options, config));
  if (!config.archive_location.empty()) RETURN_IF_ERROR(role->StartArchiver(config));
  return role;
}

}  // namespace snapshard::cli
