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
  // Returns false, without an effect, if the segment must be read.
  bool ReplaySummary(const LogDirectory& directory, const SegmentSummary& summary);
  std::optional<uint64_t> RecoverSalt(std::string_view contents);
  void ReplayFrames(const Segment& segment, const SegmentBytes& file);
  bool ContinuesLog(const Frame& frame) const;
  void SkipDamage(const Segment& segment, const Frame& next_frame);
  void ReplayFrame(const Segment& segment, uint64_t offset, const Frame& frame);

  LogIndex durable_index = 0;
  size_t max_extent_size = 0;
  SegmentIndex index{max_extent_size};
  RaftLog log;
  LogIndex commit_index = 0;
  // The last position of `index` that no lost frame can have overwritten.
  std::optional<LogPosition> committed_position;
  uint64_t last_frame_number = 0;
  std::string last_frame;  // Empty if it has not been read.
  // A frame is written only after the previous one is durable, so a valid frame after an invalid
  // one shows damage. Only the end file distinguishes an invalid last frame from a torn write.
  bool is_damaged = false;
  // An unreadable block follows the last valid frame, and may have further ones.
  bool has_unreadable_tail = false;
  uint64_t first_unreadable_number = UINT64_MAX;
  // The highest values in any valid frame, also after damage.
  uint64_t known_frame_number = 0;
  LogIndex known_commit_index = 0;
  LogPosition known_position;
};

Result<Segment> ReadSegmentHeader(const LogDirectory& directory, uint64_t number) {
  ASSIGN_OR_RETURN(const auto file, directory.OpenSegment(number));
  ASSIGN_OR_RETURN(const std::string header, file->Read(0, kSegmentHeaderSize));
  ASSIGN_OR_RETURN(Segment segment, directory.DecodeSegmentHeader(number, header));
  ASSIGN_OR_RETURN(segment.file_size, file->GetSize());
  return segment;
}

Status LogReplay::ReplaySegment(const LogDirectory& directory, uint64_t number) {
  ASSIGN_OR_RETURN(const SegmentBytes file, directory.ReadSegment(number));
  const std::string& contents = file.bytes;
  if (file.unreadable_end > 0) {
    has_unreadable_tail = true;
    first_unreadable_number = std::min(first_unreadable_number, number);
  }
  const Result<Segment> segment = directory.DecodeSegmentHeader(number, contents);
  if (segment.IsOk()) {
    ReplayFrames(*segment, file);
    return {};
  }
  if (!segment.GetStatus().HasCode(sql_state::kDataCorrupted)) return segment.GetStatus();
  LogWarning("{}", segment.GetStatus().GetError().message);
  if (const std::optional<uint64_t> salt = RecoverSalt(contents)) {
    ReplayFrames({number, *salt, contents.size()}, file);
  }
  return {};
}

bool LogReplay::ReplaySummary(const LogDirectory& directory, const SegmentSummary& summary) {
  const bool continues_log =
      index.IsEmpty() ||
      (summary.first_frame_number == last_frame_number + 1 && summary.previous == log.GetLast());
  if (!continues_log || is_damaged || first_unreadable_number != UINT64_MAX ||
      summary.GetLastIndex() > durable_index)
    return false;
  const Result<Segment> segment = ReadSegmentHeader(directory, summary.number);
  uint64_t end_offset = kSegmentHeaderSize;
  for (const auto& [size, last_index] : summary.extents) end_offset += size;
  if (!segment.IsOk() || segment->salt != summary.salt || segment->file_size < end_offset)
    return false;

  if (index.IsEmpty()) log.Reset(summary.previous);
  uint64_t offset = kSegmentHeaderSize;
  for (const auto& [size, last_index] : summary.extents) {
    const LogPosition previous = log.GetLast();
    log.ExtendWithoutPayloads(last_index);
    index.AddFrame(
        *segment, offset, size,
        {.number = summary.first_frame_number, .previous = previous, .last = log.GetLast()});
    offset += size;
  }
  committed_position = log.GetLast();
  commit_index = std::max(commit_index, summary.GetLastIndex());
  last_frame_number = summary.last_frame_number;
  last_frame.clear();
  known_frame_number = std::max(known_frame_number, last_frame_number);
  known_commit_index = std::max(known_commit_index, commit_index);
  known_position = std::max(known_position, log.GetLast());
  return true;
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
  return SearchFrameSalt(frames, known_frame_number);
}

