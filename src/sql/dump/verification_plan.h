#pragma once

#include <string>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/executor/stored_table.h"
#include "txn/snapshot.h"

namespace snapshard::sql {

// What `snapshard cluster verify` checks under one snapshot.
struct VerificationPlan {
  struct Table {
    std::string qualified_name;
    StoredTable stored_table;  // Without the indexes that are not valid yet.
    SNAPSHARD_FIELDS(qualified_name, stored_table)
  };

  struct Constraint {
    std::string description;
    std::string violation;      // What is wrong with the rows that `query` counts.
    std::string example_label;  // Precedes the example in a report.
    // Returns one row: the number of violations, and the key of one of them.
    std::string query;
    SNAPSHARD_FIELDS(description, violation, example_label, query)
  };

  // The constraints on the single rows of one table.
  struct RowConstraints {
    // As Constraint::query, for all of them. They need no scans of their own if it finds nothing.
    std::string combined_query;
    std::vector<Constraint> constraints;
    SNAPSHARD_FIELDS(combined_query, constraints)
  };

  Snapshot snapshot;
  std::vector<Table> tables;
  // These have only validated constraints.
  std::vector<RowConstraints> row_constraints;
  std::vector<Constraint> deferrable_keys;
  std::vector<Constraint> foreign_keys;
  std::vector<std::string> stale_indexes;  // Descriptions of those that await a rebuild.
  SNAPSHARD_FIELDS(snapshot, tables, row_constraints, deferrable_keys, foreign_keys, stale_indexes)
};

// `catalog` is that of `snapshot`.
VerificationPlan PlanVerification(const Catalog& catalog, const Snapshot& snapshot);

}  // namespace snapshard::sql
