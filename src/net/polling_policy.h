#pragma once

// Private to src/net.

#include <cstddef>

#include "common/functional.h"
#include "runtime/event_loop.h"

namespace snapshard {

// Of all processes of the host, the calling thread included. SIZE_MAX if it is unknown.
size_t CountRunnableThreads();

// Decides whether a loop without work busy-polls instead of sleeping. It does so on the request of
// a peer, while the host has cores to spare (journal/waiting-policy.md).
class PollingPolicy {
 public:
  static constexpr Duration kMaxDuration = std::chrono::milliseconds(10);
  static constexpr Duration kLoadCheckInterval = std::chrono::milliseconds(10);

  PollingPolicy(size_t core_count, Function<size_t()> count_runnable_threads)
      : core_count_(core_count), count_runnable_threads_(std::move(count_runnable_threads)) {}

  // Accepts any `deadline`, and limits it to kMaxDuration after `now`.
  void ExtendDeadline(TimePoint deadline, TimePoint now);
  // The loop passes it on to its own peers, whether it polls or not.
  TimePoint GetDeadline() const { return deadline_; }
  bool ShouldPoll(TimePoint now);

 private:
  const size_t core_count_;
  Function<size_t()> count_runnable_threads_;
  // Is reset once it has passed, since a peer in another time namespace may take it for the future.
  TimePoint deadline_;
  TimePoint next_load_check_time_;
  bool has_spare_cores_ = false;
};

}  // namespace snapshard
