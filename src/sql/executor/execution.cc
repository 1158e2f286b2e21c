#include "sql/executor/execution.h"

#include <list>

#include "common/limited_computation.h"
#include "common/scoped_value.h"
#include "sql/catalog/routine_calls.h"
#include "sql/executor/coordinator_state.h"
#include "sql/executor/explain.h"
#include "sql/executor/request_pattern.h"

namespace snapshard::sql {
namespace {

constexpr uint32_t kMaxOrderedLockCount = 100;  // Each takes a round trip.

// Whether `error` depends only on the evaluated expressions and rows, and not on the transaction.
bool IsEvaluationError(const Error& error) {
  constexpr std::string_view kClasses[] = {"21", "22", "23", "3F", "42"};
  if (!error.context.empty()) return IsStatementError(error.code);  // A routine can raise any code.
  return std::ranges::count(kClasses, error.code.GetText().substr(0, 2)) > 0;
}

class StatementExecution final : public Execution, private CallingStatement {
 public:
  StatementExecution(std::shared_ptr<const ExecutablePlan> plan,
                     const ExecutionArguments& arguments)
      : plan_(std::move(plan)),
        coordinator_{.plan = plan_.get(),
                     .transaction = arguments.transaction,
                     .virtual_tables = arguments.virtual_tables,
                     .row_source = arguments.row_source,
                     .is_last_statement = arguments.is_last_statement,
                     .only_group = arguments.only_group,
                     .meter = arguments.meter,
                     .command_id = arguments.transaction.StartCommand(),
                     .uses_latest_snapshot = arguments.is_row_work,
                     .is_shared_write = arguments.is_shared_write,
                     .retained_snapshot = arguments.retained_snapshot},
        is_row_work_(arguments.is_row_work),
        is_part_of_ddl_(arguments.is_part_of_ddl),
        has_current_snapshot_(arguments.has_current_snapshot) {
    if (arguments.pending_checks != nullptr) {
      transaction_checks_ = arguments.pending_checks;
      const auto is_deferrable = [](const DeferredStep& step) {
        return step.deferrable_check.has_value();
      };
      if (*arguments.pending_checks == nullptr &&
          std::ranges::any_of(plan_->deferred_steps, is_deferrable)) {
        *arguments.pending_checks = std::make_unique<PendingChecks>();
      }
      pending_checks_ = arguments.pending_checks->get();
      // The commit may send further requests.
      coordinator_.is_last_statement &= pending_checks_ == nullptr;
    }
    if (arguments.read_command_id)
      LockInLaterCommand(std::exchange(coordinator_.command_id, *arguments.read_command_id));
    const RowView parameters = arguments.context.parameters;
    state_.parameters.resize(plan_->parameter_names.size());
    std::copy_n(parameters.begin(), std::min(parameters.size(), state_.parameters.size()),
                state_.parameters.begin());
    state_.context = arguments.context;
    state_.context.parameters = state_.parameters;
    state_.context.command_id = coordinator_.command_id;
    state_.context.statement = this;
    catalog_ = arguments.catalog;
    state_.context.is_statement_reading_tables =
        plan_->table_accesses.HasRead() || plan_->reads_system_tables;
    state_.memory_budget_bytes = arguments.memory_budget_bytes;
    state_.coordinator = &coordinator_;
    if (arguments.locks_in_order) remaining_ordered_lock_count_ = kMaxOrderedLockCount;
    if (arguments.collects_statistics) {
      coordinator_.statistics = std::make_unique<HashMap<const PhysicalNode*, NodeStatistics>>();
    }
  }

  ~StatementExecution() override {
    if (transaction_memory_size_ != nullptr) *transaction_memory_size_ -= memory_size_;
  }

