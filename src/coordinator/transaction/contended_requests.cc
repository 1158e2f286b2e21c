#include "coordinator/transaction/contended_requests.h"

#include <algorithm>
#include <array>
#include <optional>
#include <ranges>
#include <string_view>
#include <tuple>

namespace snapshard::coordinator {
namespace {

using data_protocol::ContentionPolicy;
using data_protocol::LockRelease;
using data_protocol::TrialResult;

constexpr uint32_t kMaxDryRunCount = 4;
// A revoked attempt takes its shared locks again at once, and several could starve the waiter. As a
// deadlock's victim it reserves the row instead, but each probe finds only one victim.
constexpr uint32_t kMaxRevocationCount = 8;
// Bounds the time for which a wait on one group, of any kind, stops a contended row on another.
constexpr Duration kOpenProposalTimeout = std::chrono::milliseconds(20);

bool IsUnfinished(const Participant& participant) {
  return participant.outstanding_request_count > 0 && !participant.HasFinishedFragments();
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
  return attempt.unsent_request_count > 0 || std::ranges::any_of(attempt.participants, IsRunning);
}

bool IsWaitingInTrial(const Participant& participant) {
  return IsUnfinished(participant) && participant.policy == ContentionPolicy::kUndecided &&
         participant.contention && participant.contention->locking_request_count == 0;
}

// Whether it holds the later claims on its rows back.
bool HasOpenProposal(const Participant& participant) {
  return participant.policy == ContentionPolicy::kUndecided &&
         participant.proposal_state == ProposalState::kReceived;
}

bool MayChainElsewhere(const Attempt& attempt, const Participant& participant) {
  return std::ranges::any_of(attempt.participants, [&](const Participant& other) {
    return &other != &participant && other.contention;
  });
}

bool AllowsChains(const Attempt& attempt) {
  return !attempt.scopes.HasUnlockedRead() && attempt.mode != AttemptMode::kKeepLocks &&
         attempt.request_failure.IsOk();
}

bool MayPassLocksOn(const Attempt& attempt) {
  return attempt.HasSentFinalRequest() && AllowsChains(attempt);
}

// Whether the paused groups can keep their claims, because a timestamp will order them.
bool CanBeOrdered(const Attempt& attempt) {
  const bool knows_all_rows =
      attempt.final_request_state != FinalRequestState::kNone &&
      (attempt.held_request_count == 0 || attempt.plan.lock_order == LockOrder::kSequentialClaims);
  return knows_all_rows && AllowsChains(attempt) &&
         std::ranges::none_of(attempt.participants, [](const Participant& participant) {
           return IsPaused(participant) &&
                  (participant.policy == ContentionPolicy::kSuspended ||
                   participant.contention->result == TrialResult::kUnknownLocks);
         });
}

// Whether the paused groups must give up their claims now, and wait for the locks.
bool MustLockPausedRows(const Attempt& attempt) {
  if (std::ranges::none_of(attempt.participants, IsPaused)) return false;
  return attempt.scopes.HasUnlockedRead() ||
         (attempt.unsent_request_count == attempt.held_request_count &&
          std::ranges::none_of(attempt.participants, IsRunning) && !CanBeOrdered(attempt));
}

// Whether a one-shot attempt only increments a contended row, but waits for other increments, or
// would hold the row for a round trip.
bool NeedsIncrementLock(const Attempt& attempt) {
  if (attempt.scopes.GetIsolation() != Isolation::kReadCommitted || !attempt.scopes.IsOneShot() ||
      !attempt.request_failure.IsOk())
    return false;
  const auto may_respond = [](const Participant& participant) {
    return IsRunning(participant) && !IsWaitingInTrial(participant);
  };
  return std::ranges::any_of(attempt.participants, [&](const Participant& participant) {
    if (!participant.has_increment_plan ||
        (!IsPaused(participant) && !IsWaitingInTrial(participant)))
      return false;
    // After any further response, the session may submit the final request.
    return participant.contention->awaits_increment ||
           (!CanBeOrdered(attempt) && attempt.unsent_request_count == attempt.held_request_count &&
            std::ranges::none_of(attempt.participants, may_respond));
  });
}

// Whether it locks contended rows without claims. It then gets no reports of waits or waiters.
bool LocksWithoutClaims(const Participant& participant) {
  return participant.policy == ContentionPolicy::kExclusive ||
         participant.policy == ContentionPolicy::kChaining;
}

bool MayWait(const Participant& participant) {
  return IsWaitingInTrial(participant) || LocksWithoutClaims(participant) ||
         (participant.has_reported_wait && !participant.contention);
}

bool MayBeAwaited(const Participant& participant) {
  return participant.has_reported_waiter || LocksWithoutClaims(participant);
}

bool HasAwaitedRows(const Attempt& attempt) {
  return std::ranges::any_of(attempt.participants, MayBeAwaited);
}

bool HasLaterRequest(const Participant& participant, const Participant& waiter) {
  return &participant != &waiter &&
         participant.last_request_number > waiter.first_waiting_request_number;
}

// Returns the order that avoids the lock inversion of the attempt, if it has one.
std::optional<LockOrder> FindLockInversion(const Attempt& attempt, bool locks_paused_rows) {
  if (!attempt.scopes.IsOneShot() || attempt.plan.rows == RowRetention::kLockedRows ||
      attempt.plan.lock_order == LockOrder::kSequentialLocks)
    return std::nullopt;
  for (const Participant& waiter : attempt.participants) {
    const bool gives_up_claims = locks_paused_rows && IsPaused(waiter);
    const bool may_wait =
        attempt.plan.lock_order == LockOrder::kParallel && IsUnfinished(waiter) && MayWait(waiter);
    if (!gives_up_claims && !may_wait) continue;
    for (const Participant& holder : attempt.participants) {
      if (!HasLaterRequest(holder, waiter)) continue;
      if (gives_up_claims && (holder.contention || MayBeAwaited(holder)))
        return LockOrder::kSequentialLocks;
      if (MayBeAwaited(holder) || (locks_paused_rows && IsPaused(holder)))
        return LockOrder::kSequentialClaims;
    }
  }
  return std::nullopt;
}

// A failure after a lock was passed on would abort all later holders. So a group waits for the
// others, unless they are ordered too and their trials predict success.
LockRelease ChooseLockRelease(const Attempt& attempt, const Participant& participant) {
  if (!MayPassLocksOn(attempt) || attempt.unsent_request_count > 0) return LockRelease::kAtDecision;
  const bool must_wait = std::ranges::any_of(attempt.participants, [&](const Participant& other) {
    const bool is_timestamp_final =
        other.IsOrdered() && other.proposal_state == ProposalState::kReceived;
    return &other != &participant && IsUnfinished(other) &&
           !(is_timestamp_final && other.contention->result == TrialResult::kSuccess);
  });
  return must_wait ? LockRelease::kAtDecision : LockRelease::kAtPrepare;
}

void SendProceed(const Attempt& attempt, const Participant& participant) {
  participant.client->Send(data_protocol::Proceed{attempt.id, participant.policy,
                                                  participant.lock_release, attempt.timestamp,
                                                  MayChainElsewhere(attempt, participant)});
}

void RequestProposal(const Attempt& attempt, Participant& participant) {
  if (participant.proposal_state != ProposalState::kNone) return;
  participant.proposal_state = ProposalState::kRequested;
  participant.client->Send(data_protocol::RequestTimestamp{attempt.id, attempt.timestamp});
}

void WithdrawProposals(Attempt& attempt) {
  for (Participant& participant : attempt.participants) {
    if (!HasOpenProposal(participant)) continue;
    participant.proposal_state = ProposalState::kNone;
    participant.client->Send(data_protocol::WithdrawTimestamp{attempt.id});
  }
}

void ResumeRequests(const Attempt& attempt, Participant& participant, ContentionPolicy policy) {
  participant.policy = policy;
  participant.lock_release = ChooseLockRelease(attempt, participant);
  SendProceed(attempt, participant);
}

void ResumeInOrder(Attempt& attempt) {
  auto paused = attempt.participants | std::views::filter(IsPaused);
  const bool has_several_groups = std::ranges::distance(paused) > 1;
  if (has_several_groups) {
    for (Participant& participant : paused) RequestProposal(attempt, participant);
  }
  if (std::ranges::count(paused, ProposalState::kRequested, &Participant::proposal_state) > 0)
    return;
  for (Participant& participant : attempt.participants) {
    if (IsPaused(participant)) participant.policy = ContentionPolicy::kOrdered;
  }
  for (Participant& participant : attempt.participants) {
    if (!participant.IsOrdered()) continue;
    participant.client->GetContentionHistory().RecordOrdering(has_several_groups);
    ResumeRequests(attempt, participant, ContentionPolicy::kOrdered);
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
  ResumeRequests(attempt, first, ContentionPolicy::kChaining);
}

// Tells the groups that are not paused what the results of the others allow. An ordered transaction
// takes longer to commit, so it also passes on the locks that were not contended.
void UpdateLockReleases(Attempt& attempt) {
  const bool has_ordered_group = std::ranges::any_of(attempt.participants, &Participant::IsOrdered);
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

void FailAttempt(Attempt& attempt, WaitContext& context, AbortCause cause,
                 std::string_view reason) {
  std::ignore = attempt.Fail(cause, MakeError(sql_state::kSerializationFailure,
                                              "could not serialize access due to {}", reason));
  context.progress.NotifyAll();
}

// Withdraws the proposals while another group waits.
void LimitOpenProposals(Attempt& attempt, WaitContext& context) {
  if (!HasRunningRequest(attempt) || std::ranges::none_of(attempt.participants, HasOpenProposal))
    return attempt.proposal_timer.reset();
  if (attempt.unsent_request_count > 0 ||
      std::ranges::any_of(attempt.participants, IsWaitingInTrial))
    return WithdrawProposals(attempt);
  if (attempt.proposal_timer != nullptr) return;
  attempt.proposal_timer = attempt.participants[0].client->GetLoop().CreateTimer([&] {
    WithdrawProposals(attempt);
    context.advance_call.Schedule();
  });
  attempt.proposal_timer->Start(kOpenProposalTimeout);
}

}  // namespace

bool IsTrialLikelyElsewhere(const Attempt& attempt, const Participant& participant) {
  return std::ranges::any_of(attempt.participants, [&](const Participant& other) {
    return &other != &participant && other.client->GetContentionHistory().IsTrialLikely();
  });
}

void RequestEarlyProposals(Attempt& attempt) {
  if (attempt.participants.size() < 2 || !attempt.scopes.IsOneShot() || !MayPassLocksOn(attempt))
    return;
  bool is_agreement_likely = false;
  for (const Participant& participant : attempt.participants) {
    // An early proposal cannot allow for predecessors on other groups.
    if (participant.policy != ContentionPolicy::kUndecided) return;
    is_agreement_likely |= participant.client->GetContentionHistory().IsAgreementLikely();
  }
  for (Participant& participant : attempt.participants) {
    if (is_agreement_likely && IsUnfinished(participant)) RequestProposal(attempt, participant);
  }
}

bool MayWaitOnOtherGroup(const Attempt& attempt, const GroupClient& client) {
  const bool keeps_claims =
      attempt.plan.lock_order == LockOrder::kSequentialClaims && CanBeOrdered(attempt);
  return attempt.unsent_request_count > attempt.held_request_count ||
         std::ranges::any_of(attempt.participants, [&](const Participant& other) {
           return other.client != &client && IsUnfinished(other) &&
                  !(keeps_claims && IsPaused(other));
         });
}

bool ExemptsInsertsFromLockOrder(const Attempt& attempt) {
  return attempt.scopes.IsOneShot() && HasAwaitedRows(attempt);
}

bool HasOvertakenRequest(const Attempt& attempt) {
  return std::ranges::any_of(attempt.participants, [&](const Participant& waiter) {
    return IsUnfinished(waiter) &&
           std::ranges::any_of(attempt.participants, [&](const Participant& other) {
             return HasLaterRequest(other, waiter);
           });
  });
}

void HandleWaitReport(Attempt& attempt, WaitContext& context, const data_protocol::Probe& report) {
  for (Participant& participant : attempt.participants) {
    if (participant.client->GetRoute().group != report.initiator.group) continue;
    participant.has_reported_waiter |= report.reports_waiter;
    participant.has_reported_wait |= report.reports_wait;
    context.advance_call.Schedule();
  }
}

bool MayHavePassedLocksOn(const Attempt& attempt) {
  const auto may_wait = [](const Participant& participant) {
    return IsUnfinished(participant) && !participant.IsOrdered();
  };
  return std::ranges::any_of(attempt.participants, &Participant::ForbidsFurtherLocks) &&
         std::ranges::none_of(attempt.participants, may_wait);
}

bool MayHaveSkippedRows(const Attempt& failed_attempt) {
  if (failed_attempt.participants.size() < 2) return false;
  // The rows of an ordered group do not become reservations.
  if (std::ranges::any_of(failed_attempt.participants, &Participant::IsOrdered)) return true;
  return failed_attempt.plan.lock_order == LockOrder::kParallel &&
         failed_attempt.incomplete_request_count > 0 && failed_attempt.last_request_number > 1;
}

bool WouldReserveInvertedRows(const Attempt& failed_attempt) {
  return MayHaveSkippedRows(failed_attempt) &&
         (HasAwaitedRows(failed_attempt) ||
          std::ranges::any_of(failed_attempt.participants, &Participant::IsOrdered));
}

LockOrder ChooseOrderWithInheritedRows(const Attempt& failed_attempt) {
  const bool needs_further_rows =
      !failed_attempt.HasSentFinalRequest() || failed_attempt.incomplete_request_count > 0;
  return needs_further_rows && HasAwaitedRows(failed_attempt) ? LockOrder::kSequentialLocks
                                                              : LockOrder::kParallel;
}

void ResumePausedRequests(Attempt& attempt, WaitContext& context) {
  EndFailedAttempt(attempt, context);
  if (attempt.HasFailed()) return;
  if (NeedsIncrementLock(attempt)) {
    std::ignore = attempt.Fail(AbortCause::kContendedIncrement,
                               MakeError(sql_state::kSerializationFailure,
                                         "could not serialize access due to concurrent update"));
    return context.progress.NotifyAll();
  }
  const bool locks_paused_rows = MustLockPausedRows(attempt);
  if (const auto next_order = FindLockInversion(attempt, locks_paused_rows)) {
    attempt.required_lock_order = *next_order;
    return FailAttempt(attempt, context, AbortCause::kLockInversion,
                       "row locks that were requested in parallel");
  }
  if (attempt.scopes.HasUnlockedRead()) {
    // No snapshot sees an undecided version, so it would make that read outdated.
    for (Participant& participant : attempt.participants) {
      if (IsPaused(participant)) ResumeRequests(attempt, participant, ContentionPolicy::kExclusive);
    }
  } else if (locks_paused_rows) {
    ResumeOneAtATime(attempt);
  } else if (std::ranges::any_of(attempt.participants, IsPaused) && !HasRunningRequest(attempt)) {
    ResumeInOrder(attempt);
  }
  UpdateLockReleases(attempt);
  LimitOpenProposals(attempt, context);
}

void EndFailedAttempt(Attempt& attempt, WaitContext& context) {
  const Status& failure = attempt.request_failure;
  if (failure.IsOk() || !attempt.HasSentFinalRequest() || attempt.HasFailed()) return;
  const auto stalls_row = [&](const Participant& participant) {
    const bool has_released_row =
        participant.has_failed_in_one_chain && !MayChainElsewhere(attempt, participant);
    return IsPaused(participant) || (participant.IsOrdered() && !has_released_row);
  };
  if (std::ranges::none_of(attempt.participants, stalls_row)) return;
  // The results before a lock timeout could be shown only after a further wait, for the
  // predecessors.
  const bool is_timeout_in_chain =
      failure.HasCode(sql_state::kLockNotAvailable) &&
      std::ranges::any_of(attempt.participants, &Participant::IsOrdered);
  if (IsConflict(failure) || is_timeout_in_chain) {
    std::ignore = attempt.Fail(AbortCause::kOther, failure);
  } else if (IsDataError(failure) && attempt.scopes.IsOneShot() &&
             attempt.plan.history.CountAborts(AbortCause::kErrorInChain) < kMaxDryRunCount) {
    std::ignore = attempt.Fail(AbortCause::kErrorInChain, MakeDryRunError());
  }
  context.progress.NotifyAll();
}

Status MakeDryRunError() {
  return MakeError(sql_state::kSerializationFailure,
                   "could not serialize access due to concurrent update");
}

void RevokeClaims(Attempt& attempt, WaitContext& context) {
  if (attempt.HasFailed() || !attempt.scopes.IsOneShot() ||
      std::ranges::none_of(attempt.participants, IsWaitingInTrial) ||
      attempt.plan.history.CountAborts(AbortCause::kRevokedClaim) >= kMaxRevocationCount)
    return;
  FailAttempt(attempt, context, AbortCause::kRevokedClaim, "an older transaction's row lock");
}

void HandlePredecessorAbort(Attempt& attempt, WaitContext& context) {
  if (attempt.HasFailed() || (!attempt.scopes.IsOneShot() && !attempt.has_ordered_increments))
    return;
  if (!attempt.HasOutstandingLockingRequest()) {
    // Its commit may have been sent, and the manager can defer that behind another predecessor.
    // Meanwhile no transaction must join its chains on the other groups.
    for (const Participant& participant : attempt.participants) {
      participant.client->Send(
          data_protocol::Probe{.target_id = attempt.id, .has_aborted_predecessor = true});
    }
    return;
  }
  FailAttempt(attempt, context, AbortCause::kOther, "the abort of an earlier holder of a row lock");
}

void PassContendedLocksOn(Attempt& attempt) {
  if (attempt.mode == AttemptMode::kKeepLocks) return;
  // Its statements have run no trial. The prepare of an increment can still wait for other rows.
  const bool has_statement_locks = attempt.was_marked_one_shot &&
                                   attempt.scopes.UsesStatementSnapshots() &&
                                   !attempt.may_have_increments;
  for (Participant& participant : attempt.participants) {
    const bool is_contended = participant.policy != ContentionPolicy::kUndecided ||
                              (has_statement_locks && participant.has_met_other_holder);
    if (!is_contended || participant.lock_release != LockRelease::kAtDecision) continue;
    participant.lock_release = LockRelease::kAtPrepare;
    SendProceed(attempt, participant);
  }
}

}  // namespace snapshard::coordinator
