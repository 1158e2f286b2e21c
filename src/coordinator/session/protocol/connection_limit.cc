#include "coordinator/session/protocol/connection_limit.h"

#include <algorithm>
#include <chrono>

namespace snapshard {

// A login is counted before it asks, so of two concurrent ones at least one sees the other.
Task<Result<CountedLogin>> AdmitLogin(SessionHost& host, const sql::RoleDefinition& role) {
  constexpr Duration kMaxBackoff = std::chrono::seconds(1);
  LoginCounts& own_counts = host.GetDirectory().GetLoginCounts(role.id);
  if (role.connection_limit < 0 || role.is_superuser)
    co_return CountLogin(own_counts.admitted_count);
  const auto limit = static_cast<uint32_t>(role.connection_limit);
  for (Duration backoff = std::chrono::milliseconds(4); own_counts.admitted_count < limit;
       backoff = std::min(2 * backoff, kMaxBackoff)) {
    CountedLogin pending_login = CountLogin(own_counts.pending_count);
    CO_ASSIGN_OR_RETURN(const SessionReply reply,
                        co_await host.GetDirectory().SendRequest(
                            {.kind = SessionRequest::Kind::kCountLogins, .role_id = role.id}));
    const auto [admitted_count, pending_count] = reply.login_counts;
    if (admitted_count >= limit) break;
    if (admitted_count + pending_count <= limit) co_return CountLogin(own_counts.admitted_count);
    // Refusing all of the concurrent logins would leave connections unused.
    pending_login.reset();
    co_await Sleep(host.GetLoop(), Duration(host.GetLoop().GenerateRandom() % backoff.count()));
  }
  co_return MakeError(sql_state::kTooManyConnections, R"(too many connections for role "{}")",
                      role.name);
}

}  // namespace snapshard
