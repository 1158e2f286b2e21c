#pragma once

#include <rocksdb/db.h>
#include <rocksdb/listener.h>

#include <memory>

namespace snapshard {

// Counts stalls, flushes and compactions. RocksDB's own statistics would slow down every read.
std::shared_ptr<rocksdb::EventListener> CreateMetricsListener();
void SampleStoreGauges(rocksdb::DB& database);

}  // namespace snapshard
