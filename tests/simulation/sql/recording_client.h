#pragma once

#include <list>
#include <memory>
#include <optional>
#include <span>

#include "simulation/sql/statement_calls.h"
#include "simulation/sql/wire_connection.h"

namespace snapshard::simulation {

struct ClientOptions {
  // Without it, each connection goes to a random coordinator.
  std::optional<uint16_t> coordinator_index;
  // About one request in this many is canceled, disconnected or terminated, and one transaction in
  // this many has a short timeout. If it is 0, none is, and the client never rolls back by choice.
  uint64_t interruption_period = 0;
  Duration max_pause{};  // Between two requests of a transaction.
  bool sends_only_whole_transactions = false;
  bool is_read_committed = false;
};

// Sends transactions in random forms, and records them in the history. The forms vary in the query
// mode, in the use of BEGIN, and in how the statements are divided into requests.
class RecordingClient {
 public:
  // `loop` is not affected by faults.
  RecordingClient(SqlCluster& cluster, EventLoop& loop, History& history,
                  const ClientOptions& options);

  // `statements` excludes BEGIN and COMMIT, and its savepoints are released and not nested. After
  // 40001, it usually repeats the transaction on the same connection.
  Task<Outcome> RunTransaction(Statements statements);
  // Sends `call` once, as an implicit transaction. Requires: ClientOptions::is_read_committed.
  Task<> RunCall(StatementCall call);

 private:
  struct Form {
    QueryMode mode = QueryMode::kSimple;
    bool is_implicit = false;
    bool omits_sync = false;
    std::vector<bool> ends_request;  // By statement.
  };

  // Adds BEGIN, and COMMIT or ROLLBACK, to `statements`. An implicit transaction gets a COMMIT
  // that is not sent, and stands for the end of its request.
  Form GenerateForm(Statements& statements);
  // Returns the last error.
  Task<Status> RunAttempt(const Statements& statements, const Form& form,
                          TransactionRecord& record);
  Task<Response> SendRequest(std::span<const Statement> statements, const Form& form,
                             TransactionRecord& record);
  void RecordResponse(std::span<const Statement> statements, const Response& response,
                      TransactionRecord& record);
  void CheckTransactionIndicator(const Response& response, const TransactionRecord& record);

  Task<std::unique_ptr<WireConnection>> Connect();
  // Opens a connection if there is none, and sets or clears a random timeout.
  Task<> PrepareSession(bool sets_timeout);
  bool ShouldInterrupt();
  Duration GenerateInterruptionDelay();
  void ScheduleInterruption();
  void InterruptSession();
  Task<> SignalSession(Statement statement);

  SqlCluster& cluster_;
  EventLoop& loop_;
  History& history_;
  Random& random_;
  const ClientOptions options_;
  std::unique_ptr<WireConnection> connection_;
  bool has_timeout_ = false;
  std::unique_ptr<Timer> interruption_timer_;
  std::list<Task<>> signal_tasks_;
};

}  // namespace snapshard::simulation
