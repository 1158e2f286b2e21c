#pragma once

#include "files/file_system.h"
#include "storage/key_value_store.h"

namespace snapshard {

// Returns a factory of deterministic in-memory stores, for simulation and tests. Such a store
// writes its whole contents through `file_system` in Flush(), and loses every later batch when it
// is destroyed. Every third non-blocking read fails, so that callers exercise their slow path.
KeyValueStoreFactory CreateMemoryStoreFactory(FileSystem& file_system);

}  // namespace snapshard
