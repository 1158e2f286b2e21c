#include "common/computation.h"

namespace snapshard {

void RunCheckpoint() {
  Computation::ThreadState& state = Computation::GetThreadState();
  if (state.computation != nullptr) state.computation->RunCheckpoint();
  state.remaining_cost = Computation::kCostPerCheckpoint;
}

}  // namespace snapshard
