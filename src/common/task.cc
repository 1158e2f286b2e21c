#include "common/task.h"

#include <exception>

namespace snapshard::task_internal {

void TerminateUnlessUnwinding() noexcept {
  try {
    throw;
  } catch (const ComputationUnwind&) {
    return;
  } catch (...) {
    std::terminate();
  }
}

}  // namespace snapshard::task_internal
