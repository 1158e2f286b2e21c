#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/task.h"
#include "sql/catalog/access.h"
#include "sql/executor/execution.h"
#include "sql/parser/ast.h"
#include "txn/transaction.h"

namespace snapshard::sql {

// Everything that these refer to outlives the task.
struct DdlContext {
  TransactionService& service;
  Transaction& transaction;
  // The session's variable for the transaction's catalog, which CatalogHost::GetCatalog() returns.
  // ExecuteDdl() replaces it, possibly even if it fails.
  std::shared_ptr<const Catalog>& catalog;
  const AccessContext& access;
  VirtualTableSource& virtual_tables;
  const EvaluationContext& evaluation;
  // The statement is the only one of an implicit transaction. DDL that reads rows then works
  // online, in transactions of its own; `transaction` stays in flight meanwhile and changes
  // nothing.
  bool is_only_statement = false;
};

struct DdlResult {
  std::string command_tag;
  std::vector<Error> notices;  // For NoticeResponse, with severity NOTICE.
};

// Runs `statement`. Before it commits, the session passes context.catalog->GetUncommittedChange()
// to Transaction::SetCatalogChange(). After an error, it rolls back as after any statement. The
// session refuses DDL in a READ ONLY transaction, and cancels a statement by destroying the task.
Task<Result<DdlResult>> ExecuteDdl(const ast::Ddl& statement, DdlContext context);

// Removes the indexes and constraints of online builds whose session was lost. A coordinator calls
// it about once a second; it sends nothing unless `cached_catalog` has a build under way.
Task<Status> RemoveAbandonedBuilds(TransactionService& service,
                                   std::shared_ptr<const Catalog> cached_catalog);

}  // namespace snapshard::sql
