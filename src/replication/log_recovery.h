#pragma once

#include <cstdint>
#include <memory>

#include "replication/log_format.h"
#include "replication/segment_index.h"

namespace snapshard::replication {

// Where the next frame goes.
struct LogTail {
  SegmentIndex index;
  Segment segment;
  std::unique_ptr<File> file;
  uint64_t next_frame_number = 1;
};

struct OpenedLog {
  RecoveredLog recovered;
  LogTail tail;
};

// Reads the log in `directory`, or creates it, and makes what it returns durable. The log ends
// before its first invalid frame, and is discarded if it starts after `durable_index`, the index of
// the state machine. `salt` is for a new segment.
Result<OpenedLog> OpenLog(const LogDirectory& directory, const ReplicationOptions& options,
                          MemberIndex member_index, LogIndex durable_index, uint64_t salt);

}  // namespace snapshard::replication
