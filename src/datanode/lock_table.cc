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
constexpr size_t kMaxIdleBucketCount = 128;
// Bounds the aborts that one abort causes, and the work of a reader that skips the chain's
// versions.
constexpr uint32_t kMaxChainLength = 1024;
constexpr size_t kMaxBlockerCandidateCount = 32;
constexpr size_t kMaxRevokedClaimCount = 256;
// The locks of an owner with up to this many are found without the table.
constexpr size_t kMaxScannedAcquisitionCount = 8;
constexpr uint8_t kQueueCountPerBypass = 8;
constexpr std::array kLockModes = {LockMode::kNoKeyUpdate, LockMode::kUpdate, LockMode::kKeyShare,
                                   LockMode::kShare};  // The most common first.
constexpr std::array kExclusiveModes = {LockMode::kNoKeyUpdate, LockMode::kUpdate};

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
  const LockOwner own_claims{.transaction_id = request.owner->transaction_id,
                             .age = request.owner->age,
                             .chain_position = LockOwner::kUnorderedClaimPosition};
  const auto own_claim = request.lock->holders.find({&own_claims, LockMode::kNoKeyUpdate});
  const bool is_claim_upgrade =
      request.owner->IsClaim()
          ? LockTable::FindHolder(*request.lock, *request.owner) != nullptr
          : own_claim != request.lock->holders.end() && own_claim->is_increment;
  return kQueueCountPerBypass * static_cast<int>(request.bypass) +
         2 * static_cast<int>(request.mode) + (is_upgrade || is_claim_upgrade ? 1 : 0);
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

void ChangeMode(RowLock& lock, LockHolder holder, LockMode mode, bool is_increment = false) {
  RemoveHolder(lock, holder);
  holder.mode = mode;
  holder.is_increment = is_increment;
  lock.holders.insert(holder);
}

// As LockTable::FindHolder(), but spares most owners the search among a long chain's holders.
const LockHolder* FindOwnHolder(const RowLock& lock, const LockOwner& owner) {
  const size_t count = owner.acquisitions.GetSize();
  bool may_hold = count > kMaxScannedAcquisitionCount;
  for (size_t index = 0; index < count && !may_hold; ++index)
    may_hold = owner.acquisitions[index].lock == &lock;
  return may_hold ? LockTable::FindHolder(lock, owner) : nullptr;
}

void GrantLock(RowLock& lock, LockOwner& owner, LockMode mode, bool is_increment = false) {
  const LockHolder* holder = FindOwnHolder(lock, owner);
  if (holder == nullptr) {
    owner.acquisitions.Append({&lock, std::nullopt});
    owner.total_key_size += lock.key.size();
    lock.holders.insert({.owner = &owner, .mode = mode, .is_increment = is_increment});
    lock.claim_count += owner.IsClaim() ? 1 : 0;
  } else if (holder->mode < mode) {
    owner.acquisitions.Append({&lock, holder->mode});
    ChangeMode(lock, *holder, mode, is_increment);
  }
}

void GrantRequest(const LockRequest& request) {
  GrantLock(*request.lock, *request.owner, request.mode, request.bypass >= LockBypass::kIncrements);
}

auto FindNextQueue(const LockRequest& request) {
  return request.lock->waiters.upper_bound(request.queue_index,
                                           [](uint8_t queue_index, const LockRequest& other) {
                                             return queue_index < other.queue_index;
                                           });
}

// If it holds for a row's last claim or last chain member, it holds for the earlier ones too.
bool IsBypassed(const LockHolder& holder, LockBypass bypass) {
  if (bypass >= LockBypass::kIncrements)
    return holder.is_increment && (holder.owner->IsClaim() || IsChainMember(holder));
  return holder.owner->IsClaim() ? bypass >= LockBypass::kChainAndClaims && !holder.is_increment
                                 : bypass != LockBypass::kNone && IsChainMember(holder);
}

bool IsOwnLock(const LockOwner& holder, const LockOwner& requester) {
  // A deadlock's victim that has kept its earlier locks waits with a revocable reservation.
  if ((holder.is_reservation || requester.is_revocable) && holder.age == requester.age) return true;
  return &holder == &requester || (holder.transaction_id == requester.transaction_id &&
                                   (holder.IsClaim() || requester.IsClaim()));
}

