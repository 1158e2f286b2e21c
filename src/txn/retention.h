#pragma once

#include <algorithm>
#include <compare>
#include <vector>

#include "common/fields.h"
#include "txn/identifiers.h"

namespace snapshard {

// What cleanup needs to know of a long-lived snapshot. It can see a superseded row version only if
// that version's writer is below `xmax` and its successor was committed after `version`.
struct PinnedSnapshot {
  SnapshotVersion version = 0;
  TransactionId xmax = kFirstTransactionId;

  auto operator<=>(const PinnedSnapshot&) const = default;
  SNAPSHARD_FIELDS(version, xmax)
};

// The snapshots that may still be in use: all from `horizon` upward, and the pinned ones.
struct Retention {
  SnapshotVersion horizon = 0;
  std::vector<PinnedSnapshot> pinned_snapshots;  // Increasing. Some can be above the horizon.

  bool ContainsVersion(SnapshotVersion version) const {
    return version >= horizon ||
           std::ranges::binary_search(pinned_snapshots, version, {}, &PinnedSnapshot::version);
  }
  SnapshotVersion GetOldestVersion() const {
    return pinned_snapshots.empty() ? horizon : std::min(horizon, pinned_snapshots.front().version);
  }

  bool operator==(const Retention&) const = default;
  SNAPSHARD_FIELDS(horizon, pinned_snapshots)
};

}  // namespace snapshard
