#include "coordinator/session/statement/nested_transactions.h"

#include "coordinator/session/statement/statement_runner.h"
#include "runtime/backoff.h"

namespace snapshard {
namespace {

using namespace std::chrono_literals;

// Of one transaction. It spans several failovers.
constexpr Duration kMaxRetryDuration = 60s;

bool IsTransient(const Status& error) {
  return error.HasCode(sql_state::kSerializationFailure) ||
         error.HasCode(sql_state::kDeadlockDetected) ||
         error.HasCode(sql_state::kTransactionResolutionUnknown) ||
         error.HasCode(sql_state::kCannotConnectNow);
}

Task<Status> RunAttempt(SessionState& session, absl::FunctionRef<Task<Status>()> body) {
  TransactionBlock& block = session.block;
  CO_RETURN_IF_ERROR(session.CheckCanceled());
  CO_RETURN_IF_ERROR(session.interrupter.GetReason());
  // A connection that closes during a commit does not destroy the session.
  if (!session.ShouldContinue())
    co_return MakeError(sql_state::kConnectionFailure, "the client has disconnected");
  if (session.host.IsDraining())
    co_return MakeError(sql_state::kAdminShutdown, "the coordinator is shutting down");
  block.GetUndoLog().StartAttempt(session.connection.GetInputPosition());
  const Status status = co_await body();
  if (status.IsOk()) co_return co_await block.Commit();
  if (session.GetSequenceState().NeedsFinishStatement())
    co_await session.GetSequenceState().FinishStatement();
  // The error counts only under a current snapshot.
  if (block.HasSnapshot() && !block.GetTransaction().CanRetry(status))
    CO_RETURN_IF_ERROR(co_await block.ConfirmError(status));
  co_return status;
}

}  // namespace

Task<Status> RunNestedTransaction(SessionState& session, absl::FunctionRef<Task<Status>()> body) {
  TransactionBlock& block = session.block;
  EventLoop& loop = session.host.GetLoop();
  std::optional<TimePoint> deadline;
  for (ExponentialBackoff backoff(1ms, 1s);;) {
    Status status = co_await RunAttempt(session, body);
    const Transaction* transaction = block.FindTransaction();
    const bool can_retry =
        !status.IsOk() && transaction != nullptr && transaction->CanRetry(status);
    if (!deadline) deadline = loop.GetTime() + kMaxRetryDuration;
    const bool is_repeated = (can_retry || IsTransient(status)) && loop.GetTime() < *deadline;
    // The next attempt then keeps the age and the row locks of this one.
    const bool is_rewound = is_repeated && can_retry && session.connection.HasCheckpoint();
    if (is_rewound) {
      block.Rewind();
    } else if (!status.IsOk()) {
      Error error = session.RevealRowDetail(status.GetError());
      error.row_detail.clear();
      error.position = 0;  // It does not refer to the client's text.
      status = std::move(error);
      block.RollBack();
    }
    block.StartImplicit(session.host.GetTimestamp());
    if (is_rewound) continue;
    session.connection.RemoveCheckpoint();
    if (!is_repeated) co_return status;
    CO_RETURN_IF_ERROR(
        co_await session.interrupter.RunInterruptibly(Sleep(loop, backoff.TakeDelay())));
  }
}

Task<Result<std::shared_ptr<PreparedStatement>>> PrepareNestedStatement(
    SessionState& session, std::string_view text, std::vector<sql::Type> parameter_types) {
  CO_ASSIGN_OR_RETURN(const auto parsed, session.host.GetStatementCache().Parse(text));
  if (parsed->statements.size() != 1) {
    co_return MakeError(sql_state::kSyntaxError, "expected one statement, but got {}",
                        parsed->statements.size());
  }
  co_return co_await PrepareStatement(session, parsed->statements[0], std::move(parameter_types),
                                      /*allows_parameters=*/true);
}

Task<Result<uint64_t>> RunNestedStatement(SessionState& session, std::string_view text,
                                          std::vector<sql::Type> parameter_types,
                                          sql::Row parameters, std::vector<sql::Row>* rows) {
  Portal portal{.parameters = std::move(parameters)};
  CO_ASSIGN_OR_RETURN(portal.prepared,
                      co_await PrepareNestedStatement(session, text, std::move(parameter_types)));
  CO_RETURN_IF_ERROR(co_await StartPortal(session, portal, {.has_other_statements = true}));
  if (rows != nullptr) CO_RETURN_IF_ERROR(co_await ReadPortalRows(portal, *rows));
  // Without `portal.result`, this sends no row.
  CO_ASSIGN_OR_RETURN(const auto completion, co_await RunPortal(session, portal, Portal::kNoLimit));
  portal.rows.reset();
  session.block.ExpireStatementSnapshot();
  co_return completion->row_count.value_or(0);
}

Task<Status> ReadPortalRows(Portal& portal, std::vector<sql::Row>& rows) {
  while (true) {
    while (portal.rows->HasBufferedRow()) {
      const sql::RowView row = portal.rows->TakeRow();
      rows.emplace_back(row.begin(), row.end());
    }
    if (!portal.rows->CanRefill()) co_return Status();
    CO_RETURN_IF_ERROR(co_await portal.rows->Refill());
  }
}

}  // namespace snapshard
