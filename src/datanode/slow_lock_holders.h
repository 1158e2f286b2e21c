#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "datanode/coordinator_link.h"
#include "datanode/transaction_table.h"
#include "txn/group_protocol.h"

namespace snapshard::datanode {

using CoordinatorLinks = std::map<uint64_t, std::unique_ptr<CoordinatorLink>>;  // By link ID.

// Finds the slow coordinators whose transactions or reservations block those of other coordinators.
class SlowLockHolders {
 public:
  // Called with each heartbeat reply. Closes the links of those that have been blocking for their
  // timeout, which releases their reservations and unprepared locks, and returns their indexes.
  // Only the manager can abort their other transactions.
  std::vector<uint16_t> DisconnectBlockers(
      const group_protocol::SlowCoordinatorTimeouts& slow_coordinators, TimePoint now,
      TransactionTable& transactions, CoordinatorLinks& links);

 private:
  // It spans successive waits, because a client can also starve in a series of short ones that each
  // end in 40001.
  struct BlockingPeriod {
    TimePoint start_time;
    TimePoint end_time;
  };

  std::map<uint16_t, BlockingPeriod> periods_;  // By coordinator index.
};

}  // namespace snapshard::datanode
