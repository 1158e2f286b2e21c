#include "sql/executor/fragment.h"

#include "common/limited_computation.h"
#include "common/planning_work.h"
#include "sql/executor/executable_plan.h"
#include "sql/executor/fragment_validation.h"
#include "sql/executor/increment_execution.h"
#include "sql/executor/memoizing_operator.h"
#include "sql/executor/operator.h"
#include "sql/executor/row_limits.h"
#include "sql/executor/shared_tables.h"
#include "sql/types/row_encoding.h"

namespace snapshard::sql {
namespace {

constexpr size_t kChunkSizeBytes = 64 << 10;
// A chunk ends with its batch, or within it after the row that reaches this size.
constexpr size_t kMaxChunkSizeBytes = 256 << 10;
// A chunk ends after this many slices of work even without rows, so that the coordinator turns to
// the other groups.
constexpr size_t kSliceCountPerChunk = 2;
constexpr size_t kSliceCountPerPipelinedChunk = 16;
constexpr size_t kSliceCountPerScanChunk = 64;
constexpr size_t kMaxOnLoopDecodeSize = size_t{1} << 20;  // Takes about 20 ms.
// A decoded fragment above this size counts as query memory, and lives only while it is executed.
constexpr int64_t kMaxRetainedPlanSize = int64_t{32} << 20;

Error MakeArgumentsError() {
  return MakeError(sql_state::kDataCorrupted, "malformed arguments of a plan fragment");
}

class PlanExecution final : public FragmentExecution {
 public:
  // `increment_plan` may be null.
  PlanExecution(const FragmentPlan& plan,
                const std::shared_ptr<const IncrementPlan>& increment_plan,
                uint64_t skipped_row_count, ShardAccess& access)
      : plan_(plan),
        increment_plan_(increment_plan),
        increment_access_(increment_plan == nullptr ? nullptr : access.FindIncrementAccess()),
        skipped_row_count_(skipped_row_count) {
    state_.shard = &access;
    state_.parameters.resize(plan.parameter_count);
    state_.context.parameters = state_.parameters;
  }

  Status DecodeArguments(std::string_view arguments) {
    // `arguments` would not outlive a preemption.
    Decoder decoder(arguments_.assign(arguments));
    const uint64_t memory_sizes = decoder.ReadVarint();  // See EncodeSharedArguments().
    state_.memory_budget_bytes = (memory_sizes & UINT32_MAX) << 10;
    if (LimitedComputation* computation = LimitedComputation::GetCurrent())
      computation->memory_limit = static_cast<int64_t>(memory_sizes >> 32 << 10);
    chunk_row_count_ = decoder.ReadVarint();
    if (plan_.uses_settings) decoder.Read(state_.context.settings);
    for (const uint32_t index : plan_.shared_parameters) decoder.Read(state_.parameters[index]);
    if (decoder.HasFailed() || plan_.is_batched == decoder.IsAtEnd()) return MakeArgumentsError();
    remaining_arguments_ = decoder.GetRemainingBytes();
    return {};
  }

  Task<Result<ResultChunk>> ProduceChunk() override {
    const bool is_task = std::holds_alternative<physical::Exchange>(plan_.root.operation);
    return is_task ? ComputeChunkOnScanThread() : ComputeChunk();
  }

 private:
  Task<Result<ResultChunk>> ComputeChunkOnScanThread() {
    co_await state_.shard->AcquireScanThread();
    Result<ResultChunk> chunk = co_await ComputeChunk();
    co_await state_.shard->ReleaseScanThread();
    co_return chunk;
  }

