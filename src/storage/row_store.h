#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/hash_map.h"
#include "storage/bulk_load_table.h"
#include "storage/change_sample.h"
#include "storage/key_value_store.h"
#include "storage/row_run.h"
#include "storage/write_set.h"
#include "txn/bucket_map.h"
#include "txn/retention.h"
#include "txn/snapshot.h"

namespace snapshard {

// A request that reads the row store.
struct RowReader {
  enum class Visibility : uint8_t { kVisible, kInvisible, kUnknownUntilDecision };

  Visibility GetVisibility(const RowVersion& version) const {
    const bool has_finished = snapshot.IsVisible(version.writer_id);
    if (!version.undecided_command_id) {
      return has_finished ? Visibility::kVisible : Visibility::kInvisible;
    }
    if (has_finished) return Visibility::kUnknownUntilDecision;
    return version.writer_id == transaction_id && *version.undecided_command_id < command_id
               ? Visibility::kVisible
               : Visibility::kInvisible;
  }

  const Snapshot& snapshot;
  const BucketSet& buckets;  // It sees no other rows.
  TransactionId transaction_id = kInvalidTransactionId;
  CommandId command_id = 0;
};

// The committed rows as of the cleanup horizon, and the superseded versions that a pinned snapshot
// can see. The result of a read is right only if its snapshot is still retained afterwards.
//
// It also holds the rows that bulk loads have spilled, whatever their outcome.
//
// Reads are thread-safe. One thread at a time builds and writes batches.
class RowStore {
 public:
  RowStore(KeyValueStore& store, const BulkLoadTable& bulk_loads)
      : store_(store), bulk_loads_(bulk_loads) {}

  Status ScrubFiles(uint64_t max_bytes_per_second) const {
    return store_.ScrubFiles(max_bytes_per_second);
  }
  uint64_t GetFileSize() const { return store_.GetFileSize(); }

  // Returns the newest stored version, or one without a writer and a value. It points into
  // `buffer`.
  Result<RowVersion> ReadNewest(std::string_view key, ReadMode mode, std::string& buffer) const;

  // Returns the encoded superseded versions of `key`. Call it after ReadNewest() has returned no
  // visible version: write-back moves a version from the newest to the superseded ones.
  Result<std::string_view> ReadHistory(std::string_view key, ReadMode mode,
                                       std::string& buffer) const;
  // Returns the version in `history` that `reader` sees.
  static std::optional<std::string_view> FindVisibleValue(std::string_view history,
                                                          const RowReader& reader);

  // For a key without a row: returns the transaction that deleted it last, or
  // kInvalidTransactionId if every retained snapshot sees that deletion.
  Result<TransactionId> ReadDeleter(std::string_view key, ReadMode mode) const;
  // Returns the highest commit version of a lock marker, or 0 if every retained snapshot sees it.
  Result<SnapshotVersion> ReadLockMarker(std::string_view key, ReadMode mode) const;

  // Calls `visitor` with the index of each of `rows` whose key has a version, and the newest one,
  // and then with an empty version for each key that has superseded ones. It blocks. Requires: the
  // keys ascend.
  using KeyVisitor = absl::FunctionRef<void(size_t index, const RowVersion&)>;
  Status VisitStoredKeys(std::span<const BulkRow> rows, KeyVisitor visitor) const;

  // These replace their output by the versions of `range` that `reader` sees, and truncate
  // `range` to about `limit`. As with point reads, ScanSuperseded() comes second. ScanNewest()
  // returns the writer whose decision must be awaited before it is repeated, if there is one.
  Result<TransactionId> ScanNewest(KeyRange& range, const RowReader& reader, SliceLimit limit,
                                   ReadMode mode, StoredSlice& slice) const;
  Status ScanSuperseded(KeyRange& range, const RowReader& reader, SliceLimit limit, ReadMode mode,
                        RowRun& run) const;

  // Returns the tag of each key that ScanNewest() has examined for `slice`.
  static HashMap<std::string_view, BucketId> ListTags(const StoredSlice& slice);

  // As in VersionOverlay. It blocks.
  Status ScanCommitted(KeyRange& range, VersionVisitor visitor) const;
  // Visits the rows that an undecided load has spilled and not rolled back, for a prefix of
  // `range`, and removes that prefix from `range`. The prefix does not depend on other rows. It
  // blocks.
  Status ScanUndecided(
      TransactionId transaction_id, KeyRange& range,
      absl::FunctionRef<void(std::string_view key, const RowVersion&)> visitor) const;

  // Visits the rows, committed or spilled, among the first `max_key_count` keys. It blocks.
  Status ScanStoredRows(const KeyRange& range, size_t max_key_count, ScanVisitor visitor) const;

  uint64_t EstimateTotalRowCount() const { return store_.EstimateKeyCount(Keyspace::kRows); }
  uint64_t EstimateSupersededRowCount() const {
    return store_.EstimateKeyCount(Keyspace::kHistory);
  }
  // Includes `changes`, which the store lacks. It blocks.
  Result<uint64_t> EstimateRowCount(const KeyRange& range, const ChangeSample& changes) const;
  // The same for the uncompressed bytes of the keys and the rows.
  Result<uint64_t> EstimateSize(const KeyRange& range, const ChangeSample& changes) const;
  // As in KeyValueStore.
  Result<std::vector<std::string>> SampleKeys(const KeyRange& range, size_t range_count) const {
    return store_.SampleKeys(Keyspace::kRows, range, range_count);
  }

  // Adds the effect of `write_sets`, which are committed and in commit order, to `batch`.
  Status AddCommits(std::span<const WriteSet* const> write_sets,
                    std::span<const PinnedSnapshot> pinned_snapshots, WriteBatch& batch) const;
  // `rows` is a sequence of encoded RowWrites that insert keys without a version.
  static void AddSpilledRows(TransactionId transaction_id, CommandId command_id,
                             std::string_view rows, WriteBatch& batch);
  static void AddRangeRemoval(const KeyRange& range, WriteBatch& batch);
  // `rows` is a sequence of encoded RowEdits.
  static void AddEdits(std::string_view rows, WriteBatch& batch);
  // Gives the stored rows the buckets of `tags`, a sequence of encoded RowWrites without values.
  // Requires: `batch` has no other change of these rows yet.
  Status AddTags(std::string_view tags, WriteBatch& batch) const;

  // Adds to `batch` the removal of the superseded versions that no pinned snapshot sees, for a
  // prefix of `range`, and removes that prefix from `range`.
  Status AddHistorySweep(KeyRange& range, std::span<const PinnedSnapshot> pinned_snapshots,
                         WriteBatch& batch) const;
  // The same for the spilled rows that were aborted or rolled back.
  Status AddSpillSweep(KeyRange& range, WriteBatch& batch) const;

 private:
  struct CommittedWrite;

  Status AddLockMarker(std::span<const CommittedWrite> writes,
                       std::span<const PinnedSnapshot> pinned_snapshots, WriteBatch& batch) const;
  Status AddSupersededVersions(std::span<const CommittedWrite> writes,
                               std::span<const PinnedSnapshot> pinned_snapshots,
                               WriteBatch& batch) const;

  KeyValueStore& store_;
  const BulkLoadTable& bulk_loads_;
};

}  // namespace snapshard
