#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>

#include "datanode/command_handler.h"
#include "datanode/coordinator_link.h"
#include "datanode/group_resizer.h"
#include "datanode/heartbeat_sender.h"
#include "datanode/manager_probe.h"
#include "datanode/read_workers.h"
#include "datanode/slot_hold_keeper.h"
#include "datanode/slow_lock_holders.h"

namespace snapshard::datanode {

// Everything that a member has only while it is the primary of one term. None of it is durable: a
// demotion destroys it, and a promotion rebuilds it from the GroupState.
class Primary {
 public:
  Primary(NodeEnvironment& environment, Term term, GroupState& state, ReplicatedLog& log,
          ReadWorkers& workers, FragmentDecoder& fragment_decoder, const DataNodeOptions& options);
  // Abandons the requests that are on `workers`, and does not wait for them.
  ~Primary();

  void AcceptLink(std::unique_ptr<Link> link);
  void AcceptImportLink(std::unique_ptr<Link> link) {
    if (is_registered_) resizer_.AcceptImportLink(std::move(link));
  }
  void HandleSynchronousIndex(LogIndex index);
  // Keeps new transactions away. Returns true once the others have ended, or after a timeout.
  bool PollHandoverDrain();
  // Whether a read or a slice of a scan has spent kStoreStallTimeout in slow file reads.
  bool HasSlowReads() const;
  // TimePoint::min() until the managers have registered this primary.
  TimePoint GetManagerReplyTime() const {
    return is_registered_ ? last_reply_time_ : TimePoint::min();
  }
  TransactionStatistics CollectStatistics() const { return transactions_.CollectStatistics(); }

 private:
  group_protocol::Heartbeat BuildHeartbeat();
  // If the end of the current phase would discard this group's log, names what still needs it.
  std::optional<std::string_view> FindHolderOfLeavingGroup() const;
  void HandleHeartbeatReply(group_protocol::HeartbeatReply reply);
  // Returns whether this member may serve. Otherwise it steps down or stops.
  bool CheckRegistration(const group_protocol::HeartbeatReply& reply);
  void RecordHistoryPosition(HistoryPosition position);
  void RecordReportedAbort(TransactionId transaction_id);
  void ProposeCleanup(group_protocol::HeartbeatReply reply);
  // Fills `early_removed_storage_ids` from `dropped_storage_ids`, once for each storage.
  void SelectEarlyRemovals(CleanupRecord& record);
  void RunPeriodicWork();
  bool IsBlockedByStore() const;
  void SendDeadlockProbe(uint64_t link_id, const data_protocol::Probe& probe);
  void ProbeStandbys();
  void StartHandover(std::optional<uint16_t> member_index, std::string_view reason);

  NodeEnvironment& environment_;
  GroupState& state_;
  ReplicatedLog& log_;
  LogWriter log_writer_;
  TransactionTable transactions_;
  DeadlockDetector deadlock_detector_;
  SnapshotMirror mirror_;
  ReadWorkers& workers_;
  GroupResizer resizer_;
  SlotHoldKeeper slot_hold_keeper_;
  CommandHandler command_handler_;
  std::unique_ptr<PrimaryContext> context_;
  std::map<uint64_t, std::unique_ptr<CoordinatorLink>> links_;
  uint64_t last_link_id_ = 0;

  HeartbeatSender heartbeat_sender_;
  TransactionId manager_xmin_ = kInvalidTransactionId;
  HistoryId reply_history_id_ = 0;  // Of the last heartbeat reply.
  bool is_registered_ = false;
  SlowLockHolders slow_lock_holders_;
  std::vector<uint16_t> blocking_coordinator_indexes_;  // For the next heartbeat.
  TimePoint last_reply_time_;
  CleanupRecord deferred_removal_;  // Dropped storage that the overlay still had versions of.
  HashSet<StorageId> early_removed_storage_ids_;  // During the current imports.
  TimePoint next_handover_time_;
  std::optional<TimePoint> drain_start_time_;
  std::array<std::optional<ManagerProbe>, kMemberCount> probes_;
  std::unique_ptr<Timer> periodic_timer_;
};

}  // namespace snapshard::datanode
