#include "datanode/log_writer.h"

#include "common/codec.h"

namespace snapshard::datanode {
namespace {

// An entry that has reached this size is proposed without waiting for the end of the turn.
constexpr size_t kTargetEntrySize = size_t{1} << 20;

}  // namespace

LogWriter::LogWriter(EventLoop& loop, ReplicatedLog& log)
    : log_(log), propose_call_(loop, TurnPhase::kBatch, [this] { EndEntry(); }) {}

void LogWriter::Append(const LogRecord& record) {
  AppendLazily(record);
  Flush();
}

void LogWriter::AppendLazily(const LogRecord& record) {
  Encoder(entry_).Write(record);
  if (entry_.size() >= kTargetEntrySize) EndEntry();
}

void LogWriter::EndEntry() {
  if (entry_.empty()) return;
  // A copy has the exact size, and entry_ keeps its capacity.
  last_index_ = log_.Propose(entry_);
  entry_.clear();
}

}  // namespace snapshard::datanode
