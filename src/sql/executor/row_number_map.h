#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>

namespace snapshard::sql {

// Maps the 0-based indexes of a stream's rows to numbers, such as their lines in a file. It retains
// only the latest runs of consecutive numbers.
class RowNumberMap {
 public:
  void AppendRow(uint64_t number) {
    const uint64_t offset = number - row_count_;
    if (runs_.empty() || runs_.back().offset != offset) {
      if (runs_.size() == kMaxRunCount) runs_.pop_front();
      runs_.push_back({row_count_, offset});
    }
    ++row_count_;
  }

  std::optional<uint64_t> FindNumber(uint64_t row_index) const {
    const auto later = std::ranges::upper_bound(runs_, row_index, {}, &Run::first_row_index);
    if (later == runs_.begin()) return std::nullopt;
    return row_index + std::prev(later)->offset;
  }

 private:
  // From this row on, a row's number is its index plus `offset`.
  struct Run {
    uint64_t first_row_index = 0;
    uint64_t offset = 0;
  };

  static constexpr size_t kMaxRunCount = size_t{1} << 16;

  std::deque<Run> runs_;
  uint64_t row_count_ = 0;
};

}  // namespace snapshard::sql
