#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "storage/key_value_store.h"
#include "storage/row_run.h"
#include "storage/write_set.h"
#include "txn/retention.h"
#include "txn/snapshot.h"

namespace snapshard {

// The committed rows as of the cleanup horizon, and the superseded versions that a pinned snapshot
// can see. The result of a read is right only if its snapshot is still retained afterwards.
//
// Reads are thread-safe. One thread at a time builds and writes batches.
class RowStore {
 public:
  explicit RowStore(KeyValueStore& store) : store_(store) {}

  // Returns the newest stored version, or one without a writer and a value. It points into
  // `buffer`.
  Result<RowVersion> ReadNewest(std::string_view key, ReadMode mode, std::string& buffer) const;

  // Returns the superseded version that `snapshot` sees. Call it after ReadNewest() has returned no
  // visible version: write-back moves a version from the newest to the superseded ones.
  Result<std::optional<std::string_view>> ReadSuperseded(std::string_view key,
                                                         const Snapshot& snapshot, ReadMode mode,
                                                         std::string& buffer) const;

  // For a key without a row: returns the transaction that deleted it last, or
  // kInvalidTransactionId if every retained snapshot sees that deletion.
  Result<TransactionId> ReadDeleter(std::string_view key, ReadMode mode) const;

  // These replace `run` by the versions of `range` that `snapshot` sees, and truncate `range` if
  // `limit` is reached. As with point reads, ScanSuperseded() comes second.
  Status ScanNewest(KeyRange& range, const Snapshot& snapshot, SliceLimit limit, ReadMode mode,
                    RowRun& run) const;
  Status ScanSuperseded(KeyRange& range, const Snapshot& snapshot, SliceLimit limit, ReadMode mode,
                        RowRun& run) const;

  // Adds the effect of `write_sets`, which are committed and in commit order, to `batch`.
  Status AddCommits(std::span<const WriteSet* const> write_sets,
                    std::span<const PinnedSnapshot> pinned_snapshots, WriteBatch& batch) const;
  static void AddStorageRemoval(StorageId storage_id, WriteBatch& batch);

  // Adds to `batch` the removal of the superseded versions that no pinned snapshot sees, for a
  // prefix of `range`, and removes that prefix from `range`.
  Status AddSweep(KeyRange& range, std::span<const PinnedSnapshot> pinned_snapshots,
                  WriteBatch& batch) const;

 private:
  struct CommittedWrite;

  Status AddSupersededVersions(std::span<const CommittedWrite> writes,
                               std::span<const PinnedSnapshot> pinned_snapshots,
                               WriteBatch& batch) const;

  KeyValueStore& store_;
};

}  // namespace snapshard
