#include "sql/executor/operator_factories.h"
#include "sql/executor/window_partition.h"

namespace snapshard::sql {
namespace {

// Alternates between reading a whole partition and yielding its rows.
class WindowOperator final : public ReadingOperator<physical::Window> {
 public:
  WindowOperator(const physical::Window& operation, OperatorSetup& setup)
      : ReadingOperator(operation, setup),
        partition_{.rows = RowBuffer(setup.GetInputColumnCount(), state_.memory_budget_bytes)} {}

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    do {
      if (!evaluators_.empty()) {
        CO_RETURN_IF_ERROR(EmitRow(batch));
      } else if (input_.NeedsFetch()) {
        CO_RETURN_IF_ERROR(co_await input_.Fetch());
      } else {
        CO_RETURN_IF_ERROR(ReadPartition());
      }
      is_finished_ = input_.IsAtEnd() && partition_.GetRowCount() == 0;
    } while (!is_finished_ && !batch.IsFull(row_count_hint) && !state_.ShouldPause());
    co_return {};
  }

 private:
  // Creates the evaluators once the partition is complete.
  Status ReadPartition() {
    const Positions keys = operation_.partition;
    for (; input_.HasRow(); input_.Advance()) {
      const RowView row = input_.GetRow();
      const bool is_first = partition_.GetRowCount() == 0;
      if (!is_first && CompareKeys(row, keys, group_row_, keys) != 0) break;
      if (is_first || CompareRows(row, group_row_, operation_.order) != 0) {
        partition_.group_starts.push_back(partition_.GetRowCount());
        memory_charge_.SetSize(partition_.group_starts.capacity() * sizeof(size_t));
        group_row_.assign(row.begin(), row.end());
      }
      RETURN_IF_ERROR(partition_.rows.AddRow(row));
    }
    if (input_.NeedsFetch() || partition_.GetRowCount() == 0) return {};
    for (const physical::Window::Call& call : operation_.calls) {
      evaluators_.emplace_back(operation_, call, partition_, state_);
    }
    current_ = {};
    return {};
  }

  // Keeps its progress in `row_` if an evaluator pauses.
  Status EmitRow(RowBatch& batch) {
    if (row_.empty()) {
      ASSIGN_OR_RETURN(const RowView input_row, partition_.rows.GetRow(current_.index));
      row_.assign(input_row.begin(), input_row.end());
    }
    while (row_.size() < GetColumnCount()) {
      current_.values = row_;
      ASSIGN_OR_RETURN(std::optional<Value> result,
                       evaluators_[row_.size() - GetInputColumnCount()].Evaluate(current_));
      if (!result) return {};
      row_.push_back(*std::move(result));
    }
    batch.MoveRow(row_);
    row_.clear();
    if (++current_.index == partition_.GetGroupStart(current_.group_index + 1)) {
      ++current_.group_index;
    }
    if (current_.index == partition_.GetRowCount()) {
      evaluators_.clear();
      partition_.rows.Clear();
      partition_.group_starts.clear();
    }
    return {};
  }

  WindowPartition partition_;
  Row group_row_;  // The first row of the last peer group that was read.
  std::vector<WindowEvaluator> evaluators_;
  CurrentWindowRow current_;
  Row row_;
  MemoryCharge memory_charge_;
};

}  // namespace

OperatorPtr MakeOperator(const physical::Window& operation, OperatorSetup& setup) {
  return std::make_unique<WindowOperator>(operation, setup);
}

}  // namespace snapshard::sql
