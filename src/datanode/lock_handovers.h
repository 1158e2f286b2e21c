#pragma once

#include <string_view>
#include <vector>

#include "datanode/local_transaction.h"

namespace snapshard::datanode {

class TransactionTable;

// Lets a READ COMMITTED statement take a row while its earlier holders commit. Unlike a member of
// CommitChains, the successor survives their aborts: its writes are corrected, and it prepares
// again.
class LockHandovers {
 public:
  explicit LockHandovers(TransactionTable& transactions) : transactions_(transactions) {}

  // Whether `transaction` is in no chain, and small enough to prepare again.
  static bool IsEligible(const LocalTransaction& transaction);
  // Whether no undecided transaction has handed its locks over.
  bool IsEmpty() const { return undecided_count_ == 0; }

  // Has no effect until the coordinator has requested it and the whole prepare is queued.
  void HandOverLocks(LocalTransaction& transaction);
  // If `transaction` has taken `key` over, makes it a successor of the row's undecided holders and
  // of their predecessors. Returns whether there are any.
  bool AddPredecessors(LocalTransaction& transaction, std::string_view key);
  // The same for all its locks, because a cancelled request may have been granted one.
  void AddPredecessorsOfAllLocks(LocalTransaction& transaction);
  // Returns the exclusive holders of `key` that have written it, in the order of their writes.
  std::vector<const LocalTransaction*> ListWriters(std::string_view key) const;
  // Follows the queueing of the decision of `transaction` for the log.
  void ApplyOutcome(LocalTransaction& transaction, bool is_committed);

 private:
  void AddPredecessor(LocalTransaction& transaction, TransactionId predecessor_id);

  TransactionTable& transactions_;
  size_t undecided_count_ = 0;
};

}  // namespace snapshard::datanode
