#include "manager/replies.h"

#include <algorithm>

namespace snapshard::manager {

session_protocol::StateUpdate BuildStateUpdate(ManagerStore& store, uint32_t list_count,
                                               SnapshotVersion& sent_version) {
  const ManagerState& state = store.GetState();
  CHECK_LE(sent_version, state.GetVersion());
  session_protocol::StateUpdate update{.snapshot = DeltaRange{.first_version = sent_version + 1},
                                       .routes = state.ListRoutesChangedAfter(sent_version),
                                       .version = state.GetVersion()};
  const auto& catalog = state.GetCatalog().GetImage();
  if (catalog->version > sent_version) update.catalog = catalog;
  if (list_count > 0 || update.catalog != nullptr || !update.routes.empty()) {
    update.whole_lists.assign(std::max(list_count, 1U), store.EncodeLatestSnapshot());
    sent_version = state.GetVersion();
  }
  return update;
}

Result<session_protocol::Reply> BuildBatchReply(const session_protocol::SubmitBatch& request,
                                                ManagerStore& store,
                                                SnapshotVersion& sent_version) {
  const Session* session = store.GetState().FindLiveSession(request.batch.session_id);
  // A live session lacks only the result of a late copy, on a link that the proxy has abandoned.
  const BatchResult* result =
      session == nullptr ? nullptr : session->FindResult(request.batch.sequence);
  if (result == nullptr) return session_protocol::SessionExpired{};

  session_protocol::BatchApplied reply{.result = *result};
  for (const TransactionId id : request.outcome_queries) {
    ASSIGN_OR_RETURN(reply.outcomes.emplace_back(), store.GetOutcome(id));
  }
  reply.update = BuildStateUpdate(store, request.list_count, sent_version);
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
