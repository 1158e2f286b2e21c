#pragma once

#include <memory>
#include <vector>

#include "common/codec.h"
#include "txn/identifiers.h"
#include "txn/in_flight_table.h"

namespace snapshard {

// xmin, xmax and the in-flight list after one of the manager's deltas. Immutable, cheap to copy,
// and readable from any thread. Consecutive snapshots share the storage of their lists.
class Snapshot {
 public:
  // The snapshot of version 0, before any transaction.
  Snapshot() = default;
  // Requires: `in_flight_ids` is strictly increasing and below `xmax`.
  Snapshot(SnapshotVersion version, TransactionId xmax,
           const std::vector<TransactionId>& in_flight_ids);

  // The only visibility rule: whether the transaction had finished when the snapshot was taken.
  // The writes of aborted transactions are never stored, so a stored row of a finished one is
  // committed.
  bool IsVisible(TransactionId transaction_id) const {
    if (transaction_id < xmin_) return true;
    return transaction_id < xmax_ && !table_->IsInFlight(transaction_id, version_);
  }

  SnapshotVersion GetVersion() const { return version_; }
  // The lowest ID in flight, or xmax if there is none.
  TransactionId GetXmin() const { return xmin_; }
  // The lowest ID that was not assigned yet.
  TransactionId GetXmax() const { return xmax_; }
  // Returns the list in increasing order.
  std::vector<TransactionId> ListInFlightIds() const;

  // The whole snapshot, at about one byte per ID in flight.
  void EncodeTo(Encoder& encoder) const;
  void DecodeFrom(Decoder& decoder);

 private:
  friend class SnapshotMirror;

  SnapshotVersion version_ = 0;
  TransactionId xmin_ = kFirstTransactionId;
  TransactionId xmax_ = kFirstTransactionId;
  std::shared_ptr<const InFlightTable> table_;  // May be null if the list is empty.
};

}  // namespace snapshard
