#pragma once

// What the replication commands and the SQL functions on slots share.

#include "changelog/slot_client.h"
#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Fails with 42501 unless the current role is a superuser or has REPLICATION in `catalog`.
Status CheckCanReplicate(SessionState& session, const sql::Catalog& catalog);
// The same for the latest catalog, which it returns. It does not use the session's transaction.
Task<CatalogCache::CatalogResult> AuthorizeReplication(SessionState& session);

// Calls `take_snapshot` once the logs are held. The slot starts after the version that it returns.
Task<Result<std::unique_ptr<changelog::OwnedSlot>>> CreateSlot(
    SessionState& session, std::string name, std::string plugin, bool is_temporary,
    Function<Task<Result<SnapshotVersion>>()> take_snapshot = nullptr);
Task<Result<std::unique_ptr<changelog::OwnedSlot>>> AcquireSlot(SessionState& session,
                                                                std::string name,
                                                                bool waits = false);
Task<Status> DropSlot(SessionState& session, changelog::OwnedSlot& slot);

}  // namespace snapshard
