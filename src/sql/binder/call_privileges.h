#pragma once

// The privilege to execute the functions of extensions and inlined routines, for calls that the
// catalog stores: in policies, defaults, checks, domains, indexes and the conditions of triggers.

#include <vector>

#include "sql/catalog/access.h"
#include "sql/plan/plan.h"

namespace snapshard::sql {

// Fails with 42501 unless `access` may execute each such function in `expression`, which may be
// null. Adds the schemas and routines that have their grants to `grant_ids`, unless they are
// present.
Status CheckCallPrivileges(const Catalog& catalog, const AccessContext& access,
                           const ExpressionPtr& expression, std::vector<ObjectId>& grant_ids);
// The same for all expressions of `statement`, and for those that its writes evaluate.
Status CheckCallPrivileges(const Catalog& catalog, const AccessContext& access,
                           const BoundStatement& statement, std::vector<ObjectId>& grant_ids);

}  // namespace snapshard::sql
