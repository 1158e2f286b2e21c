#pragma once

#include <list>
#include <map>

#include "datanode/bucket_export.h"
#include "datanode/import_link.h"
#include "datanode/switch_readiness.h"
#include "txn/data_protocol.h"
#include "txn/group_protocol.h"

namespace snapshard::datanode {

// A primary's part in a resize: it logs the manager's layouts, runs the work of each phase, and
// reports on that. resizing.md has the protocol.
class GroupResizer {
 public:
  GroupResizer(NodeEnvironment& environment, GroupState& state, const ReplicatedLog& log,
               LogWriter& log_writer, TransactionTable& transactions, Worker& worker,
               Function<void()> request_heartbeat);
  ~GroupResizer();

  void AcceptImportLink(std::unique_ptr<Link> link);
  void CompleteHeartbeat(group_protocol::Heartbeat& heartbeat);
  // Requires: the primary is registered, and has decided reply.finished_transactions.
  void HandleHeartbeatReply(const group_protocol::HeartbeatReply& reply);

  // Whether rows of dropped storage can still arrive.
  bool IsImporting() const { return is_importing_; }
  // Whether the horizon must not advance, because the last imports would wait for the write-back
  // that it starts. That ends a few seconds after the switch.
  bool DefersCleanup() const;
  SwitchReadiness& GetReadiness() { return readiness_; }
  const SwitchReadiness& GetReadiness() const { return readiness_; }
  // Returns once GroupState::CanServeMap() holds for `request`, or 57P03 after 30 s.
  Task<Status> WaitForMap(const data_protocol::Execute& request);

 private:
  // Starts the work of the applied layout.
  void Advance();
  void RunPeriodicWork();
  void ProposeLayout();
  bool MayJoinResize(const Resize& resize) const;
  void AdvanceHold();
  bool NeedsSeal() const;
  ResizeReport BuildReport() const;

  Task<> RunPhase();
  Task<> PurgeMovedRows(const Resize& resize);
  Task<> RestartInvalidImports(const Resize& resize);
  Task<> PurgeBuckets(BucketSet buckets);

  GroupState& state_;
  const GroupId group_;
  ResizeContext context_;
  Function<void()> request_heartbeat_;
  SwitchReadiness readiness_;
  std::shared_ptr<const BucketLayout> unlogged_layout_;
  SnapshotVersion received_revision_;
  SnapshotVersion received_map_version_;
  TimePoint map_receipt_time_;
  bool is_importing_;
  // The resize and the phase for which the exports and the task were started.
  std::optional<std::pair<SnapshotVersion, ResizePhase>> started_phase_;
  bool is_seal_proposed_ = false;
  TimePoint next_hold_time_ = TimePoint::min();
  uint64_t purged_row_count_ = 0;
  std::string phase_work_;  // What the task does, as in ResizeReport::pending_work.
  std::list<BucketExport> exports_;
  std::map<NodeId, ImportLink> import_links_;
  DeferredCall advance_call_;
  std::unique_ptr<Timer> timer_;
  Task<> phase_task_;
};

}  // namespace snapshard::datanode
