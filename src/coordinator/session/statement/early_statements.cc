#include "coordinator/session/statement/early_statements.h"

#include "coordinator/session/query/query_execution.h"

namespace snapshard {
namespace {

sql::RequestPattern GetRequestPattern(const PreparedStatement& prepared) {
  const bool is_query = prepared.statement->GetNode().GetIf<sql::ast::Query>() != nullptr;
  return is_query ? prepared.plan->request_pattern : sql::RequestPattern::kOther;
}

}  // namespace

bool SendRequestsAtOnce(SessionState& session, Portal& portal) {
  // After a rollback to a savepoint, the failure of a statement that was never due would persist.
  if (session.block.HasSavepoints() || portal.bind_visibility ||
      GetRequestPattern(*portal.prepared) != sql::RequestPattern::kOrderedAtOnce) {
    return false;
  }
  portal.rows->StartRefill(session.host.GetLoop());
  return !session.block.GetTransaction().IsPreempted();
}

bool StartEarly(SessionState& session, Portal& portal, bool is_last_statement) {
  CHECK(session.is_starting_early);  // So nothing below waits.
  PreparedStatement& prepared = *portal.prepared;
  if (GetRequestPattern(prepared) == sql::RequestPattern::kOther ||
      !RunSynchronously(RefreshPlan(session, prepared)).IsOk() ||
      GetRequestPattern(prepared) == sql::RequestPattern::kOther ||
      RunSynchronously(NeedsConfirmedSnapshot(session, prepared)) ||
      !RunSynchronously(
           StartQuery(session, portal, prepared, {portal.parameters, is_last_statement}))
           .IsOk()) {
    return false;
  }
  portal.rows->StartRefill(session.host.GetLoop());
  return !session.block.GetTransaction().IsPreempted() &&
         GetRequestPattern(prepared) == sql::RequestPattern::kOrderedAtOnce;
}

}  // namespace snapshard
