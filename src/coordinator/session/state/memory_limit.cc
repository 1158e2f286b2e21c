#include "coordinator/session/state/memory_limit.h"

#include "common/limited_computation.h"

namespace snapshard {
namespace {

Task<Status> SetMemoryLimit(int64_t limit_bytes, bool is_outermost) {
  LimitedComputation& computation = *LimitedComputation::GetCurrent();
  computation.memory_limit = limit_bytes;
  if (computation.retained_size == nullptr) computation.retained_size = std::make_shared<int64_t>();
  if (is_outermost) computation.memory_size = *computation.retained_size;
  co_return Status();
}

}  // namespace

Task<Status> ApplyMemoryLimit(SessionState& session) {
  return session.block.GetTransaction().RunComputation(SetMemoryLimit(
      session.variables.GetValues().max_query_memory_bytes, Computation::GetCurrent() == nullptr));
}

}  // namespace snapshard
