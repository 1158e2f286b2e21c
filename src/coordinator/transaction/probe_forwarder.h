#pragma once

#include <tuple>

#include "common/hash_map.h"
#include "coordinator/transaction/attempt.h"

namespace snapshard::coordinator {

// Passes the deadlock probes for one transaction to the groups on which it may be waiting.
// See datanode/deadlock_detector.h.
class ProbeForwarder {
 public:
  // Adds itself to `forwarders`. The arguments outlive it.
  ProbeForwarder(ProbeForwarders& forwarders, TransactionId age, Attempt& attempt,
                 WaitContext& context);
  ProbeForwarder(const ProbeForwarder&) = delete;
  ~ProbeForwarder();

  void ForwardProbe(data_protocol::Probe probe, TimePoint now);
  // Unless it is null, `break_cycle` is called for a cycle that only this transaction's parallel
  // requests may have caused. If it returns true, the probe ends and fails no other transaction.
  void SetCycleBreaker(Function<bool()> break_cycle) { break_cycle_ = std::move(break_cycle); }

 private:
  ProbeForwarders& forwarders_;
  const TransactionId age_;
  Attempt& attempt_;
  WaitContext& context_;
  // A probe that arrives on several paths, or that runs into another cycle, is forwarded once.
  HashSet<std::tuple<TransactionId, GroupId, uint64_t>> forwarded_probes_;
  TimePoint expiry_time_;  // Of all those.
  Function<bool()> break_cycle_;
};

}  // namespace snapshard::coordinator
