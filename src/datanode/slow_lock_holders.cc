#include "datanode/slow_lock_holders.h"

#include <algorithm>
#include <set>

#include "common/logging.h"

namespace snapshard::datanode {
namespace {

// It is below the timeout of a wait for a predecessor, after which the retry starts a new wait.
constexpr Duration kMinWaiterAge = std::chrono::milliseconds(500);

// A transaction waits in a lock's queue, among the claims of a row, or for its predecessors.
void AddBlockerLinks(const LocalTransaction& waiter, TransactionTable& transactions,
                     std::set<uint64_t>& link_ids) {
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
}

}  // namespace

std::vector<uint16_t> DisconnectSlowLockHolders(std::span<const uint16_t> slow_indexes,
                                                TimePoint now, TransactionTable& transactions,
                                                CoordinatorLinks& links) {
  if (slow_indexes.empty()) return {};
  std::map<uint64_t, uint16_t> slow_links;  // The coordinator index of each.
  for (const auto& [link_id, link] : links) {
    const uint16_t index = link->GetPeer().index;
    if (std::ranges::count(slow_indexes, index) > 0) slow_links.emplace(link_id, index);
  }

  std::set<uint64_t> blocker_link_ids;
  const auto add_blocker_links = [&](const LocalTransaction& waiter) {
    const uint64_t link_id = waiter.owner.link_id;
    if (now - waiter.start_time >= kMinWaiterAge && links.contains(link_id) &&
        !slow_links.contains(link_id))
      AddBlockerLinks(waiter, transactions, blocker_link_ids);
  };
  for (const TransactionId id : transactions.ListAllIds())
    add_blocker_links(*transactions.Find(id));
  for (const auto& [link_id, link] : links) link->VisitReservations(add_blocker_links);

  std::set<uint16_t> blocker_indexes;
  for (const auto& [link_id, index] : slow_links) {
    if (blocker_link_ids.contains(link_id) && blocker_indexes.insert(index).second)
      LogWarning("closing the links of coordinator-{}: it is slow and blocks others", index);
  }
  // The other loops' transactions are next in the queue.
  for (const auto& [link_id, index] : slow_links) {
    if (blocker_indexes.contains(index)) links.at(link_id)->Close();
  }
  return {blocker_indexes.begin(), blocker_indexes.end()};
}

}  // namespace snapshard::datanode
