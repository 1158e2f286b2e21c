#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "common/task.h"
#include "runtime/event_loop.h"
#include "txn/identifiers.h"

namespace snapshard {

// Limits the concurrent transactions of each role in one process. Thread-safe.
class RoleQueues {
 public:
  // A session's entry in the queue of its role, and then its permission to run transactions.
  // Tickets are admitted in the order of their creation. Only the thread of `loop` uses it.
  class Ticket {
   public:
    // It is admitted once fewer than `limit` tickets of the role precede it. Requires: limit > 0.
    Ticket(RoleQueues& queues, EventLoop& loop, ObjectId role_id, size_t limit);
    Ticket(const Ticket&) = delete;
    ~Ticket();

    bool IsAdmitted() const;
    Task<> WaitForAdmission();

   private:
    RoleQueues& queues_;
    EventLoop& loop_;
    const ObjectId role_id_;
    const size_t limit_;
    const std::shared_ptr<Condition> admission_;
    // Guarded by the mutex of `queues_`.
    bool is_admitted_ = false;
    std::list<Ticket*>::iterator position_;  // Valid until it is admitted.
  };

 private:
  struct Queue {
    size_t admitted_count = 0;
    std::list<Ticket*> waiting_tickets;
  };

  std::mutex mutex_;
  std::map<ObjectId, Queue> queues_;  // Only those with a ticket.
};

}  // namespace snapshard
