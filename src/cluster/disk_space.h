#pragma once

// Whether the targets of a resize can store the moved rows.

#include <map>

#include "cluster/config.h"
#include "txn/bucket_map.h"

namespace snapshard::cluster {

struct DiskUsage {
  uint64_t table_file_size = 0;  // In bytes.
  uint64_t available_size = 0;   // In bytes, on the file system of the store.
};

// Reads the metrics of all data nodes. Omits those that do not report both sizes within 10 s.
std::map<NodeId, DiskUsage> QueryDiskUsage(const Config& config);

// Fails with 53100 if a member has less than twice the size of the rows that it would import, which
// leaves space for their compaction. Members that share a file system are checked separately.
Status CheckSpaceForResize(const std::map<NodeId, DiskUsage>& usage, const BucketMap& old_map,
                           GroupId new_group_count);

}  // namespace snapshard::cluster
