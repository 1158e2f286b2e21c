#include "datanode/log_writer.h"

#include <utility>

#include "common/check.h"
#include "common/codec.h"

namespace snapshard::datanode {
namespace {

// An entry that has reached this size is proposed without waiting for the end of the turn.
constexpr size_t kTargetEntrySize = size_t{1} << 20;

}  // namespace

LogWriter::LogWriter(EventLoop& loop, ReplicatedLog& log, LogIndex last_index)
    : log_(log),
      next_index_(last_index + 1),
      propose_call_(loop, TurnPhase::kBatch, [this] { EndEntry(); }) {}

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
  // A copy has the exact size, and entry_ keeps its capacity. That of a wide row takes too long.
  const bool is_wide = entry_.size() > 4 * kTargetEntrySize;
  const LogIndex index = log_.Propose(is_wide ? std::exchange(entry_, {}) : std::string(entry_));
  CHECK_EQ(index, next_index_);
  ++next_index_;
  entry_.clear();
}

}  // namespace snapshard::datanode
