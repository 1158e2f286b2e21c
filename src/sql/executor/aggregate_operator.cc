#include "sql/executor/operator_factories.h"
#include "sql/executor/sort_operator.h"

namespace snapshard::sql {
namespace {

using physical::AggregateStep;
using Call = physical::Aggregate::Call;
using AccumulatorPtr = std::unique_ptr<Accumulator>;

bool PassesFilter(const Call& call, RowView row) {
  return !call.filter || row[*call.filter].IsTrue();
}

class AggregateOperator : public ReadingOperator<physical::Aggregate> {
 public:
  using ReadingOperator::ReadingOperator;

 protected:
  void AddAccumulators(std::vector<AccumulatorPtr>& accumulators) const {
    for (const Call& call : operation_.calls) {
      accumulators.push_back(call.function.CreateAccumulator(state_.context));
    }
  }

  Status Accumulate(const Call& call, RowView row, Accumulator& accumulator) {
    if (operation_.step == AggregateStep::kFinal) return accumulator.Merge(row[call.arguments[0]]);
    return accumulator.Add(GatherValues(row, call.arguments, arguments_));
  }

  Status EmitGroup(RowView key, std::span<const AccumulatorPtr> accumulators, RowBatch& batch) {
    const std::span<Value> results = batch.CopyRow(key).subspan(key.size());
    for (size_t index = 0; index < accumulators.size(); ++index) {
      if (operation_.step == AggregateStep::kPartial) {
        results[index] = accumulators[index]->GetPartialState();
      } else {
        ASSIGN_OR_RETURN(results[index], accumulators[index]->GetResult());
      }
    }
    return {};
  }

 private:
  Row arguments_;
};

// Holds one group at a time.
class SortedAggregateOperator final : public AggregateOperator {
 public:
  using AggregateOperator::AggregateOperator;

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    const Positions keys = operation_.keys;
    if (!has_group_ && keys.empty()) StartGroup({});
    do {
      if (input_.NeedsFetch()) CO_RETURN_IF_ERROR(co_await input_.Fetch());
      while (input_.HasRow() && batch.GetRowCount() < row_count_hint) {
        const RowView row = input_.TakeRow();
        if (has_group_ && !HasKeyValues(row, keys, key_)) CO_RETURN_IF_ERROR(FinishGroup(batch));
        if (!has_group_) StartGroup(row);
        CO_RETURN_IF_ERROR(AddRow(row));
      }
    } while (!input_.IsAtEnd() && batch.GetRowCount() < row_count_hint && !state_.ShouldPause());
    is_finished_ = input_.IsAtEnd();
    co_return is_finished_&& has_group_ ? FinishGroup(batch) : Status();
  }

 private:
  void StartGroup(RowView row) {
    has_group_ = true;
    key_.clear();
    for (const Position position : operation_.keys) key_.push_back(row[position]);
    accumulators_.clear();
    AddAccumulators(accumulators_);
    sorters_.clear();
    for (const Call& call : operation_.calls) {
      if (!call.order.empty()) sorters_.emplace_back(call.order, state_.memory_budget_bytes);
    }
  }

  Status AddRow(RowView row) {
    auto sorter = sorters_.begin();
    auto accumulator = accumulators_.begin();
    for (const Call& call : operation_.calls) {
      if (PassesFilter(call, row)) {
        RETURN_IF_ERROR(call.order.empty() ? Accumulate(call, row, **accumulator)
                                           : sorter->AddRow(row));
      }
      sorter += call.order.empty() ? 0 : 1;
      ++accumulator;
    }
    return {};
  }

  Status AccumulateSortedRows(const Call& call, Sorter& sorter, Accumulator& accumulator) {
    RETURN_IF_ERROR(sorter.Sort());
    row_.resize(GetInputColumnCount());
    previous_row_.resize(row_.size());
    for (bool is_first = true; !sorter.IsAtEnd(); is_first = false) {
      RETURN_IF_ERROR(sorter.ReadRow(row_));
      if (call.is_distinct && !is_first && CompareRows(row_, previous_row_, call.order) == 0) {
        continue;
      }
      RETURN_IF_ERROR(Accumulate(call, row_, accumulator));
      row_.swap(previous_row_);
    }
    return {};
  }

  Status FinishGroup(RowBatch& batch) {
    has_group_ = false;
    auto sorter = sorters_.begin();
    for (size_t index = 0; index < accumulators_.size(); ++index) {
      const Call& call = operation_.calls[index];
      if (call.order.empty()) continue;
      RETURN_IF_ERROR(AccumulateSortedRows(call, *sorter++, *accumulators_[index]));
    }
    return EmitGroup(key_, accumulators_, batch);
  }

