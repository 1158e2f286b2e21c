#pragma once

#include <deque>

#include "manager/manager_state.h"
#include "runtime/event_loop.h"

namespace snapshard::manager {

// Exports gauges of the manager's state. Snapshots carry no time, so it remembers when this member
// reached each version in order to tell the age of the oldest one.
class ManagerMetrics {
 public:
  // Takes at most one sample a second.
  void Update(const ManagerState& state, TimePoint now);

 private:
  struct Sample {
    SnapshotVersion version = 0;
    TimePoint time;
  };

  std::deque<Sample> samples_;  // From the last one at or below the oldest retained version.
};

}  // namespace snapshard::manager
