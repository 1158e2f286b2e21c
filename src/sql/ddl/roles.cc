// Roles and their members.

#include <algorithm>

#include "common/cluster_version.h"
#include "pgwire/scram.h"
#include "sql/catalog/grants.h"
#include "sql/ddl/ddl_editor.h"
#include "sql/functions/missing_names.h"
#include "sql/types/value_io.h"

namespace snapshard::sql {
namespace {

Result<std::string> MakeVerifier(const std::string& password) {
  if (password.empty() || pgwire::ScramVerifier::Parse(password)) return password;
  if (password.size() == 35 && password.starts_with("md5")) {
    return MakeError(sql_state::kFeatureNotSupported, "an MD5 password hash is not supported");
  }
  return pgwire::ScramVerifier::Create(password).Format();
}

Status CheckRoleIsUnused(const Catalog& catalog, const std::string& name) {
  if (const auto& database = GetDatabase(catalog, catalog.GetDatabaseId());
      database.owner == name) {
    return MakeError(sql_state::kDependentObjectsStillExist,
                     R"(role "{}" cannot be dropped because it owns database "{}")", name,
                     database.name);
  }
  const auto make_error = [&](std::string_view dependency, std::string_view object_name) {
    return Error{.code = sql_state::kDependentObjectsStillExist,
                 .message = fmt::format(
                     "role \"{}\" cannot be dropped because some objects depend on it", name),
                 .detail = fmt::format("{} {}", dependency, object_name)};
  };
  for (const OwnedObject* object : ListOwnedObjects(catalog)) {
    if (object->owner != name && !object->grants.contains(name)) continue;
    return make_error(object->owner == name ? "owner of" : "privileges for", object->name);
  }
  for (const OwnedObject* object : ListOwnedObjects(catalog)) {
    for (const auto& [position, grants] : ListColumnGrants(catalog.FindRelation(object->id))) {
      if (grants.contains(name)) return make_error("privileges for a column of", object->name);
    }
  }
  for (const DefaultPrivileges& entry : ListDefaultPrivileges(catalog)) {
    if (entry.owner == name || entry.grants.contains(name))
      return make_error("default privileges of role", entry.owner);
  }
  // DROP ROLE removes a grant of only CONNECT, which release 0.5.0 did not store.
  if (const auto& grants = GetDatabase(catalog, catalog.GetDatabaseId()).grants;
      grants && grants->contains(name) && grants->at(name) != kConnectPrivilege)
    return make_error("privileges for", "a database");
  for (const SchemaDefinition* schema : catalog.List<SchemaDefinition>()) {
    for (const auto& [function_name, grants] : schema->function_grants) {
      if (grants.contains(name)) return make_error("privileges for", function_name);
    }
  }
  for (const TableDefinition* table : catalog.List<TableDefinition>()) {
    for (const PolicyDefinition& policy : table->policies) {
      if (std::ranges::count(policy.roles, name) > 0)
        return MakeError(
            sql_state::kDependentObjectsStillExist,
            R"(role "{}" cannot be dropped because policy {} on table {} depends on it)", name,
            policy.name, table->name);
    }
  }
  return {};
}

Error MakeReservedNameError(std::string_view name) {
  return MakeError(sql_state::kReservedName, "role name \"{}\" is reserved", name);
}

Error MakeMissingRoleError(std::string_view name) {
  return MakeError(sql_state::kUndefinedObject, "role \"{}\" does not exist", name);
}

}  // namespace

Status DdlEditor::CheckSuperuser(std::string_view action) const {
  if (IsSuperuser(*catalog_, options_.access)) return {};
  return MakeError(sql_state::kInsufficientPrivilege, "permission denied to {}", action);
}

Result<std::string> DdlEditor::ResolveRole(const std::string& name) const {
  if (name.empty() || name == options_.access.role) return options_.access.role;
  if (name == ast::kSessionUser) return std::string(options_.session_user);
  const RoleDefinition* role = catalog_->FindRole(name);
  if (role != nullptr && IsPredefinedRole(*role)) RETURN_IF_ERROR(CheckClusterVersionIsActive(6));
  if (name == options_.administrator_name || role != nullptr) return name;
  RETURN_IF_ERROR(CheckNotPredefinedRole(name));
  return MakeMissingRoleError(name);
}

Result<std::string> DdlEditor::ResolveOwner(const std::string& name) const {
  ASSIGN_OR_RETURN(std::string role, ResolveRole(name));
  if (HasRole(*catalog_, options_.access, role)) return role;
  return MakeError(sql_state::kInsufficientPrivilege, "must be member of role \"{}\"", role);
}

Status DdlEditor::ChangeOwner(OwnedObject& object, const std::string& name) const {
  ASSIGN_OR_RETURN(const std::string owner, ResolveOwner(name));
  const auto* schema = catalog_->Find<SchemaDefinition>(object.schema_id);
  if (schema != nullptr && owner != object.owner && !IsSuperuser(*catalog_, options_.access)) {
    RETURN_IF_ERROR(
        CheckPrivilege(*catalog_, {.role = owner}, *schema, kCreatePrivilege, "schema"));
  }
  TransferOwnership(object, owner);
  return {};
}

Result<RoleDefinition> DdlEditor::CopyRole(const std::string& name) const {
  ASSIGN_OR_RETURN(const std::string resolved, ResolveRole(name));
  const RoleDefinition* role = catalog_->FindRole(resolved);
  if (role != nullptr && resolved != options_.administrator_name) return *role;
  return MakeError(
      sql_state::kFeatureNotSupported,
      "role \"{}\" is defined by the cluster's configuration and cannot be changed in SQL",
      resolved);
}

Result<std::optional<int32_t>> DdlEditor::ConvertConnectionLimit(int64_t limit) {
  if (limit == -1) return std::optional<int32_t>();
  if (limit < 0 || limit > INT32_MAX)
    return MakeError(sql_state::kInvalidParameterValue, "invalid connection limit: {}", limit);
  RETURN_IF_ERROR(CheckClusterVersionIsActive(6));
  return std::optional(static_cast<int32_t>(limit));
}

Status DdlEditor::Apply(const ast::DefineRole& statement) {
  const Result<std::string> existing_name = ResolveRole(statement.name);
  const bool is_self = existing_name.IsOk() && *existing_name == options_.access.role;
  if (statement.is_new || !is_self || statement.is_superuser || statement.can_login ||
      statement.can_replicate || statement.can_create_databases || statement.connection_limit ||
      statement.valid_until || !statement.parent_roles.empty()) {
    RETURN_IF_ERROR(CheckSuperuser(statement.is_new ? "create role" : "alter role"));
  }
  RoleDefinition role{.name = statement.name};
  if (!statement.is_new) {
    ASSIGN_OR_RETURN(role, CopyRole(statement.name));
    if (IsPredefinedRole(role)) return MakeReservedNameError(role.name);
  } else if (role.name.starts_with("pg_")) {
    return MakeReservedNameError(role.name);
  } else if (existing_name.IsOk()) {
    return MakeError(sql_state::kDuplicateObject, "role \"{}\" already exists", role.name);
  } else {
    role.id = AllocateId();
  }
  role.is_superuser = statement.is_superuser.value_or(role.is_superuser);
  role.can_login = statement.can_login.value_or(role.can_login);
  role.can_replicate = statement.can_replicate.value_or(role.can_replicate);
  role.can_create_databases = statement.can_create_databases.value_or(role.can_create_databases);
  if (statement.connection_limit) {
    ASSIGN_OR_RETURN(role.connection_limit, ConvertConnectionLimit(*statement.connection_limit));
  }
  if (statement.valid_until) {
    RETURN_IF_ERROR(CheckClusterVersionIsActive(6));
    ASSIGN_OR_RETURN(const Value time, ParseText(TypeId::kTimestampTz, *statement.valid_until,
                                                 options_.evaluation.settings));
    role.valid_until = time.AsInteger();
  }
  if (statement.password) {
    ASSIGN_OR_RETURN(role.password_verifier, MakeVerifier(*statement.password));
  }
  Store(role.id, role);
  if (statement.parent_roles.empty()) return {};
  return Apply(ast::GrantRoles{.roles = statement.parent_roles, .grantees = {role.name}});
}

Status DdlEditor::Apply(const ast::DropRole& statement) {
  RETURN_IF_ERROR(CheckSuperuser("drop role"));
  for (const std::string& name : statement.names) {
    if (name.empty() || name == options_.access.role) {
      return MakeError(sql_state::kObjectInUse, "current user cannot be dropped");
    }
    if (name == ast::kSessionUser || name == options_.session_user) {
      return MakeError(sql_state::kObjectInUse, "session user cannot be dropped");
    }
    const RoleDefinition* role = catalog_->FindRole(name);
    const bool is_administrator = name == options_.administrator_name;
    if (role == nullptr && is_administrator) {
      return MakeError(sql_state::kDependentObjectsStillExist,
                       "cannot drop role {} because the cluster's configuration defines it", name);
    }
    if (role == nullptr) {
      RETURN_IF_ERROR(SkipOrFail(statement.has_if_exists, MakeMissingRoleError(name)));
      continue;
    }
    if (IsPredefinedRole(*role)) {
      return MakeError(sql_state::kDependentObjectsStillExist,
                       "cannot drop role {} because it is required by the database system", name);
    }
    for (const DatabaseDefinition* listed : ListDatabases(*catalog_)) {
      // Earlier releases could create a role of the administrator's name. Nothing depends on it.
      if (!is_administrator) {
        ASSIGN_OR_RETURN(const auto contents, listed->id == catalog_->GetDatabaseId()
                                                  ? GetCatalog()
                                                  : catalog_->DecodeDatabase(listed->id));
        RETURN_IF_ERROR(CheckRoleIsUnused(*contents, name));
      }
      DatabaseDefinition database = *listed;
      const bool has_grant =
          !is_administrator && database.grants && database.grants->erase(name) > 0;
      if (database.settings.erase(role->id) + database.local_settings.erase(role->id) > 0 ||
          has_grant)
        Store(database.id, database);
    }
    ApplyChange({.definitions = {{role->id, std::nullopt}}});
    for (const RoleDefinition* listed : catalog_->List<RoleDefinition>()) {
      RoleDefinition member = *listed;
      if (std::erase(member.parent_roles, name) > 0) Store(member.id, member);
    }
  }
  return {};
}

Status DdlEditor::Apply(const ast::GrantRoles& statement) {
  RETURN_IF_ERROR(CheckSuperuser(statement.is_grant ? "grant role" : "revoke role"));
  for (const std::string& parent_name : statement.roles) {
    for (const std::string& grantee : statement.grantees) {
      ASSIGN_OR_RETURN(const RoleDefinition parent, CopyRole(parent_name));
      ASSIGN_OR_RETURN(RoleDefinition member, CopyRole(grantee));
      if (IsPredefinedRole(member)) {
        return MakeError(sql_state::kFeatureNotSupported,
                         "changing the memberships of a predefined role is not supported");
      }
      if (statement.is_grant && InheritsFrom(*catalog_, parent.name, member.name)) {
        return MakeError(sql_state::kInvalidGrantOperation,
                         "role \"{}\" is a member of role \"{}\"", parent.name, member.name);
      }
      std::erase(member.parent_roles, parent.name);
      if (statement.is_grant) member.parent_roles.push_back(parent.name);
      Store(member.id, member);
    }
  }
  return {};
}

}  // namespace snapshard::sql
