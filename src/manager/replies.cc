#include "manager/replies.h"

#include <algorithm>

namespace snapshard::manager {

session_protocol::StateUpdate BuildStateUpdate(const ManagerStore& store,
                                               SnapshotVersion& sent_version) {
  const ManagerState& state = store.GetState();
  const SnapshotVersion known_version = std::exchange(sent_version, state.GetVersion());
  CHECK_LE(known_version, state.GetVersion());
  session_protocol::StateUpdate update{.routes = state.ListRoutesChangedAfter(known_version)};
  if (const auto deltas = store.GetDeltas().GetRange(known_version, state.GetVersion())) {
    update.snapshot = *deltas;
  } else {
    update.snapshot = state.BuildSnapshot();
  }
  update.catalog = state.GetCatalog().BuildDelta(known_version);
  if (const auto& layout = state.GetLayout(); layout != nullptr && layout->revision > known_version)
    update.layout = layout;
  update.table_uses = state.GetCatalog().ListUsesAfter(known_version);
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

  session_protocol::BatchApplied reply{.result = *result,
                                       .skipped_end_id = store.GetState().GetSkippedEndId()};
  for (const TransactionId id : request.outcome_queries) {
    ASSIGN_OR_RETURN(reply.outcomes.emplace_back(), store.FindOutcome(id));
  }
  if (!request.export_queries.empty()) {
    for (const auto& [session_id, exporter] : store.GetState().GetSessions()) {
      for (const ExportedSnapshot& snapshot : exporter.exported_snapshots) {
        if (std::ranges::count(request.export_queries, snapshot.transaction_id) > 0)
          reply.exported_snapshots.push_back(snapshot);
      }
    }
  }
  reply.update = BuildStateUpdate(store, sent_version);
  return reply;
}

Result<group_protocol::HeartbeatReply> BuildHeartbeatReply(
    GroupId group, const group_protocol::Heartbeat& heartbeat, const Retention& retention,
    ManagerStore& store) {
  const ManagerState& state = store.GetState();
  group_protocol::HeartbeatReply reply{
      .registered_term = state.GetRegisteredTerm(group),
      .version = state.GetVersion(),
      .retention = retention,
      .dropped_through_version = heartbeat.dropped_through_version,
      .committed_write_term = state.GetWriteIndexes(group).committed_term,
      .committed_write_index = state.GetWriteIndexes(group).committed_index,
      .last_commit_version = state.GetCatalog().GetLastCommitVersion(),
      .slot_retention = state.GetChangeLog().ComputeRetention()};

  if (const auto& layout = state.GetLayout();
      layout != nullptr && layout->revision > heartbeat.resize.revision)
    reply.layout = layout;
  if (heartbeat.needs_catalog) reply.catalog = state.GetCatalog().BuildDelta(0);
  reply.has_all_outcomes =
      heartbeat.lists_all_transactions && reply.version >= heartbeat.resize.revision;
  for (const TransactionId id : heartbeat.unresolved_ids) {
    ASSIGN_OR_RETURN(const auto outcome, store.FindOutcome(id));
    const bool is_committed = outcome == TransactionOutcome::kCommitted;
    // The group has logged all its commits among the forgotten IDs. What its current primary holds
    // for such an ID was therefore left by a late request, and is no part of a commit.
    const bool is_orphan =
        outcome == TransactionOutcome::kForgotten && heartbeat.term == reply.registered_term;
    if (is_committed || is_orphan || outcome == TransactionOutcome::kAborted) {
      reply.finished_transactions.push_back({id, is_committed});
    } else if (!state.IsInFlight(id)) {
      reply.has_all_outcomes = false;
    }
  }

  for (const auto& [id, position] : heartbeat.reported_aborts) {
    if (!state.MayContainPosition(position)) continue;
    ASSIGN_OR_RETURN(const auto outcome, store.FindOutcome(id));
    reply.has_unchecked_abort |= !outcome;
    if (outcome == TransactionOutcome::kCommitted) reply.wrongly_aborted_id = id;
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
