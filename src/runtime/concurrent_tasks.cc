#include "runtime/concurrent_tasks.h"

#include <vector>

namespace snapshard {
namespace {

struct TaskGroup {
  Condition finished;
  size_t running_count = 0;
  Status first_error;
};

Task<> RunInGroup(TaskGroup& group, Task<Status> task) {
  const Status status = co_await task;
  if (group.first_error.IsOk()) group.first_error = status;
  --group.running_count;
  group.finished.NotifyAll();
}

}  // namespace

Task<Status> RunConcurrently(EventLoop& loop, size_t task_count,
                             Function<Task<Status>(size_t)> create_task) {
  TaskGroup group{.finished = Condition(loop), .running_count = task_count};
  std::vector<Task<>> tasks;
  tasks.reserve(task_count);
  for (size_t index = 0; index < task_count; ++index) {
    tasks.push_back(RunInGroup(group, create_task(index)));
    tasks.back().Start();
  }
  while (group.running_count > 0 && group.first_error.IsOk()) co_await group.finished.Wait();
  co_return group.first_error;
}

}  // namespace snapshard
