#include "coordinator/transaction/probe_forwarder.h"

#include "coordinator/transaction/contended_requests.h"

namespace snapshard::coordinator {
namespace {

// Further probes are dropped. Forgetting one instead would let it multiply in a cycle.
constexpr size_t kMaxProbeCountPerSecond = 4096;
// Only a READ COMMITTED victim returns this often, because it keeps its earlier locks.
constexpr uint32_t kMaxVictimCycleCount = 4;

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

bool ProbeForwarder::BreakCycle(const data_protocol::Probe& probe) {
  if (!attempt_.snapshot.IsWhole()) return break_cycle_ && break_cycle_();
  if (std::exchange(victim_age_, probe.victim.age) != probe.victim.age) victim_cycle_count_ = 0;
  if (++victim_cycle_count_ <= kMaxVictimCycleCount || !attempt_.fatal_status.IsOk() ||
      !attempt_.HasOutstandingLockingRequest())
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
  const bool is_in_cycle = probe.has_found_cycle || probe.initiator.age == age_;
  if (is_in_cycle && probe.victim.age != age_ && !probe.has_reordered_locks &&
      attempt_.has_overlapping_requests && BreakCycle(probe)) {
    return;
  }
  probe.has_reordered_locks |=
      attempt_.has_overlapping_requests || probe.target_id == kInvalidTransactionId;
  if (context_.reserving_client != nullptr) return context_.reserving_client->Send(probe);
  for (const Participant& participant : attempt_.participants) {
    if (participant.outstanding_request_count > 0) participant.client->Send(probe);
  }
}

}  // namespace snapshard::coordinator
