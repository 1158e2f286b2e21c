#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string_view>

#include "common/status.h"

namespace snapshard::backup {

// Calls run_task(job_index, task_index) for each task, on `job_count` threads. After an error it
// starts no further task. Prints a line each second, with `row_count` as the tasks advance it.
Status RunJobs(std::string_view activity, size_t job_count, size_t task_count,
               const std::atomic<uint64_t>& row_count,
               const std::function<Status(size_t, size_t)>& run_task);

}  // namespace snapshard::backup
