#include "coordinator/session/host/login_throttle.h"

#include <algorithm>
#include <utility>

namespace snapshard {

Duration LoginThrottle::GetDelay(const Key& key, TimePoint now, Duration interval) {
  const std::lock_guard lock(mutex_);
  for (const auto* failures : {&recent_failures_, &older_failures_}) {
    const auto entry = failures->find(key);
    if (entry != failures->end() && entry->second.count == kFreeFailureCount)
      return std::max<Duration>(entry->second.last_time + interval - now, {});
  }
  return {};
}

void LoginThrottle::RecordFailure(const Key& key, TimePoint now) {
  const std::lock_guard lock(mutex_);
  recent_failures_.insert(older_failures_.extract(key));
  Failures& failures = recent_failures_[key];
  if (now - failures.last_time > kFailureLifetime) failures.count = 0;
  failures = {std::min(failures.count + 1, kFreeFailureCount), now};
  if (recent_failures_.size() >= kMaxKeyCount / 2)
    older_failures_ = std::exchange(recent_failures_, {});
}

void LoginThrottle::RecordSuccess(const Key& key) {
  const std::lock_guard lock(mutex_);
  recent_failures_.erase(key);
  older_failures_.erase(key);
}

}  // namespace snapshard
