#pragma once

#include <span>

#include "storage/key_value_store.h"
#include "storage/write_set.h"

namespace snapshard::datanode {

// Adds to `batch` the removal of all rows of `storage_ids`. A deleted range makes the row cache
// write all its dirty rows, so a small temporary table is deleted by its keys. That needs
// `write_sets` to have every row that `batch` has so far, which `has_other_rows` denies.
Status AddStorageRemoval(std::span<const StorageId> storage_ids,
                         std::span<const WriteSet* const> write_sets, bool has_other_rows,
                         KeyValueStore& store, WriteBatch& batch);

}  // namespace snapshard::datanode
