#include <array>

#include "sql/executor/operator_factories.h"
#include "sql/executor/sort_operator.h"

namespace snapshard::sql {
namespace {

using Call = physical::Aggregate::Call;
using AccumulatorPtr = std::unique_ptr<Accumulator>;

constexpr size_t kAccumulationCost = 8;  // Of one row and call, for AddWork().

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

  RowView GatherArguments(const Call& call, RowView row) {
    return GatherValues(row, call.arguments, arguments_);
  }

  Status Accumulate(const Call& call, RowView row, Accumulator& accumulator) {
    if (operation_.step == AggregateStep::kFinal) return accumulator.Merge(row[call.arguments[0]]);
    return accumulator.Add(GatherArguments(call, row));
  }

  // Narrows `rows`, which has all columns of the input, to the arguments of `call`. Returns nothing
  // if the call does more than Accumulator::Add() of at most one column.
  std::optional<ArgumentRows> SelectPlainArguments(const Call& call, ArgumentRows rows) const {
    if (call.filter || !call.order.empty() || call.arguments.size() > 1 ||
        operation_.step == AggregateStep::kFinal) {
      return std::nullopt;
    }
    rows.argument_count = call.arguments.size();
    if (!call.arguments.empty()) rows.first_argument += call.arguments[0];
    return rows;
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
    if (!has_group_ && operation_.keys.empty()) StartGroup({});
    do {
      if (input_.NeedsFetch()) {
        CO_RETURN_IF_ERROR(co_await input_.Fetch(
            input_hint_.Grow(operation_.keys.empty() ? kBatchRowCount : 4 * row_count_hint)));
      }
      CO_RETURN_IF_ERROR(ReadGroupRows());
      if (has_group_ && !input_.NeedsFetch()) CO_RETURN_IF_ERROR(FinishGroup(batch));
      is_finished_ = input_.IsAtEnd() && !has_group_;
    } while (!is_finished_ && !batch.IsFull(row_count_hint) && !state_.ShouldPause());
    co_return {};
  }

 private:
  // Stops at the first row of the next group.
  Status ReadGroupRows() {
    if (!has_group_ && input_.HasRow()) StartGroup(input_.GetRow());
    if (!input_.HasRow()) return {};
    const RowView first_row = input_.GetRow();
    const Positions keys = operation_.keys;
    size_t row_count = 0;
    for (; input_.HasRow() && (keys.empty() || HasKeyValues(input_.GetRow(), keys, key_));
         input_.Advance()) {
      ++row_count;
    }
    const ArgumentRows rows{first_row.data(), first_row.size(), first_row.size(), row_count};
    for (size_t index = 0; index < accumulators_.size(); ++index) {
      RETURN_IF_ERROR(AddRows(index, rows));
    }
    return {};
  }

  void StartGroup(RowView row) {
    has_group_ = true;
    next_call_ = 0;
    key_.clear();
    for (const Position position : operation_.keys) key_.push_back(row[position]);
    accumulators_.clear();
    AddAccumulators(accumulators_);
    sorters_.resize(operation_.calls.size());
    for (size_t index = 0; index < sorters_.size(); ++index) {
      const Call& call = operation_.calls[index];
      if (!call.order.empty()) sorters_[index].emplace(call.order, state_.memory_budget_bytes);
    }
  }

  // `rows` has all columns of the input.
  Status AddRows(size_t call_index, ArgumentRows rows) {
    AddWork(rows.row_count * kAccumulationCost);
    const Call& call = operation_.calls[call_index];
    Accumulator& accumulator = *accumulators_[call_index];
    if (const auto arguments = SelectPlainArguments(call, rows)) {
      return accumulator.AddRows(*arguments);
    }
    for (size_t index = 0; index < rows.row_count; ++index) {
      const RowView row = rows.Get(index);
      if (!PassesFilter(call, row)) continue;
      if (call.order.empty()) {
        RETURN_IF_ERROR(Accumulate(call, row, accumulator));
      } else {
        accumulator.PreviewRow(GatherArguments(call, row));
        RETURN_IF_ERROR(sorters_[call_index]->AddRow(row));
      }
    }
    return {};
  }

