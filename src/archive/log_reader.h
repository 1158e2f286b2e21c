#pragma once

#include <deque>
#include <optional>

#include "archive/layout.h"
#include "manager/manager_state.h"

namespace snapshard::archive {

// Reads one group's archived entries in order. Its calls block.
class LogReader {
 public:
  // The first entry is the one after `previous_index`. It knows no object yet.
  LogReader(const GroupArchive& archive, LogIndex previous_index)
      : archive_(archive), index_(previous_index), end_index_(previous_index) {}
  // The same, followed by FindNewObjects().
  static Result<LogReader> Open(const GroupArchive& archive, LogIndex previous_index);

  // Advances GetEndIndex() over the uploads since the last call.
  Status FindNewObjects();
  // The same, but it also reads the head, which alone shows a gap that no object follows.
  Status FindNewObjectsAndGap();

  const GroupArchive& GetArchive() const { return archive_; }
  // Of the last entry that was read.
  LogIndex GetIndex() const { return index_; }
  // Of the last entry before the first gap, or before the end of the log.
  LogIndex GetEndIndex() const { return end_index_; }
  // Returns XX001 with the missing indexes, unless the log ends at GetEndIndex().
  const Status& GetGap() const { return gap_; }
  // Also true if only the next FindNewObjects() can tell.
  bool MayHaveGap() const { return needs_head_; }

  // Returns whether the object with `index`, or one that continues it, has the HistoryId under
  // which `state` has reached `version`, or a later one. Entries that were uploaded only under
  // earlier IDs may be those of another history. Requires: GetIndex() < `index`, and no earlier
  // call had a higher one.
  Result<bool> ConfirmHistoryFrom(LogIndex index, SnapshotVersion version,
                                  const manager::ManagerState& state);

  // Fails at GetEndIndex(). The payload is valid until the next call.
  Result<std::string_view> ReadEntry();
  // Of the entry that ReadEntry() has just returned.
  Term GetTerm() const {
    return object_.entries[index_ - ranges_[loaded_count_ - 1].first_index].term;
  }
  // Continues after the gap or the object at which ReadEntry() has failed.
  Status SkipDefect();

 private:
  // Adds the objects that continue the log. Returns the first index of the next other one, if any.
  Result<std::optional<LogIndex>> AddListedRanges();
  Status LoadNextObject();

  GroupArchive archive_;
  LogIndex index_;
  LogIndex end_index_;
  Status gap_;
  LogIndex last_missing_index_ = 0;  // Of `gap_`.
  bool needs_head_ = true;           // To tell a gap from an incomplete list.
  SnapshotVersion confirmed_version_ = 0;
  std::deque<IndexRange> ranges_;  // Each continues or overlaps the previous one.
  size_t loaded_count_ = 0;
  LogObject object_;  // Of ranges_[loaded_count_ - 1].
};

// Returns XX001 if the log of `archive` has a gap after the checkpoint of `manifest`. Blocks.
Status CheckLogFollowsCheckpoint(const GroupArchive& archive, const Manifest& manifest);

}  // namespace snapshard::archive
