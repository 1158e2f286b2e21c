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

}  // namespace

std::vector<AuditedAccess> ListAuditedAccesses(const Catalog& catalog,
                                               const TableAccessSet& accesses) {
  std::vector<AuditedAccess> result;
  if (catalog.FindRole(kAuditRoleName) == nullptr) return result;
  for (const TableAccess& access : accesses.GetAccesses()) {
    const auto* table = catalog.Find<TableDefinition>(access.table_id);
    if (table == nullptr) continue;
    PrivilegeMask privileges =
        GetAuditedPrivileges(catalog, table->id) | GetAuditedPrivileges(catalog, table->parent_id);
    for (const TableDefinition& partition : table->partitions)
      privileges |= GetAuditedPrivileges(catalog, partition.id);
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
