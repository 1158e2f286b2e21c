#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <vector>

#include "sql/executor/operator.h"

namespace snapshard::sql {

// The indexes in [begin, end).
struct RowRange {
  size_t begin = 0;
  size_t end = 0;
};

// The rows of one partition of a Window, in its order.
struct WindowPartition {
  size_t GetRowCount() const { return rows.GetRowCount(); }
  // The peer groups are numbered from 0. An index past the last one gives the row count.
  size_t GetGroupStart(size_t group_index) const {
    return group_index < group_starts.size() ? group_starts[group_index] : GetRowCount();
  }

  RowBuffer rows;
  std::vector<size_t> group_starts;
};

struct CurrentWindowRow {
  RowView values;
  size_t index = 0;
  size_t group_index = 0;
};

// Computes one call for the rows of one partition, which must be passed in order.
class WindowEvaluator {
 public:
  WindowEvaluator(const physical::Window& window, const physical::Window::Call& call,
                  WindowPartition& partition, ExecutionState& state)
      : window_(window), call_(call), partition_(partition), state_(state) {}

  // Returns nothing if it has paused. It must then be called again for the same row.
  Result<std::optional<Value>> Evaluate(const CurrentWindowRow& current);

 private:
  Result<RowRange> FindFrame(const CurrentWindowRow& current);
  // Returns the index of the first row in the frame, or of the first row after it if `is_end`.
  Result<size_t> FindBound(const physical::Window::Bound& bound, bool is_end,
                           const CurrentWindowRow& current);
  Result<size_t> FindRangeBound(const Value& limit, bool is_end);
  // Returns the parts of `frame` that the call's exclusion leaves.
  std::array<RowRange, 3> ApplyExclusion(RowRange frame, const CurrentWindowRow& current) const;

  Result<Value> EvaluateFunction(WindowFunction function, const CurrentWindowRow& current);
  Result<Value> EvaluateNtile(const CurrentWindowRow& current);
  Result<Value> EvaluateShift(int64_t direction, const CurrentWindowRow& current);
  Result<Value> EvaluateFrameValue(WindowFunction function, const CurrentWindowRow& current);
  Result<Value> GetFirstArgument(size_t row_index);

  Result<std::optional<Value>> EvaluateAggregate(const CurrentWindowRow& current);
  Result<std::optional<Value>> AggregateWithExclusion(RowRange frame,
                                                      const CurrentWindowRow& current);
  Result<std::optional<Value>> AggregateMovingFrame(RowRange frame);
  void RestartAccumulator(size_t row_index);
  // Adds the rows up to `end` to `accumulator_`. Returns false if it has paused.
  Result<bool> ExtendAccumulator(size_t end);
  Status AddRow(size_t row_index, Accumulator& accumulator);

  const physical::Window& window_;
  const physical::Window::Call& call_;
  WindowPartition& partition_;
  ExecutionState& state_;
  Row arguments_;
  Value bucket_count_;  // Of ntile().
  // The peer groups at which the last RANGE frame started and ended.
  size_t range_start_group_ = 0;
  size_t range_end_group_ = 0;

  std::unique_ptr<Accumulator> accumulator_;  // Of the rows in `accumulated_`.
  RowRange accumulated_;
  std::optional<Value> accumulated_result_;
  // For a moving frame: element i is the state of the i + 1 rows before `accumulated_`.
  std::vector<Value> suffix_states_;
  MemoryCharge memory_charge_;
};

}  // namespace snapshard::sql
