#include "sql/executor/operator_factories.h"

namespace snapshard::sql {
namespace {

// Works in rounds of left rows. The limit of a row grows geometrically, so its search costs a
// constant factor more than one that stops at the first match, and a logarithmic number of
// round trips.
class BatchedSemiJoinOperator final : public ReadingOperator<physical::BatchedSemiJoin> {
 public:
  using ReadingOperator::ReadingOperator;

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    if (!search_) {
      const size_t row_count = ChooseRoundSize(row_count_hint);
      if (input_.NeedsFetch()) CO_RETURN_IF_ERROR(co_await input_.Fetch(row_count));
      CO_RETURN_IF_ERROR(StartRound(std::min(row_count, input_.GetBufferedRowCount())));
    }
    if (search_) {
      CO_RETURN_IF_ERROR(co_await search_->ConsumeRows([this](RowView candidate) {
        Outcome& outcome = outcomes_[candidate[0].AsInteger()];
        if (candidate[1].IsTrue()) outcome = Outcome::kMatch;
        if (candidate[2].IsTrue() && outcome == Outcome::kNoMatch) outcome = Outcome::kUndecided;
        return Status();
      }));
      if (!search_->IsAtEnd()) co_return {};
      previous_limit_ = std::exchange(limit_, limit_ * kLimitFactor);
      const size_t undecided_count = std::ranges::count(outcomes_, Outcome::kUndecided);
      if (2 * undecided_count > outcomes_.size() &&
          limit_ <= kMaxLimitIncrease * operation_.first_limit)
        first_limit_ = limit_;
      CO_RETURN_IF_ERROR(StartSearch());
      if (search_) co_return {};
      YieldRows(batch);
    }
    is_finished_ = input_.IsAtEnd();
    co_return {};
  }

 private:
  static constexpr int64_t kLimitFactor = 3;
  static constexpr int64_t kMaxLimitIncrease = 9;  // Of `first_limit_`.
  static constexpr size_t kMaxFirstRoundSize = 64;

  enum class Outcome : uint8_t { kUndecided, kNoMatch, kMatch };

  // Expects the share of yielded rows to stay the same. A caller that drops rows still gets
  // growing rounds.
  size_t ChooseRoundSize(size_t row_count_hint) const {
    const size_t needed_count = std::min(row_count_hint, kBatchRowCount);
    if (read_row_count_ == 0) return std::min(needed_count, kMaxFirstRoundSize);
    return std::min(kBatchRowCount,
                    std::max(needed_count * (read_row_count_ + 1) / (yielded_row_count_ + 1),
                             read_row_count_ / 2));
  }

  Status StartRound(size_t row_count) {
    left_rows_.Reset(GetColumnCount());
    input_.TakeRows(row_count, left_rows_);
    read_row_count_ += row_count;
    outcomes_.assign(row_count, Outcome::kUndecided);
    limit_ = first_limit_;
    previous_limit_ = 0;
    return StartSearch();
  }

  // Leaves `search_` empty if no row is undecided.
  Status StartSearch() {
    search_.reset();
    searched_rows_.rows = RowBuffer(GetColumnCount() + 3, state_.memory_budget_bytes);
    Row row;
    for (size_t ordinal = 0; ordinal < outcomes_.size(); ++ordinal) {
      if (outcomes_[ordinal] != Outcome::kUndecided) continue;
      outcomes_[ordinal] = Outcome::kNoMatch;
      const RowView left_row = left_rows_.GetRow(ordinal);
      row.assign(left_row.begin(), left_row.end());
      row.push_back(Value::FromInteger(static_cast<int64_t>(ordinal)));
      row.push_back(Value::FromInteger(limit_));
      row.push_back(Value::FromInteger(previous_limit_));
      RETURN_IF_ERROR(searched_rows_.rows.AddRow(row));
    }
    if (!row.empty()) search_.emplace(CreateChain(node_.children[1]), state_);
    return {};
  }

  OperatorPtr CreateChain(const PhysicalNode& node) {
    return node.children.empty() ? CreateBufferOperator(searched_rows_, node.columns.size())
                                 : CreateOperator(node, state_, CreateChain(node.children[0]));
  }

  void YieldRows(RowBatch& batch) {
    for (size_t ordinal = 0; ordinal < outcomes_.size(); ++ordinal) {
      if ((outcomes_[ordinal] == Outcome::kMatch) != operation_.is_anti)
        batch.MoveRow(left_rows_.GetRow(ordinal));
    }
    yielded_row_count_ += batch.GetRowCount();
  }

  size_t read_row_count_ = 0;
  size_t yielded_row_count_ = 0;
  int64_t first_limit_ = operation_.first_limit;  // It grows if it leaves most rows undecided.
  // These belong to the current round.
  RowBatch left_rows_;
  std::vector<Outcome> outcomes_;
  int64_t limit_ = 0;
  int64_t previous_limit_ = 0;
  SharedBuffer searched_rows_;
  std::optional<RowReader> search_;
};

}  // namespace

OperatorPtr MakeOperator(const physical::BatchedSemiJoin& operation, OperatorSetup& setup) {
  return std::make_unique<BatchedSemiJoinOperator>(operation, setup);
}

}  // namespace snapshard::sql
