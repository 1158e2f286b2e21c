#pragma once

#include <cstddef>

namespace snapshard {

// The limit in bytes on a key and its value in a restore. A row of 32 MiB reads as a larger one
// after ADD COLUMN, whose constant defaults can take 16 MiB. A row must fit into one log entry.
inline constexpr size_t kMaxRestoredRowSize = size_t{60} << 20;

// The limit on the buffered writes of one transaction on one group, and also on its locks.
inline constexpr size_t kMaxBufferedRowCount = 10'000'000;

}  // namespace snapshard
