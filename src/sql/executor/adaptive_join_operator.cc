#include "sql/executor/coordinator_state.h"
#include "sql/executor/operator_factories.h"
#include "sql/executor/request_pattern.h"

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
      joined_row_count_ += batch.GetRowCount();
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
    if (GetSpentCost() < operation_.scan_start_cost) {
      ContinueLookups();
      co_return {};
    }
    const size_t right_column_count = join.children[1].columns.size();
    if (!right_) {
      right_.emplace(CreateOperator(join.children[1], state_), state_);
      right_rows_.rows = RowBuffer(right_column_count, state_.memory_budget_bytes);
    }
    if (right_->NeedsFetch()) CO_RETURN_IF_ERROR(co_await right_->Fetch());
    co_return ReadRightRows(right_column_count);
  }

 private:
  static constexpr size_t kLookupChild = 1;
  static constexpr size_t kJoinChild = 2;
  static constexpr size_t kUnbatchedLookupCost = 1000;
  static constexpr size_t kFirstUnbatchedRowCount = 8;

  // Returns the number of right rows that can be scanned in the time of one look-up.
  size_t GetLookupCost() const { return GetChainCost(node_.children[kLookupChild]); }

  size_t GetChainCost(const PhysicalNode& chain) const {
    using physical::AdaptiveJoin;
    size_t cost = 0;
    for (const PhysicalNode* node = &chain; !node->children.empty(); node = node->children.data()) {
      if (const auto* remote = std::get_if<physical::RemoteApply>(&node->operation)) {
        cost += AdaptiveJoin::kRemoteLookupCost;
        if (remote->call.route.kind == RouteKind::kAllGroups)
          cost += AdaptiveJoin::kLocalLookupCost * state_.coordinator->transaction.GetGroupCount();
      } else if (std::holds_alternative<physical::BatchedSemiJoin>(node->operation)) {
        cost += GetChainCost(node->children[1]);
      } else if (node->children.size() > 1 && SendsRequestsInEachRun(node->children[1])) {
        cost += kUnbatchedLookupCost;
      }
    }
    return std::max(cost, AdaptiveJoin::kLocalLookupCost);
  }

  OperatorPtr CreateJoin(size_t child_index, uint64_t left_row_count, OperatorPtr right = nullptr) {
    return CreateChain(node_.children[child_index], left_row_count, std::move(right));
  }

  // Replaces the placeholder below `node` by the next `left_row_count` input rows.
  OperatorPtr CreateChain(const PhysicalNode& node, uint64_t left_row_count, OperatorPtr right) {
    const PhysicalNode& left = node.children[0];
    const bool is_placeholder = left.children.empty() || state_.coordinator == nullptr;
    return CreateOperator(node, state_,
                          is_placeholder
                              ? CreateReaderOperator(input_, GetInputColumnCount(), left_row_count)
                              : CreateChain(left, left_row_count, nullptr),
                          std::move(right));
  }

  // Of the look-ups so far. Each further match may have been fetched through a secondary index.
  uint64_t GetSpentCost() const {
    return left_row_count_ * GetLookupCost() +
           (joined_row_count_ - std::min(joined_row_count_, left_row_count_)) *
               physical::AdaptiveJoin::kLocalLookupCost;
  }

  void ContinueLookups() {
    join_ = CreateJoin(kLookupChild, left_row_count_);
    left_row_count_ *= 2;
  }

  // Sets `join_` once the next step is known.
  Status ReadRightRows(size_t column_count) {
    const uint64_t lookup_cost = GetSpentCost();
    for (; right_->HasRow(); right_->Advance()) {
      if (right_rows_.rows.GetRowCount() >= lookup_cost) {
        ContinueLookups();
        return {};
      }
      right_size_bytes_ += GetMemorySize(right_->GetRow()) + HashIndex::kBytesPerRow;
      if (right_size_bytes_ > state_.memory_budget_bytes && !operation_.may_spill) {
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

  // That look-ups have handled.
  uint64_t left_row_count_ =
      GetLookupCost() < kUnbatchedLookupCost ? kBatchRowCount : kFirstUnbatchedRowCount;
  uint64_t joined_row_count_ = 0;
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
