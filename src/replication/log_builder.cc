#include "replication/log_builder.h"

namespace snapshard::replication {

Result<LogBuilder> LogBuilder::Create(const NodeEnvironment& environment,
                                      const ReplicationOptions& options, LogPosition base) {
  const LogDirectory directory(environment);
  RETURN_IF_ERROR(directory.Create());
  RETURN_IF_ERROR(directory.WriteState({.term = base.term}));
  LogTail tail{.index = SegmentIndex(options.max_batch_size),
               .segment = {1, environment.loop.GenerateRandom() | 1, options.initial_segment_size},
               .is_segment_new = true};
  RETURN_IF_ERROR(PrepareLogForAppends(directory, tail));
  return LogBuilder(std::move(tail), options.max_batch_size, base);
}

Status LogBuilder::AppendEntry(std::string payload) {
  if (payload_size_ >= max_frame_size_) RETURN_IF_ERROR(WriteFrame());
  payload_size_ += payload.size();
  payloads_.push_back(std::move(payload));
  return {};
}

Status LogBuilder::WriteFrame() {
  LogWrite write{.is_reset = end_offset_ == kSegmentHeaderSize, .previous = written_position_};
  for (const std::string& payload : payloads_) write.entries.push_back({term_, payload});
  written_position_ = write.GetLastPosition();
  write.commit_index = written_position_.index;
  std::string frame = EncodeFrame(tail_.next_frame_number++, write);
  SealFrame(frame, tail_.segment.salt);
  payloads_.clear();
  payload_size_ = 0;
  return tail_.file->AppendDurably(std::exchange(end_offset_, end_offset_ + frame.size()), frame);
}

}  // namespace snapshard::replication
