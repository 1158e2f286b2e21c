#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <utility>

#include "common/task.h"
#include "runtime/event_loop.h"
#include "txn/identifiers.h"

namespace snapshard::datanode {

// Lets the parallel tasks of a transaction use all scan threads of an idle primary, half of them
// while it serves writers, and one while it is overloaded, in the order of their arrival. A low
// thread priority does not protect writers from a scan's use of caches and hardware threads.
class TaskThrottle {
 public:
  // The primary is busy, or overloaded, for this duration once it has had that many locking
  // requests within it.
  static constexpr Duration kWindowDuration = std::chrono::milliseconds(500);
  static constexpr uint32_t kBusyRequestCount = 32;
  static constexpr uint32_t kOverloadRequestCount = 4096;

  // The right of one task to compute, until it is destroyed.
  class Permit {
   public:
    Permit(std::shared_ptr<TaskThrottle> throttle, TransactionId transaction_id);
    Permit(const Permit&) = delete;
    ~Permit();

    Task<> WaitForGrant(int scan_thread_count);

   private:
    std::shared_ptr<TaskThrottle> throttle_;  // A request on a worker can outlive its primary.
    std::pair<TransactionId, uint64_t> ticket_;
  };

  explicit TaskThrottle(EventLoop& loop) : loop_(loop) {}

  void CountLockingRequest() {
    if (++locking_request_count_ % kBusyRequestCount != 0) return;
    const TimePoint now = loop_.GetTime();
    busy_period_.EndWindow(now);
    if (locking_request_count_ % kOverloadRequestCount == 0) overload_period_.EndWindow(now);
  }

 private:
  // Lasts while each fixed number of requests takes less than kWindowDuration.
  struct LoadPeriod {
    void EndWindow(TimePoint now) {
      if (now < std::exchange(window_end_time, now + kWindowDuration)) end_time = window_end_time;
    }

    TimePoint window_end_time = TimePoint::min();
    TimePoint end_time = TimePoint::min();
  };

  bool MayRun(std::pair<TransactionId, uint64_t> ticket, int scan_thread_count) const;

  EventLoop& loop_;
  uint32_t locking_request_count_ = 0;
  LoadPeriod busy_period_;
  LoadPeriod overload_period_;
  std::set<std::pair<TransactionId, uint64_t>> tickets_;
  uint64_t next_ticket_number_ = 0;
  Condition permit_released_{loop_};
};

}  // namespace snapshard::datanode
