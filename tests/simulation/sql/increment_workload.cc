#include "simulation/sql/increment_workload.h"

#include <fmt/ranges.h>

namespace snapshard::simulation {
namespace {

using std::chrono::milliseconds;
using OperationResult = WalletOperation::Result;

constexpr int64_t kWalletCount = 3;
constexpr int64_t kUncheckedWalletId = 3;  // Only the conditions of its debits protect it.
constexpr int64_t kMaxAmount = 20;

// The placeholders are the partitioning of the table, and the initial balance.
constexpr std::string_view kSchema = R"(
CREATE TABLE wallets (
  id int PRIMARY KEY, balance bigint NOT NULL, posting_count int, cents numeric(12, 2), code int,
  last_token int, CHECK (id = 3 OR balance >= 0), UNIQUE (code, id)) {};
INSERT INTO wallets SELECT id, {}, 0, 0, id + 100 FROM generate_series(1, 3) id;
ALTER TABLE wallets ALTER balance SET (reservable = true), ALTER posting_count SET (reservable),
  ALTER cents SET (reservable = on);
CREATE TABLE postings (token int PRIMARY KEY, wallet_id int, amount int, is_triggered bool);
CREATE FUNCTION post(wallet int, delta int, token int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
  UPDATE wallets SET balance = balance + delta, posting_count = posting_count + 1,
    cents = cents + delta * 0.01 WHERE id = wallet AND balance + delta >= 0;
  IF NOT FOUND THEN RETURN 0; END IF;
  INSERT INTO postings VALUES (token, wallet, delta);
  RETURN 1;
END $$;
CREATE FUNCTION apply_posting() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  UPDATE wallets SET balance = balance + NEW.amount, posting_count = posting_count + 1,
    cents = cents + NEW.amount * 0.01 WHERE id = NEW.wallet_id;
  RETURN NULL;
END $$;
CREATE TRIGGER apply_posting AFTER INSERT ON postings FOR EACH ROW WHEN (NEW.is_triggered)
  EXECUTE FUNCTION apply_posting();
)";

constexpr std::string_view kPartitions = R"(PARTITION BY RANGE (id);
CREATE TABLE low_wallets PARTITION OF wallets FOR VALUES FROM (1) TO (3);
CREATE TABLE high_wallets PARTITION OF wallets DEFAULT)";

// A global index, and a foreign key to the hot rows.
constexpr std::string_view kUnpartitionedKeys =
    "; ALTER TABLE wallets ADD UNIQUE (code); "
    "ALTER TABLE postings ADD FOREIGN KEY (wallet_id) REFERENCES wallets";

// Each is valid whichever of the earlier ones have committed.
constexpr std::array kSchemaChanges = {
    "ALTER TABLE wallets ADD COLUMN IF NOT EXISTS note text DEFAULT 'none'",
    "ALTER TABLE wallets DROP CONSTRAINT IF EXISTS counted, ADD CONSTRAINT counted "
    "CHECK (posting_count >= 0)",
    "ALTER TABLE wallets ALTER cents RESET (reservable)",
    "ALTER TABLE wallets ALTER cents SET (reservable = true)",
    "ALTER TABLE wallets ALTER posting_count TYPE bigint",
    "ALTER TABLE wallets DROP COLUMN IF EXISTS note",
    "ALTER TABLE wallets ALTER posting_count TYPE int",
    "ALTER TABLE wallets REPLICA IDENTITY FULL",
    "GRANT UPDATE (cents) ON wallets TO PUBLIC"};

}  // namespace

// The statements of one operation. The first one decides its result.
struct IncrementWorkload::Step {
  WalletOperation operation;
  Statements statements;
  bool returns_update_count = false;  // As its only value, and not in its command tag.
};

// Sends the steps of one transaction, and records their results.
class IncrementWorkload::TransactionRunner {
 public:
  TransactionRunner(IncrementWorkload& workload, WireConnection& connection)
      : workload_(workload),
        connection_(connection),
        transaction_(workload.history_.transactions.emplace_back()) {}

  Task<bool> RunOneShot(Statement begin, std::vector<Step> steps) {
    Statements statements = {std::move(begin)};
    for (const Step& step : steps)
      std::ranges::copy(step.statements, std::back_inserter(statements));
    statements.push_back({"COMMIT"});
    transaction_.commit_request_event = ++workload_.last_event_;
    const Response response = co_await Send(std::move(statements));
    size_t index = 1;
    for (const Step& step : steps) {
      RecordResult(step, response, index, transaction_.commit_request_event);
      index += step.statements.size();
    }
    co_return co_await RecordOutcome(response);
  }

