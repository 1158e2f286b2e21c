#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <string_view>

#include "datanode/group_state.h"

namespace snapshard::datanode {

// The spills of earlier primaries that were not in the row store at this primary's promotion. Their
// rows have no lock and are not in the overlay, so a request waits here before it reads their keys.
// No key is added once IsIndexed() holds, so one wait covers all later reads.
class InheritedSpills {
 public:
  InheritedSpills(EventLoop& loop, const GroupState& state)
      : spills_(state.GetPendingSpills()), stored_(loop) {}

  bool IsIndexed() const { return indexed_count_ >= spills_.size(); }
  // Indexes the keys of one spill. Requires: !IsIndexed().
  void IndexNextSpill();

  bool IsEmpty() const { return spills_.empty(); }
  // The oldest spill that has not been reported yet is in the row store. Requires: !IsEmpty().
  void HandleSpillStored();

  // The rest requires IsIndexed().
  bool HasKey(std::string_view key) const { return keys_.contains(key); }
  bool HasKeyIn(const KeyRange& range) const;
  // Returns once all of the spills are in the row store.
  Task<> WaitUntilStored();

 private:
  std::deque<Spill> spills_;
  absl::btree_set<std::string_view> keys_;  // They point into spills_.
  size_t indexed_count_ = 0;
  size_t stored_count_ = 0;
  Condition stored_;
};

}  // namespace snapshard::datanode
