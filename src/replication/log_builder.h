#pragma once

#include <string>
#include <vector>

#include "replication/log_recovery.h"

namespace snapshard::replication {

// Writes a new log of committed entries for a member that is not running. Its calls block.
class LogBuilder {
 public:
  // The entries follow `base`, and have its term. Index 0 is stored with term 0, as in an empty
  // log. Requires: the member has no log.
  static Result<LogBuilder> Create(const NodeEnvironment& environment,
                                   const ReplicationOptions& options, LogPosition base);

  Status AppendEntry(std::string payload);
  // Makes the base and all appended entries durable.
  Status WriteFrame();

 private:
  LogBuilder(LogTail tail, size_t max_frame_size, LogPosition base)
      : tail_(std::move(tail)),
        max_frame_size_(max_frame_size),
        term_(base.term),
        written_position_(base.index == 0 ? LogPosition{} : base) {}

  LogTail tail_;
  size_t max_frame_size_;
  Term term_;
  LogPosition written_position_;
  uint64_t end_offset_ = kSegmentHeaderSize;
  std::vector<std::string> payloads_;
  size_t payload_size_ = 0;
};

}  // namespace snapshard::replication
