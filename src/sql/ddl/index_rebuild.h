#pragma once

#include "sql/catalog/catalog.h"
#include "txn/transaction.h"

namespace snapshard::sql {

// Makes the index valid, beside writers, if it still NeedsRebuild(). Any number of coordinators may
// call it, and a call resumes the work of one that was lost. Fails with 23505 if the index is
// unique and the current functions give two rows the same key.
Task<Status> RebuildIndex(TransactionService& service, std::shared_ptr<const Catalog> catalog,
                          ObjectId index_id);

}  // namespace snapshard::sql
