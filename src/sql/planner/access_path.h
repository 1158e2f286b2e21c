#pragma once

#include "sql/executor/physical_plan.h"
#include "sql/planner/analysis.h"

namespace snapshard::sql {

struct Estimate {
  double row_count = 0;
  double cost = 0;  // In scanned rows.
};

// How to read a table. Its expressions reference ColumnIds.
struct AccessPath {
  physical::Scan scan;  // Without its columns.
  Route route;          // To the entries, for a global index.
  Conjuncts remaining_conjuncts;
  Ordering order;  // Within each group.
  ColumnSet constant_columns;
  Estimate estimate;           // After `remaining_conjuncts`.
  double range_row_count = 0;  // Before them.
};

struct OrderPreference {
  Ordering order;
  bool has_limit = false;  // Only the first few rows in that order are read.
  // The consumer sorts the rows that share a prefix of `order`, and stops after its limit.
  bool accepts_order_prefix = false;
  // The columns of `order` that a node above computes before it relies on the order.
  std::vector<ComputedColumn> computed_keys;
  bool needs_only_row_count = false;  // The consumer reads no column of the table.
  double limit_row_count = 10;        // For `has_limit`. An estimate.
};

// For a branch from SplitIndexedDisjunction(), `is_branch` excludes the scan of a whole partial
// index.
AccessPath ChooseAccessPath(const TableReference& source, const Conjuncts& conjuncts,
                            const OrderPreference& preference, StatementAnalysis& analysis,
                            bool is_branch = false);

// If an index for each branch of an OR is better than `path`, returns the conjuncts of disjoint
// scans that together yield the same rows.
std::vector<Conjuncts> SplitIndexedDisjunction(const TableReference& source,
                                               const Conjuncts& conjuncts, const AccessPath& path,
                                               StatementAnalysis& analysis);

// Whether statistics or the values of parameters can make another path better than `path`.
bool HasAlternativePath(const TableReference& source, const Conjuncts& conjuncts,
                        const OrderPreference& preference, const AccessPath& path,
                        StatementAnalysis& analysis);

// Returns the number of `row_count` rows that are expected to satisfy `conjuncts`.
double ApplySelectivity(double row_count, const Conjuncts& conjuncts);

}  // namespace snapshard::sql