  // Returns false if it has paused.
  Result<bool> AccumulateSortedRows(const Call& call, Sorter& sorter, Accumulator& accumulator) {
    if (!std::exchange(is_call_sorted_, true)) {
      RETURN_IF_ERROR(sorter.Sort());
      previous_row_.clear();
    }
    while (!sorter.IsAtEnd()) {
      row_.resize(GetInputColumnCount());
      RETURN_IF_ERROR(sorter.ReadRow(row_));
      if (!call.is_distinct || previous_row_.empty() ||
          CompareRows(row_, previous_row_, call.order) != 0) {
        RETURN_IF_ERROR(Accumulate(call, row_, accumulator));
        row_.swap(previous_row_);
      }
      state_.AddWork(1);
      if (state_.ShouldPause()) return false;
    }
    is_call_sorted_ = false;
    return true;
  }

  // Keeps the group if it has to pause.
  Status FinishGroup(RowBatch& batch) {
    for (; next_call_ < accumulators_.size(); ++next_call_) {
      if (!sorters_[next_call_]) continue;
      ASSIGN_OR_RETURN(const bool is_done,
                       AccumulateSortedRows(operation_.calls[next_call_], *sorters_[next_call_],
                                            *accumulators_[next_call_]));
      if (!is_done) return {};
      sorters_[next_call_].reset();
    }
    has_group_ = false;
    return EmitGroup(key_, accumulators_, batch);
  }

  GrowingHint input_hint_;
  bool has_group_ = false;
  Row key_;
  std::vector<AccumulatorPtr> accumulators_;
  std::vector<std::optional<Sorter>> sorters_;  // For the calls that have an order.
  size_t next_call_ = 0;                        // That FinishGroup() has to complete.
  bool is_call_sorted_ = false;
  Row row_;
  Row previous_row_;
};

// Once its hash table is full, it sorts the rows of all other groups and aggregates them last.
class HashAggregateOperator final : public AggregateOperator {
 public:
  HashAggregateOperator(const physical::Aggregate& operation, OperatorSetup& setup)
      : AggregateOperator(operation, setup), groups_(operation.keys) {
    small_integer_groups_.fill(HashIndex::kNoRow);
  }

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    if (std::ranges::any_of(operation_.calls, [](const Call& call) {
          return call.is_distinct || !call.order.empty();
        })) {
      co_return MakeError(sql_state::kInternalError,
                          "an aggregate with DISTINCT or ORDER BY requires sorted input");
    }
    if (overflow_operator_) {
      CO_RETURN_IF_ERROR(co_await overflow_operator_->Produce(batch, row_count_hint));
      is_finished_ = overflow_operator_->IsFinished();
      co_return {};
    }
    batch.Reset(GetColumnCount());
    while (!must_flush_ && !input_.IsAtEnd() && !state_.ShouldPause()) {
      if (input_.NeedsFetch()) CO_RETURN_IF_ERROR(co_await input_.Fetch());
      CO_RETURN_IF_ERROR(AddFetchedRows());
    }
    if (!must_flush_ && !input_.IsAtEnd()) co_return {};
    const size_t call_count = operation_.calls.size();
    for (; next_group_ < groups_.GetKeyCount() && !batch.IsFull(row_count_hint); ++next_group_) {
      const auto accumulators =
          std::span(accumulators_).subspan(next_group_ * call_count, call_count);
      CO_RETURN_IF_ERROR(EmitGroup(groups_.GetKey(next_group_), accumulators, batch));
      for (AccumulatorPtr& accumulator : accumulators) accumulator.reset();
    }
    if (next_group_ == groups_.GetKeyCount()) FinishHashTable();
    co_return {};
  }

 private:
  // Small integers, such as a region or a status code, index an array and need no hash.
  [[gnu::always_inline]] uint32_t FindGroup(RowView row) {
    const Value& key = row[operation_.keys[0]];
    if (operation_.keys.size() > 1 || key.GetKind() != ValueKind::kInteger ||
        static_cast<uint64_t>(key.AsInteger()) >= small_integer_groups_.size()) {
      return groups_.Find(row);
    }
    uint32_t& group = small_integer_groups_[key.AsInteger()];
    if (group == HashIndex::kNoRow) group = groups_.Find(row);
    return group;
  }

  size_t GetTableSize() const { return groups_.GetMemorySize() + accumulator_size_bytes_; }