// Calls `visit` with the owner of each conflicting holder, until it returns false.
void VisitConflictingOwners(const LockRequest& request, LockBypass bypass, auto visit) {
  const auto& holders = request.lock->holders;
  for (auto holder = holders.begin();
       holder != holders.end() && AreConflicting(holder->mode, request.mode);) {
    const LockOwner* owner = holder->owner;
    if (IsBypassed(*holder, bypass)) {
      // The holder of an increment lock can have joined the chain with any other write.
      const bool visits_chain = holder->is_increment && owner->IsClaim();
      const LockOwner next{.chain_position = visits_chain ? LockOwner::kFirstClaimPosition - 1 : 0};
      holder = holders.lower_bound({&next, holder->mode});
    } else if (IsOwnLock(*owner, *request.owner)) {
      ++holder;
    } else {
      if (!visit(owner)) return;
      ++holder;
    }
  }
}

// Returns the earliest arrival among the first `candidate_count` conflicting holders, or null.
const LockOwner* FindConflictingOwner(const LockRequest& request, LockBypass bypass,
                                      size_t candidate_count = 1) {
  const LockOwner* earliest = nullptr;
  VisitConflictingOwners(request, bypass, [&](const LockOwner* owner) {
    if (earliest == nullptr || owner->arrival_index < earliest->arrival_index) earliest = owner;
    return --candidate_count > 0;
  });
  return earliest;
}

// Whether `request` lets an older request of the queue of `waiter` go first. `served_bypass` is
// that of the waiter that was just granted. Increment locks alternate with other locks in batches,
// since the order of age would leave them hardly any concurrency.
bool YieldsToQueue(const LockRequest& request, const LockRequest& waiter,
                   LockBypass served_bypass) {
  const bool is_in_batch = request.bypass == served_bypass;
  if (request.bypass == LockBypass::kIncrements)
    return !is_in_batch && waiter.bypass != LockBypass::kIncrements;
  return waiter.bypass == LockBypass::kIncrements ? !is_in_batch : waiter.bypass < request.bypass;
}

bool CanJoinChain(const LockRequest& request, LockBypass served_bypass) {
  RowLock& lock = *request.lock;
  if (request.bypass == LockBypass::kNone || request.bypass == LockBypass::kChainAndClaimsAlways ||
      request.bypass == LockBypass::kIncrementsAlways)
    return true;
  // A claim waits for a full chain later, when that wait cannot be part of a cycle.
  if ((request.bypass == LockBypass::kChain && lock.chain_length >= kMaxChainLength) ||
      lock.closing_member_count > 0) {
    return false;
  }
  for (auto head = lock.waiters.begin(); head != lock.waiters.end(); head = FindNextQueue(*head)) {
    if (YieldsToQueue(request, *head, served_bypass) &&
        head->owner->GetQueueRank() < request.owner->GetQueueRank())
      return false;
  }
  return true;
}

bool IsGrantable(const LockRequest& request, LockBypass served_bypass = LockBypass::kNone) {
  const LockBypass bypass =
      CanJoinChain(request, served_bypass) ? request.bypass : LockBypass::kNone;
  return FindConflictingOwner(request, bypass) == nullptr;
}

// Returns the strongest bypass, up to the request's own, that leaves a conflicting holder. Chain
// members wait for no lock, so they are the least useful blockers.
LockBypass ChooseBlockerBypass(const LockRequest& request) {
  for (const LockBypass bypass :
       {std::max(request.bypass, LockBypass::kChain), LockBypass::kChain}) {
    if (FindConflictingOwner(request, bypass) != nullptr) return bypass;
  }
  return LockBypass::kNone;
}

// Returns the ordered claim with the lowest position, or null.
const LockOwner* FindFirstClaim(const RowLock& lock) {
  const LockOwner chain_end{.chain_position = LockOwner::kFirstClaimPosition - 1};
  const LockOwner* first = nullptr;
  uint64_t first_position = LockOwner::kUnorderedClaimPosition;
  for (const LockMode mode : kExclusiveModes) {
    auto holder = lock.holders.lower_bound({&chain_end, mode});
    if (holder == lock.holders.begin()) continue;
    --holder;
    if (holder->mode != mode || holder->owner->chain_position >= first_position) continue;
    first = holder->owner;
    first_position = first->chain_position;
  }
  return first;
}

