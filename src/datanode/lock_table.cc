#include "datanode/lock_table.h"

#include <boost/endian/conversion.hpp>
#include <xxhash.h>

#include <algorithm>

namespace snapshard::datanode {
namespace {

// PostgreSQL's conflict table is a triangle: the modes' ranks add up to at least kUpdate's.
bool AreConflicting(LockMode left, LockMode right) {
  return static_cast<int>(left) + static_cast<int>(right) >= static_cast<int>(LockMode::kUpdate);
}

// A table that has grown beyond this shrinks when it is nearly empty.
constexpr size_t kMaxIdleBucketCount = size_t{1} << 17;

size_t HashKey(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

bool IsReservation(const LockOwner& owner) { return owner.transaction_id == kInvalidTransactionId; }

bool HasFinished(const LockOwner& holder, const Snapshot* snapshot) {
  return holder.is_finished || (!IsReservation(holder) && snapshot != nullptr &&
                                snapshot->IsVisible(holder.transaction_id));
}

// Most requests are the youngest, so the search starts at the tail.
void EnqueueRequest(RowLock& lock, LockRequest& request) {
  const auto predecessor = std::find_if(
      lock.waiters.rbegin(), lock.waiters.rend(),
      [&](const LockRequest& waiter) { return waiter.owner->age <= request.owner->age; });
  lock.waiters.insert(predecessor.base(), request);
}

void CompleteRequest(LockRequest& request, LockResult result) {
  request.unlink();
  request.result = result;
  request.handle_result();
}

}  // namespace

LockResult LockTable::Acquire(std::string_view key, LockRequest& request) {
  RowLock& lock = GetOrCreateLock(key);
  const bool was_reserved =
      !IsReservation(*request.owner) && RemoveReservation(lock, request.owner->age);
  request.result = EvaluateRequest(lock, request);
  if (request.result == LockResult::kWaiting) {
    request.lock = &lock;
    EnqueueRequest(lock, request);
  } else if (request.result == LockResult::kGranted && request.takes_lock) {
    GrantLock(lock, *request.owner, request.mode);
  }
  // Otherwise the holders have not changed, and a long queue need not be visited.
  if (was_reserved || request.result == LockResult::kGranted) ServeWaiters(lock);
  return request.result;
}

void LockTable::ReviewRequest(LockRequest& request) {
  if (request.is_linked() && EvaluateRequest(*request.lock, request) == LockResult::kMustAbort) {
    CompleteRequest(request, LockResult::kMustAbort);
  }
}

void LockTable::Restore(std::string_view key, LockOwner& owner, LockMode mode) {
  RowLock& lock = GetOrCreateLock(key);
  GrantLock(lock, owner, mode);
  ServeWaiters(lock);
}

void LockTable::ReleaseAfter(LockOwner& owner, size_t acquisition_count) {
  while (owner.acquisitions.size() > acquisition_count) {
    RowLock& lock = *owner.acquisitions.back().lock;
    UndoLastAcquisition(owner);
    ServeWaiters(lock);
  }
}

void LockTable::TransferLastLock(LockOwner& source, LockOwner& target) {
  const LockOwner::Acquisition acquisition = source.acquisitions.back();
  CHECK(!acquisition.previous_mode);
  source.acquisitions.pop_back();
  source.has_spilled_rows = true;
  target.acquisitions.push_back(acquisition);
  FindHolder(*acquisition.lock, source)->owner = &target;
}

const LockOwner* LockTable::FindFirstOwner(std::string_view key) const {
  const RowLock* lock = FindLock({HashKey(key), key});
  return lock == nullptr ? nullptr : lock->holders.front().owner;
}

LockHolder* LockTable::FindHolder(std::string_view key, const LockOwner& owner) {
  RowLock* lock = FindLock({HashKey(key), key});
  return lock == nullptr ? nullptr : FindHolder(*lock, owner);
}

LockHolder* LockTable::FindHolder(RowLock& lock, const LockOwner& owner) {
  auto* holder = std::ranges::find(lock.holders, &owner, &LockHolder::owner);
  return holder == lock.holders.end() ? nullptr : holder;
}

RowLock* LockTable::FindLock(const SearchKey& key) const {
  const auto slot = locks_.find(key);
  return slot == locks_.end() ? nullptr : slot->lock.get();
}

RowLock& LockTable::GetOrCreateLock(std::string_view key) {
  const size_t hash = HashKey(key);
  if (RowLock* lock = FindLock({hash, key})) return *lock;
  auto lock = std::make_unique<RowLock>();
  lock->key = key;
  lock->hash = hash;
  return *locks_.insert(Slot{hash, std::move(lock)}).first->lock;
}

bool LockTable::RemoveReservation(RowLock& lock, TransactionId age) {
  // A reservation conflicts with every mode, so it is the only holder.
  if (lock.holders.empty()) return false;
  LockOwner& owner = *lock.holders.front().owner;
  if (!IsReservation(owner) || owner.age != age) return false;
  UndoLastAcquisition(owner);
  return true;
}

LockResult LockTable::EvaluateRequest(const RowLock& lock, const LockRequest& request) const {
  const LockOwner& owner = *request.owner;
  LockResult result = LockResult::kGranted;
  for (const LockHolder& holder : lock.holders) {
    if (holder.owner == &owner || !AreConflicting(holder.mode, request.mode)) continue;
    if (!request.may_wait) return LockResult::kUnavailable;
    result = LockResult::kWaiting;
    // An equal age means an aborted earlier attempt, or a batch that the owner is spilling.
    if (owner.age <= holder.owner->age || HasFinished(*holder.owner, request.snapshot)) continue;
    const bool holds_no_lock = owner.has_no_other_locks && owner.acquisitions.empty() &&
                               !owner.has_spilled_rows && !reservation_counts_.contains(owner.age);
    if (!holds_no_lock) return LockResult::kMustAbort;
  }
  return result;
}

void LockTable::GrantLock(RowLock& lock, LockOwner& owner, LockMode mode) {
  LockHolder* holder = FindHolder(lock, owner);
  if (holder == nullptr) {
    owner.acquisitions.push_back({&lock, std::nullopt});
    lock.holders.push_back({&owner, mode});
    if (IsReservation(owner)) ++reservation_counts_[owner.age];
  } else if (holder->mode < mode) {
    owner.acquisitions.push_back({&lock, holder->mode});
    holder->mode = mode;
  }
}

void LockTable::UndoLastAcquisition(LockOwner& owner) {
  const auto [lock, previous_mode] = owner.acquisitions.back();
  owner.acquisitions.pop_back();
  LockHolder* holder = FindHolder(*lock, owner);
  if (previous_mode) {
    holder->mode = *previous_mode;
    return;
  }
  lock->holders.erase(holder);
  if (IsReservation(owner) && --reservation_counts_[owner.age] == 0) {
    reservation_counts_.erase(owner.age);
  }
}

void LockTable::ServeWaiters(RowLock& lock) {
  // A grant adds a holder, so the decision on the remaining waiters needs a second pass.
  for (const LockResult decision : {LockResult::kGranted, LockResult::kMustAbort}) {
    for (auto position = lock.waiters.begin(); position != lock.waiters.end();) {
      LockRequest& request = *position++;
      if (EvaluateRequest(lock, request) != decision) continue;
      if (decision == LockResult::kGranted && request.takes_lock) {
        GrantLock(lock, *request.owner, request.mode);
      }
      CompleteRequest(request, decision);
      // That mode conflicts with every other request.
      if (decision == LockResult::kGranted && request.takes_lock &&
          request.mode == LockMode::kUpdate)
        break;
    }
  }
  if (!lock.holders.empty()) return;
  locks_.erase(locks_.find(SearchKey{lock.hash, lock.key}));
  if (locks_.bucket_count() > kMaxIdleBucketCount && locks_.size() < locks_.bucket_count() / 256) {
    locks_.rehash(0);
  }
}

std::vector<GroupActivity::LockWait> LockTable::ListWaits() const {
  const auto get_id = [](const LockOwner& owner) {
    return owner.transaction_id != kInvalidTransactionId ? owner.transaction_id : owner.age;
  };
  std::vector<GroupActivity::LockWait> waits;
  for (const Slot& slot : locks_) {
    for (const LockRequest& waiter : slot.lock->waiters) {
      const StorageId storage_id = boost::endian::load_big_u32(
          reinterpret_cast<const unsigned char*>(slot.lock->key.data()));
      for (const LockHolder& holder : slot.lock->holders) {
        if (holder.owner == waiter.owner) continue;
        waits.push_back({get_id(*waiter.owner), get_id(*holder.owner), storage_id});
      }
    }
  }
  return waits;
}

}  // namespace snapshard::datanode
