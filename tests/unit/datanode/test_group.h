#pragma once

// A simulated data group, with a stand-in for the manager and one for a coordinator.

#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>

#include "datanode/data_node.h"
#include "simulation/environment/simulation.h"
#include "txn/data_protocol.h"
#include "txn/group_protocol.h"

namespace snapshard::datanode {

struct TestTransaction {
  TransactionId id = kInvalidTransactionId;
  Snapshot snapshot;
  CommandId next_command_id = 1;
  uint32_t locking_request_count = 0;
};

// The manager's state. A test changes it directly.
struct ManagerModel {
  TestTransaction Begin();
  // Returns the version whose snapshot first shows the transaction as finished.
  SnapshotVersion Finish(TransactionId transaction_id, bool is_committed);
  // Moves the horizon to the current version, and pins the snapshots of `transactions`.
  void AdvanceHorizon(const std::vector<const TestTransaction*>& transactions = {});
  group_protocol::HeartbeatReply Answer(NodeId sender, const group_protocol::Heartbeat& heartbeat);

  SnapshotVersion version = 0;
  TransactionId xmax = kFirstTransactionId;
  std::set<TransactionId> in_flight_ids;
  std::map<TransactionId, bool> is_committed_by_id;
  std::map<SnapshotVersion, Snapshot> snapshots;  // Those of Begin().
  Retention retention;
  std::map<SnapshotVersion, StorageId> dropped_storage_ids;
  Term registered_term = 0;
  uint16_t primary_index = 0;
  bool is_primary_unreachable = false;
  TransactionId decided_before_id = kInvalidTransactionId;  // The highest one of any heartbeat.
};

class TestGroup : private LinkHandler {
 public:
  using RequestId = data_protocol::RequestId;

  // Returns once the coordinator is connected to a primary. With `rocksdb_directory`, the members
  // keep their rows in RocksDB under it. Their disks must then not be erased, because a checkpoint
  // of RocksDB is outside the simulated file system.
  explicit TestGroup(const simulation::SimulationOptions& options = {},
                     const DataNodeOptions& node_options = {},
                     const std::optional<Path>& rocksdb_directory = {});

  simulation::Simulation& GetSimulation() { return simulation_; }
  ManagerModel& GetManager() { return manager_; }
  simulation::SimulatedNode& GetManagerNode() { return simulation_.GetNodes()[kMemberCount]; }
  simulation::SimulatedNode& GetMember(int index) { return simulation_.GetNodes()[index]; }
  // The member that has registered last.
  simulation::SimulatedNode& GetPrimary() { return GetMember(manager_.primary_index); }
  // Counts the keys in the store of a running member.
  size_t CountStoredKeys(int member_index, Keyspace keyspace);
  // Reads all rows through the ReplicaReader of a running member. Requires: IsConnected().
  Result<std::map<std::string, std::string>> ReadReplica(int member_index,
                                                         const Snapshot& snapshot);

  // Replaces the link, and waits until a primary accepts the new one.
  void Connect(Duration retry_interval = std::chrono::milliseconds(20));
  // Makes `member` the primary, and connects to it as soon as it accepts a link.
  void Promote(simulation::SimulatedNode& member);
  void Disconnect() { link_.reset(); }
  bool IsConnected() const { return link_ != nullptr; }
  // Counts the deadlock probes that the coordinator has received.
  size_t GetProbeCount() const { return probe_count_; }
  void SendMessage(const data_protocol::Request& message);

  // Sends a script (see script_fragment.h) as a new command. `fields` supplies the other options.
  RequestId Send(TestTransaction& transaction, std::string_view script,
                 data_protocol::Execute fields = {});
  RequestId SendPrepare(const TestTransaction& transaction);
  RequestId SendReserveRow(TransactionId age, std::string_view key);
  // Returns the chunks joined by spaces; or a SQLSTATE, followed by "!" if it is fatal and by the
  // conflict key; or "waiting" after `timeout`; or "closed".
  std::string Await(RequestId request_id, Duration timeout = std::chrono::seconds(2));
  std::string Run(TestTransaction& transaction, std::string_view script,
                  data_protocol::Execute fields = {});
  // Runs `script` in a transaction of its own, and commits it.
  std::string RunAlone(std::string_view script);

  // These finish the transaction at the manager, and tell the group.
  void Commit(const TestTransaction& transaction);
  void Abort(const TestTransaction& transaction);

  static constexpr uint64_t kLargeFragmentId = 1;  // Fragment 0 is the point fragment.

 private:
  struct PendingRequest {
    bool has_text_result = true;
    Snapshot snapshot;
    std::string result;
    bool is_done = false;
  };

  void HandleMessage(std::string_view bytes) override;
  void HandleClose(const Status&) override { link_.reset(); }
  void HandleResponse(const data_protocol::Response& response);

  ManagerModel manager_;
  std::array<KeyValueStore*, kMemberCount> stores_{};
  simulation::Simulation simulation_;
  std::unique_ptr<Link> link_;
  bool is_opened_ = false;
  size_t probe_count_ = 0;
  RequestId last_request_id_ = 0;
  std::map<RequestId, PendingRequest> requests_;
};

}  // namespace snapshard::datanode
