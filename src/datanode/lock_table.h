#pragma once

#include <absl/container/inlined_vector.h>
#include <boost/intrusive/list.hpp>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/functional.h"
#include "common/hash_map.h"
#include "txn/group_activity.h"
#include "txn/identifiers.h"
#include "txn/shard_access.h"
#include "txn/snapshot.h"

namespace snapshard::datanode {

struct RowLock;

// One attempt of a transaction, or a reservation of one row in LockMode::kUpdate for its next
// attempt. It must outlive its locks, unless the table is destroyed with it.
struct LockOwner {
  struct Acquisition {
    RowLock* lock;
    std::optional<LockMode> previous_mode;
  };

  TransactionId transaction_id = kInvalidTransactionId;  // Invalid for a reservation.
  TransactionId age = kInvalidTransactionId;             // Lower is older.
  // Its outcome is known, so it never waits again and anyone may wait for it.
  bool is_finished = false;
  // It neither holds nor requests a lock on another group.
  bool has_no_other_locks = false;
  // It holds locks that are not among its acquisitions.
  bool has_spilled_rows = false;
  std::vector<Acquisition> acquisitions;  // Maintained by the LockTable, oldest first.
};

struct LockHolder {
  LockOwner* owner;
  LockMode mode;
  // For the owner's use: the fields of a RowWrite that follow from the row that it has locked.
  int64_t key_writer_offset = 0;
  uint64_t predecessor = 0;
};

enum class LockResult : uint8_t {
  kGranted,
  kWaiting,
  kMustAbort,    // Waiting could deadlock.
  kUnavailable,  // There is a conflicting holder, and the request does not wait.
};

// Destroying a request that waits withdraws it.
struct LockRequest
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  LockOwner* owner = nullptr;
  LockMode mode = LockMode::kUpdate;
  bool may_wait = true;
  // Otherwise kGranted only says that it reached the head of the queue and met no conflict.
  bool takes_lock = true;
  // The owner's snapshot, if it has one. A holder that has finished in it never waits again.
  const Snapshot* snapshot = nullptr;
  // Called when `result` changes from kWaiting. It must not call the LockTable.
  Function<void()> handle_result;

  // Set by the LockTable.
  LockResult result = LockResult::kWaiting;
  RowLock* lock = nullptr;  // Valid while the request waits.
};

struct RowLock {
  std::string key;
  size_t hash = 0;
  absl::InlinedVector<LockHolder, 1> holders;  // Never empty.
  // Oldest first, so that a retry returns to the position of its first attempt.
  boost::intrusive::list<LockRequest, boost::intrusive::constant_time_size<false>> waiters;
};

// The row locks of one group, with wait-die deadlock avoidance. A state machine without I/O.
//
// A request waits only for holders, never for other waiters. It may wait for a holder that is not
// older, or that has finished; or for any holder if its owner holds no lock at all. No cycle can
// consist of such edges. Waiters are evaluated again whenever the holders change.
class LockTable {
 public:
  // Sets and returns request.result. A reservation of the owner's age on `key` is replaced by the
  // lock. Requires: the owner has no other request that waits.
  LockResult Acquire(std::string_view key, LockRequest& request);

  // Evaluates `request` again, if it waits, after its owner has lost has_no_other_locks.
  void ReviewRequest(LockRequest& request);

  // Grants a lock regardless of other holders: for a transaction that an earlier primary prepared,
  // or that has spilled the row.
  void Restore(std::string_view key, LockOwner& owner, LockMode mode);

  // Undoes the acquisitions of `owner` after its first `acquisition_count`, and serves the waiters
  // oldest first.
  void ReleaseAfter(LockOwner& owner, size_t acquisition_count);

  // Passes the lock of a spilled row to its batch.
  // Requires: the last acquisition of `source` is a new lock, and the owners have the same age.
  static void TransferLastLock(LockOwner& source, LockOwner& target);

  // Returns null if nobody holds `key`.
  const LockOwner* FindFirstOwner(std::string_view key) const;
  // Returns null if `owner` does not hold `key`. The next change invalidates the result.
  LockHolder* FindHolder(std::string_view key, const LockOwner& owner);
  static LockHolder* FindHolder(RowLock& lock, const LockOwner& owner);

  size_t GetLockCount() const { return locks_.size(); }
  // Visits every lock.
  std::vector<GroupActivity::LockWait> ListWaits() const;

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
  // Returns whether there was one.
  bool RemoveReservation(RowLock& lock, TransactionId age);
  LockResult EvaluateRequest(const RowLock& lock, const LockRequest& request) const;
  void GrantLock(RowLock& lock, LockOwner& owner, LockMode mode);
  void UndoLastAcquisition(LockOwner& owner);
  // Also removes `lock` if it is no longer held.
  void ServeWaiters(RowLock& lock);

  boost::unordered_flat_set<Slot, SlotTraits, SlotTraits> locks_;
  HashMap<TransactionId, uint32_t> reservation_counts_;  // By age.
};

}  // namespace snapshard::datanode
