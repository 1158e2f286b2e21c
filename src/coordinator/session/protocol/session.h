#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>

#include "coordinator/session/cache/literal_extractor.h"
#include "coordinator/session/protocol/lookahead.h"
#include "coordinator/session/replication/replication_session.h"
#include "coordinator/session/statement/early_statements.h"
#include "coordinator/session/statement/statement_runner.h"

namespace snapshard {

// One client connection: a coroutine that runs the start-up and then the query protocols.
class Session final : private NotificationHub::Listener::Handler {
 public:
  Session(SessionHost& host, int32_t process_id, std::unique_ptr<ByteStream> stream,
          Function<void()> on_close);

  // The session ends with the error of `admit_session`, if any, before the authentication.
  void Start(Function<Status()> admit_session);
  SessionState& GetState() { return state_; }
  // Ends the session with 57P01 if it is waiting for the client outside a transaction.
  void EndIfIdle();

 private:
  // Beyond this many messages or statements, a pipeline or a script is bulk work: each further one
  // runs within the loop's budget for computations.
  static constexpr size_t kMaxUnpacedStepCount = 64;

  struct SimpleQuery {
    std::shared_ptr<const std::string> text;
    std::shared_ptr<const ParsedText> parsed;
    // If it is not empty, `parsed` has parameters in place of these, one element per statement.
    std::vector<ExtractedLiterals> literals;
    // Of the statements that follow the current one, as far as they were prepared before their
    // turn.
    std::list<Portal> early_portals;
  };

  Task<> Run(Function<Status()> admit_session);
  // Returns the FATAL error, or OK after Terminate.
  Task<Status> ServeMessages();
  Task<> EndAfterOutput();

  // Starts a statement, and marks the start of a transaction as the point to which a retry returns.
  void BeginStatement(size_t statement_index = 0);
  // Handles `error`, and returns true if the transaction was rewound to run again.
  Task<bool> RecoverFromError(Status error);
  bool ShouldRetry(const Status& error);
  bool IsRestOfTransactionReceived();
  void RewindInput();
  // Passes the statement of a Query, a Parse or a Bind to TransactionBlock::RecordRequest().
  void IdentifyRequest(const ClientMessage& message);
  void SendReadyForQuery();
  void ApplyChannelCommands(bool is_outcome_known);
  // Opens the links through which a listener learns of a lost notification.
  Task<> PrepareChannelCommands();
  bool IsIdle() const override;
  size_t SendNotifications() override;
  void Disconnect(const Error& reason) override;
  // As fast as the client reads them.
  Task<> SendUndeliveredNotifications();
  Task<> WaitForNotificationBacklog();
  Task<> SendPostponedReadyForQuery();

  // Sets `role_ticket_`. After a failure, a statement has begun. Requires: no transaction is open.
  Task<Status> AcquireRoleTicket();

  Task<> HandleQuery(std::string_view body);
  // The same on a replication connection.
  Task<> HandleReplicationQuery(std::string_view body);
  Task<Result<SimpleQuery>> ParseSimpleQuery(std::string_view body);
  // Sets the statement and the parameters of `portal`.
  Task<Status> PrepareSimpleStatement(const SimpleQuery& query, size_t statement_index,
                                      Portal& portal);
  Task<Status> RunSimpleStatement(SimpleQuery& query, size_t statement_index);

  void StartSimpleStatementsEarly(SimpleQuery& query, size_t first_index);
  bool IsLastSimpleStatement(const SimpleQuery& query, size_t statement_index);

  Task<Status> HandleParse(ClientMessage& message);
  // Sets `message.prepared` from `message.parsed_text`.
  Task<Status> PrepareParsedText(ClientMessage& message);
  // Sets `message.portal`.
  Status CreatePortal(ClientMessage& message, std::shared_ptr<PreparedStatement> prepared);
  // These set `message.portal`, or return false if that fails or needs a computation.
  bool TryCreatePortal(ClientMessage& message, const std::shared_ptr<PreparedStatement>& prepared);
  bool TryParseBind(ClientMessage& message);
  // As HandleBind(), as a computation that can be preempted and canceled.
  Task<Result<std::shared_ptr<Portal>>> HandleLargeBind(ClientMessage& message);
  // Returns the portal if StartBoundPortal() has to finish the message, and otherwise null.
  Result<std::shared_ptr<Portal>> HandleBind(ClientMessage& message);
  Task<Status> StartBoundPortal(Portal& portal);
  Task<Status> HandleDescribe(std::string_view body);
  Task<Status> HandleExecute(pgwire::ExecuteMessage message);
  void StartExecutesEarly();
  // Returns the portal of the statement whose messages start at `index`, and advances `index` past
  // them: an optional Parse of the unnamed statement, which replaces `unnamed_statement`, then
  // Bind, Describe and Execute of the unnamed portal. Returns null for anything else, and after an
  // error.
  Portal* CreateNextPortal(size_t& index, std::shared_ptr<PreparedStatement>& unnamed_statement);
  Status HandleClose(std::string_view body);
  Task<Status> HandleFlush();
  Task<> HandleSync();

  Task<Result<std::shared_ptr<const ParsedText>>> ParseText(std::string_view text);
  Task<Status> CommitImplicitTransaction();
  bool CanMarkLastStatement() const;
  void SendCompletion(const Completion& completion);
  std::string& GetOutput() { return state_.connection.GetOutput(); }

  SessionState state_;
  ReplicationSession replication_{state_};
  MessageQueue messages_{state_.connection};
  uint64_t message_position_ = 0;
  // While a simple query runs: its statements after the current one.
  std::optional<Lookahead::Statements> remaining_statements_;
  // The statements that the current transaction has executed.
  size_t executed_statement_count_ = 0;
  // The statement of a simple query with which the current transaction began.
  size_t checkpoint_statement_index_ = 0;
  // The input position at that statement, which follows the COPY data of the earlier ones.
  uint64_t checkpoint_statement_position_ = 0;
  bool is_rewound_ = false;
  std::optional<TimePoint> retry_deadline_;
  bool is_skipping_to_sync_ = false;
  // With snapshard.max_concurrent_transactions, from a first message until the session is idle
  // and has no advisory lock.
  std::optional<RoleQueues::Ticket> role_ticket_;
  NotificationHub::Listener listener_{state_.host.GetNotificationHub(), state_.identity.process_id,
                                      *this};
  bool is_ready_for_query_postponed_ = false;
  bool has_published_notifications_ = false;
  bool is_waiting_for_message_ = false;
  // Last, because its frames refer to the other members.
  Task<> task_;
};

}  // namespace snapshard
