#include "coordinator/session/query/repeatable_execution.h"

#include <algorithm>
#include <utility>

namespace snapshard {
namespace {

// Returns the index in `result` of each column of `expected`, after DDL has added or renamed
// columns.
Result<std::vector<size_t>> FindColumns(const ResultDescription& expected,
                                        const ResultDescription& result) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < result.fields.size() && indexes.size() < expected.fields.size();
       ++index) {
    const pgwire::FieldDescription& field = result.fields[index];
    const pgwire::FieldDescription& expected_field = expected.fields[indexes.size()];
    if (result.types[index] == expected.types[indexes.size()] &&
        field.table_oid == expected_field.table_oid &&
        (field.table_oid != 0 ? field.column_number == expected_field.column_number
                              : field.name == expected_field.name))
      indexes.push_back(index);
  }
  if (indexes.size() < expected.fields.size()) return MakeConcurrentSchemaChangeError();
  return indexes;
}

class RepeatableExecution final : public sql::Execution {
 public:
  RepeatableExecution(SessionState& session, std::shared_ptr<const PlannedStatement> plan,
                      RunStarter start_run, RunPlanner plan_next_run)
      : session_(session),
        first_plan_(std::move(plan)),
        start_run_(std::move(start_run)),
        plan_next_run_(std::move(plan_next_run)),
        sequence_values_(session.GetSequenceState().GetCurrentValues()),
        statement_(session.block.StartRepeatableStatement()),
        run_(start_run_(*first_plan_)) {}

  Task<Status> ReadRows(sql::RowBatch& batch, uint64_t needed_row_count) override {
    if (statement_ == nullptr) return ReadRun(batch);
    // A routine has no cursors, so it reads no further row.
    reads_one_row_ = needed_row_count == 1 && session_.routine_frame != nullptr;
    output_size_ = session_.connection.GetOutput().size();
    return session_.block.RunRepeatably(
        std::move(statement_), [this, &batch] { return ReadFirstBatch(batch); },
        [this] { return StartNextRun(); });
  }
  bool IsFinished() const override { return reads_one_row_ || run_->IsFinished(); }
  bool HasLockedRowsAhead() const override { return !reads_one_row_ && run_->HasLockedRowsAhead(); }
  uint64_t GetAffectedRowCount() const override {
    return reads_one_row_ ? 0 : run_->GetAffectedRowCount();
  }
  std::optional<uint64_t> GetFailedRowIndex() const override { return failed_row_index_; }
  std::vector<std::string> Explain() override { return run_->Explain(); }

 private:
  Task<Status> ReadRun(sql::RowBatch& batch) {
    return column_indexes_ ? ReadSelectedColumns(batch) : ReadAllColumns(batch);
  }

  Task<Status> ReadAllColumns(sql::RowBatch& batch) {
    return reads_one_row_ ? run_->ReadRows(batch, 1) : run_->ReadBatch(batch);
  }

  Task<Status> ReadSelectedColumns(sql::RowBatch& batch) {
    sql::RowBatch rows;
    CO_RETURN_IF_ERROR(co_await ReadAllColumns(rows));
    batch.Reset(column_indexes_->size());
    for (size_t row_index = 0; row_index < rows.GetRowCount(); ++row_index) {
      std::ranges::transform(*column_indexes_, batch.AddRow().begin(),
                             [&](size_t index) { return rows.GetRow(row_index)[index]; });
    }
    co_return Status();
  }

  Task<Status> ReadFirstBatch(sql::RowBatch& batch) {
    for (const auto* ids :
         {&first_plan_->view_ids, &first_plan_->domain_ids, &first_plan_->function_grant_ids}) {
      for (const ObjectId id : *ids) session_.block.RecordDefinitionUse(id);
    }
    Status outcome = co_await ReadRun(batch);
    failed_row_index_ = run_->GetFailedRowIndex();
    if (!outcome.IsOk() || reads_one_row_) run_.reset();  // Cancels its other requests.
    co_return outcome;
  }

  Task<Status> StartNextRun() {
    run_.reset();
    session_.connection.GetOutput().resize(output_size_);  // Discards the notices of the run.
    session_.GetSequenceState().RestoreCurrentValues(sequence_values_);
    CO_ASSIGN_OR_RETURN(const auto plan, co_await plan_next_run_());
    column_indexes_.reset();
    if (plan->result != nullptr && !plan->result->HasSameNamesAndTypes(*first_plan_->result)) {
      CO_ASSIGN_OR_RETURN(column_indexes_, FindColumns(*first_plan_->result, *plan->result));
    }
    run_ = start_run_(*plan);
    co_return Status();
  }

  SessionState& session_;
  // The caller may refer to its result description until the execution ends.
  const std::shared_ptr<const PlannedStatement> first_plan_;
  RunStarter start_run_;
  RunPlanner plan_next_run_;
  // Set if the run has other columns than `first_plan_`: where it has those.
  std::optional<std::vector<size_t>> column_indexes_;
  const sql::SequenceState::CurrentValues sequence_values_;
  std::unique_ptr<RepeatableStatement> statement_;  // Null from the first read on.
  std::unique_ptr<sql::Execution> run_;
  std::optional<uint64_t> failed_row_index_;
  size_t output_size_ = 0;
  bool reads_one_row_ = false;
};

}  // namespace

std::unique_ptr<sql::Execution> StartRepeatableExecution(
    SessionState& session, std::shared_ptr<const PlannedStatement> plan, RunStarter start_run,
    RunPlanner plan_next_run) {
  return std::make_unique<RepeatableExecution>(session, std::move(plan), std::move(start_run),
                                               std::move(plan_next_run));
}

}  // namespace snapshard
