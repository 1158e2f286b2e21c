#include "datanode/range_cursor.h"

#include <algorithm>

#include "storage/key_range.h"

namespace snapshard::datanode {
namespace {

constexpr size_t kMaxLoopSliceKeyCount = 512;
// The rows of a slice stay in the core's cache until the executor has read them.
constexpr size_t kMaxWorkerSliceKeyCount = 1024;
// A read-only request moves to the scan worker once one cursor has examined this many keys.
constexpr size_t kLargeScanKeyCount = 1024;
// After this time it returns to the loop, so that other scans get the worker.
constexpr Duration kMaxWorkerJobDuration = std::chrono::milliseconds(5);
constexpr size_t kKeyCost = 32;  // For AddWork().
// Copying this many recent versions for the worker takes the loop about 0.2 ms.
constexpr size_t kMaxCopiedKeyCount = 2048;

}  // namespace

Task<Result<std::span<const KeyValue>>> RangeCursor::ReadRows(size_t max_row_count) {
  const std::vector<KeyValue>& rows = stored_slice_.rows;
  while (next_row_index_ == rows.size() && !IsEmpty(remaining_range_)) {
    CO_RETURN_IF_ERROR(co_await ReadSlice(max_row_count));
  }
  const size_t row_count = std::min(max_row_count, rows.size() - next_row_index_);
  const size_t first_index = std::exchange(next_row_index_, next_row_index_ + row_count);
  co_return std::span(rows).subspan(first_index, row_count);
}

Task<Status> RangeCursor::ReadSlice(size_t min_row_count) {
  PrimaryContext& context = request_.GetContext();
  const bool uses_worker = (!request_.GetMessage().acquires_locks || access_.HasScanThread()) &&
                           (request_.IsLargeScan() || examined_key_count_ >= kLargeScanKeyCount);
  // A long scan is likely to skip a version, and would then run twice.
  if (uses_worker && request_.GetMessage().reports_skipped_writers) {
    request_.GetGroupSnapshot().ForgetSkippedWriters();
    co_return MakeError(sql_state::kSerializationFailure, "the scan needs a confirmed snapshot");
  }
  const size_t key_count_hint = std::max(min_row_count, examined_key_count_);
  const SliceLimit limit{
      std::min(key_count_hint, uses_worker ? kMaxWorkerSliceKeyCount : kMaxLoopSliceKeyCount)};
  if (!uses_worker || IsEmpty(copied_range_) || HasOccupiedWorkerFor(kMaxWorkerJobDuration)) {
    co_await request_.ResumeOnLoop();
    CO_RETURN_IF_ERROR(request_.CheckSnapshotRetention());
  }
  if (IsEmpty(copied_range_)) {
    co_await CopyRecentVersions(
        uses_worker ? SliceLimit{std::min(key_count_hint, kMaxCopiedKeyCount)} : limit);
  }

  while (!scan_snapshot_) {
    co_await request_.ResumeOnLoop();
    scan_snapshot_ = request_.GetGroupSnapshot().BuildScanSnapshot();
    if (!request_.HasUnknownWriters()) break;
    scan_snapshot_.reset();
    co_await request_.ResolveUnknownWriters();
  }

  KeyRange slice = copied_range_;
  Result<TransactionId> undecided_id = kInvalidTransactionId;
  if (uses_worker) {
    if (!request_.IsOnWorker()) co_await request_.ResumeOnWorker(context.scan_worker);
    undecided_id = ScanStore(slice, limit, ReadMode::kSequential);
  } else {
    undecided_id =
        co_await access_.ReadStore([&](ReadMode mode) { return ScanStore(slice, limit, mode); });
  }
  if (undecided_id.IsOk() && !scan_snapshot_->IsValid()) {
    scan_snapshot_.reset();
    next_row_index_ = stored_slice_.rows.size();
    co_return Status();  // The caller repeats the slice.
  }
  if (!undecided_id.IsOk() || *undecided_id != kInvalidTransactionId) {
    next_row_index_ = stored_slice_.rows.size();
    co_await request_.ResumeOnLoop();
    CO_RETURN_IF_ERROR(access_.CheckStoreStatus(undecided_id.GetStatus()));
    co_await context.transactions.WaitForDecision(*undecided_id);
    co_return Status();  // The caller repeats the slice.
  }

  const size_t key_count = MergeRuns(slice);
  memory_charge_.SetSize(stored_slice_.records.capacity() + buffered_run_.GetMemorySize() +
                         overlay_run_.GetMemorySize() + superseded_run_.GetMemorySize() +
                         (stored_slice_.rows.capacity() + spare_rows_.capacity()) *
                             sizeof(KeyValue));
  AddWork((1 + key_count) * kKeyCost + memory_charge_.GetSize() / 16);
  co_return Status();
}

Task<> RangeCursor::CopyRecentVersions(SliceLimit limit) {
  TransactionTable& transactions = request_.GetContext().transactions;
  InheritedSpills& inherited_spills = transactions.GetInheritedSpills();
  if (inherited_spills.HasKeyIn(remaining_range_)) co_await inherited_spills.WaitUntilStored();
  copied_range_ = remaining_range_;
  if (const LocalTransaction* transaction = request_.GetTransaction()) {
    transaction->writes.Scan(copied_range_, request_.GetMessage().GetReadCommandId(), limit,
                             buffered_run_);
  }
  while (true) {
    const TransactionId undecided_id = transactions.GetOverlay().ScanVisible(
        copied_range_, request_.GetSnapshot(), request_.GetBuckets(), limit, overlay_run_);
    if (request_.HasUnknownWriters()) {
      co_await request_.ResolveUnknownWriters();
    } else if (undecided_id != kInvalidTransactionId) {
      co_await transactions.WaitForDecision(undecided_id);
    } else {
      co_return;
    }
  }
}

size_t RangeCursor::MergeRuns(const KeyRange& slice) {
  std::vector<KeyValue>& rows = stored_slice_.rows;
  // The history can have ended the slice before the last stored rows.
  while (!rows.empty() && !Contains(slice, rows.back().key)) rows.pop_back();
  next_row_index_ = 0;
  for (RowRun* run : {&superseded_run_, &overlay_run_, &buffered_run_}) {
    run->MergeInto(slice, rows, spare_rows_);
  }
  size_t key_count =
      std::max({stored_slice_.key_count, superseded_run_.GetKeyCount(), rows.size()});
  RemovePrefix(remaining_range_, slice);
  RemovePrefix(copied_range_, slice);
  if (IsEmpty(copied_range_)) {
    key_count = std::max({key_count, overlay_run_.GetKeyCount(), buffered_run_.GetKeyCount()});
  }
  examined_key_count_ += key_count;
  return key_count;
}

Result<TransactionId> RangeCursor::ScanStore(KeyRange& slice, SliceLimit limit, ReadMode mode) {
  const RowStore& store = request_.GetContext().state.GetRowStore();
  ASSIGN_OR_RETURN(const TransactionId undecided_id,
                   store.ScanNewest(slice, request_.GetReader(scan_snapshot_->snapshot), limit,
                                    mode, stored_slice_));
  superseded_run_.Clear();
  if (access_.IsBelowHorizon()) {
    limit.key_count = std::max(limit.key_count, stored_slice_.key_count + 1);
    RETURN_IF_ERROR(store.ScanSuperseded(slice, request_.GetReader(scan_snapshot_->snapshot), limit,
                                         mode, superseded_run_));
  }
  return undecided_id;
}

}  // namespace snapshard::datanode
