#pragma once

// The stored form of the set of aborted transaction IDs: one entry for each block of 4,096 IDs that
// has an abort, with one or two bytes for each abort.

#include <span>

#include "storage/key_value_store.h"
#include "txn/identifiers.h"

namespace snapshard::manager::abort_set {

Result<bool> ContainsId(KeyValueStore& store, TransactionId transaction_id, ReadMode mode);

// Reads `store`. Requires: `transaction_ids` is sorted, and `batch` has no other added IDs.
Status AddIds(KeyValueStore& store, std::span<const TransactionId> transaction_ids,
              WriteBatch& batch);

// Removes the blocks whose IDs are all below `end_id`.
void RemoveBlocksBefore(TransactionId end_id, WriteBatch& batch);

// Converts the entries of data format 1, one for each ID. It can be repeated after a crash.
Status MigrateFromFormat1(KeyValueStore& store);

}  // namespace snapshard::manager::abort_set
