#pragma once

#include <memory>

#include "rpc/node_environment.h"

namespace snapshard::coordinator {

// A DeferredCall in TurnPhase::kBatch that sends requests to the manager. With many coordinator
// hosts it runs at most once per time slot, whose length is proportional to their number. So the
// manager's packet rate does not grow with the cluster. All calls of a coordinator have the same
// slots, and therefore share packets. The first call in a slot does not wait.
class PacedManagerCall {
 public:
  static constexpr Duration kSlotLengthPerHost = std::chrono::microseconds(80);
  // Up to this many, the pacing of trunks is sufficient.
  static constexpr int64_t kMaxUnpacedHostCount = 16;

  PacedManagerCall(NodeEnvironment& environment, Function<void()> callback);

  void Schedule();

 private:
  void UseSlot();

  NodeEnvironment& environment_;
  DeferredCall call_;
  std::unique_ptr<Timer> slot_timer_;
  bool is_slot_used_ = false;
  bool is_waiting_for_slot_ = false;
};

}  // namespace snapshard::coordinator
