#pragma once

#include <cstddef>
#include <optional>

#include "coordinator/transaction/snapshot_cache.h"
#include "txn/data_protocol.h"

namespace snapshard::coordinator {

// Chooses what one link sends to keep a data primary's mirror current.
//
// All coordinator loops feed that mirror, so it usually lacks only the last few deltas, however
// long this link has been idle. The link sends only those. If that leaves a gap, the primary
// reports a miss, and the link fills the gap and sends more for a while.
class DeltaFeed {
 public:
  DeltaFeed(const SnapshotCache& snapshots, GroupId group_count);

  // Returns the message that must precede a request under `snapshot`, if there is one.
  std::optional<data_protocol::Request> Advance(const Snapshot& snapshot);
  // Returns the deltas that were omitted although the primary has none after `mirror_version`.
  std::optional<data_protocol::Request> FillGap(SnapshotVersion mirror_version);
  // For a new link.
  void Reset() { sent_version_ = 0; }

 private:
  std::optional<DeltaRange> GetDeltasAfter(SnapshotVersion version) const;

  const SnapshotCache& snapshots_;
  const size_t min_overlap_size_;
  size_t overlap_size_;  // How many bytes of deltas precede those of the snapshot's own update.
  SnapshotVersion sent_version_ = 0;
};

}  // namespace snapshard::coordinator