  Task<Status> ReadRows(RowBatch& batch, uint64_t needed_row_count) override {
    const bool has_row_limit = needed_row_count <= INT32_MAX;
    if (needed_row_count > 0 && !root_ && !stored_rows_) {
      // Other statements can run between DECLARE and the first FETCH.
      const CommandId command_id = is_started_ ? coordinator_.transaction.StartCommand() : 0;
      if (command_id > coordinator_.command_id + 1) LockInLaterCommand(command_id);
      const bool locks_in_order = remaining_ordered_lock_count_ > 0;
      if ((has_row_limit || locks_in_order) && plan_->on_demand_variant &&
          CanExceedRowCount(locks_in_order ? 1 : needed_row_count))
        ReplacePlan(plan_->on_demand_variant);
    }
    withholds_rows_ = plan_->acquires_locks && !(plan_->locks_on_demand && has_row_limit) &&
                      needed_row_count > 0 && !stored_rows_;
    if (plan_->locks_on_demand) {
      coordinator_.is_last_statement &= withholds_rows_;
      coordinator_.lock_command_id.reset();
    }
    const size_t row_count_hint =
        withholds_rows_ ? kBatchRowCount : std::min<uint64_t>(needed_row_count, kBatchRowCount);
    return coordinator_.transaction.RunComputation(
        ComputeBatch(batch, row_count_hint, /*is_outermost=*/Computation::GetCurrent() == nullptr));
  }

  void SetLastRequestHandler(Function<void()> handler) override {
    coordinator_.handle_last_request = std::move(handler);
  }

  bool IsFinished() const override { return is_finished_; }
  bool HasLockedRowsAhead() const override {
    return withholds_rows_ || (plan_->buffers_locked_rows && coordinator_.lock_command_id);
  }
  uint64_t GetAffectedRowCount() const override { return state_.affected_row_count; }
  std::optional<uint64_t> GetFailedRowIndex() const override {
    return coordinator_.failed_row_index;
  }
  std::vector<std::string> Explain() override { return ExplainPlan(state_); }

 private:
  const ExecutablePlan& GetPlan() const override { return *plan_; }
  ReadView GetReadView() const override {
    return {state_.context.command_id, coordinator_.retained_snapshot, catalog_};
  }
  bool IsLastStatement() const override { return coordinator_.is_last_statement; }
  bool IsPartOfDdl() const override { return is_part_of_ddl_; }
  bool MayDropError() const override { return may_drop_error_; }
  void PreventErrorDrop() override { may_drop_error_ = false; }
  bool HasFinishedRequests() const override { return has_finished_requests_; }
  Task<Status> AwaitWrites() override { return AwaitPendingWrites(state_, 0); }
  std::unique_ptr<DeferredWrites>& GetTriggerWrites() override { return trigger_writes_; }

  // A commit can be acknowledged before a data node has its decision. NOWAIT and SKIP LOCKED must
  // not take its rows for locked.
  bool NeedsFinishedHolders() const { return plan_->acquires_locks && HasNonWaitingLock(*plan_); }

  // The locks then omit the rows that the transaction has written since the execution's own
  // command.
  void LockInLaterCommand(CommandId command_id) {
    coordinator_.lock_command_id = command_id;
    if (plan_->on_demand_variant) ReplacePlan(plan_->on_demand_variant);
  }

  bool CanExceedRowCount(uint64_t row_count) const {
    if (plan_->max_row_count == nullptr) return true;
    const Result<Value> max_row_count = Evaluate(*plan_->max_row_count, {}, state_.context);
    return !max_row_count.IsOk() || max_row_count->IsNull() ||
           std::cmp_greater(max_row_count->AsInteger(), row_count);
  }

  // The session frees results and closes cursors outside a computation, which still counts their
  // memory. So each statement adds what it holds to the transaction's size, until it is destroyed.
  Task<Status> ComputeLimitedBatch(RowBatch& batch, size_t row_count_hint) {
    LimitedComputation& computation = *LimitedComputation::GetCurrent();
    state_.memory_budget_bytes = std::min<size_t>(
        state_.memory_budget_bytes, computation.memory_limit / LimitedComputation::kSpillDivisor);
    transaction_memory_size_ = computation.retained_size;
    const int64_t other_size = *transaction_memory_size_ - memory_size_;
    computation.memory_size = *transaction_memory_size_;
    const Status status = co_await ComputeBatch(batch, row_count_hint, /*is_outermost=*/false);
    const int64_t size = std::max<int64_t>(computation.memory_size - other_size, 0);
    *transaction_memory_size_ += size - std::exchange(memory_size_, size);
    co_return status;
  }

