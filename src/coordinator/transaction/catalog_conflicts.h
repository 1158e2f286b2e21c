#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <utility>

#include "runtime/event_loop.h"
#include "txn/identifiers.h"

namespace snapshard::coordinator {

// Decides when a DDL transaction that other DDL keeps aborting reserves the catalog. No I/O.
class CatalogConflicts {
 public:
  // Follows each exclusive table lock of DDL. Returns for how long the attempt should reserve the
  // catalog, if at all. `catalog_version` is the newest known one.
  std::optional<Duration> RecordLock(TransactionId attempt_id, SnapshotVersion catalog_version,
                                     TimePoint now) {
    const TransactionId previous_id = std::exchange(attempt_id_, attempt_id);
    if (previous_id == attempt_id) return std::nullopt;
    const Duration attempt_duration = now - std::exchange(lock_time_, now);
    const bool has_changed = std::exchange(catalog_version_, catalog_version) != catalog_version;
    if (previous_id == kInvalidTransactionId || !has_changed ||
        ++conflict_count_ < kMinConflictCount)
      return std::nullopt;
    return std::min(kMinReservationTimeout + 2 * attempt_duration, kMaxReservationTimeout);
  }

 private:
  static constexpr uint32_t kMinConflictCount = 3;
  static constexpr Duration kMinReservationTimeout = std::chrono::milliseconds(100);
  // Half of the time for which a session retries the DDL that yields.
  static constexpr Duration kMaxReservationTimeout = std::chrono::seconds(10);

  TransactionId attempt_id_ = kInvalidTransactionId;
  SnapshotVersion catalog_version_ = 0;
  TimePoint lock_time_;
  uint32_t conflict_count_ = 0;
};

}  // namespace snapshard::coordinator
