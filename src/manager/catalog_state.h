#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/codec.h"
#include "common/hash_map.h"
#include "txn/catalog_image.h"
#include "txn/session_protocol.h"

namespace snapshard::manager {

// The replicated catalog, its counters, and the rule that orders DDL against other transactions:
//
//   A request takes effect only if nothing that it depends on has changed since it was computed.
//
//   - A commit depends on the definition of each table whose rows it wrote, locked or checked.
//   - A catalog change also depends on the definitions that it replaces and on its read keys, or on
//     all definitions if it or the other change has no keys. It also depends on the rows of each
//     table that it consumed. The rows count as changed by any commit that depends on the table's
//     definition.
//   - A commit whose snapshot is the list just before it depends on the rows of the tables that it
//   read
//     without locks.
//   - A sequence operation depends on the definition of its sequence.
class CatalogState {
 public:
  // Returns what a proxy lacks whose mirror is at `known_version`, or null if it lacks nothing.
  std::shared_ptr<const CatalogDelta> BuildDelta(SnapshotVersion known_version) const;
  const CatalogImage& GetImage() const { return image_; }
  // Reverts the change that ApplyCommit() has just applied.
  CatalogDelta BuildUndoDelta() const { return recent_images_.front().ComputeDelta(image_); }
  std::vector<session_protocol::TableUse> ListUsesAfter(SnapshotVersion known_version) const {
    return {uses_by_version_.lower_bound({known_version + 1, 0}), uses_by_version_.end()};
  }
  // Of the last commit that wrote, locked or checked rows of the table.
  SnapshotVersion GetLastUseVersion(ObjectId table_id) const;
  // Of the last commit that did so for any table, or changed the catalog.
  SnapshotVersion GetLastCommitVersion() const;

  uint64_t GetCounter(ObjectId counter_id) const;
  std::optional<SequencePosition> FindSequencePosition(ObjectId counter_id) const;

  // The storage that each version dropped, until every group has removed it.
  using DroppedStorage = std::map<SnapshotVersion, std::vector<StorageId>>;
  const DroppedStorage& GetDroppedStorage() const { return dropped_storage_; }
  // Whether GetDroppedStorage() has that temporary ID.
  bool IsTemporaryStorageDropped(StorageId id) const { return dropped_temporary_ids_.contains(id); }

  // Records the table uses and DDL of `commit` at `version`, or changes nothing and returns why the
  // transaction must abort.
  std::optional<session_protocol::RejectionReason> ApplyCommit(
      const session_protocol::Commit& commit, SnapshotVersion version);
  // Returns the previous value, or 0 for an operation that is outdated and has no effect.
  uint64_t ApplyCounterOperation(const session_protocol::CounterOperation& operation);
  // Returns the previous position, unless the operation is outdated and has no effect.
  std::optional<SequencePosition> ApplySequenceOperation(const SequenceOperation& operation);
  void SetLastSequenceValue(ObjectId counter_id, int64_t value);
  // Also drops a sequence's position. `version` must be above every reported one.
  void DropTemporaryStorage(StorageId id, SnapshotVersion version);
  void ForgetDroppedStorage(SnapshotVersion through_version);

  void EncodeTo(Encoder& encoder) const;
  void DecodeFrom(Decoder& decoder);

 private:
  std::optional<session_protocol::RejectionReason> Validate(
      const session_protocol::Commit& commit) const;
  // Requires: the catalog has changed after `base_version`.
  bool HasConflict(const CatalogChange& change, SnapshotVersion base_version) const;
  void ApplyChange(const CatalogChange& change, SnapshotVersion version);
  void RecordWrittenKeys(const CatalogChange& change, SnapshotVersion version);

  CatalogImage image_;
  size_t definition_size_ = 0;  // The bytes of all definitions of `image_`.
  HashMap<ObjectId, SnapshotVersion> last_use_versions_;         // Has each object of `image_`.
  absl::btree_set<session_protocol::TableUse> uses_by_version_;  // An index of the above.
  HashMap<ObjectId, uint64_t> counters_;
  // By counter ID. An entry replaces the one in `counters_`.
  HashMap<ObjectId, SequencePosition> sequence_positions_;
  DroppedStorage dropped_storage_;
  absl::btree_set<StorageId> dropped_temporary_ids_;  // An index of the above.
  // The last change that has written each key. It covers all changes after `keys_start_version_`,
  // or none if it is empty.
  std::map<uint64_t, SnapshotVersion> key_versions_;
  SnapshotVersion keys_start_version_ = 0;
  // The consecutive predecessors of `image_`, newest first. Not replicated: it only shortens
  // deltas.
  std::deque<CatalogImage> recent_images_;
  // For each of them, the bytes of the definitions that its successor replaces or drops.
  std::deque<size_t> replaced_sizes_;
};

}  // namespace snapshard::manager
