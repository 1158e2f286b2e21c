#pragma once

#include <cstdint>
#include <list>

#include "common/hash_map.h"
#include "common/status.h"
#include "runtime/event_loop.h"
#include "txn/identifiers.h"

namespace snapshard::datanode {

// Counts, by transaction, the requests that keep their memory until their next chunk is fetched.
// Each is small, so without a limit on their sum one client could take all query memory.
// Many clients could too, so all such requests may hold three quarters of what the other consumers
// leave. Beyond that, those that have waited longest are evicted.
class OpenCursors {
 public:
  static constexpr size_t kMaxCountPerTransaction = 1000;

  // One waiting request, until it is destroyed.
  class Entry {
   public:
    // Notifies `eviction` when it is evicted.
    Entry(OpenCursors& cursors, TransactionId transaction_id, int64_t memory_size,
          Condition& eviction);
    Entry(const Entry&) = delete;
    ~Entry();

    // Returns 54000 or 53200 if the transaction's waiting requests are too many or too large.
    Status CheckLimits() const;
    // If so, the request must fail with 53200.
    bool IsEvicted() const { return is_evicted_; }

   private:
    void LeaveEvictionQueue();

    OpenCursors& cursors_;
    TransactionId transaction_id_;
    int64_t memory_size_;
    Condition& eviction_;
    std::list<Entry*>::iterator queue_position_;
    bool is_evicted_ = false;
  };

 private:
  struct Usage {
    size_t count = 0;
    int64_t memory_size = 0;
  };

  HashMap<TransactionId, Usage> usages_;
  std::list<Entry*> eviction_queue_;  // Oldest first.
  int64_t evictable_size_ = 0;
};

}  // namespace snapshard::datanode
