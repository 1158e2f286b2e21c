#include "datanode/spilled_command_locks.h"

#include "common/codec.h"
#include "storage/lock_marker.h"

namespace snapshard::datanode {

std::string SpilledCommandLocks::LockCommand(LockTable& locks, const LockOwner& writer,
                                             CommandId command_id) {
  LockOwner& owner = owners_
                         .try_emplace(command_id, LockOwner{.transaction_id = writer.transaction_id,
                                                            .age = writer.age,
                                                            .link_id = writer.link_id})
                         .first->second;
  std::string key(kLockMarkerPrefix);
  Encoder encoder(key);
  encoder.Write(writer.transaction_id);
  encoder.Write(command_id);
  locks.Restore(key, owner, LockMode::kUpdate);
  return key;
}

void SpilledCommandLocks::ReleaseRolledBack(LockTable& locks, const BulkLoadTable& bulk_loads) {
  for (auto& [command_id, owner] : owners_) {
    const TransactionOutcome outcome = bulk_loads.GetRowOutcome(owner.transaction_id, command_id);
    if (outcome != TransactionOutcome::kInProgress) locks.ReleaseAfter(owner, 0);
  }
  std::erase_if(owners_,
                [](const auto& entry) { return entry.second.acquisitions.GetSize() == 0; });
}

void SpilledCommandLocks::ReleaseAll(LockTable& locks) {
  for (auto& [command_id, owner] : owners_) locks.ReleaseAfter(owner, 0);
  owners_.clear();
}

}  // namespace snapshard::datanode
