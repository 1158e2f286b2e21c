#pragma once

#include "sql/executor/operator.h"
#include "sql/executor/sorter.h"

namespace snapshard::sql {

// Returns an operator that adds the rows of `input`, which may be null, to those that `sorter`
// already has, and yields them in order.
OperatorPtr CreateSortOperator(Sorter sorter, OperatorPtr input, size_t column_count,
                               ExecutionState& state);

}  // namespace snapshard::sql
