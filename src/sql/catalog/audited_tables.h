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
// through the other. The check of a foreign key is no read.
std::vector<AuditedAccess> ListAuditedAccesses(const Catalog& catalog,
                                               const TableAccessSet& accesses);

}  // namespace snapshard::sql
