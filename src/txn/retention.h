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
  // The pin also stands for this many following versions. `xmax` is then that of the last.
  SnapshotVersion later_version_count = 0;

  SnapshotVersion GetLastVersion() const { return version + later_version_count; }

  auto operator<=>(const PinnedSnapshot&) const = default;
  SNAPSHARD_FIELDS(version, xmax)
  SNAPSHARD_ADDED_FIELDS(later_version_count)
};

// The snapshots that may still be in use: all from `horizon` upward, and the pinned ones.
struct Retention {
  SnapshotVersion horizon = 0;
  std::vector<PinnedSnapshot> pinned_snapshots;  // Increasing. Some can be above the horizon.

  bool ContainsVersion(SnapshotVersion version) const {
    return ContainsVersions({.version = version});
  }
  // Whether every version for which `range` stands is retained.
  bool ContainsVersions(const PinnedSnapshot& range) const {
    if (range.version >= horizon) return true;
    SnapshotVersion next_version = range.version;
    for (const PinnedSnapshot& pinned : pinned_snapshots) {
      if (pinned.version > next_version) break;
      next_version = std::max(next_version, pinned.GetLastVersion() + 1);
    }
    return next_version > range.GetLastVersion() || next_version >= horizon;
  }
  void AddPin(const PinnedSnapshot& pin) {
    const auto position = std::ranges::lower_bound(pinned_snapshots, pin);
    if (position == pinned_snapshots.end() || *position != pin)
      pinned_snapshots.insert(position, pin);
  }
  SnapshotVersion GetOldestVersion() const {
    return pinned_snapshots.empty() ? horizon : std::min(horizon, pinned_snapshots.front().version);
  }

  bool operator==(const Retention&) const = default;
  SNAPSHARD_FIELDS(horizon, pinned_snapshots)
};

}  // namespace snapshard