// Returns the oldest waiter that conflicts with no holder, or null.
LockRequest* FindGrantableWaiter(RowLock& lock, LockBypass served_bypass) {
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
    if (oldest != nullptr && oldest->owner->GetQueueRank() <= head.owner->GetQueueRank()) continue;
    if (IsGrantable(head, served_bypass)) oldest = &head;
  }
  return oldest;
}

}  // namespace

void LockTable::ServeWaiters(RowLock& lock) {
  LockBypass served_bypass = LockBypass::kNone;
  while (LockRequest* request = FindGrantableWaiter(lock, served_bypass)) {
    served_bypass = request->bypass;
    GrantRequest(*request);
    request->Complete(LockResult::kGranted);
  }
  if (lock.claim_count == 0) return;
  if (const LockOwner* first = FindFirstClaim(lock)) handle_first_claim_(*first);
}

LockResult LockTable::Acquire(std::string_view key, LockRequest& request) {
  RowLock& lock = GetOrCreateLock(key);
  request.lock = &lock;
  if (request.owner->arrival_index == 0) request.owner->arrival_index = ++last_arrival_index_;
  const LockHolder* holder = FindOwnHolder(lock, *request.owner);
  if (holder != nullptr && holder->mode >= request.mode)
    return request.result = LockResult::kGranted;
  if (IsGrantable(request)) {
    GrantRequest(request);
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
      lock->claim_count -= owner.IsClaim() ? 1 : 0;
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

void LockTable::AppendToChains(LockOwner& owner) { MoveHolders(owner, ++last_chain_position_); }

bool LockTable::HasLongQueue(const LockOwner& owner) {
  constexpr size_t kMaxExaminedLockCount = 8;
  constexpr int kMinWaiterCount = 3;
  const size_t lock_count = owner.acquisitions.GetSize();
  for (size_t index = lock_count - std::min(lock_count, kMaxExaminedLockCount); index < lock_count;
       ++index) {
    const auto& waiters = owner.acquisitions[index].lock->waiters;
    auto waiter = waiters.begin();
    if (std::ranges::advance(waiter, kMinWaiterCount, waiters.end()) == 0) return true;
  }
  return false;
}

void LockTable::PrioritizeOwner(LockRequest& request) {
  if (request.owner->has_priority) return;  // It keeps its position among those with priority.
  const bool is_waiting = request.is_linked();
  request.unlink();
  request.owner->has_priority = true;
  if (is_waiting) EnqueueRequest(request);
}

void LockTable::OrderClaims(LockOwner& owner, std::optional<uint64_t> timestamp) {
  const uint64_t position =
      timestamp ? LockOwner::kFirstClaimPosition + *timestamp : LockOwner::kUnorderedClaimPosition;
  if (position != owner.chain_position) MoveHolders(owner, position);
}

bool LockTable::AreClaimsNext(const LockOwner& owner) {
  for (size_t index = 0; index < owner.acquisitions.GetSize(); ++index) {
    const RowLock& lock = *owner.acquisitions[index].lock;
    if (lock.closing_member_count > 0 || lock.chain_length >= kMaxChainLength) return false;
    if (lock.claim_count > 1 && FindFirstClaim(lock) != &owner) return false;
  }
  return true;
}

void LockTable::MoveHolders(LockOwner& owner, uint64_t chain_position) {
  // The position is part of the holders' order.
  absl::InlinedVector<std::pair<RowLock*, LockHolder>, 4> holders;
  for (size_t index = 0; index < owner.acquisitions.GetSize(); ++index) {
    const auto [lock, previous_mode] = owner.acquisitions[index];
    if (!previous_mode)
      RemoveHolder(*lock, holders.emplace_back(lock, *FindHolder(*lock, owner)).second);
  }
  owner.chain_position = chain_position;
  for (const auto& [lock, holder] : holders) {
    lock->holders.insert(holder);
    lock->chain_length += IsChainMember(holder) ? 1 : 0;
  }
  for (const auto& [lock, holder] : holders) ServeWaiters(*lock);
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
  const RowLock* lock = FindLock({HashKey(key), key});
  if (lock == nullptr || lock->chain_length == 0) return nullptr;
  const auto& holders = lock->holders;
  const LockOwner preceding_position{
      .chain_position = std::min(owner.chain_position, LockOwner::kFirstClaimPosition) - 1};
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
  const LockBypass bypass = ChooseBlockerBypass(request);
  return FindConflictingOwner(request, bypass,
                              bypass == LockBypass::kNone ? 1 : kMaxBlockerCandidateCount);
}

std::vector<const LockOwner*> LockTable::ListBlockers(const LockRequest& request) {
  const LockBypass bypass = ChooseBlockerBypass(request);
  if (bypass == LockBypass::kNone) return {FindBlocker(request)};
  std::vector<const LockOwner*> blockers;
  VisitConflictingOwners(request, bypass, [&](const LockOwner* owner) {
    blockers.push_back(owner);
    return true;
  });
  return blockers;
}

std::vector<const LockOwner*> LockTable::ListNewlyAwaitedOwners(const LockRequest& request) {
  const auto& waiters = request.lock->waiters;
  const auto position = waiters.iterator_to(request);
  const auto next = std::next(position);
  std::vector<const LockOwner*> owners;
  if ((position != waiters.begin() && std::prev(position)->queue_index == request.queue_index) ||
      (next != waiters.end() && next->queue_index == request.queue_index))
    return owners;
  VisitConflictingOwners(request, std::max(request.bypass, LockBypass::kChain),
                         [&](const LockOwner* owner) {
                           owners.push_back(owner);
                           return true;
                         });
  return owners;
}

bool LockTable::IsLastLockAwaited(const LockOwner& owner) {
  const auto& waiters = owner.acquisitions.GetLast().lock->waiters;
  return !waiters.empty() &&
         (!owner.IsClaim() || waiters.begin()->bypass < LockBypass::kChainAndClaims ||
          waiters.rbegin()->bypass == LockBypass::kIncrements);
}

void LockTable::GrantIfUnblocked(LockRequest& request) {
  if (!IsGrantable(request)) return;
  GrantRequest(request);
  request.Complete(LockResult::kGranted);
}

std::vector<const LockOwner*> LockTable::ListRevocableClaims(const LockRequest& request) {
  std::vector<const LockOwner*> claims;
  const RowLock& lock = *request.lock;
  if (lock.claim_count == 0 || request.bypass == LockBypass::kChainAndClaims) return claims;
  const LockOwner next_age{.transaction_id = std::numeric_limits<TransactionId>::max(),
                           .age = request.owner->age + 1,
                           .chain_position = LockOwner::kUnorderedClaimPosition};
  for (const LockMode mode : kExclusiveModes) {
    if (!AreConflicting(mode, request.mode)) continue;
    for (auto holder = lock.holders.lower_bound({&next_age, mode});
         holder != lock.holders.end() && holder->mode == mode &&
         holder->owner->chain_position == next_age.chain_position && !holder->is_increment &&
         claims.size() < kMaxRevokedClaimCount;
         ++holder) {
      claims.push_back(holder->owner);
    }
  }
  return claims;
}

bool LockTable::ExcludesWriters(std::string_view key, const LockOwner& owner) const {
  const LockHolder* holder = FindHolder(key, owner);
  return holder != nullptr && holder->mode != LockMode::kKeyShare;
}

bool LockTable::HasSeveralClaims(std::string_view key) const {
  return FindLock({HashKey(key), key})->claim_count > 1;
}

const LockOwner* LockTable::FindFirstOwner(std::string_view key) const {
  const RowLock* lock = FindLock({HashKey(key), key});
  return lock == nullptr ? nullptr : lock->holders.begin()->owner;
}

const LockHolder* LockTable::FindHolder(std::string_view key, const LockOwner& owner) const {
  if (owner.acquisitions.GetSize() <= kMaxScannedAcquisitionCount) {
    for (size_t index = 0; index < owner.acquisitions.GetSize(); ++index) {
      const RowLock& lock = *owner.acquisitions[index].lock;
      if (lock.key == key) return FindHolder(lock, owner);
    }
    return nullptr;
  }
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
      partition.size() < partition.bucket_count() / 32) {
    partition.rehash(0);
  }
}

}  // namespace snapshard::datanode
