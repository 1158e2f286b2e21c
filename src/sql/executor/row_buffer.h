#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/executor/row_batch.h"
#include "sql/executor/spill_file.h"

namespace snapshard::sql {

// A list of rows with access by index, which continues on disk past a memory budget.
class RowBuffer {
 public:
  RowBuffer() = default;
  RowBuffer(size_t column_count, size_t memory_budget_bytes);

  size_t GetRowCount() const { return row_count_; }
  void Clear();
  // Requires: `row` has the buffer's column count.
  Status AddRow(RowView row);

  // The row is valid until the next call of any method. Requires: index < GetRowCount().
  Result<RowView> GetRow(size_t index) {
    if (index < memory_rows_.GetRowCount()) return RowView(memory_rows_.GetRow(index));
    return GetSpilledRow(index);
  }

 private:
  struct Block {
    size_t first_row_index = 0;
    SpillFile::Extent extent;
  };
  struct DecodedBlock {
    size_t block_index = SIZE_MAX;
    RowBatch rows;
  };
  struct Overflow {
    SpillFile file;
    std::vector<Block> blocks;
    RowBatch last_rows;  // Those after the last block.
    size_t last_rows_size_bytes = 0;
    std::vector<DecodedBlock> cache;
    std::string bytes;
  };

  Status WriteBlock();
  Result<RowView> GetSpilledRow(size_t index);

  size_t memory_budget_bytes_ = 0;
  size_t memory_size_bytes_ = 0;
  size_t row_count_ = 0;
  RowBatch memory_rows_;
  std::unique_ptr<Overflow> overflow_;
};

}  // namespace snapshard::sql
