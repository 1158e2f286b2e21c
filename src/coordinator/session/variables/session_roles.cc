#include "coordinator/session/variables/session_roles.h"

namespace snapshard {

Status SessionRoles::CheckRolesExist(const sql::Catalog& catalog,
                                     const SessionVariables& variables) const {
  if (login_role_id_ != 0 && catalog.Find<sql::RoleDefinition>(login_role_id_) == nullptr) {
    is_login_invalid_ = true;
    return MakeError(sql_state::kInvalidAuthorizationSpecification,
                     R"(terminating connection because role "{}" was dropped)", login_name_);
  }
  if (const ObjectId id = catalog.GetDatabaseId();
      id != sql::kDatabaseId && catalog.Find<sql::DatabaseDefinition>(id) == nullptr) {
    is_login_invalid_ = true;
    return MakeError(sql_state::kInvalidAuthorizationSpecification,
                     "terminating connection because its database was dropped");
  }
  if (set_role_ids_.empty()) return {};
  for (const VariableValues* values : {&variables.GetValues(), &variables.GetCommittedValues()}) {
    const auto entry = set_role_ids_.find(*values->GetText("role"));
    if (entry != set_role_ids_.end() &&
        catalog.Find<sql::RoleDefinition>(entry->second) == nullptr) {
      return Error{.code = sql_state::kUndefinedObject,
                   .message = fmt::format(R"(the current role "{}" was dropped)", entry->first),
                   .hint = "Run RESET ROLE in a transaction of its own."};
    }
  }
  return {};
}

}  // namespace snapshard
