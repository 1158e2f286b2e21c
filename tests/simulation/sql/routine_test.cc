// Runs transfers through functions with handlers, triggers and partitions, at all three isolation
// levels, beside DDL that preserves the meaning of those objects. In every snapshot, the balances,
// the entries and the trigger's counts must agree.

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <chrono>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "simulation/environment/seeds.h"
#include "simulation/sql/client_set.h"

namespace snapshard::simulation {
namespace {

using std::chrono::milliseconds;
using Texts = std::vector<std::string>;

constexpr int kAccountCount = 8;
constexpr int kPartitionCount = 2;
// Concurrent transfers share a batch, so their triggers race to insert its row.
constexpr int kTransfersPerBatch = 3;
constexpr std::string_view kLevels[] = {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"};

constexpr std::string_view kTables = R"(
  CREATE TABLE accounts (id int PRIMARY KEY, spare_0 int DEFAULT 7, spare_1 int DEFAULT 9,
                         balance int CHECK (balance >= -100));
  CREATE TABLE entries (account int, month int, id int, batch int, amount int,
                        PRIMARY KEY (account, month, id)) PARTITION BY LIST (month);
  CREATE TABLE entries_0 PARTITION OF entries FOR VALUES IN (0);
  CREATE TABLE entries_1 PARTITION OF entries FOR VALUES IN (1);
  CREATE TABLE batches (id int PRIMARY KEY, entry_count int);
  INSERT INTO accounts (id, balance) SELECT generate_series(0, 7), 0)";

constexpr std::string_view kCountFunction = R"(
  CREATE OR REPLACE FUNCTION count_entry() RETURNS trigger LANGUAGE plpgsql AS ' BEGIN
    INSERT INTO batches VALUES (NEW.batch, 1);
    RETURN NEW;
  EXCEPTION WHEN unique_violation THEN
    UPDATE batches SET entry_count = entry_count + 1 WHERE id = NEW.batch;
    IF NOT FOUND AND current_setting(''transaction_isolation'') <> ''read committed'' THEN
      RAISE serialization_failure;
    END IF;
    RETURN NEW;
  END ')";

constexpr std::string_view kPostFunction = R"(
  CREATE OR REPLACE FUNCTION post(account_id int, entry_month int, entry_id int, entry_batch int,
                                  change int, names_partition bool)
  RETURNS void LANGUAGE plpgsql AS ' DECLARE account_row accounts%ROWTYPE; BEGIN
    SELECT * INTO STRICT account_row FROM accounts WHERE id = account_id FOR UPDATE;
    UPDATE accounts SET balance = account_row.balance + change WHERE id = account_id;
    IF NOT names_partition THEN
      INSERT INTO entries VALUES (account_id, entry_month, entry_id, entry_batch, change);
    ELSIF entry_month = 0 THEN
      INSERT INTO entries_0 VALUES (account_id, 0, entry_id, entry_batch, change);
    ELSE
      INSERT INTO entries_1 VALUES (account_id, 1, entry_id, entry_batch, change);
    END IF;
  END ')";

// If the second account is overdrawn, the handler undoes the first one's entry and its trigger.
constexpr std::string_view kTransferFunction = R"(
  CREATE OR REPLACE FUNCTION transfer(first_id int, second_id int, month int, id int, batch int,
                                      amount int, names_partition bool)
  RETURNS bool LANGUAGE plpgsql AS ' BEGIN
    PERFORM post(first_id, month, id, batch, amount, names_partition);
    PERFORM post(second_id, month, id, batch, -amount, names_partition);
    RETURN true;
  EXCEPTION WHEN check_violation THEN
    RETURN false;
  END ')";

constexpr std::string_view kRewriteFunction = R"(
  CREATE FUNCTION rewrite(account_id int, old_balance int) RETURNS void LANGUAGE plpgsql AS ' BEGIN
    UPDATE accounts SET balance = old_balance WHERE id = account_id;
  END ')";

// At READ COMMITTED, its loop makes a one-shot transaction of a call that has read without a lock.
// It stores a wrong balance if its last statement misses a transfer that the loop has waited for.
constexpr std::string_view kSweepFunction = R"(
  CREATE FUNCTION sweep(last_id int, account_id int) RETURNS void LANGUAGE plpgsql AS '
  DECLARE item record; BEGIN
    PERFORM FROM batches WHERE id = last_id;
    FOR item IN SELECT n FROM generate_series(0, last_id) n LOOP
      UPDATE accounts SET balance = balance + 1 WHERE id = item.n;
      UPDATE accounts SET balance = balance - 1 WHERE id = item.n;
    END LOOP;
    IF account_id <= last_id THEN
      SELECT coalesce(sum(amount), 0) AS total INTO item FROM entries WHERE account = account_id;
      UPDATE accounts SET balance = item.total WHERE id = account_id;
    END IF;
  END ')";

std::string MakeTriggerDefinition(std::string_view timing) {
  return fmt::format(
      "CREATE TRIGGER count_entry {} INSERT ON entries FOR EACH ROW EXECUTE FUNCTION count_entry()",
      timing);
}

// Returns a query that has a row for each violated invariant.
std::string MakeAudit(std::string_view entries) {
  return fmt::format(
      "SELECT 'account', id, balance, total FROM accounts LEFT JOIN (SELECT account, sum(amount)"
      " total FROM {0} e GROUP BY 1) s ON account = id WHERE balance <> coalesce(total, 0)"
      " UNION ALL SELECT 'batch', batch, entry_count, total FROM batches FULL JOIN (SELECT batch,"
      " count(*) total FROM {0} e GROUP BY 1) s ON batch = id"
      " WHERE entry_count IS DISTINCT FROM total"
      " UNION ALL SELECT 'transfer', id, sum(amount), count(*) FROM {0} e GROUP BY id"
      " HAVING sum(amount) <> 0 OR count(*) <> 2",
      entries);
}

class RoutineWorkload {
 public:
  RoutineWorkload(SqlCluster& cluster, EventCounts& counts)
      : cluster_(cluster), counts_(counts), clients_(cluster, counts) {
    const std::string schema =
        fmt::format("{};{};{};{};{};{}", kTables, kCountFunction, kPostFunction, kTransferFunction,
                    kSweepFunction, MakeTriggerDefinition("AFTER"));
    EXPECT_THAT(cluster.LogIn()->RunQuery(schema), testing::EndsWith("CREATE TRIGGER;Z;"));
    for (int count = 0; count < 4; ++count) AddClient(100, &RoutineWorkload::RunTransfer);
    AddClient(100, &RoutineWorkload::RunRecomputation);
    AddClient(100, &RoutineWorkload::RunBatchLock);
    for (int count = 0; count < 2; ++count) AddClient(400, &RoutineWorkload::RunSweep);
    AddClient(400, &RoutineWorkload::RunAudit);
    AddClient(600, &RoutineWorkload::RunMigration);
  }

