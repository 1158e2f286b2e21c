#include "coordinator/session/state/session_state.h"

#include "common/logging.h"
#include "common/metrics.h"
#include "common/scoped_value.h"
#include "coordinator/session/state/latest_privileges.h"
#include "sql/catalog/grants.h"
#include "sql/parser/sql_scanner.h"
#include "sql/types/text.h"

namespace snapshard {
namespace {

// For PostponedAbort. Nobody waits for a session without a client, but a chain's queue can be long.
constexpr Duration kMaxInterruptDelay = std::chrono::seconds(1);
constexpr Duration kMaxCloseDelay = std::chrono::seconds(10);

constexpr Duration kStartupTimeout = std::chrono::seconds(60);
constexpr size_t kMaxShownTextSize = 1024;

Histogram statement_histogram("coordinator_statement_seconds",
                              "Time from a statement's first message to its completion.");

Task<> WaitForConnectionInput(ClientConnection& connection) {
  while (!connection.ExtendInput()) co_await connection.WaitForInput();
}

bool CanReadAllRows(const sql::Catalog& catalog, const sql::AccessContext& access,
                    const sql::TableDefinition& table) {
  return !sql::IsSubjectToRowSecurity(catalog, access, table) &&
         sql::HasPrivilege(catalog, access, table, sql::kSelectPrivilege);
}

// Returns the roles that are no superusers if the current role has pg_signal_backend.
Task<Result<std::vector<ObjectId>>> ListSignalableRoles(SessionState& session) {
  std::vector<ObjectId> role_ids;
  CO_ASSIGN_OR_RETURN(const bool can_signal,
                      co_await HasCurrentRole(session, sql::kSignalRoleName));
  if (!can_signal) co_return role_ids;
  CO_ASSIGN_OR_RETURN(const LatestPrivileges latest, co_await LoadLatestPrivileges(session));
  for (const auto* role : latest.catalog->List<sql::RoleDefinition>()) {
    if (!role->is_superuser) role_ids.push_back(role->id);
  }
  co_return role_ids;
}

sql::SequenceState::Update RunSequenceUpdate(Interrupter& interrupter,
                                             sql::SequenceState::Update update) {
  co_return co_await interrupter.RunInterruptibly(std::move(update));
}

}  // namespace

SessionState::SessionState(SessionHost& host, int32_t process_id,
                           std::unique_ptr<ByteStream> stream, ViewReader read_view,
                           RoutineRunner run_routine, Function<void()> on_close)
    : host(host),
      identity{.process_id = process_id,
               .client_address = stream->GetPeerAddress(),
               .start_timestamp = host.GetTimestamp()},
      connection(host.GetLoop(), std::move(stream), [this] { HandleDisconnect(); }),
      interrupter(host.GetLoop()),
      admission(host.GetAdmissionControl()),
      variables(VariableValues::GetDefaults()),
      block(host, connection, variables, roles, portals, sequences_, interrupter, admission),
      read_view_(read_view),
      run_routine_(run_routine),
      on_close_(std::move(on_close)),
      sequences_(
          host.GetTransactionService(), std::bind_front(RunSequenceUpdate, std::ref(interrupter)),
          [this]() -> Transaction& { return block.GetTransaction(); },
          [this] { return block.IsReadCommitted() && !GetCatalog().HasUncommittedChange(); }),
      statement_end_timestamp_(identity.start_timestamp),
      statement_deadline_(
          host.GetLoop(),
          [this] {
            InterruptStatement(MakeError(sql_state::kQueryCanceled,
                                         "canceling statement due to statement timeout"));
          }),
      client_deadline_(host.GetLoop(), [this] { HandleClientTimeout(); }) {
  prepared_statements.SetUndoLog(block.GetUndoLog());
  block.GetTemporaryObjects().SetLossHandler([this](const Error& reason) {
    if (connection.IsOpen()) Terminate(reason);
  });
  client_deadline_.Set(kStartupTimeout);
}

Result<std::shared_ptr<const sql::Catalog>> SessionState::FindLatestPrivileges() {
  const CatalogImage& image = *host.GetTransactionService().GetCachedCatalog();
  if (image.version == GetCatalog().GetVersion()) return nullptr;
  CatalogCache& cache = block.GetCatalogCache();
  // A copy, because the cached image can be replaced during a preemption.
  ASSIGN_OR_RETURN(const auto newest, cache.ComputeCatalog(CatalogImage(image)));
  return cache.ApplyPrivileges(block.GetCatalog(), *newest);
}

Task<Status> SessionState::RunAsOwner(std::string owner, bool is_restricted, Task<Status> task) {
  // A role that owns objects cannot be dropped, so an unknown owner is the administrator.
  if (GetCatalog().FindRole(owner) == nullptr) owner = GetAdministratorName();
  const ScopedValue<const std::string*> role(definer_role, &owner);
  const ScopedValue restriction(is_in_restricted_operation,
                                is_in_restricted_operation || is_restricted);
  // The only unrestricted task is a referential action.
  const ScopedValue exemption(access_.ignores_forced_row_security,
                              access_.ignores_forced_row_security || !is_restricted);
  const SessionVariables::State outer_state = variables.GetState();
  // The temporary is destroyed before `role`, so that nested roles end first.
  const Status status = co_await std::exchange(task, {});
  if (is_restricted) variables.RestoreState(outer_state);
  co_return status;
}

std::string_view SessionState::GetOuterRole() const {
  const std::string_view role = *variables.GetState().current->GetText("role");
  return role == "none" ? std::string_view(identity.user) : role;
}

bool SessionState::IsOuterRoleAdministrator() const {
  return GetOuterRole() == host.GetOptions().superuser_name;
}

const sql::AccessContext& SessionState::GetAccessContext() {
  const bool has_other_role =
      definer_role != nullptr ? *definer_role != access_.role : has_definer_access_;
  if (access_source_ != variables.GetState().current || has_other_role) [[unlikely]] {
    has_definer_access_ = definer_role != nullptr;
    access_source_ = variables.GetState().current;
    access_.search_path = access_source_->search_path;
    access_.date_order = access_source_->date_order;
    access_.role = has_definer_access_ ? std::string_view(*definer_role) : GetOuterRole();
    access_.is_administrator = access_.role == host.GetOptions().superuser_name;
    access_.database_name = identity.database;
    access_.configured_database_name = host.GetOptions().database_name;
    access_.is_restoring = *access_source_->GetText("check_function_bodies") == "off";
    access_.allows_row_security = *access_source_->GetText("row_security") != "off";
    access_.is_dumping = access_.search_path.empty() && !access_.allows_row_security;
    access_.uses_legacy_letter_case =
        *access_source_->GetText("snapshard.legacy_letter_case") == "on";
    access_.is_replica_session = *access_source_->GetText("session_replication_role") == "replica";
    access_.checks_assertions = access_source_->checks_assertions;
    access_.extra_errors = access_source_->extra_errors;
  }
  access_.is_strict = !access_.is_restoring && !is_in_legacy_routine;
  return access_;
}

std::string_view SessionState::GetAdministratorName() { return host.GetOptions().superuser_name; }

std::shared_ptr<sql::VirtualTableSource> SessionState::PinSystemCatalogs() {
  struct PinnedSource final : sql::VirtualTableSource {
    explicit PinnedSource(SessionState& session) : session(session) {}
    Task<Result<std::vector<sql::Row>>> ReadVirtualTable(std::string_view name) override {
      return session.ReadView(catalog, name);
    }

    SessionState& session;
    std::shared_ptr<const sql::Catalog> catalog = session.block.GetCatalog();
  };
  return std::make_shared<PinnedSource>(*this);
}

Task<Result<std::vector<sql::Row>>> SessionState::ReadView(
    std::shared_ptr<const sql::Catalog> catalog, std::string_view name) {
  block.GetTransaction().RecordCatalogRead();
  return read_view_(*this, std::move(catalog), name);
}

void SessionState::BeginStatement() {
  if (!deferred_termination_.IsOk()) [[unlikely]]
    TerminateAfterReport(std::exchange(deferred_termination_, {}).GetError());
  is_in_request_ = true;
  if (!std::exchange(is_in_statement_, true)) {
    statement_timestamp_ = host.GetTimestamp();
    statement_lock_counts.clear();
    statement_meter->Reset();
    statement_deadline_.Set(variables.GetValues().statement_timeout);
    if (block.HasSnapshot()) admission.Acquire();
  }
  if (block.GetState() == TransactionBlock::State::kIdle) block.StartImplicit(statement_timestamp_);
}

void SessionState::EndStatement() {
  if (!std::exchange(is_in_statement_, false)) return;
  statement_deadline_.Clear();
  if (!block.IsOneShot()) postponed_interrupt_.Clear();
  block.ExpireStatementSnapshot();
  admission.Release();
  if (!interrupter.GetReason().IsOk()) [[unlikely]] {
    interrupter.Clear();
    if (Transaction* transaction = block.FindTransaction()) transaction->ClearInterrupt();
  }
  statement_end_timestamp_ = host.GetTimestamp();
  const std::chrono::milliseconds threshold = variables.GetValues().slow_statement_duration;
  const std::chrono::microseconds duration(statement_end_timestamp_ - statement_timestamp_);
  statement_histogram.Record(duration);
  block.GetStageClock().RecordStatement(std::max<Duration>(duration, {}),
                                        block.GetState() != TransactionBlock::State::kIdle);
  if (duration >= threshold && threshold.count() >= 0 && statement_text_ != nullptr) [[unlikely]] {
    LogInfo("slow statement: duration_ms={} pid={} user={:?} statement={:?}",
            duration.count() / 1000, identity.process_id, identity.user,
            RedactLiterals(sql::TruncateUtf8(*statement_text_, kMaxShownTextSize)));
  }
}

void SessionState::EndRequest() {
  is_in_request_ = false;
  cancel_reason_ = {};
}

void SessionState::Cancel(const Status& reason) {
  if (is_in_request_) cancel_reason_ = reason;
  InterruptStatement(reason);
}

void SessionState::InterruptStatement(const Status& reason) {
  postponed_interrupt_.RequestAbort(kMaxInterruptDelay, [this, reason] {
    if (!is_in_statement_) return;
    interrupter.Interrupt(reason);
    if (Transaction* transaction = block.FindTransaction()) transaction->Interrupt(reason);
  });
}

void SessionState::Terminate(const Error& reason) {
  // The buffer may hold the completion of a statement whose commit has not been recorded.
  if (block.GetState() == TransactionBlock::State::kImplicit || block.HasUnconfirmedSnapshot()) {
    connection.DiscardOutput();
  }
  pgwire::WriteDiagnostic(connection.GetOutput(), pgwire::Severity::kFatal, reason);
  Close();
}

void SessionState::RequestTermination(const Error& reason) {
  postponed_close_.RequestAbort(kMaxInterruptDelay, [this, reason] { Terminate(reason); });
}

void SessionState::TerminateAfterReport(const Error& reason) {
  if (!block.IsReadOnlyThroughout()) return Terminate(reason);
  deferred_termination_ = reason;
}

void SessionState::HandleDisconnect() {
  postponed_close_.RequestAbort(kMaxCloseDelay, [this] { Close(); });
}

bool SessionState::ShouldContinue() {
  postponed_close_.AbortIfDue();
  return connection.IsOpen() || postponed_close_.IsPending();
}

void SessionState::Close() {
  postponed_close_.Clear();
  connection.Close();
  on_close_();
}

Error SessionState::RevealRowDetail(Error error) {
  if (error.row_detail.empty() || !block.HasSnapshot()) return error;
  const sql::AccessContext& access = GetAccessContext();
  const auto* table = GetCatalog().Find<sql::TableDefinition>(error.row_table_id);
  if (table == nullptr || !CanReadAllRows(GetCatalog(), access, *table)) return error;
  const CatalogImage& image = *host.GetTransactionService().GetCachedCatalog();
  if (!access.is_administrator && image.version != GetCatalog().GetVersion()) {
    const auto newest = block.GetCatalogCache().FindCatalog(image);
    if (!newest.IsOk() || *newest == nullptr) return error;
    const auto* latest_table = (*newest)->Find<sql::TableDefinition>(table->id);
    if (!CanReadAllRows(**newest, access, latest_table != nullptr ? *latest_table : *table))
      return error;
  }
  error.detail = std::move(error.row_detail);
  return error;
}

std::string SessionState::FindSchemaName(const Error& error) {
  if (!block.HasSnapshot()) return {};
  const sql::Catalog& catalog = GetCatalog();
  const auto* table = catalog.Find<sql::TableDefinition>(error.row_table_id);
  if (table == nullptr || error.table_name.empty()) return {};
  // The change of a referenced row reports the referencing table.
  if (error.code == sql_state::kForeignKeyViolation &&
      error.message.starts_with("update or delete")) {
    for (const sql::ForeignKeyDefinition& key : table->incoming_foreign_keys) {
      const auto* child = catalog.Find<sql::TableDefinition>(key.table_id);
      if (key.name == error.constraint_name && child->name == error.table_name) table = child;
    }
  }
  if (table->name != error.table_name) return {};
  return catalog.Find<sql::SchemaDefinition>(table->schema_id)->name;
}

void SessionState::SendError(Error error, std::string_view schema_name) {
  error = RevealRowDetail(std::move(error));
  pgwire::WriteDiagnostic(connection.GetOutput(), pgwire::Severity::kError, error,
                          statement_text_ ? std::string_view(*statement_text_) : "", schema_name);
  if (error.code.GetText().starts_with("XX")) {
    LogError("statement of pid {} failed with {}: {}", identity.process_id, error.code.GetText(),
             error.message);
  }
}

void SessionState::SendNotice(pgwire::Severity severity, const Error& notice) {
  if (severity < variables.GetValues().min_notice_severity && severity != pgwire::Severity::kInfo)
    return;
  pgwire::WriteDiagnostic(connection.GetOutput(), severity, notice);
  // A query can raise any number of them before its next row lets the output drain.
  connection.ChargeOutput();
}

Task<Status> SessionState::WaitForClient(Task<> wait) {
  // The start-up timeout covers the whole start-up.
  if (identity.is_authenticated) StartClientTimeout();
  Status status = co_await interrupter.RunInterruptibly(std::move(wait));
  if (identity.is_authenticated) StopClientTimeout();
  co_return status;
}

Task<Status> SessionState::PreventRetry() {
  // The wait for the statements that were started early is subject to timeouts and cancellation.
  if (block.IsOneShot()) BeginStatement();
  while (IsStatementSending()) co_await refill_progress.Wait();
  sending_statement.reset();
  CO_RETURN_IF_ERROR(co_await block.MakeInteractive());
  block.GetUndoLog().RecordIrreversibleEffect();
  connection.RemoveCheckpoint();
  co_return Status();
}

Task<Status> SessionState::DrainOutput() {
  if (block.IsOneShot()) CO_RETURN_IF_ERROR(co_await PreventRetry());
  co_return co_await WaitForClient(connection.DrainOutput());
}

Task<Status> SessionState::WaitForInput() {
  return WaitForClient(WaitForConnectionInput(connection));
}

Task<Result<pgwire::Message>> SessionState::ReadMessage(size_t max_body_size) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<pgwire::Message> message,
                        pgwire::PeekMessage(connection.GetInput(), max_body_size));
    if (message) {
      connection.ConsumeInput(message->GetFramedSize());
      co_return *message;
    }
    CO_RETURN_IF_ERROR(co_await WaitForInput());
  }
}

