#include "sql/executor/stage_tasks.h"

#include <set>

#include "common/scoped_value.h"
#include "sql/executor/row_limits.h"
#include "sql/types/key_encoding.h"
#include "sql/types/row_encoding.h"

namespace snapshard::sql {
namespace {

using physical::Parallel;

// A task's input is one message, behind which the short transactions of its link wait.
constexpr uint64_t kMaxPartitionSizeBytes = uint64_t{8} << 20;
constexpr uint64_t kMaxBroadcastSizeBytes = uint64_t{2} << 20;
// No further task starts at these totals. The first does not apply to a group without a task.
constexpr size_t kMaxRunningTaskCount = 64;
constexpr size_t kMaxRunningArgumentSizeBytes = size_t{64} << 20;
// The tasks on a group together have twice the memory budget of a serial fragment.
constexpr size_t kTaskBudgetDivisor = Parallel::kTaskCountPerGroup / 2;

Result<ExchangeBlock> TakeBlock(GroupStream& stream) {
  std::array<Value, 2> row;
  RETURN_IF_ERROR(stream.ReadRow(row));
  if (row[0].GetKind() != ValueKind::kInteger || row[1].GetKind() != ValueKind::kString)
    return MakeError(sql_state::kDataCorrupted, "malformed result of a parallel task");
  return ExchangeBlock{static_cast<uint64_t>(row[0].AsInteger()), std::move(row[1])};
}

// Returns the keys that `stream`, the result of a SampleKeys, has.
Task<Result<std::set<std::string>>> ReadSampledKeys(GroupStream& stream, ExecutionState& state) {
  RowBatch rows;
  rows.Reset(1);
  while (!stream.IsAtEnd()) {
    if (stream.NeedsChunk()) CO_RETURN_IF_ERROR(co_await stream.ReadChunk(state));
    if (!stream.HasRow()) continue;
    CO_ASSIGN_OR_RETURN(const ExchangeBlock block, TakeBlock(stream));
    CO_RETURN_IF_ERROR(DecodeBlock(block, rows));
  }
  std::set<std::string> keys;
  for (size_t index = 0; index < rows.GetRowCount(); ++index)
    keys.emplace(rows.GetRow(index)[0].AsString());
  co_return keys;
}

}  // namespace

Status DecodeBlock(const ExchangeBlock& block, RowBatch& batch) {
  for (std::string_view bytes = block.bytes.AsString(); !bytes.empty();) {
    ASSIGN_OR_RETURN(PartitionSegment segment, ReadSegment(bytes));
    for (Value null; !segment.rows.empty(); AddWork(16 * (1 + batch.GetColumnCount()))) {
      const std::span<Value> row = batch.AddRow();
      RETURN_IF_ERROR(ReadRow(segment.rows, row.empty() ? std::span(&null, 1) : row));
    }
  }
  return {};
}

Task<Result<bool>> StageTasks::StartTasks(size_t task_input_size_bytes) {
  CO_RETURN_IF_ERROR(AdmitRowEncoding(state_.parameters));
  const bool reads_tables = std::ranges::all_of(stage_.inputs, &Parallel::Input::is_broadcast);
  CO_RETURN_IF_ERROR(SelectGroups(reads_tables));
  uint64_t broadcast_size_bytes = 0;
  for (const Parallel::Input& input : stage_.inputs) {
    if (input.is_broadcast) broadcast_size_bytes += results_[input.stage_index]->GetTotalSize();
  }
  if (broadcast_size_bytes > kMaxBroadcastSizeBytes) co_return false;
  if (reads_tables) {
    CO_RETURN_IF_ERROR(co_await AddScanTasks());
  } else if (!AddPartitionTasks(std::max(task_input_size_bytes, broadcast_size_bytes))) {
    co_return false;
  }
  CO_RETURN_IF_ERROR(StartPendingTasks());
  co_return true;
}

Status StageTasks::SelectGroups(bool reads_tables) {
  const Route& route = stage_.call.route;
  std::set<GroupId> groups;
  if (!reads_tables) {
    groups = scanned_groups_;
  } else if (route.kind == RouteKind::kKeyArray) {
    ASSIGN_OR_RETURN(const std::vector<Row> keys_by_group, PartitionKeyArray(route, state_));
    for (size_t group = 0; group < keys_by_group.size(); ++group) {
      if (!keys_by_group[group].empty()) groups.insert(group);
    }
  } else if (route.kind != RouteKind::kAnyReplica) {
    ASSIGN_OR_RETURN(const GroupRange range, EvaluateRoute(route, state_));
    for (GroupId group = range.begin; group < range.end; ++group) groups.insert(group);
  }
  scanned_groups_.insert(groups.begin(), groups.end());
  if (groups.empty()) {  // The stage reads no hashed rows.
    const CoordinatorState& coordinator = *state_.coordinator;
    groups.insert(coordinator.transaction.ChooseReplicaGroup(coordinator.bucket_map->group_count));
  }
  for (const GroupId group : groups) groups_.try_emplace(group);
  return {};
}

Task<Status> StageTasks::AddScanTasks() {
  if (!stage_.key_split) {
    for (auto& [group, tasks] : groups_) tasks.pending_scans.emplace_back();
    co_return {};
  }
  const physical::RemoteCall& call = stage_.key_split->sample_call;
  std::map<GroupId, GroupStream> streams;
  for (const auto& [group, tasks] : groups_) {
    streams.try_emplace(group,
                        SendRequest(root_, call, group, EncodeSharedArguments(call, 0, state_),
                                    /*is_last_request=*/false, state_),
                        /*is_used=*/true);
  }
  for (auto& [group, stream] : streams) {
    CO_ASSIGN_OR_RETURN(std::set<std::string> end_keys, co_await ReadSampledKeys(stream, state_));
    end_keys.emplace(1, kKeyUpperBound);
    std::string begin_key;
    for (const std::string& end_key : end_keys) {
      groups_[group].pending_scans.push_back(
          {.begin_key = std::exchange(begin_key, end_key), .end_key = end_key});
    }
  }
  co_return {};
}

bool StageTasks::AddPartitionTasks(uint64_t task_input_size_bytes) {
  std::deque<TaskInput>& tasks = pending_partition_tasks_;
  uint64_t last_task_size_bytes = UINT64_MAX / 2;
  for (size_t partition = 0; partition < kPartitionCount; ++partition) {
    uint64_t size_bytes = 0;
    uint64_t indivisible_size_bytes = 0;
    size_t piece_count = 0;
    for (const Parallel::Input& input : stage_.inputs) {
      if (input.is_broadcast) continue;
      const ExchangeBuffer& buffer = *results_[input.stage_index];
      size_bytes += buffer.GetPartitionSize(partition);
      if (input.is_divisible) {
        piece_count = buffer.GetPieceCount(partition);
      } else {
        indivisible_size_bytes += buffer.GetPartitionSize(partition);
      }
    }
    if (size_bytes == 0) continue;
    last_task_size_bytes += size_bytes;
    if (last_task_size_bytes <= task_input_size_bytes) {
      tasks.back().end_partition = partition + 1;
      continue;
    }
    last_task_size_bytes = size_bytes;
    // Each task of a divided partition receives all of its other inputs.
    const bool is_divided =
        size_bytes > 2 * task_input_size_bytes &&
        (piece_count * indivisible_size_bytes < size_bytes || size_bytes > kMaxPartitionSizeBytes);
    if (indivisible_size_bytes > kMaxPartitionSizeBytes) return false;
    if (is_divided && piece_count > 1) {
      for (size_t index = 0; index < piece_count; ++index)
        tasks.push_back({partition, partition + 1, index});
    } else {
      tasks.push_back({partition, partition + 1});
    }
  }
  if (tasks.empty()) tasks.emplace_back();  // An aggregate without keys still yields a row.
  return true;
}

Status StageTasks::StartPendingTasks() {
  while (running_argument_size_bytes_ < kMaxRunningArgumentSizeBytes) {
    const auto get_rank = [&](const auto& entry) {
      const GroupTasks& tasks = entry.second;
      return std::tuple(tasks.pending_scans.empty(), tasks.running_count, tasks.started_count);
    };
    auto& [group, tasks] = *std::ranges::min_element(groups_, {}, get_rank);
    std::deque<TaskInput>& queue =
        tasks.pending_scans.empty() ? pending_partition_tasks_ : tasks.pending_scans;
    const size_t max_running_count =
        running_tasks_.size() < kMaxRunningTaskCount ? max_running_count_ : 1;
    if (queue.empty() || tasks.running_count >= max_running_count) break;
    RETURN_IF_ERROR(StartTask(group, queue.front()));
    queue.pop_front();
    ++tasks.running_count;
    ++tasks.started_count;
  }
  return {};
}

Status StageTasks::StartTask(GroupId group, const TaskInput& task) {
  if (stage_.key_split) {
    state_.parameters[stage_.key_split->begin_parameter] = Value::FromString(task.begin_key);
    state_.parameters[stage_.key_split->end_parameter] = Value::FromString(task.end_key);
  }
  for (const Parallel::Input& input : stage_.inputs) {
    ASSIGN_OR_RETURN(state_.parameters[input.parameter], ReadInputRows(input, task));
  }
  std::string arguments;
  {
    const ScopedValue budget(state_.memory_budget_bytes,
                             state_.memory_budget_bytes / kTaskBudgetDivisor);
    arguments = EncodeSharedArguments(stage_.call, 0, state_);
  }
  for (const Parallel::Input& input : stage_.inputs) state_.parameters[input.parameter] = {};
  const size_t size_bytes = arguments.size();
  AddWork(size_bytes / 4);
  running_argument_size_bytes_ += size_bytes;
  if (const auto& statistics = state_.coordinator->statistics) ++(*statistics)[&root_].run_count;
  running_tasks_.push_back({group, size_bytes,
                            GroupStream(SendRequest(root_, stage_.call, group, std::move(arguments),
                                                    /*is_last_request=*/false, state_),
                                        /*is_used=*/true),
                            task, max_running_count_});
  return {};
}

Status StageTasks::FinishTask() {
  const RunningTask& task = running_tasks_.front();
  --groups_[task.group].running_count;
  running_argument_size_bytes_ -= task.argument_size_bytes;
  running_tasks_.pop_front();
  return StartPendingTasks();
}

Status StageTasks::RetryTask() {
  RunningTask& task = running_tasks_.front();
  max_running_count_ = std::min(max_running_count_, task.max_running_count / 2);
  groups_[task.group].pending_scans.push_front(std::move(task.input));
  return FinishTask();
}

Result<Value> StageTasks::ReadInputRows(const Parallel::Input& input, const TaskInput& task) {
  ExchangeBuffer& buffer = *results_[input.stage_index];
  std::string bytes;
  if (input.is_divisible && task.piece_index) {
    RETURN_IF_ERROR(buffer.AppendPiece(task.begin_partition, *task.piece_index, bytes));
    return Value::FromString(bytes);
  }
  const size_t begin_partition = input.is_broadcast ? 0 : task.begin_partition;
  const size_t end_partition = input.is_broadcast ? kPartitionCount : task.end_partition;
  for (size_t partition = begin_partition; partition < end_partition; ++partition) {
    bytes.reserve(bytes.size() + buffer.GetPartitionSize(partition));
    for (size_t index = 0; index < buffer.GetPieceCount(partition); ++index)
      RETURN_IF_ERROR(buffer.AppendPiece(partition, index, bytes));
  }
  return Value::FromString(bytes);
}

// Takes one chunk from each task in turn, so that all of them keep working.
Task<Result<std::optional<ExchangeBlock>>> StageTasks::ReadBlock() {
  std::optional<ExchangeBlock> block;
  while (!block && !running_tasks_.empty()) {
    RunningTask& task = running_tasks_.front();
    if (task.stream.NeedsChunk()) {
      const Status status = co_await task.stream.ReadChunk(state_);
      // The other tasks of its group may have held the memory.
      if (status.HasCode(sql_state::kOutOfMemory) && task.max_running_count > 1) {
        CO_RETURN_IF_ERROR(RetryTask());
        continue;
      }
      CO_RETURN_IF_ERROR(status);
    }
    if (task.stream.HasRow()) {
      CO_ASSIGN_OR_RETURN(block, TakeBlock(task.stream));
      if (++task.read_block_count <= task.input.delivered_block_count) {
        block.reset();
      } else {
        ++task.input.delivered_block_count;
        if (const auto& statistics = state_.coordinator->statistics)
          (*statistics)[&root_].row_count += block->row_count;
      }
    }
    if (task.stream.IsAtEnd()) {
      CO_RETURN_IF_ERROR(FinishTask());
    } else if (!task.stream.HasRow()) {
      running_tasks_.splice(running_tasks_.end(), running_tasks_, running_tasks_.begin());
    }
  }
  co_return block;
}

}  // namespace snapshard::sql