  Task<Status> ComputeBatch(RowBatch& batch, size_t row_count_hint, bool is_outermost) {
    if (is_outermost && LimitedComputation::GetCurrentLimit() > 0) [[unlikely]]
      co_return co_await ComputeLimitedBatch(batch, row_count_hint);
    if (!std::exchange(is_started_, true)) {
      if (!is_row_work_) {
        StatementTransaction& transaction = coordinator_.transaction;
        const TableAccessSet& accesses = plan_->table_accesses;
        if (coordinator_.retained_snapshot == nullptr && !transaction.CanAccessTables(accesses))
            [[unlikely]] {
          CO_RETURN_IF_ERROR(co_await transaction.WaitForTables(accesses));
        }
        for (const TableAccess& access : accesses.GetAccesses())
          transaction.RecordTableAccess(access);
      }
    }
    const bool has_current_snapshot = std::exchange(has_current_snapshot_, false);
    if (stored_rows_) co_return ReadStoredRows(batch);
    if (row_count_hint == 0) co_return {};
    if (!has_current_snapshot && NeedsFinishedHolders())
      CO_RETURN_IF_ERROR(co_await coordinator_.transaction.TakeLatestSnapshot());
    if (!root_) {
      if (!plan_->triggers.calls.empty()) {
        triggers_ = std::make_unique<TriggerRunner>(plan_->triggers, state_);
        CO_RETURN_IF_ERROR(co_await triggers_->FireBeforeTriggers(std::nullopt));
      }
      if (!plan_->initial_steps.empty()) CO_RETURN_IF_ERROR(co_await RunInitialSteps());
      root_ = CreateOperator(plan_->root, state_);
    }
    do {
      state_.StartSlice();
      const bool is_ordered = remaining_ordered_lock_count_ > 0;
      if (is_ordered) --remaining_ordered_lock_count_;
      CO_RETURN_IF_ERROR(co_await root_->Produce(batch, is_ordered ? 1 : row_count_hint));
      state_.AddWork(batch.GetRowCount() + 1);
      if (!plan_->returns_rows) batch.Reset(0);
      if (withholds_rows_) CO_RETURN_IF_ERROR(StoreRows(batch));
    } while (batch.IsEmpty() && !root_->IsFinished());
    if (!root_->IsFinished()) co_return {};

    root_.reset();
    if (!plan_->insertion_steps.empty())
      CO_RETURN_IF_ERROR(co_await RunInsertionSteps(/*is_root_finished=*/true));
    if (!plan_->deferred_steps.empty()) CO_RETURN_IF_ERROR(co_await RunDeferredSteps());
    coordinator_.ReportLastRequest();
    if (!coordinator_.pending_writes.empty())
      CO_RETURN_IF_ERROR(co_await AwaitPendingWrites(state_, 0));
    has_finished_requests_ = true;
    if (triggers_ != nullptr) {
      const Status status = co_await triggers_->FireAfterTriggers(transaction_checks_);
      if (trigger_writes_ != nullptr) CO_RETURN_IF_ERROR(co_await trigger_writes_->AwaitOutcomes());
      CO_RETURN_IF_ERROR(status);
    }
    state_.ClearBuffers();
    if (stored_rows_) co_return ReadStoredRows(batch);
    is_finished_ = true;
    co_return {};
  }

  // Passes each row of `node` to `consume`, which returns a Status.
  template <typename Consumer>
  Task<Status> RunToEnd(const PhysicalNode& node, Consumer consume) {
    RowReader reader(CreateOperator(node, state_), state_);
    while (true) {
      CO_RETURN_IF_ERROR(co_await reader.ConsumeRows(consume));
      if (reader.IsAtEnd()) co_return {};
      state_.StartSlice();
    }
  }

