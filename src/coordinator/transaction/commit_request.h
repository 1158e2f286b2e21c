#pragma once

#include <memory>

#include "coordinator/transaction/snapshot_cache.h"
#include "txn/session_protocol.h"
#include "txn/table_access.h"

namespace snapshard::coordinator {

// Describes what a transaction depends on, in the terms in which manager::CatalogState validates
// it. `snapshot` may be later than the catalogs of `accesses` and `change`. `change` may be null.
session_protocol::Commit BuildCommitRequest(TransactionId id, const SharedSnapshot& snapshot,
                                            const TableAccessSet& accesses,
                                            const CatalogChange* change);

}  // namespace snapshard::coordinator
