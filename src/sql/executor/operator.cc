#include "sql/executor/operator.h"

#include "sql/executor/coordinator_state.h"
#include "sql/executor/operator_factories.h"
#include "sql/expression/evaluator.h"

namespace snapshard::sql {
namespace {

class CountingOperator final : public Operator {
 public:
  CountingOperator(OperatorPtr input, const PhysicalNode& node, CoordinatorState& coordinator)
      : input_(std::move(input)), node_(node), coordinator_(coordinator) {
    ++(*coordinator_.statistics)[&node_].run_count;
  }

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    const auto start_time = std::chrono::steady_clock::now();
    CO_RETURN_IF_ERROR(co_await input_->Produce(batch, row_count_hint));
    NodeStatistics& statistics = (*coordinator_.statistics)[&node_];
    statistics.row_count += batch.GetRowCount();
    statistics.elapsed_time += std::chrono::steady_clock::now() - start_time;
    is_finished_ = input_->IsFinished();
    co_return {};
  }

 private:
  OperatorPtr input_;
  const PhysicalNode& node_;
  CoordinatorState& coordinator_;
};

class SingleRowOperator final : public Operator {
 public:
  SingleRowOperator(OperatorPtr input, size_t column_count, ExecutionState& state)
      : input_(std::move(input), state), column_count_(column_count) {}

  Task<Status> Produce(RowBatch& batch, size_t /*row_count_hint*/) override {
    batch.Reset(column_count_);
    if (input_.NeedsFetch()) CO_RETURN_IF_ERROR(co_await input_.Fetch(1));
    if (input_.HasRow()) batch.MoveRow(input_.TakeRow());
    is_finished_ = input_.IsAtEnd();
    co_return {};
  }

 private:
  RowReader input_;
  size_t column_count_;
};

class ReaderOperator final : public Operator {
 public:
  ReaderOperator(RowReader& reader, size_t column_count, uint64_t max_row_count)
      : reader_(reader), column_count_(column_count), remaining_row_count_(max_row_count) {}

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(column_count_);
    if (reader_.NeedsFetch()) CO_RETURN_IF_ERROR(co_await reader_.Fetch(row_count_hint));
    for (; reader_.HasRow() && remaining_row_count_ > 0; --remaining_row_count_) {
      batch.MoveRow(reader_.TakeRow());
    }
    is_finished_ = reader_.IsAtEnd() || remaining_row_count_ == 0;
    co_return {};
  }

 private:
  RowReader& reader_;
  size_t column_count_;
  uint64_t remaining_row_count_;
};

bool WritesRestoreTarget(const PhysicalNode& node) {
  if (const auto* row = std::get_if<physical::WriteRow>(&node.operation))
    return row->table.GetDefinition().is_restore_target;
  const auto* entry = std::get_if<physical::WriteEntry>(&node.operation);
  return entry != nullptr && entry->table.GetDefinition().is_restore_target;
}

}  // namespace

OperatorPtr CreateOperator(const PhysicalNode& node, ExecutionState& state, OperatorPtr input,
                           OperatorPtr right_input) {
  if (state.shard != nullptr && WritesRestoreTarget(node)) state.shard->RaiseRowSizeLimit();
  OperatorSetup setup{node, state, std::move(input), std::move(right_input)};
  OperatorPtr result = std::visit(
      [&](const auto& operation) { return MakeOperator(operation, setup); }, node.operation);
  if (state.coordinator == nullptr) return result;
  if (state.coordinator->plan->runs_row_by_row ||
      state.coordinator->plan->triggers.observes_earlier_rows)
    result = std::make_unique<SingleRowOperator>(std::move(result), node.columns.size(), state);
  if (!state.coordinator->statistics) return result;
  return std::make_unique<CountingOperator>(std::move(result), node, *state.coordinator);
}

void RowReader::TakeRows(size_t row_count, RowBatch& batch) {
  batch.Resize(0);
  if (row_count == batch_.GetRowCount()) {
    state_.AddWork(row_count);
    std::swap(batch, batch_);
    return;
  }
  for (; row_count > 0; --row_count) batch.MoveRow(TakeRow());
}

OperatorPtr CreateReaderOperator(RowReader& reader, size_t column_count, uint64_t max_row_count) {
  return std::make_unique<ReaderOperator>(reader, column_count, max_row_count);
}

Result<EvaluatedLimit> EvaluateLimit(const RowLimit& limit, const EvaluationContext& context) {
  EvaluatedLimit result;
  ASSIGN_OR_RETURN(const Value offset, Evaluate(*limit.offset, {}, context));
  if (!offset.IsNull()) {
    if (offset.AsInteger() < 0) {
      return MakeError(sql_state::kInvalidRowCountInResultOffsetClause,
                       "OFFSET must not be negative");
    }
    result.offset = offset.AsInteger();
  }
  ASSIGN_OR_RETURN(const Value count, Evaluate(*limit.count, {}, context));
  if (!count.IsNull()) {
    if (count.AsInteger() < 0) {
      return MakeError(sql_state::kInvalidRowCountInLimitClause, "LIMIT must not be negative");
    }
    result.count = count.AsInteger();
  }
  return result;
}

Result<bool> BindParameters(const physical::Apply& apply, RowView row, ExecutionState& state) {
  for (const ParameterBinding& binding : apply.bindings) {
    state.parameters[binding.parameter] = row[binding.source];
  }
  return apply.guard ? EvaluatePredicate(**apply.guard, row, state.context) : true;
}

}  // namespace snapshard::sql
