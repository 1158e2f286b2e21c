#include "coordinator/session/query/repeatable_execution.h"

#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace snapshard {
namespace {

class RepeatableExecution final : public sql::Execution {
 public:
  RepeatableExecution(SessionState& session,
                      Function<Result<std::unique_ptr<sql::Execution>>()> start_run,
                      Function<Task<Status>()> wait_for_tables)
      : session_(session),
        block_(session.block),
        start_run_(std::move(start_run)),
        wait_for_tables_(std::move(wait_for_tables)) {}

  Status StartRun() {
    ASSIGN_OR_RETURN(run_, start_run_());
    return {};
  }

  Task<Status> ReadBatch(sql::RowBatch& batch) override {
    return std::exchange(is_started_, true) ? run_->ReadBatch(batch) : ReadFirstBatch(batch);
  }
  bool IsFinished() const override { return run_->IsFinished(); }
  uint64_t GetAffectedRowCount() const override { return run_->GetAffectedRowCount(); }
  std::optional<uint64_t> GetFailedRowIndex() const override { return failed_row_index_; }
  std::vector<std::string> Explain(bool shows_times) override { return run_->Explain(shows_times); }

 private:
  Task<Status> ReadFirstBatch(sql::RowBatch& batch) {
    const auto sequence_values = session_.GetSequenceState().GetCurrentValues();
    const auto variables = session_.variables.GetState();
    while (true) {
      const Status outcome = co_await run_->ReadBatch(batch);
      failed_row_index_ = run_->GetFailedRowIndex();
      if (!outcome.IsOk()) run_.reset();
      if (block_.GetTransaction().ValidateStatement(command_id_, outcome)) {
        if (block_.HasUnconfirmedSnapshot()) CO_RETURN_IF_ERROR(co_await block_.ConfirmSnapshot());
        co_return outcome;
      }
      run_.reset();
      if (!block_.CanRepeatStatement()) {
        co_return outcome.HasCode(sql_state::kDeadlockDetected)
            ? outcome
            : MakeError(sql_state::kSerializationFailure,
                        "could not serialize access due to a concurrent change, and the statement "
                        "cannot be repeated");
      }
      session_.GetSequenceState().RestoreCurrentValues(sequence_values);
      session_.variables.RestoreState(variables);
      CO_RETURN_IF_ERROR(co_await block_.RenewStatementSnapshot());
      CO_RETURN_IF_ERROR(co_await wait_for_tables_());
      CO_RETURN_IF_ERROR(StartRun());
    }
  }

  SessionState& session_;
  TransactionBlock& block_;
  Function<Result<std::unique_ptr<sql::Execution>>()> start_run_;
  Function<Task<Status>()> wait_for_tables_;
  std::unique_ptr<sql::Execution> run_;
  // It precedes the commands of all runs, so that a deadlock releases the locks of each.
  const CommandId command_id_ = block_.GetTransaction().StartCommand();
  std::optional<uint64_t> failed_row_index_;
  bool is_started_ = false;
};

}  // namespace

Result<std::unique_ptr<sql::Execution>> StartRepeatableExecution(
    SessionState& session, Function<Result<std::unique_ptr<sql::Execution>>()> start_run,
    Function<Task<Status>()> wait_for_tables) {
  auto execution = std::make_unique<RepeatableExecution>(session, std::move(start_run),
                                                         std::move(wait_for_tables));
  RETURN_IF_ERROR(execution->StartRun());
  return std::unique_ptr<sql::Execution>(std::move(execution));
}

}  // namespace snapshard
