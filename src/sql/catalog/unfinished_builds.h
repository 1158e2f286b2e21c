#pragma once

#include "sql/catalog/catalog.h"
#include "txn/table_access.h"

namespace snapshard::sql {

// Whether an index or a constraint that is still being built may have caused `error` in statements
// with `accesses`. That build can fail, so no handler may act on such an error.
bool MayStemFromUnfinishedBuild(const Catalog& catalog, const Error& error,
                                const TableAccessSet& accesses);

}  // namespace snapshard::sql
