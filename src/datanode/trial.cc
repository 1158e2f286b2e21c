#include "datanode/trial.h"

#include "common/metrics.h"

namespace snapshard::datanode {
namespace {

using data_protocol::ContentionPolicy;
using data_protocol::TrialResult;

// A longer time is due to a fault, and predicts nothing.
constexpr Duration kMaxAgreementTime = std::chrono::milliseconds(50);

Counter trial_counter("data_trials_total", "Transactions that claimed contended rows in a trial.");
Counter agreement_counter(
    "data_timestamp_agreements_total",
    "Trials that were ordered after a timestamp proposal to the coordinator.");
Counter misprediction_counter("data_trial_mispredictions_total",
                              "Transactions that failed although their trial had succeeded.");

}  // namespace

Task<> ConcludeTrial(PrimaryContext& context, LocalTransaction& transaction, RequestOwner& link,
                     data_protocol::RequestId request_id) {
  trial_counter.Increment();
  Trial& trial = *transaction.trial;
  CommitChains& chains = context.transactions.GetChains();
  const GroupId group = context.environment.node_id.group;
  EventLoop& loop = context.environment.loop;
  TimePoint proposal_time;
  const auto propose_timestamp = [&] {
    proposal_time = loop.GetTime();
    chains.ProposeTimestamp(transaction, group, link.GetAgreementTime());
    return transaction.timestamp;
  };
  uint32_t reported_request_count = 0;
  for (;; co_await transaction.changed.Wait()) {
    if (!transaction.failure.IsOk()) co_return;
    if (trial.next_request_index < transaction.request_count) continue;
    if (transaction.policy != ContentionPolicy::kUndecided) break;
    if (std::exchange(trial.is_timestamp_requested, false)) {
      while (chains.GetProposalDelay() > Duration::zero()) {
        co_await Sleep(loop, chains.GetProposalDelay());
      }
      if (transaction.policy != ContentionPolicy::kUndecided) break;
      link.SendReply(data_protocol::TimestampProposal{request_id, propose_timestamp()});
    } else if (!trial.expects_request &&
               std::exchange(reported_request_count, transaction.request_count) !=
                   transaction.request_count) {
      const bool proposes = trial.may_propose_timestamp && !trial.IsStopped() &&
                            chains.GetProposalDelay() <= Duration::zero();
      link.SendReply(data_protocol::RowContended{request_id, transaction.request_count, trial.level,
                                                 trial.result, proposes ? propose_timestamp() : 0});
    }
  }

  transaction.writes.Truncate(trial.write_count);
  if (transaction.IsOrdered()) {
    transaction.is_predicted_to_succeed = !trial.has_failed;
    if (transaction.HasProposal()) {
      agreement_counter.Increment();
      link.RecordAgreementTime(std::min(loop.GetTime() - proposal_time, kMaxAgreementTime));
    } else {
      chains.ProposeTimestamp(transaction, group, /*delay=*/{});
      chains.RaiseTimestamp(transaction, transaction.timestamp);
    }
    while (!LockTable::AreClaimsNext(transaction.claims)) co_await transaction.changed.Wait();
    if (chains.MustYield()) co_await Sleep(loop, {});
  } else {
    trial.RecordResult(TrialResult::kUnknownLocks);
    chains.ReleaseClaims(transaction);
    context.transactions.GetLocks().ReleaseAfter(transaction.owner, trial.acquisition_count);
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
