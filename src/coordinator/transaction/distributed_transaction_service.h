#pragma once

#include <memory>
#include <vector>

#include "coordinator/transaction/distributed_transaction.h"
#include "coordinator/transaction/group_client.h"
#include "coordinator/transaction/manager_proxy.h"
#include "coordinator/transaction/snapshot_cache.h"
#include "rpc/node_environment.h"
#include "txn/transaction.h"

namespace snapshard {

struct ProcessIdentity {
  uint16_t loop_index = 0;
  // Random at each start of the process, and the same for all its loops.
  uint64_t process_incarnation = 0;
  // The same for all its loops. If it is null, the manager sends every delta to each of them.
  std::shared_ptr<coordinator::SharedDeltas> shared_deltas;
};

// The transaction layer of one event loop of a coordinator. It outlives its transactions and tasks.
class DistributedTransactionService final : public TransactionService,
                                            private coordinator::ProxyObserver {
 public:
  DistributedTransactionService(NodeEnvironment& environment, ProcessIdentity identity,
                                const coordinator::SendWindowOptions& window_options = {});

  bool IsManagerReachable() const { return proxy_.IsConnected(); }
  bool ShouldDivertClients() const { return proxy_.ShouldDivertClients(); }
  // Whether the manager answers, and the primary of every group does.
  bool IsReady() const;

  Task<Result<std::unique_ptr<Transaction>>> Begin() override;
  std::unique_ptr<Transaction> BeginProvisionally() override;
  std::unique_ptr<Transaction> BeginClientRetryProvisionally(
      const ConflictHistory& history) override;
  Task<Result<std::unique_ptr<Transaction>>> BeginClientRetry(ConflictHistory history) override;
  const std::shared_ptr<const CatalogImage>& GetCachedCatalog() const override {
    return snapshots_.GetCatalog();
  }
  GroupId GetCachedGroupCount() const override { return snapshots_.GetBucketMap().group_count; }
  std::optional<SnapshotVersion> GetCachedLayoutRevision() const override {
    const BucketLayout& layout = snapshots_.GetLayout();
    return layout.resize ? std::nullopt : std::optional(layout.revision);
  }
  Task<Result<TransactionOutcome>> GetOutcome(TransactionId transaction_id) override;
  Task<Status> StoreExportedSnapshot(ExportedSnapshot snapshot) override {
    return proxy_.StoreExportedSnapshot(std::move(snapshot));
  }
  Task<Result<std::optional<ExportedSnapshot>>> FindExportedSnapshot(
      TransactionId transaction_id) override {
    return proxy_.FindExportedSnapshot(transaction_id);
  }
  Task<Status> SkipIds(TransactionId end_id) override { return proxy_.SkipIds(end_id); }
  TransactionId GetSkippedEndId() const override { return proxy_.GetSkippedEndId(); }
  Task<bool> WaitForLockReleases(uint32_t client_id, std::chrono::milliseconds timeout) override {
    return locks_.WaitForLockReleases(client_id, timeout);
  }
  Task<Result<std::unique_ptr<SessionLock>>> TryLockTemporaryIds(
      ObjectId first_id, uint32_t id_count, Function<void()> on_loss) override {
    return locks_.TryLockTemporaryIds(first_id, id_count, std::move(on_loss));
  }
  Task<Result<GroupActivity>> GetGroupActivity(GroupId group) override;
  Task<Result<uint64_t>> EstimateRowCount(GroupId group, StorageId storage_id) override;
  Task<Result<std::string>> SendGroupCommand(GroupId group, GroupCommand command) override;
  Task<Result<uint64_t>> AdvanceCounter(ObjectId counter_id, uint64_t amount) override;
  Task<Result<SequencePosition>> UpdateSequence(SequenceOperation operation) override;

 private:
  template <typename Reply, typename Message>
  Task<Result<Reply>> CallPrimary(GroupId group, Message message);

  void HandleLayout() override;
  void PauseBegins(Duration timeout) override;
  void ResumeBegins();
  // Creates the clients of the groups below `group_count`. None is ever destroyed.
  void AddGroupClients(size_t group_count);
  void HandleRoute(const session_protocol::Route& route) override;
  std::vector<session_protocol::Route> ListUnreachableRoutes() const override;
  void HandleLockView(session_protocol::LockView view) override {
    locks_.HandleView(std::move(view));
  }
  void HandleSessionExpiry() override { locks_.HandleSessionExpiry(); }

  NodeEnvironment& environment_;
  const coordinator::SendWindowOptions window_options_;
  coordinator::SnapshotCache snapshots_;
  std::vector<std::unique_ptr<coordinator::GroupClient>> groups_;
  coordinator::GlobalLockClient locks_;
  coordinator::ManagerProxy proxy_;
  coordinator::LastRequestPredictor predictor_;
  coordinator::ProbeForwarders probe_forwarders_;
  coordinator::ClusterAccess cluster_;
  bool are_begins_paused_ = false;
  Condition begins_resumed_{environment_.loop};
  std::unique_ptr<Timer> pause_timer_ = environment_.loop.CreateTimer([this] { ResumeBegins(); });
};

}  // namespace snapshard
