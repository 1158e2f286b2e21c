#include "sql/catalog/audited_tables.h"

namespace snapshard::sql {
namespace {

PrivilegeMask GetAuditedPrivileges(const Catalog& catalog, ObjectId table_id) {
  const auto* table = catalog.Find<TableDefinition>(table_id);
  if (table == nullptr) return 0;
  PrivilegeMask privileges = 0;
  const auto add_grants = [&](const Grants& grants) {
    if (const auto entry = grants.find(kAuditRoleName); entry != grants.end())
      privileges |= entry->second;
  };
  add_grants(table->grants);
  for (const auto& [position, grants] : table->column_grants) add_grants(grants);
  return privileges;
}

// Includes those of its parent and its partitions.
PrivilegeMask CollectAuditedPrivileges(const Catalog& catalog, const TableDefinition& table) {
  const auto get_with_parent = [&](ObjectId id) {
    const auto* member = catalog.Find<TableDefinition>(id);
    return member == nullptr ? 0
                             : GetAuditedPrivileges(catalog, id) |
                                   GetAuditedPrivileges(catalog, member->parent_id);
  };
  PrivilegeMask privileges = get_with_parent(table.id);
  for (const TableDefinition& partition : table.partitions)
    privileges |= get_with_parent(partition.id);
  return privileges;
}

}  // namespace

std::vector<AuditedAccess> ListAuditedAccesses(const Catalog& catalog,
                                               const TableAccessSet& accesses,
                                               const Catalog* committed) {
  std::vector<AuditedAccess> result;
  if (committed != nullptr && committed->FindRole(kAuditRoleName) == nullptr) committed = nullptr;
  if (committed == nullptr && catalog.FindRole(kAuditRoleName) == nullptr) return result;
  for (const TableAccess& access : accesses.GetAccesses()) {
    const auto* table = catalog.Find<TableDefinition>(access.table_id);
    if (table == nullptr) continue;
    PrivilegeMask privileges = CollectAuditedPrivileges(catalog, *table);
    if (committed != nullptr) privileges |= CollectAuditedPrivileges(*committed, *table);
    if ((privileges & kSelectPrivilege) != 0 &&
        (access.kinds & (TableAccess::kRead | TableAccess::kConflictSearch)) != 0)
      result.push_back({table, /*is_write=*/false});
    if ((privileges & (kInsertPrivilege | kUpdatePrivilege | kDeletePrivilege)) != 0 &&
        (access.kinds & TableAccess::kWrite) != 0)
      result.push_back({table, /*is_write=*/true});
  }
  return result;
}

}  // namespace snapshard::sql
