#include "coordinator/session/protocol/session.h"

#include <xxhash.h>

#include "coordinator/session/protocol/startup.h"
#include "coordinator/session/query/value_formats.h"
#include "coordinator/session/routine/routine_call.h"
#include "coordinator/session/state/audit_records.h"
#include "coordinator/session/state/lock_releases.h"
#include "coordinator/session/state/variable_access.h"
#include "coordinator/session/views/system_views.h"
#include "runtime/computation_scheduler.h"

namespace snapshard {
namespace {

namespace frontend = pgwire::frontend;
using BlockState = TransactionBlock::State;

// Longer than any failover.
constexpr Duration kMaxRetryDuration = std::chrono::seconds(20);

bool StartsStatement(char message_type) {
  return message_type == frontend::kQuery || message_type == frontend::kParse ||
         message_type == frontend::kBind;
}

// Whether a message that arrives outside a transaction begins an implicit one.
bool StartsTransaction(char message_type) {
  return StartsStatement(message_type) || message_type == frontend::kDescribe ||
         message_type == frontend::kExecute || message_type == frontend::kClose;
}

Error MakeShutdownError() {
  return MakeError(sql_state::kAdminShutdown,
                   "terminating connection because the coordinator is shutting down");
}

bool HasLongText(const ClientMessage& message) {
  return message.body.size() >= kMinPacedTextSize &&
         (message.type == frontend::kQuery || message.type == frontend::kParse);
}

uint64_t HashPrefix(std::string_view bytes, uint64_t seed = 0) {
  constexpr size_t kMaxHashedSize = 1024;
  return XXH3_64bits_withSeed(bytes.data(), std::min(bytes.size(), kMaxHashedSize), seed);
}

uint64_t HashParameters(const pgwire::BindMessage& bind) {
  uint64_t hash = 0;
  for (const auto& parameter : bind.parameters) hash = HashPrefix(parameter.value_or(""), hash);
  return hash;
}

}  // namespace

Session::Session(SessionHost& host, int32_t process_id, std::unique_ptr<ByteStream> stream,
                 Function<void()> on_close)
    : state_(host, process_id, std::move(stream), ReadSystemView, CallRoutine,
             std::move(on_close)) {
  state_.block.SetContextSource([this] { return state_.GetEvaluationContext(); });
  state_.block.SetChannelCommandHandler(
      [this](bool is_outcome_known) { ApplyChannelCommands(is_outcome_known); },
      [this] { return PrepareChannelCommands(); });
  state_.block.SetOneShotTest([this] {
    const bool is_last_attempt = retry_deadline_ && state_.block.IsReadCommitted() &&
                                 state_.host.GetLoop().GetTime() >= *retry_deadline_;
    return !is_last_attempt && state_.connection.CanRewindAllInput() &&
           IsRestOfTransactionReceived();
  });
}

void Session::Start(Function<Status()> admit_session) {
  task_ = Run(std::move(admit_session));
  task_.Start();
}

void Session::EndIfIdle() {
  if (!state_.identity.is_authenticated) return state_.Terminate(MakeShutdownError());
  if (is_waiting_for_message_ && state_.block.GetState() == BlockState::kIdle) {
    task_ = EndAfterOutput();
    task_.Start();
  }
}

// Closing the connection would discard the end of a result whose statement has committed.
Task<> Session::EndAfterOutput() {
  constexpr Duration kPollInterval = std::chrono::milliseconds(10);
  ClientConnection& connection = state_.connection;
  while (connection.IsOpen() && connection.GetStream().HasUndeliveredOutput())
    co_await Sleep(state_.host.GetLoop(), kPollInterval);
  state_.Terminate(MakeShutdownError());
}

Task<> Session::Run(Function<Status()> admit_session) {
  Status status = co_await RunStartup(state_, std::move(admit_session));
  if (status.IsOk() && state_.identity.is_authenticated) {
    state_.StopClientTimeout();
    SendReadyForQuery();
    status = co_await ServeMessages();
  }
  if (status.IsOk()) {
    state_.Close();
  } else {
    state_.Terminate(status.GetError());
  }
}

Task<Status> Session::ServeMessages() {
  ClientConnection& connection = state_.connection;
  bool has_waited_for_message = false;
  for (size_t message_count = 1; state_.ShouldContinue(); ++message_count) {
    if (std::exchange(is_ready_for_query_postponed_, false)) {
      co_await SendPostponedReadyForQuery();
      continue;
    }
    if (state_.block.GetState() == BlockState::kIdle && state_.host.IsDraining() &&
        GetOutput().empty() && !is_skipping_to_sync_ && !is_rewound_) {
      co_await EndAfterOutput();
      break;
    }
    if (std::exchange(has_published_notifications_, false)) {
      co_await WaitForNotificationBacklog();
      continue;
    }
    message_position_ = connection.GetInputPosition();
    CO_ASSIGN_OR_RETURN(ClientMessage* const message, messages_.TakeMessage());
    if (message == nullptr) {
      CO_RETURN_IF_ERROR(connection.CheckInputMemory());
      if (connection.ExtendInput()) continue;
      state_.EndStatement();
      state_.EndRequest();
      state_.StartClientTimeout();
      is_waiting_for_message_ = true;
      listener_.ScheduleDelivery();  // The wait below also ends when the socket has drained.
      state_.host.GetSerialClientDetector().RecordActivity(state_.identity.process_id);
      co_await connection.WaitForInput();
      state_.host.GetSerialClientDetector().RecordActivity(state_.identity.process_id);
      is_waiting_for_message_ = false;
      state_.StopClientTimeout();
      message_count = 0;
      has_waited_for_message = true;
      continue;
    }
    // The next transaction could discard them with UNLISTEN, or have them wait for its end.
    if (std::exchange(has_waited_for_message, false) && listener_.GetUndeliveredSize() > 0 &&
        IsIdle() && message->type != frontend::kTerminate) {
      co_await SendUndeliveredNotifications();
      connection.Flush();
    }
    const bool must_drain = connection.IsOutputFull() || connection.IsCongested();
    const bool is_sync = message->type == frontend::kSync;
    // Lookahead does not recognize a BEGIN in a large text, so Sync can precede the end.
    if (state_.block.IsOneShot() && (must_drain || (is_sync && state_.block.IsInBlock()))) {
      if (Status status = co_await state_.PreventRetry(); !status.IsOk()) {
        if (co_await RecoverFromError(std::move(status))) continue;
        is_skipping_to_sync_ = !is_sync;
        if (is_sync) SendReadyForQuery();
        continue;
      }
    }
    if (must_drain) {
      state_.EndStatement();
      CO_RETURN_IF_ERROR(co_await state_.DrainOutput());
    } else if (message_count > kMaxUnpacedStepCount || HasLongText(*message)) {
      co_await state_.host.GetLoop().GetComputationScheduler().Yield();
    }
    if (state_.variables.GetValues().max_concurrent_transaction_count > 0 && !role_ticket_ &&
        StartsTransaction(message->type) && !is_skipping_to_sync_ &&
        state_.block.GetState() == BlockState::kIdle) [[unlikely]] {
      const bool is_query = message->type == frontend::kQuery;
      if (Status status = co_await AcquireRoleTicket(); !status.IsOk()) {
        co_await RecoverFromError(std::move(status));
        is_skipping_to_sync_ = !is_query;
        if (is_query) SendReadyForQuery();
        continue;
      }
    }
    if (state_.block.NeedsRequestIdentity() && StartsStatement(message->type) &&
        message->status.IsOk())
      IdentifyRequest(*message);
    if (message->type == frontend::kTerminate) break;
    if (is_skipping_to_sync_ && message->type != frontend::kSync) continue;

    if (!message->status.IsOk()) {
      BeginStatement();
      is_skipping_to_sync_ = !co_await RecoverFromError(message->status);
      continue;
    }
    Status status;
    switch (message->type) {
      case frontend::kQuery:
        if (state_.identity.accepts_replication_commands) {
          co_await HandleReplicationQuery(message->body);
        } else {
          co_await HandleQuery(message->body);
        }
        break;
      case frontend::kParse:
        status = co_await HandleParse(*message);
        break;
      case frontend::kBind: {
        const Result<std::shared_ptr<Portal>> portal =
            TryParseBind(*message) ? HandleBind(*message) : co_await HandleLargeBind(*message);
        status =
            portal.IsOk() && *portal ? co_await StartBoundPortal(**portal) : portal.GetStatus();
        break;
      }
      case frontend::kDescribe:
        status = co_await HandleDescribe(message->body);
        break;
      case frontend::kExecute:
        status = co_await HandleExecute(message->execute);
        break;
      case frontend::kClose:
        status = HandleClose(message->body);
        break;
      case frontend::kSync:
        is_skipping_to_sync_ = false;
        if (state_.block.GetState() == BlockState::kImplicit) {
          co_await HandleSync();
        } else {
          SendReadyForQuery();
        }
        break;
      case frontend::kFlush:
        status = co_await HandleFlush();
        break;
      case frontend::kFunctionCall:
        co_await RecoverFromError(MakeError(sql_state::kFeatureNotSupported,
                                            "the function call message is not supported"));
        SendReadyForQuery();
        break;
      // The rest of a COPY that has failed.
      case frontend::kCopyData:
      case frontend::kCopyDone:
      case frontend::kCopyFail:
        break;
      default:
        co_return MakeError(sql_state::kProtocolViolation, "invalid frontend message type {}",
                            static_cast<uint8_t>(message->type));
    }
    if (!status.IsOk()) is_skipping_to_sync_ = !co_await RecoverFromError(std::move(status));
  }
  co_return Status();
}

// The session has no snapshot and no row lock yet, so no holder of a ticket waits for it.
Task<Status> Session::AcquireRoleTicket() {
  SessionHost& host = state_.host;
  role_ticket_.emplace(host.GetDirectory().GetGroup().GetRoleQueues(), host.GetLoop(),
                       state_.roles.GetLoginRoleId(),
                       state_.variables.GetValues().max_concurrent_transaction_count);
  if (role_ticket_->IsAdmitted()) co_return Status();
  // As a statement of its own, the wait has a timeout, can be canceled, and is in pg_stat_activity.
  state_.SetStatementText(
      std::make_shared<const std::string>("<waiting for snapshard.max_concurrent_transactions>"));
  BeginStatement();
  const Status status =
      co_await state_.interrupter.RunInterruptibly(role_ticket_->WaitForAdmission());
  if (!status.IsOk()) {
    role_ticket_.reset();
    co_return status;
  }
  state_.block.RollBack();
  state_.EndStatement();
  co_return Status();
}

void Session::IdentifyRequest(const ClientMessage& message) {
  TransactionBlock::RequestIdentity identity;
  if (message.type == frontend::kQuery) {
    identity = {HashPrefix(message.body), 0};
  } else if (message.type == frontend::kParse) {
    identity.text_hash = HashPrefix(message.parse.text);
    const ClientMessage* next = messages_.PeekMessage(0);
    if (next != nullptr && next->type == frontend::kBind && next->status.IsOk())
      identity.parameter_hash = HashParameters(next->bind);
  } else if (const auto* prepared = state_.prepared_statements.Find(message.bind.statement_name);
             prepared != nullptr && (*prepared)->statement != nullptr) {
    identity = {HashPrefix(*(*prepared)->statement->GetText()), HashParameters(message.bind)};
  }
  state_.block.RecordRequest(identity);
}

void Session::BeginStatement(size_t statement_index) {
  if (state_.block.GetState() == BlockState::kIdle) {
    if (!std::exchange(is_rewound_, false)) retry_deadline_.reset();
    state_.block.GetUndoLog().StartAttempt(message_position_);
    checkpoint_statement_index_ = statement_index;
    checkpoint_statement_position_ = state_.connection.GetInputPosition();
    executed_statement_count_ = 0;
  } else if (!state_.connection.HasCheckpoint()) {
    state_.block.GetUndoLog().DiscardChanges();
  }
  // Any statement can resume a portal that requests further locks.
  if (state_.block.HasSnapshot())
    state_.block.GetTransaction().SetLockTimeout(state_.variables.GetValues().lock_timeout);
  state_.BeginStatement();
}

bool Session::IsRestOfTransactionReceived() {
  return (remaining_statements_ ? Lookahead(state_, *remaining_statements_)
                                : Lookahead(state_, messages_))
      .IsRestOfTransactionReceived();
}

// The statement is not ended, so its timeout keeps running.
void Session::RewindInput() {
  state_.connection.RewindInput();
  is_rewound_ = true;
}

bool Session::ShouldRetry(const Status& error) {
  const Transaction* transaction = state_.block.FindTransaction();
  if (transaction == nullptr || !transaction->CanRetry(error)) return false;
  state_.connection.ExtendInput();
  if (!state_.connection.HasCheckpoint()) return false;
  if (!state_.block.IsOneShot() && !state_.block.IsCommitRequested() &&
      !IsRestOfTransactionReceived())
    return false;
  if (transaction->NeedsSequentialAttempt()) return true;
  const TimePoint now = state_.host.GetLoop().GetTime();
  if (!retry_deadline_) retry_deadline_ = now + kMaxRetryDuration;
  // The last attempt of a READ COMMITTED transaction is not one-shot, so no row can fail it.
  return now < *retry_deadline_ || (state_.block.IsReadCommitted() && state_.block.IsOneShot());
}

Task<bool> Session::RecoverFromError(Status error) {
  messages_.Clear();  // Ends the executions that were started early.
  if (state_.GetSequenceState().NeedsFinishStatement()) {
    co_await state_.GetSequenceState().FinishStatement();
  }
  if (Status pending_error = state_.block.TakePendingError(); !pending_error.IsOk())
    error = std::move(pending_error);
  // The error and the results before it count only under a current snapshot.
  if (state_.block.HasSnapshot() && !state_.block.IsCommitRequested() &&
      !state_.block.GetTransaction().CanRetry(error)) {
    if (Status status = co_await state_.block.ConfirmError(error); !status.IsOk())
      error = std::move(status);
  }
  if (ShouldRetry(error)) {
    if (state_.interrupter.GetReason().IsOk()) {
      state_.block.Rewind();
      RewindInput();
      co_return true;
    }
    error = state_.interrupter.GetReason();
  } else if (error.HasCode(sql_state::kInvalidAuthorizationSpecification) &&
             state_.roles.IsLoginInvalid()) {
    state_.Terminate(error.GetError());
  } else if (Transaction* transaction = state_.block.FindTransaction();
             transaction != nullptr && error.HasCode(sql_state::kSerializationFailure)) {
    state_.block.RecordConflict();
  }
  Error reported_error = state_.RevealRowDetail(error.GetError());
  reported_error.row_detail.clear();  // The rollback can change the role.
  const std::string schema_name = state_.FindSchemaName(reported_error);
  if (state_.block.IsOneShot() && state_.connection.IsOpen()) {
    if (!state_.block.HasUnconfirmedSnapshot()) {
      CHECK_OK(state_.block.EndOneShot());
    } else if (state_.block.IsCommitRequested()) {
      // The transaction has ended, and may have committed. The error replaces all its results.
      state_.block.GetUndoLog().UndoAttempt();
    } else {
      // The first statement reports the error, so that the client sees none of the results.
      state_.block.RewindToFail(std::move(error));
      state_.EndRequest();
      RewindInput();
      co_return true;
    }
  }
  AuditDenial(state_, reported_error);
  is_rewound_ = false;  // A retry can fail before its first statement.
  state_.block.HandleError();
  // A transaction with an unknown outcome may keep its locks.
  if (error.HasCode(sql_state::kTransactionResolutionUnknown) ||
      (co_await ConfirmLockReleases(state_, error)).IsOk()) {
    state_.SendError(std::move(reported_error), schema_name);
  }
  state_.EndStatement();
  state_.connection.Flush();
  co_return false;
}

void Session::SendReadyForQuery() {
  using pgwire::TransactionIndicator;
  state_.EndStatement();
  state_.EndRequest();
  ReportVariableChanges(state_, GetOutput());
  const BlockState state = state_.block.GetState();
  // The next holder of the ticket could wait for an advisory lock, whose release needs the ticket.
  if (state == BlockState::kIdle && state_.advisory_locks.empty()) role_ticket_.reset();
  if (listener_.GetUndeliveredSize() > 0 && state == BlockState::kIdle) {
    listener_.TakeNotifications(GetOutput(), ByteStream::kDrainThreshold);
    is_ready_for_query_postponed_ = listener_.GetUndeliveredSize() > 0;
    if (is_ready_for_query_postponed_) return state_.connection.Flush();
  }
  if (state == BlockState::kIdle && state_.connection.IsOpen())
    state_.connection.GetStream().RecordTransactionEnd();
  pgwire::WriteReadyForQuery(GetOutput(),
                             state == BlockState::kExplicit ? TransactionIndicator::kInBlock
                             : state == BlockState::kFailed ? TransactionIndicator::kFailed
                                                            : TransactionIndicator::kIdle);
  state_.connection.Flush();
}

Task<Result<std::shared_ptr<const ParsedText>>> Session::ParseText(std::string_view text) {
  Result<std::shared_ptr<const ParsedText>> parsed = nullptr;
  if (text.size() < BackgroundThread::kMinTextSize) {
    parsed = state_.host.GetStatementCache().Parse(text);
  } else {
    auto job = [copy = std::make_shared<const std::string>(text)] {
      return ParsedText::Create(copy);
    };
    parsed = co_await state_.host.GetBackgroundThread().Run(std::move(job));
  }
  if (parsed.IsOk()) {
    state_.SetStatementText((*parsed)->text);
  } else {
    state_.SetStatementText(
        std::make_shared<const std::string>(sql::ValidateUtf8(text).IsOk() ? text : ""));
  }
  co_return parsed;
}

// A savepoint lets the transaction go on after an error, and a cursor may be read at the commit.
bool Session::CanMarkLastStatement() const {
  return !state_.block.HasSavepoints() && !state_.portals.HasUnheldNamedPortals();
}

void Session::SendCompletion(const Completion& completion) {
  if (completion.row_count) {
    pgwire::WriteCommandComplete(GetOutput(), completion.tag, *completion.row_count);
  } else {
    pgwire::WriteCommandComplete(GetOutput(), completion.tag);
  }
  if (state_.block.GetState() == BlockState::kIdle) state_.connection.RemoveCheckpoint();
  ++executed_statement_count_;
  state_.EndStatement();
  if (completion.statement != nullptr) {
    state_.host.GetDirectory().GetStatementStatistics().RecordCall(
        state_.block.GetDatabaseId(), state_.roles.GetLoginRoleId(), completion.statement,
        state_.GetLastStatementDuration(), completion.row_count.value_or(0),
        completion.early_meter != nullptr ? *completion.early_meter : *state_.statement_meter);
  }
}

}  // namespace snapshard
