#pragma once

#include <boost/intrusive/list.hpp>

#include <cstdint>
#include <optional>
#include <vector>

#include "common/task.h"
#include "datanode/recent_writers.h"
#include "runtime/event_loop.h"
#include "txn/data_protocol.h"
#include "txn/snapshot.h"

namespace snapshard::datanode {

class SnapshotSource;

// The snapshot of one request, only for the loop's thread.
//
// Normally it is *restricted*: its list has only this group's writers, and is read from the
// RecentWriters. A writer whose status is unknown is assumed to be in flight, so no result may
// leave the node before ValidateAssumptions(). A snapshot that is older than the RecentWriters is
// *whole*: the coordinator has sent its list.
class RequestSnapshot final : private InFlightLookup,
                              public boost::intrusive::list_base_hook<
                                  boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // An immutable snapshot for a scan of the row store, on any thread.
  struct ScanSnapshot {
    Snapshot snapshot;
    // Nothing for a whole snapshot. A restricted one lists only the spillers, so a scan's result is
    // valid only if their count is the same afterwards, and the horizon has not passed it.
    std::optional<uint64_t> spiller_count;
  };

  // `send_miss` sends a SnapshotMiss with the given IDs. It is not called after Close().
  RequestSnapshot(EventLoop& loop, SnapshotSource& source, const data_protocol::Execute& message,
                  Function<void(std::vector<TransactionId>)> send_miss);
  RequestSnapshot(const RequestSnapshot&) = delete;

  // The other methods require this. Otherwise FetchWhole() must come first.
  bool IsAvailable() const { return is_whole_ || is_linked(); }
  const Snapshot& Get() const { return snapshot_; }
  ScanSnapshot BuildScanSnapshot() const;
  // Makes no assumption. Requires: the transaction has a row version here, or has prepared.
  WriterStatus GetStatus(TransactionId transaction_id) const;

  size_t GetAssumptionCount() const { return assumed_ids_.size(); }
  // For assumptions that have not affected the result, or only made it more cautious.
  void DiscardAssumptions(size_t kept_count) { assumed_ids_.resize(kept_count); }
  // Returns whether all assumptions were right, and if so discards them. It may have to ask.
  Task<bool> ValidateAssumptions();

  // Asks for the unknown statuses, once.
  void RequestUnknownStatuses();
  // Returns once no status is unknown. No assumption is made afterwards.
  Task<> ResolveUnknownStatuses();
  Task<> FetchWhole();

  void HandleStatuses() { answered_.NotifyAll(); }
  // Has no effect for another version.
  void HandleWholeSnapshot(const Snapshot& snapshot);
  void Close() { unlink(); }

 private:
  friend class SnapshotSource;

  bool IsInFlight(TransactionId transaction_id) const override;
  bool HasIdWithStatus(const std::vector<TransactionId>& ids, WriterStatus status) const;
  void RequestWhole();

  const RecentWriters& writers_;
  Function<void(std::vector<TransactionId>)> send_miss_;
  Snapshot snapshot_;
  mutable std::vector<TransactionId> assumed_ids_;
  std::optional<std::vector<TransactionId>> requested_ids_;
  bool is_whole_requested_ = false;
  bool is_whole_ = false;
  Condition answered_;
};

// What the snapshots of a primary's requests are built from.
class SnapshotSource {
 public:
  RecentWriters& GetWriters() { return writers_; }
  // Whether the xmin of some request has shown that the transaction has finished.
  bool IsBelowXmin(TransactionId transaction_id) const { return transaction_id < max_xmin_; }
  void AddWholeSnapshot(const Snapshot& snapshot);
  // Forgets the writers below `horizon`. A running request that needs them keeps them until its
  // whole snapshot has arrived.
  void AdvanceHorizon(SnapshotVersion horizon);

 private:
  friend class RequestSnapshot;

  const Snapshot* FindWholeSnapshot(SnapshotVersion version);

  RecentWriters writers_;
  TransactionId max_xmin_ = kInvalidTransactionId;
  std::vector<Snapshot> whole_snapshots_;  // The most recently used one is first.
  boost::intrusive::list<RequestSnapshot, boost::intrusive::constant_time_size<false>>
      restricted_snapshots_;
};

}  // namespace snapshard::datanode
