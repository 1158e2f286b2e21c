#include "coordinator/transaction/attempt.h"

#include <algorithm>

namespace snapshard::coordinator {

Status Attempt::CheckAlive(const SnapshotCache& snapshots) {
  if (fatal_status.IsOk() && snapshots.GetLatest().IsVisible(id)) {
    fatal_status =
        MakeError(sql_state::kSerializationFailure,
                  "transaction {} was aborted when the coordinator's manager session expired", id);
  }
  if (fatal_status.IsOk() && map_version && *map_version != snapshots.GetBucketMap().version)
    fatal_status = MakeOutdatedMapError();
  const auto lost = std::ranges::find_if(participants, &Participant::HasLostState);
  if (fatal_status.IsOk() && lost != participants.end()) {
    fatal_status = lost->MakeLostStateError();
  }
  return fatal_status;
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
