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
  // For the setval() of a sequence that is a column's default: a query that returns another
  // setval() if the column has a value which the sequence has yet to reach, and otherwise no row.
  std::string setval_query;
};

struct SchemaDump {
  std::vector<DumpedStatement> statements_before_data;
  // Foreign keys and NOT VALID checks, which the order of loading or the rows may violate, and the
  // positions of sequences. Roles get LOGIN last, so that no client sees a partial restore.
  std::vector<DumpedStatement> statements_after_data;
};

using SequenceCounters = std::map<ObjectId, SequencePosition>;  // By sequence ID.

// Sequences are not transactional: these are the current values. Fails with 40001 if DDL has
// removed a counter of `catalog` by now.
Task<Result<SequenceCounters>> ReadSequenceCounters(const Catalog& catalog,
                                                    TransactionService& service, EventLoop& loop);

// Leaves out indexes and constraints whose build has not finished. `administrator` is the name of
// the role that the catalog does not define.
SchemaDump DumpSchema(const Catalog& catalog, const SequenceCounters& counters,
                      const std::string& administrator);

// The quoted name with its schema.
std::string FormatQualifiedName(const Catalog& catalog, const OwnedObject& object);
// The table and the list of its stored columns, as COPY takes them.
std::string FormatCopyTarget(const Catalog& catalog, const TableDefinition& table);

}  // namespace snapshard::sql
