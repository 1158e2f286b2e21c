#pragma once

#include <string>

#include "datanode/log_record.h"
#include "replication/replicated_log.h"
#include "runtime/event_loop.h"

namespace snapshard::datanode {

// Collects a primary's records, in order, into one log entry per turn.
class LogWriter {
 public:
  LogWriter(EventLoop& loop, ReplicatedLog& log);

  // The record is proposed in this turn.
  void Append(const LogRecord& record);
  // The record is proposed with the next Append() or Flush(), and so costs no flush of its own.
  void AppendLazily(const LogRecord& record);
  void Flush() { propose_call_.Schedule(); }
  // Proposes the queued records now, so that the next one starts another entry.
  void EndEntry();
  void ExpediteBatch() { log_.ExpediteBatch(); }
  LogIndex GetLastIndex() const { return last_index_; }

 private:
  ReplicatedLog& log_;
  std::string entry_;
  LogIndex last_index_ = 0;  // Of the last entry that was proposed.
  DeferredCall propose_call_;
};

}  // namespace snapshard::datanode
