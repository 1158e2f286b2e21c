#include "coordinator/transaction/attempt.h"

#include <algorithm>

namespace snapshard::coordinator {

Status Attempt::Fail(AbortCause cause, Status error) {
  if (error.IsOk()) return error;
  RecordAbortCause(cause);
  if (!HasFailed()) fatal_status_ = std::move(error);
  return fatal_status_;
}

void Attempt::RecordRollback(CommandId command_id) {
  scopes.RecordRollback(command_id);
  key_accesses.RecordRollback(command_id);
  request_failure = {};
  conflict.reset();
  if (!HasFailed()) abort_cause_ = AbortCause::kOther;
}

Status Attempt::CheckAlive(const SnapshotCache& snapshots) {
  if (HasFailed()) return fatal_status_;
  if (snapshots.GetLatest().IsVisible(id)) {
    return Fail(
        AbortCause::kOther,
        MakeError(sql_state::kSerializationFailure,
                  "transaction {} was aborted when the coordinator's manager session expired", id));
  }
  if (map_version && *map_version != snapshots.GetBucketMap().version)
    return Fail(AbortCause::kOther, MakeOutdatedMapError());
  const auto lost = std::ranges::find_if(participants, &Participant::HasLostState);
  if (lost != participants.end()) return Fail(AbortCause::kOther, lost->MakeLostStateError());
  return {};
}

void Attempt::PrioritizeLocks() {
  has_priority = true;
  for (const Participant& participant : participants)
    participant.client->Send(data_protocol::PrioritizeLocks{id});
}

void Attempt::RequestPolling(EventLoop& loop) const {
  // Covers a statement with its prepare, or a decision, on one machine.
  constexpr Duration kPollDuration = std::chrono::milliseconds(2);
  if (is_urgent) loop.RequestPeerPolling(loop.GetTime() + kPollDuration);
}

}  // namespace snapshard::coordinator
