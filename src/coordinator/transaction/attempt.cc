#include "coordinator/transaction/attempt.h"

#include <algorithm>

namespace snapshard::coordinator {

Status Attempt::CheckAlive(const Snapshot& latest_snapshot) {
  if (fatal_status.IsOk() && latest_snapshot.IsVisible(id)) {
    fatal_status =
        MakeError(sql_state::kSerializationFailure,
                  "transaction {} was aborted when the coordinator's manager session expired", id);
  }
  const auto lost = std::ranges::find_if(participants, &Participant::HasLostState);
  if (fatal_status.IsOk() && lost != participants.end()) {
    fatal_status = lost->MakeLostStateError();
  }
  return fatal_status;
}

}  // namespace snapshard::coordinator
