#pragma once

// The steps of a statement that need the cluster. Internal to DDL.

#include "sql/ddl/ddl.h"
#include "sql/ddl/ddl_editor.h"

namespace snapshard::sql {

using CatalogPointer = std::shared_ptr<const Catalog>;

// Replaces `catalog` by that of `image`. Must run as a computation, since it can take seconds.
Task<Status> DecodeCatalog(CatalogImage image, CatalogPointer& catalog);

// `catalog` results from `old_catalog` by changes that do not affect what a writer must enforce.
Status MarkChangesCompatible(const Catalog& old_catalog, CatalogPointer& catalog);

// Returns the first of `id_count` consecutive IDs.
Task<Result<ObjectId>> ReserveObjectIds(TransactionService& service, uint32_t id_count);

// Applies `statement` to `catalog`. `builder_id` is as in DdlEditor::Options. With a `trial` of the
// same arguments, new objects get IDs that this reserves. Without, their IDs are provisional.
Task<Result<DdlEditor>> EditCatalog(const ast::Ddl& statement, const DdlContext& context,
                                    CatalogPointer catalog, TransactionId builder_id,
                                    std::optional<DdlEditor> trial = {});

Task<Status> LockTables(const std::set<ObjectId>& table_ids, GlobalLockMode mode,
                        Transaction& transaction, const DdlContext& context,
                        bool has_deadlock_priority = false, bool protects_all_reads = false);

// Locks the tables that `statement` affects in `transaction`, and returns its trial on
// the catalog that `context` has afterwards. Fails with 40001 if the statement skips work because
// of an outdated definition or an unfinished build.
Task<Result<DdlEditor>> LockAffectedTables(const ast::Ddl& statement, const DdlContext& context,
                                           Transaction& transaction, GlobalLockMode mode,
                                           TransactionId builder_id);

// Runs under a new snapshot, so that it sees all that was committed before the table locks were
// granted. Returns the affected row count.
Task<Result<uint64_t>> RunRowWork(RowWork work, Transaction& transaction,
                                  const DdlContext& context);

// Replaces `catalog` by the result of `statement`, and runs its row work in `transaction`.
Task<Status> ApplyStatement(const ast::Ddl& statement, const DdlContext& context, DdlEditor trial,
                            Transaction& transaction, CatalogPointer& catalog, DdlResult& result);

Task<Status> FireTriggers(std::vector<ExpressionPtr> calls, const DdlContext& context);

}  // namespace snapshard::sql
