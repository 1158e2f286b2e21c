#include "datanode/trial.h"

#include "common/metrics.h"
#include "datanode/lock_requester.h"

namespace snapshard::datanode {
namespace {

using data_protocol::ContentionPolicy;

// A longer time is due to a fault, and predicts nothing.
constexpr Duration kMaxAgreementTime = std::chrono::milliseconds(50);

Counter trial_counter("data_trials_total", "Transactions that claimed contended rows in a trial.");
Counter agreement_counter(
    "data_timestamp_agreements_total",
    "Trials that were ordered after a timestamp proposal to the coordinator.");
Counter misprediction_counter("data_trial_mispredictions_total",
                              "Transactions that failed although their trial had succeeded.");

// Returns once the transaction has a policy and its trial is complete, or it has failed.
Task<> NegotiatePolicy(Request& request, RequestOwner& link) {
  LocalTransaction& transaction = *request.GetTransaction();
  const Trial& trial = *transaction.trial;
  ClaimOrder& order = request.GetContext().transactions.GetClaimOrder();
  const data_protocol::RequestId request_id = request.GetMessage().request_id;
  EventLoop& loop = request.GetLoop();
  // The requests that have arrived in this turn join the first report.
  DeferredCall end_of_input(loop, TurnPhase::kResume, [&] { transaction.changed.NotifyAll(); });
  end_of_input.Schedule();
  std::unique_ptr<Timer> proposal_timer;
  TimePoint proposal_time;
  uint32_t reported_count = 0;
  while (true) {
    co_await transaction.changed.Wait();
    if (!transaction.failure.IsOk()) co_return;
    if (trial.next_request_index < transaction.request_count) continue;
    if (transaction.policy != ContentionPolicy::kUndecided) break;
    if (std::exchange(reported_count, transaction.request_count) != transaction.request_count)
      link.SendReply(
          data_protocol::RowContended{request_id, reported_count, trial.level, trial.result});
    if (!transaction.is_timestamp_requested || trial.IsStopped()) continue;
    if (const Duration delay = order.GetProposalDelay(); delay > Duration::zero()) {
      proposal_timer = loop.CreateTimer([&] { transaction.changed.NotifyAll(); });
      proposal_timer->Start(delay);
      continue;
    }
    transaction.is_timestamp_requested = false;
    proposal_time = loop.GetTime();
    order.ProposeTimestamp(transaction, request.GetGroup(), link.GetAgreementTime());
    link.SendReply(data_protocol::TimestampProposal{request_id, transaction.timestamp});
  }
  if (!transaction.IsOrdered() || !transaction.HasProposal()) co_return;
  agreement_counter.Increment();
  link.RecordAgreementTime(std::min(loop.GetTime() - proposal_time, kMaxAgreementTime));
}

// Waits until the claims of the ordered transaction are next on all their rows.
Task<Status> WaitForEarlierClaims(Request& request) {
  LocalTransaction& transaction = *request.GetTransaction();
  ClaimOrder& order = request.GetContext().transactions.GetClaimOrder();
  if (!transaction.HasProposal()) {
    order.ProposeTimestamp(transaction, request.GetGroup(), /*delay=*/{});
    order.RaiseTimestamp(transaction, transaction.timestamp);
  }
  if (order.MustYield()) co_await Sleep(request.GetLoop(), {});
  LockTimeout timeout(request);
  while (!LockTable::AreClaimsNext(transaction.claims)) {
    CO_RETURN_IF_ERROR(timeout.CheckExpiry());
    co_await transaction.changed.Wait();
  }
  co_return Status();
}

}  // namespace

Task<> ConcludeTrial(Request& first_request, RequestOwner& link) {
  trial_counter.Increment();
  LocalTransaction& transaction = *first_request.GetTransaction();
  TransactionTable& transactions = first_request.GetContext().transactions;
  co_await NegotiatePolicy(first_request, link);
  if (!transaction.failure.IsOk()) co_return;

  Trial& trial = *transaction.trial;
  transaction.writes.Truncate(trial.write_count);
  if (transaction.IsOrdered()) {
    transaction.RecordFailure(co_await WaitForEarlierClaims(first_request),
                              first_request.GetMessage().command_id);
    transaction.is_predicted_to_succeed = !trial.has_failed;
  } else {
    trial.Stop();
    transactions.GetClaimOrder().ReleaseClaims(transaction);
    transactions.GetLocks().ReleaseAfter(transaction.owner, trial.acquisition_count);
    while (transaction.policy == ContentionPolicy::kSuspended) co_await transaction.changed.Wait();
  }
  transaction.trial.reset();
}

void RecordMisprediction(ContentionEstimator& estimator, const LocalTransaction& transaction) {
  if (!transaction.is_predicted_to_succeed || !transaction.failure.IsOk()) return;
  misprediction_counter.Increment();
  const auto& acquisitions = transaction.owner.acquisitions;
  if (acquisitions.GetSize() > 0) estimator.RecordMisprediction(acquisitions.GetLast().lock->key);
}

}  // namespace snapshard::datanode
