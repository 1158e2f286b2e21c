#include "coordinator/transaction/increment_order.h"

#include <algorithm>
#include <list>
#include <ranges>

#include "coordinator/transaction/control_call.h"

namespace snapshard::coordinator {
namespace {

using data_protocol::IncrementOrder;
using data_protocol::OrderTimestamp;

// Bounds the time for which a slow group stops a row on another. It doubles with each expiry.
constexpr Duration kFirstProposalTimeout = std::chrono::milliseconds(20);
constexpr int kMaxProposalTimeoutFactor = 64;

auto ListContendedParticipants(Attempt& attempt) {
  return attempt.participants | std::views::filter(&Participant::has_contended_increments);
}

Status SendPrepares(Attempt& attempt, WaitContext& context, IncrementOrder order,
                    std::list<ControlCall>& calls) {
  RETURN_IF_ERROR(attempt.GetStatus());
  for (const Participant& participant : ListContendedParticipants(attempt)) {
    if (participant.HasLostState()) return participant.MakeLostStateError();
  }
  for (const Participant& participant : ListContendedParticipants(attempt)) {
    calls.emplace_back(
        *participant.client,
        data_protocol::Prepare{.transaction_id = attempt.id,
                               .locking_request_count = participant.locking_request_count,
                               .is_urgent = attempt.is_urgent,
                               .increment_order = order},
        context);
  }
  return {};
}

// Returns the highest proposal, or nothing if they were withdrawn after `timeout`.
Task<Result<std::optional<OrderTimestamp>>> CollectProposals(Attempt& attempt, WaitContext& context,
                                                             Duration timeout) {
  std::list<ControlCall> calls;
  CO_RETURN_IF_ERROR(SendPrepares(attempt, context, {.is_proposal = true}, calls));
  bool has_expired = false;
  std::unique_ptr<Timer> timer;
  std::vector<GroupClient*> proposing_clients;
  OrderTimestamp timestamp = 0;
  while (!calls.empty()) {
    CO_RETURN_IF_ERROR(context.interrupt);
    const auto call = std::ranges::find_if(calls, &ControlCall::IsComplete);
    if (call == calls.end()) {
      co_await context.progress.Wait();
    } else {
      CO_RETURN_IF_ERROR(co_await call->Wait());
      timestamp = std::max(timestamp, call->GetTimestamp());
      proposing_clients.push_back(&call->GetClient());
      calls.erase(call);
    }
    if (timer == nullptr && !proposing_clients.empty()) {
      timer = proposing_clients[0]->GetLoop().CreateTimer([&] {
        has_expired = true;
        context.progress.NotifyAll();
      });
      timer->Start(timeout);
    }
    if (!has_expired) continue;
    for (GroupClient* client : std::exchange(proposing_clients, {}))
      client->Send(data_protocol::WithdrawTimestamp{attempt.id});
  }
  co_return has_expired ? std::nullopt : std::optional(timestamp);
}

}  // namespace

Task<Status> PrepareContendedIncrements(Attempt& attempt, WaitContext& context) {
  // A single group chooses the timestamp by itself.
  std::optional<OrderTimestamp> timestamp;
  if (std::ranges::distance(ListContendedParticipants(attempt)) == 1) timestamp = 0;
  for (int factor = 1; !timestamp; factor = std::min(2 * factor, kMaxProposalTimeoutFactor)) {
    CO_ASSIGN_OR_RETURN(
        timestamp, co_await CollectProposals(attempt, context, factor * kFirstProposalTimeout));
  }
  std::list<ControlCall> calls;
  CO_RETURN_IF_ERROR(SendPrepares(attempt, context, {.timestamp = *timestamp}, calls));
  attempt.has_ordered_increments = true;
  for (ControlCall& call : calls) {
    CO_RETURN_IF_ERROR(co_await call.Wait());
    call.RecordVote(attempt);
  }
  co_return Status();
}

}  // namespace snapshard::coordinator
