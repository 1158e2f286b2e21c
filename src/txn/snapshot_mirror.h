#pragma once

#include <deque>
#include <memory>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "txn/delta.h"
#include "txn/retention.h"
#include "txn/snapshot.h"

namespace snapshard {

// A copy of the manager's recent snapshots, built from its deltas. It is only a cache: the
// versions that it holds can have gaps. Not thread-safe, but its snapshots are.
class SnapshotMirror {
 public:
  static constexpr size_t kMaxPinnedTableSize = size_t{32} << 20;

  // Holds the snapshot of version 0.
  SnapshotMirror() : snapshots_(1) {}

  const Snapshot& GetLatest() const { return snapshots_.back(); }
  // Returns null if the mirror lacks `version`. The next change invalidates the pointer.
  const Snapshot* Find(SnapshotVersion version) const;

  // Applies the deltas above the latest version, and skips the others. Returns XX001 if they are
  // malformed or leave a gap; the deltas before the faulty one stay applied.
  Status ApplyDeltas(const DeltaRange& deltas);
  // Adds a whole snapshot of any version.
  void Insert(const Snapshot& snapshot);
  // Drops the snapshots below the horizon, except the latest one, and the newest pinned ones whose
  // tables fit into kMaxPinnedTableSize.
  void DropUnretained(const Retention& retention);

 private:
  Status ApplyDelta(std::string_view encoded_delta);

  std::deque<Snapshot> snapshots_;        // In increasing order of version; never empty.
  std::shared_ptr<InFlightTable> table_;  // The table of the latest snapshot, if it is writable.
  Delta delta_;                           // Reused by ApplyDelta().
};

}  // namespace snapshard
