#pragma once

#include <map>
#include <memory>

#include "txn/global_lock.h"

namespace snapshard {

// A session-level advisory lock, which stays until it is unlocked as often as it was locked.
struct CountedSessionLock {
  std::unique_ptr<SessionLock> lock;
  uint64_t count = 0;
  // The last attempt of a transaction that has locked it.
  TransactionId attempt_id = kInvalidTransactionId;
};

using SessionLocks = std::map<std::pair<GlobalLockKey, GlobalLockMode>, CountedSessionLock>;

// Takes one round trip to the manager for any number of locks.
inline Task<> ReleaseSessionLocks(SessionLocks locks) {
  if (locks.empty()) co_return;
  const std::unique_ptr<SessionLock> last_lock = std::move(locks.begin()->second.lock);
  locks.clear();
  co_await last_lock->Release();
}

}  // namespace snapshard
