#include "datanode/increment_prepare.h"

#include "common/metrics.h"
#include "datanode/lock_requester.h"

namespace snapshard::datanode {
namespace {

Counter ordered_prepare_counter("data_ordered_increment_prepares_total",
                                "Prepares that wrote increments behind the chains of their rows.");

// Returns once the transaction's claims are next on all their rows.
Task<> WaitForTurn(Request& request, data_protocol::OrderTimestamp timestamp) {
  LocalTransaction& transaction = *request.GetTransaction();
  ClaimOrder& order = request.GetContext().transactions.GetClaimOrder();
  if (!transaction.HasProposal())
    order.ProposeTimestamp(transaction, request.GetGroup(), /*delay=*/{});
  order.RaiseTimestamp(transaction, timestamp);
  if (order.MustYield()) co_await Sleep(request.GetLoop(), {});
  while (!LockTable::AreClaimsNext(transaction.claims)) co_await transaction.changed.Wait();
}

}  // namespace

Task<> ProposeIncrementTimestamp(Request& request) {
  ClaimOrder& order = request.GetContext().transactions.GetClaimOrder();
  if (const Duration delay = order.GetProposalDelay(); delay > Duration::zero())
    co_await Sleep(request.GetLoop(), delay);
  order.ProposeTimestamp(*request.GetTransaction(), request.GetGroup(), /*delay=*/{});
}

Task<Status> WriteIncrementsBeforePrepare(Request& request,
                                          std::optional<data_protocol::IncrementOrder> order) {
  LocalTransaction& transaction = *request.GetTransaction();
  IncrementTable& increments = request.GetContext().transactions.GetIncrements();
  increments.ReleaseUnusedLocks(transaction);
  if (order) {
    co_await WaitForTurn(request, order->timestamp);
    ordered_prepare_counter.Increment();
    transaction.lock_release = data_protocol::LockRelease::kAtPrepare;
  } else if (increments.IsContended(transaction)) {
    co_return MakeError(data_protocol::kIncrementOrderRequired,
                        "the increments of transaction {} need a timestamp", transaction.GetId());
  }
  // A failure ends the transaction, because no request follows an ordered or a final prepare.
  Status status = increments.WriteAllRows(transaction);
  if (!status.IsOk() && !order) increments.UndoWrites(transaction);
  // Spilled rows show the outcome of their transaction without those of its predecessors.
  if (status.IsOk() && order && transaction.spills != nullptr)
    status = co_await LockRequester(request).WaitForPredecessors();
  co_return status;
}

}  // namespace snapshard::datanode
