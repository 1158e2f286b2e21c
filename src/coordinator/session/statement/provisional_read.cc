#include "coordinator/session/statement/provisional_read.h"

#include "common/metrics.h"

namespace snapshard {
namespace {

Counter accepted_read_counter("coordinator_provisional_reads_total",
                              "Queries that were answered beside the request for their snapshot.");
Counter repeated_read_counter(
    "coordinator_repeated_reads_total",
    "Queries that started beside the request for their snapshot, and ran again under it.");

// Whether the next query would first wait for a snapshot that only it uses.
bool AwaitsOwnSnapshot(const TransactionBlock& block, StatementPosition position) {
  if (!block.HasSnapshot() || !block.IsSnapshotUnused()) return false;
  if (block.UsesStatementSnapshots())
    return block.IsSnapshotExpired() || block.HasUnconfirmedSnapshot();
  return position.is_last && block.IsOneShot() && block.HasUnconfirmedSnapshot() &&
         !block.HasRunQueryOrDdl();
}

// Returns the snapshot of the query, or null if it has not started.
Task<std::shared_ptr<const RetainedSnapshot>> StartRead(SessionState& session, Portal& portal) {
  Transaction& transaction = session.block.GetTransaction();
  PreparedStatement& prepared = *portal.prepared;
  // An error counts only under a current catalog, and recurs there.
  if (!(co_await RefreshPlan(session, prepared)).IsOk() ||
      !transaction.CanAccessTables(sql::GetTableAccesses(*prepared.plan->plan)))
    co_return nullptr;
  auto snapshot = transaction.StartProvisionalRead();
  const ExecutionOptions options{.parameters = portal.parameters, .provisional_snapshot = snapshot};
  if (snapshot == nullptr || !(co_await StartQuery(session, portal, prepared, options)).IsOk() ||
      !prepared.plan->request_pattern.is_pure_read) {
    portal.rows.reset();
    co_return nullptr;
  }
  portal.rows->StartRefill(session.refill_progress, /*fills_batch=*/true);
  co_return snapshot;
}

}  // namespace

Task<Result<bool>> TryProvisionalRead(SessionState& session, Portal& portal,
                                      StatementPosition position) {
  TransactionBlock& block = session.block;
  if (position.has_row_limit || (!position.is_last && !block.IsReadCommitted())) co_return false;
  if (block.HasSnapshot() && !AwaitsOwnSnapshot(block, position)) co_return false;
  ProvisionalReadHistory& history = portal.prepared->statement->GetProvisionalReadHistory();
  if (!history.AdmitExecution()) co_return false;
  if (!block.TryAcquireAdmission()) CO_RETURN_IF_ERROR(co_await block.WaitForAdmission());
  if (!block.HasSnapshot() &&
      !(block.IsReadCommitted() && block.TakeProvisionalSnapshot(/*allows_retry=*/false)))
    CO_RETURN_IF_ERROR(co_await block.TakeSnapshot(/*allows_provisional=*/position.is_last));
  if (!AwaitsOwnSnapshot(block, position)) co_return false;

  const auto snapshot = co_await StartRead(session, portal);
  const Status status = co_await block.ConfirmSnapshot();
  const Transaction& transaction = block.GetTransaction();
  const bool is_accepted =
      status.IsOk() && snapshot != nullptr && transaction.IsProvisionalReadValid() &&
      co_await portal.rows->WaitForWholeResult() && transaction.IsProvisionalReadValid();
  if (snapshot != nullptr) {
    history.RecordOutcome(is_accepted);
    (is_accepted ? accepted_read_counter : repeated_read_counter).Increment();
  }
  if (is_accepted) {
    block.RecordQuery(/*accesses_tables=*/true);
    co_return true;
  }
  portal.rows.reset();
  CO_RETURN_IF_ERROR(status);
  co_return false;
}

}  // namespace snapshard
