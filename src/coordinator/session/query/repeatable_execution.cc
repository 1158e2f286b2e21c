#include "coordinator/session/query/repeatable_execution.h"

#include <utility>

namespace snapshard {
namespace {

class RepeatableExecution final : public sql::Execution {
 public:
  RepeatableExecution(SessionState& session, Function<std::unique_ptr<sql::Execution>()> start_run,
                      Function<Task<Status>()> refresh_plan)
      : session_(session),
        start_run_(std::move(start_run)),
        refresh_plan_(std::move(refresh_plan)),
        sequence_values_(session.GetSequenceState().GetCurrentValues()),
        statement_(session.block.StartRepeatableStatement()),
        run_(start_run_()) {}

  Task<Status> ReadRows(sql::RowBatch& batch, uint64_t /*needed_row_count*/) override {
    if (statement_ == nullptr) return run_->ReadBatch(batch);
    output_size_ = session_.connection.GetOutput().size();
    return session_.block.RunRepeatably(
        std::move(statement_), [this, &batch] { return ReadFirstBatch(batch); },
        [this] { return StartNextRun(); });
  }
  bool IsFinished() const override { return run_->IsFinished(); }
  bool HasLockedRowsAhead() const override { return run_->HasLockedRowsAhead(); }
  uint64_t GetAffectedRowCount() const override { return run_->GetAffectedRowCount(); }
  std::optional<uint64_t> GetFailedRowIndex() const override { return failed_row_index_; }
  std::vector<std::string> Explain() override { return run_->Explain(); }

 private:
  Task<Status> ReadFirstBatch(sql::RowBatch& batch) {
    Status outcome = co_await run_->ReadBatch(batch);
    failed_row_index_ = run_->GetFailedRowIndex();
    if (!outcome.IsOk()) run_.reset();  // Cancels its other requests.
    co_return outcome;
  }

  Task<Status> StartNextRun() {
    run_.reset();
    session_.connection.GetOutput().resize(output_size_);  // Discards the notices of the run.
    session_.GetSequenceState().RestoreCurrentValues(sequence_values_);
    CO_RETURN_IF_ERROR(co_await refresh_plan_());
    run_ = start_run_();
    co_return Status();
  }

  SessionState& session_;
  Function<std::unique_ptr<sql::Execution>()> start_run_;
  Function<Task<Status>()> refresh_plan_;
  const sql::SequenceState::CurrentValues sequence_values_;
  std::unique_ptr<RepeatableStatement> statement_;  // Null from the first read on.
  std::unique_ptr<sql::Execution> run_;
  std::optional<uint64_t> failed_row_index_;
  size_t output_size_ = 0;
};

}  // namespace

std::unique_ptr<sql::Execution> StartRepeatableExecution(
    SessionState& session, Function<std::unique_ptr<sql::Execution>()> start_run,
    Function<Task<Status>()> refresh_plan) {
  return std::make_unique<RepeatableExecution>(session, std::move(start_run),
                                               std::move(refresh_plan));
}

}  // namespace snapshard