  // Returns the new group of `row`, or kNoRow after adding it to the overflow rows.
  [[gnu::noinline]] Result<uint32_t> AddGroup(RowView row) {
    if (!overflow_rows_ && !operation_.flushes_full_table &&
        GetTableSize() > state_.memory_budget_bytes) {
      overflow_rows_.emplace(MakeAscendingOrder(operation_.keys), state_.memory_budget_bytes);
    }
    if (overflow_rows_) {
      RETURN_IF_ERROR(overflow_rows_->AddRow(row));
      return HashIndex::kNoRow;
    }
    const uint32_t group = groups_.Add(row);
    AddAccumulators(accumulators_);
    const size_t size_bytes = MeasureAccumulators(group * operation_.calls.size());
    accumulator_size_bytes_ += size_bytes;
    memory_charge_.AddSize(size_bytes);
    must_flush_ = operation_.flushes_full_table && GetTableSize() > state_.GetPartialTableBudget();
    return group;
  }

  // Some accumulators grow, so they are measured again after an interval that keeps the cost per
  // row constant. It depends on no batch boundary, because a fragment must be deterministic.
  Status AddFetchedRows() {
    while (input_.HasRow() && !must_flush_) {
      const RowView first_row = input_.GetRow();
      const size_t max_row_count = rows_until_measurement_;
      row_groups_.clear();
      while (input_.HasRow() && row_groups_.size() < max_row_count && !must_flush_) {
        const RowView row = input_.TakeRow();
        uint32_t group = FindGroup(row);
        if (group == HashIndex::kNoRow) {
          ASSIGN_OR_RETURN(group, AddGroup(row));
        }
        row_groups_.push_back(group);
      }
      const ArgumentRows rows{first_row.data(), first_row.size(), first_row.size(),
                              row_groups_.size()};
      for (size_t index = 0; index < operation_.calls.size(); ++index) {
        RETURN_IF_ERROR(AccumulateRows(index, rows));
      }
      rows_until_measurement_ -= rows.row_count;
      if (rows_until_measurement_ == 0) {
        accumulator_size_bytes_ = MeasureAccumulators(0);
        rows_until_measurement_ = kBatchRowCount + 8 * groups_.GetKeyCount();
      }
    }
    return {};
  }

  // `rows` has all columns of the input, and row_groups_ has their groups.
  Status AccumulateRows(size_t call_index, ArgumentRows rows) {
    AddWork(rows.row_count * kAccumulationCost);
    const Call& call = operation_.calls[call_index];
    const size_t call_count = operation_.calls.size();
    const std::optional<ArgumentRows> arguments = SelectPlainArguments(call, rows);
    for (size_t index = 0; index < rows.row_count; ++index) {
      if (row_groups_[index] == HashIndex::kNoRow) continue;
      Accumulator& accumulator = *accumulators_[row_groups_[index] * call_count + call_index];
      if (arguments) {
        RETURN_IF_ERROR(accumulator.Add(arguments->Get(index)));
      } else if (PassesFilter(call, rows.Get(index))) {
        RETURN_IF_ERROR(Accumulate(call, rows.Get(index), accumulator));
      }
    }
    return {};
  }

  size_t MeasureAccumulators(size_t first_index) const {
    size_t size_bytes = 0;
    for (size_t index = first_index; index < accumulators_.size(); ++index) {
      AddWork(1);
      size_bytes += sizeof(AccumulatorPtr) + accumulators_[index]->GetMemorySize();
    }
    return size_bytes;
  }

  void ClearHashTable() {
    groups_ = KeySet(operation_.keys);
    small_integer_groups_.fill(HashIndex::kNoRow);
    accumulators_.clear();
    accumulator_size_bytes_ = 0;
    memory_charge_.SetSize(0);
    next_group_ = 0;
  }

  void FinishHashTable() {
    if (std::exchange(must_flush_, false)) return ClearHashTable();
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
  std::array<uint32_t, 256> small_integer_groups_{};
  std::vector<AccumulatorPtr> accumulators_;  // By group, then by call.
  size_t accumulator_size_bytes_ = 0;
  MemoryCharge memory_charge_;  // For empty accumulators. They charge their own growth.
  size_t rows_until_measurement_ = kBatchRowCount;
  std::vector<uint32_t> row_groups_;  // Of the current batch; kNoRow for an overflow row.
  size_t next_group_ = 0;
  bool must_flush_ = false;  // The groups are yielded before the next row is added.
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
