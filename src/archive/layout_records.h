#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "archive/layout.h"
#include "txn/bucket_layout.h"

namespace snapshard::archive {

// Returns the first layout that satisfies `predicate` in the log of data group `archive`, from the
// entry after `previous_index` up to the first gap. Blocks.
Result<std::optional<BucketLayout>> FindLoggedLayout(
    const GroupArchive& archive, LogIndex previous_index,
    absl::FunctionRef<bool(const BucketLayout&)> predicate);

// Whether the log of `archive` continues from `previous_index` to a record of resize `resize_id`.
// The log of another group with the same number lacks that resize. Blocks.
Result<bool> HasResizeRecord(const GroupArchive& archive, LogIndex previous_index,
                             SnapshotVersion resize_id);

}  // namespace snapshard::archive
