#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "datanode/lock_table.h"
#include "runtime/event_loop.h"
#include "txn/data_protocol.h"
#include "txn/group_activity.h"

namespace snapshard::datanode {

// One primary's part in finding cycles of lock waits across groups, by edge chasing.
//
// A request that has waited a while for a younger transaction sends a probe to that one's
// coordinator, which forwards it to the groups on which it waits, and so on. A probe never goes to
// a transaction that is older than its initiator. So the oldest member of a cycle finds it, and a
// queue in order of age sends nothing. The request of the youngest member fails.
//
// A cycle stops the queues of its rows, and their next waiters often form the next one. So a wait
// for a row that has recently been in a cycle sends its probes without the initial delay. A wait
// for a shared lock can be in one cycle with each holder, and a probe ends only one of them. So the
// interval between its probes, which grows with time, starts again after each cycle.
//
// A probe follows the earliest holder of a shared lock, and all of them once the wait has lasted.
//
// A waiter with priority passes it to its blockers, of any age, with each probe.
//
// Claims would form many cycles at once while the chains of two rows drain. So a waiter also ends
// the younger transactions that hold a claim on its row and wait for another lock.
class DeadlockDetector {
 public:
  // Sends the probes of a waiting request. The request outlives it.
  class Watch {
   public:
    // `row_key` is the row for which the request waits.
    Watch(DeadlockDetector& detector, LockRequest& request, std::string_view row_key);
    Watch(const Watch&) = delete;
    ~Watch() { detector_.watches_.erase(entry_); }

   private:
    friend class DeadlockDetector;

    // Returns whether the request still waits, after granting it if it has no blocker.
    bool ConfirmWait();
    std::vector<const LockOwner*> SelectBlockers();
    data_protocol::Probe::Wait DescribeWait(const LockOwner& blocker) const;
    bool HasRecentCycle() const;
    void RecordCycle();
    void ScheduleProbes();
    void StartProbes();
    void HandleProbe(data_protocol::Probe probe);
    void ForwardProbe(data_protocol::Probe probe, const LockOwner& blocker) const;

    DeadlockDetector& detector_;
    LockRequest& request_;
    const StorageId storage_id_;
    TimePoint& cycle_expiry_time_;
    const std::multimap<TransactionId, Watch*>::iterator entry_;
    const TimePoint start_time_;
    TimePoint backoff_start_time_;  // The start, or when its probe last found a cycle.
    const uint64_t first_probe_id_;
    std::unique_ptr<Timer> timer_;
  };

  using ProbeSender = Function<void(uint64_t link_id, const data_protocol::Probe&)>;

  // `send_probe` sends on all links if the link ID is unknown.
  DeadlockDetector(EventLoop& loop, GroupId group, ProbeSender send_probe)
      : loop_(loop), group_(group), send_probe_(std::move(send_probe)) {}

  void HandleProbe(const data_protocol::Probe& probe);
  // Sends `report` to the coordinator of `owner`, with this group as the initiator's.
  void SendReport(const LockOwner& owner, data_protocol::Probe report);
  // Fills `lock_waits` and `blocker_ids`.
  void CollectWaits(GroupActivity& activity);

 private:
  EventLoop& loop_;
  const GroupId group_;
  ProbeSender send_probe_;
  uint64_t last_probe_id_ = 0;
  size_t extra_blocker_count_ = 0;  // Those that probes have followed besides a wait's first one.
  TimePoint count_reset_time_;
  // Until when a row counts as recently in a cycle, by its hash. A collision only adds probes.
  std::array<TimePoint, 1024> cycle_expiry_times_{};
  std::multimap<TransactionId, Watch*> watches_;  // By age.
};

}  // namespace snapshard::datanode