  Task<Result<ResultChunk>> ComputeChunk() {
    if (!root_) CO_RETURN_IF_ERROR(StartRun());
    ResultChunk chunk;
    // A pipelined write stalls between chunks until the coordinator reads it.
    const bool is_pipelined = plan_.is_batched && plan_.result == FragmentResult::kNoRows;
    size_t slice_count = plan_.is_large_scan ? kSliceCountPerScanChunk
                         : is_pipelined      ? kSliceCountPerPipelinedChunk
                                             : kSliceCountPerChunk;
    while (root_ && !IsFull(chunk) && slice_count > 0) {
      if (std::exchange(is_run_new_, false) && increment_access_ != nullptr) {
        const Result<bool> is_done =
            co_await TryIncrement(increment_plan_, *increment_access_, state_);
        CO_RETURN_IF_ERROR(PrepareError(is_done.GetStatus()));
        if (*is_done) {
          CO_RETURN_IF_ERROR(EndRun());
          continue;
        }
      }
      if (next_row_index_ == rows_.GetRowCount()) {
        CO_RETURN_IF_ERROR(PrepareError(co_await root_->Produce(rows_, GetRowCountHint(chunk))));
        next_row_index_ = 0;
        state_.AddWork(rows_.GetRowCount() + 1);
      }
      CO_RETURN_IF_ERROR(AppendRows(chunk));
      if (next_row_index_ < rows_.GetRowCount()) break;
      if (root_->IsFinished() || (plan_.result == FragmentResult::kFirstRow && !rows_.IsEmpty()))
        CO_RETURN_IF_ERROR(EndRun());
      if (ExecutionState::MustReleaseWorker()) break;
      if (state_.ShouldPause()) {
        state_.StartSlice();
        --slice_count;
      }
    }
    if (IsFull(chunk))
      chunk_row_count_ = chunk_row_count_ < kBatchRowCount ? 4 * chunk_row_count_ : 0;
    chunk.affected_row_count = std::exchange(state_.affected_row_count, 0);
    chunk.access_counts = state_.access_counter.TakeEncodedCounts();
    chunk.is_last = !root_;
    co_return chunk;
  }

  Status EndRun() {
    if (!remaining_arguments_.empty()) return StartRun();
    root_.reset();
    return {};
  }

  Status StartRun() {
    is_run_new_ = true;
    if (root_ && !root_->Restart()) root_.reset();
    if (plan_.is_batched) {
      Decoder decoder(remaining_arguments_);
      ordinal_ = decoder.ReadVarint();
      for (const uint32_t index : plan_.row_parameters) {
        decoder.Read(state_.parameters[index]);
      }
      if (decoder.HasFailed()) return MakeArgumentsError();
      remaining_arguments_ = decoder.GetRemainingBytes();
      state_.repeated_root = remaining_arguments_.empty() ? nullptr : &plan_.root;
    }
    if (run_count_++ == kRunCountBeforeMemoization) {
      OperatorPtr memoizer = TryCreateMemoizingOperator(
          plan_.root, plan_.row_parameters, plan_.result == FragmentResult::kFirstRow, state_);
      if (memoizer) root_ = std::move(memoizer);
    }
    if (!root_) root_ = CreateOperator(plan_.root, state_);
    return {};
  }

  bool IsFull(const ResultChunk& chunk) const {
    // One row more than the hint, so that a result that ends there needs no second round trip.
    return chunk.bytes.size() >= kChunkSizeBytes ||
           (chunk_row_count_ > 0 && chunk.row_count > chunk_row_count_);
  }

  size_t GetRowCountHint(const ResultChunk& chunk) const {
    if (plan_.result == FragmentResult::kFirstRow) return 1;
    if (chunk_row_count_ == 0) return kBatchRowCount;
    return std::min<uint64_t>(kBatchRowCount - 1, chunk_row_count_ - chunk.row_count) + 1;
  }

