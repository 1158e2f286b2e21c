#pragma once

#include <algorithm>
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

  // These append a row that starts with as many of the given values as fit, and ends with NULLs.
  // The values must not be in this batch.
  std::span<Value> CopyRow(std::span<const Value> source) {
    const std::span<Value> row = AddRow();
    std::copy_n(source.begin(), std::min(source.size(), row.size()), row.begin());
    return row;
  }
  std::span<Value> MoveRow(std::span<Value> source) {
    const std::span<Value> row = AddRow();
    std::move(source.begin(), source.begin() + std::min(source.size(), row.size()), row.begin());
    return row;
  }

  // Removes the last rows, or appends rows of NULLs.
  void Resize(size_t row_count) {
    values_.resize(row_count * column_count_);
    row_count_ = row_count;
  }

 private:
  std::vector<Value> values_;
  size_t column_count_ = 0;
  size_t row_count_ = 0;
};

}  // namespace snapshard::sql