  Task<Status> CollectRows(const PhysicalNode& node, RowBuffer& rows) {
    rows = RowBuffer(node.columns.size(), state_.memory_budget_bytes);
    return RunToEnd(node, [&rows](RowView row) { return rows.AddRow(row); });
  }

  Task<Status> RunInitialSteps() {
    for (const InitialStep& step : plan_->initial_steps) {
      RowBuffer rows;
      may_drop_error_ = step.error_parameter.has_value();
      const Status status = co_await CollectRows(step.node, rows);
      const bool may_drop_error = std::exchange(may_drop_error_, false);
      if (!status.IsOk()) {
        const Error& error = status.GetError();
        if (!may_drop_error || !IsEvaluationError(error)) co_return status;
        state_.parameters[*step.error_parameter] = Value::FromString(Encode(error));
      } else if (step.parameter) {
        CO_ASSIGN_OR_RETURN(const RowView row, rows.GetRow(0));
        if (plan_->fallback && row[0].IsNull()) co_return co_await SwitchToFallback();
        state_.parameters[*step.parameter] = row[0];
      } else {
        state_.GetBuffer(step.buffer).rows = std::move(rows);
        CO_RETURN_IF_ERROR(co_await RunInsertionSteps(/*is_root_finished=*/false));
      }
    }
    co_return {};
  }

  Task<Status> RunInsertionSteps(bool is_root_finished) {
    for (const InsertionStep& step : plan_->insertion_steps) {
      RowBuffer& rows = state_.GetBuffer(step.buffer).rows;
      if (rows.GetRowCount() == 0 || (step.follows_root && !is_root_finished)) continue;
      CO_RETURN_IF_ERROR(co_await RunToEnd(step.node, [](RowView) { return Status(); }));
      rows = {};
    }
    co_return {};
  }

  void ReplacePlan(std::shared_ptr<const ExecutablePlan> plan) {
    state_.ClearBuffers();
    plan_ = std::move(plan);
    coordinator_.plan = plan_.get();
    state_.parameters.resize(plan_->statement_parameter_count);
    state_.parameters.resize(plan_->parameter_names.size());
    state_.context.parameters = state_.parameters;
  }

  Task<Status> SwitchToFallback() {
    ReplacePlan(plan_->fallback);
    return RunInitialSteps();
  }

  Task<Status> RunDeferredSteps() {
    std::list<std::pair<const DeferredStep*, RowBuffer>> runs;
    const auto take_queue = [&](const DeferredStep& step) {
      RowBuffer& queue = state_.GetBuffer(step.queue_buffer).rows;
      if (queue.GetRowCount() == 0) return false;
      runs.emplace(step.runs_next ? runs.begin() : runs.end(), &step, std::exchange(queue, {}));
      return true;
    };
    for (;; runs.pop_front()) {
      for (const DeferredStep& step : plan_->deferred_steps) {
        if (step.is_ordered) take_queue(step);
      }
      if (runs.empty() && std::ranges::none_of(plan_->deferred_steps, take_queue)) co_return {};
      auto& [step, rows] = runs.front();
      const std::optional<DeferrableCheck>& check = step->deferrable_check;
      if (check && pending_checks_ != nullptr && pending_checks_->IsDeferred(*check)) {
        CO_RETURN_IF_ERROR(pending_checks_->AddRows(*check, rows, state_.memory_budget_bytes));
        continue;
      }
      if (triggers_ != nullptr) {
        CO_RETURN_IF_ERROR(
            co_await RunAsOwner(*step, triggers_->FireBeforeTriggers(step->queue_buffer)));
      }
      CO_RETURN_IF_ERROR(co_await StartStepCommand(*step));
      state_.GetBuffer(step->input_buffer).rows = std::move(rows);
      const ScopedValue is_last_statement(coordinator_.is_last_statement,
                                          coordinator_.is_last_statement && runs.size() == 1);
      Task<Status> run = RunToEnd(step->node, [](RowView) { return Status(); });
      if (NeedsOwnerRole(*step)) run = RunAsOwner(*step, std::move(run));
      CO_RETURN_IF_ERROR(co_await run);
      CO_RETURN_IF_ERROR(co_await RunInsertionSteps(/*is_root_finished=*/true));
    }
  }

