#pragma once

// Which row-level security policies apply to a role, and whether later DDL has tightened them.

#include <compare>
#include <span>
#include <string>

#include "sql/catalog/access.h"

namespace snapshard::sql {

// A statement reads or writes a table or a view with the privileges of `role`.
struct RelationUse {
  ObjectId relation_id = 0;
  std::string role;
  bool is_administrator = false;  // As in AccessContext.

  auto operator<=>(const RelationUse&) const = default;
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

// Whether a policy that applies to `use` calls one of `routine_ids`, or a view that restricts it.
bool DoRoutinesRestrictRows(std::span<const ObjectId> routine_ids, const RelationUse& use,
                            const Catalog& privileges, const Catalog& newest);

// Whether `newest` has `view` with another query, or another relation under its name.
bool IsViewReplaced(const ViewDefinition& view, const Catalog& newest);
// Whether the name of `routine` denotes other routines in any schema of `newest` than of `catalog`.
bool HasOtherOverloads(const RoutineDefinition& routine, const Catalog& catalog,
                       const Catalog& newest);
// Whether `newest` has `routine` with another body, other defaults, strictness or settings, or
// another effective role.
bool IsRoutineReplaced(const RoutineDefinition& routine, const Catalog& newest);
// Whether `newest` has `domain` with a further constraint.
bool IsDomainTightened(const UserTypeDefinition& domain, const Catalog& newest);

}  // namespace snapshard::sql
