// The operators that read or fill a buffer of rows.

#include <numeric>

#include "sql/executor/coordinator_state.h"
#include "sql/executor/operator_factories.h"
#include "sql/expression/evaluator.h"
#include "sql/types/record_types.h"

namespace snapshard::sql {
namespace {

void StartBuffer(SharedBuffer& buffer, const PhysicalNode& producer, ExecutionState& state) {
  buffer = {.rows = RowBuffer(producer.columns.size(), state.memory_budget_bytes),
            .is_started = true,
            .producer = CreateOperator(producer, state)};
}

// Appends one batch of the producer to `buffer`, and leaves it in `batch`.
Task<Status> ExtendBuffer(SharedBuffer& buffer, RowBatch& batch, size_t row_count_hint) {
  CO_RETURN_IF_ERROR(buffer.producer_status);
  buffer.producer_status = co_await buffer.producer->Produce(batch, row_count_hint);
  CO_RETURN_IF_ERROR(buffer.producer_status);
  if (buffer.producer->IsFinished()) buffer.producer.reset();
  for (size_t index = 0; index < batch.GetRowCount(); ++index) {
    CO_RETURN_IF_ERROR(buffer.rows.AddRow(batch.GetRow(index)));
  }
  co_return {};
}

// Reads a buffer from its start, and extends it on demand.
class BufferOperator final : public Operator {
 public:
  BufferOperator(SharedBuffer& buffer, size_t column_count)
      : buffer_(buffer), column_count_(column_count) {}

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    if (HasBufferedRow() || !buffer_.producer) co_return CopyBufferedRows(batch, row_count_hint);
    CO_RETURN_IF_ERROR(co_await ExtendBuffer(buffer_, batch, row_count_hint));
    next_row_ += batch.GetRowCount();
    is_finished_ = !buffer_.producer;
    co_return {};
  }

 private:
  bool HasBufferedRow() const { return next_row_ < buffer_.rows.GetRowCount(); }

  Status CopyBufferedRows(RowBatch& batch, size_t row_count_hint) {
    batch.Reset(column_count_);
    while (HasBufferedRow() && !batch.IsFull(row_count_hint)) {
      ASSIGN_OR_RETURN(const RowView row, buffer_.rows.GetRow(next_row_++));
      batch.CopyRow(row);
    }
    is_finished_ = !HasBufferedRow() && !buffer_.producer;
    return {};
  }

  SharedBuffer& buffer_;
  size_t column_count_;
  size_t next_row_ = 0;
};

// Yields the rows of a Cache that have the hash of its probes, then those that compare as NULL.
class HashLookupOperator final : public NodeOperator<physical::Cache> {
 public:
  HashLookupOperator(const physical::Cache& operation, OperatorSetup& setup, SharedBuffer& buffer)
      : NodeOperator(operation, setup), buffer_(buffer) {}

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    if (buffer_.producer) {
      const size_t first_row = buffer_.rows.GetRowCount();
      CO_RETURN_IF_ERROR(co_await ExtendBuffer(buffer_, batch, kBatchRowCount));
      IndexRows(batch, first_row);
    }
    batch.Reset(GetColumnCount());
    if (buffer_.producer) co_return {};
    if (!std::exchange(is_probed_, true)) CO_RETURN_IF_ERROR(Probe());
    while (HasCandidate() && !batch.IsFull(row_count_hint)) {
      CO_ASSIGN_OR_RETURN(const RowView row, buffer_.rows.GetRow(TakeCandidate()));
      batch.CopyRow(row);
    }
    is_finished_ = !HasCandidate();
    co_return {};
  }

  // With parameters, the next run may need another buffer.
  bool Restart() override {
    is_finished_ = is_probed_ = has_null_probe_ = false;
    next_match_ = HashIndex::kNoRow;
    null_candidate_count_ = 0;
    return operation_.parameters.empty();
  }

 private:
  void IndexRows(const RowBatch& batch, size_t first_row) {
    state_.AddWork(batch.GetRowCount());
    for (size_t index = 0; index < batch.GetRowCount(); ++index) {
      const RowView row = batch.GetRow(index);
      buffer_.index.AddRow(HashKeys(row, operation_.keys));
      if (HasNullKey(row, operation_.keys)) buffer_.null_key_rows.push_back(first_row + index);
    }
  }

  Status Probe() {
    uint64_t hash = 0;
    for (const ExpressionPtr& probe : operation_.probes) {
      ASSIGN_OR_RETURN(const Value value, Evaluate(*probe, {}, state_.context));
      has_null_probe_ |= value.IsNull();
      hash = HashValue(value, hash);
    }
    if (!has_null_probe_) next_match_ = buffer_.index.FindFirstRow(hash);
    if (!operation_.yields_null_comparisons) return {};
    null_candidate_count_ =
        has_null_probe_ ? buffer_.rows.GetRowCount() : buffer_.null_key_rows.size();
    if (operation_.keys.size() == 1)
      null_candidate_count_ = std::min<size_t>(null_candidate_count_, 1);
    return {};
  }

  bool HasCandidate() const {
    return next_match_ != HashIndex::kNoRow || null_candidate_count_ > 0;
  }

  size_t TakeCandidate() {
    if (next_match_ != HashIndex::kNoRow) {
      return std::exchange(next_match_, buffer_.index.GetNextRow(next_match_));
    }
    --null_candidate_count_;
    return has_null_probe_ ? null_candidate_count_ : buffer_.null_key_rows[null_candidate_count_];
  }

