#include "coordinator/transaction/probe_forwarder.h"

#include <algorithm>

#include "coordinator/transaction/contended_requests.h"

namespace snapshard::coordinator {
namespace {

// Further probes are dropped. Forgetting one instead would let it multiply in a cycle.
constexpr size_t kMaxProbeCountPerSecond = 4096;
// The oldest transaction must finish, although it may meet a cycle in every execution.
constexpr uint32_t kMaxInitiatorSubstitutionCount = 8;

}  // namespace

ProbeForwarder::ProbeForwarder(ProbeForwarders& forwarders, TransactionId age, Attempt& attempt,
                               WaitContext& context, RetainedLocks& retained_locks)
    : forwarders_(forwarders),
      age_(age),
      attempt_(attempt),
      context_(context),
      retained_locks_(retained_locks) {
  forwarders_[age_] = this;
}

ProbeForwarder::~ProbeForwarder() {
  const auto entry = forwarders_.find(age_);
  if (entry != forwarders_.end() && entry->second == this) forwarders_.erase(entry);
}

void ProbeForwarder::StartStatement(bool has_earlier_locks) {
  is_in_statement_ = true;
  is_protected_ = has_earlier_locks;
  initiator_substitution_count_ = 0;
}

bool ProbeForwarder::CanBeSubstitute(const data_protocol::Probe& probe) const {
  if (probe.initiator.age == age_ &&
      initiator_substitution_count_ >= kMaxInitiatorSubstitutionCount)
    return false;
  // The pipelined statements of an interactive transaction get 40001, as they would if the holder
  // committed a change.
  if (!is_in_statement_ && HasOvertakenRequest(attempt_)) return true;
  return is_in_statement_ || attempt_.scopes.IsOneShot() || context_.reserving_client != nullptr;
}

bool ProbeForwarder::CanYieldReservation(const data_protocol::Probe& probe) const {
  return probe.target_id == kInvalidTransactionId &&
         attempt_.plan.rows != RowRetention::kLockedRows &&
         attempt_.HasOutstandingLockingRequest() && !attempt_.HasFailed() &&
         context_.reserving_client == nullptr;
}

void ProbeForwarder::RecordMember(data_protocol::Probe& probe, bool has_reordered_locks) const {
  probe.has_reordered_locks |= has_reordered_locks;
  if (age_ > probe.victim.age) probe.is_victim_protected = is_protected_;
  if (CanYieldReservation(probe) || (has_reordered_locks && CanBeSubstitute(probe)))
    probe.substitute_age = std::max(probe.substitute_age, age_);
  if (probe.initiator.age != age_ || !probe.is_victim_protected) return;
  if (probe.substitute_age == kInvalidTransactionId) {
    probe.has_reordered_locks = false;  // A restart of the victim would meet the same cycle.
    return;
  }
  probe.victim = {.age = probe.substitute_age};
}

void ProbeForwarder::ForwardProbe(data_protocol::Probe probe, TimePoint now) {
  // The locks of an earlier attempt are about to be released.
  if (probe.target_id != kInvalidTransactionId && probe.target_id != attempt_.id) return;
  if (probe.revokes_claim) return RevokeClaims(attempt_, context_);
  if (probe.has_aborted_predecessor) return HandlePredecessorAbort(attempt_, context_);
  if (probe.reports_wait || probe.reports_waiter)
    return HandleWaitReport(attempt_, context_, probe);
  if (probe.passes_priority) {
    context_.blocks_prioritized_request = true;
    context_.progress.NotifyAll();
    return SendToAwaitedGroups(probe);
  }
  if (now >= expiry_time_) {
    forwarded_probes_.clear();
    expiry_time_ = now + std::chrono::seconds(1);
  }
  if (forwarded_probes_.size() == kMaxProbeCountPerSecond ||
      !forwarded_probes_.emplace(probe.initiator.age, probe.initiator.group, probe.probe_id)
           .second) {
    return;
  }
  // A one-shot attempt waits for the row instead of failing, so it needs no proof of a cycle.
  if (CanYieldReservation(probe) && attempt_.scopes.IsOneShot())
    return retained_locks_.HandleEvent(RetainedLocks::Event::kDeadlockProbe);
  // A statement that waits for its restart has only the locks of earlier statements.
  const bool awaits_restart = is_in_statement_ && context_.reserving_client != nullptr;
  const bool has_reordered_locks = !awaits_restart && (attempt_.has_overlapping_requests ||
                                                       probe.target_id == kInvalidTransactionId);
  if (!probe.has_found_cycle) RecordMember(probe, has_reordered_locks);
  if (probe.victim == data_protocol::Probe::Wait{.age = age_}) {
    if (!has_reordered_locks) return;  // It has released them since the first lap.
    if (CanYieldReservation(probe))
      return retained_locks_.HandleEvent(RetainedLocks::Event::kDeadlockProbe);
    if (probe.initiator.age == age_) ++initiator_substitution_count_;
  }
  SendToAwaitedGroups(probe);
}

void ProbeForwarder::SendToAwaitedGroups(const data_protocol::Probe& probe) const {
  if (context_.reserving_client != nullptr) return context_.reserving_client->Send(probe);
  for (const Participant& participant : attempt_.participants) {
    if (participant.outstanding_request_count > 0) participant.client->Send(probe);
  }
}

}  // namespace snapshard::coordinator
