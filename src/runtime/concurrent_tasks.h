#pragma once

#include <cstddef>

#include "common/status.h"
#include "runtime/event_loop.h"

namespace snapshard {

// Runs create_task(0) to create_task(task_count - 1) at the same time. The first error cancels the
// other tasks and is returned.
Task<Status> RunConcurrently(EventLoop& loop, size_t task_count,
                             Function<Task<Status>(size_t)> create_task);

}  // namespace snapshard
