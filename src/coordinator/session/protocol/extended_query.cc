// The members of Session that implement the extended query protocol.

#include "common/scoped_value.h"
#include "common/stoppable_job.h"
#include "coordinator/session/protocol/session.h"
#include "coordinator/session/query/value_formats.h"
#include "coordinator/session/state/lock_releases.h"
#include "runtime/loop_computation.h"
#include "sql/catalog/user_types.h"

namespace snapshard {
namespace {

namespace backend = pgwire::backend;

bool IsUserTypeOid(uint32_t oid) { return oid >= sql::kFirstUserObjectId; }

// Without a `catalog`, an enum or a domain counts as unspecified.
Result<std::vector<sql::Type>> ResolveParameterTypes(std::span<const uint32_t> type_oids,
                                                     const sql::Catalog* catalog) {
  std::vector<sql::Type> types;
  for (const uint32_t oid : type_oids) {
    std::optional<sql::Type> type = sql::Type();
    if (IsUserTypeOid(oid)) {
      if (catalog != nullptr) type = sql::FindValueType(*catalog, oid).value_or(sql::Type());
    } else if (oid != 0) {
      type = sql::Type::FromOid(oid);
    }
    if (!type) {
      return MakeError(sql_state::kFeatureNotSupported,
                       "the type with OID {} of parameter ${} is not supported", oid,
                       types.size() + 1);
    }
    types.push_back(*type);
  }
  return types;
}

Status ParseParameters(const pgwire::BindMessage& message, SessionState& session, Portal& portal) {
  const std::vector<sql::Type>& types = portal.prepared->parameter_types;
  if (message.parameters.size() != types.size()) {
    return MakeError(
        sql_state::kProtocolViolation,
        R"(bind message supplies {} parameters, but prepared statement "{}" requires {})",
        message.parameters.size(), message.statement_name, types.size());
  }
  portal.parameters.reserve(types.size());
  const sql::SessionSettings settings = session.GetInputSettings();
  for (size_t index = 0; index < types.size(); ++index) {
    const std::optional<std::string_view> bytes = message.parameters[index];
    const pgwire::Format format = pgwire::GetColumnFormat(message.parameter_formats, index);
    if (types[index].id == sql::TypeId::kEnum && bytes) [[unlikely]] {
      portal.enum_inputs.push_back({index, std::string(*bytes), format});
      portal.parameters.emplace_back();
      continue;
    }
    Result<sql::Value> value = ParseFormattedValue(types[index], bytes, format, settings);
    if (!value.IsOk()) return AddParameterContext(value.GetStatus(), index);
    portal.parameters.push_back(*std::move(value));
  }
  return {};
}

bool IsSyncNext(const ClientConnection& connection) {
  return connection.GetInput().starts_with(pgwire::frontend::kSync);
}

bool IsExecuteNext(MessageQueue& messages, std::string_view portal_name) {
  const ClientMessage* message = messages.PeekMessage(0);
  if (message != nullptr && message->type == pgwire::frontend::kDescribe)
    message = messages.PeekMessage(1);
  return message != nullptr && message->type == pgwire::frontend::kExecute &&
         message->status.IsOk() && message->execute.portal_name == portal_name;
}

// A portal can stay open beside other statements, and must not see their writes.
// One that acquires locks starts at its Execute, with Portal::bind_visibility. So do CALL and
// DO, which are utility statements in PostgreSQL.
bool StartsAtBind(const PlannedStatement& plan, std::string_view portal_name,
                  MessageQueue& messages) {
  return plan.command == sql::CommandKind::kSelect && !sql::AcquiresLocks(*plan.plan) &&
         (!portal_name.empty() || !IsExecuteNext(messages, portal_name));
}

void WriteResultDescription(const ResultDescription* result,
                            std::span<const pgwire::Format> formats, std::string& output) {
  if (result == nullptr) return pgwire::WriteEmptyMessage(output, backend::kNoData);
  pgwire::WriteRowDescription(output, result->fields, formats);
}

// PostgreSQL reports a changed result type at the Bind, and a client may repeat only a statement
// that was not bound. A portal that starts at its Execute therefore withdraws the replies to the
// Bind and the Describe that directly precede it.
void RetractBindReplies(const Portal& portal, const Status& status, ClientConnection& connection) {
  if (status.GetError().message != pgwire::kChangedResultTypeMessage ||
      portal.prepared->statement->GetNode().GetIf<sql::ast::Query>() == nullptr)
    return;
  std::string replies;
  pgwire::WriteEmptyMessage(replies, backend::kBindComplete);
  if (!connection.GetOutput().ends_with(replies))
    WriteResultDescription(portal.result.get(), portal.result_formats, replies);
  connection.RetractOutput(replies);
}

// An execution that starts before its portal runs ignores the row limit, and locks all rows.
bool CanIgnoreRowLimit(const PreparedStatement& prepared, int64_t row_limit) {
  return row_limit == 0 || prepared.plan == nullptr ||
         !sql::HasOnDemandVariant(*prepared.plan->plan);
}

// The error that fails a transaction block closes portals that the client still considers open.
Result<std::shared_ptr<Portal>> GetPortal(const SessionState& session, std::string_view name) {
  auto portal = session.portals.Get(name, "portal");
  if (portal.IsOk() || session.block.GetState() != TransactionBlock::State::kFailed) return portal;
  return MakeFailedTransactionError();
}

bool IsFetchOrLockingExecute(const Portal& portal) {
  return portal.prepared->plan == nullptr && portal.HasReadableResult() &&
         (portal.rows->AcquiresLocks() ||
          portal.prepared->statement->GetNode().GetIf<sql::ast::Fetch>() != nullptr);
}

// Returns the statement whose plan has the result columns of `prepared`, or null.
std::shared_ptr<PreparedStatement> FindDescribedQuery(const SessionState& session,
                                                      std::shared_ptr<PreparedStatement> prepared) {
  if (DescribeResult(session, *prepared) == nullptr) return nullptr;
  if (const auto* execute = prepared->statement->GetNode().GetIf<sql::ast::Execute>())
    return *session.prepared_statements.Find(execute->name);
  return prepared->plan != nullptr ? std::move(prepared) : nullptr;
}

bool IsTransactionalDdl(const ParsedStatement& statement) {
  const auto* ddl = statement.GetNode().GetIf<sql::ast::Ddl>();
  if (ddl == nullptr) return false;
  const auto* index = std::get_if<sql::ast::CreateIndex>(&ddl->node);
  return index == nullptr || !index->is_concurrent;
}

}  // namespace

Task<Status> Session::HandleParse(ClientMessage& message) {
  BeginStatement();
  const std::string_view name = message.parse.statement_name;
  // A failed Parse must not leave the previous unnamed statement to a later Bind.
  if (name.empty()) state_.prepared_statements.Remove("");
  if (message.parsed_text == nullptr) {
    CO_ASSIGN_OR_RETURN(message.parsed_text, co_await ParseText(message.parse.text));
  }
  state_.SetStatementText(message.parsed_text->text);
  if (message.prepared == nullptr) CO_RETURN_IF_ERROR(co_await PrepareParsedText(message));
  CO_RETURN_IF_ERROR(state_.prepared_statements.Add(name, std::move(message.prepared)));
  pgwire::WriteEmptyMessage(GetOutput(), backend::kParseComplete);
  co_return Status();
}

Task<Status> Session::PrepareParsedText(ClientMessage& message) {
  const auto& statements = message.parsed_text->statements;
  if (statements.size() > 1) {
    co_return MakeError(sql_state::kSyntaxError,
                        "cannot insert multiple commands into a prepared statement");
  }
  const sql::Catalog* catalog = nullptr;
  if (!statements.empty() && state_.block.GetState() != TransactionBlock::State::kFailed &&
      std::ranges::any_of(message.parse.parameter_type_oids, IsUserTypeOid)) {
    if (state_.block.NeedsSnapshot())
      CO_RETURN_IF_ERROR(co_await state_.block.TakeSnapshot(/*allows_provisional=*/true));
    catalog = &state_.GetCatalog();
  }
  CO_ASSIGN_OR_RETURN(std::vector<sql::Type> types,
                      ResolveParameterTypes(message.parse.parameter_type_oids, catalog));
  if (statements.empty()) {
    message.prepared =
        std::make_shared<PreparedStatement>(PreparedStatement{.parameter_types = std::move(types)});
  } else {
    CO_ASSIGN_OR_RETURN(message.prepared,
                        co_await PrepareStatement(state_, statements[0], std::move(types),
                                                  /*allows_parameters=*/true));
  }
  co_return Status();
}

Status Session::CreatePortal(ClientMessage& message, std::shared_ptr<PreparedStatement> prepared) {
  auto portal = std::make_shared<Portal>();
  portal->prepared = std::move(prepared);
  RETURN_IF_ERROR(ParseParameters(message.bind, state_, *portal));
  portal->result = DescribeResult(state_, *portal->prepared);
  portal->bind_message_size = message.body.size();
  portal->result_formats = message.bind.result_formats;
  if (portal->result != nullptr && portal->result_formats.size() > 1 &&
      portal->result_formats.size() != portal->result->types.size()) {
    return MakeError(sql_state::kProtocolViolation,
                     "bind message has {} result formats but query has {} columns",
                     portal->result_formats.size(), portal->result->types.size());
  }
  message.portal = std::move(portal);
  return {};
}

bool Session::TryCreatePortal(ClientMessage& message,
                              const std::shared_ptr<PreparedStatement>& prepared) {
  bool is_created = false;
  if (message.body.size() <= kMaxOnLoopParseSize) {
    TryWithBoundedCost(kMaxUnpreemptedParseCost,
                       [&] { is_created = CreatePortal(message, prepared).IsOk(); });
  }
  return is_created;
}

bool Session::TryParseBind(ClientMessage& message) {
  BeginStatement();  // A parameter such as 'now' depends on the transaction's start.
  if (message.portal != nullptr) return true;
  const auto* prepared = state_.prepared_statements.Find(message.bind.statement_name);
  return prepared != nullptr && TryCreatePortal(message, *prepared);
}

Result<std::shared_ptr<Portal>> Session::HandleBind(ClientMessage& message) {
  BeginStatement();
  ASSIGN_OR_RETURN(auto prepared, state_.prepared_statements.Get(message.bind.statement_name));
  const ParsedStatement* statement = prepared->statement.get();
  if (statement != nullptr) {
    state_.SetStatementText(statement->GetText());
    RETURN_IF_ERROR(CheckTransactionIsUsable(state_, *statement));
  }
  if (message.portal == nullptr) RETURN_IF_ERROR(CreatePortal(message, std::move(prepared)));
  std::shared_ptr<Portal> portal = std::move(message.portal);
  const bool starts_now =
      statement != nullptr && statement->GetNode().GetIf<sql::ast::Query>() != nullptr &&
      StartsAtBind(*portal->prepared->plan, message.bind.portal_name, messages_);
  RETURN_IF_ERROR(state_.portals.Add(message.bind.portal_name, portal));
  if (starts_now) return portal;
  pgwire::WriteEmptyMessage(GetOutput(), backend::kBindComplete);
  return nullptr;
}

Task<Result<std::shared_ptr<Portal>>> Session::HandleLargeBind(ClientMessage& message) {
  const auto bind = [](Session& session,
                       ClientMessage& bind_message) -> Task<Result<std::shared_ptr<Portal>>> {
    co_return session.HandleBind(bind_message);
  };
  ComputationContext context(state_.host.GetLoop(),
                             state_.variables.GetValues().max_query_memory_bytes);
  co_return co_await state_.interrupter.RunInterruptibly(context.Run(bind(*this, message)));
}

Task<Status> Session::StartBoundPortal(Portal& portal) {
  CO_RETURN_IF_ERROR(co_await StartPortal(state_, portal, {}));
  state_.block.ExpireStatementSnapshot();
  pgwire::WriteEmptyMessage(GetOutput(), backend::kBindComplete);
  co_return Status();
}

Task<Status> Session::HandleDescribe(std::string_view body) {
  BeginStatement();
  CO_ASSIGN_OR_RETURN(const pgwire::TargetMessage message, pgwire::DecodeTarget(body));
  if (message.is_portal) {
    CO_ASSIGN_OR_RETURN(const auto portal, GetPortal(state_, message.name));
    WriteResultDescription(portal->result.get(), portal->result_formats, GetOutput());
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const auto prepared, state_.prepared_statements.Get(message.name));
  if (const auto query = FindDescribedQuery(state_, prepared)) {
    CO_RETURN_IF_ERROR(CheckTransactionIsUsable(state_, *query->statement));
    state_.SetStatementText(query->statement->GetText());
    if (!state_.block.HasSnapshot() || state_.block.IsSnapshotExpired())
      CO_RETURN_IF_ERROR(co_await state_.block.TakeSnapshot(/*allows_provisional=*/true));
    CO_RETURN_IF_ERROR(co_await RefreshPlan(state_, *query));
  }
  std::vector<uint32_t> type_oids;
  for (const sql::Type& type : prepared->parameter_types) type_oids.push_back(type.GetOid());
  pgwire::WriteParameterDescription(GetOutput(), type_oids);
  WriteResultDescription(DescribeResult(state_, *prepared).get(), {}, GetOutput());
  co_return Status();
}

Task<Status> Session::HandleExecute(pgwire::ExecuteMessage message) {
  BeginStatement();
  CO_RETURN_IF_ERROR(state_.CheckCanceled());
  CO_ASSIGN_OR_RETURN(const auto portal, GetPortal(state_, message.portal_name));
  const auto retained_statement = portal->prepared;  // StartPortal() can replace it.
  const PreparedStatement& prepared = *retained_statement;
  if (prepared.statement == nullptr) {
    pgwire::WriteEmptyMessage(GetOutput(), backend::kEmptyQueryResponse);
    co_return Status();
  }
  state_.SetStatementText(prepared.statement->GetText());
  CO_RETURN_IF_ERROR(CheckTransactionIsUsable(state_, *prepared.statement));
  if (portal->is_held) state_.connection.RemoveCheckpoint();

  if (portal->IsStartedEarly()) {
    portal->is_started = true;
  } else if (!portal->is_started) {
    // A row limit can leave a read unfinished, but not a write.
    const bool runs_to_end = message.row_limit == 0 || portal->result == nullptr ||
                             (prepared.plan != nullptr && prepared.plan->acquires_locks);
    // As the last statement, DDL can run online, and then no later error undoes it.
    const bool is_last = runs_to_end && CanMarkLastStatement() &&
                         (IsTransactionalDdl(*prepared.statement)
                              ? Lookahead(state_, messages_).IsCommitUnconditional()
                              : Lookahead(state_, messages_).IsCommitNext());
    const bool can_start_early = CanIgnoreRowLimit(prepared, message.row_limit);
    const Status status = co_await StartPortal(
        state_, *portal,
        {.is_last = is_last,
         .has_other_statements = executed_statement_count_ > 0,
         .is_awaited = can_start_early && IsSyncNext(state_.connection),
         .has_row_limit = message.row_limit != 0 && portal->result != nullptr});
    if (!status.IsOk()) {
      RetractBindReplies(*portal, status, state_.connection);
      co_return status;
    }
    if (can_start_early && !is_last && !IsSyncNext(state_.connection) &&
        StartRequests(state_, *portal))
      StartExecutesEarly();
    if (message.row_limit != 0 && IsFetchOrLockingExecute(*portal)) {
      // The row limit only splits the result, which later writes and fetches must not change.
      CO_ASSIGN_OR_RETURN(portal->rows,
                          co_await portal->rows->ExtractRows(
                              portal->remaining_row_limit, portal->result->types.size(),
                              state_.variables.GetValues().work_memory_bytes));
    }
  } else if (!portal->HasReadableResult()) {
    co_return MakeError(sql_state::kObjectNotInPrerequisiteState, R"(portal "{}" cannot be run)",
                        message.portal_name);
  }
  while (!state_.sending_statement.expired() && co_await WaitForLastRequest(state_, *portal))
    StartExecutesEarly();
  CO_ASSIGN_OR_RETURN(
      const std::optional<Completion> completion,
      co_await RunPortal(state_, *portal,
                         message.row_limit == 0 ? Portal::kNoLimit : message.row_limit));
  if (!completion) {
    if (state_.block.HasUnconfirmedUndo())
      CO_RETURN_IF_ERROR(co_await ConfirmLockReleases(state_, Status()));
    pgwire::WriteEmptyMessage(GetOutput(), backend::kPortalSuspended);
    ++executed_statement_count_;
    state_.EndStatement();
    co_return Status();
  }
  // If Sync is next, a failed commit replaces the completion instead of following it. As in
  // PostgreSQL, the error of a deferred check belongs to the Sync.
  if (state_.block.GetState() == TransactionBlock::State::kImplicit &&
      state_.block.GetPendingChecks() == nullptr && IsSyncNext(state_.connection)) {
    CO_RETURN_IF_ERROR(co_await CommitImplicitTransaction());
  }
  if (state_.block.HasUnconfirmedUndo())
    CO_RETURN_IF_ERROR(co_await ConfirmLockReleases(state_, Status()));
  SendCompletion(*completion);
  co_return Status();
}

void Session::StartExecutesEarly() {
  const ScopedValue is_starting_early(state_.is_starting_early, true);
  std::shared_ptr<PreparedStatement> unnamed_statement;
  for (size_t count = 0, index = 0; count < kMaxEarlyStatementCount; ++count) {
    Portal* portal = CreateNextPortal(index, unnamed_statement);
    if (portal == nullptr) return;
    if (portal->IsStartedEarly()) continue;
    const bool is_last =
        CanMarkLastStatement() &&
        Lookahead(state_, messages_, index, unnamed_statement.get()).IsCommitNext();
    if (!StartEarly(state_, *portal, is_last)) return;
  }
}

Portal* Session::CreateNextPortal(size_t& index,
                                  std::shared_ptr<PreparedStatement>& unnamed_statement) {
  namespace frontend = pgwire::frontend;
  const auto match_message = [&](char type) -> ClientMessage* {
    ClientMessage* message = messages_.PeekMessage(index);
    if (message == nullptr || message->type != type || !message->status.IsOk()) return nullptr;
    ++index;
    return message;
  };
  if (ClientMessage* parse = match_message(frontend::kParse)) {
    // The snapshot has been taken, so preparing a statement does not wait.
    if (!parse->parse.statement_name.empty() || !ParseAhead(state_, *parse).IsOk() ||
        parse->parsed_text == nullptr ||
        (parse->prepared == nullptr && !RunSynchronously(PrepareParsedText(*parse)).IsOk())) {
      return nullptr;
    }
    unnamed_statement = parse->prepared;
  }
  ClientMessage* bind = match_message(frontend::kBind);
  match_message(frontend::kDescribe);
  const ClientMessage* execute = match_message(frontend::kExecute);
  if (bind == nullptr || execute == nullptr || !bind->bind.portal_name.empty() ||
      !execute->execute.portal_name.empty()) {
    return nullptr;
  }
  if (bind->portal != nullptr && bind->portal->IsStartedEarly()) return bind->portal.get();
  const auto* prepared = bind->bind.statement_name.empty() && unnamed_statement != nullptr
                             ? &unnamed_statement
                             : state_.prepared_statements.Find(bind->bind.statement_name);
  if (prepared == nullptr || (*prepared)->plan == nullptr ||
      !CanIgnoreRowLimit(**prepared, execute->execute.row_limit) ||
      !TryCreatePortal(*bind, *prepared))
    return nullptr;
  return bind->portal.get();
}

Status Session::HandleClose(std::string_view body) {
  BeginStatement();
  ASSIGN_OR_RETURN(const pgwire::TargetMessage message, pgwire::DecodeTarget(body));
  if (!message.is_portal) {
    state_.prepared_statements.Remove(message.name);
  } else {
    // A retry could not open a held cursor again.
    const auto portal = state_.portals.Get(message.name, "portal");
    if (portal.IsOk() && (*portal)->is_held) state_.connection.RemoveCheckpoint();
    state_.portals.Close(message.name);
  }
  pgwire::WriteEmptyMessage(GetOutput(), backend::kCloseComplete);
  return {};
}

Task<Status> Session::CommitImplicitTransaction() {
  CO_RETURN_IF_ERROR(co_await state_.block.Commit());
  // The commit reads the cursors WITH HOLD, which can draw sequence values.
  sql::SequenceState& sequences = state_.GetSequenceState();
  if (sequences.NeedsFinishStatement()) co_await sequences.FinishStatement();
  co_return Status();
}

Task<Status> Session::HandleFlush() {
  // A driver may prepare a statement with Flush, and execute it much later. That execution begins
  // its own transaction, which can be one-shot.
  if (state_.block.GetState() == TransactionBlock::State::kImplicit &&
      executed_statement_count_ == 0 && !state_.portals.HasUnheldPortals()) {
    CO_RETURN_IF_ERROR(co_await CommitImplicitTransaction());
  }
  CO_RETURN_IF_ERROR(co_await state_.PreventRetry());
  state_.connection.Flush();
  co_return Status();
}

Task<> Session::HandleSync() {
  state_.BeginStatement();
  Status status = co_await CommitImplicitTransaction();
  if (status.IsOk() || !co_await RecoverFromError(std::move(status))) SendReadyForQuery();
}

}  // namespace snapshard
