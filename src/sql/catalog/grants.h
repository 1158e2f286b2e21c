#pragma once

// The predefined roles, the privileges on columns and databases, and default privileges.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/access.h"

namespace snapshard::sql {

inline constexpr std::string_view kStatisticsRoleName = "pg_read_all_stats";
inline constexpr std::string_view kSignalRoleName = "pg_signal_backend";

// With PostgreSQL's OIDs. Every catalog has them, and none stores them.
std::vector<RoleDefinition> ListPredefinedRoles();
inline bool IsPredefinedRole(const RoleDefinition& role) { return role.id < kFirstUserObjectId; }

inline constexpr PrivilegeMask kColumnPrivileges =
    kSelectPrivilege | kInsertPrivilege | kUpdatePrivilege | kReferencesPrivilege;

// Without those of dropped columns. Empty unless `relation` is a user's table or view.
ColumnGrants ListColumnGrants(const Relation& relation);
// Whether the role has one of `privileges` on the relation, or else on that column.
bool HasColumnPrivilege(const Catalog& catalog, const AccessContext& access,
                        const Relation& relation, ColumnPosition position,
                        PrivilegeMask privileges);
// The same for any column.
bool HasAnyColumnPrivilege(const Catalog& catalog, const AccessContext& access,
                           const Relation& relation, PrivilegeMask privileges);
// These fail with the error of CheckPrivilege().
Status CheckColumnPrivileges(const Catalog& catalog, const AccessContext& access,
                             const Relation& relation, std::span<const ColumnPosition> positions,
                             Privilege privilege);
Status CheckAnyColumnPrivilege(const Catalog& catalog, const AccessContext& access,
                               const Relation& relation, Privilege privilege);

// Names the session's database in a backup, whose target can have any name.
inline constexpr std::string_view kCurrentDatabaseAlias = "$current";
inline constexpr PrivilegeMask kDatabasePrivileges =
    kCreatePrivilege | kConnectPrivilege | kTemporaryPrivilege;

// For HasPrivilege() and UpdateGrants(). `configured_name` is that of kDatabaseId.
OwnedObject DescribeDatabase(const DatabaseDefinition& database, std::string_view configured_name);
// Checks a privilege on the database of `catalog`.
Status CheckDatabasePrivilege(const Catalog& catalog, const AccessContext& access,
                              Privilege privilege);

// A value of DefaultPrivileges::object_type.
struct DefaultObjectType {
  char code;
  std::string_view name;  // As in ALTER DEFAULT PRIVILEGES, without the plural's "s".
  PrivilegeMask privileges;
};
const DefaultObjectType& GetDefaultObjectType(char code);
// The grants of an object of that type without default privileges.
Grants GetInitialGrants(char object_type);
// Those of the database of `catalog`, without those of dropped schemas.
std::vector<DefaultPrivileges> ListDefaultPrivileges(const Catalog& catalog);
// Sets the grants of a new object from its owner and its schema.
void ApplyDefaultPrivileges(const Catalog& catalog, char object_type, OwnedObject& object);

}  // namespace snapshard::sql
