#pragma once

// The rows of the small side of a join, as a parameter that is sent to each group of the other.

#include <algorithm>
#include <cstddef>

#include "common/node_id.h"

namespace snapshard::sql {

// In bytes. One request delays the short transactions of its link, and all requests share the
// coordinator's network.
inline size_t GetMaxBroadcastSize(GroupId group_count) {
  return std::min(size_t{4} << 20, (size_t{64} << 20) / group_count);
}

}  // namespace snapshard::sql
