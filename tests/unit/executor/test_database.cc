#include "unit/executor/test_database.h"

#include <fmt/ranges.h>

#include "sql/ddl/ddl.h"
#include "sql/parser/parser.h"
#include "sql/planner/planner.h"
#include "sql/planner/statistics.h"

namespace snapshard::sql {

TestDatabase::TestDatabase(GroupId group_count, size_t memory_budget_bytes)
    : cluster_(group_count), memory_budget_bytes_(memory_budget_bytes) {}

Task<Result<std::vector<Row>>> TestDatabase::ReadVirtualTable(std::string_view name) {
  co_return MakeError(sql_state::kUndefinedTable, "the test database has no table {}", name);
}

std::string TestDatabase::Run(std::string_view text, const std::vector<std::string>& parameters) {
  std::string output;
  const auto statements = ParseStatements(text);
  if (!statements.IsOk()) return statements.GetStatus().ToString();
  for (const ast::StatementPointer& statement : *statements) {
    Result<std::string> result = RunStatement(*statement, parameters);
    if (!result.IsOk()) return result.GetStatus().ToString();
    output = *std::move(result);
  }
  return output;
}

Result<std::string> TestDatabase::RunStatement(const ast::Statement& statement,
                                               const std::vector<std::string>& parameters) {
  ASSIGN_OR_RETURN(const std::unique_ptr<Transaction> transaction,
                   RunSynchronously(cluster_.Begin()));
  ASSIGN_OR_RETURN(catalog_, Catalog::Decode(*transaction->GetCatalog(), catalog_.get()));
  if (const auto* rejected = statement.GetIf<ast::Rejected>()) return rejected->error;
  std::string output;
  if (const auto* ddl = statement.GetIf<ast::Ddl>()) {
    const EvaluationContext context;
    ASSIGN_OR_RETURN(std::ignore,
                     RunSynchronously(ExecuteDdl(
                         *ddl, {cluster_, *transaction, catalog_, access_, *this, context})));
    transaction->SetCatalogChange(catalog_->GetUncommittedChange());
  } else {
    ASSIGN_OR_RETURN(const PreparedQuery query, PrepareQuery(statement, parameters));
    ASSIGN_OR_RETURN(output, RunQuery(query, *transaction));
  }
  RETURN_IF_ERROR(RunSynchronously(transaction->Commit()));
  return output;
}

Result<PreparedQuery> TestDatabase::Prepare(std::string_view text,
                                            const std::vector<std::string>& parameters) {
  ASSIGN_OR_RETURN(const auto statements, ParseStatements(text));
  return PrepareQuery(*statements.at(0), parameters);
}

Result<PreparedQuery> TestDatabase::PrepareQuery(const ast::Statement& statement,
                                                 const std::vector<std::string>& parameters) {
  ASSIGN_OR_RETURN(BindResult bound, BindQuery(std::get<ast::Query>(statement.node),
                                               {.catalog = *catalog_, .access = access_}));
  PreparedQuery query{.columns = std::move(bound.columns), .returns_rows = bound.returns_rows};
  for (size_t index = 0; index < parameters.size(); ++index) {
    ASSIGN_OR_RETURN(query.parameters.emplace_back(),
                     ParseText(bound.statement.parameter_types[index], parameters[index], {}));
  }
  RowCounts row_counts = SelectRowCounts(bound.statement, {});
  size_t index = 0;
  for (auto& [storage_id, count] : row_counts) count = row_counts_[index++ % row_counts_.size()];
  Specialization specialization{ListScannedTables(bound.statement, *catalog_, access_),
                                {.parameters = query.parameters}};
  for (ScannedTable& table : specialization.tables) {
    table.sample = std::make_shared<const TableSample>(
        std::vector<SampledBlock>{{.row_weight = sampled_row_count_, .rows = {""}}});
  }
  ASSIGN_OR_RETURN(query.plan,
                   PlanStatement(std::move(bound.statement), *catalog_, row_counts, options_,
                                 sampled_row_count_ > 0 ? &specialization : nullptr));
  return query;
}

std::unique_ptr<Execution> TestDatabase::Start(const PreparedQuery& query,
                                               Transaction& transaction) {
  return Execution::Start(query.plan, {.transaction = transaction,
                                       .virtual_tables = *this,
                                       .context = {.parameters = query.parameters},
                                       .is_last_statement = true,
                                       .memory_budget_bytes = memory_budget_bytes_});
}

Result<std::string> TestDatabase::RunQuery(const PreparedQuery& query, Transaction& transaction) {
  const std::unique_ptr<Execution> execution = Start(query, transaction);
  last_plan_ = fmt::to_string(fmt::join(execution->Explain(), "\n"));
  std::vector<std::string> lines;
  for (RowBatch batch; !execution->IsFinished();) {
    RETURN_IF_ERROR(RunSynchronously(execution->ReadBatch(batch)));
    for (size_t index = 0; index < batch.GetRowCount(); ++index) {
      std::vector<std::string> texts;
      for (const Value& value : batch.GetRow(index))
        texts.push_back(FormatValue(query.columns[texts.size()].type, value));
      lines.push_back(fmt::to_string(fmt::join(texts, "|")));
    }
  }
  return query.returns_rows ? fmt::to_string(fmt::join(lines, "\n"))
                            : std::to_string(execution->GetAffectedRowCount());
}

}  // namespace snapshard::sql
