#pragma once

#include <span>

#include "storage/key_value_store.h"

namespace snapshard {

// Calls `visitor` with the index and the stored value of each of `rows` whose key exists. It scans
// where the keys are dense among the stored ones, and otherwise reads each. It blocks. Requires:
// the keys ascend.
Status ReadSortedKeys(KeyValueStore& store, Keyspace keyspace, std::span<const BulkRow> rows,
                      absl::FunctionRef<void(size_t index, std::string_view value)> visitor);

}  // namespace snapshard
