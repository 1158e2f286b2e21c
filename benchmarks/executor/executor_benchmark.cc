// The cost of the wallet's statements in the planner and the executor alone: the coordinator's side
// gets a recorded reply, and the data node's side reads recorded rows.

#include <benchmark/benchmark.h>

#include "sql/executor/fragment.h"
#include "unit/executor/test_database.h"

namespace snapshard::sql {
namespace {

constexpr std::string_view kSchema = R"(
  CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0),
                         region integer NOT NULL, status text NOT NULL);
  CREATE TABLE ledger_entries (account_id bigint, transfer_id bigint, amount bigint NOT NULL,
                               created_at timestamptz NOT NULL DEFAULT now(),
                               PRIMARY KEY (account_id, transfer_id));
  INSERT INTO accounts SELECT g, 1000000, g % 50, 'active' FROM generate_series(1, 100000) g;
  INSERT INTO ledger_entries SELECT 7, g * 1000000007::int8, g FROM generate_series(1, 10) g)";

struct Statement {
  std::string name;
  std::string_view text;
  std::vector<std::string> parameters;
};

// Answers every read with the rows of one range, and discards writes.
class RecordedShard final : public ShardAccess {
 public:
  explicit RecordedShard(const MemoryCluster::Group& group) {
    for (const auto& [key, value] : group.rows) rows_.push_back({key, value});
  }

  Task<Result<std::optional<std::string_view>>> Read(std::string_view) override {
    co_return rows_[0].value;
  }
  Task<Result<LockedRow>> Lock(std::string_view, LockMode, LockWaitPolicy) override {
    co_return LockedRow{.value = rows_[0].value};
  }
  Task<Result<LockedRow>> ProbeRow(std::string_view) override {
    co_return LockedRow{.value = rows_[0].value};
  }
  Task<Result<bool>> ProbeLock(std::string_view, LockMode) override { co_return true; }
  void UndoLock(std::string_view, LockMode) override {}
  Task<Result<bool>> Insert(std::string_view, std::string_view, BucketId, RowChange) override {
    co_return true;
  }
  Status Write(std::string_view, std::optional<std::string_view>, BucketId, RowChange) override {
    return {};
  }
  std::unique_ptr<RowCursor> OpenCursor(KeyRange range) override {
    return std::make_unique<Cursor>(
        std::span(std::ranges::lower_bound(rows_, range.begin, {}, &KeyValue::key),
                  std::ranges::lower_bound(rows_, range.end, {}, &KeyValue::key)));
  }

 private:
  struct Cursor final : RowCursor {
    explicit Cursor(std::span<const KeyValue> range) : rows(range) {}
    Task<Result<std::span<const KeyValue>>> ReadRows(size_t max_row_count) override {
      const size_t row_count = std::min(max_row_count, rows.size());
      co_return std::exchange(rows, rows.subspan(row_count)).first(row_count);
    }
    std::span<const KeyValue> rows;
  };

  std::vector<KeyValue> rows_;
};

ResultChunk RunFragment(const Fragment& fragment, std::string_view arguments, ShardAccess& shard) {
  const std::unique_ptr<FragmentExecution> execution = *fragment.Start(arguments, 0, shard);
  while (true) {
    ResultChunk chunk = *RunSynchronously(execution->ProduceChunk());
    if (chunk.is_last) return chunk;
  }
}

void RegisterBenchmarks(TestDatabase& database, RecordedShard& shard, const Statement& statement) {
  MemoryCluster& cluster = database.GetCluster();
  database.Run(statement.text, statement.parameters);
  const std::string arguments = cluster.requests[0].arguments;
  const std::shared_ptr<const Fragment> fragment = *DecodeFragment(cluster.requests[0].code->bytes);
  const auto prepare = [&database, statement] {
    return *database.Prepare(statement.text, statement.parameters);
  };
  const auto add = [&](const std::string& prefix, const auto& run) {
    benchmark::RegisterBenchmark((prefix + statement.name).c_str(), run);
  };

  add("parse_bind_plan/", [=](benchmark::State& state) {
    while (state.KeepRunning()) prepare();
  });
  add("data_node/", [=, &shard](benchmark::State& state) {
    while (state.KeepRunning()) RunFragment(*fragment, arguments, shard);
  });
  add("coordinator/", [=, &database, &cluster, &shard](benchmark::State& state) {
    const PreparedQuery query = prepare();
    cluster.recorded_reply = RunFragment(*fragment, arguments, shard);
    const std::unique_ptr<Transaction> transaction = *RunSynchronously(cluster.Begin());
    for (RowBatch batch; state.KeepRunning();) {
      const std::unique_ptr<Execution> execution = database.Start(query, *transaction);
      while (!execution->IsFinished()) CHECK_OK(RunSynchronously(execution->ReadBatch(batch)));
    }
  });
}

}  // namespace
}  // namespace snapshard::sql

int main(int argument_count, char** arguments) {
  using namespace snapshard::sql;
  const Statement statements[] = {
      {"balance", "SELECT balance, status FROM accounts WHERE id = $1", {"7"}},
      {"lock", "SELECT balance FROM accounts WHERE id = $1 FOR UPDATE", {"7"}},
      {"update", "UPDATE accounts SET balance = balance + $1 WHERE id = $2", {"1", "7"}},
      {"insert",
       "INSERT INTO ledger_entries (account_id, transfer_id, amount) VALUES ($1, $2, $3)",
       {"8", "123456789012345678", "5"}},
      {"statement",
       "SELECT transfer_id, amount, created_at FROM ledger_entries WHERE account_id = $1 ORDER BY "
       "transfer_id DESC LIMIT 10",
       {"7"}},
      {"total_of_100000", "SELECT sum(balance) FROM accounts", {}},
      {"regions_of_100000",
       "SELECT region, count(*), sum(balance) FROM accounts GROUP BY region",
       {}},
  };
  TestDatabase database(1);
  CHECK_EQ(database.Run(kSchema), "10");
  const MemoryCluster::Group group = database.GetCluster().groups[0];
  RecordedShard shard(group);
  for (const Statement& statement : statements) RegisterBenchmarks(database, shard, statement);
  benchmark::Initialize(&argument_count, arguments);
  benchmark::RunSpecifiedBenchmarks();
}
