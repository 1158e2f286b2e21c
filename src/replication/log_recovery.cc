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
  std::optional<uint64_t> RecoverSalt(std::string_view contents);
  void ReplayFrames(const Segment& segment, std::string_view contents);
  void ReplayFrame(const Segment& segment, uint64_t offset, const Frame& frame);

  LogIndex durable_index = 0;
  size_t max_extent_size = 0;
  SegmentIndex index{max_extent_size};
  RaftLog log;
  LogIndex commit_index = 0;
  uint64_t last_frame_number = 0;
  std::string last_frame;
  // A frame is written only after the previous one is durable, so a valid frame after an invalid
  // one shows damage. Only the end file distinguishes an invalid last frame from a torn write.
  bool is_damaged = false;
  // The highest values in any valid frame, also after damage.
  uint64_t known_frame_number = 0;
  LogIndex known_commit_index = 0;
  LogPosition known_position;
};

Status LogReplay::ReplaySegment(const LogDirectory& directory, uint64_t number) {
  ASSIGN_OR_RETURN(const std::string contents, directory.ReadSegment(number));
  const Result<Segment> segment = directory.DecodeSegmentHeader(number, contents);
  if (segment.IsOk()) {
    ReplayFrames(*segment, contents);
    return {};
  }
  if (!segment.GetStatus().HasCode(sql_state::kDataCorrupted)) return segment.GetStatus();
  LogWarning("{}", segment.GetStatus().GetError().message);
  if (const std::optional<uint64_t> salt = RecoverSalt(contents)) {
    ReplayFrames({number, *salt, contents.size()}, contents);
  }
  return {};
}

// For a segment with an invalid header. Returns nothing if the segment is unreadable, or is a
// spare: one with only zeros, or only the old frames of a recycled file, after its header.
std::optional<uint64_t> LogReplay::RecoverSalt(std::string_view contents) {
  const std::string_view frames = contents.substr(std::min(kSegmentHeaderSize, contents.size()));
  if (const std::optional<uint64_t> salt = FindFrameSalt(frames)) {
    return DecodeFrame(frames, *salt)->number > known_frame_number ? salt : std::nullopt;
  }
  const bool is_spare = !frames.empty() && contents.find_last_not_of('\0') < kSegmentHeaderSize;
  is_damaged = is_damaged || !is_spare;
  return std::nullopt;
}

void LogReplay::ReplayFrames(const Segment& segment, std::string_view contents) {
  size_t expected_offset = kSegmentHeaderSize;
  size_t offset = expected_offset;
  std::string_view last_frame_bytes;
  while ((offset = FindFrame(contents, offset, segment.salt)) != std::string_view::npos) {
    const std::string_view bytes = contents.substr(offset);
    const std::optional<Frame> frame = DecodeFrame(bytes, segment.salt);
    if (!frame) {
      ++offset;
      continue;
    }
    known_frame_number = std::max(known_frame_number, frame->number);
    known_commit_index = std::max(known_commit_index, frame->write.commit_index);
    known_position = std::max(known_position, frame->write.GetLastPosition());
    is_damaged = is_damaged || offset != expected_offset ||
                 (!index.IsEmpty() && frame->number != last_frame_number + 1);
    if (is_damaged && frame->write.previous.index <= durable_index) {
      // The state machine has every earlier entry, so the log starts with this frame.
      index = SegmentIndex(max_extent_size);
      is_damaged = false;
    }
    if (!is_damaged) {
      ReplayFrame(segment, offset, *frame);
      last_frame_bytes = bytes.substr(0, frame->size);
    }
    offset += frame->size;
    expected_offset = offset;
  }
  if (!last_frame_bytes.empty()) last_frame = last_frame_bytes;
}

