#include "coordinator/session/views/standby_functions.h"

#include "coordinator/session/state/latest_privileges.h"
#include "coordinator/session/state/session_state.h"
#include "sql/functions/registry.h"
#include "sql/types/time_zone.h"
#include "standby/promotion/promotion.h"
#include "txn/standby_marker.h"

namespace snapshard {
namespace {

using sql::FunctionCall;
using sql::TypeId;
using sql::Value;

Result<Value> IsInRecovery(const FunctionCall& call) {
  return Value::FromBool(
      IsStandby(*call.GetHost<SessionState>().block.GetTransaction().GetCatalog()));
}

template <bool kIsForced>
Task<Result<Value>> PromoteCluster(const FunctionCall& call) {
  auto& session = call.GetHost<SessionState>();
  CO_RETURN_IF_ERROR(co_await CheckSuperuser(session, "must be a superuser to promote a standby"));
  CO_RETURN_IF_ERROR(co_await session.PreventRetry());
  SessionHost& host = session.host;
  CO_RETURN_IF_ERROR(co_await session.interrupter.RunInterruptibly(standby::PromoteStandby(
      host.GetLoop(), host.GetTransactionService(), host.GetOptions().cluster_id, kIsForced)));
  co_return Value::FromBool(true);
}

Task<Result<Value>> GetReplayTimestamp(const FunctionCall& call) {
  auto& session = call.GetHost<SessionState>();
  CO_ASSIGN_OR_RETURN(
      const auto standby,
      co_await session.interrupter.RunInterruptibly(standby::StandbyTransaction::Begin(
          session.host.GetTransactionService(), session.host.GetOptions().cluster_id)));
  if (!standby || standby->progress.batch_count == 0) co_return Value();
  co_return Value::FromInteger(standby->progress.time_us - sql::kUnixToTimestampMicroseconds);
}

}  // namespace

void RegisterStandbyFunctions() {
  constexpr auto kVolatile = sql::Volatility::kVolatile;
  sql::RegisterFunctions({
      {"pg_is_in_recovery", {}, TypeId::kBool, IsInRecovery, sql::Volatility::kStable},
      {"pg_last_xact_replay_timestamp", {}, TypeId::kTimestampTz, GetReplayTimestamp, kVolatile},
      {"pg_promote", {}, TypeId::kBool, PromoteCluster<false>, kVolatile},
      {"snapshard_force_promotion", {}, TypeId::kBool, PromoteCluster<true>, kVolatile},
  });
}

}  // namespace snapshard
