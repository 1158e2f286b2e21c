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
  explicit PortalRows(std::unique_ptr<sql::Execution> execution)
      : execution_(std::move(execution)) {}
  explicit PortalRows(sql::RowBatch rows) : batch_(std::move(rows)) {}

  bool HasBufferedRow() const { return next_row_index_ < batch_.GetRowCount(); }
  // Requires: HasBufferedRow(). The row is valid until Refill().
  sql::RowView TakeRow() {
    ++taken_row_count_;
    return batch_.GetRow(next_row_index_++);
  }
  // Whether Refill() may produce more rows.
  bool CanRefill() const { return execution_ != nullptr || stored_rows_ != nullptr || has_failed_; }
  // Requires: !HasBufferedRow() && CanRefill(). After an error, every later call fails.
  Task<Status> Refill(uint64_t needed_row_count = UINT64_MAX);
  // Starts the first Refill() now; the next call of Refill() awaits it. Requires: nothing was read.
  void StartRefill(EventLoop& loop);
  Task<Status> SkipRows(uint64_t row_count);
  // Reads all remaining rows, so that the cursor can outlive its transaction.
  Task<Status> Materialize(size_t column_count, size_t memory_budget_bytes);

  uint64_t GetTakenRowCount() const { return taken_row_count_; }
  // Requires: the execution has finished.
  uint64_t GetAffectedRowCount() const { return affected_row_count_; }

 private:
  struct StartedRefill {
    explicit StartedRefill(EventLoop& loop) : is_done(loop) {}

    sql::RowBatch batch;
    Condition is_done;
    Task<Status> task;
  };

  Task<Status> RunStartedRefill();
  Status FinishRead(Status status);
  Status LoadStoredRow();

  std::unique_ptr<sql::Execution> execution_;
  std::unique_ptr<StartedRefill> started_refill_;
  sql::RowBatch batch_;
  std::unique_ptr<sql::RowBuffer> stored_rows_;
  size_t next_stored_row_index_ = 0;
  size_t next_row_index_ = 0;
  uint64_t taken_row_count_ = 0;
  uint64_t affected_row_count_ = 0;
  bool has_failed_ = false;
};

}  // namespace snapshard
