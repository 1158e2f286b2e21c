#pragma once

#include <limits>

#include "txn/snapshot.h"

namespace snapshard::datanode {

// Finds out whether a lookup meets a row version that its snapshot does not see.
class InvisibleWriterDetector final : private InFlightLookup {
 public:
  // `snapshot` outlives this object. Without `is_enabled`, nothing is detected.
  InvisibleWriterDetector(const Snapshot& snapshot, bool is_enabled)
      : snapshot_(snapshot),
        observed_snapshot_({snapshot.GetVersion(), kMaxId, kMaxId - snapshot.GetXmin()}, *this),
        is_enabled_(is_enabled) {}
  InvisibleWriterDetector(const InvisibleWriterDetector&) = delete;

  // For the lookup. It sees the same transactions as `snapshot`, but may have another xmax.
  const Snapshot& GetSnapshot() const { return is_enabled_ ? observed_snapshot_ : snapshot_; }
  bool HasInvisibleWriter() const { return has_invisible_writer_; }

 private:
  static constexpr TransactionId kMaxId = std::numeric_limits<TransactionId>::max();

  bool IsInFlight(TransactionId transaction_id) const override {
    const bool is_invisible = !snapshot_.IsVisible(transaction_id);
    has_invisible_writer_ |= is_invisible;
    return is_invisible;
  }

  const Snapshot& snapshot_;
  const Snapshot observed_snapshot_;
  const bool is_enabled_;
  mutable bool has_invisible_writer_ = false;
};

}  // namespace snapshard::datanode
