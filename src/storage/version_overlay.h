#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "storage/key_range.h"
#include "storage/row_run.h"
#include "storage/write_set.h"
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

  Lookup FindVisible(std::string_view key, const Snapshot& snapshot) const;
  // Finds the newest committed version, whether or not it is visible.
  Lookup FindNewest(std::string_view key, const Snapshot& snapshot) const;
  // Returns the highest commit version of the lock markers at `key` that `snapshot` does not see,
  // or 0 if there is none.
  SnapshotVersion FindLockMarker(std::string_view key, const Snapshot& snapshot) const;
  // Returns the versions of `key` whose writers have no outcome yet.
  std::vector<RowVersion> ListUndecided(std::string_view key) const;

  // Replaces `run` by the visible versions of `range`, and truncates `range` if `limit` is reached.
  // Returns an ID as in Lookup::undecided_id, or kInvalidTransactionId if `run` is complete.
  TransactionId ScanVisible(KeyRange& range, const Snapshot& snapshot, SliceLimit limit,
                            RowRun& run) const;

  bool HasVersionIn(const KeyRange& range) const;
  size_t GetVersionCount() const { return entries_.size(); }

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

  static int CompareWithPrefix(const Key& left, const Key& right);
  Lookup FindVersion(Entries::const_iterator entry, const Key& key, const Snapshot& snapshot,
                     bool requires_visibility) const;

  Entries entries_;
};

}  // namespace snapshard
