#pragma once

#include <memory>

#include "common/status.h"
#include "sql/catalog/catalog.h"
#include "sql/executor/execution.h"
#include "sql/plan/plan.h"
#include "sql/planner/row_counts.h"
#include "sql/planner/table_sample.h"

namespace snapshard::sql {

struct AccessContext;
struct Specialization;

// Chooses access paths and splits `statement` between the coordinator and the data nodes. The plan
// holds for all parameter values and bucket maps, until `catalog` changes. It does not refer to
// `catalog` afterwards. `stored_counts` is empty or comes from SelectRowCounts(), and has sums over
// all groups. With a `specialization`, its samples replace those counts, and the plan holds only
// for the values for which its tests have the same results. With `has_variants`, the caller
// replaces a generic plan for a large table, so that plan may assume that conditions are selective.
Result<std::shared_ptr<const ExecutablePlan>> PlanStatement(
    BoundStatement statement, const Catalog& catalog, const RowCounts& stored_counts = {},
    const PlannerOptions& options = {}, Specialization* specialization = nullptr,
    bool has_variants = false);

// Returns each table that `statement` scans, without a sample.
std::vector<ScannedTable> ListScannedTables(BoundStatement& statement, const Catalog& catalog,
                                            const AccessContext& access);

// Returns the entries of `row_counts` on which the plan of `statement` depends, with 0 for a
// missing one. A statement with one table scan depends on it only if it aggregates the whole table.
RowCounts SelectRowCounts(BoundStatement& statement, const RowCounts& row_counts);

// The plan yields, for each group, fewer than `range_count` keys that divide its rows of `table`
// into similar ranges. They have no StorageId.
Result<std::shared_ptr<const ExecutablePlan>> PlanKeySample(const TableDefinition& table,
                                                            uint32_t range_count,
                                                            const Catalog& catalog);

// Plans a check of `key` that was deferred. The execution's RowSource yields its input rows.
Result<std::shared_ptr<const ExecutablePlan>> PlanPendingCheck(const ForeignKeyDefinition& key,
                                                               bool is_removal,
                                                               const Catalog& catalog);

}  // namespace snapshard::sql
