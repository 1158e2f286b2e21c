#include "coordinator/transaction/contended_requests.h"

#include <algorithm>
#include <tuple>

namespace snapshard::coordinator {
namespace {

using data_protocol::ContentionLevel;
using data_protocol::kMaxContentionLevel;
using data_protocol::LockRelease;

bool IsRunning(const Participant& participant) {
  return participant.outstanding_request_count > 0 && !participant.is_paused &&
         !participant.has_finished_fragments;
}

// Returns null if no group has paused.
Participant* FindLeastContended(Attempt& attempt) {
  const auto first =
      std::ranges::min_element(attempt.participants, {}, [](const Participant& participant) {
        return std::tuple(!participant.is_paused, participant.contention_level,
                          participant.client->GetRoute().group);
      });
  return first != attempt.participants.end() && first->is_paused ? &*first : nullptr;
}

void SendProceed(const Attempt& attempt, const Participant& participant,
                 ContentionLevel max_level) {
  const bool may_chain_elsewhere =
      std::ranges::any_of(attempt.participants, [&](const Participant& other) {
        return &other != &participant && other.contention_level > 0;
      });
  // No snapshot sees an undecided version, so it would make an unlocked read outdated.
  participant.client->Send(data_protocol::Proceed{.transaction_id = attempt.id,
                                                  .max_level = max_level,
                                                  .may_chain = !attempt.snapshot.HasUnlockedRead(),
                                                  .lock_release = participant.lock_release,
                                                  .may_chain_elsewhere = may_chain_elsewhere});
}

LockRelease ChooseLockRelease(const Attempt& attempt, bool has_all_other_locks) {
  // The results of a failed transaction, too, are consistent only if it held all locks at once.
  if (!has_all_other_locks || attempt.unsent_request_count > 0) return LockRelease::kAtDecision;
  if (!attempt.has_sent_final_request || attempt.snapshot.HasUnlockedRead() || attempt.keeps_locks)
    return LockRelease::kAtDecision;
  return attempt.has_failed_request ? LockRelease::kWithoutPrepare : LockRelease::kAtPrepare;
}

}  // namespace

void ResumePausedRequests(Attempt& attempt) {
  while (attempt.snapshot.HasUnlockedRead() ||
         std::ranges::none_of(attempt.participants, IsRunning)) {
    Participant* participant = FindLeastContended(attempt);
    if (participant == nullptr) {
      if (ChooseLockRelease(attempt, /*has_all_other_locks=*/true) == LockRelease::kAtPrepare)
        PassContendedLocksOn(attempt);
      return;
    }
    participant->is_paused = false;
    const Participant* next = FindLeastContended(attempt);
    participant->lock_release = ChooseLockRelease(attempt, /*has_all_other_locks=*/next == nullptr);
    SendProceed(attempt, *participant,
                next == nullptr ? kMaxContentionLevel : next->contention_level);
  }
}

void PassContendedLocksOn(Attempt& attempt) {
  if (attempt.keeps_locks) return;
  for (Participant& participant : attempt.participants) {
    if (participant.contention_level == 0 || participant.ReleasesLocksEarly()) continue;
    participant.lock_release = LockRelease::kAtPrepare;
    SendProceed(attempt, participant, kMaxContentionLevel);
  }
}

}  // namespace snapshard::coordinator
