// The members of Session that implement the extended query protocol.

#include "coordinator/session/session.h"
#include "coordinator/session/value_formats.h"

namespace snapshard {
namespace {

namespace backend = pgwire::backend;

Result<std::vector<sql::Type>> ResolveParameterTypes(std::span<const uint32_t> type_oids) {
  std::vector<sql::Type> types;
  for (const uint32_t oid : type_oids) {
    const std::optional<sql::Type> type = oid == 0 ? sql::Type() : sql::Type::FromOid(oid);
    if (!type) {
      return MakeError(sql_state::kFeatureNotSupported,
                       "the type with OID {} of parameter ${} is not supported", oid,
                       types.size() + 1);
    }
    types.push_back(*type);
  }
  return types;
}

Status ParseParameters(const pgwire::BindMessage& message, const sql::SessionSettings& settings,
                       Portal& portal) {
  const std::vector<sql::Type>& types = portal.prepared->parameter_types;
  if (message.parameters.size() != types.size()) {
    return MakeError(
        sql_state::kProtocolViolation,
        R"(bind message supplies {} parameters, but prepared statement "{}" requires {})",
        message.parameters.size(), message.statement_name, types.size());
  }
  portal.parameters.reserve(types.size());
  for (size_t index = 0; index < types.size(); ++index) {
    Result<sql::Value> value =
        ParseFormattedValue(types[index].WithoutModifier(), message.parameters[index],
                            pgwire::GetColumnFormat(message.parameter_formats, index), settings);
    if (!value.IsOk())
      return AddErrorContext(value.GetStatus(), fmt::format("parameter ${}", index + 1));
    portal.parameters.push_back(*std::move(value));
  }
  return {};
}

bool IsSyncNext(const ClientConnection& connection) {
  return connection.GetInput().starts_with(pgwire::frontend::kSync);
}

// Removes the first message from `input` and returns its body, if it is complete and of `type`.
std::optional<std::string_view> ConsumeMessage(char type, std::string_view& input) {
  const auto message = pgwire::PeekMessage(input, pgwire::kMaxMessageSize);
  if (!message.IsOk() || !*message || (*message)->type != type) return std::nullopt;
  input.remove_prefix((*message)->GetFramedSize());
  return (*message)->body;
}

void WriteResultDescription(const ResultDescription* result,
                            std::span<const pgwire::Format> formats, std::string& output) {
  if (result == nullptr) return pgwire::WriteEmptyMessage(output, backend::kNoData);
  pgwire::WriteRowDescription(output, result->fields, formats);
}

}  // namespace

Task<Status> Session::HandleParse(std::string_view body) {
  BeginStatement();
  pgwire::ParseMessage message;
  CO_RETURN_IF_ERROR(pgwire::DecodeParse(body, message));
  // A failed Parse must not leave the previous unnamed statement to a later Bind.
  if (message.statement_name.empty()) state_.prepared_statements.Remove("");
  CO_ASSIGN_OR_RETURN(const auto parsed, co_await ParseText(message.text));
  CO_ASSIGN_OR_RETURN(auto prepared,
                      co_await PrepareParsedText(*parsed, message.parameter_type_oids));
  CO_RETURN_IF_ERROR(state_.prepared_statements.Add(message.statement_name, std::move(prepared)));
  pgwire::WriteEmptyMessage(GetOutput(), backend::kParseComplete);
  co_return Status();
}

Task<Result<std::shared_ptr<PreparedStatement>>> Session::PrepareParsedText(
    const ParsedText& parsed, std::span<const uint32_t> type_oids) {
  if (parsed.statements.size() > 1) {
    co_return MakeError(sql_state::kSyntaxError,
                        "cannot insert multiple commands into a prepared statement");
  }
  CO_ASSIGN_OR_RETURN(std::vector<sql::Type> types, ResolveParameterTypes(type_oids));
  if (parsed.statements.empty()) {
    co_return std::make_shared<PreparedStatement>(
        PreparedStatement{.parameter_types = std::move(types)});
  }
  co_return co_await PrepareStatement(state_, parsed.statements[0], std::move(types),
                                      /*allows_parameters=*/true);
}

Result<std::shared_ptr<Portal>> Session::HandleBind(std::string_view body) {
  BeginStatement();
  pgwire::BindMessage& message = state_.host.GetBindMessageBuffer();
  RETURN_IF_ERROR(pgwire::DecodeBind(body, message));
  auto portal = std::make_shared<Portal>();
  ASSIGN_OR_RETURN(portal->prepared, state_.prepared_statements.Get(message.statement_name));
  const ParsedStatement* statement = portal->prepared->statement.get();
  if (statement != nullptr) {
    state_.SetStatementText(statement->GetText());
    RETURN_IF_ERROR(CheckTransactionIsUsable(state_, *statement));
  }
  RETURN_IF_ERROR(ParseParameters(message, state_.GetSettings(), *portal));
  portal->result = DescribeResult(state_, *portal->prepared);
  portal->bind_message_size = body.size();
  portal->result_formats = message.result_formats;
  if (portal->result != nullptr && message.result_formats.size() > 1 &&
      message.result_formats.size() != portal->result->types.size()) {
    return MakeError(sql_state::kProtocolViolation,
                     "bind message has {} result formats but query has {} columns",
                     message.result_formats.size(), portal->result->types.size());
  }
  // A named portal can stay open beside other statements, and must not see their writes.
  const bool starts_now = !message.portal_name.empty() && statement != nullptr &&
                          statement->GetNode().GetIf<sql::ast::Query>() != nullptr &&
                          !portal->prepared->plan->acquires_locks;
  RETURN_IF_ERROR(state_.portals.Add(message.portal_name, portal));
  if (starts_now) return portal;
  pgwire::WriteEmptyMessage(GetOutput(), backend::kBindComplete);
  return nullptr;
}

Task<Status> Session::StartBoundPortal(Portal& portal) {
  CO_RETURN_IF_ERROR(co_await StartPortal(state_, portal, {}));
  pgwire::WriteEmptyMessage(GetOutput(), backend::kBindComplete);
  co_return Status();
}

Status Session::HandleDescribe(std::string_view body) {
  BeginStatement();
  ASSIGN_OR_RETURN(const pgwire::TargetMessage message, pgwire::DecodeTarget(body));
  if (message.is_portal) {
    ASSIGN_OR_RETURN(const auto portal, state_.portals.Get(message.name, "portal"));
    WriteResultDescription(portal->result.get(), portal->result_formats, GetOutput());
    return {};
  }
  ASSIGN_OR_RETURN(const auto prepared, state_.prepared_statements.Get(message.name));
  std::vector<uint32_t> type_oids;
  for (const sql::Type& type : prepared->parameter_types) type_oids.push_back(type.GetOid());
  pgwire::WriteParameterDescription(GetOutput(), type_oids);
  WriteResultDescription(DescribeResult(state_, *prepared).get(), {}, GetOutput());
  return {};
}

Task<Status> Session::HandleExecute(std::string_view body) {
  BeginStatement();
  CO_ASSIGN_OR_RETURN(const pgwire::ExecuteMessage message, pgwire::DecodeExecute(body));
  CO_ASSIGN_OR_RETURN(const auto portal, state_.portals.Get(message.portal_name, "portal"));
  const PreparedStatement& prepared = *portal->prepared;
  if (prepared.statement == nullptr) {
    pgwire::WriteEmptyMessage(GetOutput(), backend::kEmptyQueryResponse);
    co_return Status();
  }
  state_.SetStatementText(prepared.statement->GetText());
  CO_RETURN_IF_ERROR(CheckTransactionIsUsable(state_, *prepared.statement));
  if (portal->is_held) state_.connection.RemoveCheckpoint();

  if (!early_statements_.IsEmpty()) {
    early_statements_.AdoptExecution(*portal);
  } else if (!portal->is_started) {
    // A row limit can leave a read unfinished, but not a write.
    const bool runs_to_end = message.row_limit == 0 || portal->result == nullptr ||
                             (prepared.plan != nullptr && prepared.plan->acquires_locks);
    const bool is_last = runs_to_end && CanMarkLastStatement() && Lookahead(state_).IsCommitNext();
    CO_RETURN_IF_ERROR(co_await StartPortal(
        state_, *portal, {is_last, executed_statement_count_ > 0, IsSyncNext(state_.connection)}));
    if (!is_last && !IsSyncNext(state_.connection) && early_statements_.SendRequests(*portal))
      StartExecutesEarly();
  } else if (portal->result == nullptr) {
    co_return MakeError(sql_state::kObjectNotInPrerequisiteState, R"(portal "{}" cannot be run)",
                        message.portal_name);
  }
  CO_ASSIGN_OR_RETURN(
      const std::optional<Completion> completion,
      co_await RunPortal(state_, *portal,
                         message.row_limit == 0 ? Portal::kNoLimit : message.row_limit));
  if (!completion) {
    pgwire::WriteEmptyMessage(GetOutput(), backend::kPortalSuspended);
    ++executed_statement_count_;
    state_.EndStatement();
    co_return Status();
  }
  // If Sync is next, a failed commit replaces the completion instead of following it.
  if (state_.block.GetState() == TransactionBlock::State::kImplicit &&
      IsSyncNext(state_.connection)) {
    CO_RETURN_IF_ERROR(co_await state_.block.Commit());
  }
  SendCompletion(*completion);
  co_return Status();
}

void Session::StartExecutesEarly() {
  std::string_view input = state_.connection.GetInput();
  std::shared_ptr<PreparedStatement> unnamed_statement;
  while (std::optional<Portal> portal = ReadNextPortal(input, unnamed_statement)) {
    const bool is_last =
        CanMarkLastStatement() && Lookahead(state_, input, unnamed_statement.get()).IsCommitNext();
    if (!early_statements_.StartEarly(*std::move(portal), is_last)) return;
  }
}

std::optional<Portal> Session::ReadNextPortal(
    std::string_view& input, std::shared_ptr<PreparedStatement>& unnamed_statement) {
  namespace frontend = pgwire::frontend;
  if (const auto body = ConsumeMessage(frontend::kParse, input)) {
    pgwire::ParseMessage message;
    if (!pgwire::DecodeParse(*body, message).IsOk() || !message.statement_name.empty() ||
        message.text.size() > StatementCache::kMaxTextSize)
      return std::nullopt;
    const auto parsed = state_.host.GetStatementCache().Parse(message.text);
    if (!parsed.IsOk()) return std::nullopt;
    // The snapshot has been taken, so preparing a small statement does not wait.
    auto prepared = RunSynchronously(PrepareParsedText(**parsed, message.parameter_type_oids));
    if (!prepared.IsOk()) return std::nullopt;
    unnamed_statement = *std::move(prepared);
  }
  const auto bind_body = ConsumeMessage(frontend::kBind, input);
  ConsumeMessage(frontend::kDescribe, input);
  const auto execute_body = ConsumeMessage(frontend::kExecute, input);
  pgwire::BindMessage& bind = state_.host.GetBindMessageBuffer();
  if (!bind_body || !execute_body || !execute_body->starts_with('\0') ||
      !pgwire::DecodeBind(*bind_body, bind).IsOk() || !bind.portal_name.empty()) {
    return std::nullopt;
  }
  const auto* prepared = bind.statement_name.empty() && unnamed_statement != nullptr
                             ? &unnamed_statement
                             : state_.prepared_statements.Find(bind.statement_name);
  if (prepared == nullptr || (*prepared)->statement == nullptr) return std::nullopt;
  Portal portal{.prepared = *prepared};
  if (!ParseParameters(bind, state_.GetSettings(), portal).IsOk()) return std::nullopt;
  return portal;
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

Task<> Session::HandleSync() {
  state_.BeginStatement();
  Status status = co_await state_.block.Commit();
  if (status.IsOk() || !co_await RecoverFromError(std::move(status), nullptr)) SendReadyForQuery();
}

}  // namespace snapshard
