#pragma once

#include <cstdint>

#include "common/hash_map.h"
#include "common/status.h"
#include "txn/identifiers.h"

namespace snapshard::datanode {

// Counts, by transaction, the requests that keep their memory until their next chunk is fetched.
// Each is small, so without a limit on their sum one client could take all query memory.
class OpenCursors {
 public:
  static constexpr size_t kMaxCountPerTransaction = 1000;

  // One waiting request, until it is destroyed.
  class Entry {
   public:
    Entry(OpenCursors& cursors, TransactionId transaction_id, int64_t memory_size);
    Entry(const Entry&) = delete;
    ~Entry();

    // Returns 54000 or 53200 if the transaction's waiting requests are too many or too large.
    Status CheckLimits() const;

   private:
    OpenCursors& cursors_;
    TransactionId transaction_id_;
    int64_t memory_size_;
  };

 private:
  struct Usage {
    size_t count = 0;
    int64_t memory_size = 0;
  };

  HashMap<TransactionId, Usage> usages_;
};

}  // namespace snapshard::datanode