  bool has_group_ = false;
  Row key_;
  std::vector<AccumulatorPtr> accumulators_;
  std::vector<Sorter> sorters_;  // One per call that has an order.
  Row row_;
  Row previous_row_;
};

// Once its hash table is full, it sorts the rows of all other groups and aggregates them last.
class HashAggregateOperator final : public AggregateOperator {
 public:
  HashAggregateOperator(const physical::Aggregate& operation, OperatorSetup& setup)
      : AggregateOperator(operation, setup), groups_(operation.keys) {}

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    if (overflow_operator_) {
      CO_RETURN_IF_ERROR(co_await overflow_operator_->Produce(batch, row_count_hint));
      is_finished_ = overflow_operator_->IsFinished();
      co_return {};
    }
    batch.Reset(GetColumnCount());
    CO_RETURN_IF_ERROR(co_await input_.ConsumeRows([this](RowView row) { return AddRow(row); }));
    if (!input_.IsAtEnd()) co_return {};
    const size_t call_count = operation_.calls.size();
    for (; next_group_ < groups_.GetKeyCount() && batch.GetRowCount() < row_count_hint;
         ++next_group_) {
      const auto accumulators =
          std::span(accumulators_).subspan(next_group_ * call_count, call_count);
      CO_RETURN_IF_ERROR(EmitGroup(groups_.GetKey(next_group_), accumulators, batch));
      for (AccumulatorPtr& accumulator : accumulators) accumulator.reset();
    }
    if (next_group_ == groups_.GetKeyCount()) FinishHashTable();
    co_return {};
  }

 private:
  Status AddRow(RowView row) {
    uint32_t group = groups_.Find(row);
    const size_t call_count = operation_.calls.size();
    if (group == HashIndex::kNoRow) {
      if (!overflow_rows_ &&
          groups_.GetMemorySize() + accumulator_size_bytes_ > state_.memory_budget_bytes) {
        overflow_rows_.emplace(MakeAscendingOrder(operation_.keys), state_.memory_budget_bytes);
      }
      if (overflow_rows_) return overflow_rows_->AddRow(row);
      group = groups_.Add(row);
      AddAccumulators(accumulators_);
      accumulator_size_bytes_ += MeasureAccumulators(group * call_count);
    }
    for (size_t index = 0; index < call_count; ++index) {
      const Call& call = operation_.calls[index];
      if (!PassesFilter(call, row)) continue;
      RETURN_IF_ERROR(Accumulate(call, row, *accumulators_[group * call_count + index]));
    }
    // Some accumulators grow. The interval keeps the cost of measuring them constant per row.
    if (++unmeasured_row_count_ > kBatchRowCount + 8 * groups_.GetKeyCount()) {
      accumulator_size_bytes_ = MeasureAccumulators(0);
      unmeasured_row_count_ = 0;
    }
    return {};
  }

  size_t MeasureAccumulators(size_t first_index) const {
    size_t size_bytes = 0;
    for (size_t index = first_index; index < accumulators_.size(); ++index) {
      size_bytes += sizeof(AccumulatorPtr) + accumulators_[index]->GetMemorySize();
    }
    return size_bytes;
  }

  void FinishHashTable() {
    is_finished_ = !overflow_rows_;
    if (is_finished_) return;
    groups_ = KeySet(operation_.keys);
    OperatorSetup setup{.node = node_,
                        .state = state_,
                        .input = CreateSortOperator(*std::move(overflow_rows_), nullptr,
                                                    GetInputColumnCount(), state_)};
    overflow_operator_ = std::make_unique<SortedAggregateOperator>(operation_, setup);
  }

  KeySet groups_;
  std::vector<AccumulatorPtr> accumulators_;  // By group, then by call.
  size_t accumulator_size_bytes_ = 0;
  size_t unmeasured_row_count_ = 0;
  size_t next_group_ = 0;
  std::optional<Sorter> overflow_rows_;
  OperatorPtr overflow_operator_;
};

}  // namespace

OperatorPtr MakeOperator(const physical::Aggregate& operation, OperatorSetup& setup) {
  if (operation.is_input_sorted || operation.keys.empty()) {
    return std::make_unique<SortedAggregateOperator>(operation, setup);
  }
  return std::make_unique<HashAggregateOperator>(operation, setup);
}

}  // namespace snapshard::sql