  // Adds transactions that call a function for each account, and so conflict on several rows.
  void AddBatchClients() {
    EXPECT_EQ(cluster_.LogIn()->RunQuery(kRewriteFunction), "CREATE FUNCTION;Z;");
    for (int count = 0; count < 2; ++count) AddClient(200, &RoutineWorkload::RunRewrite);
  }

  // Requires that the faults have ended.
  void Finish() {
    ASSERT_TRUE(clients_.FinishClients());
    ClientSet auditors(cluster_, counts_);
    auditors.AddClient(milliseconds(100), std::bind_front(&RoutineWorkload::RunAudit, this));
    EXPECT_TRUE(auditors.FinishClients());
  }

 private:
  void AddClient(int max_pause_ms, Task<bool> (RoutineWorkload::*run)(WireConnection&)) {
    clients_.AddClient(milliseconds(max_pause_ms), std::bind_front(run, this));
  }

  std::string_view ChooseLevel() { return kLevels[random_.GenerateBelow(std::size(kLevels))]; }

  std::string_view ChooseEntrySource() {
    return random_.IsOneIn(2) ? "entries" : "(TABLE entries_0 UNION ALL TABLE entries_1)";
  }

  // Sends the transaction whole, or one statement at a time. Result 0 is that of BEGIN.
  Task<Response> RunTransaction(WireConnection& connection, std::string_view name,
                                std::string_view level, Texts texts) {
    std::vector<Statement> statements = {{fmt::format("BEGIN ISOLATION LEVEL {}", level)}};
    for (std::string& text : texts) statements.push_back({std::move(text)});
    statements.push_back({"COMMIT"});
    const auto request_size = random_.IsOneIn(2) ? 1 : std::ssize(statements);
    const QueryMode mode = random_.IsOneIn(2) ? QueryMode::kSimple : QueryMode::kUnnamed;
    std::vector<StatementResult> results;
    Response response;
    for (auto first = statements.begin(); first != statements.end(); first += request_size) {
      const std::vector<Statement> request(first, first + request_size);
      response = co_await connection.SendRequest(request, mode);
      if (!HasSucceeded(response)) break;
      results.insert(results.end(), response.results.begin(), response.results.end() - 1);
    }
    if (!clients_.CountOutcome(name, response) && connection.IsOpen()) {
      const std::vector<Statement> rollback = {{"ROLLBACK"}};
      co_await connection.SendRequest(rollback, QueryMode::kSimple);
    }
    response.results = std::move(results);
    co_return response;
  }

