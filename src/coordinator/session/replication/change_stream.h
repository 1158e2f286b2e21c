#pragma once

#include "changelog/slot_client.h"
#include "coordinator/session/replication/replication_command.h"
#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Runs START_REPLICATION until the consumer ends it. The output then lacks only CommandComplete.
// `catalog` is current.
Task<Status> StreamChanges(SessionState& session, const sql::Catalog& catalog,
                           changelog::OwnedSlot& slot, const ReplicationCommand& command);

}  // namespace snapshard
