#pragma once

#include <chrono>
#include <cstddef>

#include "txn/bucket_resolver.h"

namespace snapshard {

// The sizes from which a transaction counts as large. A simulation lowers them, so that small
// transactions take those paths too. All are positive, except that spill_threshold may be 0.
struct DataNodeOptions {
  // Once a command has locked this many rows or written this many bytes, the rows that it inserts
  // are spilled to the store.
  size_t spill_threshold = 4096;
  size_t spill_threshold_size = size_t{4} << 20;
  size_t spill_batch_size = size_t{128} << 10;   // In bytes.
  size_t prepare_part_size = size_t{256} << 10;  // In bytes.
  size_t lock_slice_count = 8192;  // The locks of one transaction that a turn logs or releases.
  // The bytes of write sets that a turn removes from the overlay, or of deferred locks that it
  // restores.
  size_t removal_slice_size = size_t{32} << 10;
  // New prepares wait while this many bytes of commits queue behind a running write-back. At
  // twice as many, a standby stops acknowledging entries.
  size_t max_backlog_size = size_t{256} << 20;
  size_t export_batch_size = size_t{1} << 20;  // In bytes. Also that of a slice of a purge.
  // A copy starts again if more bytes of commits than this have awaited their export for this long.
  size_t max_export_backlog_size = size_t{256} << 20;
  std::chrono::milliseconds export_backlog_timeout{10'000};
  // It starts again at once above this many of their versions, which a failover would have to
  // index.
  size_t max_export_backlog_version_count = 2'000'000;
  // A replication slot that needs more bytes of the log is invalidated.
  uint64_t max_slot_backlog_size = uint64_t{4} << 30;
  BucketResolverFactory create_bucket_resolver = nullptr;  // Needed only if a row has no tag.

  int scan_thread_count = 2;
};

}  // namespace snapshard
