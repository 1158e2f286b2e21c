#include "coordinator/session/query/restartable_execution.h"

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

class RestartableExecution final : public sql::Execution {
 public:
  RestartableExecution(SessionState& session, std::shared_ptr<const PlannedStatement> plan,
                       ExecutionStarter start_execution, RestartPlanner plan_restart)
      : session_(session),
        first_plan_(std::move(plan)),
        start_execution_(std::move(start_execution)),
        plan_restart_(std::move(plan_restart)),

        statement_(session.block.StartRestartableStatement()),
        execution_(start_execution_(*first_plan_)) {}

  Task<Status> ReadRows(sql::RowBatch& batch, uint64_t needed_row_count) override {
    if (statement_ == nullptr) return ReadExecution(batch);
    // A routine has no cursors, so it reads no further row.
    reads_one_row_ = needed_row_count == 1 && session_.routine_frame != nullptr;

    return session_.block.ExecuteWithRestarts(
        std::move(statement_), [this, &batch] { return ReadFirstBatch(batch); },
        [this] { return Restart(); });
  }
  bool IsFinished() const override { return reads_one_row_ || execution_->IsFinished(); }
  bool HasLockedRowsAhead() const override {
    return !reads_one_row_ && execution_->HasLockedRowsAhead();
  }
  uint64_t GetAffectedRowCount() const override {
    return reads_one_row_ ? 0 : execution_->GetAffectedRowCount();
  }
  std::optional<uint64_t> GetFailedRowIndex() const override { return failed_row_index_; }
  std::vector<std::string> Explain() override { return execution_->Explain(); }

 private:
  Task<Status> ReadExecution(sql::RowBatch& batch) {
    return column_indexes_ ? ReadSelectedColumns(batch) : ReadAllColumns(batch);
  }

  Task<Status> ReadAllColumns(sql::RowBatch& batch) {
    return reads_one_row_ ? execution_->ReadRows(batch, 1) : execution_->ReadBatch(batch);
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
    Status outcome = co_await ReadExecution(batch);
    failed_row_index_ = execution_->GetFailedRowIndex();
    if (!outcome.IsOk() || reads_one_row_) execution_.reset();  // Cancels its other requests.
    co_return outcome;
  }

  Task<Status> Restart() {
    execution_.reset();
    CO_ASSIGN_OR_RETURN(const auto plan, co_await plan_restart_());
    column_indexes_.reset();
    if (plan->result != nullptr && !plan->result->HasSameNamesAndTypes(*first_plan_->result)) {
      CO_ASSIGN_OR_RETURN(column_indexes_, FindColumns(*first_plan_->result, *plan->result));
    }
    execution_ = start_execution_(*plan);
    co_return Status();
  }

  SessionState& session_;
  // The caller may refer to its result description until the execution ends.
  const std::shared_ptr<const PlannedStatement> first_plan_;
  ExecutionStarter start_execution_;
  RestartPlanner plan_restart_;
  // Set if the execution has other columns than `first_plan_`: where it has those.
  std::optional<std::vector<size_t>> column_indexes_;

  std::unique_ptr<RestartableStatement> statement_;  // Null from the first read on.
  std::unique_ptr<sql::Execution> execution_;
  std::optional<uint64_t> failed_row_index_;

  bool reads_one_row_ = false;
};

}  // namespace

std::unique_ptr<sql::Execution> StartRestartableExecution(
    SessionState& session, std::shared_ptr<const PlannedStatement> plan,
    ExecutionStarter start_execution, RestartPlanner plan_restart) {
  return std::make_unique<RestartableExecution>(
      session, std::move(plan), std::move(start_execution), std::move(plan_restart));
}

}  // namespace snapshard
