#include "datanode/bucket_export.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "common/cluster_version.h"
#include "common/logging.h"
#include "common/metrics.h"
#include "datanode/switch_readiness.h"

namespace snapshard::datanode {
namespace {

using State = ImportCursor::State;

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
constexpr Duration kScanRetryInterval = std::chrono::seconds(1);

Counter exported_row_counter("data_exported_rows_total",
                             "Rows and index entries that a scan has copied to another group.");

// The target logs shorter bounds in place of wide ones.
bool IsReplyPredictable(const ImportCursor& cursor) {
  const auto is_short = [](const KeyRange& range) {
    return std::max(range.begin.size(), range.end.size()) <= kMaxShortBoundSize;
  };
  return cursor.state == State::kCopying && is_short(cursor.scan_range) &&
         is_short(cursor.next_scan_range);
}

}  // namespace

BucketExport::BucketExport(ResizeContext& context, const Resize& resize, GroupId target)
    : context_(context),
      resize_id_(resize.id),
      target_(target),
      buckets_(resize.ListMovedBuckets(context.environment.node_id.group, target)),
      link_(context.environment.loop, context.environment.network, {NodeRole::kData, target},
            Service::kImport, *this),
      task_(Run()) {
  task_.Start();
}

void BucketExport::LimitBacklog() {
  const TimePoint now = context_.environment.loop.GetTime();
  const DataNodeOptions& options = context_.transactions.GetOptions();
  const GroupState::ExportBacklog backlog = context_.state.ComputeExportBacklog(
      std::max(exported_index_, *context_.state.GetResizeState().hold_index));
  if (backlog.size <= options.max_export_backlog_size) {
    backlog_start_time_.reset();
  } else if (!backlog_start_time_) {
    backlog_start_time_ = now;
  }
  if (backlog.eager_version_count > options.max_export_backlog_version_count ||
      now - backlog_start_time_.value_or(now) >= options.export_backlog_timeout) {
    exported_index_ = std::numeric_limits<LogIndex>::max();
    is_current_ = false;
  }
}

bool BucketExport::HasLargeBacklog() const {
  const auto& loads = context_.state.GetResizeState().committed_loads;
  return !cursor_ || cursor_->state == State::kEmpty || cursor_->HasUnscannedKeys() ||
         (!loads.empty() && loads.back().decision_index > exported_index_) ||
         context_.state.ComputeExportBacklog(exported_index_).size > kMaxSwitchBacklogSize;
}

void BucketExport::AddProgress(ResizeReport& report) const {
  if (cursor_) report.copied_row_count += cursor_->row_count;
  if (!scan_status_.IsOk()) {
    report.pending_work = fmt::format("cannot copy: {}", scan_status_.GetError().message);
  } else if (!is_current_ || HasLargeBacklog()) {
    report.pending_work = fmt::format("copies to group {}", target_);
  }
}

bool BucketExport::HasUnexportedCommits() const {
  return std::max(context_.state.GetLastCommitIndex(), context_.state.GetResizeState().seal_index) >
         cursor_->commit_index;
}

bool BucketExport::HasLostExportedEntries() const {
  return cursor_->state == State::kCopying && cursor_->source_term != 0 &&
         cursor_->source_term <= context_.term &&
         !context_.log.MayContainEntry(cursor_->source_index, cursor_->source_term);
}

bool BucketExport::IsBatchDue() const {
  // A deposed primary would replace rows by older versions.
  if (context_.state.GetAppliedIndex() < cursor_->source_index ||
      context_.term < cursor_->source_term)
    return false;
  return HasUnexportedCommits() || (cursor_->HasUnscannedKeys() ? MayScan() : !is_current_);
}

bool BucketExport::MayScan() const {
  return context_.IsWithinRateLimit() && !context_.needs_catalog &&
         context_.environment.loop.GetTime() >= next_scan_time_;
}

Task<> BucketExport::Run() {
  while (true) {
    while (is_reply_pending_) co_await context_.changed.Wait();
    if (!cursor_ || cursor_->state == State::kInvalid) {
      co_await Sleep(context_.environment.loop, kPollInterval);
      if (!is_reply_pending_) SendRecord({}, {});
      continue;
    }
    if (HasLostExportedEntries()) {
      LogWarning("the copy to group {} restarts, because the log lacks index {} of term {}",
                 target_, cursor_->source_index, cursor_->source_term);
      SendRecord({.sequence = cursor_->sequence + 1, .state = State::kInvalid}, {});
      continue;
    }
    if (cursor_->state == State::kComplete || !IsBatchDue()) {
      co_await context_.changed.Wait();
      continue;
    }
    // Only a scan needs the store, so a failover after the switch does not wait for its backlog.
    if ((cursor_->state == State::kEmpty || cursor_->HasUnscannedKeys()) &&
        !std::exchange(has_waited_for_store_, true)) {
      co_await context_.WaitForStore();
      continue;
    }
    const ImportCursor previous = *cursor_;
    const auto batch = CreateBatch(previous);
    exported_index_ = batch->GetCursor().commit_index;
    if (IsSliceDue(previous, *batch) && !co_await AddSlice(batch)) continue;
    if (is_reply_pending_) continue;  // The link has been replaced.
    co_await SendBatches(batch);
  }
}

std::shared_ptr<ExportBatch> BucketExport::CreateBatch(ImportCursor previous) const {
  if (GetActiveClusterVersion() >= 6) previous.source_term = context_.term;
  return std::make_shared<ExportBatch>(context_.state, std::move(previous), buckets_,
                                       context_.transactions.GetOptions().export_batch_size,
                                       context_.GetMaxSliceRowCount());
}

// A backlog of commits precedes further slices.
bool BucketExport::IsSliceDue(const ImportCursor& previous, const ExportBatch& batch) const {
  return batch.GetCursor().HasUnscannedKeys() && MayScan() &&
         previous.commit_index == previous.source_index;
}

Task<> BucketExport::SendBatches(std::shared_ptr<ExportBatch> batch) {
  while (true) {
    is_current_ = batch->AddCommits(context_.state);
    if (batch->GetCursor().state == State::kInvalid)
      LogWarning("the copy to group {} restarts, because it has fallen too far behind", target_);
    SendRecord(batch->GetCursor(), batch->GetRows());
    exported_row_counter.Increment(batch->GetSliceRowCount());
    if (!has_waited_for_store_ || !IsReplyPredictable(batch->GetCursor())) co_return;
    const ImportCursor sent_cursor = batch->GetCursor();
    batch = CreateBatch(sent_cursor);
    if (!IsSliceDue(sent_cursor, *batch) || !co_await AddSlice(batch)) co_return;
    while (is_reply_pending_) co_await context_.changed.Wait();
    if (!cursor_ || Encode(*cursor_) != Encode(sent_cursor)) co_return;
  }
}

Task<bool> BucketExport::AddSlice(std::shared_ptr<ExportBatch> batch) {
  batch->CopyRecentVersions(context_.transactions.GetOverlay());
  const Result<bool> is_scanned = co_await context_.RunOnWorker(
      [batch, &store = context_.state.GetRowStore(), resolver = context_.resolver] {
        return batch->ScanStore(store, resolver.get());
      });
  if (!is_scanned.IsOk()) {
    scan_status_ = is_scanned.GetStatus();
    if (!scan_status_.HasCode(sql_state::kObjectNotInPrerequisiteState))
      context_.environment.stop_node(scan_status_);
    next_scan_time_ = context_.environment.loop.GetTime() + kScanRetryInterval;
  }
  if (!is_scanned.IsOk() || !*is_scanned) {
    context_.needs_catalog = true;
    co_return false;
  }
  scan_status_ = {};
  // Once the cursor has passed a row, no scan returns to tag it.
  if (!batch->GetTags().empty())
    co_await context_.WaitUntilStored(context_.ProposeEdits({.tags = batch->GetTags()}));
  context_.RecordRows(batch->GetSliceRowCount());
  co_return true;
}

void BucketExport::SendRecord(const ImportCursor& cursor, std::string_view rows) {
  is_reply_pending_ = true;
  if (link_.IsOpen())
    link_.SendRequest(ImportRecord{resize_id_, context_.environment.node_id.group, cursor, rows});
}

void BucketExport::HandleMessage(std::string_view message) {
  Result<ImportReply> reply = Decode<ImportReply>(message);
  if (!reply.IsOk()) return link_.Reconnect();
  cursor_ = *std::move(reply);
  is_reply_pending_ = false;
  context_.changed.NotifyAll();
  if (!cursor_) return;
  if (cursor_->state != State::kCopying) is_current_ = cursor_->state == State::kComplete;
  exported_index_ = cursor_->state == State::kCopying ? cursor_->commit_index
                                                      : std::numeric_limits<LogIndex>::max();
}

}  // namespace snapshard::datanode
