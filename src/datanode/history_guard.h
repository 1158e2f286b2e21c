#pragma once

#include <deque>

#include "txn/history_position.h"

namespace snapshard::datanode {

// Keeps the manager states that a primary receives, from the manager and from coordinators, within
// one history. It needs no contact with the manager. A call that returns false has no effect.
class HistoryGuard {
 public:
  // A history that contains this position contains all accepted ones.
  HistoryPosition GetPosition() const { return position_; }

  // Returns whether the new HistoryId is known, or its history contains GetPosition().
  bool AcceptTransition(const HistoryTransition& transition);
  // Returns whether `position` precedes or extends GetPosition().
  bool AcceptPosition(HistoryPosition position);

 private:
  HistoryPosition position_;
  std::deque<HistoryPosition> previous_ends_;  // Of the recent earlier HistoryIds.
};

}  // namespace snapshard::datanode
