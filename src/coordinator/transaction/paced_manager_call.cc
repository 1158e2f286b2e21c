#include "coordinator/transaction/paced_manager_call.h"

#include <utility>

namespace snapshard::coordinator {

PacedManagerCall::PacedManagerCall(NodeEnvironment& environment, Function<void()> callback)
    : environment_(environment),
      call_(environment.loop, TurnPhase::kBatch,
            [this, callback = std::move(callback)]() mutable {
              UseSlot();
              callback();
            }),
      slot_timer_(environment.loop.CreateTimer([this] {
        is_slot_used_ = false;
        if (std::exchange(is_waiting_for_slot_, false)) call_.Schedule();
      })) {}

void PacedManagerCall::Schedule() {
  if (is_slot_used_) {
    is_waiting_for_slot_ = true;
  } else {
    call_.Schedule();
  }
}

void PacedManagerCall::UseSlot() {
  const auto host_count = static_cast<int64_t>(environment_.network.GetCoordinatorHostCount());
  if (host_count <= kMaxUnpacedHostCount) return;
  const Duration slot_length = host_count * kSlotLengthPerHost;
  // The offset spreads coordinators whose monotonic clocks agree.
  const Duration time = environment_.loop.GetTime().time_since_epoch() +
                        environment_.node_id.index * kSlotLengthPerHost;
  is_slot_used_ = true;
  slot_timer_->Start(slot_length - time % slot_length);
}

}  // namespace snapshard::coordinator
