#pragma once

// pg_export_snapshot() and SET TRANSACTION SNAPSHOT, across loops and coordinators.
//
// An identifier names a session and its transaction. The importer fetches the snapshot from that
// session, so a client cannot make one up. Only the exporter keeps the row versions from cleanup:
// after it has ended, an importer's read may fail with 40001. The managers keep the definitions
// that DDL replaces meanwhile, so an importer has the exporter's catalog too.

#include <string>

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Requires: session.block.HasSnapshot().
Result<std::string> ExportSnapshot(SessionState& session);
// As ExportSnapshot(), but the identifier stays valid for 60 s after this coordinator's failure.
Task<Result<std::string>> ExportSnapshotDurably(SessionState& session);
Task<Status> ImportSnapshot(SessionState& session, std::string identifier);

}  // namespace snapshard
