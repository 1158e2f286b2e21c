#pragma once

#include <string>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/executor/stored_table.h"
#include "txn/snapshot.h"

namespace snapshard::sql {

// What `snapshard cluster verify` checks under one snapshot.
struct VerificationPlan {
  struct Constraint {
    std::string description;
    std::string query;  // Returns one row: the number of violations, and an example.
    SNAPSHARD_FIELDS(description, query)
  };

  struct Table {
    std::string qualified_name;
    StoredTable stored_table;        // Without the indexes that are not valid yet.
    std::vector<Constraint> checks;  // Of a partition: the valid ones that are immutable.
    // A first partition also has those of its parent.
    std::vector<std::string> definition_defects;
    SNAPSHARD_FIELDS(qualified_name, stored_table)
    SNAPSHARD_ADDED_FIELDS(AddedIn<5>(checks), AddedIn<5>(definition_defects))
  };

  Snapshot snapshot;
  std::vector<Table> tables;
  // With those that span partitions. Their indexes can hold duplicates.
  std::vector<Constraint> deferrable_keys;
  std::vector<Constraint> enum_columns;
  std::vector<Constraint> foreign_keys;    // The validated ones.
  std::vector<std::string> stale_indexes;  // Descriptions of those that await a rebuild.
  SNAPSHARD_FIELDS(snapshot, tables, deferrable_keys, enum_columns, foreign_keys, stale_indexes)
};

// `catalog` is that of `snapshot`.
VerificationPlan PlanVerification(const Catalog& catalog, const Snapshot& snapshot);

}  // namespace snapshard::sql
