#pragma once

#include <map>

#include "common/node_id.h"
#include "txn/identifiers.h"

namespace snapshard::sql {

// The approximate sizes of tables, for estimates. They may be outdated.
struct RowCounts {
  // Returns 0 if the table is empty or has not been measured. The planner then guesses.
  double GetRowCount(StorageId storage_id) const {
    const auto entry = by_storage_id.find(storage_id);
    return entry == by_storage_id.end() ? 0 : entry->second;
  }

  std::map<StorageId, double> by_storage_id;
  GroupId group_count = 1;
};

}  // namespace snapshard::sql
