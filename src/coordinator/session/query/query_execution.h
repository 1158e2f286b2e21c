#pragma once

// Plans and starts SELECT, INSERT, UPDATE and DELETE in a session's transaction.

#include <memory>
#include <optional>

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// A text of this size is parsed and planned in a slice of the ComputationScheduler, so that a turn
// does not serve those of all sessions.
inline constexpr size_t kMinPacedTextSize = 4096;

inline constexpr int64_t kMaxOnLoopPlanningCost = int64_t{2} << 20;  // A few milliseconds.

sql::PlannerOptions GetPlannerOptions(SessionState& session);

// Where a statement stands in its transaction.
struct StatementPosition {
  // The transaction commits right after it.
  bool is_last = false;
  // It is not the only statement of its implicit transaction.
  bool has_other_statements = false;
  // The client waits for its result, so no later statement can overlap it.
  bool is_awaited = false;
  // Its rows may be fetched in parts, between other statements.
  bool has_row_limit = false;
};

// Returns a stored plan or a new one. A text says little about the cost of planning, because it may
// name a view or contain `1e131071`. So planning is tried on the loop, and starts again on another
// thread if it reports too much work.
Task<Result<std::shared_ptr<const PlannedStatement>>> GetPlan(
    SessionState& session, std::shared_ptr<ParsedStatement> statement,
    const PlanningInputs& inputs);

// The 25006 error. `command` is "INSERT", for example.
Error MakeReadOnlyError(std::string_view command);

// Fails with 25P02 in a failed block, unless `statement` can end it.
Status CheckTransactionIsUsable(const SessionState& session, const ParsedStatement& statement);
Error MakeFailedTransactionError();

// Plans the statement if it has a query, which takes the transaction's snapshot: only that catalog
// is known to be current. Parameters without a declared type are inferred.
Task<Result<std::shared_ptr<PreparedStatement>>> PrepareStatement(
    SessionState& session, std::shared_ptr<ParsedStatement> statement,
    std::vector<sql::Type> declared_types, bool allows_parameters,
    std::shared_ptr<const sql::Catalog> pinned_catalog = nullptr);

struct ExecutionOptions {
  sql::RowView parameters;
  bool is_last_statement = false;
  bool is_explained_only = false;
  bool collects_statistics = false;
  sql::RowSource* row_source = nullptr;
  std::optional<GroupId> only_group;
  sql::VirtualTableSource* virtual_tables = nullptr;           // Null for the session itself.
  std::optional<CommandId> read_command_id;                    // As in sql::ExecutionArguments.
  const sql::CallingStatement::ReadView* read_view = nullptr;  // For a query of a stable routine.
  // Of Transaction::StartProvisionalRead(). The caller calls RecordQuery() if the result counts.
  std::shared_ptr<const RetainedSnapshot> provisional_snapshot;
  std::shared_ptr<sql::StatementMeter> meter;  // Null for that of the session.
};

// Precedes a write or DDL, which the locking queries that are already bound must not see.
void RecordBindVisibility(SessionState& session);
// Makes such a query use the definitions from before the transaction's later DDL, as an open cursor
// does. It may replace `portal.prepared`. Requires: `portal.bind_visibility` is set.
Task<Status> PinBindCatalog(SessionState& session, Portal& portal);

// Passes the session's lock timeout and session-level locks to its transaction.
void ConfigureLockWaits(SessionState& session);

// Plans the query again if the catalog, the role or the search path has changed. This and the next
// two functions require session.block.HasSnapshot().
Task<Status> RefreshPlan(SessionState& session, PreparedStatement& prepared);

// Whether TransactionBlock::ConfirmSnapshot() must precede the start of `prepared`.
Task<bool> NeedsConfirmedSnapshot(SessionState& session, PreparedStatement& prepared);
// Whether a routine runs `plan`, and it depends on its snapshot no more than the routine's own
// expressions do.
bool IsRoutineComputation(const SessionState& session, const PlannedStatement& plan);
// Whether `plan` can start in a READ COMMITTED transaction without first taking a snapshot.
bool CanUseCachedSnapshot(SessionState& session, const PlannedStatement& plan);
// Checks the inferred types and parses `portal.enum_inputs`, under the catalog of the execution,
// which must start without a wait.
Task<Status> FinishParameters(SessionState& session, Portal& portal, PreparedStatement& prepared);
// Refreshes the plan and starts it.
Task<Result<std::unique_ptr<sql::Execution>>> StartExecution(SessionState& session,
                                                             PreparedStatement& prepared,
                                                             const ExecutionOptions& options);
// Makes `portal` return the rows and the command tag of that query.
Task<Status> StartQuery(SessionState& session, Portal& portal, PreparedStatement& prepared,
                        ExecutionOptions options);

// Any query waits for table locks when it runs. A transaction's first one does so beforehand, and
// then gets a new snapshot and plan, so that it survives the DDL for which it has waited.
Task<bool> MustWaitBeforeFirstQuery(SessionState& session, PreparedStatement& prepared);
Task<Status> WaitBeforeFirstQuery(SessionState& session, PreparedStatement& prepared);

}  // namespace snapshard