std::chrono::milliseconds SessionState::GetClientTimeout() const {
  const VariableValues& values = variables.GetValues();
  return block.GetState() == TransactionBlock::State::kIdle ? values.idle_session_timeout
                                                            : values.idle_in_transaction_timeout;
}

void SessionState::StartClientTimeout() {
  unacknowledged_size_.reset();
  client_deadline_.Set(GetClientTimeout());
  if (Transaction* transaction = block.FindTransaction()) transaction->SetIdle(true);
}

void SessionState::StopClientTimeout() {
  client_deadline_.Clear();
  if (Transaction* transaction = block.FindTransaction()) transaction->SetIdle(false);
}

bool SessionState::ExtendClientTimeout() {
  if (!connection.IsOpen() || connection.GetStream().GetQueuedSize() == 0) return false;
  const auto [size, time_since_send] = connection.GetStream().GetOutputProgress();
  // The kernel sends only as the client reads. Retransmissions alone extend the deadline only once.
  if (time_since_send >= GetClientTimeout() || unacknowledged_size_ == size) return false;
  unacknowledged_size_ = size;
  client_deadline_.Set(GetClientTimeout() - time_since_send);
  return true;
}

void SessionState::HandleClientTimeout() {
  if (!identity.is_authenticated) return Close();
  if (ExtendClientTimeout()) return;
  Terminate(block.GetState() == TransactionBlock::State::kIdle
                ? MakeError(sql_state::kIdleSessionTimeout,
                            "terminating connection due to idle-session timeout")
                : MakeError(sql_state::kIdleInTransactionSessionTimeout,
                            "terminating connection due to idle-in-transaction timeout"));
}

