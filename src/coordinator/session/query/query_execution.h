#pragma once

// Plans and starts SELECT, INSERT, UPDATE and DELETE in a session's transaction.

#include <memory>
#include <optional>

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Where a statement stands in its transaction.
struct StatementPosition {
  // The transaction commits right after it.
  bool is_last = false;
  // It is not the only statement of its implicit transaction.
  bool has_other_statements = false;
  // The client waits for its result, so no later statement can overlap it.
  bool is_awaited = false;
};

// The 25006 error. `command` is "INSERT", for example.
Error MakeReadOnlyError(std::string_view command);

// Fails with 25P02 in a failed block, unless `statement` can end it.
Status CheckTransactionIsUsable(const SessionState& session, const ParsedStatement& statement);

// Returns a stored plan of `statement` or a new one. This and PrepareStatement() may wait even with
// a snapshot. Requires: session.block.HasSnapshot().
Task<Result<std::shared_ptr<const PlannedStatement>>> GetPlan(
    SessionState& session, std::shared_ptr<ParsedStatement> statement,
    std::span<const sql::Type> declared_types, bool allows_parameters = true);

// Plans the statement if it has a query, which takes the transaction's snapshot: only that catalog
// is known to be current. Parameters without a declared type are inferred.
Task<Result<std::shared_ptr<PreparedStatement>>> PrepareStatement(
    SessionState& session, std::shared_ptr<ParsedStatement> statement,
    std::vector<sql::Type> declared_types, bool allows_parameters);

struct ExecutionOptions {
  sql::RowView parameters;
  bool is_last_statement = false;
  bool is_explained_only = false;
  bool collects_statistics = false;
  sql::RowSource* row_source = nullptr;
  std::optional<GroupId> only_group;
};

// The remaining functions require session.block.HasSnapshot().

// False if the catalog, the role or the search path has changed since `prepared` was planned.
bool HasCurrentPlan(SessionState& session, const PreparedStatement& prepared);
// Plans the query again unless HasCurrentPlan().
Task<Status> RefreshPlan(SessionState& session, PreparedStatement& prepared);
// Whether PrepareToStart() has nothing to do.
bool IsReadyToStart(SessionState& session, const PreparedStatement& prepared);
// Refreshes the plan. Fails with 40001 if DDL has changed the types that were inferred for the
// query.
Task<Status> PrepareToStart(SessionState& session, PreparedStatement& prepared);

// Whether `plan` is expected to have the same result under any snapshot that follows its locks.
bool CanLockFirst(SessionState& session, const PlannedStatement& plan);
// Whether TransactionBlock::ConfirmSnapshot() must precede the start of `prepared`.
bool NeedsConfirmedSnapshot(SessionState& session, const PreparedStatement& prepared);
// Whether TransactionBlock::EnsureSnapshot() must precede it, to give it a snapshot of its own.
bool NeedsStatementSnapshot(SessionState& session, PreparedStatement& prepared);
// Fails with 40001 without a current plan. The arguments outlive the first ReadBatch().
Result<std::unique_ptr<sql::Execution>> StartExecution(SessionState& session,
                                                       PreparedStatement& prepared,
                                                       const ExecutionOptions& options);
// Makes `portal` return the rows and the command tag of that query. Requires: IsReadyToStart().
Status StartQuery(SessionState& session, Portal& portal, PreparedStatement& prepared,
                  const ExecutionOptions& options);

// Any query waits for table locks when it runs. A transaction's first one does so beforehand, and
// then gets a new snapshot and plan, so that it survives the DDL for which it has waited. The first
// function returns false without a current plan.
bool MustWaitBeforeFirstQuery(SessionState& session, PreparedStatement& prepared);
Task<Status> WaitBeforeFirstQuery(SessionState& session, PreparedStatement& prepared);

}  // namespace snapshard
