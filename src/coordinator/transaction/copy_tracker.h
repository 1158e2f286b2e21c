#pragma once

#include <boost/intrusive/list.hpp>

#include <algorithm>
#include <cstdint>

#include "runtime/event_loop.h"
#include "txn/data_protocol.h"

namespace snapshard::coordinator {

// Tells how far the prepares for which a primary has voted on one link are replicated. Indexes are
// those of the group's log in `term`.
class CopyTracker {
 public:
  // While it exists, `condition` is notified of each change of the tracker.
  class Subscription : public boost::intrusive::list_base_hook<
                           boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    Subscription(CopyTracker& tracker, Condition& condition) : condition_(condition) {
      tracker.subscriptions_.push_back(*this);
    }

   private:
    friend class CopyTracker;

    Condition& condition_;
  };

  CopyTracker(EventLoop& loop, Term term, Duration standby_wait)
      : loop_(loop), term_(term), standby_wait_(standby_wait) {}

  void RecordVote(uint64_t vote_index) { vote_index_ = std::max(vote_index_, vote_index); }
  void RecordCopies(const data_protocol::CopyNotice& notice);
  // The link has closed, so no notice can arrive any more.
  void Close();

  Term GetTerm() const { return term_; }
  bool IsClosed() const { return is_closed_; }
  bool ExpectsNotice() const { return !HasCopies(vote_index_); }
  bool IsCommitted(uint64_t vote_index) const { return vote_index <= commit_index_; }
  // Whether the entry has its third copy, its late standby has been excluded, or neither can be
  // learned.
  bool HasCopies(uint64_t vote_index) const {
    return is_closed_ || vote_index <= synchronous_index_;
  }
  // Returns when HasCopies(vote_index), or after a timeout. It cannot fail: the transaction has
  // committed, and an error would make its client repeat it.
  Task<> WaitForCopies(uint64_t vote_index);

 private:
  void NotifySubscribers();

  EventLoop& loop_;
  const Term term_;
  const Duration standby_wait_;
  uint64_t vote_index_ = 0;
  uint64_t commit_index_ = 0;
  uint64_t synchronous_index_ = 0;
  bool is_closed_ = false;
  boost::intrusive::list<Subscription, boost::intrusive::constant_time_size<false>> subscriptions_;
};

}  // namespace snapshard::coordinator
