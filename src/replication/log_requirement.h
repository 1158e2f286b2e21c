#pragma once

#include "common/fields.h"
#include "common/node_id.h"
#include "replication/replicated_log.h"

namespace snapshard::replication {

// What the managers have recorded of one data group's log.
struct LogRequirement {
  // Of the last write of a committed transaction.
  Term committed_term = 0;
  LogIndex committed_index = 0;
  Term registered_term = 0;
  LogIndex restore_index = 0;  // A restore of the managers' state reads the log up to it.

  SNAPSHARD_FIELDS(committed_term, committed_index, registered_term, restore_index)
};

}  // namespace snapshard::replication
