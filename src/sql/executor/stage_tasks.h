#pragma once

// Divides a stage of a physical::Parallel into tasks, and runs them.

#include <deque>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "sql/executor/exchange_buffer.h"
#include "sql/executor/remote_call.h"

namespace snapshard::sql {

// One row of the result of an Exchange.
struct ExchangeBlock {
  uint64_t row_count = 0;
  Value bytes;  // A string.
};

// Appends the rows of `block`, whose Exchange has sent all columns, to `batch`.
Status DecodeBlock(const ExchangeBlock& block, RowBatch& batch);

// The tasks of one stage. Destroying it cancels those that run.
class StageTasks {
 public:
  // `results` has the buffers of the stage's inputs, by stage. `root` is the stage's fragment.
  // `scanned_groups` has the groups whose own rows the earlier stages have read, and receives those
  // of this one. All arguments outlive this object.
  StageTasks(const physical::Parallel::Stage& stage, const PhysicalNode& root,
             std::span<std::optional<ExchangeBuffer>> results, std::set<GroupId>& scanned_groups,
             ExecutionState& state)
      : stage_(stage),
        root_(root),
        results_(results),
        scanned_groups_(scanned_groups),
        state_(state) {}

  // Starts the first tasks. Returns false, and starts none, if the input of one is too large.
  Task<Result<bool>> StartTasks(size_t task_input_size_bytes);
  bool IsFinished() const { return running_tasks_.empty(); }
  // Returns the next block of any task, or nothing if IsFinished() afterwards.
  Task<Result<std::optional<ExchangeBlock>>> ReadBlock();

 private:
  struct TaskInput {
    // Of each input that is not broadcast.
    size_t begin_partition = 0;
    size_t end_partition = 0;
    std::optional<size_t> piece_index;  // Restricts the divisible input.
    std::string begin_key;
    std::string end_key;
    uint64_t delivered_block_count = 0;  // By all of its runs.
  };
  struct RunningTask {
    GroupId group = 0;
    size_t argument_size_bytes = 0;
    GroupStream stream;
    TaskInput input;
    size_t max_running_count = 0;   // `max_running_count_` at its start.
    uint64_t read_block_count = 0;  // In this run.
  };
  struct GroupTasks {
    std::deque<TaskInput> pending_scans;  // And the tasks that must run again.
    size_t running_count = 0;
    size_t started_count = 0;
  };

  Status SelectGroups(bool reads_tables);
  Task<Status> AddScanTasks();
  // Returns false if the input of a task would be too large.
  bool AddPartitionTasks(uint64_t task_input_size_bytes);
  Status StartPendingTasks();
  Status StartTask(GroupId group, const TaskInput& task);
  // Both remove the first running task, and start pending ones.
  Status FinishTask();
  Status RetryTask();
  Result<Value> ReadInputRows(const physical::Parallel::Input& input, const TaskInput& task);

  const physical::Parallel::Stage& stage_;
  const PhysicalNode& root_;
  std::span<std::optional<ExchangeBuffer>> results_;
  std::set<GroupId>& scanned_groups_;
  ExecutionState& state_;
  std::map<GroupId, GroupTasks> groups_;
  std::deque<TaskInput> pending_partition_tasks_;  // Any group can run them.
  std::list<RunningTask> running_tasks_;           // The first one is read next.
  size_t running_argument_size_bytes_ = 0;
  size_t max_running_count_ = physical::Parallel::kTaskCountPerGroup;  // On one group.
};

}  // namespace snapshard::sql
