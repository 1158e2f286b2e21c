#include "coordinator/session/statement/database_statements.h"

#include <set>

namespace snapshard {
namespace {

constexpr Duration kSessionEndTimeout = std::chrono::seconds(5);  // As in PostgreSQL.
constexpr Duration kPollInterval = std::chrono::milliseconds(100);

// A session that this misses ends at its next transaction, and cannot commit a write.
Task<Status> WaitForSessions(SessionState& session, const sql::ast::DropDatabase& statement) {
  using enum SessionRequest::Kind;
  EventLoop& loop = session.host.GetLoop();
  // FORCE awaits only the sessions that preceded it, because a pool replaces them without end.
  std::set<std::pair<int32_t, std::optional<int64_t>>> initial_sessions;
  for (const TimePoint deadline = loop.GetTime() + kSessionEndTimeout; loop.GetTime() < deadline;) {
    CO_ASSIGN_OR_RETURN(SessionReply reply, co_await session.QuerySessions(kList));
    std::erase_if(reply.sessions,
                  [&](const auto& other) { return other.database != statement.name; });
    bool must_wait = !statement.terminates_sessions && !reply.sessions.empty();
    const bool is_first_list = initial_sessions.empty();
    for (const SessionActivity& other : reply.sessions) {
      if (!statement.terminates_sessions) break;
      if (is_first_list) initial_sessions.emplace(other.process_id, other.session_start);
      must_wait |= initial_sessions.contains({other.process_id, other.session_start});
      CO_RETURN_IF_ERROR(
          (co_await session.QuerySessions(kTerminate, other.process_id)).GetStatus());
    }
    if (!must_wait) co_return Status();
    CO_RETURN_IF_ERROR(co_await session.interrupter.RunInterruptibly(Sleep(loop, kPollInterval)));
  }
  co_return MakeError(sql_state::kObjectInUse, R"(database "{}" is being accessed by other users)",
                      statement.name);
}

}  // namespace

Task<Status> PrepareDatabaseChange(SessionState& session, const sql::ast::Ddl& statement,
                                   StatementPosition position) {
  const auto* drop = std::get_if<sql::ast::DropDatabase>(&statement.node);
  if (drop == nullptr && !std::holds_alternative<sql::ast::CreateDatabase>(statement.node))
    co_return Status();
  if (session.block.IsInBlock() || position.has_other_statements ||
      session.routine_frame != nullptr) {
    co_return MakeError(sql_state::kActiveSqlTransaction,
                        "{} cannot run inside a transaction block", statement.command_tag);
  }
  if (drop == nullptr || drop->name == session.identity.database) co_return Status();
  // The DDL itself reports any other error.
  const sql::Catalog& catalog = session.GetCatalog();
  const auto database = sql::ResolveDatabase(catalog, drop->name, /*configured_name=*/"");
  if (!database.IsOk() || !sql::HasRole(catalog, session.GetAccessContext(), (*database)->owner))
    co_return Status();
  co_return co_await WaitForSessions(session, *drop);
}

}  // namespace snapshard
