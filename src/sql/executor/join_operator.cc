#include "sql/executor/operator_factories.h"
#include "sql/executor/sort_operator.h"
#include "sql/expression/evaluator.h"

namespace snapshard::sql {
namespace {

// Joins each left row with the candidates that a subclass finds for it.
class JoinOperator : public ReadingOperator<physical::Join> {
 public:
  JoinOperator(const physical::Join& operation, OperatorSetup& setup, OperatorPtr right)
      : ReadingOperator(operation, setup),
        right_(std::move(right), setup.state),
        left_column_count_(setup.GetInputColumnCount()),
        right_column_count_(setup.node.children[1].columns.size()) {
    for (const Position key : operation.right_keys)
      right_keys_.emplace_back(key - left_column_count_);
    if (!operation.condition) return;
    condition_.emplace(*operation.condition);
    joined_row_.resize(left_column_count_ + right_column_count_);
  }

 protected:
  void StartLeftRow() {
    is_left_row_started_ = true;
    is_left_row_matched_ = false;
    if (operation_.condition) std::ranges::copy(input_.GetRow(), joined_row_.begin());
  }

  // Returns whether `right_row`, which has the keys of the current left row, matches it.
  Result<bool> JoinCandidate(RowView right_row, RowBatch& batch) {
    state_.AddWork(1);
    if (operation_.condition) {
      std::ranges::copy(right_row, joined_row_.begin() + left_column_count_);
      ASSIGN_OR_RETURN(const bool is_match, EvaluatePredicate(condition_->Get(1, state_.context),
                                                              joined_row_, state_.context));
      if (!is_match) return false;
    }
    is_left_row_matched_ = true;
    if (!IsExistenceTest()) CopyRightColumns(right_row, batch.CopyRow(input_.GetRow()));
    return true;
  }

  bool NeedsCandidates() const { return !(is_left_row_matched_ && IsExistenceTest()); }

  void FinishLeftRow(RowBatch& batch) {
    const JoinKind kind = operation_.kind;
    const bool is_yielded = is_left_row_matched_
                                ? kind == JoinKind::kSemi
                                : kind != JoinKind::kInner && kind != JoinKind::kSemi;
    if (is_yielded) batch.MoveRow(input_.GetRow());
    input_.Advance();
    is_left_row_started_ = false;
  }

  bool IsFullJoin() const { return operation_.kind == JoinKind::kFull; }
  void EmitUnmatchedRightRow(RowView row, RowBatch& batch) const {
    CopyRightColumns(row, batch.AddRow());
  }

  bool ShouldReturn(RowBatch& batch, size_t row_count_hint) const {
    return batch.IsFull(row_count_hint) || state_.ShouldPause();
  }

  RowReader right_;
  size_t left_column_count_;
  size_t right_column_count_;
  std::vector<Position> right_keys_;  // In the right row.
  bool is_left_row_started_ = false;

 private:
  bool IsExistenceTest() const {
    return operation_.kind == JoinKind::kSemi || operation_.kind == JoinKind::kAnti;
  }

  void CopyRightColumns(RowView right_row, std::span<Value> output) const {
    std::copy_n(right_row.begin(), output.size() - left_column_count_,
                output.begin() + left_column_count_);
  }

  bool is_left_row_matched_ = false;
  std::optional<FoldingExpression> condition_;
  Row joined_row_;
};

// Holds only the right rows of one key, on disk if they are many.
class MergeJoinOperator final : public JoinOperator {
 public:
  MergeJoinOperator(const physical::Join& operation, OperatorSetup& setup, OperatorPtr right)
      : JoinOperator(operation, setup, std::move(right)),
        group_(right_column_count_, state_.memory_budget_bytes) {}

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    do {
      if (input_.NeedsFetch()) {
        CO_RETURN_IF_ERROR(co_await input_.Fetch());
      } else if (input_.IsAtEnd() && !IsFullJoin()) {
        is_finished_ = true;
      } else if (right_.NeedsFetch()) {
        CO_RETURN_IF_ERROR(co_await right_.Fetch());
      } else {
        CO_RETURN_IF_ERROR(Step(batch));
      }
    } while (!is_finished_ && !ShouldReturn(batch, row_count_hint));
    co_return {};
  }

