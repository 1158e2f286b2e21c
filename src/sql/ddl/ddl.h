#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/task.h"
#include "runtime/event_loop.h"
#include "sql/binder/variable_names.h"
#include "sql/catalog/access.h"
#include "sql/ddl/temporary_tables.h"
#include "sql/executor/execution.h"
#include "sql/parser/ast.h"
#include "txn/transaction.h"

namespace snapshard::sql {

// Returns the result of a task. On an interrupt, it destroys the task and returns the reason.
using InterruptibleRunner = std::function<Task<Status>(Task<Status>)>;
inline Task<Status> RunUninterruptibly(Task<Status> task) { return task; }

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
  // online, in transactions of its own; `transaction` changes nothing.
  bool is_only_statement = false;
  InterruptibleRunner run_interruptibly = RunUninterruptibly;
  uint32_t client_id = 0;  // As in GlobalLockRequest.
  std::chrono::milliseconds lock_timeout{0};
  // Follows the wait for table locks. Renews the snapshot and `catalog` unless a query has used
  // them.
  std::function<Task<Status>()> refresh_snapshot;
  TemporaryIdSource reserve_temporary_ids;
  std::string_view session_user;
  std::string_view administrator_name;
  std::span<const Type> parameter_types;     // Of evaluation.parameters, for CREATE TABLE AS.
  const VariableNames* variables = nullptr;  // Their names, if a routine runs the statement.
  // Returns the result of `task`. After `timeout`, it destroys the task and returns `error`.
  std::function<Task<Status>(Task<Status> task, std::chrono::milliseconds timeout, Error error)>
      run_with_timeout =
          [](Task<Status> task, std::chrono::milliseconds, const Error&) { return task; };
  // An online build divides a table with this many rows into ranges, which run concurrently on
  // `loop`. 0 is never.
  uint32_t min_parallel_row_count = 0;
  EventLoop* loop = nullptr;
  // Precedes the query of CREATE TABLE AS or of a materialized view. It may be null.
  std::function<void(const Catalog&, const TableAccessSet&)> record_query;
};

struct DdlResult {
  std::string command_tag;
  uint64_t row_count = 0;      // Of the query of CREATE TABLE AS or CREATE MATERIALIZED VIEW.
  std::vector<Error> notices;  // For NoticeResponse, with severity NOTICE.
};

// Runs `statement`. Before it commits, the session passes context.catalog->GetUncommittedChange()
// to Transaction::SetCatalogChange(). After an error, it rolls back as after any statement. The
// session refuses DDL in a READ ONLY transaction. It cancels a statement only through
// `run_interruptibly`, since the task may be waiting for a commit.
Task<Result<DdlResult>> ExecuteDdl(const ast::Ddl& statement, DdlContext context);

// Returns the newest catalog that `service` has received, which is `catalog` itself unless that is
// outdated. It keeps the uncommitted change, and fails with 40001 if that conflicts.
Task<Result<std::shared_ptr<const Catalog>>> GetNewestCatalog(
    const TransactionService& service, Transaction& transaction,
    std::shared_ptr<const Catalog> catalog);

// Removes the indexes and constraints of online builds whose session was lost, unless they have a
// BuildProgress. A coordinator calls it about once a second; it sends nothing unless
// `cached_catalog` has a build under way.
Task<Status> RemoveAbandonedBuilds(TransactionService& service,
                                   std::shared_ptr<const Catalog> cached_catalog);

// Finishes the lost builds that have one, and logs their results. It is called in the same way.
Task<> ResumeAbandonedBuilds(TransactionService& service, EventLoop& loop,
                             std::shared_ptr<const Catalog> cached_catalog);

}  // namespace snapshard::sql
