#include "replication/log_recovery.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/logging.h"

namespace snapshard::replication {
namespace {

// Rebuilds the log from the segments, which it must be given in order.
struct LogReplay {
  Status ReplaySegment(const LogDirectory& directory, uint64_t number);
  void ReplayFrame(const Segment& segment, const Frame& frame);

  LogIndex durable_index = 0;
  SegmentIndex index;
  RaftLog log;
  LogIndex commit_index = 0;
  uint64_t last_frame_number = 0;
  std::string last_frame;
  // A frame is written only after the previous one is durable, so a valid frame after an invalid
  // one shows damage. An invalid last frame is indistinguishable from a torn write.
  bool is_damaged = false;
  // The highest commit index in any valid frame, also after damage.
  LogIndex known_commit_index = 0;
};

Status LogReplay::ReplaySegment(const LogDirectory& directory, uint64_t number) {
  ASSIGN_OR_RETURN(const std::string contents, directory.ReadSegment(number));
  const Result<Segment> segment = directory.DecodeSegmentHeader(number, contents);
  if (segment.GetStatus().HasCode(sql_state::kDataCorrupted)) {
    is_damaged = true;
    return {};
  }
  RETURN_IF_ERROR(segment.GetStatus());

  size_t expected_offset = kSegmentHeaderSize;
  size_t offset = expected_offset;
  std::string_view last_frame_bytes;
  while ((offset = FindFrame(contents, offset, segment->salt)) != std::string_view::npos) {
    const std::string_view bytes = std::string_view(contents).substr(offset);
    const std::optional<Frame> frame = DecodeFrame(bytes, segment->salt);
    if (!frame) {
      ++offset;
      continue;
    }
    known_commit_index = std::max(known_commit_index, frame->write.commit_index);
    is_damaged = is_damaged || offset != expected_offset ||
                 (!index.IsEmpty() && frame->number != last_frame_number + 1);
    if (!is_damaged) {
      ReplayFrame(*segment, *frame);
      last_frame_bytes = bytes.substr(0, frame->size);
    }
    offset += frame->size;
    expected_offset = offset;
  }
  if (!last_frame_bytes.empty()) last_frame = last_frame_bytes;
  return {};
}

void LogReplay::ReplayFrame(const Segment& segment, const Frame& frame) {
  const LogWrite& write = frame.write;
  if (write.is_reset || index.IsEmpty() || write.previous.index < log.GetBase().index) {
    log.Reset(write.previous);
  }
  log.TruncateAfter(write.previous.index);
  CHECK(log.GetLast() == write.previous);
  for (const EntryView& entry : write.entries) log.Append(entry.term, std::string(entry.payload));
  commit_index = std::max(commit_index, write.commit_index);
  log.EvictThrough(std::min(commit_index, durable_index), 0);
  index.AddFrame(segment, frame.size, write.previous.index, write.GetLastIndex());
  last_frame_number = frame.number;
}

// A lost state file is equivalent to an old disk, which the member's recovery tolerates.
Result<DurableState> ReadStateOrDefault(const LogDirectory& directory) {
  Result<DurableState> state = directory.ReadState();
  if (state.GetStatus().HasCode(sql_state::kDataCorrupted)) {
    LogWarning("{}; recovering the term from the peers", state.GetStatus().GetError().message);
  } else if (!state.GetStatus().HasCode(sql_state::kUndefinedFile)) {
    return state;
  }
  return DurableState{};
}

Result<std::unique_ptr<File>> ReopenLastSegment(const LogDirectory& directory,
                                                const LogReplay& replay) {
  ASSIGN_OR_RETURN(auto file, directory.OpenSegment(replay.index.GetLastSegment().number));
  const uint64_t end_offset = replay.index.GetEndOffset();
  // The valid frames after the damage must not reappear behind new ones.
  if (replay.is_damaged) RETURN_IF_ERROR(file->Truncate(end_offset));
  // After a failed flush, the page cache can hold a clean copy of a frame that the disk lacks.
  RETURN_IF_ERROR(file->Write(end_offset - replay.last_frame.size(), replay.last_frame));
  RETURN_IF_ERROR(file->Sync());
  return file;
}

}  // namespace

Result<OpenedLog> OpenLog(const LogDirectory& directory, const ReplicationOptions& options,
                          MemberIndex member_index, LogIndex durable_index, uint64_t salt) {
  RETURN_IF_ERROR(directory.Create());
  ASSIGN_OR_RETURN(DurableState state, ReadStateOrDefault(directory));
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, directory.ListSegments());
  LogReplay replay{.durable_index = durable_index, .index = SegmentIndex(options.max_batch_size)};
  for (const uint64_t number : numbers) RETURN_IF_ERROR(replay.ReplaySegment(directory, number));

  state.term = std::max(state.term, replay.log.GetLast().term);
  state.required_index = std::max({state.required_index, replay.known_commit_index, durable_index,
                                   LogIndex{options.is_founding_member ? 0U : 1U}});
  for (MemberIndex index = 0; index < kMemberCount; ++index) {
    state.generations[index] =
        std::max(state.generations[index], options.member_generations[index]);
  }
  state.generations[member_index] = options.member_generations[member_index];
  // Precedes the repairs, which destroy the evidence for required_index.
  RETURN_IF_ERROR(directory.WriteState(state));

  if (replay.is_damaged) {
    LogWarning("the log in {} is damaged after index {}; repairing it from the peers",
               directory.GetPath().string(), replay.log.GetLast().index);
  }
  if (replay.log.GetBase().index > durable_index) {
    LogWarning("the log in {} starts after index {}, but the state ends at index {}; discarding it",
               directory.GetPath().string(), replay.log.GetBase().index, durable_index);
    replay = {.index = SegmentIndex(options.max_batch_size)};
  }
  for (const uint64_t number : numbers | std::views::reverse) {
    if (!replay.index.IsEmpty() && number == replay.index.GetLastSegment().number) break;
    RETURN_IF_ERROR(directory.RemoveSegment(number));
  }

  const Segment segment = replay.index.IsEmpty() ? Segment{1, salt, options.initial_segment_size}
                                                 : replay.index.GetLastSegment();
  ASSIGN_OR_RETURN(auto file, replay.index.IsEmpty()
                                  ? directory.CreateSegment(segment, std::nullopt)
                                  : ReopenLastSegment(directory, replay));
  return OpenedLog{
      {state, std::move(replay.log), replay.commit_index},
      {std::move(replay.index), segment, std::move(file), replay.last_frame_number + 1}};
}

}  // namespace snapshard::replication
