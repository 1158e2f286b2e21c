#pragma once

#include <absl/container/btree_set.h>
#include <boost/intrusive/set.hpp>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "common/functional.h"
#include "common/hash_map.h"
#include "common/segmented_vector.h"
#include "txn/identifiers.h"
#include "txn/shard_access.h"

namespace snapshard::datanode {

struct RowLock;

// One attempt of a transaction, its claims, or a reservation for its next attempt. It must outlive
// its locks, unless the table is destroyed with it.
//
// A claim is an exclusive lock that is shared with other claims and with the row's chain. It is the
// right to join that chain later without a wait for any other kind of holder. An increment lock is
// a claim that is shared only with other increment locks, and with the chain members that they
// became.
struct LockOwner {
  struct Acquisition {
    RowLock* lock;
    std::optional<LockMode> previous_mode;
  };

  // The positions of claims follow those of all chain members.
  static constexpr uint64_t kFirstClaimPosition = uint64_t{1} << 62;
  static constexpr uint64_t kUnorderedClaimPosition = UINT64_MAX - 1;
  static constexpr uint64_t kNotChained = UINT64_MAX;

  bool IsChained() const { return chain_position < kFirstClaimPosition; }
  bool IsClaim() const { return !IsChained() && chain_position != kNotChained; }
  TransactionId GetQueueRank() const {
    return has_priority ? 0 : age;
  }  // The lowest is served first.

  TransactionId transaction_id = kInvalidTransactionId;
  TransactionId age = kInvalidTransactionId;  // The ID of the first attempt. Lower is older.
  uint64_t link_id = 0;                       // 0 if an earlier primary prepared it.
  // Its locks exclude only the owners of other ages.
  bool is_reservation = false;
  bool is_revocable = false;                  // As in data_protocol::ReserveRow.
  bool is_releasing = false;                  // Its end or a rollback releases its locks in slices.
  bool has_priority = false;                  // As in data_protocol::PrioritizeLocks.
  bool closes_chains = false;                 // Set by LockTable::CloseChains().
  uint64_t arrival_index = 0;                 // Set by its first LockTable::Acquire().
  uint64_t chain_position = kNotChained;      // Changed by AppendToChains() and OrderClaims().
  SegmentedVector<Acquisition> acquisitions;  // Maintained by the LockTable, oldest first.
  size_t total_key_size = 0;                  // Of its locks. Maintained by the LockTable.
};

struct LockHolder {
  // The strongest mode first; then the end of the chain, the oldest age, and the latest attempt.
  bool operator<(const LockHolder& other) const {
    return std::tie(other.mode, other.owner->chain_position, owner->age,
                    other.owner->transaction_id) <
           std::tie(mode, owner->chain_position, other.owner->age, owner->transaction_id);
  }

  mutable const LockOwner* owner;
  LockMode mode;
  // For the owner's use: the fields of a RowWrite that follow from the row that it has locked.
  mutable int64_t key_writer_offset = 0;
  mutable uint64_t predecessor = 0;
  bool is_increment = false;  // Its mode was granted with LockBypass::kIncrements or above.
};

enum class LockResult : uint8_t {
  kGranted,
  kWaiting,
  kUnavailable,  // There is a conflicting holder, and the request does not wait.
  // These are set by the DeadlockDetector. In the second case a transaction of the cycle did not
  // lock its rows in the order of its statements, so the application may not be at fault.
  kDeadlock,
  kDeadlockAfterReordering,
};

// The exclusive holders that a request does not wait for.
enum class LockBypass : uint8_t {
  kNone,
  // These two apply unless the chain is closed, or an older request waits that bypasses less or is
  // for an increment lock. No claim bypasses an increment lock.
  kChain,
  kChainAndClaims,
  kChainAndClaimsAlways,  // For a transaction whose claims are next in order. It never waits.
  // As the previous two, but only for the holders with LockHolder::is_increment.
  kIncrements,
  kIncrementsAlways,
};

// Destroying a request that waits withdraws it.
struct LockRequest
    : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  // Oldest first within a queue, so that a retry returns to the position of its first attempt.
  bool operator<(const LockRequest& other) const {
    return std::pair(queue_index, owner->GetQueueRank()) <
           std::pair(other.queue_index, other.owner->GetQueueRank());
  }

  // Ends the wait.
  void Complete(LockResult final_result) {
    unlink();
    result = final_result;
    handle_result();
  }

  LockOwner* owner = nullptr;
  LockMode mode = LockMode::kUpdate;
  bool may_wait = true;
  LockBypass bypass = LockBypass::kNone;  // Any other value requires an exclusive `mode`.
  // Called when `result` changes from kWaiting. It must not call the LockTable.
  Function<void()> handle_result;

  // Set by the LockTable.
  LockResult result = LockResult::kWaiting;
  RowLock* lock = nullptr;  // Valid while the request waits.
  // If the first request of a queue cannot be granted, neither can the others.
  uint8_t queue_index = 0;
};

struct RowLock {
  bool IsContended() const { return holders.size() > 1 || !waiters.empty(); }

  std::string key;
  size_t hash = 0;
  uint32_t chain_length = 0;
  uint32_t claim_count = 0;
  uint32_t closing_member_count = 0;  // The chain grows only while it is 0.
  // Never empty. Equal holders are a transaction and its spilled batches or late requests.
  absl::btree_multiset<LockHolder> holders;
  boost::intrusive::multiset<LockRequest, boost::intrusive::constant_time_size<false>> waiters;
};

// The row locks of one group. A state machine without I/O. A request waits only for holders, never
// for other waiters. A grant or a release examines a bounded number of holders and waiters.
class LockTable {
 public:
  // `handle_first_claim` is called with the first ordered claim of a row whose holders have
  // changed. It must not change the table.
  explicit LockTable(Function<void(const LockOwner&)> handle_first_claim = nullptr)
      : handle_first_claim_(std::move(handle_first_claim)) {}

