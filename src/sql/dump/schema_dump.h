#pragma once

// The SQL statements that recreate a catalog in an empty cluster, as its administrator.

#include <string>
#include <vector>

#include "common/task.h"
#include "sql/catalog/catalog.h"
#include "txn/transaction.h"

namespace snapshard::sql {

struct SchemaDump {
  std::vector<std::string> statements_before_data;
  // Foreign keys and NOT VALID checks, which the order of loading or the rows may violate, and the
  // positions of sequences. Roles get LOGIN last, so that no client sees a partial restore.
  std::vector<std::string> statements_after_data;
};

// Leaves out indexes and constraints whose build has not finished. Sequences are not transactional:
// their positions are the current ones, and so beyond every value in the catalog's snapshot.
Task<Result<SchemaDump>> DumpSchema(const Catalog& catalog, TransactionService& service);

// The quoted name with its schema.
std::string FormatQualifiedName(const Catalog& catalog, const OwnedObject& object);
// The table and the list of its stored columns, as COPY takes them.
std::string FormatCopyTarget(const Catalog& catalog, const TableDefinition& table);

}  // namespace snapshard::sql
