// The operators that run a subplan once per row.

#include "sql/executor/memoizing_operator.h"
#include "sql/executor/operator_factories.h"
#include "sql/expression/evaluator.h"

namespace snapshard::sql {
namespace {

using physical::ApplyKind;

class ApplyOperator final : public ReadingOperator<physical::Apply> {
 public:
  using ReadingOperator::ReadingOperator;

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    if (input_.NeedsFetch()) CO_RETURN_IF_ERROR(co_await input_.Fetch(row_count_hint));
    const ApplyKind kind = operation_.kind;
    const bool is_existence_test = kind == ApplyKind::kSemi || kind == ApplyKind::kAnti;
    while (input_.HasRow() && !batch.IsFull(row_count_hint)) {
      if (!is_right_running_) {
        CO_ASSIGN_OR_RETURN(const bool passes_guard,
                            BindParameters(operation_, input_.GetRow(), state_));
        if (!passes_guard) {
          batch.MoveRow(input_.TakeRow());
          continue;
        }
        for (const uint32_t buffer : operation_.reset_buffers) state_.GetBuffer(buffer) = {};
        if (run_count_++ == kRunCountBeforeMemoization) MemoizeRight(is_existence_test);
        if (!right_) right_ = CreateOperator(node_.children[1], state_);
        is_right_running_ = true;
        is_matched_ = false;
      }
      const size_t right_hint = is_existence_test ? 1 : row_count_hint - batch.GetRowCount();
      CO_RETURN_IF_ERROR(co_await right_->Produce(right_rows_, right_hint));
      state_.AddWork(kWorkPerRun + right_rows_.GetRowCount());
      is_matched_ |= !right_rows_.IsEmpty();
      if (kind == ApplyKind::kInner || kind == ApplyKind::kLeft) EmitJoinedRows(batch);
      if (right_->IsFinished() || (is_matched_ && is_existence_test)) FinishLeftRow(batch);
      if (state_.ShouldPause()) break;
    }
    is_finished_ = input_.IsAtEnd();
    co_return {};
  }

 private:
  static constexpr size_t kWorkPerRun = 16;

  void MemoizeRight(bool is_existence_test) {
    std::vector<uint32_t> parameter_indexes;
    parameter_indexes.reserve(operation_.bindings.size());
    for (const ParameterBinding& binding : operation_.bindings)
      parameter_indexes.push_back(binding.parameter);
    OperatorPtr memoizer = TryCreateMemoizingOperator(
        node_.children[1], std::move(parameter_indexes), is_existence_test, state_);
    if (memoizer) right_ = std::move(memoizer);
  }

  void EmitJoinedRows(RowBatch& batch) {
    const RowView left_row = input_.GetRow();
    for (size_t index = 0; index < right_rows_.GetRowCount(); ++index) {
      const std::span<Value> columns = batch.CopyRow(left_row).subspan(left_row.size());
      std::ranges::move(right_rows_.GetRow(index).first(columns.size()), columns.begin());
    }
  }

  void FinishLeftRow(RowBatch& batch) {
    if (physical::YieldsLeftRowAlone(operation_.kind, is_matched_)) batch.MoveRow(input_.GetRow());
    input_.Advance();
    is_right_running_ = false;
    if (!right_->Restart()) right_.reset();
  }

  OperatorPtr right_;
  RowBatch right_rows_;
  uint64_t run_count_ = 0;
  bool is_right_running_ = false;
  bool is_matched_ = false;
};

class CollectedScanOperator final : public NodeOperator<physical::CollectedScan> {
 public:
  using NodeOperator::NodeOperator;

  Task<Status> Produce(RowBatch& batch, size_t /*row_count_hint*/) override {
    batch.Reset(GetColumnCount());
    CO_ASSIGN_OR_RETURN(const Value rows, Evaluate(*operation_.rows, {}, state_.context));
    for (const Value& row : rows.AsArray().elements) batch.CopyRow(row.AsArray().elements);
    is_finished_ = true;
    co_return {};
  }
};

class SubqueryResultOperator final : public ReadingOperator<physical::SubqueryResult> {
 public:
  using ReadingOperator::ReadingOperator;

