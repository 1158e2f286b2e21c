#include "coordinator/session/query/repeatable_row_source.h"

namespace snapshard {

void RepeatableRowSource::Rewind() {
  if (!rows_) rows_.emplace(column_count_, memory_budget_bytes_);
  next_row_index_ = 0;
}

Task<Status> RepeatableRowSource::ReadRows(sql::RowBatch& batch, size_t max_row_count) {
  if (!rows_) co_return co_await source_.ReadRows(batch, max_row_count);
  while (HasStoredRow() && !batch.IsFull(max_row_count)) {
    CO_ASSIGN_OR_RETURN(const sql::RowView row, rows_->GetRow(next_row_index_++));
    batch.CopyRow(row);
  }
  if (!batch.IsEmpty() || IsAtEnd()) co_return Status();
  CO_RETURN_IF_ERROR(failure_);
  // A run that ends at a checkpoint within this read has consumed rows that are not stored.
  failure_ = MakeQueryMemoryError();
  Status status = co_await source_.ReadRows(batch, max_row_count);
  for (size_t index = 0; index < batch.GetRowCount() && status.IsOk(); ++index)
    status = rows_->AddRow(batch.GetRow(index));
  next_row_index_ = rows_->GetRowCount();
  co_return failure_ = std::move(status);
}

}  // namespace snapshard
