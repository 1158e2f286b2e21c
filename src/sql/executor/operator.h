#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/task.h"
#include "sql/executor/access_counts.h"
#include "sql/executor/physical_plan.h"
#include "sql/executor/range_reader.h"
#include "sql/executor/row_batch.h"
#include "sql/executor/row_buffer.h"
#include "sql/executor/row_keys.h"
#include "sql/expression/evaluator.h"
#include "txn/shard_access.h"

namespace snapshard::sql {

inline constexpr size_t kBatchRowCount = 1024;

// The running form of a PhysicalNode. Most operators run once: a rescan creates new ones.
class Operator {
 public:
  virtual ~Operator() = default;

  // Replaces `batch` with the next rows. There may be none before the end, so that the caller can
  // pause. `row_count_hint` is about how many rows the caller needs; operators that lock rows lock
  // no more than that. Requires: !IsFinished(), row_count_hint > 0, and no earlier error.
  virtual Task<Status> Produce(RowBatch& batch, size_t row_count_hint) = 0;
  // Prepares another run, which keeps the allocations. The parameters may change until its first
  // Produce(). If it returns false, the operator must be replaced.
  virtual bool Restart() { return false; }
  // It may become true with the last rows.
  bool IsFinished() const { return is_finished_; }

 protected:
  bool is_finished_ = false;
};

using OperatorPtr = std::unique_ptr<Operator>;

// Rows that outlive the operators that read them.
struct SharedBuffer {
  RowBuffer rows;
  bool is_started = false;
  OperatorPtr producer;    // Of the rows that are still missing.
  Status producer_status;  // After a failure, each reader that needs further rows gets it.

  // For a Cache.
  Row parameter_values;
  HashIndex index;
  std::vector<uint32_t> null_key_rows;
};

struct CoordinatorState;

// What the operators of one execution of a statement or a fragment share.
class ExecutionState {
 public:
  // Counts rows that were processed, and may preempt the caller. An operator that loops returns
  // once ShouldPause(), so that a fragment can end its chunk.
  void AddWork(size_t row_count) {
    slice_row_count_ += row_count;
    snapshard::AddWork(row_count * kRowCost);
  }
  bool ShouldPause() const { return slice_row_count_ >= kSliceRowCount || MustReleaseWorker(); }
  // For an execution that has not read the store for a while, which releases the worker sooner.
  static bool MustReleaseWorker() { return HasOccupiedWorkerFor(std::chrono::milliseconds(50)); }
  void StartSlice() { slice_row_count_ = 0; }

  // For a hash table that only reduces the rows of an exchange. A larger one would leave the cache.
  size_t GetPartialTableBudget() const { return std::min(memory_budget_bytes, size_t{2} << 20); }

  SharedBuffer& GetBuffer(uint32_t index) { return buffers_[index]; }
  void ClearBuffers() { buffers_.clear(); }

  Row parameters;
  EvaluationContext context;  // Its parameters are `parameters`.
  size_t memory_budget_bytes = 0;
  uint64_t affected_row_count = 0;
  ChunkAccessCounter access_counter;  // On a data node.
  // Exactly one of these is set.
  ShardAccess* shard = nullptr;
  // The sorted keys that TryIncrement() has handled in this run, which the scan omits.
  std::vector<std::string> incremented_keys;
  CoordinatorState* coordinator = nullptr;
  // The root of a batched fragment while further runs follow, or null. Its operator is kept if its
  // Restart() succeeds.
  const PhysicalNode* repeated_root = nullptr;
  // Of the scans that are repeated. Never iterated.
  std::map<const physical::Scan*, RangeReader> range_readers;

 private:
  static constexpr size_t kSliceRowCount = 16384;
  static constexpr size_t kRowCost = 16;

  size_t slice_row_count_ = 0;
  std::map<uint32_t, SharedBuffer> buffers_;
};

// `node` and `state` outlive the operator.
// `input` and `right_input`, if they are set, replace the children of a join.
OperatorPtr CreateOperator(const PhysicalNode& node, ExecutionState& state,
                           OperatorPtr input = nullptr, OperatorPtr right_input = nullptr);

// Reads the output of an operator row by row.
class RowReader {
 public:
  RowReader(OperatorPtr input, ExecutionState& state) : input_(std::move(input)), state_(state) {}

