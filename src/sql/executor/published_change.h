#pragma once

#include <string>

#include "sql/executor/stored_table.h"
#include "txn/shard_access.h"

namespace snapshard::sql {

// Describes the updates, or the deletions, that one operator makes in a published table.
class PublishedChangeBuilder {
 public:
  // The result is valid until the next call. Fails with 55000 if the action needs a replica
  // identity that the table lacks.
  Result<RowChange> DescribeChange(const StoredTable& table, PublishedAction action,
                                   const LockedRow& old_row,
                                   absl::FunctionRef<bool(ColumnPosition)> is_assigned);

 private:
  Status PrepareTable(const StoredTable& table, PublishedAction action,
                      absl::FunctionRef<bool(ColumnPosition)> is_assigned);

  const StoredTable* table_ = nullptr;  // The next two members describe it.
  bool needs_old_row_ = false;
  std::vector<bool> is_logged_column_;
  Row row_;
  std::string old_row_bytes_;
};

}  // namespace snapshard::sql
