#include "coordinator/transaction/conditional_votes.h"

#include <algorithm>

namespace snapshard::coordinator {

bool IsInChain(const Attempt& attempt) {
  return !attempt.predecessor_ids.empty() ||
         std::ranges::any_of(attempt.participants, [](const Participant& participant) {
           return participant.lock_release != data_protocol::LockRelease::kAtDecision;
         });
}

session_protocol::VoteConditions ListVoteConditions(const Attempt& attempt) {
  session_protocol::VoteConditions conditions;
  for (const Participant& participant : attempt.participants) {
    if (participant.IsPrepared()) continue;
    conditions.push_back({participant.client->GetRoute().group, participant.copy_tracker->GetTerm(),
                          participant.vote->index});
  }
  return conditions;
}

Task<Status> WaitForVoteConditions(const Attempt& attempt, WaitContext& context) {
  for (const Participant& participant : attempt.participants) {
    CopyTracker::Subscription subscription(*participant.copy_tracker, context.progress);
    while (!participant.IsPrepared()) {
      if (participant.HasLostState()) co_return participant.MakeLostStateError();
      CO_RETURN_IF_ERROR(context.interrupt);
      co_await context.progress.Wait();
    }
  }
  co_return Status();
}

}  // namespace snapshard::coordinator