  static bool HasSucceeded(const Response& response) {
    return response.error.IsOk() && !response.is_connection_lost;
  }

  Task<bool> RunTransfer(WireConnection& connection) {
    const int id = next_transfer_id_++;
    const uint64_t first_id = random_.GenerateBelow(kAccountCount - 1);
    const uint64_t second_id = first_id + 1 + random_.GenerateBelow(kAccountCount - 1 - first_id);
    const uint64_t month = random_.GenerateBelow(kPartitionCount);
    const int amount = static_cast<int>(random_.GenerateBelow(161)) - 80;
    const bool names_partition = random_.GenerateBelow(2) < partition_name_frequency_;
    Texts texts = {fmt::format("SELECT transfer({}, {}, {}, {}, {}, {}, {})", first_id, second_id,
                               month, id, id / kTransfersPerBatch, amount, names_partition)};
    const Response response =
        co_await RunTransaction(connection, "transfer", ChooseLevel(), std::move(texts));
    if (HasSucceeded(response)) {
      is_stored_by_id_[id] = response.results.at(1).rows.at(0).at(0) == "t";
      ++counts_[is_stored_by_id_[id] ? "accepted transfers" : "declined transfers"];
    } else if (!response.is_connection_lost &&
               response.error.GetError().code.GetText() != "08007") {
      is_stored_by_id_[id] = false;
    }
    co_return HasSucceeded(response);
  }

  // Stores a wrong balance if it misses the entry of a transfer for whose lock it has waited.
  Task<bool> RunRecomputation(WireConnection& connection) {
    const uint64_t id = random_.GenerateBelow(kAccountCount);
    Texts texts = {
        fmt::format("UPDATE accounts SET balance = (SELECT coalesce(sum(amount), 0) FROM {0} e"
                    " WHERE account = {1}) WHERE id = {1}",
                    ChooseEntrySource(), id)};
    co_return HasSucceeded(
        co_await RunTransaction(connection, "recomputation", ChooseLevel(), std::move(texts)));
  }

  // Some loops end with an account that does not exist.
  Task<bool> RunSweep(WireConnection& connection) {
    Texts texts = {fmt::format("SELECT sweep({}, {})", random_.GenerateBetween(2, kAccountCount),
                               random_.GenerateBelow(kAccountCount))};
    co_return HasSucceeded(
        co_await RunTransaction(connection, "sweep", kLevels[0], std::move(texts)));
  }

  // If it committed after an outdated read, it would undo a transfer.
  Task<bool> RunRewrite(WireConnection& connection) {
    constexpr std::string_view kFirstStatements[] = {"SELECT 1", "SELECT pg_advisory_xact_lock(1)",
                                                     "LOCK TABLE batches IN ROW SHARE MODE"};
    Texts texts = {std::string(kFirstStatements[random_.GenerateBelow(3)]),
                   "SELECT rewrite(id, balance) FROM (TABLE accounts ORDER BY id) sorted"};
    const std::string_view level = kLevels[1 + random_.GenerateBelow(2)];
    co_return HasSucceeded(co_await RunTransaction(connection, "rewrite", level, std::move(texts)));
  }

  // The trigger's insertion then meets a duplicate that is locked, but not modified.
  Task<bool> RunBatchLock(WireConnection& connection) {
    Texts texts = {fmt::format("SELECT FROM batches WHERE id >= {} FOR KEY SHARE",
                               next_transfer_id_ / kTransfersPerBatch - 1),
                   "SELECT pg_sleep(0.02)"};
    co_return HasSucceeded(
        co_await RunTransaction(connection, "lock", ChooseLevel(), std::move(texts)));
  }

  Task<bool> RunAudit(WireConnection& connection) {
    const std::map<int, bool> is_stored_by_id = is_stored_by_id_;
    Texts texts = {MakeAudit(ChooseEntrySource()),
                   fmt::format("SELECT DISTINCT id FROM {} e", ChooseEntrySource())};
    const Response response =
        co_await RunTransaction(connection, "audit", ChooseLevel(), std::move(texts));
    if (!HasSucceeded(response)) co_return false;
    if (has_violation_) co_return true;
    std::set<int> stored_ids;
    for (const auto& row : response.results.at(2).rows) stored_ids.insert(std::stoi(row.at(0)));
    auto violations = response.results.at(1).rows;
    for (const auto [id, is_stored] : is_stored_by_id) {
      if (stored_ids.contains(id) != is_stored)
        violations.push_back({is_stored ? "lost transfer" : "failed transfer", std::to_string(id)});
    }
    EXPECT_THAT(violations, testing::IsEmpty());
    has_violation_ = !violations.empty();
    co_return true;
  }

