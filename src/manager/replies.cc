#include "manager/replies.h"

#include <algorithm>

namespace snapshard::manager {

Result<session_protocol::Reply> BuildBatchReply(const session_protocol::SubmitBatch& request,
                                                ManagerStore& store) {
  const ManagerState& state = store.GetState();
  const Session* session = state.FindLiveSession(request.batch.session_id);
  // Another sequence means that this is a late copy, on a link that the proxy has abandoned.
  if (session == nullptr || session->last_sequence != request.batch.sequence) {
    return session_protocol::SessionExpired{};
  }

  session_protocol::BatchApplied reply{.result = session->last_result};
  for (const TransactionId id : request.outcome_queries) {
    ASSIGN_OR_RETURN(reply.outcomes.emplace_back(), store.GetOutcome(id));
  }
  if (const auto deltas = store.GetDeltas().GetRange(request.known_version, state.GetVersion())) {
    reply.snapshot_update = *deltas;
  } else {
    reply.snapshot_update = state.BuildSnapshot();
  }
  reply.routes = state.ListRoutesChangedAfter(request.known_version);
  const auto& catalog = state.GetCatalog().GetImage();
  if (catalog->version > request.known_version) reply.catalog = catalog;
  return reply;
}

Result<group_protocol::HeartbeatReply> BuildHeartbeatReply(
    GroupId group, const group_protocol::Heartbeat& heartbeat, ManagerStore& store) {
  const ManagerState& state = store.GetState();
  group_protocol::HeartbeatReply reply{
      .registered_term = state.GetRegisteredTerm(group),
      .version = state.GetVersion(),
      .retention = state.ComputeRetention(),
      .dropped_through_version = heartbeat.dropped_through_version};

  for (const TransactionId id : heartbeat.unresolved_ids) {
    ASSIGN_OR_RETURN(const TransactionOutcome outcome, store.GetOutcome(id));
    const bool is_committed = outcome == TransactionOutcome::kCommitted;
    if (is_committed || outcome == TransactionOutcome::kAborted) {
      reply.finished_transactions.push_back({id, is_committed});
    }
  }

  const SnapshotVersion oldest_version = reply.retention.GetOldestVersion();
  const auto& dropped = state.GetCatalog().GetDroppedStorage();
  for (auto drop = dropped.upper_bound(heartbeat.dropped_through_version);
       drop != dropped.end() && drop->first <= oldest_version; ++drop) {
    reply.dropped_through_version = drop->first;
    std::ranges::copy(drop->second, std::back_inserter(reply.dropped_storage_ids));
  }
  return reply;
}

}  // namespace snapshard::manager
