#pragma once

#include <tuple>
#include <utility>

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
  // requests or reservations may have caused. If it returns true, the probe ends and fails no other
  // transaction.
  void SetCycleBreaker(Function<bool()> break_cycle);
  // Whether, since SetCycleBreaker(), a cycle that none of this transaction's reordered locks cause
  // has recurred so often that no other member is going to break it.
  bool IsVictimOfPersistentCycle() const;

 private:
  // Counts the consecutive cycles with one other transaction.
  struct CycleCounter {
    uint32_t CountCycle(TransactionId age) {
      if (std::exchange(other_age, age) != age) cycle_count = 0;
      return ++cycle_count;
    }

    TransactionId other_age = kInvalidTransactionId;
    uint32_t cycle_count = 0;
  };

  // Returns whether this transaction gives up locks in place of the victim of `probe`.
  bool BreakCycle(const data_protocol::Probe& probe);

  ProbeForwarders& forwarders_;
  const TransactionId age_;
  Attempt& attempt_;
  WaitContext& context_;
  // A probe that arrives on several paths, or that runs into another cycle, is forwarded once.
  HashSet<std::tuple<TransactionId, GroupId, uint64_t>> forwarded_probes_;
  TimePoint expiry_time_;  // Of all those.
  Function<bool()> break_cycle_;
  CycleCounter victim_cycles_;       // Those that this transaction could break, by their victim.
  CycleCounter initiator_cycles_;    // Those that it has lost, by their initiator.
  uint32_t victim_probe_count_ = 0;  // Of the probes that have chosen this statement as the victim.
  uint32_t initiator_abort_count_ = 0;  // Of the attempts that it has ended as a cycle's oldest.
};

}  // namespace snapshard::coordinator
