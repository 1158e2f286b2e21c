#include "datanode/resize_context.h"

namespace snapshard::datanode {

Task<> ResizeContext::WaitForStore() {
  const LogIndex edit_index = state.GetLastEditIndex();
  while (transactions.IsRestoring() || !transactions.GetInheritedSpills().IsEmpty() ||
         state.GetStoredIndex() < edit_index)
    co_await changed.Wait();
}

Task<> ResizeContext::LogEdits(StoreEditRecord record) {
  log_writer.Append(record);
  log_writer.EndEntry();
  const LogIndex index = log_writer.GetLastIndex();
  while (state.GetStoredIndex() < index) co_await changed.Wait();
}

void ResizeContext::RecordRows(uint64_t row_count) {
  // The time that a slice itself takes counts, up to this much.
  constexpr Duration kMaxCredit = std::chrono::milliseconds(100);
  const std::optional<Resize>& resize = state.GetLayout().resize;
  if (!resize) return;
  next_slice_time_ = std::max(next_slice_time_, environment.loop.GetTime() - kMaxCredit) +
                     Duration(row_count * std::nano::den / resize->options.max_rows_per_second);
}

}  // namespace snapshard::datanode
