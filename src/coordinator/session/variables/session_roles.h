#pragma once

#include <string>
#include <string_view>

#include "common/hash_map.h"
#include "coordinator/session/variables/variables.h"
#include "sql/catalog/catalog.h"

namespace snapshard {

// The IDs of the roles that a session has logged in as or has set. Grants refer to roles by name,
// so without the IDs a session of a dropped role would get those of a new role with that name.
// The administrator is not in the catalog, cannot be dropped, and is not recorded.
class SessionRoles {
 public:
  void RecordLoginRole(std::string_view name, ObjectId role_id) {
    login_name_ = name;
    login_role_id_ = role_id;
  }
  void RecordSetRole(const sql::RoleDefinition& role) { set_role_ids_[role.name] = role.id; }
  // Returns 0 for the administrator.
  ObjectId GetLoginRoleId() const { return login_role_id_; }

  // Fails with 28000 if `catalog` lacks its database or the login role, and with 42704 if it lacks
  // the role of SET ROLE, either the current one or the one that a rollback restores.
  Status CheckRolesExist(const sql::Catalog& catalog, const SessionVariables& variables) const;
  // Whether that check has failed with 28000. A routine can raise the same code.
  bool IsLoginInvalid() const { return is_login_invalid_; }

 private:
  std::string login_name_;
  ObjectId login_role_id_ = 0;
  mutable bool is_login_invalid_ = false;
  StringMap<ObjectId> set_role_ids_;
};

}  // namespace snapshard
