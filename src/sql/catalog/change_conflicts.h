#pragma once

// Which transactions with DDL can commit concurrently. See README.md.

#include <memory>

#include "sql/catalog/catalog.h"

namespace snapshard::sql {

// The uncommitted change without temporary objects, and with the conflict keys by which the manager
// validates it.
CatalogChange MakeCommittableChange(const Catalog& catalog);

// Whether the uncommitted change of `catalog` commutes with the changes that lead to `newer`, a
// committed catalog of the same database.
bool CanRebase(const Catalog& catalog, const Catalog& newer);

// Returns `newer` with the uncommitted change and the temporary objects of `catalog`. Fails with
// 40001 unless CanRebase().
Result<std::shared_ptr<const Catalog>> RebaseChange(const Catalog& catalog,
                                                    std::shared_ptr<const Catalog> newer);

}  // namespace snapshard::sql
