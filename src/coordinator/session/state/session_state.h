#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "coordinator/session/host/deadline.h"
#include "coordinator/session/host/session_host.h"
#include "coordinator/session/state/client_connection.h"
#include "coordinator/session/state/postponed_abort.h"
#include "coordinator/session/state/session_locks.h"
#include "coordinator/session/state/transaction_block.h"
#include "pgwire/message_reader.h"
#include "sql/catalog/routine_calls.h"
#include "sql/system_catalog/system_catalog.h"

namespace snapshard {

class RoutineFrame;

struct SessionIdentity {
  int32_t process_id = 0;
  uint32_t cancel_secret = 0;
  bool is_authenticated = false;
  bool accepts_replication_commands = false;
  std::string user;
  std::string database;
  std::string client_address;
  int64_t start_timestamp = 0;
};

// Everything that a statement can read or change in its session.
class SessionState final : public sql::FunctionHost,
                           public sql::SystemCatalogHost,
                           public sql::RoutineHost,
                           public sql::VirtualTableSource {
 public:
  using ViewReader = Task<Result<std::vector<sql::Row>>> (*)(
      SessionState& session, std::shared_ptr<const sql::Catalog> catalog, std::string_view name);

  using RoutineRunner = Task<Result<sql::Value>> (*)(SessionState& session,
                                                     const sql::FunctionCall& call);

  // `on_close` asks the owner to destroy the session, later in the turn.
  SessionState(SessionHost& host, int32_t process_id, std::unique_ptr<ByteStream> stream,
               ViewReader read_view, RoutineRunner run_routine, Function<void()> on_close);

  const sql::Catalog& GetCatalog() override { return *block.GetCatalog(); }
  Result<std::shared_ptr<const sql::Catalog>> FindLatestPrivileges() override;
  const sql::AccessContext& GetAccessContext() override;
  // The current role outside SECURITY DEFINER routines and RunAsOwner().
  std::string_view GetOuterRole() const;
  bool IsOuterRoleAdministrator() const;
  sql::SequenceState& GetSequenceState() override { return sequences_; }
  bool IsReadOnly() override { return block.GetModes().is_read_only; }
  std::string_view GetAdministratorName() override;
  Task<Result<std::vector<sql::Row>>> ReadVirtualTable(std::string_view name) override {
    return ReadView(block.GetCatalog(), name);
  }
  int64_t GetTriggerDepth() const override { return trigger_depth; }
  Task<Result<sql::Value>> CallRoutine(const sql::FunctionCall& call) override {
    return run_routine_(*this, call);
  }
  Task<Status> RunAsOwner(std::string owner, bool is_restricted, Task<Status> task) override;
  // Returns a source whose system catalogs ignore the transaction's later DDL.
  std::shared_ptr<sql::VirtualTableSource> PinSystemCatalogs();

  uint32_t GetLockClientId() const { return identity.process_id; }
  sql::SessionSettings GetSettings() const {
    return {variables.GetValues().time_zone, block.GetStartTimestamp(), statement_timestamp_,
            variables.GetValues().interval_style, variables.GetValues().date_order};
  }
  // For the values that the client sends.
  sql::SessionSettings GetInputSettings() {
    sql::SessionSettings settings = GetSettings();
    settings.is_strict = GetAccessContext().is_strict;
    return settings;
  }
  sql::EvaluationContext GetEvaluationContext(sql::RowView parameters = {}) {
    return {.parameters = parameters, .settings = GetSettings(), .host = this};
  }

  // A statement lasts from its first message to its completion. It can be canceled, and it is
  // subject to statement_timeout. BeginStatement() starts an implicit transaction if there is none.
  void BeginStatement();
  void EndStatement();
  void StopStatementTimeout() { statement_deadline_.Clear(); }
  std::chrono::microseconds GetLastStatementDuration() const {
    return std::chrono::microseconds(
        std::max<int64_t>(statement_end_timestamp_ - statement_timestamp_, 0));
  }
  // The text to which error positions refer, and that pg_stat_activity shows.
  const std::shared_ptr<const std::string>& GetStatementText() const { return statement_text_; }
  void SetStatementText(const std::shared_ptr<const std::string>& text) {
    if (text != statement_text_) statement_text_ = text;
  }
  // Interrupts the current statement. If that completes nevertheless, or the session is between
  // two statements of a request, CheckCanceled() fails until EndRequest(). Both wait up to 1 s for
  // the commit of a transaction that others depend on.
  void Cancel(const Status& reason);
  Status CheckCanceled() const {
    return postponed_interrupt_.IsPending() ? Status() : cancel_reason_;
  }
  // The session has handled what the client has asked for, or has failed it.
  void EndRequest();
  // Sends `reason` as a FATAL error and calls Close().
  void Terminate(const Error& reason);
  // As Terminate(), but it waits up to 1 s for the commit of a transaction that others depend on.
  void RequestTermination(const Error& reason);
  // As Terminate(), but an open read-only transaction continues. The session then ends at the first
  // statement after that transaction.
  void TerminateAfterReport(const Error& reason);
  // Closes the connection. The session is destroyed once no commit is in progress.
  void Close();
  // Whether the session handles its next message or statement. After a disconnect or
  // RequestTermination(), it does so only to commit a transaction that others depend on. A false
  // result is final.
  bool ShouldContinue();

  // These include the error's row values only if the current role may select from their table.
  Error RevealRowDetail(Error error);
  void SendError(Error error, std::string_view schema_name);
  // Returns the schema of `error.table_name`, or an empty string. It must precede the rollback.
  std::string FindSchemaName(const Error& error);
  void SendNotice(pgwire::Severity severity, const Error& notice);
  // Flushes the output, and waits while the client lags behind.
  Task<Status> DrainOutput();
  // Precedes an action of an open transaction that a retry could not undo.
  Task<Status> PreventRetry() override;
  bool IsStatementSending() const {
    const std::shared_ptr<PortalRows> rows = sending_statement.lock();
    return rows != nullptr && rows->MaySendRequests();
  }
  // For start-up and COPY. The message is consumed, and valid until the next read.
  Task<Result<pgwire::Message>> ReadMessage(size_t max_body_size);
  Task<Status> WaitForInput();
  // Starts the timeout that applies while the session waits for its client.
  void StartClientTimeout();
  void StopClientTimeout();

  // Sends a request about other sessions with the current role's privileges. Requires:
  // block.HasSnapshot().
  Task<Result<SessionReply>> QuerySessions(SessionRequest::Kind kind, int32_t process_id = 0);
  SessionActivity DescribeActivity(bool includes_details);

  SessionHost& host;
  SessionIdentity identity;
  ClientConnection connection;
  Interrupter interrupter;
  AdmissionControl::Ticket admission;
  SessionVariables variables;
  SessionRoles roles;
  PreparedStatements prepared_statements;
  Condition refill_progress{host.GetLoop()};  // For PortalRows::StartRefill().
  Portals portals;
  // For pg_blocking_pids(): a timestamp, and the blockers of each process at that time.
  std::pair<int64_t, std::map<int32_t, std::set<int32_t>>> blocker_cache;
  SessionLocks advisory_locks;
  // The part of their counts that the running statement has added.
  std::map<SessionLocks::key_type, uint64_t> statement_lock_counts;
  TransactionBlock block;
  // Statements are being started before their turn, so planning fails instead of waiting.
  bool is_starting_early = false;
  // Of the client's current statement, with the routines that it calls.
  const std::shared_ptr<sql::StatementMeter> statement_meter =
      std::make_shared<sql::StatementMeter>(host.GetDirectory().GetAccessTotals());
  int64_t trigger_depth = 0;
  const sql::Value* ddl_commands = nullptr;  // Within an event trigger; see MakeEventTriggerCall().
  RoutineFrame* routine_frame = nullptr;     // Of the innermost running call.
  std::vector<ObjectId> running_routine_ids;  // The outermost call first.
  const std::string* definer_role = nullptr;  // Within SECURITY DEFINER, it is the current role.
  bool is_in_legacy_routine = false;        // The innermost stored routine lacks `has_strict_body`.
  bool is_in_restricted_operation = false;  // See RunAsOwner().
  // In a one-shot transaction, the statement whose last request lets the next one start early.
  std::weak_ptr<PortalRows> sending_statement;

 private:
  Task<Result<std::vector<sql::Row>>> ReadView(std::shared_ptr<const sql::Catalog> catalog,
                                               std::string_view name);
  Task<Status> WaitForClient(Task<> wait);
  std::chrono::milliseconds GetClientTimeout() const;
  // Sets the deadline again, and returns true, if the client has read blocked output meanwhile.
  bool ExtendClientTimeout();
  void HandleClientTimeout();
  void HandleDisconnect();
  void InterruptStatement(const Status& reason);

  ViewReader read_view_;
  RoutineRunner run_routine_;
  Function<void()> on_close_;
  sql::SequenceState sequences_;
  sql::AccessContext access_;
  std::shared_ptr<const VariableValues> access_source_;
  bool has_definer_access_ = false;
  std::shared_ptr<const std::string> statement_text_;
  int64_t statement_timestamp_ = 0;
  int64_t statement_end_timestamp_ = 0;
  bool is_in_statement_ = false;
  bool is_in_request_ = false;
  Status cancel_reason_;
  Status deferred_termination_;
  PostponedAbort postponed_close_{host.GetLoop(), block};
  PostponedAbort postponed_interrupt_{host.GetLoop(), block};
  Deadline statement_deadline_;
  Deadline client_deadline_;
  std::optional<size_t> unacknowledged_size_;  // At the last extension of `client_deadline_`.
};

}  // namespace snapshard
