#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <utility>

#include "common/task.h"
#include "runtime/event_loop.h"
#include "txn/identifiers.h"

namespace snapshard::datanode {

// Lets the parallel tasks of a transaction use all scan threads of an idle primary, but only one at
// a time, in the order of their arrival, while the primary serves writers. A low thread priority
// does not protect those from a scan's use of caches and hardware threads.
class TaskThrottle {
 public:
  // The primary is busy for this duration once it has had this many locking requests within it.
  static constexpr Duration kWindowDuration = std::chrono::milliseconds(500);
  static constexpr uint32_t kBusyRequestCount = 32;

  // The right of one task to compute, until it is destroyed.
  class Permit {
   public:
    Permit(std::shared_ptr<TaskThrottle> throttle, TransactionId transaction_id);
    Permit(const Permit&) = delete;
    ~Permit();

    Task<> WaitForGrant();

   private:
    std::shared_ptr<TaskThrottle> throttle_;  // A request on a worker can outlive its primary.
    std::pair<TransactionId, uint64_t> ticket_;
  };

  explicit TaskThrottle(EventLoop& loop) : loop_(loop) {}

  void CountLockingRequest() {
    if (++locking_request_count_ % kBusyRequestCount != 0) return;
    const TimePoint now = loop_.GetTime();
    if (now < std::exchange(window_end_time_, now + kWindowDuration))
      busy_end_time_ = window_end_time_;
  }

 private:
  EventLoop& loop_;
  uint32_t locking_request_count_ = 0;
  TimePoint window_end_time_ = TimePoint::min();
  TimePoint busy_end_time_ = TimePoint::min();
  std::set<std::pair<TransactionId, uint64_t>> tickets_;
  uint64_t next_ticket_number_ = 0;
  Condition permit_released_{loop_};
};

}  // namespace snapshard::datanode
