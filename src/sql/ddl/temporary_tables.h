#pragma once

// The DDL that a session runs on its temporary tables without a statement.

#include <functional>
#include <memory>

#include "sql/catalog/catalog.h"
#include "txn/transaction.h"

namespace snapshard::sql {

// Returns the first of `id_count` consecutive temporary IDs.
using TemporaryIdSource = std::function<Task<Result<ObjectId>>(uint32_t id_count)>;

// Returns the committed catalog `newer` with the temporary objects of `catalog`. Fails with 2BP01
// if DDL in between has made one of them invalid.
Result<std::shared_ptr<const Catalog>> CarryOverTemporaryObjects(const Catalog& catalog,
                                                                 const Catalog& newer);

// Returns `catalog` after ON COMMIT DROP, and ON COMMIT DELETE ROWS of the tables that
// `transaction` has written.
Task<Result<std::shared_ptr<const Catalog>>> RunCommitActions(
    std::shared_ptr<const Catalog> catalog, const Transaction& transaction,
    TemporaryIdSource reserve_ids);

}  // namespace snapshard::sql
