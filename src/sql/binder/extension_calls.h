#pragma once

// The privilege to execute the functions of extensions, for calls that the catalog stores: in
// policies, defaults, checks, domains, indexes and the conditions of triggers.

#include <vector>

#include "sql/catalog/access.h"
#include "sql/plan/plan.h"

namespace snapshard::sql {

// Fails with 42501 unless `access` may execute each such function in `expression`, which may be
// null. Adds the schemas that have their grants to `schema_ids`, unless they are present.
Status CheckExtensionCalls(const Catalog& catalog, const AccessContext& access,
                           const ExpressionPtr& expression, std::vector<ObjectId>& schema_ids);
// The same for all expressions of `statement`, and for those that its writes evaluate.
Status CheckExtensionCalls(const Catalog& catalog, const AccessContext& access,
                           const BoundStatement& statement, std::vector<ObjectId>& schema_ids);

}  // namespace snapshard::sql
