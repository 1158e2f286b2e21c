#include "coordinator/session/statement/early_statements.h"

#include "coordinator/session/query/query_execution.h"

namespace snapshard {
namespace {

bool CanOverlap(const SessionState& session, const PreparedStatement& prepared) {
  if (prepared.statement->GetNode().GetIf<sql::ast::Query>() == nullptr) return false;
  const PlannedStatement& plan = *prepared.plan;
  // A statement with its own snapshot may run again, before any later one.
  if (session.block.IsReadCommitted() && (!session.block.IsOneShot() || !plan.KeepsOneShot()))
    return false;
  return plan.request_pattern.allows_early_successor;
}

bool CanStartEarly(const SessionState& session, const PreparedStatement& prepared) {
  return CanOverlap(session, prepared) && prepared.plan->request_pattern.can_start_early;
}

}  // namespace

bool StartRequests(SessionState& session, Portal& portal) {
  // After a rollback to a savepoint, the failure of a statement that was never due would persist.
  if (session.block.HasSavepoints() || portal.bind_visibility ||
      !CanOverlap(session, *portal.prepared)) {
    return false;
  }
  portal.rows->StartRefill(session.refill_progress);
  if (portal.rows->HasSentLastRequest()) return true;
  // Otherwise the next statement could arrive after the timestamp with which it would start.
  if (session.block.IsOneShot()) session.sending_statement = portal.rows;
  return false;
}

bool StartEarly(SessionState& session, Portal& portal, bool is_last_statement) {
  CHECK(session.is_starting_early);  // So nothing below waits.
  PreparedStatement& prepared = *portal.prepared;
  return CanStartEarly(session, prepared) &&
         RunSynchronously(RefreshPlan(session, prepared)).IsOk() &&
         CanStartEarly(session, prepared) &&
         !RunSynchronously(NeedsConfirmedSnapshot(session, prepared)) &&
         RunSynchronously(
             StartQuery(session, portal, prepared, {portal.parameters, is_last_statement}))
             .IsOk() &&
         StartRequests(session, portal);
}

Task<bool> WaitForLastRequest(SessionState& session, const Portal& portal) {
  while (session.IsStatementSending() && portal.rows->IsRefillRunning())
    co_await session.refill_progress.Wait();
  if (portal.rows == nullptr || !portal.rows->IsRefillRunning()) {
    // A later statement is still awaited in the turns up to its own.
    if (session.sending_statement.lock() == portal.rows) session.sending_statement.reset();
    co_return false;
  }
  const std::shared_ptr<PortalRows> rows = std::exchange(session.sending_statement, {}).lock();
  co_return rows != nullptr && rows->HasSentLastRequest();
}

}  // namespace snapshard