  SharedBuffer& buffer_;
  bool is_probed_ = false;
  bool has_null_probe_ = false;
  uint32_t next_match_ = HashIndex::kNoRow;
  size_t null_candidate_count_ = 0;
};

class EnqueueOperator final : public NodeOperator<physical::Enqueue> {
 public:
  EnqueueOperator(const physical::Enqueue& operation, OperatorSetup& setup)
      : NodeOperator(operation, setup), input_(setup.TakeInput()) {}

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    CO_RETURN_IF_ERROR(co_await input_->Produce(batch, row_count_hint));
    is_finished_ = input_->IsFinished();
    RowBuffer& queue = state_.GetBuffer(operation_.buffer).rows;
    for (size_t index = 0; index < batch.GetRowCount(); ++index) {
      const RowView row = batch.GetRow(index);
      CO_ASSIGN_OR_RETURN(const bool is_enqueued,
                          EvaluatePredicate(*operation_.condition, row, state_.context));
      if (!is_enqueued) continue;
      if (queue.GetRowCount() == 0) {
        queue = RowBuffer(operation_.values.size(), state_.memory_budget_bytes);
      }
      CO_RETURN_IF_ERROR(queue.AddRow(GatherValues(row, operation_.values, values_)));
    }
    co_return {};
  }

 private:
  OperatorPtr input_;
  Row values_;
};

class RecursiveUnionOperator final : public NodeOperator<physical::RecursiveUnion> {
 public:
  RecursiveUnionOperator(const physical::RecursiveUnion& operation, OperatorSetup& setup)
      : NodeOperator(operation, setup),
        term_(setup.TakeInput()),
        all_positions_(GetColumnCount()),
        seen_rows_(all_positions_),
        next_rows_(GetColumnCount(), state_.memory_budget_bytes) {
    std::iota(all_positions_.begin(), all_positions_.end(), 0U);
  }

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    if (term_->IsFinished()) {
      term_.reset();
      state_.GetBuffer(operation_.working_buffer).rows =
          std::exchange(next_rows_, RowBuffer(GetColumnCount(), state_.memory_budget_bytes));
      term_ = CreateOperator(node_.children[1], state_);
    }
    CO_RETURN_IF_ERROR(co_await term_->Produce(rows_, row_count_hint));
    state_.AddWork(rows_.GetRowCount() + 1);
    batch.Reset(GetColumnCount());
    for (size_t index = 0; index < rows_.GetRowCount(); ++index) {
      const std::span<Value> row = rows_.GetRow(index);
      if (!operation_.keeps_duplicates) {
        const bool is_duplicate = seen_rows_.Find(row) != HashIndex::kNoRow;
        CO_RETURN_IF_ERROR(CheckCandidateTypes(row));
        if (is_duplicate) continue;
        seen_rows_.Add(row);
      }
      CO_RETURN_IF_ERROR(next_rows_.AddRow(row));
      batch.MoveRow(row);
    }
    if (seen_rows_.GetMemorySize() > kMaxSeenRowsSizeBytes) {
      co_return MakeError(sql_state::kOutOfMemory,
                          "the distinct rows of a recursive query exceed {} bytes",
                          kMaxSeenRowsSizeBytes);
    }
    is_finished_ = term_->IsFinished() && next_rows_.GetRowCount() == 0;
    co_return {};
  }

 private:
  static constexpr size_t kMaxSeenRowsSizeBytes = size_t{1} << 30;

  // As in PostgreSQL, only records with equal hashes are compared.
  Status CheckCandidateTypes(RowView row) const {
    const uint32_t candidate = seen_rows_.FindFirstCandidate();
    if (candidate == HashIndex::kNoRow) return {};
    for (size_t index = 0; index < row.size(); ++index)
      RETURN_IF_ERROR(CheckRecordTypes(row[index], seen_rows_.GetKey(candidate)[index]));
    return {};
  }

  OperatorPtr term_;
  std::vector<Position> all_positions_;
  KeySet seen_rows_;
  RowBuffer next_rows_;
  RowBatch rows_;
};

}  // namespace

OperatorPtr CreateBufferOperator(SharedBuffer& buffer, size_t column_count) {
  return std::make_unique<BufferOperator>(buffer, column_count);
}

OperatorPtr MakeOperator(const physical::Cache& operation, OperatorSetup& setup) {
  SharedBuffer& buffer = setup.state.GetBuffer(operation.buffer);
  Row parameter_values;
  for (const uint32_t index : operation.parameters) {
    parameter_values.push_back(setup.state.parameters[index]);
  }
  if (!buffer.is_started || buffer.parameter_values != parameter_values) {
    StartBuffer(buffer, setup.node.children[0], setup.state);
    buffer.parameter_values = std::move(parameter_values);
  }
  if (operation.keys.empty()) return CreateBufferOperator(buffer, setup.GetColumnCount());
  return std::make_unique<HashLookupOperator>(operation, setup, buffer);
}

OperatorPtr MakeOperator(const physical::BufferScan& operation, OperatorSetup& setup) {
  SharedBuffer& buffer = setup.state.GetBuffer(operation.buffer);
  const BufferPlan& plan = setup.state.coordinator->plan->buffers[operation.buffer];
  if (plan.producer && !buffer.is_started) StartBuffer(buffer, *plan.producer, setup.state);
  return CreateBufferOperator(buffer, setup.GetColumnCount());
}

OperatorPtr MakeOperator(const physical::Enqueue& operation, OperatorSetup& setup) {
  return std::make_unique<EnqueueOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::RecursiveUnion& operation, OperatorSetup& setup) {
  return std::make_unique<RecursiveUnionOperator>(operation, setup);
}

}  // namespace snapshard::sql
