#include "sql/executor/coordinator_state.h"
#include "sql/executor/operator_factories.h"

namespace snapshard::sql {
namespace {

// The sizes of the inputs are unknown, so it alternates between look-ups for some left rows and a
// scan of the right side that costs about as much, and doubles both each time. If the scan ends
// first, a hash join takes over. The total is within a small factor of the better method.
class AdaptiveJoinOperator final : public ReadingOperator<physical::AdaptiveJoin> {
 public:
  AdaptiveJoinOperator(const physical::AdaptiveJoin& operation, OperatorSetup& setup)
      : ReadingOperator(operation, setup), join_(CreateJoin(kLookupChild, left_row_count_)) {}

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    if (join_) {
      CO_RETURN_IF_ERROR(co_await join_->Produce(batch, row_count_hint));
      if (!join_->IsFinished()) co_return {};
      join_.reset();
      is_finished_ = input_.IsAtEnd();
      co_return {};
    }
    batch.Reset(GetColumnCount());
    const PhysicalNode& join = node_.children[kJoinChild];
    if (std::get<physical::Join>(join.operation).is_input_sorted) {
      // A merge join needs no memory, and runs beside the rows at the speed of a scan.
      join_ = CreateJoin(kJoinChild, UINT64_MAX);
      co_return {};
    }
    const size_t right_column_count = join.children[1].columns.size();
    if (!right_) {
      right_.emplace(CreateOperator(join.children[1], state_), state_);
      right_rows_.rows = RowBuffer(right_column_count, SIZE_MAX);
    }
    if (right_->NeedsFetch()) CO_RETURN_IF_ERROR(co_await right_->Fetch());
    co_return ReadRightRows(right_column_count);
  }

 private:
  static constexpr size_t kLookupChild = 1;
  static constexpr size_t kJoinChild = 2;
  static constexpr size_t kLocalLookupCost = 4;  // In scanned rows.
  static constexpr size_t kRemoteLookupCost = 16;

  // Returns the number of right rows that can be scanned in the time of one look-up.
  size_t GetLookupCost() const {
    const auto* remote =
        std::get_if<physical::RemoteApply>(&node_.children[kLookupChild].operation);
    if (remote == nullptr) return kLocalLookupCost;
    if (remote->call.route.kind != RouteKind::kAllGroups) return kRemoteLookupCost;
    return kRemoteLookupCost + kLocalLookupCost * state_.coordinator->transaction.GetGroupCount();
  }

  OperatorPtr CreateJoin(size_t child_index, uint64_t left_row_count, OperatorPtr right = nullptr) {
    return CreateOperator(node_.children[child_index], state_,
                          CreateReaderOperator(input_, GetInputColumnCount(), left_row_count),
                          std::move(right));
  }

  // Sets `join_` once the next step is known.
  Status ReadRightRows(size_t column_count) {
    for (; right_->HasRow(); right_->Advance()) {
      if (right_rows_.rows.GetRowCount() >= left_row_count_ * GetLookupCost()) {
        join_ = CreateJoin(kLookupChild, left_row_count_);
        left_row_count_ *= 2;
        return {};
      }
      right_size_bytes_ += GetMemorySize(right_->GetRow()) + HashIndex::kBytesPerRow;
      if (right_size_bytes_ > state_.memory_budget_bytes) {
        right_.reset();
        right_rows_ = {};
        join_ = CreateJoin(kLookupChild, UINT64_MAX);
        return {};
      }
      RETURN_IF_ERROR(right_rows_.rows.AddRow(right_->GetRow()));
    }
    if (right_->IsAtEnd()) {
      join_ = CreateJoin(kJoinChild, UINT64_MAX, CreateBufferOperator(right_rows_, column_count));
    }
    return {};
  }

  uint64_t left_row_count_ = kBatchRowCount;  // That look-ups have handled.
  std::optional<RowReader> right_;
  SharedBuffer right_rows_;
  size_t right_size_bytes_ = 0;
  OperatorPtr join_;  // Null while the right side is scanned.
};

}  // namespace

OperatorPtr MakeOperator(const physical::AdaptiveJoin& operation, OperatorSetup& setup) {
  return std::make_unique<AdaptiveJoinOperator>(operation, setup);
}

}  // namespace snapshard::sql
