#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "replication/replicated_log.h"
#include "txn/identifiers.h"

namespace snapshard::datanode {

struct Spill {
  TransactionId transaction_id = kInvalidTransactionId;
  CommandId command_id = 0;
  std::shared_ptr<const std::string> rows;  // Encoded RowWrites. Empty for a rollback.
};

// The spills that a member keeps in memory during an export, so that a committed bulk load needs no
// scan. It has either all spills of a load or none. No I/O.
class HeldSpills {
 public:
  // A load that would exceed this many bytes in all is dropped.
  static constexpr size_t kMaxSize = size_t{128} << 20;

  // Precedes the first spill of the load. The spills of other loads are ignored.
  void StartLoad(TransactionId transaction_id) { undecided_loads_.try_emplace(transaction_id); }
  void AddSpill(const Spill& spill);
  void RollBack(TransactionId transaction_id, CommandId first_command_id,
                CommandId last_command_id);
  void CommitLoad(TransactionId transaction_id, LogIndex decision_index);
  void DropLoad(TransactionId transaction_id);
  // Drops the loads that have committed up to `decision_index`.
  void ReleaseThrough(LogIndex decision_index);

  // Returns the remaining spills of all loads that have committed in that log entry, or null if one
  // of those loads is not held. Every member that returns a list returns the same one.
  const std::vector<Spill>* FindCommittedSpills(LogIndex decision_index) const;

 private:
  struct CommittedLoads {
    bool is_complete = true;
    std::vector<Spill> spills;
  };

  void SubtractSize(const std::vector<Spill>& spills);

  std::map<TransactionId, std::vector<Spill>> undecided_loads_;
  std::map<LogIndex, CommittedLoads> committed_loads_;
  size_t size_ = 0;  // In bytes.
};

}  // namespace snapshard::datanode
