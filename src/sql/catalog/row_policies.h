#pragma once

// Which row-level security policies apply to a role, and whether later DDL has tightened them.

#include "sql/catalog/access.h"

namespace snapshard::sql {

// A statement reads or writes a table or a view with the privileges of `role`.
struct RelationUse {
  ObjectId relation_id = 0;
  std::string role;
  bool is_administrator = false;  // As in AccessContext.

  bool operator==(const RelationUse&) const = default;
};

bool IsSubjectToRowSecurity(const Catalog& catalog, const AccessContext& access,
                            const TableDefinition& table);
bool IsPolicyForRole(const Catalog& catalog, const AccessContext& access,
                     const PolicyDefinition& policy);

// Whether `latest_use` may be denied a row that `use` gets under `catalog`. Both name the same
// relation. `privileges` is `catalog` with the roles, owners and grants of `newest`.
bool IsRowAccessRestricted(const RelationUse& use, const Catalog& catalog,
                           const RelationUse& latest_use, const Catalog& privileges,
                           const Catalog& newest);

// Whether `newest` has `routine` with another body, other settings or another effective role.
bool IsRoutineReplaced(const RoutineDefinition& routine, const Catalog& newest);

}  // namespace snapshard::sql
