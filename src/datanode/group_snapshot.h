#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "datanode/recent_writers.h"
#include "txn/snapshot.h"

namespace snapshard::datanode {

// An immutable snapshot for a scan of the row store, on any thread.
struct ScanSnapshot {
  // Whether it has been right for every read of the store so far.
  bool IsValid() const { return is_outdated == nullptr || !*is_outdated; }

  Snapshot snapshot;
  std::shared_ptr<const std::atomic<bool>> is_outdated;
};

// A snapshot as a primary knows it, only for the loop's thread. It is *restricted* if its list is
// read from the RecentWriters, and *whole* if a coordinator has sent the list.
class GroupSnapshot final : private InFlightLookup {
 public:
  // Requires: writers.CoversVersion(header.version).
  GroupSnapshot(RecentWriters& writers, const SnapshotHeader& header) {
    RestrictToWriters(writers, header);
  }
  explicit GroupSnapshot(Snapshot whole_snapshot) : snapshot_(std::move(whole_snapshot)) {}
  GroupSnapshot(const GroupSnapshot& other);
  GroupSnapshot& operator=(const GroupSnapshot&) = delete;

  // Its IsVisible() returns false for a writer of unknown status, and records the ID. The result of
  // a lookup that has recorded one must be discarded.
  const Snapshot& GetSnapshot() const { return snapshot_; }
  bool HasUnknownIds() const { return !unknown_ids_.empty(); }
  std::vector<TransactionId> TakeUnknownIds() { return std::exchange(unknown_ids_, {}); }

  // Records nothing. Requires: the transaction has a row version here.
  WriterStatus GetStatus(TransactionId transaction_id) const;
  // Records unknown IDs like a lookup.
  ScanSnapshot BuildScanSnapshot();

  // Makes it see every commit that this primary knows, or returns false for a whole snapshot. A
  // writer of unknown status then counts as in flight, and one that a lookup has skipped stays so
  // until the next call. That is no list of the manager, so a read counts only if GetStatus() is
  // afterwards kFinished for every version of its keys. Requires: no cursor is open.
  bool AdvanceToKnownCommits();

  // Precedes the first lookup.
  void RecordSkippedWriters() { skipped_ids_.emplace(); }
  void ForgetSkippedWriters() { skipped_ids_.reset(); }
  // As data_protocol::Response::skipped_writer_ids. Requires: the snapshot is not below the
  // horizon, so that only spilled rows of the row store can be invisible.
  std::optional<std::vector<TransactionId>> ListSkippedWriters() const;

 private:
  void RestrictToWriters(RecentWriters& writers, const SnapshotHeader& header);
  bool IsInFlight(TransactionId transaction_id) const override;

  RecentWriters* writers_ = nullptr;  // Null for a whole snapshot.
  RecentWriters::Reader reader_;
  Snapshot snapshot_;
  std::optional<ScanSnapshot> scan_snapshot_;  // Shared by the cursors of a request.
  mutable std::vector<TransactionId> unknown_ids_;
  mutable std::optional<std::vector<TransactionId>> skipped_ids_;  // Reset when they are too many.
  // Set by AdvanceToKnownCommits(): the writers that lookups have skipped since.
  mutable std::optional<HashSet<TransactionId>> invisible_ids_;
};

}  // namespace snapshard::datanode
