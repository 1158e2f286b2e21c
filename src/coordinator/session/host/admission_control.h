#pragma once

#include <boost/intrusive/list.hpp>

#include <cstddef>

#include "runtime/event_loop.h"

namespace snapshard {

// Makes new transactions queue in the coordinator while its event loop is overloaded. A data
// group's overload is the job of its SendWindow.
//
// Without it, overload lengthens every step of every transaction, and so the time for which locks
// are held, until conflicts consume the throughput. A queued transaction has no snapshot and no
// locks. Statements of transactions that have begun never queue.
class AdmissionControl {
 public:
  // Bulk work is paced for this long after a statement has started on the loop.
  static constexpr Duration kContentionWindow = std::chrono::milliseconds(20);
  // It then pauses for this multiple of its duration (journal/backup.md), up to kMaxBulkPause.
  static constexpr int kBulkPauseFactor = 8;
  static constexpr Duration kMaxBulkPause = std::chrono::milliseconds(50);

  // A session's entry in the queue, or its permission to run a statement.
  class Ticket : public boost::intrusive::list_base_hook<> {
   public:
    explicit Ticket(AdmissionControl& control) : control_(control), is_admitted_(control.loop_) {}
    Ticket(const Ticket&) = delete;
    ~Ticket() { Release(); }

    // For a statement of a transaction that has begun. Has no effect if it is acquired or queued.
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
    TimePoint queue_time_;
    bool is_acquired_ = false;
  };

  // When the loop is the bottleneck, open transactions wait in its sockets.
  // `max_turn_admission_count` keeps turns short, and so those few.
  AdmissionControl(EventLoop& loop, size_t max_turn_admission_count);

  // Records that an export has occupied the loop for `duration`, and returns how long it must
  // pause. All exports of the loop share one budget, so that they cannot saturate it.
  Duration ChargeBulkWork(Duration duration);

 private:
  bool HasCapacity() const { return turn_admission_count_ < max_turn_admission_count_; }
  void Admit(Ticket& ticket);
  void AdmitQueuedTickets();
  void EndTurn();

  EventLoop& loop_;
  const size_t max_turn_admission_count_;
  boost::intrusive::list<Ticket> queue_;
  size_t turn_admission_count_ = 0;
  TimePoint contention_end_time_ = TimePoint::min();
  TimePoint bulk_resume_time_ = TimePoint::min();
  DeferredCall admission_call_;
  DeferredCall end_of_turn_call_;
  std::unique_ptr<Timer> next_turn_timer_;
};

}  // namespace snapshard