  Texts GenerateMigration(std::string_view level) {
    const uint64_t month = random_.GenerateBelow(kPartitionCount);
    const std::string partition = fmt::format("entries_{}", month);
    const std::string table = random_.IsOneIn(2) ? "entries" : partition;
    const std::string attachment =
        fmt::format("ALTER TABLE entries ATTACH PARTITION {} FOR VALUES IN ({})", partition, month);
    switch (random_.GenerateBelow(7)) {
      case 0:  // Moves the column `balance` within the row type.
        return {fmt::format("ALTER TABLE accounts DROP spare_{}", month),
                fmt::format("ALTER TABLE accounts ADD spare_{} int DEFAULT 11", month)};
      case 1:
        return {std::string(kCountFunction), std::string(kPostFunction),
                std::string(kTransferFunction)};
      case 2:
        return {"DROP TRIGGER count_entry ON entries",
                MakeTriggerDefinition(random_.IsOneIn(2) ? "BEFORE" : "AFTER")};
      case 3:
        return {"DROP INDEX IF EXISTS by_batch",
                fmt::format("CREATE INDEX by_batch ON {} (batch)", table)};
      case 4:
        return {"ALTER TABLE entries DROP CONSTRAINT IF EXISTS has_amount",
                "ALTER TABLE entries ADD CONSTRAINT has_amount CHECK (amount IS NOT NULL)"};
      case 5:
        return {fmt::format("ALTER TABLE entries DETACH PARTITION {}", partition), attachment};
      default:  // Replaces a partition by a copy. Only READ COMMITTED needs a lock for that.
        return {
            level == "READ COMMITTED" ? fmt::format("LOCK TABLE {}", table) : "SELECT 1",
            fmt::format("CREATE TABLE replacement (LIKE {} INCLUDING CONSTRAINTS)", table),
            fmt::format("INSERT INTO replacement SELECT * FROM {} WHERE month = {}", table, month),
            fmt::format("DROP TABLE {}", partition),
            fmt::format("ALTER TABLE replacement RENAME TO {}", partition),
            attachment};
    }
  }

  Task<bool> RunMigration(WireConnection& connection) {
    const std::string_view level = ChooseLevel();
    co_return HasSucceeded(
        co_await RunTransaction(connection, "migration", level, GenerateMigration(level)));
  }

  SqlCluster& cluster_;
  EventCounts& counts_;
  Random& random_ = cluster_.simulation.GetRandom();
  // Transfers name the partition never (0), half of the time (1) or always (2).
  const uint64_t partition_name_frequency_ = random_.GenerateBelow(3);
  int next_transfer_id_ = 0;
  std::map<int, bool> is_stored_by_id_;  // The transfers whose outcome is known.
  bool has_violation_ = false;           // Later audits would repeat it.
  ClientSet clients_;
};

void RunSeeds(uint64_t seed_count, bool has_faults, bool has_batches = false) {
  EventCounts counts;
  ForEachSeed(seed_count, [&](uint64_t seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SqlCluster cluster(GenerateClusterOptions(seed));
    FaultInjector faults(cluster.deployment);
    RoutineWorkload workload(cluster, counts);
    if (has_batches) workload.AddBatchClients();
    if (has_faults) {
      InjectRandomFaults(cluster, faults, counts, /*gap_factor=*/4);
    } else {
      cluster.simulation.RunFor(std::chrono::seconds(6));
    }
    workload.Finish();
  });
  fmt::print("totals: {}\n", counts);
}

TEST(RandomRoutineTest, KeepsTheLedgerUnderFaults) { RunSeeds(12, /*has_faults=*/true); }

TEST(RandomRoutineTest, KeepsTheLedgerWithoutFaults) { RunSeeds(8, /*has_faults=*/false); }

TEST(RandomRoutineTest, KeepsTheLedgerBesideRetriedBatches) {
  RunSeeds(4, /*has_faults=*/false, /*has_batches=*/true);
  RunSeeds(4, /*has_faults=*/true, /*has_batches=*/true);
}

}  // namespace
}  // namespace snapshard::simulation
