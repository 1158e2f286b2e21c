#pragma once

#include "txn/delta.h"

namespace snapshard::manager {

// The latest consecutive versions whose deltas a primary has sent to a coordinator's process, on
// any of its links.
class SentDeltas {
 public:
  // Returns the part of `deltas` that the process needs, and records it as sent.
  // Requires: `deltas` is a range of `log` that ends with its latest version, `last_version`.
  DeltaRange OmitSentDeltas(const DeltaRange& deltas, const DeltaLog& log,
                            SnapshotVersion last_version) {
    const SnapshotVersion sent_version = std::exchange(last_version_, last_version);
    if (first_version_ <= deltas.first_version && deltas.first_version <= sent_version + 1)
      return *log.GetRange(sent_version, last_version);
    first_version_ = deltas.first_version;
    return deltas;
  }

 private:
  SnapshotVersion first_version_ = 1;
  SnapshotVersion last_version_ = 0;
};

}  // namespace snapshard::manager
