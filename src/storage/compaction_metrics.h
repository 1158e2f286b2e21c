#pragma once

#include <rocksdb/listener.h>

#include <memory>

namespace snapshard {

// Returns a listener that keeps the metrics of table files and compactions current.
std::shared_ptr<rocksdb::EventListener> CreateCompactionListener();

// Sets their gauges. The listener calls it after each change, so only opening needs a call.
void SampleCompactionGauges(rocksdb::DB& database);

}  // namespace snapshard
