#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>

#include "archive/archive_options.h"
#include "archive/object_store.h"
#include "common/task.h"
#include "coordinator/transaction/send_window.h"
#include "datanode/data_node_options.h"
#include "simulation/environment/deployment.h"
#include "simulation/memory_store/memory_store.h"
#include "storage/key_value_store.h"
#include "txn/bucket_layout.h"
#include "txn/shard_access.h"

namespace snapshard::simulation {

// The bound of promise P5.
inline constexpr Duration kWriteResumptionTimeout = std::chrono::seconds(10);

struct ClusterOptions {
  SimulationOptions simulation{.group_count = 2};
  ReplicationOptions replication{.initial_segment_size = 4096};
  DataNodeOptions data_node;
  coordinator::SendWindowOptions send_window;
  uint64_t cache_miss_period = kDefaultCacheMissPeriod;
  bool has_row_cache = true;  // A tiny one, which sends many more reads to a worker.
  uint16_t coordinator_count = 2;
  uint16_t loop_count = 1;
  // Of each loop, while a workload runs.
  int client_count = 2;
  archive::ObjectStore* archive_store = nullptr;  // If set, each member runs an Archiver.
  archive::ArchiveOptions archive;
  archive::ObjectStore* standby_store = nullptr;  // If set, each coordinator runs a Follower.
  size_t standby_batch_size = 0;
  // The disks of a restored cluster's members.
  std::map<NodeId, SimulatedDisk::Image> disk_images;
};

inline NodeId GetManagerId(uint16_t index) { return {NodeRole::kManager, 0, index}; }
inline NodeId GetDataNodeId(GroupId group, uint16_t index) {
  return {NodeRole::kData, group, index};
}
inline NodeId GetCoordinatorId(uint16_t index) { return {NodeRole::kCoordinator, 0, index}; }

template <typename... Arguments>
Error MakeViolation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(sql_state::kInternalError, format, std::forward<Arguments>(arguments)...);
}

// Returns the sum of a coordinator's or data node's counter over all simulations of this process.
uint64_t GetCounterValue(std::string_view name);

// The production manager and data nodes. A subclass supplies the coordinators and their fragments.
class BaseCluster {
 public:
  virtual ~BaseCluster() = default;

  const ClusterOptions& GetOptions() const { return options_; }
  GroupId GetGroupCount() const { return options_.simulation.group_count; }
  SimulatedNode& GetNode(NodeId node_id) const { return deployment.GetNode(node_id); }
  // Requires: `node_id` is a running data node.
  std::map<std::string, std::string> ReadKeyspace(NodeId node_id, Keyspace keyspace) const;
  KeyValueStore& GetStore(NodeId data_node_id) const;

  // The last task of a member that stops. Requires: `member` runs with an archive.
  Task<> FinishUploads(NodeId member) const;

  // The data nodes with one member index report the CPUs of one host. From now on, those of
  // `member_index` report that other processes starve them. They run as fast as before.
  static void SetContendedHost(std::optional<uint16_t> member_index);

  // Fails unless a manager is the primary.
  Result<ResizeStatus> SendResizeRequest(const ResizeRequest& request) const;

  // Runs the simulation until `check` succeeds, or returns its last error after `timeout`. Unlike
  // Simulation::RunUntil(), it calls `check` only every 100 ms.
  Status PollUntilOk(Function<Status()> check, Duration timeout);
  // Requires that the faults and the clients have ended. Waits until every member has recovered, no
  // transaction or old version is left, the members of each group store the same rows, and
  // `is_dropped` is false for each of their keys.
  Status WaitForCleanup(Function<bool(std::string_view key) const> is_dropped);

  Simulation simulation;
  Deployment deployment;

 protected:
  explicit BaseCluster(const ClusterOptions& options);

  // For the constructor and the destructor of the subclass, to whose members the nodes refer.
  void StartNodes();
  void KillNodes();

 private:
  virtual std::unique_ptr<Application> OpenCoordinator(NodeEnvironment& environment) = 0;
  virtual FragmentDecoder GetFragmentDecoder() const = 0;

  Result<std::unique_ptr<Application>> OpenNode(NodeEnvironment& environment,
                                                const ReplicationOptions& options);
  Status CheckMemberCleanup(NodeId node_id,
                            const Function<bool(std::string_view key) const>& is_dropped) const;

  const ClusterOptions options_;
};

}  // namespace snapshard::simulation