  Task<Status> RunAsOwner(const DeferredStep& step, Task<Status> task) const {
    auto* host = dynamic_cast<RoutineHost*>(state_.context.host);
    if (host == nullptr || step.owner.empty()) return task;
    return host->RunAsOwner(step.owner, /*is_restricted=*/false, std::move(task));
  }

  Task<Status> StartStepCommand(const DeferredStep& step) {
    if (step.reads_rows) CO_RETURN_IF_ERROR(co_await AwaitPendingWrites(state_, 0));
    // Steps that use it take no lock, so one snapshot serves consecutive ones.
    if (step.uses_latest_snapshot && !coordinator_.uses_latest_snapshot) {
      CO_RETURN_IF_ERROR(co_await coordinator_.transaction.TakeLatestSnapshot());
    }
    coordinator_.uses_latest_snapshot = step.uses_latest_snapshot;
    coordinator_.command_id = coordinator_.transaction.StartCommand();
    co_return {};
  }

  // Withholds the rows of `batch` until all locks are held, unless they are the whole result.
  Status StoreRows(RowBatch& batch) {
    if (batch.IsEmpty() || (root_->IsFinished() && !stored_rows_)) return {};
    if (!stored_rows_) stored_rows_.emplace(batch.GetColumnCount(), state_.memory_budget_bytes);
    for (size_t index = 0; index < batch.GetRowCount(); ++index) {
      RETURN_IF_ERROR(stored_rows_->AddRow(batch.GetRow(index)));
    }
    batch.Resize(0);
    return {};
  }

  Status ReadStoredRows(RowBatch& batch) {
    batch.Reset(plan_->root.columns.size());
    while (next_stored_row_ < stored_rows_->GetRowCount() && !batch.IsFull(kBatchRowCount)) {
      ASSIGN_OR_RETURN(const RowView row, stored_rows_->GetRow(next_stored_row_++));
      batch.CopyRow(row);
    }
    is_finished_ = next_stored_row_ == stored_rows_->GetRowCount();
    return {};
  }

  std::shared_ptr<const ExecutablePlan> plan_;
  CoordinatorState coordinator_;
  ExecutionState state_;
  OperatorPtr root_;
  std::unique_ptr<TriggerRunner> triggers_;
  std::unique_ptr<DeferredWrites> trigger_writes_;
  std::unique_ptr<PendingChecks>* transaction_checks_ = nullptr;
  PendingChecks* pending_checks_ = nullptr;
  uint32_t remaining_ordered_lock_count_ = 0;
  std::shared_ptr<const Catalog> catalog_;
  std::shared_ptr<int64_t> transaction_memory_size_;  // Null without a memory limit.
  int64_t memory_size_ = 0;                           // This statement's part of it.
  bool is_row_work_;
  bool is_part_of_ddl_;
  bool has_current_snapshot_;
  bool is_started_ = false;
  bool withholds_rows_ = false;
  bool may_drop_error_ = false;
  bool has_finished_requests_ = false;
  bool is_finished_ = false;
  std::optional<RowBuffer> stored_rows_;
  size_t next_stored_row_ = 0;
};

}  // namespace

bool AcquiresLocks(const ExecutablePlan& plan) { return plan.acquires_locks; }

const TableAccessSet& GetTableAccesses(const ExecutablePlan& plan) { return plan.table_accesses; }

std::unique_ptr<Execution> Execution::Start(std::shared_ptr<const ExecutablePlan> plan,
                                            const ExecutionArguments& arguments) {
  return std::make_unique<StatementExecution>(std::move(plan), arguments);
}

}  // namespace snapshard::sql
