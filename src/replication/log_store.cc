#include "replication/log_store.h"

#include <algorithm>
#include <utility>

#include "common/cluster_version.h"
#include "common/logging.h"
#include "runtime/blocking_call.h"

namespace snapshard::replication {
namespace {

// Returns the frames of `segment`, and adds them to `index`. A start checks their numbers, so the
// entries are spread over as many frames as the old file had.
std::string EncodeSegment(const Segment& segment, const SegmentOutline& outline,
                          const std::vector<SalvagedEntry>& entries, bool is_reset,
                          SegmentIndex& index) {
  std::string frames;
  size_t entry_count = 0;
  LogPosition previous = entries.empty() ? outline.last : entries.front().previous;
  for (uint64_t frame_index = 0; frame_index < outline.frame_count; ++frame_index) {
    LogWrite write{.is_reset = is_reset && frame_index == 0, .previous = previous};
    for (; entry_count < entries.size() * (frame_index + 1) / outline.frame_count; ++entry_count) {
      const SalvagedEntry& salvaged = entries[entry_count];
      write.entries.push_back({salvaged.entry.term, salvaged.entry.payload, salvaged.removal});
    }
    previous = write.GetLastPosition();
    write.commit_index = previous.index;
    const uint64_t frame_number = outline.first_frame_number + frame_index;
    std::string frame = EncodeFrame(frame_number, write);
    SealFrame(frame, segment.salt);
    index.AddFrame(segment, kSegmentHeaderSize + frames.size(), frame.size(),
                   FrameBounds::FromWrite(frame_number, write));
    frames += frame;
  }
  return frames;
}

}  // namespace

Result<std::string> ReadExtent(const LogDirectory& directory, const Extent& extent) {
  ASSIGN_OR_RETURN(const auto file, directory.OpenSegment(extent.segment.number));
  return file->Read(extent.offset, extent.size);
}

Result<std::vector<EntryView>> DecodeExtent(const Extent& extent, std::string_view bytes,
                                            LogIndex first_index) {
  std::vector<EntryView> entries;
  for (LogIndex index = extent.first_index; index <= extent.last_index;) {
    const std::optional<Frame> frame = DecodeFrame(bytes, extent.segment.salt);
    if (!frame) {
      return MakeError(sql_state::kDataCorrupted, "log segment {} is damaged at index {}",
                       extent.segment.number, index);
    }
    bytes.remove_prefix(frame->size);
    for (const EntryView& entry : frame->write.entries) {
      if (index >= first_index && index <= extent.last_index) entries.push_back(entry);
      ++index;
    }
  }
  return entries;
}

std::vector<SalvagedEntry> SalvageEntries(const Extent& extent, std::string_view bytes,
                                          LogIndex first_index, LogIndex last_index) {
  std::vector<SalvagedEntry> entries;
  for (size_t offset = 0;
       (offset = FindFrame(bytes, offset, extent.segment.salt)) != std::string_view::npos;) {
    const std::optional<Frame> frame = DecodeFrame(bytes.substr(offset), extent.segment.salt);
    offset += frame ? frame->size : 1;
    if (!frame) continue;
    LogPosition previous = frame->write.previous;
    for (const EntryView& entry : frame->write.entries) {
      const LogIndex index = previous.index + 1;
      if (index >= first_index && index <= last_index)
        entries.push_back({previous, {entry.term, std::string(entry.payload)}, entry.removal});
      previous = entry.GetPosition(index);
    }
  }
  return entries;
}

Function<Result<std::vector<LogEntry>>()> PrepareLogRead(LogDirectory directory,
                                                         const SegmentIndex& index,
                                                         LogIndex first_index, LogIndex last_index,
                                                         size_t max_size,
                                                         std::shared_ptr<ReadFailures> failures) {
  std::vector<Extent> extents;
  size_t size = 0;
  for (LogIndex next_index = first_index; next_index <= last_index && size < max_size;) {
    Extent& extent = extents.emplace_back(index.FindExtent(next_index));
    extent.last_index = std::min(extent.last_index, last_index);
    next_index = extent.last_index + 1;
    size += extent.size;
  }
  return [directory = std::move(directory), extents = std::move(extents), first_index,
          failures = std::move(failures)]() -> Result<std::vector<LogEntry>> {
    std::vector<LogEntry> entries;
    for (const Extent& extent : extents) {
      const Result<std::string> bytes = ReadExtent(directory, extent);
      const auto views =
          bytes.IsOk() ? DecodeExtent(extent, *bytes, first_index) : bytes.GetStatus();
      if (!views.IsOk()) {
        failures->Push({extent, views.GetStatus()});
        const std::string_view readable_bytes = bytes.IsOk() ? *bytes : std::string_view();
        for (SalvagedEntry& salvaged : SalvageEntries(
                 extent, readable_bytes, first_index + entries.size(), extent.last_index)) {
          if (salvaged.previous.index + 1 != first_index + entries.size()) break;
          entries.push_back(std::move(salvaged.entry));
        }
        if (entries.empty()) return views.GetStatus();
        // Another member can continue after these entries, although its own log has earlier damage.
        break;
      }
      for (const EntryView& view : *views)
        entries.push_back({view.term, std::string(view.payload)});
    }
    return entries;
  };
}

LogStore::LogStore(EventLoop& loop, LogDirectory directory, const ReplicationOptions& options,
                   LogTail tail, Function<void(const Status&)> handle_failure)
    : loop_(loop),
      directory_(std::move(directory)),
      options_(options),
      handle_failure_(std::move(handle_failure)),
      tail_(std::move(tail)),
      end_offset_(tail_.index.IsEmpty() ? kSegmentHeaderSize : tail_.index.GetEndOffset()),
      flush_worker_(loop.CreateWorker({.name = "log-flush"})),
      background_worker_(loop.CreateWorker({.name = "log-files"})) {}

void LogStore::Append(const LogWrite& write, Function<void()> done) {
  const uint64_t frame_number = tail_.next_frame_number++;
  append_ = {.frame = EncodeFrame(frame_number, write),
             .bounds = FrameBounds::FromWrite(frame_number, write),
             .done = std::move(done)};
  // Without a spare the current file grows, which is slower than overwriting but never waits.
  if (spare_ &&
      (NeedsNextSegment() || end_offset_ + append_.frame.size() > tail_.segment.file_size)) {
    tail_.segment = spare_->segment;
    tail_.file = std::move(spare_->file);
    spare_.reset();
    end_offset_ = kSegmentHeaderSize;
  }
  flush_worker_->Submit([this] { append_.status = WritePendingFrame(); },
                        [this] { FinishAppend(); });
}

Status LogStore::WritePendingFrame() {
  if (tail_.file == nullptr) RETURN_IF_ERROR(PrepareLogForAppends(directory_, tail_));
  SealFrame(append_.frame, tail_.segment.salt);
  RETURN_IF_ERROR(tail_.file->AppendDurably(end_offset_, append_.frame));
  if (tail_.end_file == nullptr) return {};
  return directory_.WriteEnd(*tail_.end_file, {append_.bounds.last, append_.bounds.number});
}

void LogStore::FinishAppend() {
  PendingAppend append = std::move(append_);
  if (!CheckStatus(append.status)) return;
  tail_.index.AddFrame(tail_.segment, end_offset_, append.frame.size(), append.bounds);
  end_offset_ += append.frame.size();
  if (!spare_ && !is_preparing_spare_ &&
      (NeedsNextSegment() || end_offset_ > tail_.segment.file_size / 2)) {
    PrepareSpareSegment();
  }
  append.done();
}

void LogStore::PrepareSpareSegment() {
  is_preparing_spare_ = true;
  const Segment segment{
      .number = tail_.segment.number + 1,
      .salt = loop_.GenerateRandom() | 1,
      .file_size = std::min<uint64_t>(2 * tail_.segment.file_size, options_.max_segment_size)};
  RunBlockingCall(
      *background_worker_,
      [this, segment, recycled_number = std::exchange(recyclable_number_, std::nullopt)] {
        return directory_.CreateSegment(segment, recycled_number);
      },
      [this, segment](Result<std::unique_ptr<File>> file) {
        is_preparing_spare_ = false;
        if (CheckStatus(file.GetStatus())) spare_ = {segment, *std::move(file)};
      });
}

void LogStore::RemoveSegmentFile(uint64_t number) {
  RunBlockingCall(
      *background_worker_, [this, number] { return directory_.RemoveSegment(number); },
      [this](const Status& status) { CheckStatus(status); });
}

uint64_t LogStore::StartCleanSegment() {
  if (recyclable_number_) RemoveSegmentFile(*std::exchange(recyclable_number_, std::nullopt));
  // The spare may be a recycled file.
  first_clean_number_ = tail_.segment.number + (spare_ || is_preparing_spare_ ? 2 : 1);
  return first_clean_number_;
}

void LogStore::RemoveFirstSegment() {
  if (recyclable_number_) RemoveSegmentFile(*std::exchange(recyclable_number_, std::nullopt));
  const uint64_t first_number =
      tail_.index.FindFirstNumberBefore(tail_.index.GetFirstSegment().number);
  const Segment segment = tail_.index.RemoveFirstSegment();
  // A start leaves the files without a valid frame next to its segments.
  const uint64_t next_number = tail_.index.GetFirstSegment().number;
  if (segment.file_size == options_.max_segment_size && segment.number >= first_clean_number_ &&
      next_number == first_number + 1) {
    recyclable_number_ = segment.number;
  } else {
    for (uint64_t number = first_number; number < next_number; ++number) RemoveSegmentFile(number);
  }
}

void LogStore::CloseSegment() { first_open_number_ = tail_.index.GetLastSegment().number + 1; }

void LogStore::ReplaceSegment(const SegmentOutline& outline, std::vector<SalvagedEntry> entries) {
  const Segment segment{outline.segment.number, loop_.GenerateRandom() | 1};
  CHECK(!std::exchange(replaced_number_, segment.number));
  const bool is_reset = outline.last.index - entries.size() == tail_.index.GetBaseIndex();
  const uint64_t first_number = tail_.index.FindFirstNumberBefore(segment.number);
  using Replacement = std::optional<SegmentIndex>;
  RunBlockingCall(
      *background_worker_,
      [this, segment, outline, entries = std::move(entries), is_reset,
       first_number]() -> Result<Replacement> {
        SegmentIndex index(options_.max_batch_size);
        const std::string frames = EncodeSegment(segment, outline, entries, is_reset, index);
        if (const Status status = directory_.StageSegment(segment, frames); !status.IsOk()) {
          LogWarning("cannot replace log segment {}: {}", segment.number, status.ToString());
          return Replacement();
        }
        RETURN_IF_ERROR(directory_.PublishSegment(segment.number));
        for (uint64_t number = first_number; number < segment.number; ++number)
          RETURN_IF_ERROR(directory_.RemoveSegment(number));
        return Replacement(std::move(index));
      },
      [this](const Result<Replacement>& replacement) {
        if (!CheckStatus(replacement.GetStatus())) return;
        if (replacement->has_value()) tail_.index.ReplaceSegment(**replacement);
        replaced_number_.reset();
      });
}

void LogStore::RemoveFoundingMarker() {
  if (!std::exchange(has_founding_marker_, false)) return;
  RunBlockingCall(
      *background_worker_,
      [this] {
        return directory_.RemoveFile(directory_.GetPath().parent_path() /
                                     options_.founding_marker_name);
      },
      [this](const Status& status) { CheckStatus(status); });
}

void LogStore::SaveState(const DurableState& state, Function<void()> done) {
  RunBlockingCall(
      *flush_worker_, [this, state] { return directory_.WriteState(state); },
      [this, done = std::move(done)](const Status& status) mutable {
        if (CheckStatus(status)) done();
      });
}

void LogStore::ReadEntries(LogIndex first_index, Function<void(std::vector<EntryView>)> done) {
  const Extent extent = tail_.index.FindExtent(first_index);
  RunBlockingCall(
      *background_worker_, [this, extent] { return ReadExtent(directory_, extent); },
      [this, extent, first_index,
       done = std::move(done)](const Result<std::string>& bytes) mutable {
        if (!IsCurrent(extent.segment)) return done({});
        if (!bytes.IsOk()) return HandleReadFailure(bytes.GetStatus());
        Result<std::vector<EntryView>> entries = DecodeExtent(extent, *bytes, first_index);
        entries.IsOk() ? done(*std::move(entries)) : HandleReadFailure(entries.GetStatus());
      });
}

// The next start must read every segment, so that it finds the damage.
void LogStore::HandleReadFailure(const Status& status) {
  has_failed_read_ = true;
  background_worker_->Submit([this] { std::ignore = directory_.RemoveSummaries(); },
                             [this, status] { handle_failure_(status); });
}

void LogStore::SummarizeSegments(const RaftLog& log, LogIndex index) {
  const uint64_t min_size = std::max(options_.flush_request_size, options_.min_summarized_size);
  if (GetActiveClusterVersion() < 6 || has_failed_read_ ||
      tail_.index.GetSizeAfter(summarized_index_) < tail_.index.GetSizeAfter(index) + min_size) {
    return;
  }
  summarized_index_ = index;
  RunBlockingCall(
      *background_worker_,
      [this, summaries = tail_.index.SummarizeSegments(log, index)] {
        return directory_.WriteSummaries(summaries);
      },
      [](const Status& status) {
        if (!status.IsOk()) LogWarning("cannot save the summary of the log: {}", status.ToString());
      });
}

bool LogStore::CheckStatus(const Status& status) {
  if (!status.IsOk()) handle_failure_(status);
  return status.IsOk();
}

}  // namespace snapshard::replication
