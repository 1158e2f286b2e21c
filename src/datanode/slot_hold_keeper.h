#pragma once

#include <optional>
#include <vector>

#include "datanode/group_state.h"
#include "datanode/log_writer.h"
#include "txn/group_protocol.h"

namespace snapshard::datanode {

// A primary's upkeep of the SlotHoldRecord: it translates the version that the replication slots
// have confirmed into an index of the group's log.
class SlotHoldKeeper {
 public:
  SlotHoldKeeper(const GroupState& state, const ReplicatedLog& log, LogWriter& log_writer,
                 uint64_t max_backlog_size)
      : state_(state), log_(log), log_writer_(log_writer), max_backlog_size_(max_backlog_size) {}

  void CompleteHeartbeat(group_protocol::Heartbeat& heartbeat) const;
  // With `is_erasure_waiting`, the hold follows the slots however little the log has grown.
  void HandleRetention(const group_protocol::SlotRetention& retention, bool is_erasure_waiting);
  // Whether no slot needs a commit up to `version`. False while that is unknown.
  bool HasReleasedVersion(SnapshotVersion version) const;

 private:
  // A mark whose version is unknown until these transactions are decided.
  struct PendingMark {
    LogIndex index = 0;
    std::vector<TransactionId> undecided_ids;
  };

  // Returns whether it has added a mark to `hold`.
  bool UpdatePendingMark(SlotHoldRecord& hold, bool is_erasure_waiting);
  bool NeedsMark(const SlotHoldRecord& hold, bool is_erasure_waiting) const;
  void ProposeHold(const SlotHoldRecord& hold);

  const GroupState& state_;
  const ReplicatedLog& log_;
  LogWriter& log_writer_;
  const uint64_t max_backlog_size_;
  group_protocol::SlotRetention retention_{.epoch = state_.GetSlotHold().epoch};
  LogIndex proposed_index_ = 0;
  std::optional<PendingMark> pending_mark_;
};

}  // namespace snapshard::datanode
