#include "coordinator/session/views/slot_views.h"

#include "coordinator/session/replication/replication_command.h"
#include "coordinator/session/replication/slot_access.h"

namespace snapshard {
namespace {

using sql::FunctionCall;
using sql::Value;
using enum sql::TypeId;

auto ListSlots(SessionState& session) {
  return session.interrupter.RunInterruptibly(session.host.GetSlotClient().ListSlots());
}

Task<Result<std::vector<sql::Row>>> ReadSlots(SessionState& session) {
  CO_ASSIGN_OR_RETURN(const auto reply, co_await ListSlots(session));
  std::vector<sql::Row> rows;
  for (const auto& [slot, process_id] : reply.slots) {
    const Value lsn = Value::FromString(FormatLsn(slot.confirmed.lsn));
    rows.push_back({Value::FromString(slot.name), Value::FromString("pgoutput"),
                    Value::FromString("logical"), Value::FromInteger(sql::kDatabaseId),
                    Value::FromString(session.host.GetOptions().database_name),
                    Value::FromBool(slot.is_temporary), Value::FromBool(process_id.has_value()),
                    process_id ? Value::FromInteger(*process_id) : Value(), Value(), Value(),
                    slot.is_lost ? Value() : lsn, lsn,
                    Value::FromString(slot.is_lost ? "lost" : "reserved"), Value(),
                    Value::FromBool(false)});
  }
  co_return rows;
}

Task<Status> PrepareSlotChange(SessionState& session) {
  CO_RETURN_IF_ERROR(co_await session.PreventRetry());
  co_return (co_await AuthorizeReplication(session)).GetStatus();
}

// As PostgreSQL prints the record of the name and the position.
Value DescribeSlot(const changelog::OwnedSlot& slot) {
  return Value::FromString(
      fmt::format("({},{})", slot.GetSlot().name, FormatLsn(slot.GetSlot().confirmed.lsn)));
}

Task<Result<Value>> CreateLogicalSlot(const FunctionCall& call) {
  auto& session = call.GetHost<SessionState>();
  CO_RETURN_IF_ERROR(co_await PrepareSlotChange(session));
  if (call.arguments.size() > 2 && call[2].AsBool()) {
    co_return MakeError(sql_state::kFeatureNotSupported,
                        "a temporary slot is not supported outside a replication connection");
  }
  // The creation would wait for this transaction.
  if (session.block.GetTransaction().TrackRowLockRelease() != nullptr) {
    co_return MakeError(
        sql_state::kActiveSqlTransaction,
        "cannot create logical replication slot in transaction that has performed writes");
  }
  CO_ASSIGN_OR_RETURN(const auto slot,
                      co_await CreateSlot(session, std::string(call[0].AsString()),
                                          std::string(call[1].AsString()), /*is_temporary=*/false));
  co_return DescribeSlot(*slot);
}

Task<Result<Value>> DropNamedSlot(const FunctionCall& call) {
  auto& session = call.GetHost<SessionState>();
  CO_RETURN_IF_ERROR(co_await PrepareSlotChange(session));
  CO_ASSIGN_OR_RETURN(const auto slot,
                      co_await AcquireSlot(session, std::string(call[0].AsString())));
  CO_RETURN_IF_ERROR(co_await DropSlot(session, *slot));
  co_return Value::FromString("");
}

Task<Result<Value>> AdvanceSlot(const FunctionCall& call) {
  auto& session = call.GetHost<SessionState>();
  CO_RETURN_IF_ERROR(co_await PrepareSlotChange(session));
  CO_ASSIGN_OR_RETURN(const Lsn lsn, ParseLsn(call[1].AsString()));
  CO_ASSIGN_OR_RETURN(const auto slot,
                      co_await AcquireSlot(session, std::string(call[0].AsString())));
  if (lsn < slot->GetSlot().confirmed.lsn) {
    co_return MakeError(sql_state::kObjectNotInPrerequisiteState,
                        "cannot advance replication slot to {}, minimum is {}", FormatLsn(lsn),
                        FormatLsn(slot->GetSlot().confirmed.lsn));
  }
  CO_ASSIGN_OR_RETURN(const auto reply, co_await ListSlots(session));
  slot->RecordConfirmation(std::min(lsn, reply.end_lsn));
  CO_RETURN_IF_ERROR(co_await session.interrupter.RunInterruptibly(slot->StoreConfirmation()));
  co_return DescribeSlot(*slot);
}

Task<Result<Value>> GetCurrentLsn(const FunctionCall& call) {
  CO_ASSIGN_OR_RETURN(const auto reply, co_await ListSlots(call.GetHost<SessionState>()));
  co_return Value::FromString(FormatLsn(reply.end_lsn));
}

Result<Value> NormalizeLsn(const FunctionCall& call) {
  ASSIGN_OR_RETURN(const Lsn lsn, ParseLsn(call[0].AsString()));
  return Value::FromString(FormatLsn(lsn));
}

Result<Value> SubtractLsns(const FunctionCall& call) {
  ASSIGN_OR_RETURN(const Lsn left, ParseLsn(call[0].AsString()));
  ASSIGN_OR_RETURN(const Lsn right, ParseLsn(call[1].AsString()));
  return Value::FromInteger(static_cast<int64_t>(left - right));
}

// A cluster is never in recovery.
Result<Value> GetRecoveryLsn(const FunctionCall& /*call*/) { return Value(); }

}  // namespace

SystemView DefineSlotView() {
  return {12293,
          "pg_replication_slots",
          {{"slot_name", kName},
           {"plugin", kName},
           {"slot_type", kText},
           {"datoid", kOid},
           {"database", kName},
           {"temporary", kBool},
           {"active", kBool},
           {"active_pid", kInt4},
           {"xmin", kXid8},
           {"catalog_xmin", kXid8},
           {"restart_lsn", kText},
           {"confirmed_flush_lsn", kText},
           {"wal_status", kText},
           {"safe_wal_size", kInt8},
           {"two_phase", kBool}},
          ReadSlots};
}

std::vector<sql::FunctionDefinition> DefineSlotFunctions() {
  constexpr auto kVolatile = sql::Volatility::kVolatile;
  return {
      {"pg_create_logical_replication_slot", {kText, kText}, kText, CreateLogicalSlot, kVolatile},
      {"pg_create_logical_replication_slot",
       {kText, kText, kBool},
       kText,
       CreateLogicalSlot,
       kVolatile},
      {"pg_create_logical_replication_slot",
       {kText, kText, kBool, kBool},
       kText,
       CreateLogicalSlot,
       kVolatile},
      {"pg_drop_replication_slot", {kText}, kVoid, DropNamedSlot, kVolatile},
      {"pg_replication_slot_advance", {kText, kText}, kText, AdvanceSlot, kVolatile},
      {"pg_current_wal_lsn", {}, kText, GetCurrentLsn, kVolatile},
      {"pg_current_wal_flush_lsn", {}, kText, GetCurrentLsn, kVolatile},
      {"pg_last_wal_receive_lsn", {}, kText, GetRecoveryLsn, kVolatile},
      {"pg_last_wal_replay_lsn", {}, kText, GetRecoveryLsn, kVolatile},
      {"pg_lsn", {kText}, kText, NormalizeLsn, sql::Volatility::kStable},
      {"pg_wal_lsn_diff", {kText, kText}, kInt8, SubtractLsns, sql::Volatility::kStable}};
}

}  // namespace snapshard
