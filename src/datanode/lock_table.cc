#include "datanode/lock_table.h"

#include <absl/container/inlined_vector.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <limits>

#include "common/metrics.h"

namespace snapshard::datanode {
namespace {

// A partition that has grown beyond this shrinks when it is nearly empty.
constexpr size_t kMaxIdleBucketCount = size_t{1} << 10;
// Bounds the aborts that one abort causes, and the work of a reader that skips the chain's
// versions.
constexpr uint32_t kMaxChainLength = 1024;
constexpr size_t kMaxBlockerCandidateCount = 32;
constexpr uint8_t kFirstChainingQueueIndex = 8;
constexpr std::array kLockModes = {LockMode::kKeyShare, LockMode::kShare, LockMode::kNoKeyUpdate,
                                   LockMode::kUpdate};

Counter examined_waiter_counter("data_lock_waiter_checks_total",
                                "Waiting lock requests that were examined after a release.");

// PostgreSQL's conflict table is a triangle: the modes' ranks add up to at least kUpdate's.
bool AreConflicting(LockMode left, LockMode right) {
  return static_cast<int>(left) + static_cast<int>(right) >= static_cast<int>(LockMode::kUpdate);
}

bool IsChainMember(const LockHolder& holder) {
  return holder.owner->IsChained() && holder.mode >= LockMode::kNoKeyUpdate;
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
  return (request.may_chain ? kFirstChainingQueueIndex : 0) + 2 * static_cast<int>(request.mode) +
         (is_upgrade ? 1 : 0);
}

void EnqueueRequest(LockRequest& request) {
  request.queue_index = ComputeQueueIndex(request);
  request.lock->waiters.insert(request);
}

auto FindHolderPosition(const RowLock& lock, const LockHolder& holder) {
  for (auto position = lock.holders.lower_bound(holder);
       position != lock.holders.end() && !(holder < *position); ++position) {
    if (position->owner == holder.owner) return position;
  }
  return lock.holders.end();
}

void RemoveHolder(RowLock& lock, const LockHolder& holder) {
  lock.holders.erase(FindHolderPosition(lock, holder));
}

void ChangeMode(RowLock& lock, LockHolder holder, LockMode mode) {
  RemoveHolder(lock, holder);
  holder.mode = mode;
  lock.holders.insert(holder);
}

void GrantLock(RowLock& lock, LockOwner& owner, LockMode mode) {
  const LockHolder* holder = LockTable::FindHolder(lock, owner);
  if (holder == nullptr) {
    owner.acquisitions.Append({&lock, std::nullopt});
    owner.total_key_size += lock.key.size();
    lock.holders.insert({&owner, mode});
  } else if (holder->mode < mode) {
    owner.acquisitions.Append({&lock, holder->mode});
    ChangeMode(lock, *holder, mode);
  }
}

auto FindNextQueue(const LockRequest& request) {
  return request.lock->waiters.upper_bound(request.queue_index,
                                           [](uint8_t queue_index, const LockRequest& other) {
                                             return queue_index < other.queue_index;
                                           });
}

// Calls `visit` with the owner of each conflicting holder, until it returns false.
void VisitConflictingOwners(const LockRequest& request, bool skips_chain, auto visit) {
  const auto& holders = request.lock->holders;
  for (auto holder = holders.begin();
       holder != holders.end() && AreConflicting(holder->mode, request.mode);) {
    const LockOwner* owner = holder->owner;
    if (skips_chain && IsChainMember(*holder)) {
      const LockOwner before_chain{.chain_position = 0};
      holder = holders.lower_bound({&before_chain, holder->mode});
    } else if (owner == request.owner ||
               (owner->is_reservation && owner->age == request.owner->age)) {
      ++holder;
    } else {
      if (!visit(owner)) return;
      ++holder;
    }
  }
}

// Returns the earliest arrival among the first `candidate_count` conflicting holders, or null.
const LockOwner* FindConflictingOwner(const LockRequest& request, bool skips_chain,
                                      size_t candidate_count = 1) {
  const LockOwner* earliest = nullptr;
  VisitConflictingOwners(request, skips_chain, [&](const LockOwner* owner) {
    if (earliest == nullptr || owner->arrival_index < earliest->arrival_index) earliest = owner;
    return --candidate_count > 0;
  });
  return earliest;
}

bool CanJoinChain(const LockRequest& request) {
  RowLock& lock = *request.lock;
  if (!request.may_chain || lock.chain_length >= kMaxChainLength || lock.closing_member_count > 0)
    return false;
  for (auto head = lock.waiters.begin(); head != lock.waiters.end() && !head->may_chain;
       head = FindNextQueue(*head)) {
    if (head->owner->age < request.owner->age) return false;
  }
  return true;
}

bool IsGrantable(const LockRequest& request) {
  return FindConflictingOwner(request, CanJoinChain(request)) == nullptr;
}

// Returns the oldest waiter that conflicts with no holder, or null.
LockRequest* FindGrantableWaiter(RowLock& lock) {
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
    position = FindNextQueue(head);
    if (oldest != nullptr && oldest->owner->age <= head.owner->age) continue;
    if (IsGrantable(head)) oldest = &head;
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
  if (request.owner->arrival_index == 0) request.owner->arrival_index = ++last_arrival_index_;
  const LockHolder* holder = FindHolder(lock, *request.owner);
  if (holder != nullptr && holder->mode >= request.mode)
    return request.result = LockResult::kGranted;
  if (IsGrantable(request)) {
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
  while (owner.acquisitions.GetSize() > acquisition_count) {
    const auto [lock, previous_mode] = owner.acquisitions.GetLast();
    owner.acquisitions.RemoveLast();
    const LockHolder holder = *FindHolder(*lock, owner);
    if (IsChainMember(holder) && previous_mode < LockMode::kNoKeyUpdate) {
      --lock->chain_length;
      if (owner.closes_chains) --lock->closing_member_count;
    }
    if (previous_mode) {
      ChangeMode(*lock, holder, *previous_mode);
    } else {
      owner.total_key_size -= lock->key.size();
      RemoveHolder(*lock, holder);
    }
    ServeWaiters(*lock);
    if (lock->holders.empty()) RemoveLock(*lock);
  }
}

void LockTable::UndoAcquisition(std::string_view key, LockOwner& owner, size_t acquisition_count) {
  auto& acquisitions = owner.acquisitions;
  std::vector<LockOwner::Acquisition> later_acquisitions;
  while (acquisitions.GetSize() > acquisition_count && acquisitions.GetLast().lock->key != key) {
    later_acquisitions.push_back(acquisitions.GetLast());
    acquisitions.RemoveLast();
  }
  if (acquisitions.GetSize() > acquisition_count) ReleaseAfter(owner, acquisitions.GetSize() - 1);
  for (; !later_acquisitions.empty(); later_acquisitions.pop_back())
    acquisitions.Append(later_acquisitions.back());
}

void LockTable::TransferLastLock(LockOwner& source, LockOwner& target) {
  const LockOwner::Acquisition acquisition = source.acquisitions.GetLast();
  CHECK(!acquisition.previous_mode);
  source.acquisitions.RemoveLast();
  target.acquisitions.Append(acquisition);
  source.total_key_size -= acquisition.lock->key.size();
  target.total_key_size += acquisition.lock->key.size();
  FindHolder(*acquisition.lock, source)->owner = &target;
}

void LockTable::AppendToChains(LockOwner& owner) {
  // The position is part of the holders' order.
  absl::InlinedVector<std::pair<RowLock*, LockHolder>, 4> holders;
  for (size_t index = 0; index < owner.acquisitions.GetSize(); ++index) {
    const auto [lock, previous_mode] = owner.acquisitions[index];
    if (!previous_mode)
      RemoveHolder(*lock, holders.emplace_back(lock, *FindHolder(*lock, owner)).second);
  }
  owner.chain_position = ++last_chain_position_;
  for (const auto& [lock, holder] : holders) {
    lock->holders.insert(holder);
    lock->chain_length += IsChainMember(holder) ? 1 : 0;
    ServeWaiters(*lock);
  }
}

void LockTable::CloseChains(LockOwner& owner) {
  if (!owner.IsChained() || std::exchange(owner.closes_chains, true)) return;
  for (size_t index = 0; index < owner.acquisitions.GetSize(); ++index) {
    const auto [lock, previous_mode] = owner.acquisitions[index];
    if (!previous_mode && IsInChain(*lock, owner)) ++lock->closing_member_count;
  }
}

bool LockTable::IsInChain(const RowLock& lock, const LockOwner& owner) {
  const LockHolder* holder = FindHolder(lock, owner);
  return holder != nullptr && IsChainMember(*holder);
}

const LockOwner* LockTable::FindPrecedingChainMember(std::string_view key,
                                                     const LockOwner& owner) const {
  const auto& holders = FindLock({HashKey(key), key})->holders;
  const LockOwner preceding_position{.chain_position = owner.chain_position - 1};
  const LockOwner* member = nullptr;
  for (const LockMode mode : {LockMode::kNoKeyUpdate, LockMode::kUpdate}) {
    const auto holder = holders.lower_bound({&preceding_position, mode});
    if (holder == holders.end() || holder->mode != mode) continue;
    if (member == nullptr || holder->owner->chain_position > member->chain_position)
      member = holder->owner;
  }
  return member;
}

const LockOwner* LockTable::FindBlocker(const LockRequest& request) {
  const LockOwner* owner =
      FindConflictingOwner(request, /*skips_chain=*/true, kMaxBlockerCandidateCount);
  return owner != nullptr ? owner : FindConflictingOwner(request, /*skips_chain=*/false);
}

std::vector<const LockOwner*> LockTable::ListBlockers(const LockRequest& request) {
  std::vector<const LockOwner*> blockers;
  VisitConflictingOwners(request, /*skips_chain=*/true, [&](const LockOwner* owner) {
    blockers.push_back(owner);
    return true;
  });
  if (blockers.empty()) blockers.push_back(FindBlocker(request));
  return blockers;
}

void LockTable::GrantIfUnblocked(LockRequest& request) {
  if (FindConflictingOwner(request, /*skips_chain=*/false) != nullptr) return;
  GrantLock(*request.lock, *request.owner, request.mode);
  request.Complete(LockResult::kGranted);
}

bool LockTable::ExcludesWriters(std::string_view key, const LockOwner& owner) const {
  const LockHolder* holder = owner.acquisitions.GetSize() == 0 ? nullptr : FindHolder(key, owner);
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
    const auto holder = FindHolderPosition(lock, {&owner, mode});
    if (holder != lock.holders.end()) return &*holder;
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