  Task<bool> RunInteractively(Statement begin, std::vector<Step> steps, bool is_read_committed) {
    const EventNumber start_event = ++workload_.last_event_;
    Response response = co_await Send(std::move(begin));
    for (const Step& step : steps) {
      if (!IsSuccess(response)) break;
      if (random_.IsOneIn(4))
        co_await Sleep(workload_.clients_.GetLoop(),
                       random_.GenerateDuration({}, milliseconds(20)));
      response = co_await RunStep(step, is_read_committed ? ++workload_.last_event_ : start_event);
    }
    if (IsSuccess(response) && random_.IsOneIn(10)) {
      response = co_await Send(Statement{fmt::format("SET LOCAL {}_timeout = {}",
                                                     random_.IsOneIn(2) ? "lock" : "statement",
                                                     workload_.GenerateInteger(1, 10))});
    }
    if (!IsSuccess(response) || random_.IsOneIn(8)) co_return co_await RollBack();
    transaction_.commit_request_event = ++workload_.last_event_;
    Task<Response> commit = Send(Statement{"COMMIT"}, /*is_interrupted=*/random_.IsOneIn(30));
    co_return co_await RecordOutcome(co_await commit);
  }

 private:
  static bool IsSuccess(const Response& response) {
    return !response.is_connection_lost && response.error.IsOk();
  }

  Task<Response> Send(Statement statement, bool is_interrupted = false) {
    return Send(Statements{std::move(statement)}, is_interrupted);
  }

  Task<Response> Send(Statements statements, bool is_interrupted = false) {
    Task<Response> request = connection_.SendRequest(statements, mode_);
    if (is_interrupted) {
      co_await Sleep(workload_.clients_.GetLoop(), random_.GenerateDuration({}, milliseconds(3)));
      connection_.Disconnect();
    }
    Response response = co_await request;
    if (response.error.IsOk()) co_return response;
    const Error& error = response.error.GetError();
    ++workload_.counts_[fmt::format("wallet error {}", error.code.GetText())];
    // Each increment that the escrow has admitted must succeed in its prepare.
    if (!testing::Matches(testing::MatchesRegex("23514|40...|08007|55P03|57..."))(
            std::string(error.code.GetText())) ||
        error.message.find("no longer applies") != std::string::npos)
      workload_.violation_ = MakeViolation("{}: {}", statements.back().text, error.message);
    co_return response;
  }

  Task<Response> RunStep(const Step& step, EventNumber request_event) {
    const bool has_savepoint = random_.IsOneIn(5);
    if (has_savepoint) {
      if (Response response = co_await Send(Statement{"SAVEPOINT s"}); !IsSuccess(response))
        co_return response;
    }
    Response response = co_await Send(step.statements[0]);
    WalletOperation& operation = RecordResult(step, response, 0, request_event);
    if (operation.result == OperationResult::kApplied && step.statements.size() > 1)
      response = co_await Send(step.statements[1]);
    if (!has_savepoint || response.is_connection_lost ||
        (IsSuccess(response) && random_.IsOneIn(2)))
      co_return response;
    operation.is_undone = true;
    co_return co_await Send(Statement{"ROLLBACK TO s"});
  }

  WalletOperation& RecordResult(const Step& step, const Response& response, size_t statement_index,
                                EventNumber request_event) {
    WalletOperation operation = step.operation;
    operation.request_event = request_event;
    operation.response_event = ++workload_.last_event_;
    for (const WalletOperation& earlier : transaction_.operations) {
      if (earlier.wallet_id == operation.wallet_id && !earlier.is_undone &&
          earlier.result == OperationResult::kApplied)
        operation.own_amount += earlier.amount;
    }
    const size_t completed_count = response.results.size() - 1;
    if (statement_index < completed_count) {
      ParseResult(step, response.results[statement_index], operation);
    } else if (statement_index == completed_count &&
               response.error.HasCode(sql_state::kCheckViolation)) {
      operation.result = OperationResult::kRefused;
    }
    return transaction_.operations.emplace_back(operation);
  }