  // Sets and returns request.result. Requires: the owner has no other request that waits.
  LockResult Acquire(std::string_view key, LockRequest& request);

  // Records a lock that `owner` has implicitly, without a check for conflicts. Requires: `owner`
  // runs no request, and no other owner has a conflicting lock, except in a chain with `owner`.
  void Restore(std::string_view key, LockOwner& owner, LockMode mode);

  // Undoes the acquisitions of `owner` after its first `acquisition_count`, and serves the waiters
  // oldest first.
  void ReleaseAfter(LockOwner& owner, size_t acquisition_count);

  // Undoes the last acquisition of `key` by `owner`, unless it is among its first
  // `acquisition_count`. The other acquisitions keep their order.
  void UndoAcquisition(std::string_view key, LockOwner& owner, size_t acquisition_count);

  // Makes `owner` the last member of the chain of each row that it holds exclusively. Requires:
  // `owner` acquires no further lock.
  void AppendToChains(LockOwner& owner);
  // Moves the claims of `owner` to `timestamp`, which no other claim has, or behind all that have
  // one.
  void OrderClaims(LockOwner& owner, std::optional<uint64_t> timestamp);
  // Whether no claim precedes those of `owner` on any row, and none of their chains is full or
  // closed.
  static bool AreClaimsNext(const LockOwner& owner);
  // Closes the chains of `owner` until it has released its locks.
  static void CloseChains(LockOwner& owner);
  static bool IsInChain(const RowLock& lock, const LockOwner& owner);
  // Returns the last member before `owner`, or of the whole chain if `owner` is not chained, or
  // null.
  const LockOwner* FindPrecedingChainMember(std::string_view key, const LockOwner& owner) const;

  // Whether several requests wait for one of the latest locks of `owner`. The time for which it
  // holds that lock then bounds their throughput.
  static bool HasLongQueue(const LockOwner& owner);

  // Moves `request`, if it waits, and the later requests of its owner to the head of their queues.
  static void PrioritizeOwner(LockRequest& request);

  // Passes the lock of a spilled row to its batch. Requires: the last acquisition of `source` is a
  // new lock, and the owners have the same ID and age.
  static void TransferLastLock(LockOwner& source, LockOwner& target);

  // Returns a holder that conflicts with a waiting request, and if possible one outside the chain.
  // It prefers the earliest arrival, so that a deadlock victim that keeps returning to a shared
  // lock does not hide a cycle through another holder.
  static const LockOwner* FindBlocker(const LockRequest& request);
  // Returns all such holders outside the chain, or else FindBlocker(). Requires: that is not null.
  static std::vector<const LockOwner*> ListBlockers(const LockRequest& request);
  // Returns the blockers of a request that has just started to wait, unless its queue has another
  // request, which has the same ones. A claim never waits for another claim.
  static std::vector<const LockOwner*> ListNewlyAwaitedOwners(const LockRequest& request);
  // Whether a request that may conflict with the last acquisition of `owner` waits for that row.
  static bool IsLastLockAwaited(const LockOwner& owner);
  // Grants a waiting request that has no blocker. A request can be left so if the row is reserved
  // for its age while it waits, or if an older waiter withdraws.
  static void GrantIfUnblocked(LockRequest& request);
  // Returns the younger claims without a timestamp that a waiting request cannot bypass.
  static std::vector<const LockOwner*> ListRevocableClaims(const LockRequest& request);
  // Whether `owner` holds `key` in LockMode::kShare or a stronger mode.
  bool ExcludesWriters(std::string_view key, const LockOwner& owner) const;
  // Requires: `key` has a holder.
  bool HasSeveralClaims(std::string_view key) const;
  // Returns null if nobody holds `key`.
  const LockOwner* FindFirstOwner(std::string_view key) const;
  // Returns null if `owner` does not hold `key`. The next change invalidates the result.
  const LockHolder* FindHolder(std::string_view key, const LockOwner& owner) const;
  static const LockHolder* FindHolder(const RowLock& lock, const LockOwner& owner);

  size_t CountLocks() const;

 private:
  // Has the hash inline, so that growing the table reads no key.
  struct Slot {
    size_t hash;
    std::unique_ptr<RowLock> lock;
  };

  struct SearchKey {
    size_t hash;
    std::string_view key;
  };

  struct SlotTraits {
    using is_transparent = void;
    size_t operator()(const auto& value) const { return value.hash; }
    bool operator()(const SearchKey& left, const Slot& right) const {
      return left.hash == right.hash && left.key == right.lock->key;
    }
    bool operator()(const Slot& left, const Slot& right) const {
      return (*this)(SearchKey{left.hash, left.lock->key}, right);
    }
  };

  RowLock* FindLock(const SearchKey& key) const;
  RowLock& GetOrCreateLock(std::string_view key);
  void RemoveLock(const RowLock& lock);
  void MoveHolders(LockOwner& owner, uint64_t chain_position);
  void ServeWaiters(RowLock& lock);

  Function<void(const LockOwner&)> handle_first_claim_;

  // Partitioned by hash, so that one rehash moves only a small part of millions of locks. With
  // more partitions, the few hundred locks of ordinary traffic no longer stay in the CPU's cache.
  static constexpr size_t kPartitionCount = 64;
  std::array<boost::unordered_flat_set<Slot, SlotTraits, SlotTraits>, kPartitionCount> partitions_;
  uint64_t last_chain_position_ = 0;
  uint64_t last_arrival_index_ = 0;
};

}  // namespace snapshard::datanode
