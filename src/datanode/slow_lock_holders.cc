#include "datanode/slow_lock_holders.h"

#include <algorithm>
#include <set>

#include "common/logging.h"

namespace snapshard::datanode {
namespace {

// A longer time without a blocked transaction ends a BlockingPeriod.
constexpr Duration kMaxGap = std::chrono::seconds(1);

// A transaction waits in a lock's queue, among the claims of a row, or for its predecessors.
std::set<uint64_t> ListBlockerLinks(const LocalTransaction& waiter,
                                    TransactionTable& transactions) {
  std::set<uint64_t> link_ids;
  const LockRequest& request = waiter.lock_request;
  if (request.is_linked() && LockTable::FindBlocker(request) != nullptr) {
    for (const LockOwner* blocker : LockTable::ListBlockers(request))
      link_ids.insert(blocker->link_id);
  }
  for (size_t index = 0; index < waiter.claims.acquisitions.GetSize(); ++index) {
    for (const LockHolder& holder : waiter.claims.acquisitions[index].lock->holders) {
      if (holder.mode > LockMode::kKeyShare) link_ids.insert(holder.owner->link_id);
    }
  }
  for (const TransactionId id : waiter.predecessor_ids) {
    if (const LocalTransaction* predecessor = transactions.Find(id))
      link_ids.insert(predecessor->owner.link_id);
  }
  return link_ids;
}

}  // namespace

std::vector<uint16_t> SlowLockHolders::DisconnectBlockers(
    const group_protocol::SlowCoordinatorTimeouts& slow_coordinators, TimePoint now,
    TransactionTable& transactions, CoordinatorLinks& links) {
  std::erase_if(periods_, [&](const auto& entry) { return now - entry.second.end_time > kMaxGap; });
  if (slow_coordinators.empty()) return {};
  std::map<uint64_t, uint16_t> slow_links;  // The coordinator index of each.
  for (const auto& [link_id, link] : links) {
    const uint16_t index = link->GetPeer().index;
    if (slow_coordinators.contains(index)) slow_links.emplace(link_id, index);
  }

  std::set<uint16_t> blocker_indexes;
  const auto check_waiter = [&](const LocalTransaction& waiter) {
    if (!links.contains(waiter.owner.link_id) || slow_links.contains(waiter.owner.link_id)) return;
    for (const uint64_t link_id : ListBlockerLinks(waiter, transactions)) {
      const auto link = slow_links.find(link_id);
      if (link == slow_links.end()) continue;
      const uint16_t index = link->second;
      BlockingPeriod& period = periods_.try_emplace(index, BlockingPeriod{now}).first->second;
      period = {std::min(period.start_time, waiter.wait_start_time), now};
      if (now - period.start_time >= std::chrono::milliseconds(slow_coordinators.at(index)) &&
          blocker_indexes.insert(index).second)
        LogWarning("closing the links of coordinator-{}: it is slow and blocks others", index);
    }
  };
  for (const TransactionId id : transactions.ListAllIds()) check_waiter(*transactions.Find(id));
  for (const auto& [link_id, link] : links) link->VisitReservations(check_waiter);

  // The other loops' transactions are next in the queue.
  for (const auto& [link_id, index] : slow_links) {
    if (blocker_indexes.contains(index)) links.at(link_id)->Close();
  }
  for (const uint16_t index : blocker_indexes) periods_.erase(index);
  return {blocker_indexes.begin(), blocker_indexes.end()};
}

}  // namespace snapshard::datanode
