#include "coordinator/transaction/implicit_locks.h"

#include <algorithm>

namespace snapshard::coordinator {

using session_protocol::LockSerial;
using session_protocol::LockState;

bool ImplicitLocks::KnownLock::Excludes(const Holder& holder,
                                        const TableAccessSet& accesses) const {
  return holder.transaction_id != transaction_id &&
         std::ranges::any_of(accesses.GetAccesses(), [&](const TableAccess& access) {
           return access.HoldsImplicitLock() &&
                  AreModesConflicting(request.mode, GetImplicitLockMode(access)) &&
                  std::ranges::binary_search(request.keys,
                                             GlobalLockKey::ForTable(access.table_id));
         });
}

void ImplicitLocks::RecordRelease(const KnownLock& lock, SnapshotVersion version) {
  if (!lock.request.protects_all_reads || lock.state == LockState::kAnnounced) return;
  for (const auto mode : {GlobalLockMode::kRowShare, GlobalLockMode::kRowExclusive}) {
    if (!AreModesConflicting(mode, lock.request.mode)) continue;
    for (const GlobalLockKey& key : lock.request.keys)
      release_versions_[{key.value, mode}] = version;
  }
}

void ImplicitLocks::SetTableLocks(std::map<LockSerial, session_protocol::TableLock> locks,
                                  SnapshotVersion version, TimePoint now) {
  for (const auto& [serial, lock] : locks_) {
    if (!locks.contains(serial)) RecordRelease(lock, version);
  }
  std::erase_if(locks_, [&](const auto& entry) { return !locks.contains(entry.first); });
  for (auto& [serial, new_lock] : locks) {
    if (locks_.contains(serial) && locks_.at(serial).state == new_lock.state) continue;
    const bool was_draining =
        locks_.contains(serial) && locks_.at(serial).state == LockState::kDraining;
    const TimePoint block_start_time = was_draining ? locks_.at(serial).block_start_time : now;
    KnownLock& lock = locks_[serial] = {std::move(new_lock), {}, block_start_time};
    for (Holder& holder : holders_) {
      if (!lock.Excludes(holder, holder.accesses)) continue;
      lock.awaited_holders.insert(&holder);
      if (lock.state == LockState::kDraining && holder.handle_drain) holder.handle_drain();
    }
    const bool is_in_use = !lock.awaited_holders.empty();
    if (lock.state != LockState::kGranted && (!is_in_use || lock.request.is_nowait)) {
      acknowledge_({.serial = serial, .state = lock.state, .is_refusal = is_in_use});
    }
  }
}

bool ImplicitLocks::IsBlocked(const Holder& holder, const TableAccessSet& accesses,
                              TimePoint block_start_limit) const {
  return std::ranges::any_of(locks_, [&](const auto& entry) {
    const KnownLock& lock = entry.second;
    return lock.state != LockState::kAnnounced && !lock.awaited_holders.contains(&holder) &&
           lock.block_start_time <= block_start_limit && lock.Excludes(holder, accesses);
  });
}

bool ImplicitLocks::IsAwaited(const Holder& holder) const {
  return std::ranges::any_of(
      locks_, [&](const auto& entry) { return entry.second.awaited_holders.contains(&holder); });
}

bool ImplicitLocks::HasConflictingLock(const GlobalLockRequest& request) const {
  return std::ranges::any_of(locks_, [&](const auto& entry) {
    const GlobalLockRequest& other = entry.second.request;
    return AreModesConflicting(request.mode, other.mode) &&
           std::ranges::any_of(request.keys, [&](const GlobalLockKey& key) {
             return std::ranges::binary_search(other.keys, key);
           });
  });
}

void ImplicitLocks::Release(Holder& holder) {
  holder.accesses = {};
  holder.has_lost_locks = false;
  if (!holder.is_linked()) return;
  holders_.erase(holders_.iterator_to(holder));
  for (auto& [serial, lock] : locks_) {
    if (lock.awaited_holders.erase(&holder) > 0 && lock.awaited_holders.empty()) {
      acknowledge_({.serial = serial, .state = lock.state});
    }
  }
}

bool ImplicitLocks::RefuseLocksOfIdleHolders(TimePoint idle_start_limit) {
  const auto is_idle = [&](const Holder* holder) {
    return holder->idle_start_time && *holder->idle_start_time <= idle_start_limit;
  };
  bool is_draining = false;
  for (const auto& [serial, lock] : locks_) {
    if (lock.state != LockState::kDraining || lock.awaited_holders.empty()) continue;
    if (std::ranges::any_of(lock.awaited_holders, is_idle)) {
      acknowledge_({.serial = serial, .state = lock.state, .is_refusal = true});
    } else {
      is_draining = true;
    }
  }
  return is_draining;
}

void ImplicitLocks::HandleSessionExpiry() {
  for (Holder& holder : holders_) holder.has_lost_locks = true;
  holders_.clear();
  locks_.clear();
}

}  // namespace snapshard::coordinator
