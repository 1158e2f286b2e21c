#pragma once

#include <memory>

#include "common/status.h"
#include "sql/catalog/catalog.h"
#include "sql/executor/execution.h"
#include "sql/plan/plan.h"

namespace snapshard::sql {

// Chooses access paths and splits `statement` between the coordinator and the data nodes. The plan
// holds for all parameter values and bucket maps, until `catalog` changes. It does not refer to
// `catalog` afterwards.
Result<std::shared_ptr<const ExecutablePlan>> PlanStatement(BoundStatement statement,
                                                            const Catalog& catalog);

// Plans a check of `key` that was deferred. The execution's RowSource yields its input rows.
Result<std::shared_ptr<const ExecutablePlan>> PlanPendingCheck(const ForeignKeyDefinition& key,
                                                               bool is_removal,
                                                               const Catalog& catalog);

}  // namespace snapshard::sql