void LogReplay::ReplayFrames(const Segment& segment, const SegmentBytes& file) {
  const std::string_view contents = file.bytes;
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
    is_damaged =
        is_damaged || offset != expected_offset ||
        (index.IsEmpty() ? first_unreadable_number < segment.number : !ContinuesLog(*frame));
    if (is_damaged && frame->write.previous.index <= durable_index) SkipDamage(segment, *frame);
    if (!is_damaged) {
      ReplayFrame(segment, offset, *frame);
      last_frame_bytes = bytes.substr(0, frame->size);
    }
    offset += frame->size;
    expected_offset = offset;
    has_unreadable_tail = file.unreadable_end > offset;
  }
  if (!last_frame_bytes.empty()) last_frame = last_frame_bytes;
}

// The position at which an earlier start has resumed may be one that a lost frame had overwritten.
// A frame that names it does not match the entries that a repair has restored.
bool LogReplay::ContinuesLog(const Frame& frame) const {
  const LogWrite& write = frame.write;
  return frame.number == last_frame_number + 1 &&
         (write.is_reset || write.previous.index < log.GetBase().index ||
          log.Contains(write.previous));
}

// The state machine has every earlier entry, so Raft's log starts with `next_frame`. The index
// keeps the committed entries before the damage for the log's holders, and a gap for the others.
void LogReplay::SkipDamage(const Segment& segment, const Frame& next_frame) {
  const LogPosition previous = next_frame.write.previous;
  FrameBounds gap{.number = next_frame.number, .last = previous};
  if (committed_position && committed_position->index <= previous.index) {
    // A repair reuses the numbers of the frames that an earlier start has skipped.
    gap.number = std::min(last_frame_number + 1, next_frame.number);
    gap.previous = *committed_position;
  } else {
    index = SegmentIndex(max_extent_size);
    committed_position.reset();
  }
  index.AddGap(segment, gap);
  log.Reset(previous);
  is_damaged = false;
}

void LogReplay::ReplayFrame(const Segment& segment, uint64_t offset, const Frame& frame) {
  const LogWrite& write = frame.write;
  if (write.is_reset || index.IsEmpty() || write.previous.index < log.GetBase().index) {
    log.Reset(write.previous);
  }
  log.TruncateAfter(write.previous.index);
  CHECK(log.GetLast() == write.previous);
  for (const EntryView& entry : write.entries)
    log.Append(entry.term, std::string(entry.payload), entry.removal);
  commit_index = std::max(commit_index, write.commit_index);
  if (write.commit_index >= log.GetBase().index && write.commit_index == commit_index)
    committed_position = log.GetPosition(commit_index);
  log.EvictThrough(std::min(commit_index, durable_index), 0);
  index.AddFrame(segment, offset, frame.size, FrameBounds::FromWrite(frame.number, write));
  last_frame_number = frame.number;
}

// Reads the segments `numbers` into `replay`, except for those that `summaries` describe.
Result<LogReplay> ReplaySegments(const LogDirectory& directory,
                                 const std::vector<uint64_t>& numbers,
                                 const std::vector<SegmentSummary>& summaries, LogReplay replay) {
  for (const uint64_t number : numbers) {
    const auto summary = std::ranges::lower_bound(summaries, number, {}, &SegmentSummary::number);
    if (summary != summaries.end() && summary->number == number &&
        replay.ReplaySummary(directory, *summary))
      continue;
    RETURN_IF_ERROR(replay.ReplaySegment(directory, number));
  }
  return replay;
}

Result<LogReplay> ReplayLog(const LogDirectory& directory, const std::vector<uint64_t>& numbers,
                            const LogReplay& empty_replay) {
  if (const auto summaries = directory.ReadSummaries(); summaries.IsOk()) {
    ASSIGN_OR_RETURN(LogReplay replay,
                     ReplaySegments(directory, numbers, *summaries, empty_replay));
    // Otherwise the later segments are lost, and the log continues in one that has not been read.
    if (!replay.last_frame.empty()) return replay;
  }
  return ReplaySegments(directory, numbers, {}, empty_replay);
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
  const uint64_t first_number =
      tail.index.FindFirstNumberBefore(tail.index.GetFirstSegment().number);
  std::erase_if(tail.unused_segment_numbers, [&](uint64_t number) {
    return number >= first_number && number <= tail.segment.number;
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
  ASSIGN_OR_RETURN(LogReplay replay, ReplayLog(directory, numbers,
                                               {.durable_index = durable_index,
                                                .max_extent_size = options.max_batch_size}));
  replay.is_damaged = replay.is_damaged || replay.has_unreadable_tail;
  replay.index.SetFirstUnreadableNumber(replay.first_unreadable_number);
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
  auto lost_position = needs_repair ? std::optional(replay.known_position) : std::nullopt;
  // The failure may be transient, and the blocks may have the last copy of any entry.
  if (replay.has_unreadable_tail) lost_position = {state.term, kUnknownIndex};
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