  bool HasRow() const { return index_ < batch_.GetRowCount(); }
  bool IsAtEnd() const { return !HasRow() && input_->IsFinished(); }
  // Whether Fetch() is needed before the next row.
  bool NeedsFetch() const { return !HasRow() && !input_->IsFinished(); }
  // Reads one batch, which may be empty. Requires: NeedsFetch().
  Task<Status> Fetch(size_t row_count_hint = kBatchRowCount) {
    state_.AddWork(batch_.GetRowCount() + 1);
    index_ = 0;
    return input_->Produce(batch_, row_count_hint);
  }

  bool Restart() {
    index_ = batch_.GetRowCount();
    return input_->Restart();
  }

  // The rows up to the next Fetch(). They stay valid until then.
  size_t GetBufferedRowCount() const { return batch_.GetRowCount() - index_; }
  RowView PeekRow(size_t offset) const { return batch_.GetRow(index_ + offset); }
  // Replaces the rows of `batch`, which has the same columns, by the next `row_count` of those.
  void TakeRows(size_t row_count, RowBatch& batch);

  // These require HasRow(). A row is valid until the next Fetch(), and may be moved from.
  std::span<Value> GetRow() { return batch_.GetRow(index_); }
  void Advance() { ++index_; }
  std::span<Value> TakeRow() { return batch_.GetRow(index_++); }

  // Passes the remaining rows to `consume`, which returns a Status, until the end or a pause.
  template <typename Consumer>
  Task<Status> ConsumeRows(Consumer consume) {
    while (true) {
      while (HasRow()) CO_RETURN_IF_ERROR(consume(TakeRow()));
      if (IsAtEnd() || state_.ShouldPause()) co_return {};
      CO_RETURN_IF_ERROR(co_await Fetch());
    }
  }

 private:
  OperatorPtr input_;
  ExecutionState& state_;
  RowBatch batch_;
  size_t index_ = 0;
};

// The hint for the input of an operator that needs an unknown number of input rows for its result.
class GrowingHint {
 public:
  // Returns at least `needed_row_count`, and twice the previous result, up to a batch.
  size_t Grow(size_t needed_row_count) {
    return row_count_ = std::min(kBatchRowCount, std::max(needed_row_count, 2 * row_count_));
  }

 private:
  size_t row_count_ = 0;
};

// Returns an operator that yields the next `max_row_count` rows of `reader`, which outlives it.
OperatorPtr CreateReaderOperator(RowReader& reader, size_t column_count,
                                 uint64_t max_row_count = UINT64_MAX);

// Returns an operator that yields the rows of `buffer`, which outlives it.
OperatorPtr CreateBufferOperator(SharedBuffer& buffer, size_t column_count);

// An expression whose parameters and stable functions are evaluated in advance, once it has been
// used often enough to pay for that.
class FoldingExpression {
 public:
  explicit FoldingExpression(const ExpressionPtr& expression) : expression_(expression) {}

  // Returns the expression to evaluate for the next `row_count` rows.
  const Expression& Get(size_t row_count, const EvaluationContext& context) {
    row_count_ += row_count;
    if (!folded_ && row_count_ >= kMinRowCount) folded_ = FoldConstants(expression_, context);
    return folded_ ? *folded_ : *expression_;
  }

  static constexpr size_t kMinRowCount = 64;

 private:
  const ExpressionPtr& expression_;
  ExpressionPtr folded_;
  size_t row_count_ = 0;
};

struct EvaluatedLimit {
  uint64_t count = UINT64_MAX;
  uint64_t offset = 0;

  // The sum cannot overflow, as both come from a bigint.
  uint64_t GetEnd() const { return count == UINT64_MAX ? count : count + offset; }
};

Result<EvaluatedLimit> EvaluateLimit(const RowLimit& limit, const EvaluationContext& context);

// Sets the parameters of `apply` from `row`. Returns false if the row fails the guard.
Result<bool> BindParameters(const physical::Apply& apply, RowView row, ExecutionState& state);

}  // namespace snapshard::sql
