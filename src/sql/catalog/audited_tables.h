#pragma once

// A grant to the audit role chooses the accesses to a table that the audit log records.

#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"
#include "txn/table_access.h"

namespace snapshard::sql {

inline constexpr const char* kAuditRoleName = "snapshard_audit";

struct AuditedAccess {
  const TableDefinition* table = nullptr;
  bool is_write = false;
};

// A partitioned table and its partitions have the same rows, so a grant on one covers the accesses
// through the other. The check of a foreign key is no read. The grants of `committed`, which is
// `catalog` without its uncommitted DDL or null, count too, since a REVOKE can be rolled back.
std::vector<AuditedAccess> ListAuditedAccesses(const Catalog& catalog,
                                               const TableAccessSet& accesses,
                                               const Catalog* committed = nullptr);

}  // namespace snapshard::sql
