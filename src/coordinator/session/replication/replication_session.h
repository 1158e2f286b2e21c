#pragma once

#include <map>
#include <memory>
#include <string>

#include "changelog/slot_client.h"
#include "coordinator/session/replication/replication_command.h"
#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Runs the replication commands of one connection.
class ReplicationSession {
 public:
  explicit ReplicationSession(SessionState& session) : session_(session) {}

  // Precedes each query, which ends the transaction of a slot's exported snapshot.
  void ReleaseExportedSnapshot();
  // Writes the result with its CommandComplete. Requires: the statement has begun.
  Task<Status> RunCommand(std::string_view text);

 private:
  Task<Status> IdentifySystem();
  Task<Status> RunCreateSlot(ReplicationCommand command);
  Task<Result<SnapshotVersion>> TakeSlotSnapshot();
  // DROP_REPLICATION_SLOT and START_REPLICATION.
  Task<Status> RunOnSlot(const ReplicationCommand& command, const sql::Catalog& catalog);
  bool HasExportedSnapshot() const;

  SessionState& session_;
  std::map<std::string, std::unique_ptr<changelog::OwnedSlot>> temporary_slots_;
  TransactionId exporting_id_ = kInvalidTransactionId;
};

}  // namespace snapshard
