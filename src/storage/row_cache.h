#pragma once

#include <cstddef>

#include "storage/key_value_store.h"

namespace snapshard {

// Sizes are in bytes. Memory is allocated as it is used.
struct RowCacheOptions {
  size_t capacity = size_t{256} << 20;       // For entries that the underlying store has too.
  size_t max_dirty_size = size_t{16} << 20;  // Writes are passed on when they reach this.
  size_t page_size = 2048;
};

// Returns a factory that puts an ordered write-back cache in front of the stores of `factory`. The
// cache holds whole key ranges, so it also answers scans and reads of absent keys, and it passes
// writes on in large sorted batches. journal/row-cache.md has the measurements.
KeyValueStoreFactory AddRowCache(KeyValueStoreFactory factory, RowCacheOptions options = {});

}  // namespace snapshard
