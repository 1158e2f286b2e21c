#pragma once

#include <boost/intrusive/list.hpp>

#include <cstddef>

#include "coordinator/session/host/deadline.h"
#include "runtime/event_loop.h"

namespace snapshard {

// Makes new transactions queue in the coordinator while too many statements are running.
//
// Without it, overload lengthens every step of every transaction, and so the time for which locks
// are held, until conflicts consume the throughput. A queued transaction has no snapshot and no
// locks. Statements of transactions that have begun never queue, and a transaction that waits for
// its client does not count.
class AdmissionControl {
 public:
  // A statement stops counting after this long. It is then a report, or waits for a lock or a
  // failover, and must not keep other transactions out.
  static constexpr Duration kMaxCountedDuration = std::chrono::milliseconds(100);

  // Bulk work is paced for this long after a statement has started on the loop.
  static constexpr Duration kContentionWindow = std::chrono::milliseconds(20);
  // It then pauses for this multiple of its duration (journal/backup.md), up to kMaxBulkPause.
  static constexpr int kBulkPauseFactor = 8;
  static constexpr Duration kMaxBulkPause = std::chrono::milliseconds(50);

  // A session's entry in the queue or among the running statements.
  class Ticket : public boost::intrusive::list_base_hook<> {
   public:
    explicit Ticket(AdmissionControl& control) : control_(control), is_admitted_(control.loop_) {}
    Ticket(const Ticket&) = delete;
    ~Ticket() { Release(); }

    // Counts a statement of a transaction that has begun. Has no effect if it is counted or queued.
    void Acquire();
    // For a new transaction. Acquires the ticket and returns true, unless it has to queue.
    bool TryAcquire();
    // After TryAcquire() has returned false. If the task is destroyed, the caller calls Release().
    Task<> WaitForAdmission();
    void Release();

   private:
    friend class AdmissionControl;

    AdmissionControl& control_;
    Condition is_admitted_;
    TimePoint start_time_;
    bool is_queued_ = false;
  };

  // When the loop itself is the bottleneck, open transactions wait in its sockets, where they are
  // not counted. `max_turn_admission_count` keeps turns short, and so those few.
  AdmissionControl(EventLoop& loop, size_t max_running_count, size_t max_turn_admission_count);

  // Records that an export has occupied the loop for `duration`, and returns how long it must
  // pause. All exports of the loop share one budget, so that they cannot saturate it.
  Duration ChargeBulkWork(Duration duration);

 private:
  // Whether a transaction may begin now. Removes the statements that no longer count.
  bool HasCapacity();
  void Admit(Ticket& ticket);
  void AdmitQueuedTickets();
  void EndTurn();

  EventLoop& loop_;
  const size_t max_running_count_;
  const size_t max_turn_admission_count_;
  boost::intrusive::list<Ticket> running_;  // In order of their start.
  boost::intrusive::list<Ticket> queue_;
  size_t turn_admission_count_ = 0;
  TimePoint contention_end_time_ = TimePoint::min();
  TimePoint bulk_resume_time_ = TimePoint::min();
  DeferredCall admission_call_;
  DeferredCall end_of_turn_call_;
  std::unique_ptr<Timer> next_turn_timer_;
  Deadline expiry_deadline_;
};

}  // namespace snapshard
