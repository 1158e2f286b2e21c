#pragma once

#include <cstdint>

#include "files/file_system.h"
#include "storage/key_value_store.h"

namespace snapshard {

inline constexpr uint64_t kDefaultCacheMissPeriod = 3;

// Returns a factory of deterministic in-memory stores, for simulation and tests. Such a store
// writes its whole contents through `file_system` in Flush(), and loses every later batch when it
// is destroyed. One in `cache_miss_period` non-blocking reads fails, so that callers exercise their
// slow path.
KeyValueStoreFactory CreateMemoryStoreFactory(FileSystem& file_system,
                                              uint64_t cache_miss_period = kDefaultCacheMissPeriod);

// Returns the number of point reads and scanned entries. Requires: `store` is a memory store.
uint64_t GetReadEntryCount(const KeyValueStore& store);

}  // namespace snapshard
