#include "common/computation.h"

namespace snapshard {

void RunCheckpoint() {
  Computation::ThreadState& state = Computation::GetThreadState();
  state.remaining_cost = Computation::kCostPerCheckpoint;
  if (state.computation != nullptr) state.computation->RunCheckpoint();
}

}  // namespace snapshard
