#pragma once

#include "sql/executor/operator.h"

namespace snapshard::sql {

// Writes the entries of one secondary index on a data node. `row` is only for error messages.
class EntryWriter {
 public:
  EntryWriter(const StoredTable& table, const IndexDefinition& index, ExecutionState& state)
      : table_(table), index_(index), state_(state), shard_(*state.shard) {}

  Task<Status> Insert(const IndexEntry& entry, RowView row) const;
  Task<Status> Delete(const IndexEntry& entry) const;
  // An online pass keeps the locks of its entries until it commits, so it waits for a writer only
  // with `waits_for_writers`. It counts the rows that it leaves to the next pass.
  Task<Status> Backfill(const IndexEntry& entry, RowView row, bool is_online,
                        bool waits_for_writers) const;
  // The last part of that, for an entry that exists. Fails if another partition has its key.
  Task<Status> CheckBackfilledPeers(const IndexEntry& entry, RowView row, bool is_online) const;

 private:
  // Returns whether another partition has the key of `entry`, or nothing if `policy` has skipped
  // one.
  Task<Result<std::optional<bool>>> ProbePeers(const IndexEntry& entry,
                                               LockWaitPolicy policy) const;
  Task<Status> BackfillOwnEntry(const IndexEntry& entry, RowView row, bool is_online,
                                bool waits_for_writers) const;
  Task<Status> InsertUnlessPresent(const IndexEntry& entry, RowView row, bool skips_locks) const;
  Task<Result<LockedRow>> LockEntry(const IndexEntry& entry, LockWaitPolicy policy) const {
    return shard_.Lock(entry.key, LockMode::kUpdate, policy);
  }

  const StoredTable& table_;
  const IndexDefinition& index_;
  ExecutionState& state_;
  ShardAccess& shard_;
};

}  // namespace snapshard::sql
