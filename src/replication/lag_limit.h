#pragma once

#include "replication/replicated_log.h"

namespace snapshard::replication {

// Whether a standby flushes the primary's commits within kMaxLag. It times one commit index at a
// time, so it needs constant space.
class LagLimit {
 public:
  // Without the other standby, a commit would wait this long.
  static constexpr Duration kMaxLag = std::chrono::seconds(3);

  // Called at least with each heartbeat.
  void Update(Duration now, LogIndex flushed_index, LogIndex commit_index) {
    if (flushed_index < awaited_index_) return;
    was_late_ = now >= deadline_ && flushed_index < commit_index;
    awaited_index_ = commit_index;
    deadline_ = now + kMaxLag;
  }

  bool IsMet(Duration now) const { return !was_late_ && now < deadline_; }

 private:
  LogIndex awaited_index_ = 0;
  Duration deadline_{};
  bool was_late_ = false;  // For the previous awaited index.
};

}  // namespace snapshard::replication
