#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "sql/types/value.h"

namespace snapshard::sql {

// Rows of equal width, stored one after another.
class RowBatch {
 public:
  // Removes all rows and keeps the allocation.
  void Reset(size_t column_count) {
    values_.clear();
    column_count_ = column_count;
    row_count_ = 0;
  }

  size_t GetColumnCount() const { return column_count_; }
  size_t GetRowCount() const { return row_count_; }
  bool IsEmpty() const { return row_count_ == 0; }

  std::span<Value> GetRow(size_t index) {
    return {values_.data() + index * column_count_, column_count_};
  }
  std::span<const Value> GetRow(size_t index) const {
    return {values_.data() + index * column_count_, column_count_};
  }

  // Appends a row of NULLs, and invalidates the spans of other rows.
  std::span<Value> AddRow() {
    values_.resize(values_.size() + column_count_);
    return GetRow(row_count_++);
  }

  // Requires: row_count <= GetRowCount().
  void Truncate(size_t row_count) {
    values_.resize(row_count * column_count_);
    row_count_ = row_count;
  }

 private:
  std::vector<Value> values_;
  size_t column_count_ = 0;
  size_t row_count_ = 0;
};

}  // namespace snapshard::sql