 private:
  // Handles one row. Requires: each input has a row or is at its end.
  Status Step(RowBatch& batch) {
    if (is_left_row_started_) return JoinNextCandidate(batch);
    const bool has_group = group_.GetRowCount() > 0;
    if (has_group && right_.HasRow() &&
        CompareKeys(right_.GetRow(), right_keys_, first_group_row_, right_keys_) == 0) {
      return AddGroupRow();
    }
    if (input_.HasRow() && HasNullKey(input_.GetRow(), operation_.left_keys)) {
      return SkipLeftRow(batch);
    }
    if (has_group) {
      if (!input_.HasRow() || CompareWithLeft(first_group_row_) != 0) return CloseGroup(batch);
      StartLeftRow();
      next_candidate_ = 0;
      return {};
    }
    if (!right_.HasRow() && !input_.HasRow()) {
      is_finished_ = true;
      return {};
    }
    const int order = !right_.HasRow()   ? 1
                      : !input_.HasRow() ? -1
                                         : CompareWithLeft(right_.GetRow());
    if (order > 0) return SkipLeftRow(batch);
    if (order == 0) {
      first_group_row_.assign(right_.GetRow().begin(), right_.GetRow().end());
      return AddGroupRow();
    }
    if (IsFullJoin()) EmitUnmatchedRightRow(right_.GetRow(), batch);
    right_.Advance();
    return {};
  }

  int CompareWithLeft(RowView right_row) {
    return CompareKeys(right_row, right_keys_, input_.GetRow(), operation_.left_keys);
  }

  Status SkipLeftRow(RowBatch& batch) {
    StartLeftRow();
    FinishLeftRow(batch);
    return {};
  }

  Status AddGroupRow() {
    if (IsFullJoin()) is_matched_.push_back(false);
    return group_.AddRow(right_.TakeRow());
  }

  Status JoinNextCandidate(RowBatch& batch) {
    ASSIGN_OR_RETURN(const RowView candidate, group_.GetRow(next_candidate_));
    ASSIGN_OR_RETURN(const bool is_match, JoinCandidate(candidate, batch));
    if (is_match && IsFullJoin()) is_matched_[next_candidate_] = true;
    if (++next_candidate_ == group_.GetRowCount() || !NeedsCandidates()) FinishLeftRow(batch);
    return {};
  }

  // Takes one call per row for a full join.
  Status CloseGroup(RowBatch& batch) {
    if (is_matched_.empty()) {
      group_.Clear();
      return {};
    }
    if (!is_matched_.back()) {
      ASSIGN_OR_RETURN(const RowView row, group_.GetRow(is_matched_.size() - 1));
      EmitUnmatchedRightRow(row, batch);
    }
    is_matched_.pop_back();
    return {};
  }

  RowBuffer group_;
  Row first_group_row_;
  std::vector<bool> is_matched_;  // By row of `group_`, for a full join.
  size_t next_candidate_ = 0;
};

// Hashes the right rows. If they exceed the memory budget, it sorts and merges both inputs instead.
class HashJoinOperator final : public JoinOperator {
 public:
  HashJoinOperator(const physical::Join& operation, OperatorSetup& setup, OperatorPtr right)
      : JoinOperator(operation, setup, std::move(right)) {
    rows_.Reset(right_column_count_);
  }

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    if (merge_join_) {
      CO_RETURN_IF_ERROR(co_await merge_join_->Produce(batch, row_count_hint));
      is_finished_ = merge_join_->IsFinished();
      co_return {};
    }
    batch.Reset(GetColumnCount());
    // The left side goes first: without a left row, the right side is not needed.
    if (input_.NeedsFetch()) CO_RETURN_IF_ERROR(co_await input_.Fetch());
    if (input_.NeedsFetch()) co_return {};
    if (input_.HasRow() || IsFullJoin()) {
      CO_RETURN_IF_ERROR(
          co_await right_.ConsumeRows([this](auto row) { return AddRightRow(row); }));
      if (!right_.IsAtEnd()) co_return {};
      if (sorter_) {
        StartMergeJoin();
        co_return {};
      }
    }
    CO_RETURN_IF_ERROR(Probe(batch, row_count_hint));
    if (input_.IsAtEnd()) EmitUnmatchedRightRows(batch, row_count_hint);
    co_return {};
  }

