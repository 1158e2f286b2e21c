#pragma once

#include <cstddef>

#include "rpc/file_system.h"
#include "storage/key_value_store.h"

namespace snapshard {

// Sizes are in bytes, for each store. Memory is allocated as it is used.
struct RocksDbOptions {
  size_t cache_size = size_t{256} << 20;
  size_t write_buffer_size = size_t{32} << 20;
};

// Returns a factory of RocksDB stores. `file_system` must be the operating system's.
KeyValueStoreFactory CreateRocksDbFactory(FileSystem& file_system, RocksDbOptions options = {});

}  // namespace snapshard
