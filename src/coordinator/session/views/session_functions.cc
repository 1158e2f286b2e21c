#include "coordinator/session/views/session_functions.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "coordinator/session/state/latest_privileges.h"
#include "coordinator/session/state/snapshot_sharing.h"
#include "coordinator/session/state/variable_access.h"
#include "coordinator/session/views/access_views.h"
#include "coordinator/session/views/session_waits.h"
#include "coordinator/session/views/slot_views.h"
#include "coordinator/session/views/standby_functions.h"
#include "coordinator/session/views/statement_views.h"
#include "crypto/crypto.h"
#include "net/address.h"
#include "sql/dump/verification_plan.h"
#include "sql/functions/function_set.h"
#include "sql/functions/registry.h"

namespace snapshard {
namespace {

using sql::FunctionCall;
using sql::TypeId;
using sql::Value;

SessionState& GetSession(const FunctionCall& call) { return call.GetHost<SessionState>(); }

Result<Value> GetCurrentTransactionId(const FunctionCall& call) {
  RETURN_IF_ERROR(GetSession(call).block.EndOneShot());
  Transaction& transaction = GetSession(call).block.GetTransaction();
  transaction.ExposeId();
  return Value::FromInteger(static_cast<int64_t>(transaction.GetId()));
}

Result<Value> GetClientAddress(const FunctionCall& call) {
  const Result<Address> client = Address::Parse(GetSession(call).identity.client_address);
  return client.IsOk() ? sql::ParseText(TypeId::kInet, client->host, {}) : Value();
}

Result<Value> GetCurrentQuery(const FunctionCall& call) {
  const auto& text = GetSession(call).GetStatementText();
  return text == nullptr ? Value() : Value::FromString(*text);
}

Result<std::unique_ptr<sql::RowGenerator>> ListDdlCommands(const FunctionCall& call) {
  if (const Value* commands = GetSession(call).ddl_commands)
    return sql::MakeListGenerator(commands->AsArray().elements);
  return MakeError(
      SqlState("39P03"),
      "pg_event_trigger_ddl_commands() can only be called in an event trigger function");
}

Result<Value> QueueNotification(const FunctionCall& call) {
  const auto get_text = [](const Value& value) {
    return std::string(value.IsNull() ? "" : value.AsString());
  };
  RETURN_IF_ERROR(GetSession(call).block.GetChannelCommands().Add(
      {sql::ast::ChannelCommand::Kind::kNotify, get_text(call[0]), get_text(call[1])}));
  return Value::FromString("");
}

Result<Value> GetCurrentSnapshot(const FunctionCall& call) {
  TransactionBlock& block = GetSession(call).block;
  RETURN_IF_ERROR(block.EndOneShot());  // Later statements must keep this snapshot.
  block.RecordQuery(/*accesses_tables=*/true);
  const Snapshot& snapshot = block.GetTransaction().GetSnapshot();
  return Value::FromString(fmt::format("{}:{}:{}", snapshot.GetXmin(), snapshot.GetXmax(),
                                       fmt::join(snapshot.ListInFlightIds(), ",")));
}

Task<Result<Value>> ExportCurrentSnapshot(const FunctionCall& call) {
  CO_ASSIGN_OR_RETURN(const std::string identifier,
                      co_await ExportSnapshotDurably(GetSession(call)));
  co_return Value::FromString(identifier);
}

Task<Result<Value>> PlanVerification(const FunctionCall& call) {
  SessionState& session = GetSession(call);
  CO_RETURN_IF_ERROR(co_await CheckSuperuser(session, "must be a superuser to verify the cluster"));
  CO_RETURN_IF_ERROR(ExportSnapshot(session).GetStatus());
  const Transaction& transaction = session.block.GetTransaction();
  co_return Value::FromString(
      Encode(sql::PlanVerification(session.GetCatalog(), transaction.GetSnapshot())));
}

// The argument is the xmax of a backup. Returns the first ID after the skipped range.
Task<Result<Value>> SkipTransactionIds(const FunctionCall& call) {
  // What the backup's source can have issued since: nine years at a million IDs a second.
  constexpr uint64_t kMinSkipCount = uint64_t{1} << 48;
  // Separates the IDs of clusters that are restored from backups of the same source.
  constexpr uint64_t kMaxRandomSkipCount = uint64_t{1} << 50;
  constexpr TransactionId kMaxXmax = uint64_t{1} << 62;  // An ID must fit into a bigint.
  SessionState& session = GetSession(call);
  CO_RETURN_IF_ERROR(
      co_await CheckSuperuser(session, "must be a superuser to skip transaction IDs"));
  const auto backup_xmax = static_cast<TransactionId>(call[0].AsInteger());
  CO_RETURN_IF_ERROR(co_await session.PreventRetry());
  const TransactionId xmax =
      std::max(backup_xmax, session.block.GetTransaction().GetSnapshot().GetXmax());
  if (xmax > kMaxXmax) {
    co_return MakeError(sql_state::kProgramLimitExceeded,
                        "cannot skip transaction IDs after {}: the limit is {}", xmax, kMaxXmax);
  }
  const TransactionId end_id = xmax + kMinSkipCount + GenerateSecureInteger() % kMaxRandomSkipCount;
  CO_RETURN_IF_ERROR(co_await session.interrupter.RunInterruptibly(
      session.host.GetTransactionService().SkipIds(end_id)));
  co_return Value::FromInteger(static_cast<int64_t>(end_id));
}

Task<Result<Value>> GetTransactionStatus(const FunctionCall& call) {
  SessionState& session = GetSession(call);
  const auto id = static_cast<TransactionId>(call[0].AsInteger());
  if (id == kInvalidTransactionId) co_return Value();
  TransactionService& service = session.host.GetTransactionService();
  CO_ASSIGN_OR_RETURN(const TransactionOutcome outcome,
                      co_await session.interrupter.RunInterruptibly(service.GetOutcome(id)));
  if (outcome == TransactionOutcome::kForgotten || id < service.GetSkippedEndId())
    co_return Value();
  if (outcome == TransactionOutcome::kNotAssigned) {
    co_return MakeError(sql_state::kInvalidParameterValue, "transaction ID {} is in the future",
                        id);
  }
  co_return Value::FromString(outcome == TransactionOutcome::kCommitted ? "committed"
                              : outcome == TransactionOutcome::kAborted ? "aborted"
                                                                        : "in progress");
}

Result<Value> GetCurrentUser(const FunctionCall& call) {
  return Value::FromString(GetSession(call).GetAccessContext().role);
}

Result<Value> GetSessionUser(const FunctionCall& call) {
  return Value::FromString(GetSession(call).identity.user);
}

Result<Value> GetCurrentDatabase(const FunctionCall& call) {
  return Value::FromString(GetSession(call).identity.database);
}

Result<Value> GetProcessId(const FunctionCall& call) {
  return Value::FromInteger(GetSession(call).identity.process_id);
}

// Drivers read the version number that follows "PostgreSQL".
Result<Value> GetVersion(const FunctionCall& call) {
  return Value::FromString(
      fmt::format("PostgreSQL {}", *GetVariable(GetSession(call), "server_version")));
}

Result<Value> GetSetting(const FunctionCall& call) {
  const Result<std::string_view> text = GetVariable(GetSession(call), call[0].AsString());
  if (text.IsOk()) return Value::FromString(*text);
  if (call.arguments.size() == 2 && call[1].AsBool()) return Value();
  return text.GetStatus();
}

Task<Result<Value>> SetSetting(const FunctionCall& call) {
  if (call[0].IsNull()) {
    co_return MakeError(sql_state::kNullValueNotAllowed, "SET requires parameter name");
  }
  SessionState& session = GetSession(call);
  const auto text = call[1].IsNull() ? std::nullopt : std::optional(call[1].AsString());
  CO_RETURN_IF_ERROR(co_await SetVariable(session, call[0].AsString(), text, call[2].IsTrue()));
  co_return Value::FromString(*GetVariable(session, call[0].AsString()));
}

Task<Result<Value>> SleepForSeconds(const FunctionCall& call) {
  constexpr double kMaxSeconds = 1e9;
  SessionState& session = GetSession(call);
  const double seconds = call[0].AsFloat() > 0 ? std::min(call[0].AsFloat(), kMaxSeconds) : 0;
  const auto duration = std::chrono::ceil<Duration>(std::chrono::duration<double>(seconds));
  CO_RETURN_IF_ERROR(
      co_await session.interrupter.RunInterruptibly(Sleep(session.host.GetLoop(), duration)));
  co_return Value::FromString("");
}

template <SessionRequest::Kind kKind>
Task<Result<Value>> SignalSession(const FunctionCall& call) {
  SessionState& session = GetSession(call);
  const auto process_id = static_cast<int32_t>(call[0].AsInteger());
  CO_RETURN_IF_ERROR(co_await session.PreventRetry());
  CO_ASSIGN_OR_RETURN(const SessionReply reply, co_await session.QuerySessions(kKind, process_id));
  if (reply.is_denied) {
    co_return MakeError(sql_state::kInsufficientPrivilege,
                        "must be a superuser, the role of process {}, or a member of "
                        "pg_signal_backend if that is no superuser",
                        process_id);
  }
  if (!reply.is_signaled) {
    session.SendNotice(
        pgwire::Severity::kWarning,
        MakeError(sql_state::kWarning, "PID {} is not a reachable session", process_id));
  }
  co_return Value::FromBool(reply.is_signaled);
}

}  // namespace

void RegisterSessionFunctions() {
  constexpr auto kStable = sql::Volatility::kStable;
  constexpr auto kVolatile = sql::Volatility::kVolatile;
  std::vector<sql::FunctionDefinition> definitions = {
      {"pg_current_xact_id", {}, TypeId::kXid8, GetCurrentTransactionId, kStable},
      {"pg_current_xact_id_if_assigned", {}, TypeId::kXid8, GetCurrentTransactionId, kStable},
      {"txid_current", {}, TypeId::kInt8, GetCurrentTransactionId, kStable},
      {"pg_current_snapshot", {}, TypeId::kPgSnapshot, GetCurrentSnapshot, kStable},
      {"txid_current_snapshot", {}, TypeId::kPgSnapshot, GetCurrentSnapshot, kStable},
      {"pg_export_snapshot", {}, TypeId::kText, ExportCurrentSnapshot, kVolatile},
      {"snapshard_plan_verification", {}, TypeId::kBytea, PlanVerification, kVolatile},
      {"snapshard_skip_transaction_ids",
       {TypeId::kXid8},
       TypeId::kXid8,
       SkipTransactionIds,
       kVolatile},
      {"pg_xact_status", {TypeId::kXid8}, TypeId::kText, GetTransactionStatus, kVolatile},
      {"txid_status", {TypeId::kInt8}, TypeId::kText, GetTransactionStatus, kVolatile},
      {"current_user", {}, TypeId::kName, GetCurrentUser, kStable},
      {"session_user", {}, TypeId::kName, GetSessionUser, kStable},
      {"current_database", {}, TypeId::kName, GetCurrentDatabase, kStable},
      {"inet_client_addr", {}, TypeId::kInet, GetClientAddress, kStable},
      {"current_query", {}, TypeId::kText, GetCurrentQuery, kStable},
      {"pg_notify",
       {TypeId::kText, TypeId::kText},
       TypeId::kVoid,
       QueueNotification,
       kVolatile,
       /*is_coordinator_only=*/true,
       /*is_strict=*/false},
      {"pg_stat_statements_reset", {}, TypeId::kVoid, ResetStatementStatistics, kVolatile},
      {"pg_stat_reset", {}, TypeId::kVoid, ResetAccessCounts, kVolatile},
      {.name = "pg_event_trigger_ddl_commands",
       .result_type = TypeId::kRecord,
       .implementation = ListDdlCommands,
       .volatility = kStable,
       .output_columns = {{"classid", TypeId::kOid},
                          {"objid", TypeId::kOid},
                          {"objsubid", TypeId::kInt4},
                          {"command_tag", TypeId::kText},
                          {"object_type", TypeId::kText},
                          {"schema_name", TypeId::kText},
                          {"object_identity", TypeId::kText},
                          {"in_extension", TypeId::kBool}}},
      {"pg_blocking_pids",
       {TypeId::kInt4},
       sql::Type::ArrayOf(TypeId::kInt4),
       ListBlockingProcesses,
       kVolatile},
      {"pg_backend_pid", {}, TypeId::kInt4, GetProcessId, kStable},
      {"version", {}, TypeId::kText, GetVersion, kStable},
      {"current_setting", {TypeId::kText}, TypeId::kText, GetSetting, kStable},
      {"current_setting", {TypeId::kText, TypeId::kBool}, TypeId::kText, GetSetting, kStable},
      {"set_config",
       {TypeId::kText, TypeId::kText, TypeId::kBool},
       TypeId::kText,
       SetSetting,
       kVolatile},
      {"pg_sleep", {TypeId::kFloat8}, TypeId::kVoid, SleepForSeconds, kVolatile},
      {"pg_cancel_backend",
       {TypeId::kInt4},
       TypeId::kBool,
       SignalSession<SessionRequest::Kind::kCancel>,
       kVolatile},
      {"pg_terminate_backend",
       {TypeId::kInt4},
       TypeId::kBool,
       SignalSession<SessionRequest::Kind::kTerminate>,
       kVolatile},
  };
  std::ranges::move(DefineSlotFunctions(), std::back_inserter(definitions));
  for (sql::FunctionDefinition& definition : definitions) {
    definition.is_coordinator_only = true;
    definition.is_strict &= definition.name != "set_config";
  }
  sql::RegisterFunctions(std::move(definitions));
  RegisterStandbyFunctions();
}

}  // namespace snapshard
