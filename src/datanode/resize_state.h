#pragma once

#include <map>
#include <memory>
#include <optional>

#include "datanode/import_cursor.h"
#include "txn/bucket_layout.h"

namespace snapshard::datanode {

// The part of a group's replicated state that concerns resizes.
struct ResizeState {
  struct CommittedLoad {
    LogIndex decision_index = 0;
    KeyRange key_range;
    SNAPSHARD_FIELDS(decision_index, key_range.begin, key_range.end)
  };

  // Returns whether the group must discard all its rows: it is about to join, or has left.
  // Requires: `new_layout` has a higher revision than `layout`.
  bool ApplyLayout(BucketLayout new_layout, GroupId group, LogIndex index);
  void AdvanceHold(LogIndex index);

  // Returns null if the group is not importing from `source` for that resize.
  const ImportCursor* FindCursor(SnapshotVersion resize_id, GroupId source) const;
  bool AcceptsImport(const ImportRecord& record) const;
  bool AreImportsComplete() const;

  std::shared_ptr<const BucketLayout> layout;      // Null until the first resize.
  std::map<GroupId, ImportCursor> import_cursors;  // By source.
  // While the group exports: the commits that were decided after this index are not written back,
  // so every member can export them.
  std::optional<LogIndex> hold_index;
  std::vector<CommittedLoad> committed_loads;  // After hold_index, in log order.
  LogIndex seal_index = 0;                     // 0 until the SealRecord of this resize.
  // The purge that ends this resize has logged its deletions of the keys below this one.
  std::string purge_position;
  SNAPSHARD_FIELDS(layout, import_cursors, hold_index, committed_loads, seal_index)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(purge_position))
};

}  // namespace snapshard::datanode
