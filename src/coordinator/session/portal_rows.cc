#include "coordinator/session/portal_rows.h"

namespace snapshard {
namespace {

Error MakeFailedCursorError() {
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "portal cannot be run, because it has failed earlier");
}

size_t GetMemorySize(const sql::RowBatch& batch) {
  size_t size = 0;
  for (size_t index = 0; index < batch.GetRowCount(); ++index) {
    for (const sql::Value& value : batch.GetRow(index)) size += value.GetMemorySize();
  }
  return size;
}

}  // namespace

Task<Status> PortalRows::Refill() {
  if (has_failed_) co_return MakeFailedCursorError();
  next_row_index_ = 0;
  if (execution_ != nullptr) co_return FinishRead(co_await execution_->ReadBatch(batch_));
  batch_ = std::move(stored_batches_.front());
  stored_batches_.pop_front();
  co_return Status();
}

Task<Status> PortalRows::SkipRows(uint64_t row_count) {
  while (row_count > 0 && (HasBufferedRow() || CanRefill())) {
    if (HasBufferedRow()) {
      TakeRow();
      --row_count;
    } else {
      CO_RETURN_IF_ERROR(co_await Refill());
    }
  }
  co_return Status();
}

Task<Status> PortalRows::Materialize(size_t memory_limit_bytes) {
  for (size_t memory_size = 0; execution_ != nullptr;) {
    sql::RowBatch& batch = stored_batches_.emplace_back();
    CO_RETURN_IF_ERROR(FinishRead(co_await execution_->ReadBatch(batch)));
    memory_size += GetMemorySize(batch);
    if (memory_size > memory_limit_bytes) {
      co_return MakeError(sql_state::kProgramLimitExceeded,
                          "the rows of a cursor WITH HOLD exceed work_mem ({} bytes)",
                          memory_limit_bytes);
    }
  }
  co_return Status();
}

Status PortalRows::FinishRead(Status status) {
  if (!status.IsOk()) {
    has_failed_ = true;
    batch_.Reset(0);
    stored_batches_.clear();
    execution_.reset();
  } else if (execution_->IsFinished()) {
    affected_row_count_ = execution_->GetAffectedRowCount();
    execution_.reset();
  }
  return status;
}

}  // namespace snapshard
