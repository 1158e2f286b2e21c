#pragma once

// The messages of Service::kImport, from the primary of a source to that of a target. Any other
// member closes the link.

#include <optional>

#include "replication/replicated_log.h"
#include "storage/key_range.h"

namespace snapshard::datanode {

// What a target has imported from one source. Only the target's log holds it.
struct ImportCursor {
  enum class State : uint8_t {
    kEmpty,
    kCopying,
    kComplete,  // The target has every commit up to the source's seal.
    kInvalid,   // The source has lost the next commits. The target purges, and returns to kEmpty.
  };

  bool HasUnscannedKeys() const { return !IsEmpty(scan_range) || !IsEmpty(next_scan_range); }

  uint64_t sequence = 0;  // Counts the applied ImportRecords.
  State state = State::kEmpty;
  // The target has the commits whose decisions the source has logged up to this index, and this
  // many segments of later ones.
  LogIndex commit_index = 0;
  uint64_t segment_count = 0;
  LogIndex source_index = 0;  // The highest applied index at which a source has built a batch.
  KeyRange scan_range;        // The keys whose stored rows remain to be copied.
  KeyRange next_scan_range;   // Those of later bulk loads whose spills were not sent.
  uint64_t row_count = 0;     // Of the scanned rows that were copied.
  // The target has this many of the HeldSpills of the next log entry with a commit. They precede
  // that entry's segments.
  uint64_t spill_count = 0;
  Term source_term = 0;  // Of the entry at `source_index`. It is 0 before cluster version 6.
  SNAPSHARD_FIELDS(sequence, state, commit_index, segment_count, source_index, scan_range.begin,
                   scan_range.end, next_scan_range.begin, next_scan_range.end, row_count)
  SNAPSHARD_ADDED_FIELDS(AddedIn<5>(spill_count), AddedIn<6>(source_term))
};

// A request, and the record that the target logs for it. It has no effect unless its cursor is the
// successor of the logged one, so one with sequence 0 only asks for that.
struct ImportRecord {
  SnapshotVersion resize_id = 0;
  GroupId source = 0;
  ImportCursor cursor;
  std::string_view rows;  // Encoded RowEdits.
  SNAPSHARD_FIELDS(resize_id, source, cursor, rows)
};

// The applied cursor, or nothing if the target is not importing for that resize.
using ImportReply = std::optional<ImportCursor>;

}  // namespace snapshard::datanode
