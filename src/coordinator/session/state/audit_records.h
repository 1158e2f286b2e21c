#pragma once

// The records of a session in the audit log. None has a literal, a comment or a parameter value of
// a statement.

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// `outcome` is that of the whole start-up.
void AuditLogin(SessionState& session, const Status& outcome);
// `statement` is DDL, or runs some.
void AuditDdl(SessionState& session, const ParsedStatement& statement, std::string_view command,
              const Status& outcome);
// Precedes the execution of a plan of `statement` with these `accesses`.
void AuditTableAccesses(SessionState& session, const ParsedStatement& statement,
                        const sql::Catalog& catalog, const TableAccessSet& accesses);
// A change feed sends rows of `table_id`. Returns whether it has written a record.
bool AuditStreamedTable(SessionState& session, const sql::Catalog& catalog, ObjectId table_id);
// Has an effect only for 42501. `error` is about to reach the client or an exception handler.
void AuditDenial(SessionState& session, const Error& error);

}  // namespace snapshard
