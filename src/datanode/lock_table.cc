#include "datanode/lock_table.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <limits>

#include "common/metrics.h"

namespace snapshard::datanode {
namespace {

// A partition that has grown beyond this shrinks when it is nearly empty.
constexpr size_t kMaxIdleBucketCount = size_t{1} << 10;
constexpr std::array kLockModes = {LockMode::kKeyShare, LockMode::kShare, LockMode::kNoKeyUpdate,
                                   LockMode::kUpdate};

Counter examined_waiter_counter("data_lock_waiter_checks_total",
                                "Waiting lock requests that were examined after a release.");

// PostgreSQL's conflict table is a triangle: the modes' ranks add up to at least kUpdate's.
bool AreConflicting(LockMode left, LockMode right) {
  return static_cast<int>(left) + static_cast<int>(right) >= static_cast<int>(LockMode::kUpdate);
}

size_t HashKey(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

// The requests of one mode are blocked by the same holders, unless some of those have the request's
// own age. Two such upgrades block each other.
uint8_t ComputeQueueIndex(const LockRequest& request) {
  const LockOwner first_of_age{.transaction_id = std::numeric_limits<TransactionId>::max(),
                               .age = request.owner->age};
  const bool is_upgrade = std::ranges::any_of(kLockModes, [&](LockMode mode) {
    const auto holder = request.lock->holders.lower_bound(LockHolder{&first_of_age, mode});
    return holder != request.lock->holders.end() && holder->owner->age == request.owner->age &&
           AreConflicting(holder->mode, request.mode);
  });
  return 2 * static_cast<int>(request.mode) + (is_upgrade ? 1 : 0);
}

void EnqueueRequest(LockRequest& request) {
  request.queue_index = ComputeQueueIndex(request);
  request.lock->waiters.insert(request);
}

void ChangeMode(RowLock& lock, LockHolder holder, LockMode mode) {
  lock.holders.erase(holder);
  holder.mode = mode;
  lock.holders.insert(holder);
}

void GrantLock(RowLock& lock, LockOwner& owner, LockMode mode) {
  const LockHolder* holder = LockTable::FindHolder(lock, owner);
  if (holder == nullptr) {
    owner.acquisitions.push_back({&lock, std::nullopt});
    CHECK(lock.holders.insert({&owner, mode}).second);
  } else if (holder->mode < mode) {
    owner.acquisitions.push_back({&lock, holder->mode});
    ChangeMode(lock, *holder, mode);
  }
}

// Returns the oldest waiter that conflicts with no holder, or null.
LockRequest* FindGrantableWaiter(RowLock& lock) {
  const auto is_in_later_queue = [](uint8_t queue_index, const LockRequest& request) {
    return queue_index < request.queue_index;
  };
  LockRequest* oldest = nullptr;
  for (auto position = lock.waiters.begin(); position != lock.waiters.end();) {
    examined_waiter_counter.Increment();
    LockRequest& head = *position;
    // The release of a reservation can leave a request in a queue of upgrades.
    if (head.queue_index % 2 == 1 && ComputeQueueIndex(head) != head.queue_index) {
      head.unlink();
      EnqueueRequest(head);
      position = lock.waiters.begin();
      continue;
    }
    position = lock.waiters.upper_bound(head.queue_index, is_in_later_queue);
    if (oldest != nullptr && oldest->owner->age <= head.owner->age) continue;
    if (LockTable::FindBlocker(head) == nullptr) oldest = &head;
  }
  return oldest;
}

void ServeWaiters(RowLock& lock) {
  while (LockRequest* request = FindGrantableWaiter(lock)) {
    GrantLock(lock, *request->owner, request->mode);
    request->Complete(LockResult::kGranted);
  }
}

}  // namespace

LockResult LockTable::Acquire(std::string_view key, LockRequest& request) {
  RowLock& lock = GetOrCreateLock(key);
  request.lock = &lock;
  const LockHolder* holder = FindHolder(lock, *request.owner);
  if (holder != nullptr && holder->mode >= request.mode)
    return request.result = LockResult::kGranted;
  if (FindBlocker(request) == nullptr) {
    GrantLock(lock, *request.owner, request.mode);
    return request.result = LockResult::kGranted;
  }
  if (!request.may_wait) return request.result = LockResult::kUnavailable;
  EnqueueRequest(request);
  return request.result = LockResult::kWaiting;
}

void LockTable::Restore(std::string_view key, LockOwner& owner, LockMode mode) {
  GrantLock(GetOrCreateLock(key), owner, mode);
}

void LockTable::ReleaseAfter(LockOwner& owner, size_t acquisition_count) {
  while (owner.acquisitions.size() > acquisition_count) {
    const auto [lock, previous_mode] = owner.acquisitions.back();
    owner.acquisitions.pop_back();
    const LockHolder holder = *FindHolder(*lock, owner);
    if (previous_mode) {
      ChangeMode(*lock, holder, *previous_mode);
    } else {
      lock->holders.erase(holder);
    }
    ServeWaiters(*lock);
    if (lock->holders.empty()) RemoveLock(*lock);
  }
}

void LockTable::TransferLastLock(LockOwner& source, LockOwner& target) {
  const LockOwner::Acquisition acquisition = source.acquisitions.back();
  CHECK(!acquisition.previous_mode);
  source.acquisitions.pop_back();
  target.acquisitions.push_back(acquisition);
  FindHolder(*acquisition.lock, source)->owner = &target;
}

const LockOwner* LockTable::FindBlocker(const LockRequest& request) {
  for (const LockHolder& holder : request.lock->holders) {
    if (!AreConflicting(holder.mode, request.mode)) break;
    const bool is_own_reservation =
        holder.owner->is_reservation && holder.owner->age == request.owner->age;
    if (holder.owner != request.owner && !is_own_reservation) return holder.owner;
  }
  return nullptr;
}

bool LockTable::ExcludesWriters(std::string_view key, const LockOwner& owner) const {
  const LockHolder* holder = owner.acquisitions.empty() ? nullptr : FindHolder(key, owner);
  return holder != nullptr && holder->mode != LockMode::kKeyShare;
}

const LockOwner* LockTable::FindFirstOwner(std::string_view key) const {
  const RowLock* lock = FindLock({HashKey(key), key});
  return lock == nullptr ? nullptr : lock->holders.begin()->owner;
}

const LockHolder* LockTable::FindHolder(std::string_view key, const LockOwner& owner) const {
  const RowLock* lock = FindLock({HashKey(key), key});
  return lock == nullptr ? nullptr : FindHolder(*lock, owner);
}

const LockHolder* LockTable::FindHolder(const RowLock& lock, const LockOwner& owner) {
  if (lock.holders.empty()) return nullptr;
  if (lock.holders.begin()->owner == &owner) return &*lock.holders.begin();
  for (const LockMode mode : kLockModes) {
    const auto holder = lock.holders.find(LockHolder{&owner, mode});
    if (holder != lock.holders.end() && holder->owner == &owner) return &*holder;
  }
  return nullptr;
}

size_t LockTable::CountLocks() const {
  size_t lock_count = 0;
  for (const auto& partition : partitions_) lock_count += partition.size();
  return lock_count;
}

RowLock* LockTable::FindLock(const SearchKey& key) const {
  const auto& partition = partitions_[key.hash % kPartitionCount];
  const auto slot = partition.find(key);
  return slot == partition.end() ? nullptr : slot->lock.get();
}

RowLock& LockTable::GetOrCreateLock(std::string_view key) {
  const size_t hash = HashKey(key);
  if (RowLock* lock = FindLock({hash, key})) return *lock;
  auto lock = std::make_unique<RowLock>();
  lock->key = key;
  lock->hash = hash;
  return *partitions_[hash % kPartitionCount].insert(Slot{hash, std::move(lock)}).first->lock;
}

void LockTable::RemoveLock(const RowLock& lock) {
  auto& partition = partitions_[lock.hash % kPartitionCount];
  partition.erase(partition.find(SearchKey{lock.hash, lock.key}));
  if (partition.bucket_count() > kMaxIdleBucketCount &&
      partition.size() < partition.bucket_count() / 256) {
    partition.rehash(0);
  }
}

}  // namespace snapshard::datanode
