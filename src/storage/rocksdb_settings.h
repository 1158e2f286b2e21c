#pragma once

#include <rocksdb/options.h>

#include "storage/rocksdb_store.h"

namespace snapshard {

// The options of the database and of each column family. Leaves `env` at its default.
rocksdb::Options BuildDatabaseOptions(const RocksDbOptions& store_options);
rocksdb::ReadOptions BuildReadOptions(ReadMode mode);

}  // namespace snapshard
