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

// Finds the `slow_coordinators` whose transaction or reservation blocks one of a coordinator that
// is not slow, which started at least their timeout before `now`. Closes their links, which
// releases their reservations and unprepared locks, and returns their indexes. Only the manager can
// abort their other transactions.
std::vector<uint16_t> DisconnectSlowLockHolders(
    const group_protocol::SlowCoordinatorTimeouts& slow_coordinators, TimePoint now,
    TransactionTable& transactions, CoordinatorLinks& links);

}  // namespace snapshard::datanode
