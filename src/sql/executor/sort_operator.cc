#include "sql/executor/sort_operator.h"

#include <ranges>

#include "sql/executor/operator_factories.h"

namespace snapshard::sql {
namespace {

class SortOperator final : public Operator {
 public:
  SortOperator(Sorter sorter, OperatorPtr input, size_t column_count, ExecutionState& state)
      : sorter_(std::move(sorter)), column_count_(column_count) {
    if (input) input_.emplace(std::move(input), state);
  }

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(column_count_);
    if (input_) {
      CO_RETURN_IF_ERROR(
          co_await input_->ConsumeRows([this](RowView row) { return sorter_.AddRow(row); }));
      if (!input_->IsAtEnd()) co_return {};
      input_.reset();
    }
    if (!std::exchange(is_sorted_, true)) CO_RETURN_IF_ERROR(sorter_.Sort());
    while (!sorter_.IsAtEnd() && !batch.IsFull(row_count_hint)) {
      CO_RETURN_IF_ERROR(sorter_.ReadRow(batch.AddRow()));
    }
    is_finished_ = sorter_.IsAtEnd();
    co_return {};
  }

 private:
  Sorter sorter_;
  size_t column_count_;
  std::optional<RowReader> input_;
  bool is_sorted_ = false;
};

// Passes on the first `row_count` rows of a sorted input, and those that equal the last in `keys`.
class SortedPrefixOperator final : public Operator {
 public:
  SortedPrefixOperator(const physical::Sort& sort, uint64_t row_count, RowReader& input,
                       size_t column_count)
      : input_(input), column_count_(column_count), remaining_row_count_(row_count) {
    for (const OrderedPosition& key : sort.keys | std::views::take(sort.presorted_key_count))
      keys_.push_back(key.position);
  }

  Task<Status> Produce(RowBatch& batch, size_t /*row_count_hint*/) override {
    batch.Reset(column_count_);
    if (input_.NeedsFetch()) {
      const size_t needed_row_count = std::min<uint64_t>(remaining_row_count_, kBatchRowCount) + 1;
      CO_RETURN_IF_ERROR(co_await input_.Fetch(input_hint_.Grow(needed_row_count)));
    }
    while (input_.HasRow()) {
      const std::span<Value> row = input_.GetRow();
      if (remaining_row_count_ > 0) {
        if (--remaining_row_count_ == 0) last_row_.assign(row.begin(), row.end());
      } else if (last_row_.empty() || CompareKeys(row, keys_, last_row_, keys_) != 0) {
        is_finished_ = true;
        co_return {};
      }
      batch.MoveRow(input_.TakeRow());
    }
    is_finished_ = input_.IsAtEnd();
    co_return {};
  }

 private:
  RowReader& input_;
  size_t column_count_;
  std::vector<Position> keys_;
  uint64_t remaining_row_count_;
  GrowingHint input_hint_;
  Row last_row_;
};

// Sorts one prefix of its input after another. With a limit, the first one has all needed rows.
class IncrementalSortOperator final : public ReadingOperator<physical::Sort> {
 public:
  IncrementalSortOperator(const physical::Sort& operation, OperatorSetup& setup,
                          uint64_t max_row_count)
      : ReadingOperator(operation, setup), max_row_count_(max_row_count) {}

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    const bool has_limit = max_row_count_ != UINT64_MAX;
    if (!prefix_) {
      const uint64_t row_count = has_limit ? max_row_count_ : prefix_size_.Grow(row_count_hint);
      prefix_ = CreateSortOperator(
          Sorter(operation_.keys, state_.memory_budget_bytes, max_row_count_),
          std::make_unique<SortedPrefixOperator>(operation_, row_count, input_, GetColumnCount()),
          GetColumnCount(), state_);
    }
    CO_RETURN_IF_ERROR(co_await prefix_->Produce(batch, row_count_hint));
    if (!prefix_->IsFinished()) co_return {};
    prefix_.reset();
    is_finished_ = has_limit || input_.IsAtEnd();
    co_return {};
  }

 private:
  uint64_t max_row_count_;
  GrowingHint prefix_size_;
  OperatorPtr prefix_;
};

