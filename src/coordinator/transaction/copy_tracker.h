#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/event_loop.h"

namespace snapshard::coordinator {

// Tells when the prepares for which one group has voted on a link have their third copy, or their
// late standby has been excluded. Each link's log indexes are offset past those of the earlier
// links, because a group that is removed and added again starts a new log.
class CopyTracker {
 public:
  explicit CopyTracker(EventLoop& loop) : loop_(loop), changed_(loop) {}

  void SetStandbyWait(Duration wait) { standby_wait_ = wait; }
  // These take the log indexes of the current link. A vote with index 0 needs no wait.
  void RecordVote(uint64_t vote_index) {
    vote_index_ = std::max(vote_index_, link_offset_ + vote_index);
  }
  void RecordCopies(uint64_t synchronous_index) { EndWaits(link_offset_ + synchronous_index); }
  // Ends the waits for the link's votes, because no notice can arrive any more.
  void RecordDisconnection();
  // Covers every vote so far.
  uint64_t GetVoteIndex() const { return vote_index_; }

  bool HasCopies(uint64_t vote_index) const { return vote_index <= synchronous_index_; }
  // Returns when HasCopies(vote_index), or after a timeout. It cannot fail: the transaction has
  // committed, and an error would make its client repeat it.
  Task<> WaitForCopies(uint64_t vote_index);

 private:
  void EndWaits(uint64_t vote_index);

  EventLoop& loop_;
  Duration standby_wait_{};
  uint64_t link_offset_ = 0;
  uint64_t vote_index_ = 0;
  uint64_t synchronous_index_ = 0;
  Condition changed_;
};

}  // namespace snapshard::coordinator
