#pragma once

// Beside the rows of each spill, the store holds the list of their keys until the load has been
// decided and swept. A rollback thus reads only its own rows, wherever their keys lie.

#include <cstdint>
#include <string_view>

#include "storage/row_store.h"

namespace snapshard {

// No two spills of a transaction have the same `log_index` and `position`.
struct SpillId {
  TransactionId transaction_id = kInvalidTransactionId;
  uint64_t log_index = 0;
  uint64_t position = 0;
};

// Returns the keys of Keyspace::kMetadata that hold the lists of `transaction_id`.
KeyRange GetSpillKeyListRange(TransactionId transaction_id);

// `rows` is as for RowStore::AddSpilledRows().
void AddSpillKeyList(SpillId spill_id, CommandId command_id, std::string_view rows,
                     WriteBatch& batch);

// Adds to `batch` the removal of the first lists of `sweep.range` and of their discarded rows, and
// removes those lists from `sweep.range`. It reads the rows of one list at most.
Status AddSpillKeyListSweep(KeyValueStore& store, const BulkLoadTable& bulk_loads,
                            SpillSweep& sweep, WriteBatch& batch);

}  // namespace snapshard
