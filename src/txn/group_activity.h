#pragma once

#include <cstdint>
#include <vector>

#include "common/fields.h"
#include "txn/identifiers.h"

namespace snapshard {

// What a data primary reports for an operator's views.
struct GroupActivity {
  // A transaction that is between attempts appears under the ID of its first one.
  struct LockWait {
    TransactionId waiter_id = kInvalidTransactionId;
    TransactionId holder_id = kInvalidTransactionId;
    StorageId storage_id = 0;
    SNAPSHARD_FIELDS(waiter_id, holder_id, storage_id)
  };

  struct PreparedTransaction {
    TransactionId id = kInvalidTransactionId;
    uint64_t age_ms = 0;
    SNAPSHARD_FIELDS(id, age_ms)
  };

  std::vector<LockWait> lock_waits;  // Each waiter, and the first holder that blocks it.
  std::vector<PreparedTransaction> prepared_transactions;
  std::vector<TransactionId> blocker_ids;  // Every holder that blocks a waiter.

  SNAPSHARD_FIELDS(lock_waits, prepared_transactions, blocker_ids)
};

}  // namespace snapshard
