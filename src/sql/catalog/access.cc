#include "sql/catalog/access.h"

#include <algorithm>
#include <utility>

#include "sql/catalog/extensions.h"
#include "sql/catalog/user_types.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

const SchemaDefinition* FindSearchSchema(const Catalog& catalog, const AccessContext& access,
                                         const std::string& entry) {
  const SchemaDefinition* schema = catalog.FindSchema(entry == "$user" ? access.role : entry);
  if (schema == nullptr || !HasPrivilege(catalog, access, *schema, kUsagePrivilege)) return nullptr;
  return schema;
}

// Omits the temporary schema, unless the search path lists it.
Relation SearchListedSchemas(const Catalog& catalog, const AccessContext& access,
                             std::string_view name) {
  if (std::ranges::count(access.search_path, "pg_catalog") == 0) {
    const Relation relation = catalog.FindRelation(kSystemSchemaId, name);
    if (relation.Exists()) return relation;
  }
  for (const std::string& entry : access.search_path) {
    const SchemaDefinition* schema = FindSearchSchema(catalog, access, entry);
    if (schema == nullptr) continue;
    const Relation relation = catalog.FindRelation(schema->id, name);
    if (relation.Exists()) return relation;
  }
  return {};
}

Result<Relation> SearchRelation(const Catalog& catalog, const AccessContext& access,
                                std::string_view name) {
  const Relation relation = SearchListedSchemas(catalog, access, name);
  if (!IsTemporarySchemaImplicit(catalog, access)) return relation;
  const Relation temporary = catalog.FindRelation(kTemporarySchemaId, name);
  if (!temporary.Exists()) return relation;
  // Otherwise a caller could replace the tables of a SECURITY DEFINER function.
  if (!relation.Exists() || InheritsFrom(catalog, access.role, temporary.GetOwnedObject().owner))
    return temporary;
  return Error{
      .code = sql_state::kInsufficientPrivilege,
      .message = fmt::format(R"(temporary relation "{}" of role "{}" hides a permanent one)", name,
                             temporary.GetOwnedObject().owner),
      .hint = "Qualify the name with its schema, or add pg_temp to search_path."};
}

}  // namespace

bool IsTemporarySchemaImplicit(const Catalog& catalog, const AccessContext& access) {
  return catalog.HasTemporaryObjects() &&
         std::ranges::none_of(access.search_path, [](std::string_view entry) {
           return entry == kTemporarySchemaAlias || entry == kTemporarySchemaName;
         });
}

bool IsSuperuser(const Catalog& catalog, const AccessContext& access) {
  if (access.is_administrator) return true;
  const RoleDefinition* role = catalog.FindRole(access.role);
  return role != nullptr && role->is_superuser;
}

std::set<std::string_view> ListEffectiveRoles(const Catalog& catalog, std::string_view role) {
  std::set<std::string_view> roles = {role};
  for (std::vector<std::string_view> pending = {role}; !pending.empty();) {
    const RoleDefinition* definition = catalog.FindRole(pending.back());
    pending.pop_back();
    if (definition == nullptr) continue;
    for (const std::string& parent : definition->parent_roles) {
      if (roles.insert(parent).second) pending.emplace_back(parent);
    }
  }
  return roles;
}

bool InheritsFrom(const Catalog& catalog, std::string_view member, std::string_view role) {
  return ListEffectiveRoles(catalog, member).contains(role);
}

bool HasRole(const Catalog& catalog, const AccessContext& access, std::string_view role) {
  return IsSuperuser(catalog, access) || InheritsFrom(catalog, access.role, role);
}

bool HasPrivilege(const Catalog& catalog, const AccessContext& access, const OwnedObject& object,
                  PrivilegeMask privileges) {
  if (IsSuperuser(catalog, access)) return true;
  const std::set<std::string_view> roles = ListEffectiveRoles(catalog, access.role);
  if (roles.contains(object.owner) && (privileges & ~GetRevokedOwnerPrivileges(object)) != 0)
    return true;
  return std::ranges::any_of(object.grants, [&](const auto& grant) {
    return (grant.second & privileges) != 0 &&
           (grant.first == kPublicRole || roles.contains(grant.first));
  });
}

Status CheckPrivilege(const Catalog& catalog, const AccessContext& access,
                      const OwnedObject& object, PrivilegeMask privileges, std::string_view kind) {
  if (HasPrivilege(catalog, access, object, privileges)) return {};
  return MakeError(sql_state::kInsufficientPrivilege, "permission denied for {} {}", kind,
                   object.name);
}

PrivilegeMask GetRevokedOwnerPrivileges(const OwnedObject& object) {
  const auto entry = object.grants.find(kRevokedFromOwner);
  return entry == object.grants.end() ? 0 : entry->second;
}

