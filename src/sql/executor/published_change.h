#pragma once

#include <span>
#include <string>

#include "sql/executor/stored_table.h"
#include "txn/shard_access.h"

namespace snapshard::sql {

// Describes the updates, or the deletions, that one operator makes in a published table.
class PublishedChangeBuilder {
 public:
  // `earlier_key_positions` are logged like the columns of a unique index, and must stay valid.
  explicit PublishedChangeBuilder(std::span<const ColumnPosition> earlier_key_positions)
      : earlier_key_positions_(earlier_key_positions) {}

  // The result is valid until the next call. Fails with 55000 if the action needs a replica
  // identity that the table lacks.
  Result<RowChange> DescribeChange(const StoredTable& table, PublishedAction action,
                                   const LockedRow& old_row, uint32_t catalog_index,
                                   absl::FunctionRef<bool(ColumnPosition)> is_assigned);

 private:
  Status PrepareTable(const StoredTable& table, PublishedAction action,
                      absl::FunctionRef<bool(ColumnPosition)> is_assigned);

  const std::span<const ColumnPosition> earlier_key_positions_;
  const StoredTable* table_ = nullptr;  // The next two members describe it.
  bool needs_old_row_ = false;
  std::vector<bool> is_logged_column_;
  Row row_;
  std::string old_row_bytes_;
};

}  // namespace snapshard::sql
