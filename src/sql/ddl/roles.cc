// Roles and privileges.

#include <absl/strings/ascii.h>

#include <algorithm>

#include "pgwire/scram.h"
#include "sql/ddl/ddl_editor.h"
#include "sql/functions/missing_names.h"

namespace snapshard::sql {
namespace {

using ast::ObjectKind;

constexpr PrivilegeMask kSchemaPrivileges = kUsagePrivilege | kCreatePrivilege;
constexpr PrivilegeMask kSequencePrivileges = kUsagePrivilege | kSelectPrivilege | kUpdatePrivilege;
constexpr PrivilegeMask kTablePrivileges = kUsagePrivilege - 1;

Result<PrivilegeMask> ResolvePrivileges(const ast::NameList& names, PrivilegeMask applicable,
                                        std::string_view kind) {
  PrivilegeMask privileges = names.empty() ? applicable : 0;
  for (const std::string& name : names) {
    const size_t bit = std::ranges::find(kPrivilegeNames, name) - kPrivilegeNames.begin();
    if (bit == kPrivilegeNames.size()) {
      return MakeError(sql_state::kSyntaxError, "unrecognized privilege type \"{}\"", name);
    }
    privileges |= 1 << bit;
    if ((privileges & ~applicable) != 0) {
      return MakeError(sql_state::kInvalidGrantOperation, "invalid privilege type {} for {}",
                       absl::AsciiStrToUpper(name), kind);
    }
  }
  return privileges;
}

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
  if (name == options_.administrator_name || catalog_->FindRole(name) != nullptr) return name;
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

Status DdlEditor::Apply(const ast::DefineRole& statement) {
  const Result<std::string> existing_name = ResolveRole(statement.name);
  const bool is_self = existing_name.IsOk() && *existing_name == options_.access.role;
  if (statement.is_new || !is_self || statement.is_superuser || statement.can_login ||
      statement.can_replicate || statement.can_create_databases ||
      !statement.parent_roles.empty()) {
    RETURN_IF_ERROR(CheckSuperuser(statement.is_new ? "create role" : "alter role"));
  }
  RoleDefinition role{.name = statement.name};
  if (!statement.is_new) {
    ASSIGN_OR_RETURN(role, CopyRole(statement.name));
  } else if (role.name.starts_with("pg_")) {
    return MakeError(sql_state::kReservedName, "role name \"{}\" is reserved", role.name);
  } else if (existing_name.IsOk()) {
    return MakeError(sql_state::kDuplicateObject, "role \"{}\" already exists", role.name);
  } else {
    role.id = AllocateId();
  }
  role.is_superuser = statement.is_superuser.value_or(role.is_superuser);
  role.can_login = statement.can_login.value_or(role.can_login);
  role.can_replicate = statement.can_replicate.value_or(role.can_replicate);
  role.can_create_databases = statement.can_create_databases.value_or(role.can_create_databases);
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
    for (const DatabaseDefinition* listed : ListDatabases(*catalog_)) {
      // Earlier releases could create a role of the administrator's name. Nothing depends on it.
      if (!is_administrator) {
        ASSIGN_OR_RETURN(const auto contents, listed->id == catalog_->GetDatabaseId()
                                                  ? GetCatalog()
                                                  : catalog_->DecodeDatabase(listed->id));
        RETURN_IF_ERROR(CheckRoleIsUnused(*contents, name));
      }
      DatabaseDefinition database = *listed;
      if (database.settings.erase(role->id) + database.local_settings.erase(role->id) > 0)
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

Result<std::vector<ObjectId>> DdlEditor::ResolveGrantObjects(
    const ast::GrantPrivileges& statement) const {
  const bool is_for_sequences = statement.kind == ObjectKind::kSequence;
  std::vector<ObjectId> ids;
  for (const ast::QualifiedName& name : statement.objects) {
    if (statement.kind != ObjectKind::kSchema && !statement.is_all_in_schemas) {
      ASSIGN_OR_RETURN(const Relation relation, ResolveRelation(*catalog_, options_.access, name));
      if (relation.index != nullptr || (is_for_sequences && relation.sequence == nullptr)) {
        return MakeError(sql_state::kWrongObjectType, "\"{}\" is not a {}", name.name,
                         ast::GetKindName(statement.kind));
      }
      ids.push_back(relation.GetId());
      continue;
    }
    ASSIGN_OR_RETURN(const SchemaDefinition* schema, ResolveSchema(name.name));
    if (!statement.is_all_in_schemas) {
      ids.push_back(schema->id);
      continue;
    }
    // Every role may read the system relations, through a grant to PUBLIC that is not stored.
    if ((schema->id == kSystemSchemaId || schema->id == kInformationSchemaId) &&
        !statement.is_grant && !is_for_sequences &&
        std::ranges::count(statement.grantees, kPublicRole) > 0) {
      return MakeError(
          sql_state::kFeatureNotSupported,
          R"(revoking privileges on the system relations of schema "{}" from PUBLIC is not supported)",
          schema->name);
    }
    for (const OwnedObject* object : ListOwnedObjects(*catalog_)) {
      const Relation relation = catalog_->FindRelation(object->id);
      if (object->schema_id != schema->id || !relation.Exists()) continue;
      if ((relation.sequence != nullptr) == is_for_sequences) ids.push_back(object->id);
    }
  }
  return ids;
}

Status DdlEditor::Apply(const ast::GrantPrivileges& statement) {
  for (const std::string& name : statement.databases)
    RETURN_IF_ERROR(
        ResolveDatabase(*catalog_, name, options_.access.configured_database_name).GetStatus());
  ASSIGN_OR_RETURN(const std::vector<ObjectId> ids, ResolveGrantObjects(statement));
  ast::NameList grantees;
  for (const std::string& name : statement.grantees) {
    ASSIGN_OR_RETURN(grantees.emplace_back(), name == kPublicRole ? name : ResolveRole(name));
  }
  for (const ObjectId id : ids) {
    const auto* schema = catalog_->Find<SchemaDefinition>(id);
    const Relation relation = catalog_->FindRelation(id);
    OwnedObject header = schema != nullptr ? *schema : relation.GetOwnedObject();
    const std::string_view kind = schema != nullptr ? "schema" : relation.GetKindName();
    RETURN_IF_ERROR(CheckOwner(header, kind));
    ASSIGN_OR_RETURN(const PrivilegeMask privileges,
                     ResolvePrivileges(statement.privileges,
                                       schema != nullptr              ? kSchemaPrivileges
                                       : relation.sequence != nullptr ? kSequencePrivileges
                                                                      : kTablePrivileges,
                                       kind));
    for (const std::string& grantee : grantees) {
      UpdateGrants(header, grantee, privileges, statement.is_grant);
    }
    if (schema != nullptr) {
      Store(id, SchemaDefinition{header, schema->extension_ids, schema->function_grants});
    } else {
      StoreObject(relation, header);
    }
  }
  return {};
}

}  // namespace snapshard::sql
