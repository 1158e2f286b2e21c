#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "storage/change_sample.h"
#include "storage/key_range.h"
#include "storage/row_run.h"
#include "storage/write_set.h"
#include "txn/bucket_map.h"
#include "txn/snapshot.h"

namespace snapshard {

// An ordered index over the write sets that are not in the row store yet: the prepared ones, and
// those committed since the cleanup horizon. It reads WriteSet::outcome and is_stored at each
// lookup, so a decision or a write-back takes effect for all keys at once, however long their
// removal from the index takes. Not thread-safe.
class VersionOverlay {
 public:
  struct Lookup {
    // Nothing if the row store has the answer.
    std::optional<RowVersion> version;
    // A prepared writer that has finished in the snapshot. The caller must wait for its decision
    // and look up again.
    TransactionId undecided_id = kInvalidTransactionId;
  };

  // `segment` belongs to `write_set`, and both stay valid until RemoveSegment(). Committed write
  // sets must be stored oldest first, or an older version would hide a stored one.
  void AddSegment(const WriteSet& write_set, std::string_view segment);
  void RemoveSegment(const WriteSet& write_set, std::string_view segment);

  // As AddSegment() for the writes that precede the lock markers of `segment`, but only records the
  // key range of each chunk of about `chunk_size` bytes. A lookup indexes the chunks that it needs.
  // Returns the lock markers. Requires: the writes of the segments of `write_set` are sorted and
  // have disjoint key ranges, and RemoveSegment() is not called while HasDeferredChunks().
  std::string_view DeferWrites(const WriteSet& write_set, std::string_view segment,
                               size_t chunk_size);
  bool HasDeferredChunks() const { return !deferred_write_sets_.empty(); }
  // Indexes about `max_size` bytes.
  void IndexDeferredChunks(size_t max_size);

  Lookup FindVisible(std::string_view key, const Snapshot& snapshot) const;
  // Finds the newest committed version, whether or not it is visible.
  Lookup FindNewest(std::string_view key, const Snapshot& snapshot) const;
  // Returns the highest commit version of the lock markers at `key` that `snapshot` does not see,
  // or 0 if there is none.
  SnapshotVersion FindLockMarker(std::string_view key, const Snapshot& snapshot) const;
  // Returns the versions of `key` whose writers have no outcome yet.
  std::vector<RowVersion> ListUndecided(std::string_view key) const;

  // Replaces `run` by the visible versions of `range`, and truncates `range` if `limit` or a
  // deferred chunk is reached. Returns an ID as in Lookup::undecided_id, or kInvalidTransactionId
  // if `run` is complete. A version outside `buckets` counts as a deletion.
  TransactionId ScanVisible(KeyRange& range, const Snapshot& snapshot, const BucketSet& buckets,
                            SliceLimit limit, RowRun& run) const;

  // Visits the newest committed version of each key, for a bounded prefix of `range`, and truncates
  // `range` to that prefix.
  void ScanCommitted(KeyRange& range, VersionVisitor visitor) const;

  // Samples the prepared or committed versions among the first indexed ones of `range`.
  ChangeSample SampleVersions(const KeyRange& range) const;

  // Whether `range` may have a prepared or committed version whose writer fails `is_visible`. It
  // examines a bounded number of versions, and returns true if there are more.
  bool MayHaveInvisibleVersion(const KeyRange& range,
                               absl::FunctionRef<bool(TransactionId)> is_visible) const;

  // Also true while HasDeferredChunks().
  bool HasVersionIn(const KeyRange& range) const;
  size_t GetVersionCount() const { return entries_.size() + deferred_version_count_; }

 private:
  struct Key {
    explicit Key(std::string_view key);
    std::string_view GetBytes() const { return {data, size}; }

    KeyPrefix prefix __attribute__((packed, aligned(8)));
    const char* data;
    uint32_t size;
    uint32_t record_size = 0;  // In an Entry: from `data` to the end of the encoded RowWrite.
  };

  struct Entry {
    RowVersion GetVersion() const;

    Key key;
    const WriteSet* write_set;
  };

  // By key, then newest first.
  struct EntryOrder {
    using is_transparent = void;
    bool operator()(const Entry& left, const Entry& right) const;
    bool operator()(const Entry& left, const Key& right) const;
    bool operator()(const Key& left, const Entry& right) const;
  };

  using Entries = absl::btree_set<Entry, EntryOrder>;

  struct Chunk {
    std::string_view first_key;
    std::string_view records;
  };
  using Chunks = absl::btree_map<std::string_view, Chunk>;  // By last key.

  struct DeferredWriteSet {
    // Returns the first chunk in scan order that overlaps `range`, or chunks.end().
    Chunks::iterator FindChunk(const KeyRange& range);

    const WriteSet* write_set;
    Chunks chunks;
  };

  void IndexRecords(const WriteSet& write_set, std::string_view records) const;
  void IndexChunk(DeferredWriteSet& deferred, Chunks::iterator chunk) const;
  // Returns the first entry that is not below `key`, after indexing all versions of `key`.
  Entries::const_iterator SeekKey(const Key& key) const;
  // Indexes one chunk per write set, and truncates `range` before the remaining ones.
  void IndexRangePrefix(KeyRange& range) const;

  static int CompareWithPrefix(const Key& left, const Key& right);
  Lookup FindVersion(Entries::const_iterator entry, const Key& key, const Snapshot& snapshot,
                     bool requires_visibility) const;

  // A lookup moves versions from chunks to entries_, which changes no result.
  mutable Entries entries_;
  mutable std::vector<DeferredWriteSet> deferred_write_sets_;
  mutable size_t deferred_version_count_ = 0;
};

}  // namespace snapshard