  Status AppendRows(ResultChunk& chunk) {
    const size_t max_row_count = plan_.result == FragmentResult::kNoRows     ? 0
                                 : plan_.result == FragmentResult::kFirstRow ? 1
                                                                             : SIZE_MAX;
    const size_t row_count = std::min(rows_.GetRowCount(), max_row_count);
    const size_t skipped_count =
        std::min<uint64_t>(skipped_row_count_, row_count - next_row_index_);
    skipped_row_count_ -= skipped_count;
    for (next_row_index_ += skipped_count; next_row_index_ < row_count; ++next_row_index_) {
      if (chunk.bytes.size() >= kMaxChunkSizeBytes) return {};
      RETURN_IF_ERROR(AdmitRowEncoding(rows_.GetRow(next_row_index_)));
      if (plan_.is_batched) Encoder(chunk.bytes).WriteVarint(ordinal_);
      AppendRow(rows_.GetRow(next_row_index_), chunk.bytes);
      ++chunk.row_count;
    }
    next_row_index_ = rows_.GetRowCount();
    return {};
  }

  Status PrepareError(const Status& status) const {
    if (status.IsOk()) return {};
    Error error = TruncateError(status.GetError());
    if (plan_.is_batched) error.position = ordinal_ + 1;
    return error;
  }

  const FragmentPlan& plan_;
  const std::shared_ptr<const IncrementPlan>& increment_plan_;
  IncrementAccess* const
      increment_access_;  // Unless it is null, each run first tries an increment.
  bool is_run_new_ = false;
  uint64_t skipped_row_count_;
  uint64_t chunk_row_count_ = 0;  // 0 if there is no limit.
  std::string arguments_;
  std::string_view remaining_arguments_;
  uint64_t ordinal_ = 0;
  uint64_t run_count_ = 0;
  ExecutionState state_;
  OperatorPtr root_;  // Null before the first run and after the last.
  RowBatch rows_;
  size_t next_row_index_ = 0;  // The first of `rows_` that is in no chunk yet.
};

class PlanFragment final : public Fragment {
 public:
  explicit PlanFragment(FragmentPlan plan)
      : plan_(std::move(plan)), increment_plan_(PlanIncrement(plan_)) {}

  bool IsLargeScan() const override {
    const auto* write = std::get_if<physical::WriteEntry>(&plan_.root.operation);
    return plan_.is_large_scan || (write != nullptr && write->action == EntryAction::kBackfill);
  }

  Result<std::unique_ptr<FragmentExecution>> Start(std::string_view arguments,
                                                   uint64_t skipped_row_count,
                                                   ShardAccess& access) const override {
    auto execution =
        std::make_unique<PlanExecution>(plan_, increment_plan_, skipped_row_count, access);
    RETURN_IF_ERROR(execution->DecodeArguments(arguments));
    return execution;
  }

 private:
  FragmentPlan plan_;
  std::shared_ptr<const IncrementPlan> increment_plan_;
};

Result<std::shared_ptr<const Fragment>> DecodePlanFragment(std::string_view bytes) {
  ASSIGN_OR_RETURN(FragmentPlan plan, Decode<FragmentPlan>(bytes));
  if (!IsValidFragment(plan)) {
    return MakeError(sql_state::kDataCorrupted, "invalid plan fragment of {} bytes", bytes.size());
  }
  return std::make_shared<const PlanFragment>(std::move(plan));
}

// Holds a table for the fragments that its link defines later.
class SharedTableFragment final : public Fragment {
 public:
  explicit SharedTableFragment(StoredTable table) : table_(std::move(table)) {}

  bool IsLargeScan() const override { return false; }

  Result<std::unique_ptr<FragmentExecution>> Start(std::string_view /*arguments*/,
                                                   uint64_t /*skipped_row_count*/,
                                                   ShardAccess& /*access*/) const override {
    return MakeError(sql_state::kDataCorrupted, "the definition of table {} is no plan fragment",
                     table_.GetDefinition().id);
  }

