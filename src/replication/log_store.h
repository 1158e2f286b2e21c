#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "common/atomic_queue.h"
#include "replication/log_recovery.h"
#include "replication/messages.h"

namespace snapshard::replication {

Result<std::string> ReadExtent(const LogDirectory& directory, const Extent& extent);
// Returns the entries from `first_index` on, which point into `bytes`, or XX001 if a frame of the
// extent is damaged.
Result<std::vector<EntryView>> DecodeExtent(const Extent& extent, std::string_view bytes,
                                            LogIndex first_index);

// Returns the entries of the valid frames in `bytes`, from `first_index` to `last_index`.
std::vector<SalvagedEntry> SalvageEntries(const Extent& extent, std::string_view bytes,
                                          LogIndex first_index, LogIndex last_index);

using ReadFailures = AtomicQueue<std::pair<Extent, Status>>;

// As ReplicatedLog::PrepareRead(), for entries up to `last_index`. A failure is also added to
// `failures`.
Function<Result<std::vector<LogEntry>>()> PrepareLogRead(LogDirectory directory,
                                                         const SegmentIndex& index,
                                                         LogIndex first_index, LogIndex last_index,
                                                         size_t max_size,
                                                         std::shared_ptr<ReadFailures> failures);

// Writes and reads the log on worker threads. Callbacks run on the event loop.
class LogStore {
 public:
  // An operation that fails calls `handle_failure` instead of its own callback.
  LogStore(EventLoop& loop, LogDirectory directory, const ReplicationOptions& options, LogTail tail,
           Function<void(const Status&)> handle_failure);

  // Calls `done` when `write` is durable. Requires: no other Append() is outstanding.
  void Append(const LogWrite& write, Function<void()> done);
  // Calls complete in order.
  void SaveState(const DurableState& state, Function<void()> done);
  // Reads at least one durable entry, or none if its segment is replaced meanwhile. The views are
  // valid during `done`.
  void ReadEntries(LogIndex first_index, Function<void(std::vector<EntryView>)> done);

  // Saves the summaries of the segments up to `index`, if enough of them have none. Requires:
  // `index` is committed in `log`, and the state machine is durable up to it.
  void SummarizeSegments(const RaftLog& log, LogIndex index);

  const SegmentIndex& GetIndex() const { return tail_.index; }
  // Whether a read of `segment` that has just ended has seen the file that the index describes.
  bool IsCurrent(const Segment& segment) const {
    return replaced_number_ != segment.number && tail_.index.HasSegment(segment);
  }
  bool IsReplacingSegment() const { return replaced_number_.has_value(); }
  // Requires: !IsReplacingSegment().
  void RemoveFirstSegment();
  void DiscardThrough(LogIndex index) { tail_.index.DiscardThrough(index); }
  // Makes one of the next appends start another segment.
  void CloseSegment();
  // Replaces a segment atomically. `entries` are those of `outline` after the index's base, and
  // are committed. If no new file can be written, the segment stays. Requires:
  // !IsReplacingSegment().
  void ReplaceSegment(const SegmentOutline& outline, std::vector<SalvagedEntry> entries);
  // Returns the number of a segment that the next appends will start. Neither its file nor a later
  // one has a byte that was written before this call.
  uint64_t StartCleanSegment();
  // Its jobs follow the removals of the segments so far.
  Worker& GetBackgroundWorker() { return *background_worker_; }
  // Removes ReplicationOptions::founding_marker_name. Later calls have no effect.
  void RemoveFoundingMarker();

 private:
  struct SpareSegment {
    Segment segment;
    std::unique_ptr<File> file;
  };

  // The outstanding append. It is a member so that the callbacks capture only `this`, and a flush
  // allocates nothing but its frame.
  struct PendingAppend {
    std::string frame;
    FrameBounds bounds;
    Function<void()> done;
    Status status;
  };

  Status WritePendingFrame();
  void FinishAppend();
  void PrepareSpareSegment();
  void RemoveSegmentFile(uint64_t number);
  bool NeedsNextSegment() const {
    return tail_.segment.number < std::max(first_clean_number_, first_open_number_);
  }
  bool CheckStatus(const Status& status);
  void HandleReadFailure(const Status& status);

  EventLoop& loop_;
  const LogDirectory directory_;
  const ReplicationOptions options_;
  Function<void(const Status&)> handle_failure_;
  LogTail tail_;
  uint64_t end_offset_;
  PendingAppend append_;
  std::optional<SpareSegment> spare_;
  bool is_preparing_spare_ = false;
  bool has_founding_marker_ = options_.is_founding_member && !options_.founding_marker_name.empty();
  // The number of an obsolete segment whose file is kept for the next spare. It directly precedes
  // the retained segments, so it is still a valid part of the log.
  std::optional<uint64_t> recyclable_number_;
  uint64_t first_clean_number_ = 0;          // No earlier segment is recycled.
  uint64_t first_open_number_ = 0;           // The earlier segments are closed.
  std::optional<uint64_t> replaced_number_;  // During ReplaceSegment().
  LogIndex summarized_index_ = 0;
  bool has_failed_read_ = false;
  // Last, because their jobs use the members above.
  std::unique_ptr<Worker> flush_worker_;
  std::unique_ptr<Worker> background_worker_;
};

}  // namespace snapshard::replication