  void ParseResult(const Step& step, const StatementResult& result, WalletOperation& operation) {
    if (operation.amount != 0) {
      const bool is_applied =
          step.returns_update_count ? result.rows.at(0).at(0) == "1" : result.row_count == 1;
      operation.result = is_applied ? OperationResult::kApplied : OperationResult::kRefused;
      return;
    }
    operation.result = OperationResult::kRead;
    operation.balance = std::stoll(result.rows.at(0).at(0));
    if (result.rows.size() == 1 && result.rows[0].at(1) == "t") return;
    workload_.violation_ =
        MakeViolation("P2: {} returned {}", step.statements[0].FormatText(), result.rows);
  }

  Task<bool> RecordOutcome(Response response) {
    if (IsSuccess(response)) {
      transaction_.outcome = Outcome::kCommitted;
      transaction_.acknowledgement_event = ++workload_.last_event_;
      ++workload_.counts_["wallet commits"];
      co_return true;
    }
    if (response.is_connection_lost ||
        response.error.HasCode(sql_state::kTransactionResolutionUnknown))
      transaction_.outcome = Outcome::kUnknown;
    co_return co_await RollBack();
  }

  Task<bool> RollBack() {
    if (connection_.IsOpen()) co_await Send(Statement{"ROLLBACK"});
    co_return false;
  }

  IncrementWorkload& workload_;
  WireConnection& connection_;
  WalletTransaction& transaction_;
  Random& random_ = workload_.random_;
  const QueryMode mode_ = random_.IsOneIn(3) ? QueryMode::kSimple : QueryMode::kPrepared;
};

IncrementWorkload::IncrementWorkload(SqlCluster& cluster, EventCounts& counts)
    : cluster_(cluster), counts_(counts) {
  history_.initial_balance = random_.IsOneIn(3) ? 1000 : 2 * kMaxAmount;
  std::string schema =
      fmt::format(kSchema, is_partitioned_ ? kPartitions : "", history_.initial_balance);
  if (!is_partitioned_) schema += kUnpartitionedKeys;
  const std::string replies = cluster.LogIn()->RunQuery(schema);
  if (replies.find("error") != std::string::npos) violation_ = MakeViolation("schema: {}", replies);
  const Duration max_pause = milliseconds(100 << random_.GenerateBelow(3));
  for (int64_t count = GenerateInteger(4, 10); count > 0; --count)
    clients_.AddClient(max_pause, std::bind_front(&IncrementWorkload::RunTransaction, this));
  // These make the coordinators take IDs ahead of use, which enables provisional snapshots.
  for (int count = random_.IsOneIn(3) ? 4 : 0; count > 0; --count) {
    clients_.AddClient(milliseconds(12), [this](WireConnection& connection) {
      return RunStatement("wallet empty transaction", "SELECT 1", connection);
    });
  }
  if (random_.IsOneIn(2)) {
    clients_.AddClient(milliseconds(2000),
                       std::bind_front(&IncrementWorkload::RunSchemaChange, this));
  }
}

std::string IncrementWorkload::GenerateKeyCondition(std::string_view id) {
  if (!random_.IsOneIn(4)) return fmt::format("id = {}", id);
  return is_partitioned_ ? fmt::format("code = {0} + 100 AND id = {0}", id)
                         : fmt::format("code = {} + 100", id);
}

IncrementWorkload::Step IncrementWorkload::GenerateUpdate(int64_t wallet_id, bool is_interactive) {
  const int64_t amount = GenerateInteger(1, kMaxAmount) * (random_.IsOneIn(2) ? 1 : -1);
  Step step{.operation = {.wallet_id = wallet_id, .amount = amount, .token = ++last_token_}};
  const std::vector<int64_t> parameters = {wallet_id, amount, last_token_};
  const bool has_condition = (wallet_id == kUncheckedWalletId && amount < 0) || random_.IsOneIn(4);
  if (has_condition && (!is_interactive || random_.IsOneIn(3))) {
    step.statements = {{"SELECT post($1, $2, $3)", parameters}};
    step.returns_update_count = true;
  } else if (!has_condition && random_.IsOneIn(6)) {
    step.statements = {{"INSERT INTO postings VALUES ($3, $1, $2, true)", parameters}};
  } else {
    step.statements = {
        {fmt::format("UPDATE wallets SET balance = balance + $2::int, posting_count = 1 + "
                     "posting_count, cents = cents + $2::int * 0.01, last_token = $3 WHERE {}{}{}",
                     GenerateKeyCondition("$1"), has_condition ? " AND balance >= 0 - $2::int" : "",
                     random_.IsOneIn(exclusive_period_) ? " RETURNING id" : ""),
         parameters},
        {"INSERT INTO postings VALUES ($3, $1, $2)", parameters}};
  }
  return step;
}

