#pragma once

// The SQL statements that recreate a catalog in an empty cluster, as its administrator.

#include <map>
#include <string>
#include <vector>

#include "common/task.h"
#include "runtime/event_loop.h"
#include "sql/catalog/catalog.h"
#include "txn/transaction.h"

namespace snapshard::sql {

struct DumpedStatement {
  std::string sql;
  std::string error;  // Why a restore would fail at it, or empty.
  // Finds the rows that violate it, in one KeySelection::kPartition. Empty if it needs no search.
  std::string violation_query;
};

struct SchemaDump {
  std::vector<DumpedStatement> statements_before_data;
  // Foreign keys and NOT VALID checks, which the order of loading or the rows may violate, and the
  // positions of sequences. Roles get LOGIN last, so that no client sees a partial restore.
  std::vector<DumpedStatement> statements_after_data;
};

using SequenceCounters = std::map<ObjectId, SequencePosition>;  // By sequence ID.

// Sequences are not transactional: these are the current positions, or further ones from which a
// setval() has moved back since `snapshot_version`. Fails with 40001 if DDL has removed a counter
// of `catalog` by now.
Task<Result<SequenceCounters>> ReadSequenceCounters(const Catalog& catalog,
                                                    SnapshotVersion snapshot_version,
                                                    TransactionService& service, EventLoop& loop);

// Leaves out indexes and constraints whose build has not finished. `administrator` is the name of
// the role that the catalog does not define.
SchemaDump DumpSchema(const Catalog& catalog, const SequenceCounters& counters,
                      const std::string& administrator);

// Returns why the rows of `table` are not known to fit its indexes, or an empty string.
std::string DescribeUnverifiedIndex(const TableDefinition& table);

// The quoted name with its schema.
std::string FormatQualifiedName(const Catalog& catalog, const OwnedObject& object);
// The table and the list of its columns, as COPY takes them. Generated columns need its option
// BACKUP.
std::string FormatCopyTarget(const Catalog& catalog, const TableDefinition& table,
                             bool includes_generated);

}  // namespace snapshard::sql
