#pragma once

#include <rocksdb/options.h>

#include "storage/rocksdb_store.h"

namespace snapshard {

inline constexpr int kBloomBitsPerKey = 10;

// The options of the database and of each column family. Leaves `env` at its default.
rocksdb::Options BuildDatabaseOptions(const RocksDbOptions& store_options);
rocksdb::ReadOptions BuildReadOptions(ReadMode mode);

// Gives the block cache what the open table files leave of `cache_size` bytes, but at least half.
// It is repeated after each compaction.
void LimitBlockCache(rocksdb::DB& database, size_t cache_size);

}  // namespace snapshard
