#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <deque>
#include <limits>
#include <set>
#include <utility>
#include <vector>

#include "common/hash_map.h"
#include "txn/identifiers.h"

namespace snapshard::datanode {

enum class WriterStatus : uint8_t { kInFlight, kFinished, kUnknown };

// The part of the manager's in-flight lists that concerns one group: for each transaction that has
// recently written here, the versions whose lists are known to contain it, and those that are known
// not to. It is built from the group's own votes and decisions, so its cost does not depend on the
// rate of other groups. Only GetSpillerCount() is thread-safe.
class RecentWriters {
 public:
  // The lists from this version on can be answered.
  SnapshotVersion GetMinVersion() const { return std::max(start_version_, dropped_version_); }
  // Requires: the transaction has a row version on this group, and `version` >= GetMinVersion().
  // The status of an aborted transaction is arbitrary, because no read returns its rows.
  WriterStatus GetStatus(TransactionId transaction_id, SnapshotVersion version) const;
  // Returns the IDs below `xmax` whose status at `version` is kUnknown. Once
  // RecordManagerVersion(version) has been called, no other ID gets that status.
  std::vector<TransactionId> ListUnknownIds(SnapshotVersion version, TransactionId xmax) const;

  // The only writers whose rows reach the row store before the horizon has passed their commits.
  const std::set<TransactionId>& GetSpillerIds() const { return spiller_ids_; }
  // Counts the calls of AddSpiller().
  uint64_t GetSpillerCount() const { return spiller_count_; }

  // Every commit that an earlier primary has logged had finished by `version`.
  void RecordStartVersion(SnapshotVersion version);
  // The manager has reached `version`.
  void RecordManagerVersion(SnapshotVersion version) {
    manager_version_ = std::max(manager_version_, version);
  }

  // A writer is added before any request can meet its rows. It cannot commit before its next vote.
  void AddWriter(TransactionId transaction_id) { bounds_[transaction_id] = {}; }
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
  void RemoveWriter(TransactionId transaction_id);

  // Forgets the writers that had committed by `version`.
  void DropThrough(SnapshotVersion version);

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

  // A committed writer moves from the first table to the second once its bounds are adjacent.
  HashMap<TransactionId, Bounds> bounds_;
  HashMap<TransactionId, SnapshotVersion> finish_versions_;
  std::deque<std::pair<SnapshotVersion, TransactionId>> commits_;  // In the order of decisions.
  std::set<TransactionId> spiller_ids_;
  std::atomic<uint64_t> spiller_count_ = 0;

  SnapshotVersion start_version_ = kNever;
  SnapshotVersion dropped_version_ = 0;
  SnapshotVersion manager_version_ = 0;
};

}  // namespace snapshard::datanode