  bool Restart() override {
    result_ = GetEmptyResult();
    is_finished_ = has_row_ = false;
    return !IsArray() && input_.Restart();
  }

  Task<Status> Produce(RowBatch& batch, size_t /*row_count_hint*/) override {
    batch.Reset(1);
    do {
      CO_RETURN_IF_ERROR(co_await input_.Fetch(GetInputHint()));
      while (input_.HasRow() && !is_finished_) CO_RETURN_IF_ERROR(AddRow(input_.TakeRow()));
      is_finished_ |= input_.IsAtEnd();
    } while (!is_finished_ && !state_.ShouldPause());
    if (!is_finished_) co_return {};
    memory_charge_.SetSize(0);
    batch.AddRow()[0] =
        IsArray() && !IsTooLarge() ? Value::FromArray(std::move(elements_)) : std::move(result_);
    co_return {};
  }

 private:
  bool IsArray() const {
    return operation_.kind == SubqueryKind::kArray || operation_.kind == SubqueryKind::kSmallArray;
  }
  bool IsTooLarge() const {
    return operation_.kind == SubqueryKind::kSmallArray &&
           array_size_bytes_ > kMaxSmallArraySizeBytes;
  }

  Value GetEmptyResult() const {
    const bool is_test =
        operation_.kind == SubqueryKind::kExists || operation_.kind == SubqueryKind::kAny;
    return is_test ? Value::FromBool(false) : Value();
  }

  size_t GetInputHint() const {
    if (operation_.kind == SubqueryKind::kExists) return 1;
    return operation_.kind == SubqueryKind::kScalar ? 2 : kBatchRowCount;
  }

  Status AddRow(RowView row) {
    ASSIGN_OR_RETURN(Value value, Evaluate(*operation_.value, row, state_.context));
    switch (operation_.kind) {
      case SubqueryKind::kScalar:
        if (std::exchange(has_row_, true)) {
          return MakeError(sql_state::kCardinalityViolation,
                           "more than one row returned by a subquery used as an expression");
        }
        result_ = std::move(value);
        break;
      case SubqueryKind::kExists:
      case SubqueryKind::kAny:
        is_finished_ = value.IsTrue();
        if (is_finished_ || value.IsNull()) result_ = std::move(value);
        break;
      case SubqueryKind::kArray:
      case SubqueryKind::kSmallArray:
        array_size_bytes_ += value.GetMemorySize();
        if (array_size_bytes_ > kMaxArraySizeBytes) {
          return MakeError(sql_state::kProgramLimitExceeded,
                           "array size exceeds the maximum allowed ({})", kMaxArraySizeBytes);
        }
        ReserveValues(elements_, elements_.size() + 1, memory_charge_);
        elements_.push_back(std::move(value));
        is_finished_ = IsTooLarge();
        break;
    }
    return {};
  }

  static constexpr size_t kMaxArraySizeBytes = size_t{1} << 30;
  // Each group sorts it, which takes about a millisecond at this size.
  static constexpr size_t kMaxSmallArraySizeBytes = size_t{256} << 10;

  Value result_ = GetEmptyResult();
  bool has_row_ = false;
  Row elements_;
  MemoryCharge memory_charge_;
  size_t array_size_bytes_ = 0;
};

}  // namespace

OperatorPtr MakeOperator(const physical::Apply& operation, OperatorSetup& setup) {
  return std::make_unique<ApplyOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::CollectedScan& operation, OperatorSetup& setup) {
  return std::make_unique<CollectedScanOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::SubqueryResult& operation, OperatorSetup& setup) {
  return std::make_unique<SubqueryResultOperator>(operation, setup);
}

}  // namespace snapshard::sql
