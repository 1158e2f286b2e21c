#pragma once

#include <map>
#include <string>

#include "datanode/lock_table.h"
#include "storage/bulk_load_table.h"

namespace snapshard::datanode {

// The locks on which other transactions wait for the stored spilled rows of one transaction. Each
// belongs to a command, and its key is not that of a row, so it never competes with a row lock.
class SpilledCommandLocks {
 public:
  // Locks the key of a command of `writer` in LockMode::kUpdate, unless it is locked, and returns
  // that key. Requires: the rows of `command_id` are undecided.
  std::string LockCommand(LockTable& locks, const LockOwner& writer, CommandId command_id);
  // Releases the locks of the commands whose rows are no longer undecided in `bulk_loads`.
  void ReleaseRolledBack(LockTable& locks, const BulkLoadTable& bulk_loads);
  void ReleaseAll(LockTable& locks);

 private:
  std::map<CommandId, LockOwner> owners_;
};

}  // namespace snapshard::datanode
