#include "coordinator/session/state/portal_rows.h"

#include <algorithm>

namespace snapshard {
namespace {

constexpr size_t kMaxFilledRowCount = 1024;

}  // namespace

Task<Status> PortalRows::Refill(uint64_t needed_row_count) {
  if (failure_reason_ != nullptr) {
    co_return MakeError(sql_state::kObjectNotInPrerequisiteState,
                        "portal cannot be run, because {}", failure_reason_);
  }
  next_row_index_ = 0;
  if (started_refill_ != nullptr) {
    while (!started_refill_->task.IsDone()) co_await started_refill_->progress.Wait();
    const std::unique_ptr<StartedRefill> refill = std::move(started_refill_);
    batch_ = std::move(refill->batch);
    co_return FinishRead(std::move(refill->status));
  }
  if (execution_ != nullptr)
    co_return FinishRead(co_await execution_->ReadRows(batch_, needed_row_count));
  co_return LoadStoredRow();
}

void PortalRows::StartRefill(Condition& progress, bool fills_batch) {
  started_refill_ = std::make_unique<StartedRefill>(progress);
  execution_->SetLastRequestHandler([this] {
    has_sent_last_request_ = true;
    started_refill_->progress.NotifyAll();
  });
  started_refill_->task = RunStartedRefill(fills_batch);
  started_refill_->task.Start();
}

Task<> PortalRows::RunStartedRefill(bool fills_batch) {
  auto& [batch, progress, status, task] = *started_refill_;
  status = co_await execution_->ReadBatch(batch);
  for (sql::RowBatch next_batch; fills_batch && status.IsOk() && !execution_->IsFinished() &&
                                 !batch.IsFull(kMaxFilledRowCount);) {
    status = co_await execution_->ReadBatch(next_batch);
    for (size_t index = 0; index < next_batch.GetRowCount(); ++index)
      batch.MoveRow(next_batch.GetRow(index));
  }
  progress.NotifyAll();
}

Task<bool> PortalRows::WaitForWholeResult() {
  while (IsRefillRunning()) co_await started_refill_->progress.Wait();
  co_return !started_refill_->status.IsOk() || execution_->IsFinished();
}

Status PortalRows::LoadStoredRow() {
  if (next_stored_row_index_ == stored_rows_->GetRowCount()) {
    batch_.Reset(0);
    stored_rows_.reset();
    return {};
  }
  const Result<sql::RowView> row = stored_rows_->GetRow(next_stored_row_index_++);
  if (!row.IsOk()) return FinishRead(row.GetStatus());
  batch_.Reset(row->size());
  std::ranges::copy(*row, batch_.AddRow().begin());
  return {};
}

Task<Status> PortalRows::SkipRows(uint64_t row_count) {
  while (row_count > 0 && (HasBufferedRow() || CanRefill())) {
    if (HasBufferedRow()) {
      TakeRow();
      --row_count;
    } else {
      CO_RETURN_IF_ERROR(co_await Refill(row_count));
    }
  }
  co_return Status();
}

Task<Status> PortalRows::Materialize(size_t column_count, size_t memory_budget_bytes) {
  if (execution_ == nullptr) co_return Status();
  stored_rows_ = std::make_unique<sql::RowBuffer>(column_count, memory_budget_bytes);
  for (sql::RowBatch batch; execution_ != nullptr;) {
    CO_RETURN_IF_ERROR(FinishRead(co_await execution_->ReadBatch(batch)));
    for (size_t index = 0; index < batch.GetRowCount(); ++index) {
      CO_RETURN_IF_ERROR(stored_rows_->AddRow(batch.GetRow(index)));
    }
  }
  co_return Status();
}

Task<Result<std::shared_ptr<PortalRows>>> PortalRows::ExtractRows(uint64_t row_count,
                                                                  size_t column_count,
                                                                  size_t memory_budget_bytes) {
  auto result = std::make_shared<PortalRows>(nullptr, acquires_locks_, nullptr);
  result->stored_rows_ = std::make_unique<sql::RowBuffer>(column_count, memory_budget_bytes);
  while (row_count > 0 && (HasBufferedRow() || CanRefill())) {
    if (HasBufferedRow()) {
      if (Status status = result->stored_rows_->AddRow(TakeRow()); !status.IsOk())
        co_return RecordFailure(std::move(status));
      --row_count;
    } else {
      CO_RETURN_IF_ERROR(co_await Refill(row_count));
    }
  }
  if (acquires_locks_) result->first_safe_serial_number_ = UINT64_MAX;
  co_return result;
}

void PortalRows::RecordSavepoint(uint64_t serial_number) {
  first_safe_serial_number_ = std::min(first_safe_serial_number_, serial_number);
}

void PortalRows::RollBackTo(uint64_t serial_number) {
  if (serial_number >= first_safe_serial_number_) return;
  const bool has_stored_row =
      stored_rows_ != nullptr && next_stored_row_index_ < stored_rows_->GetRowCount();
  if (HasBufferedRow() || has_stored_row || execution_ != nullptr)
    DiscardRows("a rollback to a savepoint has undone the locks or writes of its remaining rows");
}

void PortalRows::DiscardRows(const char* failure_reason) {
  failure_reason_ = failure_reason;
  batch_.Reset(0);
  stored_rows_.reset();
  execution_.reset();
}

Status PortalRows::RecordFailure(Status error) {
  DiscardRows("it has failed earlier");
  return error;
}

Status PortalRows::FinishRead(Status status) {
  if (!status.IsOk()) return RecordFailure(std::move(status));
  if (execution_->HasLockedRowsAhead()) first_safe_serial_number_ = UINT64_MAX;
  if (execution_->IsFinished()) {
    affected_row_count_ = execution_->GetAffectedRowCount();
    execution_.reset();
  }
  return status;
}

}  // namespace snapshard
