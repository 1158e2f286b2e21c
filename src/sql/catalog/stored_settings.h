#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/fields.h"
#include "common/status.h"
#include "sql/catalog/definitions.h"
#include "txn/identifiers.h"

namespace snapshard::sql {

class Catalog;

inline constexpr ObjectId kDatabaseId = 5;
inline constexpr ObjectId kAdministratorId = 10;
inline constexpr std::string_view kReplicationRoleName = "session_replication_role";

// Whether the parameter `name`, in lower case, is a limit that a role cannot lift.
inline bool IsRoleLimit(std::string_view name) { return name.starts_with("snapshard.max_"); }

// Whether the parameter `name`, in lower case, can be stored, and only a superuser may change it.
inline bool IsSuperuserSetting(std::string_view name) {
  return name == "log_min_duration_statement" || name == kReplicationRoleName || IsRoleLimit(name);
}

// The value that a run-time parameter has at the start of a session.
struct StoredSetting {
  std::string name;  // In lower case.
  std::string text;
  std::vector<std::string> items;  // The comma-separated values of SET, from which `text` follows.

  SNAPSHARD_FIELDS(name, text, items)
};

using SettingsByRole = std::map<ObjectId, std::vector<StoredSetting>>;  // No value is empty.

// A row of pg_default_acl: the grants of the objects that `owner` creates from now on.
struct DefaultPrivileges {
  ObjectId id = 0;
  std::string owner;
  ObjectId schema_id = 0;     // 0 for all schemas. The grants of a schema's row add to those.
  uint8_t object_type = 'r';  // As pg_default_acl.defaclobjtype.
  Grants grants;              // As OwnedObject::grants.

  SNAPSHARD_FIELDS(id, owner, schema_id, object_type, grants)
};

// The configured database is the object kDatabaseId, and has no name or owner here. The settings
// are not part of a RoleDefinition, because the administrator has none, and because a change of a
// role aborts its writers.
struct DatabaseDefinition {
  static constexpr ObjectId kAllRoles = 0;

  SettingsByRole settings;        // Only in kDatabaseId. They apply to all databases.
  SettingsByRole local_settings;  // They apply to this one.
  ObjectId id = kDatabaseId;
  std::string name;
  std::string owner;
  // As OwnedObject::grants. Without a value, PUBLIC has CONNECT and TEMPORARY.
  std::optional<Grants> grants;
  std::optional<int32_t> connection_limit;
  std::vector<DefaultPrivileges> default_privileges;

  SNAPSHARD_FIELDS(settings)
  SNAPSHARD_ADDED_FIELDS(local_settings, id, name, owner, AddedIn<6>(grants),
                         AddedIn<6>(connection_limit), AddedIn<6>(default_privileges))
};

// Requires: the database exists.
const DatabaseDefinition& GetDatabase(const Catalog& catalog, ObjectId id = kDatabaseId);
// The configured one is first.
std::vector<const DatabaseDefinition*> ListDatabases(const Catalog& catalog);
// Fails with 3D000. `configured_name` is that of kDatabaseId.
Result<const DatabaseDefinition*> ResolveDatabase(const Catalog& catalog, std::string_view name,
                                                  std::string_view configured_name);
// Those of a new session. A later one overrides an earlier one.
std::vector<StoredSetting> ListSettings(const Catalog& catalog, ObjectId database_id,
                                        ObjectId role_id);
// Converts the comma-separated items of a SET statement into the variable's text.
Result<std::string> JoinVariableItems(std::string_view name, std::span<const std::string> items);
// Returns the statements that store the settings again.
std::vector<std::string> DumpStoredSettings(const Catalog& catalog);

}  // namespace snapshard::sql
