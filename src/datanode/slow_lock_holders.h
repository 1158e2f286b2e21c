#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "datanode/coordinator_link.h"
#include "datanode/transaction_table.h"

namespace snapshard::datanode {

using CoordinatorLinks = std::map<uint64_t, std::unique_ptr<CoordinatorLink>>;  // By link ID.

// Finds those of the coordinators `slow_indexes` whose transaction or reservation blocks one of a
// coordinator that is not slow, and that started 0.5 s before `now` or earlier. Closes their links,
// which releases their reservations and unprepared locks, and returns their indexes. Only the
// manager can abort their other transactions.
std::vector<uint16_t> DisconnectSlowLockHolders(std::span<const uint16_t> slow_indexes,
                                                TimePoint now, TransactionTable& transactions,
                                                CoordinatorLinks& links);

}  // namespace snapshard::datanode
