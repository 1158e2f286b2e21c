#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "replication/log_format.h"
#include "replication/segment_index.h"

namespace snapshard::replication {

// Where the next frame goes.
struct LogTail {
  SegmentIndex index;
  Segment segment;
  std::unique_ptr<File> file;      // Null before PrepareLogForAppends().
  std::unique_ptr<File> end_file;  // Opened with `file`, if the directory needs one.
  uint64_t next_frame_number = 1;
  LogEnd recovered_end;  // Before the first append.
  // The segments that are no part of the log, in ascending order.
  std::vector<uint64_t> unused_segment_numbers;
  bool is_segment_new = false;
  // The offset in `segment` from which its contents must not reappear behind new frames.
  std::optional<uint64_t> damage_offset;
};

struct OpenedLog {
  RecoveredLog recovered;
  LogTail tail;
};

// Reads the log in `directory`, or creates it, and makes what it returns durable. The log ends
// before its first invalid frame that lies after `durable_index`, the index of the state machine,
// and is empty if it starts after that index. In both cases the files stay as they are, and
// `tail.file` is null. `required_index` is that of the state machine, and `salt` is for a new
// segment.
Result<OpenedLog> OpenLog(const LogDirectory& directory, const ReplicationOptions& options,
                          MemberIndex member_index, LogIndex durable_index, LogIndex required_index,
                          uint64_t salt);

// Deletes the frames that are no part of the log, and opens `tail.file`. Does not use `tail.index`.
Status PrepareLogForAppends(const LogDirectory& directory, LogTail& tail);

}  // namespace snapshard::replication