void UpdateGrants(OwnedObject& object, const std::string& grantee, PrivilegeMask privileges,
                  bool is_grant) {
  const auto update_entry = [&](const std::string& key, bool is_added) {
    PrivilegeMask& mask = object.grants[key];
    mask = is_added ? mask | privileges : mask & ~privileges;
    if (mask == 0) object.grants.erase(key);
  };
  update_entry(grantee, is_grant);
  if (grantee == object.owner) update_entry(kRevokedFromOwner, !is_grant);
}

void TransferOwnership(OwnedObject& object, const std::string& owner) {
  if (owner == object.owner) return;
  const auto former_grant = object.grants.extract(std::exchange(object.owner, owner));
  UpdateGrants(object, owner, object.grants[owner] | (former_grant ? former_grant.mapped() : 0),
               /*is_grant=*/true);
}

std::vector<const SchemaDefinition*> GetSearchSchemas(const Catalog& catalog,
                                                      const AccessContext& access) {
  std::vector<const SchemaDefinition*> schemas;
  for (const std::string& entry : access.search_path) {
    const SchemaDefinition* schema = FindSearchSchema(catalog, access, entry);
    if (schema != nullptr && std::ranges::count(schemas, schema) == 0) schemas.push_back(schema);
  }
  return schemas;
}

Result<Relation> LookUpRelation(const Catalog& catalog, const AccessContext& access,
                                const ast::QualifiedName& name) {
  if (name.schema.empty()) return SearchRelation(catalog, access, name.name);
  const SchemaDefinition* schema = catalog.FindSchema(name.schema);
  if (schema == nullptr) return Relation();
  RETURN_IF_ERROR(AddPosition(CheckPrivilege(catalog, access, *schema, kUsagePrivilege, "schema"),
                              name.position));
  return catalog.FindRelation(schema->id, name.name);
}

Result<Relation> ResolveRelation(const Catalog& catalog, const AccessContext& access,
                                 const ast::QualifiedName& name) {
  ASSIGN_OR_RETURN(const Relation relation, LookUpRelation(catalog, access, name));
  if (relation.Exists()) return relation;
  return AddPosition(
      MakeError(sql_state::kUndefinedTable, "relation \"{}\" does not exist", name.ToString()),
      name.position);
}

Result<Type> ResolveTypeName(const ast::TypeName& name) {
  const ast::QualifiedName& qualified = name.name;
  const bool is_built_in = qualified.schema.empty() || qualified.schema == "pg_catalog" ||
                           IsExtensionType(qualified.name);
  Result<Type> type = Type::FromName(is_built_in ? qualified.name : qualified.ToString(),
                                     name.modifiers, name.is_array);
  if (type.IsOk()) return type;
  return AddPosition(type.GetStatus(), qualified.position);
}

Result<Type> ResolveTypeName(const Catalog& catalog, const AccessContext& access,
                             const ast::TypeName& name) {
  Result<Type> type = ResolveTypeName(name);
  if (type.IsOk() || type.GetStatus().GetError().code != sql_state::kUndefinedObject) return type;
  ASSIGN_OR_RETURN(const UserTypeDefinition* definition,
                   LookUpUserType(catalog, access, name.name));
  if (definition != nullptr && definition->is_domain) {
    return MakeErrorAt(name.name.position, sql_state::kFeatureNotSupported,
                       "a domain is supported only as the type of a table's column or of a cast");
  }
  if (definition != nullptr) return GetValueType(*definition, name);
  ASSIGN_OR_RETURN(const Relation relation, LookUpRelation(catalog, access, name.name));
  if (!relation.Exists() || relation.index != nullptr || relation.sequence != nullptr) return type;
  return MakeErrorAt(name.name.position, sql_state::kFeatureNotSupported,
                     "the row type of relation \"{}\" is not supported", name.name.ToString());
}

Status AddPosition(const Status& status, ast::Position position) {
  if (status.IsOk() || status.GetError().position != 0) return status;
  Error error = status.GetError();
  error.position = position;
  return error;
}

std::string FormatRelationName(const Catalog& catalog, const AccessContext& access,
                               const Relation& relation) {
  std::string name = QuoteIdentifier(relation.GetName());
  // An empty search path requests a name that is valid under every other one.
  if (access.search_path.empty() && IsTemporaryId(relation.GetId()))
    return fmt::format("{}.{}", kTemporarySchemaAlias, name);
  const Result<Relation> visible = SearchRelation(catalog, access, relation.GetName());
  if (visible.IsOk() && visible->Exists() && visible->GetId() == relation.GetId()) return name;
  const auto* schema = catalog.Find<SchemaDefinition>(relation.GetOwnedObject().schema_id);
  return QuoteIdentifier(schema->name) + "." + name;
}

}  // namespace snapshard::sql
