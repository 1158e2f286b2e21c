#include "sql/executor/execution.h"

#include <list>

#include "common/hash_map.h"
#include "sql/executor/coordinator_state.h"
#include "sql/executor/explain.h"
#include "sql/executor/node_statistics.h"
#include "sql/functions/general_functions.h"

namespace snapshard::sql {
namespace {

// Whether `error` depends only on the evaluated expressions and rows, and not on the transaction.
bool IsEvaluationError(const Error& error) {
  constexpr std::string_view kClasses[] = {"0A", "21", "22", "23", "3F", "42", "54"};
  return std::ranges::count(kClasses, error.code.GetText().substr(0, 2)) > 0;
}

class StatementExecution final : public Execution, SubqueryRunner {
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
                     .global_key_cache = arguments.global_key_cache,
                     .command_id = arguments.transaction.StartCommand(),
                     .uses_latest_snapshot = arguments.is_row_work,
                     .retained_snapshot = arguments.retained_snapshot},
        is_row_work_(arguments.is_row_work) {
    if (arguments.pending_checks != nullptr) {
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
    const RowView parameters = arguments.context.parameters;
    state_.parameters.resize(plan_->parameter_names.size());
    std::copy_n(parameters.begin(), std::min(parameters.size(), state_.parameters.size()),
                state_.parameters.begin());
    state_.context = arguments.context;
    state_.context.parameters = state_.parameters;
    state_.context.subquery_runner = this;
    state_.memory_budget_bytes = arguments.memory_budget_bytes;
    state_.coordinator = &coordinator_;
    if (arguments.collects_statistics) {
      statistics_ = std::make_unique<PlanStatistics>();
      state_.statistics = statistics_.get();
    }
  }

  Task<Status> ReadBatch(RowBatch& batch) override {
    return coordinator_.transaction.RunComputation(ComputeBatch(batch));
  }

  void SetLastRequestHandler(Function<void()> handler) override {
    coordinator_.handle_last_request = std::move(handler);
  }

  bool IsFinished() const override { return is_finished_; }
  uint64_t GetAffectedRowCount() const override { return state_.affected_row_count; }
  std::optional<uint64_t> GetFailedRowIndex() const override {
    return coordinator_.failed_row_index;
  }
  std::vector<std::string> Explain(bool shows_times) override {
    return ExplainPlan(state_, shows_times);
  }

 private:
  // An initial step whose requests have all been sent.
  struct StartedStep {
    size_t index = 0;
    OperatorPtr input;
  };

  Task<Status> ComputeBatch(RowBatch& batch) {
    if (!std::exchange(is_started_, true)) {
      if (!is_row_work_) {
        Transaction& transaction = coordinator_.transaction;
        const TableAccessSet& accesses = plan_->table_accesses;
        if (!transaction.CanAccessTables(accesses)) [[unlikely]] {
          CO_RETURN_IF_ERROR(co_await transaction.WaitForTables(accesses));
        }
        for (const TableAccess& access : accesses.GetAccesses())
          transaction.RecordTableAccess(access);
      }
      if (!plan_->initial_steps.empty()) CO_RETURN_IF_ERROR(co_await RunInitialSteps());
      root_ = CreateOperator(plan_->root, state_);
    }
    if (stored_rows_) co_return ReadStoredRows(batch);
    do {
      state_.StartSlice();
      CO_RETURN_IF_ERROR(co_await root_->Produce(batch, kBatchRowCount));
      state_.AddWork(batch.GetRowCount() + 1);
      if (!plan_->returns_rows) batch.Reset(0);
      if (plan_->acquires_locks) CO_RETURN_IF_ERROR(StoreRows(batch));
    } while (batch.IsEmpty() && !root_->IsFinished());
    if (!root_->IsFinished()) co_return {};

    root_.reset();
    if (!plan_->deferred_steps.empty()) CO_RETURN_IF_ERROR(co_await RunDeferredSteps());
    RecordLastRequest(coordinator_);
    if (!started_steps_.empty()) CO_RETURN_IF_ERROR(co_await FinishSteps(SIZE_MAX));
    if (!coordinator_.pending_writes.empty())
      CO_RETURN_IF_ERROR(co_await AwaitPendingWrites(state_, 0));
    state_.ClearBuffers();
    if (stored_rows_) co_return ReadStoredRows(batch);
    is_finished_ = true;
    co_return {};
  }

  // Passes each row of `input` to `consume`, which returns a Status.
  template <typename Consumer>
  Task<Status> RunToEnd(OperatorPtr input, Consumer consume) {
    RowReader reader(std::move(input), state_);
    while (true) {
      CO_RETURN_IF_ERROR(co_await reader.ConsumeRows(consume));
      if (reader.IsAtEnd()) co_return {};
      state_.StartSlice();
    }
  }

  Task<Status> RunInitialSteps() {
    for (size_t index = 0; index < plan_->initial_steps.size(); ++index) {
      const InitialStep& step = plan_->initial_steps[index];
      if (step.lazy_result_column) continue;
      CO_RETURN_IF_ERROR(co_await FinishSteps(step.dependency_count));
      Operator* sender = nullptr;
      OperatorPtr input = step.is_key_lookup ? CreateLookupOperator(step.node, sender)
                                             : CreateOperator(step.node, state_);
      if (sender != nullptr && co_await sender->SendAhead()) {
        started_steps_.push_back({index, std::move(input)});
        continue;
      }
      const Status status = co_await RunStep(step, std::move(input));
      // The error of an earlier step comes first.
      if (!status.IsOk()) CO_RETURN_IF_ERROR(co_await FinishSteps(SIZE_MAX));
      // The fallback evaluates a side of a join only if the other has rows.
      if (!status.IsOk() && !(step.may_need_fallback && IsEvaluationError(status.GetError())))
        co_return status;
      const bool has_failed =
          step.error_parameter && !state_.parameters[*step.error_parameter].IsNull();
      if (step.may_need_fallback && !has_failed && state_.parameters[*step.parameter].IsNull())
        co_return co_await SwitchToFallback();
    }
    co_return co_await FinishSteps(plan_->root_dependency_count);
  }

  // Sets `sender` to the operator that sends the requests of a step with `is_key_lookup`.
  OperatorPtr CreateLookupOperator(const PhysicalNode& node, Operator*& sender) {
    if (FindRemoteCall(node) == nullptr)
      return CreateOperator(node, state_, CreateLookupOperator(node.children[0], sender));
    OperatorPtr result = CreateOperator(node, state_);
    sender = result.get();
    return result;
  }

  // Reads the results of the started ones among the first `step_count` steps.
  Task<Status> FinishSteps(size_t step_count) {
    while (!started_steps_.empty() && started_steps_.front().index < step_count) {
      StartedStep started = std::move(started_steps_.front());
      started_steps_.pop_front();
      CO_RETURN_IF_ERROR(
          co_await RunStep(plan_->initial_steps[started.index], std::move(started.input)));
    }
    co_return {};
  }

  Task<Status> RunSubquery(uint32_t result_column) override {
    if (!started_subqueries_.insert(result_column).second) co_return {};
    const auto step = std::ranges::find(plan_->initial_steps, std::optional(result_column),
                                        &InitialStep::lazy_result_column);
    CHECK(step != plan_->initial_steps.end());
    co_return co_await RunStep(*step, CreateOperator(step->node, state_));
  }

  Task<Status> RunStep(const InitialStep& step, OperatorPtr input) {
    RowBuffer rows(step.node.columns.size(), state_.memory_budget_bytes);
    const Status status =
        co_await RunToEnd(std::move(input), [&](RowView row) { return rows.AddRow(row); });
    if (!status.IsOk()) {
      if (!step.error_parameter || !IsEvaluationError(status.GetError())) co_return status;
      state_.parameters[*step.error_parameter] = Value::FromString(Encode(status.GetError()));
    } else if (step.parameter) {
      CO_ASSIGN_OR_RETURN(const RowView row, rows.GetRow(0));
      state_.parameters[*step.parameter] = row[0];
    } else {
      state_.GetBuffer(step.buffer).rows = std::move(rows);
    }
    co_return {};
  }

  Task<Status> SwitchToFallback() {
    state_.ClearBuffers();
    started_subqueries_.clear();
    plan_ = plan_->fallback;
    coordinator_.plan = plan_.get();
    state_.parameters.resize(plan_->statement_parameter_count);
    state_.parameters.resize(plan_->parameter_names.size());
    state_.context.parameters = state_.parameters;
    return RunInitialSteps();
  }

  Task<Status> RunDeferredSteps() {
    const auto has_rows = [this](const DeferredStep& step) {
      return state_.GetBuffer(step.queue_buffer).rows.GetRowCount() > 0;
    };
    const std::vector<DeferredStep>& steps = plan_->deferred_steps;
    for (auto step = std::ranges::find_if(steps, has_rows); step != steps.end();
         step = std::ranges::find_if(steps, has_rows)) {
      if (step->deferrable_check && pending_checks_ != nullptr &&
          pending_checks_->IsDeferred(*step->deferrable_check)) {
        RowBuffer rows = std::exchange(state_.GetBuffer(step->queue_buffer).rows, {});
        CO_RETURN_IF_ERROR(
            pending_checks_->AddRows(*step->deferrable_check, rows, state_.memory_budget_bytes));
        continue;
      }
      if (step->reads_rows) CO_RETURN_IF_ERROR(co_await AwaitPendingWrites(state_, 0));
      // Steps that use it come after all others that write, so one snapshot serves them all.
      if (step->uses_latest_snapshot && !coordinator_.uses_latest_snapshot) {
        CO_RETURN_IF_ERROR(co_await coordinator_.transaction.TakeLatestSnapshot());
      }
      coordinator_.uses_latest_snapshot = step->uses_latest_snapshot;
      coordinator_.command_id = coordinator_.transaction.StartCommand();
      state_.GetBuffer(step->input_buffer).rows =
          std::exchange(state_.GetBuffer(step->queue_buffer).rows, {});
      CO_RETURN_IF_ERROR(
          co_await RunToEnd(CreateOperator(step->node, state_), [](RowView) { return Status(); }));
    }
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
  std::unique_ptr<PlanStatistics> statistics_;
  CoordinatorState coordinator_;
  ExecutionState state_;
  std::list<StartedStep> started_steps_;
  OperatorPtr root_;
  PendingChecks* pending_checks_ = nullptr;
  HashSet<uint32_t> started_subqueries_;  // The lazy ones, by result column.
  bool is_row_work_;
  bool is_started_ = false;
  bool is_finished_ = false;
  std::optional<RowBuffer> stored_rows_;
  size_t next_stored_row_ = 0;
};

}  // namespace

bool AcquiresLocks(const ExecutablePlan& plan) { return plan.acquires_locks; }

bool IsReport(const ExecutablePlan& plan) { return plan.has_large_scan && !plan.acquires_locks; }

const TableAccessSet& GetTableAccesses(const ExecutablePlan& plan) { return plan.table_accesses; }

std::unique_ptr<Execution> Execution::Start(std::shared_ptr<const ExecutablePlan> plan,
                                            const ExecutionArguments& arguments) {
  return std::make_unique<StatementExecution>(std::move(plan), arguments);
}

}  // namespace snapshard::sql
