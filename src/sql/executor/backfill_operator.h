#pragma once

#include "sql/executor/operator_factories.h"

namespace snapshard::sql {

// Returns null unless `operation` is an online backfill. The result scans, sorts and computes the
// entries on scan threads, and inserts them in batches. It yields no rows.
OperatorPtr TryCreateBackfillOperator(const physical::WriteEntry& operation, OperatorSetup& setup);

}  // namespace snapshard::sql
