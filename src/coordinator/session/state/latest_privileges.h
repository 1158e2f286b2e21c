#pragma once

// A transaction's catalog is that of its snapshot, but a privilege must also hold in the newest
// one.

#include "coordinator/session/state/session_state.h"

namespace snapshard {

struct LatestPrivileges {
  // The given catalog with the roles, owners and grants of `newest`. The same object if none
  // differs.
  std::shared_ptr<const sql::Catalog> catalog;
  std::shared_ptr<const sql::Catalog> newest;  // Null if no DDL has committed since.
};

// Asks the manager if block.NeedsLatestPrivileges(accesses), and otherwise uses the newest catalog
// that the loop has received.
Task<Result<LatestPrivileges>> LoadLatestPrivileges(SessionState& session,
                                                    std::shared_ptr<const sql::Catalog> catalog,
                                                    const TableAccessSet& accesses);
// The same for the session's catalog, and for a privilege that concerns no table.
Task<Result<LatestPrivileges>> LoadLatestPrivileges(SessionState& session);

// Whether a running routine decides which rows a policy or a view shows. The definitions that it
// uses, at any depth, must then be current too. Requires: `latest.newest` is not null.
bool IsWithinRowRestriction(SessionState& session, const LatestPrivileges& latest);

// Whether the running routine decides what the outer role may do with a definer's privileges, or
// IsWithinRowRestriction().
bool IsWithinAccessControl(SessionState& session, const LatestPrivileges& latest);

// Whether `latest.newest` has a routine that a call of a built-in function could choose instead,
// and that the transaction's catalog lacks under that name. Requires: it is not null.
bool HasNewBuiltInOverload(SessionState& session, const LatestPrivileges& latest);

// Whether the name of the table or view `relation_id`, with or without its schema, denotes another
// relation in `latest.newest`, or none. Requires: that is not null.
bool IsRelationNameRebound(SessionState& session, const LatestPrivileges& latest,
                           ObjectId relation_id);

// Whether the current role is a superuser both in the snapshot and now.
Task<Result<bool>> IsCurrentSuperuser(SessionState& session);
// Otherwise fails with 42501 and `message`.
Task<Status> CheckSuperuser(SessionState& session, std::string_view message);
// Whether the current role has the privileges of `role` both in the snapshot and now.
Task<Result<bool>> HasCurrentRole(SessionState& session, std::string_view role);

// DDL under an outdated catalog cannot commit, but its errors and the rest of its transaction can
// show rows. So it fails with 40001 at once if a privilege has changed, or if it runs a query.
Task<Status> CheckDdlPrivileges(SessionState& session, const sql::ast::Ddl& statement);

}  // namespace snapshard
