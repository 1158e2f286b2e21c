#include "backup/jobs.h"

#include <chrono>
#include <future>
#include <vector>

namespace snapshard::backup {

Status RunJobs(std::string_view activity, size_t job_count, size_t task_count,
               const std::atomic<uint64_t>& row_count,
               const std::function<Status(size_t, size_t)>& run_task) {
  std::atomic<size_t> next_task_index = 0;
  std::atomic<size_t> finished_count = 0;
  const auto run_job = [&](size_t job_index) -> Status {
    for (size_t index = next_task_index++; index < task_count; index = next_task_index++) {
      if (Status status = run_task(job_index, index); !status.IsOk()) {
        next_task_index = task_count;
        return status;
      }
      ++finished_count;
    }
    return {};
  };
  const auto start_time = std::chrono::steady_clock::now();
  const auto print_progress = [&] {
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
    fmt::print(stderr, "{}: {} of {} parts, {} rows, {:.1f} s\n", activity, finished_count.load(),
               task_count, row_count.load(), elapsed.count());
  };
  std::vector<std::future<Status>> jobs(job_count);
  for (size_t index = 0; index < job_count; ++index) {
    jobs[index] = std::async(std::launch::async, run_job, index);
  }
  for (std::future<Status>& job : jobs) {
    while (job.wait_for(std::chrono::seconds(1)) != std::future_status::ready) print_progress();
    RETURN_IF_ERROR(job.get());
  }
  print_progress();
  return {};
}

}  // namespace snapshard::backup
