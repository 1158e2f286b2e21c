#include "datanode/resize_context.h"

namespace snapshard::datanode {

Task<> ResizeContext::WaitForStore(size_t allowed_backlog_size) {
  const LogIndex edit_index = state.GetLastEditIndex();
  while (
      transactions.IsRestoring() || !transactions.GetInheritedSpills().IsEmpty() ||
      (state.GetStoredIndex() < edit_index && state.ComputeWriteBackSize() >= allowed_backlog_size))
    co_await changed.Wait();
}

LogIndex ResizeContext::ProposeEdits(const StoreEditRecord& record) {
  log_writer.Append(record);
  log_writer.EndEntry();
  return log_writer.GetLastIndex();
}

Task<> ResizeContext::WaitUntilStored(LogIndex index) {
  while (state.GetStoredIndex() < index) co_await changed.Wait();
}

uint64_t ResizeContext::GetMaxRowsPerSecond() const {
  const std::optional<Resize>& resize = state.GetLayout().resize;
  // After the switch, only a copy that has started again scans, and its targets serve nothing.
  if (state.GetLayout().IsInPhase(ResizePhase::kSwitched)) return std::nano::den;
  return (resize ? resize->options : ResizeOptions()).max_rows_per_second;
}

bool ResizeContext::IsWithinRateLimit() const {
  return environment.loop.GetTime() >= next_slice_time_ ||
         GetMaxRowsPerSecond() != applied_rows_per_second_;
}

uint64_t ResizeContext::GetMaxSliceRowCount() const {
  constexpr uint64_t kMinSlicesPerSecond = 10;
  return std::max<uint64_t>(1, GetMaxRowsPerSecond() / kMinSlicesPerSecond);
}

void ResizeContext::RecordRows(uint64_t row_count) {
  // The time that a slice itself takes counts, up to this much.
  constexpr Duration kMaxCredit = std::chrono::milliseconds(100);
  const TimePoint now = environment.loop.GetTime();
  const uint64_t rows_per_second = GetMaxRowsPerSecond();
  if (std::exchange(applied_rows_per_second_, rows_per_second) != rows_per_second)
    next_slice_time_ = now;
  next_slice_time_ = std::max(next_slice_time_, now - kMaxCredit) +
                     Duration(row_count * std::nano::den / rows_per_second);
}

}  // namespace snapshard::datanode
