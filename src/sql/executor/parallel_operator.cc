#include <set>

#include "sql/executor/operator_factories.h"
#include "sql/executor/stage_tasks.h"

namespace snapshard::sql {
namespace {

class ParallelOperator final : public NodeOperator<physical::Parallel> {
 public:
  using NodeOperator::NodeOperator;

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    if (!tasks_ && !serial_plan_) {
      CO_ASSIGN_OR_RETURN(const bool is_parallel, co_await StartLastStage());
      if (!is_parallel) {
        tasks_.reset();
        results_.clear();
        serial_plan_ = CreateOperator(node_.children.back(), state_);
      }
    }
    if (serial_plan_) {
      CO_RETURN_IF_ERROR(co_await serial_plan_->Produce(batch, row_count_hint));
      is_finished_ = serial_plan_->IsFinished();
      co_return {};
    }
    if (next_row_index_ == rows_.GetRowCount()) {
      rows_.Reset(GetColumnCount());
      next_row_index_ = 0;
      CO_ASSIGN_OR_RETURN(const std::optional<ExchangeBlock> block, co_await tasks_->ReadBlock());
      if (block) CO_RETURN_IF_ERROR(DecodeBlock(*block, rows_));
    }
    batch.Reset(GetColumnCount());
    while (next_row_index_ < rows_.GetRowCount() && !batch.IsFull(kBatchRowCount))
      batch.MoveRow(rows_.GetRow(next_row_index_++));
    is_finished_ = next_row_index_ == rows_.GetRowCount() && tasks_->IsFinished();
    co_return {};
  }

 private:
  // Runs all other stages first. Returns false if the serial plan must run instead.
  Task<Result<bool>> StartLastStage() {
    if (state_.coordinator->only_group) co_return false;
    results_.resize(operation_.stages.size());
    for (size_t index = 0;; ++index) {
      tasks_.emplace(operation_.stages[index], node_.children[index], results_, scanned_groups_,
                     state_);
      CO_ASSIGN_OR_RETURN(const bool is_started,
                          co_await tasks_->StartTasks(operation_.task_input_size_bytes));
      if (!is_started || index + 1 == operation_.stages.size()) co_return is_started;
      CO_ASSIGN_OR_RETURN(const bool is_usable, co_await CollectResult(index));
      if (!is_usable) co_return false;
    }
  }

  // Returns false if the stage has too few rows, or one that is too large for a task.
  Task<Result<bool>> CollectResult(size_t stage_index) {
    constexpr size_t kMaxBlockSizeBytes = size_t{2} << 20;
    const physical::Parallel::Stage& stage = operation_.stages[stage_index];
    ExchangeBuffer& result =
        results_[stage_index].emplace(state_.memory_budget_bytes, operation_.task_input_size_bytes);
    uint64_t row_count = 0;
    while (true) {
      CO_ASSIGN_OR_RETURN(const std::optional<ExchangeBlock> block, co_await tasks_->ReadBlock());
      if (!block) break;
      if (block->bytes.AsString().size() > kMaxBlockSizeBytes) co_return false;
      row_count += block->row_count;
      CO_RETURN_IF_ERROR(result.AddBlock(block->bytes.AsString()));
    }
    for (const physical::Parallel::Input& input : stage.inputs) results_[input.stage_index].reset();
    co_return row_count >= stage.min_row_count;
  }

  std::vector<std::optional<ExchangeBuffer>> results_;  // By stage, until they have been consumed.
  std::set<GroupId> scanned_groups_;
  std::optional<StageTasks> tasks_;
  RowBatch rows_;  // Of one block of the last stage.
  size_t next_row_index_ = 0;
  OperatorPtr serial_plan_;
};

}  // namespace

OperatorPtr MakeOperator(const physical::Parallel& operation, OperatorSetup& setup) {
  return std::make_unique<ParallelOperator>(operation, setup);
}

}  // namespace snapshard::sql