Task<Result<SessionReply>> SessionState::QuerySessions(SessionRequest::Kind kind,
                                                       int32_t process_id) {
  using Kind = SessionRequest::Kind;
  SessionRequest request{.kind = kind, .process_id = process_id};
  CO_ASSIGN_OR_RETURN(
      request.is_superuser,
      co_await (kind == Kind::kList ? HasCurrentRole(*this, sql::kStatisticsRoleName)
                                    : IsCurrentSuperuser(*this)));
  if (const sql::RoleDefinition* role = GetCatalog().FindRole(GetAccessContext().role))
    request.role_id = role->id;
  if (!request.is_superuser && (kind == Kind::kCancel || kind == Kind::kTerminate)) {
    CO_ASSIGN_OR_RETURN(request.signalable_role_ids, co_await ListSignalableRoles(*this));
  }
  co_return co_await interrupter.RunInterruptibly(
      host.GetDirectory().SendRequest(std::move(request)));
}

SessionActivity SessionState::DescribeActivity(bool includes_details) {
  using State = TransactionBlock::State;
  const State state = block.GetState();
  SessionActivity activity{
      .process_id = identity.process_id,
      .database = identity.database,
      .user = identity.user,
      .application_name = std::string(*variables.GetValues().GetText("application_name")),
      .query = "<insufficient privilege>"};
  // While a retry waits, the previous attempt's snapshot is still held.
  if (const Transaction* transaction = block.FindTransaction()) {
    activity.transaction_id = transaction->GetId();
    activity.first_attempt_id = transaction->GetConflictHistory().age;
    activity.xmin = transaction->GetSnapshot().GetXmin();
  }
  if (!includes_details) return activity;
  activity.client_address = identity.client_address;
  activity.state = is_in_statement_          ? "active"
                   : state == State::kIdle   ? "idle"
                   : state == State::kFailed ? "idle in transaction (aborted)"
                                             : "idle in transaction";
  activity.query = statement_text_ ? sql::TruncateUtf8(*statement_text_, kMaxShownTextSize) : "";
  activity.session_start = identity.start_timestamp;
  activity.state_change = is_in_statement_ ? statement_timestamp_ : statement_end_timestamp_;
  if (state != State::kIdle) activity.transaction_start = block.GetStartTimestamp();
  if (statement_text_ != nullptr) activity.query_start = statement_timestamp_;
  if (const Transaction* transaction = block.FindTransaction())
    activity.locks = transaction->ListGlobalLocks(GetLockClientId());
  for (const auto& [name, lock] : advisory_locks)
    activity.locks.push_back({name.first, name.second});
  return activity;
}

}  // namespace snapshard
