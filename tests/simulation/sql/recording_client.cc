#include "simulation/sql/recording_client.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstdlib>

#include "common/logging.h"

namespace snapshard::simulation {
namespace {

using enum StatementType;
using std::chrono::milliseconds;

constexpr int kMaxAttemptCount = 4;

bool IsLogEnabled() {
  static const bool is_enabled = std::getenv("SNAPSHARD_SIMULATION_LOG") != nullptr;
  return is_enabled;
}

bool EndsTransaction(const Statement& statement) {
  return statement.type == kCommit || statement.type == kRollBack;
}

// `statements` are those of the current request, which `record` does not contain yet.
bool IsImplicit(std::span<const Statement> statements, const TransactionRecord& record) {
  return record.statements.empty() && statements.front().type != kBegin;
}

// Makes some statements find their accounts by a scan, so that they run again after a wait.
void AddScans(Statements& statements, Random& random) {
  constexpr std::string_view kCondition = "WHERE id ";
  for (Statement& statement : statements) {
    const size_t offset = statement.text.find(kCondition);
    if (offset != std::string::npos && statement.text.find("accounts") != std::string::npos &&
        random.IsOneIn(4))
      statement.text.insert(offset + kCondition.size(), "+ 0 ");
  }
}

void AddTableLocks(Statements& statements) {
  for (size_t index = 0; index < statements.size(); ++index) {
    if (!statements[index].precedes_truncation) continue;
    const Statement lock{fmt::format("LOCK TABLE {}", GetTableName(statements[index].table))};
    statements.insert(statements.begin() + static_cast<ptrdiff_t>(index++), lock);
  }
}

}  // namespace

RecordingClient::RecordingClient(SqlCluster& cluster, EventLoop& loop, History& history,
                                 const ClientOptions& options)
    : cluster_(cluster),
      loop_(loop),
      history_(history),
      random_(cluster.simulation.GetRandom()),
      options_(options),
      interruption_timer_(loop.CreateTimer([this] { InterruptSession(); })) {}

Task<Outcome> RecordingClient::RunTransaction(Statements statements) {
  if (options_.is_read_committed) {
    AddScans(statements, random_);
    AddTableLocks(statements);
  }
  const Form form = GenerateForm(statements);
  // Online builds are rare, and have the most steps.
  const bool is_build = form.is_implicit && statements.front().table == Table::kSchemaObjects;
  co_await PrepareSession(ShouldInterrupt() ||
                          (is_build && options_.interruption_period > 0 && random_.IsOneIn(2)));
  for (int attempt_count = 1;; ++attempt_count) {
    TransactionRecord& record = history_.AddTransaction();
    record.is_read_committed = options_.is_read_committed;
    const Status error = co_await RunAttempt(statements, form, record);
    record.end_event = history_.AddEvent();
    if (record.outcome != Outcome::kAborted || !error.HasCode(sql_state::kSerializationFailure) ||
        !connection_->IsOpen() || attempt_count == kMaxAttemptCount || random_.IsOneIn(5)) {
      co_return record.outcome;
    }
  }
}

Task<> RecordingClient::RunCall(StatementCall call) {
  co_await PrepareSession(ShouldInterrupt());
  TransactionRecord& record = history_.AddTransaction();
  record.is_read_committed = true;
  const Statement query = call.MakeQuery();
  if (IsLogEnabled()) LogInfo("T{} sends {}", record.number, query.FormatText());
  if (ShouldInterrupt()) ScheduleInterruption();
  record.last_request_event = history_.AddEvent();
  record.commit_request_event = history_.AddEvent();
  Response response = co_await connection_->SendRequest(
      {&query, 1}, random_.IsOneIn(2) ? QueryMode::kSimple : QueryMode::kUnnamed);
  Statements statements = call.statements;
  statements.push_back({.text = "COMMIT", .type = kCommit});
  if (response.error.IsOk() && !response.is_connection_lost) {
    response.results = call.SplitResult(response.results.front());
    response.results.resize(statements.size() + 1);
  } else if (response.error.IsOk() ||
             response.error.HasCode(sql_state::kTransactionResolutionUnknown)) {
    response.results = {StatementResult()};
  } else if (response.error.GetError().code.GetText().starts_with("23")) {
    // The error does not tell which statement has violated a constraint.
    statements = {{.text = "ROLLBACK", .type = kRollBack}};
    response = {.results = {StatementResult(), StatementResult()}};
  } else {
    statements = {query, statements.back()};
    response.results = {StatementResult()};
  }
  RecordResponse(statements, response, record);
  record.end_event = history_.AddEvent();
}

RecordingClient::Form RecordingClient::GenerateForm(Statements& statements) {
  constexpr std::array kModes = {QueryMode::kSimple, QueryMode::kUnnamed, QueryMode::kPrepared,
                                 QueryMode::kPrepared};
  // A request ends after one in this many statements; 0 sends the transaction whole.
  constexpr std::array<uint64_t, 5> kRequestPeriods = {0, 0, 1, 1, 2};
  const uint64_t request_period =
      options_.sends_only_whole_transactions || (statements.size() == 1 && random_.IsOneIn(2))
          ? 0
          : random_.Choose(kRequestPeriods);
  const bool needs_block = std::ranges::any_of(statements, [](const Statement& statement) {
    return statement.type == kSavepoint || statement.continues_fetch ||
           statement.text.starts_with("LOCK");
  });
  Form form{.mode = random_.Choose(kModes),
            .is_implicit = request_period == 0 && !needs_block &&
                           (statements.size() == 1 || random_.IsOneIn(3)),
            .omits_sync = random_.IsOneIn(10)};
  if (!form.is_implicit) statements.insert(statements.begin(), {.text = "BEGIN", .type = kBegin});
  const bool rolls_back =
      !form.is_implicit && options_.interruption_period > 0 && random_.IsOneIn(10);
  statements.push_back(
      {.text = rolls_back ? "ROLLBACK" : "COMMIT", .type = rolls_back ? kRollBack : kCommit});
  for (const Statement& statement : statements) {
    form.ends_request.push_back(EndsTransaction(statement) ||
                                (request_period > 0 && random_.IsOneIn(request_period)));
  }
  return form;
}

Task<Status> RecordingClient::RunAttempt(const Statements& statements, const Form& form,
                                         TransactionRecord& record) {
  for (size_t index = 0; index < statements.size();) {
    size_t statement_count = 1;
    while (!form.ends_request[index + statement_count - 1]) ++statement_count;
    Response response = co_await SendRequest({&statements[index], statement_count}, form, record);
    index += response.results.size() - 1;
    const Status error = response.error;
    if (error.IsOk() && !response.is_connection_lost) continue;

    const auto boundary =
        std::ranges::find_first_of(std::span(statements).subspan(index),
                                   std::array{kSavepoint, kReleaseSavepoint}, {}, &Statement::type);
    index = std::to_address(boundary) - statements.data();
    const bool has_savepoint = index < statements.size() && boundary->type == kReleaseSavepoint;
    if (response.transaction_indicator == 'E' && has_savepoint) {
      response = co_await SendRequest({{{.text = "ROLLBACK TO s", .type = kRollBackToSavepoint}}},
                                      form, record);
      if (response.error.IsOk() && !response.is_connection_lost) continue;
    }
    while (response.transaction_indicator == 'E' || response.transaction_indicator == 'T') {
      response =
          co_await SendRequest({{{.text = "ROLLBACK", .type = kRollBack}}}, {form.mode}, record);
    }
    co_return error;
  }
  co_return Status();
}

Task<Response> RecordingClient::SendRequest(std::span<const Statement> statements, const Form& form,
                                            TransactionRecord& record) {
  if (!record.statements.empty() && random_.IsOneIn(2)) {
    // A long pause keeps the transaction's snapshot and locks across DDL or a failover.
    const bool is_long = options_.interruption_period > 0 && random_.IsOneIn(40);
    co_await Sleep(
        loop_, random_.GenerateDuration({}, is_long ? milliseconds(random_.IsOneIn(8) ? 2000 : 300)
                                                    : options_.max_pause));
  }
  if (IsLogEnabled()) {
    LogInfo("T{} sends {} statements to session {}: mode={} implicit={}", record.number,
            statements.size(), connection_->GetProcessId(), static_cast<int>(form.mode),
            form.is_implicit);
    for (const Statement& statement : statements) {
      LogInfo("T{} sends {}", record.number, statement.FormatText());
    }
  }
  if (ShouldInterrupt()) ScheduleInterruption();
  record.last_request_event = history_.AddEvent();
  if (statements.back().type == kCommit) record.commit_request_event = history_.AddEvent();
  Response response = co_await connection_->SendRequest(
      statements.first(statements.size() - (form.is_implicit ? 1 : 0)), form.mode,
      form.omits_sync && !EndsTransaction(statements.back()));
  if (form.is_implicit && response.error.IsOk() && !response.is_connection_lost)
    response.results.emplace_back();
  RecordResponse(statements, response, record);
  CheckTransactionIndicator(response, record);
  co_return response;
}

void RecordingClient::RecordResponse(std::span<const Statement> statements,
                                     const Response& response, TransactionRecord& record) {
  const size_t completed_count = response.results.size() - 1;
  if (completed_count > statements.size() ||
      (completed_count == statements.size()
           ? !response.error.IsOk()
           : response.error.IsOk() && !response.is_connection_lost)) {
    Panic(fmt::format("protocol: T{} got {} completions and {} for {} statements", record.number,
                      completed_count, response.error.ToString(), statements.size()));
  }
  const EventNumber event = history_.AddEvent();
  const bool is_commit_unknown = response.error.HasCode(sql_state::kTransactionResolutionUnknown);
  if (is_commit_unknown) {
    // It replaces either all results of its request, or only the last completion. The commit of an
    // implicit transaction has no completion of its own.
    const size_t last_index = statements.size() - (IsImplicit(statements, record) ? 2 : 1);
    const bool has_result = completed_count > 0 || !response.results.front().rows.empty();
    if (statements.back().type != kCommit || (has_result && completed_count != last_index)) {
      history_.violations.push_back(fmt::format("T{} got 08007 after {} of {} statements",
                                                record.number, completed_count, statements.size()));
    }
  }
  const size_t executed_count =
      response.error.IsOk() || is_commit_unknown ? statements.size() : completed_count + 1;
  for (size_t index = 0; index < executed_count; ++index) {
    StatementResult result = index <= completed_count ? response.results[index] : StatementResult();
    if (index >= completed_count) {
      if (index == completed_count) result.status = response.error;
      result.is_lost = result.status.IsOk();
    }
    if (IsLogEnabled()) {
      LogInfo("T{} {} -> {} {}", record.number, statements[index].FormatText(),
              result.is_lost ? "lost" : result.status.ToString(), result.rows);
    }
    if (result.status.HasCode(sql_state::kTransactionResolutionUnknown)) {
      record.outcome = Outcome::kUnknown;
      result.is_lost = true;  // In an implicit transaction, it replaces a statement's completion.
    } else if (statements[index].type == kCommit && result.status.IsOk()) {
      record.outcome = result.is_lost ? Outcome::kUnknown : Outcome::kCommitted;
    }
    record.AddStatement(statements[index], std::move(result), event);
  }
}

void RecordingClient::CheckTransactionIndicator(const Response& response,
                                                const TransactionRecord& record) {
  const StatementRecord& first = record.statements.front();
  const bool has_failed = !response.error.IsOk();
  std::string_view expected_indicators = has_failed ? "E" : "T";
  if (first.statement.type != kBegin || !first.result.IsCompleted()) {
    expected_indicators = "I";
  } else if (EndsTransaction(record.statements.back().statement)) {
    // A cancellation can precede the execution of COMMIT or ROLLBACK.
    expected_indicators = response.error.HasCode(sql_state::kQueryCanceled) ? "IE" : "I";
  }
  const char indicator = response.transaction_indicator;
  if (indicator == 0 || expected_indicators.find(indicator) != std::string_view::npos) return;
  history_.violations.push_back(fmt::format("T{} got the transaction indicator {}, expected {}",
                                            record.number, indicator, expected_indicators));
}

Task<std::unique_ptr<WireConnection>> RecordingClient::Connect() {
  while (true) {
    const NodeId coordinator_id = GetCoordinatorId(options_.coordinator_index.value_or(
        random_.GenerateBelow(cluster_.GetOptions().coordinator_count)));
    if (cluster_.GetNode(coordinator_id).IsRunning()) {
      auto connection = std::make_unique<WireConnection>(cluster_, loop_, coordinator_id, history_);
      co_await connection->LogIn(options_.is_read_committed);
      if (connection->IsOpen()) co_return connection;
    }
    co_await Sleep(loop_, milliseconds(50));
  }
}

Task<> RecordingClient::PrepareSession(bool sets_timeout) {
  constexpr std::array kTimeoutNames = {"statement", "statement", "statement", "lock",
                                        "idle_in_transaction_session"};
  if (std::exchange(has_timeout_, false)) {
    const Response response =
        co_await connection_->SendRequest({{{"RESET ALL"}}}, QueryMode::kSimple);
    if (!response.error.IsOk()) connection_.reset();
  }
  if (connection_ == nullptr || !connection_->IsOpen()) connection_ = co_await Connect();
  if (!sets_timeout) co_return;
  has_timeout_ = true;
  const Statement statement{fmt::format("SET {}_timeout = {}", random_.Choose(kTimeoutNames),
                                        1 + GenerateInterruptionDelay() / milliseconds(1))};
  co_await connection_->SendRequest({&statement, 1}, QueryMode::kSimple);
}

bool RecordingClient::ShouldInterrupt() {
  return options_.interruption_period > 0 && random_.IsOneIn(options_.interruption_period);
}

// From a part of one round trip to several commits.
Duration RecordingClient::GenerateInterruptionDelay() {
  const SimulationOptions& options = cluster_.simulation.GetOptions();
  const Duration step_time = 4 * options.packet_delay.typical + options.flush_delay.typical +
                             2 * options.worker_delay.typical;
  return random_.GenerateDuration({}, step_time * (1 << random_.GenerateBelow(7)));
}

void RecordingClient::ScheduleInterruption() {
  const Duration delay = GenerateInterruptionDelay();
  if (random_.IsOneIn(2)) return interruption_timer_->Start(delay);
  // A busy loop handles an interruption in the same turn as the replies that the session awaits. A
  // pause makes such a long turn.
  Simulation& simulation = cluster_.simulation;
  const Duration packet_delay = simulation.GetOptions().packet_delay.typical;
  const Duration turn_time = random_.GenerateDuration({}, 4 * packet_delay + milliseconds(5));
  interruption_timer_->Start(delay + turn_time);
  simulation.Schedule(
      delay, [=, &simulation, &node = cluster_.GetNode(connection_->GetCoordinatorId())] {
        if (node.IsPaused()) return;
        node.Pause();
        simulation.Schedule(turn_time + 3 * packet_delay, [&node] { node.Resume(); });
      });
}

void RecordingClient::InterruptSession() {
  if (connection_ == nullptr) return;

  if (random_.IsOneIn(3)) return connection_->Disconnect();
  if (random_.IsOneIn(2)) return connection_->SendCancelRequest();
  signal_tasks_.remove_if(std::mem_fn(&Task<>::IsDone));
  signal_tasks_.push_back(SignalSession(
      {random_.IsOneIn(2) ? "SELECT pg_cancel_backend($1)" : "SELECT pg_terminate_backend($1)",
       {connection_->GetProcessId()}}));
  signal_tasks_.back().Start();
}

Task<> RecordingClient::SignalSession(Statement statement) {
  const std::unique_ptr<WireConnection> connection = co_await Connect();
  co_await connection->SendRequest({&statement, 1}, QueryMode::kUnnamed);
}

}  // namespace snapshard::simulation
