#include "datanode/range_cursor.h"

#include <algorithm>

#include "storage/key_range.h"

namespace snapshard::datanode {
namespace {

constexpr size_t kMaxLoopSliceKeyCount = 512;
constexpr size_t kMaxWorkerSliceKeyCount = 16384;
// A read-only request moves to the scan worker once one cursor has examined this many keys.
constexpr size_t kLargeScanKeyCount = 1024;
constexpr size_t kMinOverlayKeyCount = 64;
constexpr size_t kMaxOverlayKeyCount = 4096;

}  // namespace

Task<Result<std::span<const KeyValue>>> RangeCursor::ReadRows(size_t max_row_count) {
  while (next_row_index_ == rows_.size() && !IsEmpty(remaining_range_)) {
    CO_RETURN_IF_ERROR(co_await ReadSlice(max_row_count));
  }
  const size_t row_count = std::min(max_row_count, rows_.size() - next_row_index_);
  const std::span<const KeyValue> rows(rows_.data() + next_row_index_, row_count);
  next_row_index_ += row_count;
  co_return rows;
}

Task<Status> RangeCursor::ReadSlice(size_t min_row_count) {
  co_await request_.ResumeOnLoop();
  PrimaryContext& context = request_.GetContext();
  const bool uses_worker = !request_.GetMessage().acquires_locks &&
                           (request_.IsLargeScan() || examined_key_count_ >= kLargeScanKeyCount);
  const SliceLimit limit{std::min(std::max(min_row_count, examined_key_count_),
                                  uses_worker ? kMaxWorkerSliceKeyCount : kMaxLoopSliceKeyCount)};
  CO_RETURN_IF_ERROR(request_.CheckSnapshotRetention());

  KeyRange slice = remaining_range_;
  const SliceLimit memory_limit{uses_worker ? overlay_key_limit_ : limit.key_count};
  if (const LocalTransaction* transaction = request_.GetTransaction()) {
    transaction->writes.Scan(slice, request_.GetMessage().command_id, memory_limit, buffered_run_);
  }
  while (const TransactionId undecided_id = context.transactions.GetOverlay().ScanVisible(
             slice, request_.GetSnapshot(), memory_limit, overlay_run_)) {
    co_await context.transactions.WaitForDecision(undecided_id);
  }

  Result<TransactionId> undecided_id = kInvalidTransactionId;
  if (uses_worker) {
    co_await request_.ResumeOnWorker(context.scan_worker);
    undecided_id = ScanStore(slice, limit, ReadMode::kBlocking);
  } else {
    undecided_id =
        co_await access_.ReadStore([&](ReadMode mode) { return ScanStore(slice, limit, mode); });
  }
  if (!undecided_id.IsOk() || *undecided_id != kInvalidTransactionId) {
    co_await request_.ResumeOnLoop();
    CO_RETURN_IF_ERROR(access_.CheckStoreStatus(undecided_id.GetStatus()));
    co_await context.transactions.WaitForDecision(*undecided_id);
    co_return Status();  // The caller repeats the slice.
  }

  const size_t key_count = MergeRuns(slice);
  if (uses_worker) {
    // Versions copied beyond the end of a slice are wasted, and too few make the slices short.
    const bool is_full = newest_run_.GetKeyCount() >= limit.key_count;
    overlay_key_limit_ = std::clamp(is_full ? overlay_key_limit_ * 7 / 8 : overlay_key_limit_ * 2,
                                    kMinOverlayKeyCount, kMaxOverlayKeyCount);
  } else if (access_.MustYield(1 + key_count)) {
    co_await Sleep(request_.GetLoop(), {});
  }
  co_return Status();
}

size_t RangeCursor::MergeRuns(const KeyRange& slice) {
  rows_.clear();
  next_row_index_ = 0;
  size_t key_count = 0;
  for (const RowRun* run : {&newest_run_, &superseded_run_, &overlay_run_, &buffered_run_}) {
    run->MergeInto(slice, rows_, spare_rows_);
    key_count = std::max(key_count, run->GetKeyCount());
  }
  examined_key_count_ += key_count;
  RemovePrefix(remaining_range_, slice);
  return key_count;
}

Result<TransactionId> RangeCursor::ScanStore(KeyRange& slice, SliceLimit limit, ReadMode mode) {
  const RowStore& store = request_.GetContext().state.GetRowStore();
  const Snapshot& snapshot = request_.GetSnapshot();
  ASSIGN_OR_RETURN(const TransactionId undecided_id,
                   store.ScanNewest(slice, request_.GetReader(), limit, mode, newest_run_));
  // Off the loop's thread, the horizon can pass the snapshot at any moment.
  if (mode == ReadMode::kBlocking || access_.IsBelowHorizon()) {
    RETURN_IF_ERROR(store.ScanSuperseded(slice, snapshot, limit, mode, superseded_run_));
  } else {
    superseded_run_.Clear();
  }
  return undecided_id;
}

}  // namespace snapshard::datanode
