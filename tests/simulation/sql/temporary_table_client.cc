#include "simulation/sql/temporary_table_client.h"

namespace snapshard::simulation {
namespace {

constexpr std::string_view kCreation =
    "CREATE TEMP TABLE kept (id serial PRIMARY KEY, code serial UNIQUE, day int DEFAULT 0);"
    "CREATE TEMP TABLE emptied (id int PRIMARY KEY) ON COMMIT DELETE ROWS;";

std::string FormatCheck(std::optional<uint64_t> row_count) {
  if (!row_count) return "DO 'BEGIN ASSERT to_regclass(''kept'') IS NULL; END'";
  return fmt::format(
      "DO 'BEGIN ASSERT (SELECT count(*) FROM kept) = {0}; "
      "ASSERT (SELECT count(*) FROM kept a JOIN kept b USING (code)) = {0}; "
      "ASSERT NOT EXISTS (TABLE emptied); ASSERT to_regclass(''dropped'') IS NULL; END'",
      *row_count);
}

}  // namespace

Task<> TemporaryTableClient::RunTransaction() {
  if (connection_ == nullptr || random_.IsOneIn(40)) co_await Connect();
  std::optional<uint64_t> row_count = row_count_;
  const std::string change = GenerateChange(row_count);
  const bool commits = !random_.IsOneIn(4);
  if (co_await RunQuery(fmt::format("BEGIN; {} {}", change, commits ? "COMMIT" : "ROLLBACK")) &&
      commits)
    row_count_ = row_count;
  if (connection_ != nullptr && co_await RunQuery(FormatCheck(row_count_))) ++check_count_;
}

Task<> TemporaryTableClient::Connect() {
  row_count_.reset();
  while (true) {
    const NodeId id =
        GetCoordinatorId(random_.GenerateBelow(cluster_.GetOptions().coordinator_count));
    if (cluster_.GetNode(id).IsRunning()) {
      connection_ = std::make_unique<WireConnection>(cluster_, loop_, id, history_);
      connection_->RecordTemporaryTables();
      co_await connection_->LogIn(/*is_read_committed=*/random_.IsOneIn(2));
      if (connection_->IsOpen()) co_return;
    }
    co_await Sleep(loop_, std::chrono::milliseconds(50));
  }
}

std::string TemporaryTableClient::GenerateChange(std::optional<uint64_t>& row_count) {
  if (!row_count) {
    row_count = 0;
    return std::string(kCreation);
  }
  switch (random_.GenerateBelow(9)) {
    case 0:
      row_count = 0;
      return "TRUNCATE kept;";
    case 1:
      row_count.reset();
      return random_.IsOneIn(2) ? "DISCARD TEMP;" : "DROP TABLE kept, emptied;";
    case 2:
      return "INSERT INTO emptied SELECT id FROM kept;";
    case 3:
      return "CREATE TEMP TABLE dropped ON COMMIT DROP AS TABLE accounts;";
    case 4:
      return "ALTER TABLE kept ALTER day TYPE bigint USING day + 1;";
    case 5:
      return "SAVEPOINT first; DROP TABLE kept; ROLLBACK TO first; UPDATE kept SET day = 1;";
    default:
      *row_count += 5;
      return "INSERT INTO kept (day) SELECT generate_series(1, 5);";
  }
}

Task<bool> TemporaryTableClient::RunQuery(std::string text) {
  const Statements statements = {{text}};
  const Response response = co_await connection_->SendRequest(statements, QueryMode::kSimple);
  const Status& error = response.error;
  if (!error.IsOk()) {
    const std::string_view code = error.GetError().code.GetText();
    if (code.starts_with("P0") || code.starts_with("42") || code.starts_with("2") ||
        code.starts_with("XX"))
      history_.violations.push_back(
          fmt::format("temporary tables: {}: {}", text, error.ToString()));
  }
  if (response.is_connection_lost || error.HasCode(sql_state::kTransactionResolutionUnknown)) {
    connection_.reset();
    co_return false;
  }
  if (response.transaction_indicator == 'E') co_await RunQuery("ROLLBACK");
  co_return error.IsOk();
}

}  // namespace snapshard::simulation
