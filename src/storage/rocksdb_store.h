#pragma once

#include <cstddef>

#include "rpc/file_system.h"
#include "storage/key_value_store.h"

namespace snapshard {

struct RocksDbOptions {
  size_t cache_size = size_t{256} << 20;  // In bytes, for each store. Allocated as it is used.
};

// Returns a factory of RocksDB stores. `file_system` must be the operating system's.
KeyValueStoreFactory CreateRocksDbFactory(FileSystem& file_system, RocksDbOptions options = {});

}  // namespace snapshard
