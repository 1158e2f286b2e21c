#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "txn/snapshot.h"

namespace snapshard::coordinator {

// IDs that the manager has granted to this proxy and that no transaction has taken yet. They are in
// every snapshot's list, so the pool follows the recent demand, is empty at low rates, and gives up
// an ID within two intervals.
class IdPool {
 public:
  static constexpr std::chrono::milliseconds kInterval{200};

  void RecordDemand() { ++demand_; }
  // `latency` is the time from a batch to its reply.
  void RecordRefillLatency(std::chrono::nanoseconds latency);
  // Whether IDs are being kept ahead of use.
  bool HasPrefetchedIds() const { return GetTargetCount() > 0 && !ids_.empty(); }
  // Whether a batch should be sent only for a refill.
  bool NeedsRefill() const { return 2 * (ids_.size() + refill_count_) < GetTargetCount(); }

  // Returns how many IDs to request ahead of use, at most `max_count`.
  uint32_t RequestRefill(uint32_t max_count);
  // Adds `count` consecutive IDs, of which RequestRefill() asked for `refill_count`.
  void Add(TransactionId first_id, uint32_t count, uint32_t refill_count);
  // Returns the lowest ID, after dropping those that a session expiry has finished by `latest`.
  std::optional<TransactionId> Take(const Snapshot& latest);
  // Returns the IDs that went unused for the whole interval. The caller must finish them.
  std::vector<TransactionId> EndInterval();

 private:
  size_t GetTargetCount() const;

  std::deque<TransactionId> ids_;
  size_t refill_count_ = 0;
  std::chrono::nanoseconds refill_latency_{};
  size_t demand_ = 0;
  size_t previous_demand_ = 0;
  TransactionId last_id_of_previous_interval_ = kInvalidTransactionId;
};

}  // namespace snapshard::coordinator
