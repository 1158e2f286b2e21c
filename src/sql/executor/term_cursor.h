#pragma once

#include <memory>
#include <vector>

#include "sql/types/index_terms.h"
#include "txn/shard_access.h"

namespace snapshard::sql {

// Returns the value of one entry for each row that satisfies `query` on the key `key_index` of a
// GIN index, and possibly for other rows. It reads one of `storage_ids` after another, each in the
// order of its row keys. Requires: `query` has a term.
std::unique_ptr<RowCursor> OpenTermCursor(ShardAccess& shard, std::vector<StorageId> storage_ids,
                                          uint32_t key_index, TermQuery query, bool is_reverse);

}  // namespace snapshard::sql
