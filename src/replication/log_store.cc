#include "replication/log_store.h"

#include <algorithm>
#include <utility>

#include "runtime/blocking_call.h"

namespace snapshard::replication {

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

Function<Result<std::vector<LogEntry>>()> PrepareLogRead(LogDirectory directory,
                                                         const SegmentIndex& index,
                                                         LogIndex first_index, LogIndex last_index,
                                                         size_t max_size) {
  std::vector<Extent> extents;
  size_t size = 0;
  for (LogIndex next_index = first_index; next_index <= last_index && size < max_size;) {
    Extent& extent = extents.emplace_back(index.FindExtent(next_index));
    extent.last_index = std::min(extent.last_index, last_index);
    next_index = extent.last_index + 1;
    size += extent.size;
  }
  return [directory = std::move(directory), extents = std::move(extents),
          first_index]() -> Result<std::vector<LogEntry>> {
    std::vector<LogEntry> entries;
    for (const Extent& extent : extents) {
      ASSIGN_OR_RETURN(const std::string bytes, ReadExtent(directory, extent));
      ASSIGN_OR_RETURN(const auto views, DecodeExtent(extent, bytes, first_index));
      for (const EntryView& view : views) entries.push_back({view.term, std::string(view.payload)});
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
  append_ = {.frame = EncodeFrame(tail_.next_frame_number++, write),
             .previous_index = write.previous.index,
             .last_position = write.GetLastPosition(),
             .done = std::move(done)};
  // Without a spare the current file grows, which is slower than overwriting but never waits.
  if (spare_ &&
      (NeedsCleanSegment() || end_offset_ + append_.frame.size() > tail_.segment.file_size)) {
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
  return directory_.WriteEnd(*tail_.end_file, {append_.last_position, tail_.next_frame_number - 1});
}

void LogStore::FinishAppend() {
  PendingAppend append = std::move(append_);
  if (!CheckStatus(append.status)) return;
  tail_.index.AddFrame(tail_.segment, end_offset_, append.frame.size(), append.previous_index,
                       append.last_position.index);
  end_offset_ += append.frame.size();
  if (!spare_ && !is_preparing_spare_ &&
      (NeedsCleanSegment() || end_offset_ > tail_.segment.file_size / 2)) {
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
  const Segment segment = tail_.index.RemoveFirstSegment();
  if (segment.file_size == options_.max_segment_size && segment.number >= first_clean_number_) {
    recyclable_number_ = segment.number;
  } else {
    RemoveSegmentFile(segment.number);
  }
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
        if (!CheckStatus(bytes.GetStatus())) return;
        Result<std::vector<EntryView>> entries = DecodeExtent(extent, *bytes, first_index);
        if (CheckStatus(entries.GetStatus())) done(*std::move(entries));
      });
}

bool LogStore::CheckStatus(const Status& status) {
  if (!status.IsOk()) handle_failure_(status);
  return status.IsOk();
}

}  // namespace snapshard::replication
