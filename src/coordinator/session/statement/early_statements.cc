#include "coordinator/session/statement/early_statements.h"

#include "coordinator/session/query/query_execution.h"

namespace snapshard {
namespace {

sql::RequestPattern GetRequestPattern(const SessionState& session,
                                      const PreparedStatement& prepared) {
  using enum sql::RequestPattern;
  if (prepared.statement->GetNode().GetIf<sql::ast::Query>() == nullptr) return kOther;
  const PlannedStatement& plan = *prepared.plan;
  // A statement with its own snapshot may run again, before any later one. A whole transaction can
  // start to use those at any message, so its statements must have sent all their requests.
  if (session.block.IsReadCommitted() &&
      (!session.block.IsWhole() || !plan.locks_all_reads || plan.has_ordered_locks ||
       plan.request_pattern != kOrderedAtOnce))
    return kOther;
  return plan.request_pattern;
}

}  // namespace

bool SendRequestsAtOnce(SessionState& session, Portal& portal) {
  // After a rollback to a savepoint, the failure of a statement that was never due would persist.
  if (session.block.HasSavepoints() || portal.bind_visibility ||
      GetRequestPattern(session, *portal.prepared) != sql::RequestPattern::kOrderedAtOnce) {
    return false;
  }
  portal.rows->StartRefill(session.host.GetLoop());
  return !session.block.GetTransaction().IsPreempted();
}

bool StartEarly(SessionState& session, Portal& portal, bool is_last_statement) {
  CHECK(session.is_starting_early);  // So nothing below waits.
  PreparedStatement& prepared = *portal.prepared;
  if (GetRequestPattern(session, prepared) == sql::RequestPattern::kOther ||
      !RunSynchronously(RefreshPlan(session, prepared)).IsOk() ||
      GetRequestPattern(session, prepared) == sql::RequestPattern::kOther ||
      RunSynchronously(NeedsConfirmedSnapshot(session, prepared)) ||
      !RunSynchronously(
           StartQuery(session, portal, prepared, {portal.parameters, is_last_statement}))
           .IsOk()) {
    return false;
  }
  portal.rows->StartRefill(session.host.GetLoop());
  return !session.block.GetTransaction().IsPreempted() &&
         GetRequestPattern(session, prepared) == sql::RequestPattern::kOrderedAtOnce;
}

}  // namespace snapshard
