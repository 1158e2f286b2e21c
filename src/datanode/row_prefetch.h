#pragma once

#include <span>
#include <string_view>

#include "runtime/event_loop.h"
#include "storage/row_store.h"

namespace snapshard::datanode {

// Unless a few of `keys` show that they are cached, reads all of them into the store's caches, in
// sorted batches on several threads of `worker`. A later read of each key reports any error.
// Requires: `store` outlives the jobs of `worker`.
Task<> LoadUncachedRows(EventLoop& loop, Worker& worker, const RowStore& store,
                        std::span<const std::string_view> keys);

}  // namespace snapshard::datanode
