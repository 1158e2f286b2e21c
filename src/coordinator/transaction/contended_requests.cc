#include "coordinator/transaction/contended_requests.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <string_view>
#include <tuple>

namespace snapshard::coordinator {
namespace {

using data_protocol::ContentionPolicy;
using data_protocol::LockRelease;
using data_protocol::TrialResult;

bool IsUnfinished(const Participant& participant) {
  return participant.outstanding_request_count > 0 && !participant.has_finished_fragments;
}

bool IsPaused(const Participant& participant) {
  if (!IsUnfinished(participant) || !participant.contention) return false;
  return participant.policy == ContentionPolicy::kSuspended ||
         (participant.policy == ContentionPolicy::kUndecided &&
          participant.contention->locking_request_count == participant.locking_request_count);
}

bool IsRunning(const Participant& participant) {
  return IsUnfinished(participant) && !IsPaused(participant);
}

bool HasRunningRequest(const Attempt& attempt) {
  return attempt.queued_request_count > 0 || std::ranges::any_of(attempt.participants, IsRunning);
}

bool HasProposalInReport(const Participant& participant) {
  return IsPaused(participant) && participant.policy == ContentionPolicy::kUndecided &&
         participant.has_proposed_timestamp && !participant.is_timestamp_requested;
}

bool MustAvoidChains(const Attempt& attempt) {
  // No snapshot sees an undecided version, so it would make an unlocked read outdated.
  return attempt.unlocked_read_version || attempt.must_avoid_chains;
}

bool CanBeOrdered(const Attempt& attempt) {
  return attempt.has_sent_final_request && !MustAvoidChains(attempt) &&
         std::ranges::none_of(attempt.participants, [](const Participant& participant) {
           return IsPaused(participant) &&
                  (participant.policy == ContentionPolicy::kSuspended ||
                   participant.contention->result == TrialResult::kUnknownLocks);
         });
}

// A failure after a lock was passed on would abort all later holders. So a group waits for the
// others, unless they are ordered too and their trials predict success.
LockRelease ChooseLockRelease(const Attempt& attempt, const Participant& participant) {
  const bool is_ordered = participant.policy == ContentionPolicy::kOrdered;
  if (!is_ordered && (!attempt.has_sent_final_request || attempt.unlocked_read_version))
    return LockRelease::kAtDecision;
  if (!attempt.request_failure.IsOk()) return LockRelease::kAtDecision;
  const bool must_wait = attempt.queued_request_count > 0 ||
                         std::ranges::any_of(attempt.participants, [&](const Participant& other) {
                           const bool is_timestamp_final =
                               is_ordered || (other.policy == ContentionPolicy::kOrdered &&
                                              other.has_proposed_timestamp);
                           return &other != &participant && IsUnfinished(other) &&
                                  !(is_timestamp_final && other.contention &&
                                    other.contention->result == TrialResult::kSuccess);
                         });
  return must_wait ? LockRelease::kAtDecision : LockRelease::kAtPrepare;
}

void SendProceed(const Attempt& attempt, const Participant& participant) {
  participant.client->Send(data_protocol::Proceed{attempt.start.id, participant.policy,
                                                  participant.lock_release, attempt.timestamp});
}

void Resume(const Attempt& attempt, Participant& participant, ContentionPolicy policy) {
  participant.policy = policy;
  participant.lock_release = ChooseLockRelease(attempt, participant);
  SendProceed(attempt, participant);
}

void ResumeInOrder(Attempt& attempt) {
  auto paused = attempt.participants | std::views::filter(IsPaused);
  const bool has_several_groups = std::ranges::distance(paused) > 1;
  if (has_several_groups || paused.front().is_timestamp_requested) {
    for (Participant& participant : paused) {
      if (participant.has_proposed_timestamp ||
          std::exchange(participant.is_timestamp_requested, true))
        continue;
      participant.client->Send(
          data_protocol::RequestTimestamp{attempt.start.id, attempt.timestamp});
    }
    if (!std::ranges::all_of(paused, &Participant::has_proposed_timestamp)) return;
  }
  for (Participant& participant : paused) {
    participant.client->GetContentionHistory().RecordOrdering(has_several_groups);
    Resume(attempt, participant, ContentionPolicy::kOrdered);
  }
}

void ResumeOneAtATime(Attempt& attempt) {
  auto paused = attempt.participants | std::views::filter(IsPaused);
  Participant& first = *std::ranges::min_element(paused, {}, [](const Participant& participant) {
    return std::tuple(participant.contention->level, participant.client->GetRoute().group);
  });
  for (Participant& participant : paused) {
    if (&participant == &first || participant.policy == ContentionPolicy::kSuspended) continue;
    participant.policy = ContentionPolicy::kSuspended;
    SendProceed(attempt, participant);
  }
  Resume(attempt, first, ContentionPolicy::kChaining);
}

// Tells the groups that are not paused what the results of the others allow. An ordered transaction
// takes longer to commit, so it also passes on the locks that were not contended.
void UpdateLockReleases(Attempt& attempt) {
  const bool has_ordered_group =
      std::ranges::count(attempt.participants, ContentionPolicy::kOrdered, &Participant::policy) >
      0;
  for (Participant& participant : attempt.participants) {
    if ((participant.policy <= ContentionPolicy::kSuspended && !has_ordered_group) ||
        participant.lock_release != LockRelease::kAtDecision) {
      continue;
    }
    participant.lock_release = ChooseLockRelease(attempt, participant);
    if (participant.lock_release == LockRelease::kAtDecision) continue;
    SendProceed(attempt, participant);
  }
}

// Whether the error follows from the rows that a request has read, and not from a wait or a limit.
bool IsDataError(const Status& status) {
  constexpr std::array<std::string_view, 5> kOtherClasses = {"40", "53", "54", "55", "57"};
  return std::ranges::count(kOtherClasses, status.GetError().code.GetText().substr(0, 2)) == 0;
}

void EndFailedAttempt(Attempt& attempt) {
  if (!attempt.fatal_status.IsOk()) return;
  attempt.needs_dry_run = attempt.request_failure.IsOk() || IsDataError(attempt.request_failure);
  attempt.fatal_status =
      attempt.needs_dry_run ? Status(Attempt::MakeOutdatedReadError()) : attempt.request_failure;
}

}  // namespace

void CheckReleasedLocks(Attempt& attempt) {
  const auto released =
      std::ranges::find_if(attempt.participants, [](const Participant& participant) {
        return participant.has_unsuccessful_request &&
               (participant.policy == ContentionPolicy::kOrdered ||
                participant.lock_release != LockRelease::kAtDecision);
      });
  if (released == attempt.participants.end()) return;
  // The next holder of one row commits after its predecessors, and the other locks were held
  // before.
  const auto is_contended = [](const Participant& participant) {
    return participant.policy != ContentionPolicy::kUndecided;
  };
  if (!released->has_failed_with_one_lock ||
      std::ranges::count_if(attempt.participants, is_contended) > 1) {
    EndFailedAttempt(attempt);
  }
}

void RequestEarlyReports(const Attempt& attempt, const Participant& participant,
                         data_protocol::Execute& execute) {
  bool is_agreement_likely = false;
  bool has_met_contention = false;
  for (const Participant& other : attempt.participants) {
    const ContentionHistory& history = other.client->GetContentionHistory();
    // A paused group waits for this one's locks, of which the vote would tell a round trip later.
    execute.reports_finish |= &other != &participant && history.IsTrialLikely();
    is_agreement_likely |= history.IsAgreementLikely();
    has_met_contention |= other.contention.has_value();
  }
  // An early proposal cannot allow for predecessors on other groups.
  execute.proposes_timestamp =
      is_agreement_likely && !has_met_contention && attempt.participants.size() > 1;
}

void ResumePausedRequests(Attempt& attempt) {
  if (!attempt.request_failure.IsOk() && attempt.has_sent_final_request &&
      std::ranges::any_of(attempt.participants, [](const Participant& participant) {
        return IsPaused(participant) || (participant.policy == ContentionPolicy::kOrdered &&
                                         participant.lock_release == LockRelease::kAtDecision);
      })) {
    return EndFailedAttempt(attempt);
  }
  UpdateLockReleases(attempt);
  if (std::ranges::none_of(attempt.participants, IsPaused)) return;
  if (MustAvoidChains(attempt)) {
    for (Participant& participant : attempt.participants) {
      if (IsPaused(participant)) Resume(attempt, participant, ContentionPolicy::kExclusive);
    }
  } else if (!HasRunningRequest(attempt)) {
    CanBeOrdered(attempt) ? ResumeInOrder(attempt) : ResumeOneAtATime(attempt);
    UpdateLockReleases(attempt);
  } else if (attempt.queued_request_count > 0 || IsWaitingInTrial(attempt)) {
    WithdrawEarlyProposals(attempt);
  }
}

bool HasEarlyProposal(const Attempt& attempt) {
  return std::ranges::any_of(attempt.participants, HasProposalInReport) &&
         HasRunningRequest(attempt);
}

void WithdrawEarlyProposals(Attempt& attempt) {
  if (!HasEarlyProposal(attempt)) return;
  for (Participant& participant : attempt.participants) {
    if (!HasProposalInReport(participant)) continue;
    participant.has_proposed_timestamp = false;
    participant.client->Send(data_protocol::WithdrawTimestamp{attempt.start.id});
  }
}

bool IsWaitingInTrial(const Attempt& attempt) {
  return std::ranges::any_of(attempt.participants, [](const Participant& participant) {
    return IsUnfinished(participant) && participant.policy == ContentionPolicy::kUndecided &&
           participant.contention && participant.contention->locking_request_count == 0;
  });
}

void PassContendedLocksOn(Attempt& attempt) {
  for (Participant& participant : attempt.participants) {
    if (participant.policy == ContentionPolicy::kUndecided ||
        participant.lock_release != LockRelease::kAtDecision) {
      continue;
    }
    participant.lock_release = LockRelease::kAtPrepare;
    SendProceed(attempt, participant);
  }
}

}  // namespace snapshard::coordinator
