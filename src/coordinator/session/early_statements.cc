#include "coordinator/session/early_statements.h"

namespace snapshard {
namespace {

sql::RequestPattern GetRequestPattern(const PreparedStatement& prepared) {
  const bool is_query = prepared.statement->GetNode().GetIf<sql::ast::Query>() != nullptr;
  return is_query ? prepared.plan->request_pattern : sql::RequestPattern::kOther;
}

}  // namespace

void EarlyStatements::Clear() {
  portals_ = std::vector<Portal>();
  next_index_ = 0;
}

bool EarlyStatements::SendRequests(Portal& portal) {
  // After a rollback to a savepoint, the failure of a statement that was never due would persist.
  if (!IsEmpty() || session_.block.HasSavepoints() ||
      GetRequestPattern(*portal.prepared) != sql::RequestPattern::kOrderedAtOnce) {
    return false;
  }
  portal.rows->StartRefill(session_.host.GetLoop());
  return !session_.block.GetTransaction().IsPreempted();
}

bool EarlyStatements::StartEarly(Portal portal, bool is_last_statement) {
  PreparedStatement& prepared = *portal.prepared;
  if (GetRequestPattern(prepared) == sql::RequestPattern::kOther ||
      !RefreshPlan(session_, prepared).IsOk() ||
      GetRequestPattern(prepared) == sql::RequestPattern::kOther ||
      !StartQuery(session_, portal, prepared, {portal.parameters, is_last_statement}).IsOk()) {
    return false;
  }
  portal.rows->StartRefill(session_.host.GetLoop());
  portals_.push_back(std::move(portal));
  return portals_.size() < kMaxStatementCount && !session_.block.GetTransaction().IsPreempted() &&
         GetRequestPattern(prepared) == sql::RequestPattern::kOrderedAtOnce;
}

void EarlyStatements::AdoptExecution(Portal& portal) {
  Portal& early_portal = portals_[next_index_];
  const sql::ast::Statement& early_node = early_portal.prepared->statement->GetNode();
  const sql::ast::Statement& node = portal.prepared->statement->GetNode();
  CHECK(early_node.text_offset == node.text_offset && early_node.text_size == node.text_size);
  portal.is_started = true;
  portal.rows = std::move(early_portal.rows);
  portal.command_tag = std::move(early_portal.command_tag);
  portal.tag_count = early_portal.tag_count;
  if (++next_index_ == portals_.size()) Clear();
}

}  // namespace snapshard