 private:
  Status AddRightRow(std::span<Value> row) {
    if (!IsFullJoin() && HasNullKey(row, right_keys_)) return {};
    if (sorter_) return sorter_->AddRow(row);
    index_.AddRow(HashKeys(row, right_keys_));
    size_bytes_ += GetMemorySize(rows_.MoveRow(row)) + HashIndex::kBytesPerRow;
    if (IsFullJoin()) is_matched_.push_back(false);
    if (size_bytes_ <= state_.memory_budget_bytes) return {};

    index_ = {};
    sorter_.emplace(MakeAscendingOrder(right_keys_), state_.memory_budget_bytes);
    const RowBatch rows = std::exchange(rows_, {});
    for (size_t index = 0; index < rows.GetRowCount(); ++index) {
      RETURN_IF_ERROR(sorter_->AddRow(rows.GetRow(index)));
    }
    return {};
  }

  void StartMergeJoin() {
    Sorter left_sorter(MakeAscendingOrder(operation_.left_keys), state_.memory_budget_bytes);
    OperatorSetup setup{
        .node = node_,
        .state = state_,
        .input = CreateSortOperator(std::move(left_sorter),
                                    CreateReaderOperator(input_, left_column_count_),
                                    left_column_count_, state_)};
    merge_join_ = std::make_unique<MergeJoinOperator>(
        operation_, setup,
        CreateSortOperator(*std::move(sorter_), nullptr, right_column_count_, state_));
  }

  // Searches for several left rows in one short loop, so that their cache misses overlap.
  void FindFirstCandidates() {
    std::array<uint64_t, 64> hashes{};
    const size_t row_count = std::min(hashes.size(), input_.GetBufferedRowCount());
    for (size_t offset = 0; offset < row_count; ++offset)
      hashes[offset] = HashKeys(input_.PeekRow(offset), operation_.left_keys);
    for (size_t offset = row_count; offset-- > 0;) {
      const uint32_t candidate = HasNullKey(input_.PeekRow(offset), operation_.left_keys)
                                     ? HashIndex::kNoRow
                                     : index_.FindFirstRow(hashes[offset]);
      first_candidates_.push_back(candidate);
      if (candidate != HashIndex::kNoRow) __builtin_prefetch(rows_.GetRow(candidate).data());
    }
  }

  Status Probe(RowBatch& batch, size_t row_count_hint) {
    const Positions left_keys = operation_.left_keys;
    while (input_.HasRow()) {
      const RowView left_row = input_.GetRow();
      if (!is_left_row_started_) {
        StartLeftRow();
        if (first_candidates_.empty()) FindFirstCandidates();
        next_candidate_ = first_candidates_.back();
        first_candidates_.pop_back();
      }
      if (next_candidate_ != HashIndex::kNoRow) {
        const uint32_t candidate =
            std::exchange(next_candidate_, index_.GetNextRow(next_candidate_));
        const RowView right_row = rows_.GetRow(candidate);
        if (CompareKeys(left_row, left_keys, right_row, right_keys_) == 0) {
          ASSIGN_OR_RETURN(const bool is_match, JoinCandidate(right_row, batch));
          if (is_match && IsFullJoin()) is_matched_[candidate] = true;
        }
      }
      if (next_candidate_ == HashIndex::kNoRow || !NeedsCandidates()) FinishLeftRow(batch);
      if (ShouldReturn(batch, row_count_hint)) break;
    }
    return {};
  }

  void EmitUnmatchedRightRows(RowBatch& batch, size_t row_count_hint) {
    for (; next_unmatched_ < is_matched_.size() && !batch.IsFull(row_count_hint);
         ++next_unmatched_) {
      if (!is_matched_[next_unmatched_])
        EmitUnmatchedRightRow(rows_.GetRow(next_unmatched_), batch);
    }
    is_finished_ = next_unmatched_ == is_matched_.size();
  }

  RowBatch rows_;
  HashIndex index_;
  size_t size_bytes_ = 0;
  std::vector<uint32_t> first_candidates_;  // Of the next left rows, in reverse order.
  uint32_t next_candidate_ = HashIndex::kNoRow;
  std::vector<bool> is_matched_;  // By row of `rows_`, for a full join.
  size_t next_unmatched_ = 0;
  std::optional<Sorter> sorter_;
  OperatorPtr merge_join_;
};

}  // namespace

OperatorPtr MakeOperator(const physical::Join& operation, OperatorSetup& setup) {
  OperatorPtr right = setup.right_input ? std::move(setup.right_input)
                                        : CreateOperator(setup.node.children[1], setup.state);
  if (operation.is_input_sorted) {
    return std::make_unique<MergeJoinOperator>(operation, setup, std::move(right));
  }
  return std::make_unique<HashJoinOperator>(operation, setup, std::move(right));
}

}  // namespace snapshard::sql
