#pragma once

#include <cstdint>
#include <memory>

#include "runtime/event_loop.h"
#include "sql/executor/execution.h"
#include "sql/executor/row_buffer.h"

namespace snapshard {

// A forward-only position in the rows of a running execution, or in stored rows.
class PortalRows {
 public:
  PortalRows(std::unique_ptr<sql::Execution> execution, bool acquires_locks,
             std::shared_ptr<sql::VirtualTableSource> virtual_tables)
      : virtual_tables_(std::move(virtual_tables)),
        execution_(std::move(execution)),
        acquires_locks_(acquires_locks) {}
  explicit PortalRows(sql::RowBatch rows) : batch_(std::move(rows)) {}

  bool HasBufferedRow() const { return next_row_index_ < batch_.GetRowCount(); }
  // Requires: HasBufferedRow(). The row is valid until Refill().
  sql::RowView TakeRow() {
    ++taken_row_count_;
    return batch_.GetRow(next_row_index_++);
  }
  // Whether Refill() may produce more rows.
  bool CanRefill() const {
    return execution_ != nullptr || stored_rows_ != nullptr || failure_reason_ != nullptr;
  }
  // Requires: !HasBufferedRow() && CanRefill(). After an error, every later call fails.
  Task<Status> Refill(uint64_t needed_row_count = UINT64_MAX);
  // Starts the first Refill() now; the next call of Refill() awaits it. Requires: nothing was read.
  // `progress` is notified when the result of one of the next three functions changes.
  // With `fills_batch`, it reads on until the execution has ended or the batch is full.
  void StartRefill(Condition& progress, bool fills_batch = false);
  // Awaits that refill without consuming it. Returns whether it has all rows, or the error.
  Task<bool> WaitForWholeResult();
  bool IsRefillRunning() const {
    return started_refill_ != nullptr && !started_refill_->task.IsDone();
  }
  bool HasSentLastRequest() const { return has_sent_last_request_; }
  bool MaySendRequests() const { return IsRefillRunning() && !has_sent_last_request_; }
  bool HasStartedRefill() const { return started_refill_ != nullptr; }
  Task<Status> SkipRows(uint64_t row_count);
  // Makes every later read fail with 55000, and returns `error`.
  Status RecordFailure(Status error);
  // Reads all remaining rows, so that the cursor can outlive its transaction.
  Task<Status> Materialize(size_t column_count, size_t memory_budget_bytes);
  // Moves up to `row_count` rows to the result.
  Task<Result<std::shared_ptr<PortalRows>>> ExtractRows(uint64_t row_count, size_t column_count,
                                                        size_t memory_budget_bytes);
  bool AcquiresLocks() const { return acquires_locks_; }

  // `serial_number` identifies a savepoint. It is higher for a later savepoint.
  void RecordSavepoint(uint64_t serial_number);
  // Makes every later read fail with 55000 if the rollback undoes the lock or write of an unread
  // row.
  void RollBackTo(uint64_t serial_number);

  uint64_t GetTakenRowCount() const { return taken_row_count_; }
  // Requires: the execution has finished.
  uint64_t GetAffectedRowCount() const { return affected_row_count_; }

 private:
  struct StartedRefill {
    explicit StartedRefill(Condition& progress) : progress(progress) {}

    sql::RowBatch batch;
    Condition& progress;
    Status status;
    Task<> task;
  };

  Task<> RunStartedRefill(bool fills_batch);
  void DiscardRows(const char* failure_reason);
  Status FinishRead(Status status);
  Status LoadStoredRow();

  std::shared_ptr<sql::VirtualTableSource> virtual_tables_;  // Of `execution_`, or null.
  std::unique_ptr<sql::Execution> execution_;
  std::unique_ptr<StartedRefill> started_refill_;
  sql::RowBatch batch_;
  std::unique_ptr<sql::RowBuffer> stored_rows_;
  size_t next_stored_row_index_ = 0;
  size_t next_row_index_ = 0;
  uint64_t taken_row_count_ = 0;
  uint64_t affected_row_count_ = 0;
  // The serial number of the first savepoint that follows the locks and writes of all unread rows.
  uint64_t first_safe_serial_number_ = 0;
  const char* failure_reason_ = nullptr;
  bool acquires_locks_ = false;
  bool has_sent_last_request_ = false;
};

}  // namespace snapshard
