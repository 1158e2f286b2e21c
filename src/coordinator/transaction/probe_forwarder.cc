#include "coordinator/transaction/probe_forwarder.h"

#include "coordinator/transaction/contended_requests.h"

namespace snapshard::coordinator {
namespace {

// Further probes are dropped. Forgetting one instead would let it multiply in a cycle.
constexpr size_t kMaxProbeCountPerSecond = 4096;
// Only a READ COMMITTED victim returns this often, because it keeps its earlier locks.
constexpr uint32_t kMaxVictimCycleCount = 4;
constexpr uint32_t kMaxInitiatorAbortCount = 8;

}  // namespace

ProbeForwarder::ProbeForwarder(ProbeForwarders& forwarders, TransactionId age, Attempt& attempt,
                               WaitContext& context)
    : forwarders_(forwarders), age_(age), attempt_(attempt), context_(context) {
  forwarders_[age_] = this;
}

ProbeForwarder::~ProbeForwarder() {
  const auto entry = forwarders_.find(age_);
  if (entry != forwarders_.end() && entry->second == this) forwarders_.erase(entry);
}

void ProbeForwarder::SetCycleBreaker(Function<bool()> break_cycle) {
  break_cycle_ = std::move(break_cycle);
  initiator_cycles_ = {};
  victim_probe_count_ = 0;
}

bool ProbeForwarder::IsVictimOfPersistentCycle() const {
  // One probe can have started before this transaction released its reordered locks.
  return initiator_cycles_.cycle_count > kMaxVictimCycleCount + 1;
}

bool ProbeForwarder::BreakCycle(const data_protocol::Probe& probe) {
  if (!attempt_.snapshot.IsWhole()) return break_cycle_ && break_cycle_();
  const bool has_victim = probe.victim.age != kInvalidTransactionId;
  if ((has_victim && victim_cycles_.CountCycle(probe.victim.age) <= kMaxVictimCycleCount) ||
      !attempt_.fatal_status.IsOk() || !attempt_.HasOutstandingLockingRequest())
    return false;
  // The oldest transaction must finish.
  if (probe.initiator.age == age_ && ++initiator_abort_count_ > kMaxInitiatorAbortCount)
    return false;
  attempt_.fatal_status = MakeError(sql_state::kSerializationFailure,
                                    "could not serialize access due to a possible deadlock");
  context_.progress.NotifyAll();
  return true;
}

void ProbeForwarder::ForwardProbe(data_protocol::Probe probe, TimePoint now) {
  // The locks of an earlier attempt are about to be released.
  if (probe.target_id != kInvalidTransactionId && probe.target_id != attempt_.id) return;
  if (probe.revokes_claim) return RevokeClaims(attempt_, context_);
  if (now >= expiry_time_) {
    forwarded_probes_.clear();
    expiry_time_ = now + std::chrono::seconds(1);
  }
  if (forwarded_probes_.size() == kMaxProbeCountPerSecond ||
      !forwarded_probes_.emplace(probe.initiator.age, probe.initiator.group, probe.probe_id)
           .second) {
    return;
  }
  const bool has_reordered_locks =
      attempt_.has_overlapping_requests || probe.target_id == kInvalidTransactionId;
  // The initiator is the oldest member, so it leaves a cycle to others with reordered locks.
  const bool may_break_cycle =
      probe.has_found_cycle || (probe.initiator.age == age_ && !probe.has_reordered_locks);
  if (may_break_cycle && probe.victim.age != age_ && has_reordered_locks && BreakCycle(probe))
    return;
  if (probe.has_found_cycle && probe.victim.age == age_ && !has_reordered_locks) {
    initiator_cycles_.CountCycle(probe.initiator.age);
    // Every second probe continues without a victim, so that the later members can break the cycle.
    if (break_cycle_ && probe.has_reordered_locks && ++victim_probe_count_ % 2 == 1)
      probe.victim = {};
  }
  probe.has_reordered_locks |= has_reordered_locks;
  if (context_.reserving_client != nullptr) return context_.reserving_client->Send(probe);
  for (const Participant& participant : attempt_.participants) {
    if (participant.outstanding_request_count > 0) participant.client->Send(probe);
  }
}

}  // namespace snapshard::coordinator
