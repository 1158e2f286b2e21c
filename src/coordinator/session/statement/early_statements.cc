#include "coordinator/session/statement/early_statements.h"

#include <algorithm>

#include "coordinator/session/query/query_execution.h"
#include "sql/catalog/catalog_functions.h"

namespace snapshard {
namespace {

bool CanOverlap(const PreparedStatement& prepared) {
  return prepared.statement->GetNode().GetIf<sql::ast::Query>() != nullptr &&
         prepared.plan->properties.can_overlap;
}

bool TryRefreshPlan(SessionState& session, PreparedStatement& prepared) {
  return TryRunSynchronously(RefreshPlan(session, prepared)) && IsReadyToStart(session, prepared);
}

// Whether reserving its values in advance saves a round trip even without other statements.
bool BenefitsFromPrefetch(const sql::PlanProperties& properties) {
  const std::vector<sql::SequenceDraws>& draws = properties.sequence_draws;
  return !draws.empty() &&
         (properties.has_initial_steps || draws.size() > 1 || draws[0].expected_count > 1);
}

}  // namespace

EarlyStatements::EarlyStatements(SessionState& session, Portal& portal) : session_(session) {
  // After a rollback to a savepoint, the failure of a statement that was never due would persist.
  // A statement with a snapshot of its own may have to run again, before any later one.
  if (session.block.HasSavepoints() ||
      (session.block.IsReadCommitted() && !session.block.IsWhole()) ||
      !CanOverlap(*portal.prepared)) {
    return;
  }
  portals_.push_back(&portal);
  is_open_ = AdmitPlan(*portal.prepared->plan);
}

// A read that follows a lock may need a newer snapshot, and one that precedes it keeps the
// transaction out of a chain. Each is known only from the earlier statement's result.
bool EarlyStatements::AdmitPlan(const PlannedStatement& plan) {
  has_locking_plan_ |= plan.acquires_locks;
  has_unlocked_read_ |= plan.properties.has_read_request && !CanLockFirst(session_, plan);
  return !has_locking_plan_ || !has_unlocked_read_;
}

void EarlyStatements::Add(Portal& portal, bool is_last_statement) {
  PreparedStatement& prepared = *portal.prepared;
  is_open_ = CanOverlap(prepared) &&
             (IsReadyToStart(session_, prepared) || TryRefreshPlan(session_, prepared)) &&
             CanOverlap(prepared) && !NeedsConfirmedSnapshot(session_, prepared) &&
             !NeedsStatementSnapshot(session_, prepared) && AdmitPlan(*prepared.plan) &&
             StartQuery(session_, portal, prepared, {portal.parameters, is_last_statement}).IsOk();
  if (is_open_) portals_.push_back(&portal);
}

bool EarlyStatements::ExpectSequenceValues(const sql::PlanProperties& properties) {
  bool is_ordered = false;
  for (const auto& [function, sequence_id, expected_count] : properties.sequence_draws) {
    const auto sequence = sql::OpenSequenceForDraw(session_, *function, sequence_id);
    if (!sequence.IsOk()) continue;
    session_.GetSequenceState().ExpectValues(**sequence, expected_count);
    is_ordered |= (*sequence)->cache_size <= 1;
  }
  return is_ordered;
}

void EarlyStatements::StartAll() {
  if (portals_.empty() ||
      (portals_.size() == 1 && !BenefitsFromPrefetch(portals_[0]->prepared->plan->properties))) {
    return;
  }
  EventLoop& loop = session_.host.GetLoop();
  sql::SequenceState& sequences = session_.GetSequenceState();
  boost::container::small_vector<StatementPipeline::Member, 8> members;
  for (const Portal* portal : portals_) {
    const sql::PlanProperties& properties = portal->prepared->plan->properties;
    members.push_back({.locks_existing_rows = properties.locks_existing_rows,
                       .follows_row_locks = ExpectSequenceValues(properties),
                       .sequences = properties.uses_sequences ? &sequences : nullptr});
  }
  if (std::ranges::any_of(members, &StatementPipeline::Member::follows_row_locks))
    sequences.StartPrefetch(loop, session_.block.GetTransaction());
  for (size_t index = 0; index < portals_.size(); ++index) {
    portals_[index]->rows->StartRefill(loop, &session_.block.GetPipeline(),
                                       std::move(members[index]));
  }
}

}  // namespace snapshard
