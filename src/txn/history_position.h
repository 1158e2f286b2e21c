#pragma once

#include <cstdint>

#include "common/fields.h"
#include "txn/identifiers.h"

namespace snapshard {

// A random ID that each manager primary logs before its first reply. Managers that restart on old
// disks repeat terms and versions, but not this ID. 0 stands for none.
using HistoryId = uint64_t;

// A state of the manager that another node has received.
struct HistoryPosition {
  HistoryId history_id = 0;
  SnapshotVersion version = 0;

  SNAPSHARD_FIELDS(history_id, version)
};

// A manager primary's answer to the position of another node.
struct HistoryTransition {
  HistoryId history_id = 0;  // Of that primary.
  // The last state in that primary's history that has the position's HistoryId.
  HistoryPosition previous_end;

  SNAPSHARD_FIELDS(history_id, previous_end)
};

// Two histories issue the same IDs. `transaction_id` denotes this transaction in those that contain
// `position`.
struct QualifiedTransactionId {
  TransactionId transaction_id = kInvalidTransactionId;
  HistoryPosition position;

  SNAPSHARD_FIELDS(transaction_id, position)
};

}  // namespace snapshard
