#pragma once

// A restore aborts the transactions that are open at its cut, but a standby must repeat those that
// commit later. So the restore of a standby stores those of their rows that only the checkpoint
// has.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "archive/layout.h"

namespace snapshard::datanode {
class GroupState;
}  // namespace snapshard::datanode

namespace snapshard::archive {

// Of one data group.
struct OpenWrites {
  // An object with encoded RowWrites that one command has spilled.
  struct Chunk {
    std::string key;
    CommandId command_id = 0;
    uint64_t size = 0;
    SNAPSHARD_FIELDS(key, command_id, size)
  };

  LogIndex checkpoint_index = 0;
  LogIndex cut_index = 0;
  // For each open transaction that had spilled rows in the checkpoint, those that are valid at the
  // cut.
  std::map<TransactionId, std::vector<Chunk>> spills;
  // The open transactions with a prepare up to `checkpoint_index`, whose rows are not stored.
  std::set<TransactionId> prepared_ids;

  SNAPSHARD_FIELDS(checkpoint_index, cut_index, spills, prepared_ids)
};

inline std::string GetOpenWritesKey(uint64_t standby_id, GroupId group) {
  return fmt::format("{:016x}/open-writes/{}", standby_id, group);
}

// Returns the part that `state` has directly after the installation of the checkpoint.
OpenWrites StartOpenWrites(const datanode::GroupState& state);
// Completes `writes`, and stores it under `key`. Requires: `state` has applied the log up to the
// cut, and has no pending spills. Blocks.
Status StoreOpenWrites(const datanode::GroupState& state, OpenWrites writes, ObjectStore& store,
                       const std::string& key);

}  // namespace snapshard::archive
