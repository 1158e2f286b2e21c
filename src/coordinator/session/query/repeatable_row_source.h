#pragma once

#include <optional>

#include "sql/executor/execution.h"
#include "sql/executor/row_buffer.h"

namespace snapshard {

// The rows of a source that can be read only once, for a statement that may run again.
class RepeatableRowSource final : public sql::RowSource {
 public:
  RepeatableRowSource(sql::RowSource& source, size_t column_count, size_t memory_budget_bytes)
      : source_(source), column_count_(column_count), memory_budget_bytes_(memory_budget_bytes) {}

  // The rows are stored from the first call on, so each run gets the same rows and the same error.
  void Rewind() override;
  Task<Status> ReadRows(sql::RowBatch& batch, size_t max_row_count) override;
  bool IsAtEnd() const override { return !HasStoredRow() && failure_.IsOk() && source_.IsAtEnd(); }

 private:
  bool HasStoredRow() const { return rows_ && next_row_index_ < rows_->GetRowCount(); }

  sql::RowSource& source_;
  const size_t column_count_;
  const size_t memory_budget_bytes_;
  std::optional<sql::RowBuffer> rows_;
  size_t next_row_index_ = 0;
  Status failure_;
};

}  // namespace snapshard
