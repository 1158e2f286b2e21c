#pragma once

#include "sql/catalog/definitions.h"
#include "txn/shard_access.h"

// Reads a partitioned table as one key space: the keys of all partitions have the same form, and
// differ only in their StorageId.

namespace snapshard::sql {

// Where one partition has the rows of its table, or the entries of one index.
struct PartitionStorage {
  PartitionBound bound;
  StorageId storage_id = 0;
  SNAPSHARD_FIELDS(bound, storage_id)
};

// `index` belongs to `table`, or is null for its rows.
std::vector<PartitionStorage> ListPartitionStorage(const TableDefinition& table,
                                                   const IndexDefinition* index);

struct PartitionScan {
  // A comparison of the partition column that every needed row satisfies.
  struct Condition {
    Comparison comparison = Comparison::kEqual;
    ExpressionPtr value;
    bool is_array = false;  // It holds for some element of `value`.
    SNAPSHARD_FIELDS(comparison, value, is_array)
  };

  std::vector<PartitionStorage> partitions;
  std::vector<Condition> conditions;
  bool is_ordered = false;  // The rows of all partitions are merged in key order.

  // The storage of the partitions that can satisfy `conditions`, in the order of `partitions`.
  std::vector<StorageId> SelectStorage(const EvaluationContext& context) const;

  SNAPSHARD_FIELDS(partitions, conditions, is_ordered)
};

// Reads `range` with each of `storage_ids` in place of its own.
std::unique_ptr<RowCursor> OpenPartitionCursor(ShardAccess& shard, KeyRange range,
                                               std::vector<StorageId> storage_ids, bool is_ordered);

}  // namespace snapshard::sql