void LogReplay::ReplayFrame(const Segment& segment, uint64_t offset, const Frame& frame) {
  const LogWrite& write = frame.write;
  if (write.is_reset || index.IsEmpty() || write.previous.index < log.GetBase().index) {
    log.Reset(write.previous);
  }
  log.TruncateAfter(write.previous.index);
  CHECK(log.GetLast() == write.previous);
  for (const EntryView& entry : write.entries) log.Append(entry.term, std::string(entry.payload));
  commit_index = std::max(commit_index, write.commit_index);
  log.EvictThrough(std::min(commit_index, durable_index), 0);
  index.AddFrame(segment, offset, frame.size, write.previous.index, write.GetLastIndex());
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

// Marks the log as damaged if it may lack a frame that was durable. Data groups and earlier data
// formats have no end file.
Status CheckEndPosition(const LogDirectory& directory, LogReplay& replay) {
  const Result<LogEnd> end = directory.ReadEnd();
  const Status& status = end.GetStatus();
  if (status.HasCode(sql_state::kUndefinedFile)) return {};
  if (status.HasCode(sql_state::kDataCorrupted)) {
    LogWarning("{}", status.GetError().message);
    replay.is_damaged = true;
    return {};
  }
  RETURN_IF_ERROR(status);
  replay.is_damaged = replay.is_damaged || end->position > replay.known_position ||
                      end->frame_number > replay.known_frame_number;
  replay.known_position = std::max(replay.known_position, end->position);
  return {};
}

// After a failed flush, the page cache can hold a clean copy of a frame that the disk lacks.
Status RewriteLastFrame(const LogDirectory& directory, const LogReplay& replay) {
  ASSIGN_OR_RETURN(auto file, directory.OpenSegment(replay.index.GetLastSegment().number));
  const uint64_t end_offset = replay.index.GetEndOffset();
  RETURN_IF_ERROR(file->Write(end_offset - replay.last_frame.size(), replay.last_frame));
  return file->Sync();
}

LogTail BuildTail(const LogReplay& replay, std::vector<uint64_t> segment_numbers,
                  const Segment& new_segment) {
  LogTail tail{.index = replay.index,
               .segment = new_segment,
               .next_frame_number = replay.last_frame_number + 1,
               .recovered_end = {replay.log.GetLast(), replay.last_frame_number},
               .unused_segment_numbers = std::move(segment_numbers),
               .is_segment_new = replay.index.IsEmpty()};
  if (tail.is_segment_new) return tail;
  tail.segment = replay.index.GetLastSegment();
  std::erase_if(tail.unused_segment_numbers, [&](uint64_t number) {
    return number >= replay.index.GetFirstSegment().number && number <= tail.segment.number;
  });
  if (replay.is_damaged) tail.damage_offset = replay.index.GetEndOffset();
  return tail;
}

}  // namespace

Result<OpenedLog> OpenLog(const LogDirectory& directory, const ReplicationOptions& options,
                          MemberIndex member_index, LogIndex durable_index, LogIndex required_index,
                          uint64_t salt) {
  RETURN_IF_ERROR(directory.Create());
  ASSIGN_OR_RETURN(DurableState state, ReadStateOrDefault(directory));
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, directory.ListSegments());
  LogReplay replay{.durable_index = durable_index, .max_extent_size = options.max_batch_size};
  for (const uint64_t number : numbers) RETURN_IF_ERROR(replay.ReplaySegment(directory, number));
  RETURN_IF_ERROR(CheckEndPosition(directory, replay));

  state.term = std::max(state.term, replay.known_position.term);
  state.required_index = std::max({state.required_index, replay.known_commit_index, required_index,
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
  const bool is_state_behind = replay.log.GetBase().index > durable_index;
  const bool is_log_intact =
      !replay.is_damaged && replay.log.GetLast().index >= state.required_index;
  const bool needs_repair = !is_log_intact || is_state_behind;
  const auto lost_position = needs_repair ? std::optional(replay.known_position) : std::nullopt;
  if (is_state_behind) {
    LogWarning(
        "the log in {} starts after index {}, but the state ends at index {}; waiting for a copy "
        "from the peers",
        directory.GetPath().string(), replay.log.GetBase().index, durable_index);
    replay = {.max_extent_size = options.max_batch_size};
  }

  if (!replay.index.IsEmpty()) RETURN_IF_ERROR(RewriteLastFrame(directory, replay));
  LogTail tail = BuildTail(replay, numbers, {1, salt, options.initial_segment_size});
  if (!needs_repair) RETURN_IF_ERROR(PrepareLogForAppends(directory, tail));
  return OpenedLog{
      {state, std::move(replay.log), replay.commit_index, lost_position, is_log_intact},
      std::move(tail)};
}

Status PrepareLogForAppends(const LogDirectory& directory, LogTail& tail) {
  for (const uint64_t number : tail.unused_segment_numbers | std::views::reverse) {
    RETURN_IF_ERROR(directory.RemoveSegment(number));
  }
  ASSIGN_OR_RETURN(tail.file, tail.is_segment_new
                                  ? directory.CreateSegment(tail.segment, std::nullopt)
                                  : directory.OpenSegment(tail.segment.number));
  if (directory.NeedsEndFile()) {
    ASSIGN_OR_RETURN(tail.end_file, directory.ReplaceEndFile(tail.recovered_end));
  }
  if (!tail.damage_offset) return {};
  RETURN_IF_ERROR(tail.file->Truncate(*tail.damage_offset));
  return tail.file->Sync();
}

}  // namespace snapshard::replication
