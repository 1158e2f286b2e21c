#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/event_loop.h"

namespace snapshard::coordinator {

// Tells when the prepares for which one group has voted on a link have their third copy, or their
// late standby has been excluded. Indexes are those of the group's log, so they increase across its
// terms.
class CopyTracker {
 public:
  explicit CopyTracker(EventLoop& loop) : loop_(loop), changed_(loop) {}

  void SetStandbyWait(Duration wait) { standby_wait_ = wait; }
  void RecordVote(uint64_t vote_index) { vote_index_ = std::max(vote_index_, vote_index); }
  void RecordCopies(uint64_t synchronous_index);
  // Covers every vote so far.
  uint64_t GetVoteIndex() const { return vote_index_; }

  bool HasCopies(uint64_t vote_index) const { return vote_index <= synchronous_index_; }
  // Returns when HasCopies(vote_index), or after a timeout. It cannot fail: the transaction has
  // committed, and an error would make its client repeat it.
  Task<> WaitForCopies(uint64_t vote_index);

 private:
  EventLoop& loop_;
  Duration standby_wait_{};
  uint64_t vote_index_ = 0;
  uint64_t synchronous_index_ = 0;
  Condition changed_;
};

}  // namespace snapshard::coordinator
