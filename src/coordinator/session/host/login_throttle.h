#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>

#include "runtime/event_loop.h"

namespace snapshard {

// Spaces the password checks of a client that has failed repeatedly. A check of the right password
// waits too, because a prompt answer would otherwise identify it. No I/O. Thread-safe.
class LoginThrottle {
 public:
  // Whose failures count together: a user name and a client's host.
  using Key = std::pair<std::string, std::string>;

  static constexpr int kFreeFailureCount = 5;
  static constexpr Duration kFailureLifetime = std::chrono::minutes(15);
  static constexpr size_t kMaxKeyCount = 100'000;

  // Returns zero if a password may be checked now. Otherwise the caller waits, and asks again.
  Duration GetDelay(const Key& key, TimePoint now, Duration interval);
  void RecordFailure(const Key& key, TimePoint now);
  void RecordSuccess(const Key& key);

 private:
  struct Failures {
    int count = 0;  // At most kFreeFailureCount.
    TimePoint last_time;
  };

  std::mutex mutex_;
  // A key is in one of them. The older one is discarded once the newer one is full, so a flood of
  // names must fail kMaxKeyCount / 2 logins to remove a key.
  std::map<Key, Failures> recent_failures_;
  std::map<Key, Failures> older_failures_;
};

}  // namespace snapshard
