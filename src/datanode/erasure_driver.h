#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "datanode/group_state.h"
#include "datanode/log_writer.h"
#include "txn/group_command.h"
#include "txn/group_protocol.h"

namespace snapshard::datanode {

// A primary's part of an erasure. It finds a log index at which no member's state needs the deleted
// values, and has the members erase their files up to it. erasure.md has the invariants.
class ErasureDriver {
 public:
  ErasureDriver(const GroupState& state, ReplicatedLog& log, LogWriter& log_writer)
      : state_(state), log_(log), log_writer_(log_writer) {}

  void HandleHeartbeatReply(const group_protocol::HeartbeatReply& reply) {
    retention_ = reply.retention;
    dropped_through_version_ = reply.dropped_through_version;
  }
  EraseDeletedValues::Reply AdvanceErasure(const EraseDeletedValues& command);
  // Returns whether an erasure has waited for the members' files since the last call.
  bool TakeFileWait() { return std::exchange(has_waited_for_files_, false); }

 private:
  // Each step sets the next member.
  struct Erasure {
    std::optional<std::vector<TransactionId>> undecided_ids;
    std::optional<SnapshotVersion> commit_version;
    std::optional<SnapshotVersion> dropped_through_version;
    std::optional<LogIndex> index;
  };

  EraseDeletedValues::Reply RunSteps(SnapshotVersion version, Erasure& erasure);

  const GroupState& state_;
  ReplicatedLog& log_;
  LogWriter& log_writer_;
  // Of the last heartbeat reply.
  Retention retention_;
  SnapshotVersion dropped_through_version_ = 0;
  std::map<TransactionId, Erasure> erasures_;
  bool has_waited_for_files_ = false;
};

}  // namespace snapshard::datanode
