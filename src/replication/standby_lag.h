#pragma once

#include <deque>
#include <optional>

#include "replication/replicated_log.h"
#include "runtime/backoff.h"

namespace snapshard::replication {

// A standby within this lag can succeed the primary.
inline constexpr Duration kMaxSuccessorLag = std::chrono::milliseconds(100);
inline constexpr Duration kMinRejoinBackoff = std::chrono::milliseconds(50);
inline constexpr Duration kMaxRejoinBackoff = std::chrono::seconds(10);
// An exclusion doubles the backoff, unless it follows this many flushes without one. Exclusions
// then delay too few commits to show in the 99th percentile.
inline constexpr uint64_t kStableFlushCount = 500;

// A primary's measure of how long ago it committed the oldest entry that one standby has not
// flushed. It decides whether acknowledgements to clients wait for that standby.
class StandbyLag {
 public:
  // With a `max_wait` of zero, the standby is never synchronous.
  explicit StandbyLag(Duration max_wait = {}) : max_wait_(max_wait) {}

  // The standby counts as far behind until it reports that it has flushed `commit_index`.
  void Reset(LogIndex commit_index);
  void HandleCommit(Duration now, LogIndex commit_index);
  void HandleFlush(Duration now, LogIndex flushed_index);
  // Excludes the standby if GetDeadline() has passed.
  void HandleTime(Duration now);
  std::optional<Duration> GetDeadline() const;

  bool IsSynchronous() const { return is_synchronous_; }
  bool IsCurrent(Duration now) const { return GetLag(now) < kMaxSuccessorLag; }

 private:
  struct Commit {
    LogIndex index = 0;
    Duration time{};
  };

  Duration GetLag(Duration now) const;

  Duration max_wait_;
  std::optional<LogIndex> flushed_index_;
  LogIndex overdue_index_ = 0;  // The lag exceeds every limit until this index has been flushed.
  std::deque<Commit> unflushed_commits_;  // The later ones.
  bool is_synchronous_ = false;
  uint64_t flush_count_ = 0;  // Since it became synchronous.
  ExponentialBackoff rejoin_backoff_{kMinRejoinBackoff, kMaxRejoinBackoff};
  Duration rejoin_time_{};
};

}  // namespace snapshard::replication
