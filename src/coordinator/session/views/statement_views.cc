#include "coordinator/session/views/statement_views.h"

#include <algorithm>
#include <cmath>

#include "coordinator/session/state/latest_privileges.h"
#include "sql/catalog/grants.h"
#include "sql/functions/function.h"
#include "sql/system_catalog/system_tables.h"

namespace snapshard {
namespace {

using sql::TypeId;
using sql::Value;

Task<Result<std::vector<sql::Row>>> ReadStatements(SessionState& session) {
  CO_ASSIGN_OR_RETURN(const SessionReply reply,
                      co_await QueryAllCoordinators(session, SessionRequest::Kind::kListStatements,
                                                    "its statements are missing"));
  CO_ASSIGN_OR_RETURN(const bool is_superuser, co_await IsCurrentSuperuser(session));
  CO_ASSIGN_OR_RETURN(const bool is_monitor,
                      co_await HasCurrentRole(session, sql::kStatisticsRoleName));
  const ObjectId own_id = sql::GetRoleId(session.GetCatalog(), session.GetAccessContext().role);
  std::vector<sql::Row> rows;
  for (const StatementTotals& totals : reply.statements) {
    const ObjectId role_id = totals.role_id == 0 ? sql::kAdministratorId : totals.role_id;
    const bool shows_text = is_monitor || role_id == own_id;
    const auto call_count = static_cast<double>(totals.call_count);
    const double mean_ms = totals.total_ms / call_count;
    const double variance = totals.total_squared_ms / call_count - mean_ms * mean_ms;
    rows.push_back(
        {Value::FromInteger(role_id), Value::FromInteger(totals.database_id), Value::FromBool(true),
         shows_text ? Value::FromInteger(static_cast<int64_t>(totals.query_id)) : Value(),
         Value::FromString(shows_text ? totals.text : "<insufficient privilege>"),
         Value::FromInteger(static_cast<int64_t>(totals.call_count)),
         Value::FromFloat(totals.total_ms), Value::FromFloat(totals.min_ms),
         Value::FromFloat(totals.max_ms), Value::FromFloat(mean_ms),
         Value::FromFloat(std::sqrt(std::max(variance, 0.0))),
         Value::FromInteger(static_cast<int64_t>(totals.row_count)),
         // The rows that a statement reads can include those that a policy hides.
         is_superuser ? Value::FromInteger(static_cast<int64_t>(totals.read_row_count)) : Value(),
         Value::FromInteger(static_cast<int64_t>(totals.asked_group_count))});
  }
  co_return rows;
}

}  // namespace

SystemView DefineStatementView() {
  return {12292,
          "pg_stat_statements",
          {{"userid", TypeId::kOid},
           {"dbid", TypeId::kOid},
           {"toplevel", TypeId::kBool},
           {"queryid", TypeId::kInt8},
           {"query", TypeId::kText},
           {"calls", TypeId::kInt8},
           {"total_exec_time", TypeId::kFloat8},
           {"min_exec_time", TypeId::kFloat8},
           {"max_exec_time", TypeId::kFloat8},
           {"mean_exec_time", TypeId::kFloat8},
           {"stddev_exec_time", TypeId::kFloat8},
           {"rows", TypeId::kInt8},
           {"rows_read", TypeId::kInt8},
           {"groups_asked", TypeId::kInt8}},
          ReadStatements};
}

Task<Result<Value>> ResetStatementStatistics(const sql::FunctionCall& call) {
  auto& session = call.GetHost<SessionState>();
  CO_RETURN_IF_ERROR(
      co_await CheckSuperuser(session, "permission denied for function pg_stat_statements_reset"));
  CO_RETURN_IF_ERROR((co_await QueryAllCoordinators(session, SessionRequest::Kind::kResetStatements,
                                                    "its statistics may not have been reset"))
                         .GetStatus());
  co_return Value::FromString("");
}

Task<Result<SessionReply>> QueryAllCoordinators(SessionState& session, SessionRequest::Kind kind,
                                                std::string_view consequence) {
  CO_ASSIGN_OR_RETURN(SessionReply reply, co_await session.QuerySessions(kind));
  for (const uint16_t index : reply.unreachable_coordinators) {
    session.SendNotice(
        pgwire::Severity::kWarning,
        MakeError(sql_state::kWarning, "coordinator-{} is unreachable: {}", index, consequence));
  }
  co_return reply;
}

}  // namespace snapshard
