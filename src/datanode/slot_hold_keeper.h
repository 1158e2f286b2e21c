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
  SlotHoldKeeper(GroupId group, const GroupState& state, const ReplicatedLog& log,
                 LogWriter& log_writer, uint64_t max_backlog_size)
      : group_(group),
        state_(state),
        log_(log),
        log_writer_(log_writer),
        max_backlog_size_(max_backlog_size) {}

  // Requires: `heartbeat.resize` is set.
  void CompleteHeartbeat(group_protocol::Heartbeat& heartbeat) const;
  void HandleRetention(const group_protocol::SlotRetention& retention);

 private:
  // A mark whose version is unknown until these transactions are decided.
  struct PendingMark {
    LogIndex index = 0;
    std::vector<TransactionId> undecided_ids;
  };

  // Returns whether it has added a mark to `hold`.
  bool UpdatePendingMark(SlotHoldRecord& hold);
  bool NeedsMark(const SlotHoldRecord& hold) const;
  void ProposeHold(const SlotHoldRecord& hold);

  const GroupId group_;
  const GroupState& state_;
  const ReplicatedLog& log_;
  LogWriter& log_writer_;
  const uint64_t max_backlog_size_;
  group_protocol::SlotRetention retention_{.epoch = state_.GetSlotHold().epoch};
  LogIndex proposed_index_ = 0;
  std::optional<PendingMark> pending_mark_;
};

}  // namespace snapshard::datanode
