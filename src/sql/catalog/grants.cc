#include "sql/catalog/grants.h"

#include <algorithm>

namespace snapshard::sql {
namespace {

bool IsGranted(const Catalog& catalog, const AccessContext& access, const Grants& grants,
               PrivilegeMask privileges) {
  return std::ranges::any_of(grants, [&](const auto& grant) {
    return (grant.second & privileges) != 0 &&
           (grant.first == kPublicRole || InheritsFrom(catalog, access.role, grant.first));
  });
}

const ColumnGrants& GetStoredColumnGrants(const Relation& relation) {
  static const ColumnGrants kEmpty;
  if (relation.IsTable()) return relation.table->column_grants;
  return relation.view != nullptr ? relation.view->column_grants : kEmpty;
}

}  // namespace

std::vector<RoleDefinition> ListPredefinedRoles() {
  return {{.id = 3373,
           .name = "pg_monitor",
           .parent_roles = {"pg_read_all_settings", std::string(kStatisticsRoleName),
                            "pg_stat_scan_tables"}},
          {.id = 3374, .name = "pg_read_all_settings"},
          {.id = 3375, .name = std::string(kStatisticsRoleName)},
          {.id = 3377, .name = "pg_stat_scan_tables"},
          {.id = 4200, .name = std::string(kSignalRoleName)}};
}

ColumnGrants ListColumnGrants(const Relation& relation) {
  ColumnGrants grants = GetStoredColumnGrants(relation);
  std::erase_if(grants, [&](const auto& entry) {
    return relation.IsTable() && relation.table->columns[entry.first].is_dropped;
  });
  return grants;
}

bool HasColumnPrivilege(const Catalog& catalog, const AccessContext& access,
                        const Relation& relation, ColumnPosition position,
                        PrivilegeMask privileges) {
  if (HasPrivilege(catalog, access, relation.GetOwnedObject(), privileges)) return true;
  const ColumnGrants& grants = GetStoredColumnGrants(relation);
  const auto entry = grants.find(position);
  return entry != grants.end() && IsGranted(catalog, access, entry->second, privileges);
}

bool HasAnyColumnPrivilege(const Catalog& catalog, const AccessContext& access,
                           const Relation& relation, PrivilegeMask privileges) {
  return HasPrivilege(catalog, access, relation.GetOwnedObject(), privileges) ||
         std::ranges::any_of(ListColumnGrants(relation), [&](const auto& entry) {
           return IsGranted(catalog, access, entry.second, privileges);
         });
}

Status CheckColumnPrivileges(const Catalog& catalog, const AccessContext& access,
                             const Relation& relation, std::span<const ColumnPosition> positions,
                             Privilege privilege) {
  const Status status =
      CheckPrivilege(catalog, access, relation.GetOwnedObject(), privilege, relation.GetKindName());
  const auto is_permitted = [&](ColumnPosition position) {
    return HasColumnPrivilege(catalog, access, relation, position, privilege);
  };
  return status.IsOk() || std::ranges::all_of(positions, is_permitted) ? Status() : status;
}

Status CheckAnyColumnPrivilege(const Catalog& catalog, const AccessContext& access,
                               const Relation& relation, Privilege privilege) {
  if (HasAnyColumnPrivilege(catalog, access, relation, privilege)) return {};
  return CheckPrivilege(catalog, access, relation.GetOwnedObject(), privilege,
                        relation.GetKindName());
}

OwnedObject DescribeDatabase(const DatabaseDefinition& database, std::string_view configured_name) {
  return {.id = database.id,
          .name = database.id == kDatabaseId ? std::string(configured_name) : database.name,
          .owner = database.owner,
          .grants = database.grants.value_or(
              Grants{{std::string(kPublicRole), kConnectPrivilege | kTemporaryPrivilege}})};
}

Status CheckDatabasePrivilege(const Catalog& catalog, const AccessContext& access,
                              Privilege privilege) {
  return CheckPrivilege(catalog, access,
                        DescribeDatabase(GetDatabase(catalog, catalog.GetDatabaseId()),
                                         access.configured_database_name),
                        privilege, "database");
}

const DefaultObjectType& GetDefaultObjectType(char code) {
  static constexpr DefaultObjectType kTypes[] = {
      {'r', "table", kUsagePrivilege - 1},
      {'S', "sequence", kUsagePrivilege | kSelectPrivilege | kUpdatePrivilege},
      {'f', "function", kExecutePrivilege},
      {'n', "schema", kUsagePrivilege | kCreatePrivilege}};
  const auto* type = std::ranges::find(kTypes, code, &DefaultObjectType::code);
  CHECK(type != std::end(kTypes));
  return *type;
}

Grants GetInitialGrants(char object_type) {
  return object_type == 'f' ? Grants{{std::string(kPublicRole), kExecutePrivilege}} : Grants();
}

std::vector<DefaultPrivileges> ListDefaultPrivileges(const Catalog& catalog) {
  auto entries = GetDatabase(catalog, catalog.GetDatabaseId()).default_privileges;
  std::erase_if(entries, [&](const DefaultPrivileges& entry) {
    return entry.schema_id != 0 && catalog.Find<SchemaDefinition>(entry.schema_id) == nullptr;
  });
  return entries;
}

void ApplyDefaultPrivileges(const Catalog& catalog, char object_type, OwnedObject& object) {
  const auto find_grants = [&](ObjectId schema_id) -> const Grants* {
    for (const auto& entry : GetDatabase(catalog, catalog.GetDatabaseId()).default_privileges) {
      if (entry.owner == object.owner && entry.schema_id == schema_id &&
          static_cast<char>(entry.object_type) == object_type)
        return &entry.grants;
    }
    return nullptr;
  };
  const Grants* global_grants = find_grants(0);
  object.grants = global_grants != nullptr ? *global_grants : GetInitialGrants(object_type);
  const Grants* schema_grants = object.schema_id != 0 ? find_grants(object.schema_id) : nullptr;
  if (schema_grants == nullptr) return;
  for (const auto& [role, privileges] : *schema_grants)
    UpdateGrants(object, role, privileges, /*is_grant=*/true);
}

}  // namespace snapshard::sql
