#pragma once

#include <optional>
#include <vector>

#include "common/query_memory.h"
#include "datanode/request_access.h"
#include "storage/row_run.h"

namespace snapshard::datanode {

// Reads a range in slices. It copies the transaction's writes and the overlay's versions for a part
// of the range on the loop's thread, and only then reads the slices of that part from the row
// store, so a version that is written back in between is seen twice rather than missed. No store
// iterator outlives a slice.
//
// Slices grow with the rows read so far. Once a read-only request has proved large, it reads the
// store, and returns to its caller, on the scan worker.
class RangeCursor final : public RowCursor {
 public:
  RangeCursor(Request& request, RequestAccess& access, KeyRange range)
      : request_(request), access_(access), remaining_range_(std::move(range)) {}

  Task<Result<std::span<const KeyValue>>> ReadRows(size_t max_row_count) override;

 private:
  Task<Status> ReadSlice(size_t min_row_count);
  // Fills the runs of the writes and the overlay for a prefix of remaining_range_.
  Task<> CopyRecentVersions(SliceLimit limit);
  // Returns the writer whose decision must be awaited before the slice is repeated, if any.
  Result<TransactionId> ScanStore(KeyRange& slice, SliceLimit limit, ReadMode mode);
  // Returns the number of keys that the slice has examined.
  size_t MergeRuns(const KeyRange& slice);

  Request& request_;
  RequestAccess& access_;
  KeyRange remaining_range_;
  KeyRange copied_range_;  // The prefix of remaining_range_ that CopyRecentVersions() has covered.
  size_t examined_key_count_ = 0;

  std::optional<ScanSnapshot> scan_snapshot_;
  RowRun buffered_run_;
  RowRun overlay_run_;
  RowRun superseded_run_;
  StoredSlice stored_slice_;  // The runs are merged into its rows.
  std::vector<KeyValue> spare_rows_;
  size_t next_row_index_ = 0;
  MemoryCharge memory_charge_;
};

}  // namespace snapshard::datanode
