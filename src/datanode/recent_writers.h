#pragma once

#include <boost/intrusive/list.hpp>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "common/hash_map.h"
#include "txn/retention.h"

namespace snapshard::datanode {

enum class WriterStatus : uint8_t { kInFlight, kFinished, kUnknown };

// The part of the manager's in-flight lists that concerns one group: for each transaction that has
// recently written here, the versions whose lists are known to contain it, and those that are known
// not to. It is built from the group's own votes and decisions, so its cost does not depend on the
// rate of other groups.
class RecentWriters {
 public:
  // While it is linked, its snapshot stays covered.
  struct Reader : boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    PinnedSnapshot snapshot;
  };

  // Whether every writer that is in the list of `version` is still recorded.
  bool CoversVersion(SnapshotVersion version) const;
  // Requires: CoversVersion(reader.snapshot.version).
  void AddReader(Reader& reader) { readers_.push_back(reader); }

  // Requires: the transaction has prepared with a lock and is undecided, or else it has a row
  // version here and `version` is covered. The status of an aborted transaction is arbitrary,
  // because no read returns its rows.
  WriterStatus GetStatus(TransactionId transaction_id, SnapshotVersion version) const;
  // Returns the IDs whose status at `version` is kUnknown. Once RecordManagerVersion(version) has
  // been called, no other ID gets that status.
  std::vector<TransactionId> ListUnknownIds(SnapshotVersion version) const;

  // Returns the IDs in [`begin`, `end`), in increasing order, whose rows may be in the row store
  // and invisible to the snapshot of `version`.
  std::vector<TransactionId> ListStoredIds(SnapshotVersion version, TransactionId begin,
                                           TransactionId end) const;
  // The highest version of RecordCommit(), and at least 1.
  SnapshotVersion GetLastCommitVersion() const { return last_commit_version_; }
  // It exceeds every ID of RecordCommit().
  TransactionId GetCommittedIdEnd() const { return committed_id_end_; }
  // Returns a flag that is set before a further such writer's row reaches the store.
  std::shared_ptr<const std::atomic<bool>> WatchStoredIds();

  // Every commit that an earlier primary has logged is recorded, or had finished by `version`.
  void RecordStartVersion(SnapshotVersion version) {
    start_version_ = std::min(start_version_, version);
  }
  // The manager has reached `version`.
  void RecordManagerVersion(SnapshotVersion version) {
    manager_version_ = std::max(manager_version_, version);
  }

  // A writer is added before any request can meet its rows. It cannot commit before its next vote.
  // A late request that has the ID of a committed writer changes nothing.
  void AddWriter(TransactionId transaction_id);
  void AddSpiller(TransactionId transaction_id);
  // It may have voted under an earlier primary.
  void AddInheritedWriter(TransactionId transaction_id) {
    bounds_[transaction_id] = {.last_listed_version = 0};
  }

  // These have no effect for an ID that has not been added.
  void RecordVote(TransactionId transaction_id);
  void RecordStatus(TransactionId transaction_id, SnapshotVersion version, bool is_in_flight);
  // The transaction had committed by `version`.
  void RecordCommit(TransactionId transaction_id, SnapshotVersion version);
  void RecordAbort(TransactionId transaction_id);

  // Forgets the writers that all retained snapshots and all readers see. It precedes the logging of
  // `retention`, which lets commits reach the row store.
  void AdvanceHorizon(const Retention& retention);

 private:
  static constexpr SnapshotVersion kNever = std::numeric_limits<SnapshotVersion>::max();

  struct Bounds {
    SnapshotVersion last_listed_version = kNever;
    SnapshotVersion first_finished_version = kNever;
    bool is_committed = false;

    WriterStatus GetStatus(SnapshotVersion version) const {
      if (version <= last_listed_version) return WriterStatus::kInFlight;
      return version >= first_finished_version ? WriterStatus::kFinished : WriterStatus::kUnknown;
    }
  };

  // Returns null unless the writer has been added, and has not committed.
  Bounds* FindUndecided(TransactionId transaction_id);
  // Whether a pinned snapshot's list may contain a transaction that had committed by `version`.
  bool IsPinned(TransactionId transaction_id, SnapshotVersion version) const;
  void HandleCommitBelowHorizon(TransactionId transaction_id, SnapshotVersion version);
  void AddStoredWriter(TransactionId transaction_id, SnapshotVersion version);
  void RemoveWriter(TransactionId transaction_id);

  // A committed writer moves from the first table to the second once its bounds are adjacent.
  HashMap<TransactionId, Bounds> bounds_;
  HashMap<TransactionId, SnapshotVersion> finish_versions_;
  std::vector<std::pair<TransactionId, SnapshotVersion>> commits_above_horizon_;
  // Spillers, and the writers that only a pinned snapshot needs. The value is the commit's version
  // once the horizon has passed that, and otherwise kNever.
  std::map<TransactionId, SnapshotVersion> stored_writers_;
  std::set<TransactionId> recent_spiller_ids_;  // Those whose value is kNever.
  std::shared_ptr<std::atomic<bool>> has_new_stored_writer_;
  boost::intrusive::list<Reader, boost::intrusive::constant_time_size<false>> readers_;

  Retention retention_;
  SnapshotVersion start_version_ = kNever;
  SnapshotVersion manager_version_ = 0;
  SnapshotVersion last_commit_version_ = 1;
  TransactionId committed_id_end_ = kFirstTransactionId;
};

}  // namespace snapshard::datanode
