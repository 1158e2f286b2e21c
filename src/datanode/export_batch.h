#pragma once

#include <string>

#include "datanode/group_state.h"
#include "datanode/import_cursor.h"
#include "storage/version_overlay.h"
#include "txn/bucket_resolver.h"

namespace snapshard::datanode {

// Builds the ImportRecord that follows a cursor: a slice of the newest committed rows, and then the
// next commits. The slice is at least as new as those commits, and the target gets every later
// commit after it, so its rows converge to the source's.
class ExportBatch {
 public:
  // Requires: `state` has applied previous.source_index, and the cursor is kEmpty or kCopying.
  ExportBatch(const GroupState& state, ImportCursor previous, const BucketSet& buckets,
              size_t max_size, uint64_t max_row_count);

  // A batch has a slice if both of these are called, in this order. Only the second may run on a
  // worker. It returns false, and the batch is unusable, if it needs a `resolver` that is null.
  // Requires: the cursor has unscanned keys, and the store has every committed spill.
  void CopyRecentVersions(const VersionOverlay& overlay);
  Result<bool> ScanStore(const RowStore& store, const BucketResolver* resolver);

  // Completes the batch. Returns whether it leaves nothing of the applied log to export.
  bool AddCommits(const GroupState& state);

  const ImportCursor& GetCursor() const { return cursor_; }
  const std::string& GetRows() const { return rows_; }
  // The stored rows and the recent versions of the slice.
  uint64_t GetSliceRowCount() const { return slice_row_count_; }
  // As in StoreEditRecord, for the untagged rows of the slice.
  const std::string& GetTags() const { return tags_; }

 private:
  void AddScannedRow(std::string_view key, const RowVersion& version);
  // Returns whether it has reached the applied index.
  bool AddLogEntries(const GroupState& state);
  // Adds a segment or a spill. Returns false if it must wait for the next batch.
  bool AddWrites(TransactionId writer_id, std::string_view writes);
  void AddScanRange(KeyRange range);

  ImportCursor cursor_;
  const BucketSet buckets_;
  const size_t max_size_;  // Of each of its three parts, which can exceed it by one row or segment.
  const uint64_t max_row_count_;  // Of the stored rows, and of the recent versions.
  KeyRange slice_;
  uint64_t slice_row_count_ = 0;
  size_t examined_size_ = 0;  // By AddWrites(), in bytes.
  std::string recent_rows_;
  std::string last_recent_key_;
  std::string rows_;
  std::string tags_;
};

}  // namespace snapshard::datanode