IncrementWorkload::Step IncrementWorkload::GenerateRead(int64_t wallet_id) {
  const bool locks_row = random_.IsOneIn(exclusive_period_ / 4 + 1);
  const std::string_view lock = locks_row ? (random_.IsOneIn(3) ? " FOR SHARE" : " FOR UPDATE")
                                : random_.IsOneIn(6) ? " FOR KEY SHARE"
                                                     : "";
  // A row that is locked for key share can be newer than the snapshot.
  const std::string comparison =
      lock == " FOR KEY SHARE" || random_.IsOneIn(3)
          ? fmt::format("balance = {} + 100 * cents", history_.initial_balance)
          : fmt::format(
                "(balance - {}, posting_count, 100 * cents) = (SELECT coalesce(sum(amount), "
                "0), count(*), coalesce(sum(amount), 0) FROM postings WHERE wallet_id = $1)",
                history_.initial_balance);
  const std::string condition = random_.IsOneIn(3) ? "id + 0 = $1" : GenerateKeyCondition("$1");
  return {
      .operation = {.wallet_id = wallet_id, .token = ++last_token_, .is_locking_read = locks_row},
      .statements = {
          {fmt::format("SELECT balance, {} FROM wallets WHERE {}{}", comparison, condition, lock),
           {wallet_id}}}};
}

Task<bool> IncrementWorkload::RunTransaction(WireConnection& connection) {
  const bool is_interactive = !random_.IsOneIn(exclusive_period_);
  const bool is_read_committed = !random_.IsOneIn(is_interactive ? exclusive_period_ : 2);
  std::vector<Step> steps;
  for (int64_t count = GenerateInteger(1, 4); count > 0; --count) {
    const int64_t wallet_id = GenerateInteger(1, kWalletCount);
    steps.push_back(random_.IsOneIn(4) ? GenerateRead(wallet_id)
                                       : GenerateUpdate(wallet_id, is_interactive));
  }
  Statement begin{is_read_committed ? "BEGIN ISOLATION LEVEL READ COMMITTED"
                                    : "BEGIN ISOLATION LEVEL REPEATABLE READ"};
  TransactionRunner runner(*this, connection);
  Task<bool> run = is_interactive ? runner.RunInteractively(std::move(begin), std::move(steps),
                                                            is_read_committed)
                                  : runner.RunOneShot(std::move(begin), std::move(steps));
  co_return co_await run;
}

Task<bool> IncrementWorkload::RunStatement(const char* name, const char* text,
                                           WireConnection& connection) {
  const Statements statements = {{text}};
  co_return clients_.CountOutcome(name,
                                  co_await connection.SendRequest(statements, QueryMode::kSimple));
}

Task<bool> IncrementWorkload::RunSchemaChange(WireConnection& connection) {
  return RunStatement("wallet DDL", kSchemaChanges[schema_change_count_++ % kSchemaChanges.size()],
                      connection);
}

Task<bool> IncrementWorkload::ReadFinalState(WireConnection& connection) {
  // The locks wait for the transactions whose outcomes are unknown.
  const Statements statements = {{"SELECT id, balance FROM wallets FOR UPDATE"},
                                 {"SELECT token, amount FROM postings"}};
  const Response response = co_await connection.SendRequest(statements, QueryMode::kSimple);
  if (!clients_.CountOutcome("wallet final read", response)) co_return false;
  for (const auto& row : response.results[0].rows)
    history_.final_balances[std::stoll(row[0])] = std::stoll(row[1]);
  for (const auto& row : response.results[1].rows)
    history_.final_amounts[std::stoll(row[0])] = std::stoll(row[1]);
  co_return true;
}

Status IncrementWorkload::Finish() {
  RETURN_IF_ERROR(violation_);
  if (!clients_.FinishClients()) return MakeViolation("P5: a wallet client never finishes");
  clients_.AddClient(milliseconds(20), std::bind_front(&IncrementWorkload::ReadFinalState, this));
  if (!clients_.FinishClients()) return MakeViolation("P5: a wallet stays locked");
  RETURN_IF_ERROR(violation_);
  return CheckIncrementHistory(history_);
}

}  // namespace snapshard::simulation
