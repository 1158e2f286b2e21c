#pragma once

// The steps of a statement that need the cluster. Internal to DDL.

#include "sql/ddl/ddl.h"
#include "sql/ddl/ddl_editor.h"

namespace snapshard::sql {

using CatalogPointer = std::shared_ptr<const Catalog>;

// Applies `statement` to `catalog`, with IDs that it reserves. `builder_id` is as in
// DdlEditor::Options.
Task<Result<DdlEditor>> EditCatalog(const ast::Ddl& statement, const DdlContext& context,
                                    CatalogPointer catalog, TransactionId builder_id);

// Returns the affected row count.
Task<Result<uint64_t>> RunRowWork(RowWork work, Transaction& transaction,
                                  const DdlContext& context);

// Replaces `catalog` by the result of `statement`, and runs its row work in `transaction`.
Task<Status> ApplyStatement(const ast::Ddl& statement, const DdlContext& context,
                            Transaction& transaction, CatalogPointer& catalog, DdlResult& result);

}  // namespace snapshard::sql
