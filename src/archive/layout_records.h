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

}  // namespace snapshard::archive