 private:
  StoredTable table_;
};

using SharedTables = std::vector<std::shared_ptr<const StoredTable>>;

// Removes the digests from the start of `bytes`, if it has any, and returns their tables.
Result<SharedTables> TakeSharedTables(std::string_view& bytes) {
  SharedTables tables;
  if (!bytes.starts_with(kTableDigestsMarker)) return tables;
  Decoder decoder(bytes.substr(kTableDigestsMarker.size()));
  for (const std::string& digest : decoder.Read<std::vector<std::string>>()) {
    if (tables.emplace_back(FindSharedTable(digest)) == nullptr) decoder.Fail();
  }
  if (decoder.HasFailed())
    return MakeError(sql_state::kDataCorrupted, "a plan fragment names an unknown shared table");
  bytes = decoder.GetRemainingBytes();
  return tables;
}

// A large fragment, which its first execution decodes off the loop.
class EncodedFragment final : public Fragment {
 public:
  EncodedFragment(std::string_view bytes, SharedTables tables)
      : tables_(std::move(tables)), bytes_(std::make_shared<const std::string>(bytes)) {}

  // So only the loop's thread calls Start().
  bool IsLargeScan() const override { return false; }

  Result<std::unique_ptr<FragmentExecution>> Start(std::string_view arguments,
                                                   uint64_t skipped_row_count,
                                                   ShardAccess& access) const override {
    const std::string arguments_copy(arguments);  // `arguments` would not outlive a preemption.
    auto execution = std::make_unique<OwningExecution>();
    ASSIGN_OR_RETURN(execution->decoded, GetDecodedFragment());
    ASSIGN_OR_RETURN(execution->execution, execution->decoded->fragment->Start(
                                               arguments_copy, skipped_row_count, access));
    return execution;
  }

 private:
  struct DecodedFragment {
    std::shared_ptr<const Fragment> fragment;
    MemoryCharge charge;
    bool is_retained = false;
  };
  using DecodedPointer = std::shared_ptr<const DecodedFragment>;

  struct OwningExecution final : FragmentExecution {
    Task<Result<ResultChunk>> ProduceChunk() override { return execution->ProduceChunk(); }

    DecodedPointer decoded;
    std::unique_ptr<FragmentExecution> execution;
  };

  static Result<DecodedPointer> DecodeWithCharge(std::string_view bytes) {
    PlanningScope scope(/*precharged_size=*/0);
    auto decoded = std::make_shared<DecodedFragment>();
    ASSIGN_OR_RETURN(decoded->fragment, DecodePlanFragment(bytes));
    decoded->is_retained = scope.GetAllocatedSize() <= kMaxRetainedPlanSize;
    if (!decoded->is_retained) decoded->charge.SetSize(scope.ReleaseCharge());
    return decoded;
  }

  Result<DecodedPointer> GetDecodedFragment() const {
    if (DecodedPointer decoded = decoded_.lock()) return decoded;
    const auto decode = [bytes = bytes_] { return DecodeWithCharge(*bytes); };
    ASSIGN_OR_RETURN(DecodedPointer decoded, RunOffLoop(OffLoopWork::kFunctionCall, decode));
    // A concurrent execution may have decoded it too.
    if (DecodedPointer other = decoded_.lock()) return other;
    decoded_ = decoded;
    if (decoded->is_retained) {
      retained_ = decoded;
      bytes_.reset();
    }
    return decoded;
  }

  SharedTables tables_;  // The link may release them before a request decodes the fragment.
  mutable std::weak_ptr<const DecodedFragment> decoded_;
  // Exactly one is set.
  mutable std::shared_ptr<const std::string> bytes_;
  mutable DecodedPointer retained_;
};

}  // namespace

Result<std::shared_ptr<const Fragment>> DecodeFragment(std::string_view bytes) {
  if (bytes.starts_with(kSharedTableMarker)) {
    ASSIGN_OR_RETURN(StoredTable table, StoredTable::DecodeSharedCode(bytes));
    return std::make_shared<const SharedTableFragment>(std::move(table));
  }
  ASSIGN_OR_RETURN(SharedTables tables, TakeSharedTables(bytes));
  if (bytes.size() <= kMaxOnLoopDecodeSize) return DecodePlanFragment(bytes);
  return std::make_shared<const EncodedFragment>(bytes, std::move(tables));
}

}  // namespace snapshard::sql
