#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <utility>
#include <vector>

#include "sql/types/value_vector.h"

namespace snapshard::sql {

// Rows of equal width, stored one after another.
class RowBatch {
 public:
  RowBatch() = default;
  RowBatch(RowBatch&& other) noexcept { *this = std::move(other); }
  RowBatch& operator=(RowBatch&& other) noexcept {
    values_ = std::exchange(other.values_, {});
    memory_charge_ = std::move(other.memory_charge_);
    measured_row_count_ = std::exchange(other.measured_row_count_, 0);
    measured_size_bytes_ = std::exchange(other.measured_size_bytes_, 0);
    column_count_ = other.column_count_;
    row_count_ = std::exchange(other.row_count_, 0);
    return *this;
  }

  // Removes all rows and keeps the allocation.
  void Reset(size_t column_count) {
    Resize(0);
    column_count_ = column_count;
  }

  size_t GetColumnCount() const { return column_count_; }
  size_t GetRowCount() const { return row_count_; }
  bool IsEmpty() const { return row_count_ == 0; }
  // Whether a producer must stop, at `max_row_count` rows or at a size in bytes. Also reports the
  // rows that were added since the last call to AddWork().
  bool IsFull(size_t max_row_count) {
    const size_t size_bytes = GetMemorySize({values_.data() + measured_row_count_ * column_count_,
                                             values_.data() + row_count_ * column_count_});
    measured_row_count_ = row_count_;
    measured_size_bytes_ += size_bytes;
    AddWork(kRowCost + size_bytes / 16);
    return row_count_ >= max_row_count || measured_size_bytes_ >= kMaxSizeBytes;
  }

  std::span<Value> GetRow(size_t index) {
    return {values_.data() + index * column_count_, column_count_};
  }
  std::span<const Value> GetRow(size_t index) const {
    return {values_.data() + index * column_count_, column_count_};
  }

  // Appends a row of NULLs, and invalidates the spans of other rows.
  std::span<Value> AddRow() {
    Reserve(row_count_ + 1);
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
    Reserve(row_count);
    Value* const end = values_.data() + row_count_ * column_count_;
    for (Value* value = values_.data() + row_count * column_count_; value < end; ++value)
      *value = {};
    row_count_ = row_count;
    measured_row_count_ = std::min(measured_row_count_, row_count);
    if (row_count == 0) measured_size_bytes_ = 0;
  }

 private:
  static constexpr size_t kMaxSizeBytes = size_t{4} << 20;
  static constexpr size_t kRowCost = 8;

  void Reserve(size_t row_count) {
    if (row_count * column_count_ <= values_.size()) return;
    ReserveValues(values_, row_count * column_count_, memory_charge_);
    values_.resize(row_count * column_count_);
  }

  std::vector<Value> values_;  // NULL after the last row.
  size_t column_count_ = 0;
  size_t row_count_ = 0;
  size_t measured_row_count_ = 0;
  size_t measured_size_bytes_ = 0;
  MemoryCharge memory_charge_;
};

}  // namespace snapshard::sql
