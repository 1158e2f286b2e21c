#pragma once

#include <tuple>

#include "common/hash_map.h"
#include "coordinator/transaction/attempt.h"
#include "coordinator/transaction/retained_locks.h"

namespace snapshard::coordinator {

// Passes the deadlock probes for one transaction to the groups on which it may be waiting.
// See datanode/deadlock_detector.h.
class ProbeForwarder {
 public:
  // Adds itself to `forwarders`. The arguments outlive it.
  ProbeForwarder(ProbeForwarders& forwarders, TransactionId age, Attempt& attempt,
                 WaitContext& context, RetainedLocks& retained_locks);
  ProbeForwarder(const ProbeForwarder&) = delete;
  ~ProbeForwarder();

  void ForwardProbe(data_protocol::Probe probe, TimePoint now);
  // These enclose the executions of a READ COMMITTED statement.
  void StartStatement(bool has_earlier_locks);
  void EndStatement() { is_in_statement_ = is_protected_ = false; }

 private:
  // Whether it can release the reordered locks that `probe` has met without a new kind of error.
  bool CanBeSubstitute(const data_protocol::Probe& probe) const;
  // Whether `probe` has met a row that was reserved after a conflict, ahead of the running
  // attempt's earlier rows. The release of that row ends a cycle without a victim.
  bool CanYieldReservation(const data_protocol::Probe& probe) const;
  // For the first lap of `probe`. Chooses the victim if the probe has returned to its initiator.
  void RecordMember(data_protocol::Probe& probe, bool has_reordered_locks) const;
  void SendToAwaitedGroups(const data_protocol::Probe& probe) const;

  ProbeForwarders& forwarders_;
  const TransactionId age_;
  Attempt& attempt_;
  WaitContext& context_;
  RetainedLocks& retained_locks_;
  // A probe that arrives on several paths, or that runs into another cycle, is forwarded once.
  HashSet<std::tuple<TransactionId, GroupId, uint64_t>> forwarded_probes_;
  TimePoint expiry_time_;  // Of all those.
  bool is_in_statement_ = false;
  bool is_protected_ = false;  // As in data_protocol::Probe::is_victim_protected.
  // The cycles that it has ended as their oldest member, in this statement if it is in one.
  uint32_t initiator_substitution_count_ = 0;
};

}  // namespace snapshard::coordinator
