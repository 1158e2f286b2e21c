#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "sql/catalog/definitions.h"
#include "sql/planner/value_distribution.h"
#include "txn/group_command.h"

namespace snapshard::sql {

// Some stored rows of a table, from all its groups and partitions. It depends on no catalog, so it
// also describes a column or an index that is created later. Thread-safe.
class TableSample {
 public:
  explicit TableSample(std::vector<SampledBlock> blocks);

  // These estimate the whole table.
  double GetRowCount() const { return row_count_; }
  double GetTableSize() const { return table_size_bytes_; }

  size_t GetMemorySize() const { return memory_size_bytes_; }

  // The column references of `key` are positions in `table`. A row for which its evaluation fails
  // counts as NULL. Requires: `key` is immutable, and a data node can evaluate it.
  // With `counts_terms`, it is the distribution of the terms that a GIN index has for `key`.
  std::shared_ptr<const ValueDistribution> GetDistribution(const TableDefinition& table,
                                                           const ExpressionPtr& key,
                                                           bool counts_terms = false) const;

 private:
  struct DerivedDistribution {
    ExpressionPtr key;
    bool counts_terms = false;
    std::shared_ptr<const ValueDistribution> distribution;
  };

  std::vector<SampledValue> EvaluateKey(const TableDefinition& table, const Expression& key) const;

  std::vector<SampledBlock> blocks_;
  double row_count_ = 0;
  double table_size_bytes_ = 0;
  size_t memory_size_bytes_ = 0;
  mutable std::mutex mutex_;
  mutable std::vector<DerivedDistribution> distributions_;
};

// A table that a statement scans.
struct ScannedTable {
  StorageId storage_id = 0;
  std::vector<StorageId> row_storage_ids;  // Those of its partitions, or else its own.
  bool is_replicated = false;
  // The role may not read all its rows. No estimate may then compare a sampled value with one that
  // the statement supplies, because EXPLAIN or the choice of a plan would reveal the result.
  bool hides_values = false;
  std::shared_ptr<const TableSample> sample;  // Null until it is known.
};

}  // namespace snapshard::sql