// Streams through a hash table. Once that is full, the rows with other keys are numbered, sorted by
// key to drop duplicates, and sorted back by number.
class DistinctOperator final : public ReadingOperator<physical::Distinct> {
 public:
  DistinctOperator(const physical::Distinct& operation, OperatorSetup& setup)
      : ReadingOperator(operation, setup), seen_keys_(operation.keys) {}

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    if (!input_.IsAtEnd()) {
      if (input_.NeedsFetch())
        CO_RETURN_IF_ERROR(co_await input_.Fetch(input_hint_.Grow(row_count_hint)));
      while (input_.HasRow()) CO_RETURN_IF_ERROR(AddRow(input_.TakeRow(), batch));
      is_finished_ = input_.IsAtEnd() && !by_key_;
      if (input_.IsAtEnd() && by_key_) CO_RETURN_IF_ERROR(by_key_->Sort());
      co_return {};
    }
    if (!by_key_->IsAtEnd()) co_return RemoveDuplicates();
    while (!by_number_->IsAtEnd() && !batch.IsFull(row_count_hint)) {
      CO_RETURN_IF_ERROR(by_number_->ReadRow(row_));
      batch.MoveRow(row_);
    }
    is_finished_ = by_number_->IsAtEnd();
    co_return {};
  }

 private:
  Status AddRow(std::span<Value> row, RowBatch& batch) {
    if (operation_.is_partial && seen_keys_.GetMemorySize() > state_.GetPartialTableBudget())
      seen_keys_ = KeySet(operation_.keys);
    if (seen_keys_.Find(row) != HashIndex::kNoRow) return {};
    if (seen_keys_.GetMemorySize() <= state_.memory_budget_bytes) {
      seen_keys_.Add(row);
      batch.MoveRow(row);
      return {};
    }
    if (!by_key_) {
      by_key_.emplace(MakeAscendingOrder(operation_.keys), state_.memory_budget_bytes);
      by_number_.emplace(std::vector<OrderedPosition>{{.position = Position(row.size())}},
                         state_.memory_budget_bytes);
    }
    row_.assign(row.begin(), row.end());
    row_.push_back(Value::FromInteger(spilled_row_count_++));
    return by_key_->AddRow(row_);
  }

  Status RemoveDuplicates() {
    const Positions keys = operation_.keys;
    for (size_t count = 0; count < kBatchRowCount && !by_key_->IsAtEnd(); ++count) {
      RETURN_IF_ERROR(by_key_->ReadRow(row_));
      if (!previous_row_.empty() && CompareKeys(row_, keys, previous_row_, keys) == 0) continue;
      RETURN_IF_ERROR(by_number_->AddRow(row_));
      previous_row_ = row_;
    }
    state_.AddWork(kBatchRowCount);
    return by_key_->IsAtEnd() ? by_number_->Sort() : Status();
  }

  KeySet seen_keys_;
  GrowingHint input_hint_;
  std::optional<Sorter> by_key_;
  std::optional<Sorter> by_number_;
  int64_t spilled_row_count_ = 0;
  Row row_;  // With its number.
  Row previous_row_;
};

}  // namespace

OperatorPtr CreateSortOperator(Sorter sorter, OperatorPtr input, size_t column_count,
                               ExecutionState& state) {
  return std::make_unique<SortOperator>(std::move(sorter), std::move(input), column_count, state);
}

OperatorPtr MakeOperator(const physical::Sort& operation, OperatorSetup& setup) {
  uint64_t max_row_count = UINT64_MAX;
  if (operation.limit) {
    // The Limit node reports an error.
    const Result<EvaluatedLimit> limit = EvaluateLimit(*operation.limit, setup.state.context);
    if (limit.IsOk()) max_row_count = limit->GetEnd();
  }
  if (operation.presorted_key_count > 0)
    return std::make_unique<IncrementalSortOperator>(operation, setup, max_row_count);
  return CreateSortOperator(Sorter(operation.keys, setup.state.memory_budget_bytes, max_row_count),
                            setup.TakeInput(), setup.GetColumnCount(), setup.state);
}

OperatorPtr MakeOperator(const physical::Distinct& operation, OperatorSetup& setup) {
  return std::make_unique<DistinctOperator>(operation, setup);
}

}  // namespace snapshard::sql
