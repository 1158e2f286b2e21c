#include "coordinator/transaction/early_prepares.h"

#include <algorithm>

#include "common/metrics.h"

namespace snapshard::coordinator {
namespace {

// In a longer transaction, the prepare is a negligible part of the latency.
constexpr uint32_t kMaxPredictedRequestCount = 32;

Counter early_prepare_counter("coordinator_early_prepares_total",
                              "Prepares that were sent before the client's commit.");
Counter withdrawn_prepare_counter("coordinator_withdrawn_prepares_total",
                                  "Early prepares after which the transaction went on or idled.");

}  // namespace

void EarlyPrepares::Withdraw(GroupClient& client) {
  const auto latest = std::ranges::find(latest_requests_, &client, &LatestRequest::client);
  if (latest == latest_requests_.end()) return;
  if (latest->slot) predictor_.RecordNotLast(*latest->slot);
  if (latest->prepare != nullptr) {
    latest->prepare.reset();
    client.Send(data_protocol::WithdrawPrepare{attempt_.id});
    withdrawn_prepare_counter.Increment();
  }
  latest_requests_.erase(latest);
}

void EarlyPrepares::WithdrawAll() {
  while (!latest_requests_.empty()) Withdraw(*latest_requests_.back().client);
}

bool EarlyPrepares::HandleLockingRequest(const Participant& participant, uint64_t fragment_id) {
  ++request_count_;
  LatestRequest& latest = latest_requests_.emplace_back(
      LatestRequest{.client = participant.client,
                    .slot = LastRequestPredictor::ComputeSlot(fragment_id, request_count_,
                                                              participant.locking_request_count)});
  if (request_count_ > kMaxPredictedRequestCount) latest.slot.reset();
  if (participant.IsPrepareRequested() || !latest.slot || !predictor_.IsLikelyLast(*latest.slot))
    return false;
  SendPrepare(participant, latest);
  return true;
}

void EarlyPrepares::PrepareAll() {
  for (LatestRequest& latest : latest_requests_) {
    const Participant* participant = attempt_.FindParticipant(*latest.client);
    if (latest.prepare != nullptr || participant == nullptr || participant->IsPrepareRequested() ||
        participant->HasLostState())
      continue;
    SendPrepare(*participant, latest);
  }
}

void EarlyPrepares::SendPrepare(const Participant& participant, LatestRequest& latest) {
  latest.prepare = std::make_unique<ControlCall>(
      *participant.client,
      data_protocol::Prepare{.transaction_id = attempt_.id,
                             .locking_request_count = participant.locking_request_count,
                             .is_early = true,
                             .is_urgent = attempt_.is_urgent},
      context_);
  early_prepare_counter.Increment();
}

ControlCall* EarlyPrepares::FindPrepare(const GroupClient& client) {
  const auto latest = std::ranges::find(latest_requests_, &client, &LatestRequest::client);
  return latest == latest_requests_.end() ? nullptr : latest->prepare.get();
}

void EarlyPrepares::RecordCommit() {
  for (const LatestRequest& latest : latest_requests_) {
    if (latest.slot) predictor_.RecordLast(*latest.slot);
  }
}

void EarlyPrepares::Clear() {
  latest_requests_.clear();
  request_count_ = 0;
}

}  // namespace snapshard::coordinator
