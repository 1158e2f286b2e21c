#pragma once

#include <memory>
#include <vector>

#include "common/codec.h"
#include "common/fields.h"
#include "txn/identifiers.h"
#include "txn/in_flight_table.h"

namespace snapshard {

// A snapshot without its list.
struct SnapshotHeader {
  SnapshotVersion version = 0;
  TransactionId xmax = kFirstTransactionId;
  uint64_t xmin_offset = 0;  // xmax minus xmin.
  SNAPSHARD_FIELDS(version, xmax, xmin_offset)
};

// An in-flight list that is stored outside its snapshot.
class InFlightLookup {
 public:
  // Also true for the IDs from xmax on.
  virtual bool IsInFlight(TransactionId transaction_id) const = 0;

 protected:
  ~InFlightLookup() = default;
};

// xmin, xmax and the in-flight list after one of the manager's deltas. Immutable, cheap to copy,
// and readable from any thread. Consecutive snapshots share the storage of their lists.
class Snapshot {
 public:
  // The snapshot of version 0, before any transaction.
  Snapshot() = default;
  // Requires: `in_flight_ids` is strictly increasing and below `xmax`.
  Snapshot(SnapshotVersion version, TransactionId xmax,
           const std::vector<TransactionId>& in_flight_ids);
  // Such a snapshot has the lifetime and the thread of `list`, and cannot be listed or encoded.
  Snapshot(const SnapshotHeader& header, const InFlightLookup& list)
      : version_(header.version),
        xmin_(header.xmax - header.xmin_offset),
        xmax_(header.xmax),
        external_list_(&list) {}

  // The only visibility rule: whether the transaction had finished when the snapshot was taken.
  // The writes of aborted transactions are never stored, so a stored row of a finished one is
  // committed.
  bool IsVisible(TransactionId transaction_id) const {
    if (transaction_id < xmin_) return true;
    if (external_list_ != nullptr) return !external_list_->IsInFlight(transaction_id);
    return transaction_id < xmax_ && !table_->IsInFlight(transaction_id, version_);
  }

  SnapshotVersion GetVersion() const { return version_; }
  // The lowest ID in flight, or xmax if there is none.
  TransactionId GetXmin() const { return xmin_; }
  // The lowest ID that was not assigned yet.
  TransactionId GetXmax() const { return xmax_; }
  SnapshotHeader GetHeader() const { return {version_, xmax_, xmax_ - xmin_}; }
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
  const InFlightLookup* external_list_ = nullptr;
};

}  // namespace snapshard
