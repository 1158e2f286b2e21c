#include "sql/executor/remote_call.h"

#include "common/cluster_version.h"
#include "common/limited_computation.h"
#include "sql/executor/request_pattern.h"
#include "sql/expression/evaluator.h"
#include "sql/types/row_encoding.h"

namespace snapshard::sql {
namespace {

// A data node reports the failed row of a batch as the position of the error, and the column of a
// failed domain check as a `column_name` without a table. Only COPY uses that column.
Status RemoveRowLocation(const Status& status, const CoordinatorState& coordinator) {
  Error error = status.GetError();
  error.position = 0;
  if (error.table_name.empty() && coordinator.row_source == nullptr) error.column_name.clear();
  return error;
}

// Short transactions share the link, and would wait behind the large requests of all sessions.
void WaitForLinkCapacity(const StatementTransaction& transaction, GroupId group,
                         size_t request_size) {
  constexpr size_t kMinLargeRequestSize = size_t{32} << 10;
  constexpr size_t kMaxQueuedSize = size_t{512} << 10;
  Computation* const computation = Computation::GetCurrent();
  if (request_size < kMinLargeRequestSize || computation == nullptr) return;
  MemoryCharge memory_charge;
  memory_charge.SetSize(static_cast<int64_t>(request_size));
  while (transaction.GetQueuedRequestSize(group) > kMaxQueuedSize) {
    computation->Sleep(std::chrono::milliseconds(1));
  }
}

void AddChunkCounts(const ResultChunk& chunk, bool is_result_used, ExecutionState& state) {
  if (is_result_used && state.coordinator->meter != nullptr)
    state.coordinator->meter->RecordChunk(chunk.access_counts);
  if (is_result_used || state.coordinator->plan->counts_all_replicas)
    state.affected_row_count += chunk.affected_row_count;
}

// A plan is valid under every map. So a fragment that goes to the groups of some keys, or to one
// replica, cannot depend on the other buckets that those groups happen to have.
std::optional<std::vector<GroupId>> ListSourceGroups(const Route& route,
                                                     const CoordinatorState& coordinator) {
  if (coordinator.previous_bucket_map == nullptr) return std::nullopt;
  switch (route.kind) {
    case RouteKind::kKey:
    case RouteKind::kKeyArray:
    case RouteKind::kAnyReplica:
    case RouteKind::kFirstReplica:
      return coordinator.source_groups;
    case RouteKind::kAllGroups:
    case RouteKind::kEveryReplica:  // It also deletes the entries of a stale index.
      break;
  }
  return std::nullopt;
}

}  // namespace

GroupId GetGroupOfKey(const Value& key, CoordinatorState& coordinator) {
  const BucketId bucket = GetBucket(key);
  const GroupId group = coordinator.bucket_map->GetGroup(bucket);
  if (coordinator.previous_bucket_map != nullptr) [[unlikely]] {
    const GroupId source = coordinator.previous_bucket_map->GetGroup(bucket);
    if (source != group && std::ranges::count(coordinator.source_groups, source) == 0)
      coordinator.source_groups.push_back(source);
  }
  return group;
}

Result<GroupRange> EvaluateRoute(const Route& route, const ExecutionState& state) {
  CoordinatorState& coordinator = *state.coordinator;
  GroupId group = 0;
  switch (route.kind) {
    case RouteKind::kAllGroups:
    case RouteKind::kKeyArray:
    case RouteKind::kEveryReplica:
      return GroupRange{0, coordinator.bucket_map->group_count};
    case RouteKind::kKey: {
      Value key;
      RETURN_IF_ERROR(EvaluateInto(**route.key, {}, state.context, key));
      group = GetGroupOfKey(key, coordinator);
      break;
    }
    case RouteKind::kAnyReplica:
      group = coordinator.transaction.ChooseReplicaGroup(coordinator.bucket_map->group_count);
      break;
    case RouteKind::kFirstReplica:
      break;
  }
  return GroupRange{group, static_cast<GroupId>(group + 1)};
}

Result<std::vector<Row>> PartitionKeyArray(const Route& route, const ExecutionState& state) {
  CoordinatorState& coordinator = *state.coordinator;
  std::vector<Row> keys_by_group(coordinator.bucket_map->group_count);
  ASSIGN_OR_RETURN(const Value array, Evaluate(**route.key, {}, state.context));
  if (array.IsNull()) return keys_by_group;
  for (const Value& key : array.AsArray().elements) {
    AddWork(key.GetMemorySize());
    if (!key.IsNull()) keys_by_group[GetGroupOfKey(key, coordinator)].push_back(key);
  }
  return keys_by_group;
}

std::string EncodeSharedArguments(const physical::RemoteCall& call, size_t first_chunk_row_count,
                                  const ExecutionState& state) {
  std::string arguments;
  Encoder encoder(arguments);
  // In KiB: the budget in the low 32 bits, and the memory limit above them.
  const uint64_t limit_bytes =
      GetActiveClusterVersion() >= 6 ? LimitedComputation::GetCurrentLimit() : 0;
  encoder.WriteVarint(std::min<uint64_t>(state.memory_budget_bytes >> 10, UINT32_MAX) |
                      limit_bytes >> 10 << 32);
  encoder.WriteVarint(first_chunk_row_count);
  if (call.uses_settings) encoder.Write(state.context.settings);
  for (const uint32_t index : call.shared_parameters) encoder.Write(state.parameters[index]);
  return arguments;
}

std::unique_ptr<ResultStream> SendRequest(const PhysicalNode& node,
                                          const physical::RemoteCall& call, GroupId group,
                                          std::string arguments, bool is_last_request,
                                          ExecutionState& state) {
  CoordinatorState& coordinator = *state.coordinator;
  if (coordinator.statistics) {
    NodeStatistics& statistics = (*coordinator.statistics)[&node];
    ++statistics.request_count;
    statistics.groups.insert(group);
  }
  if (coordinator.meter != nullptr) coordinator.meter->RecordRequest(group);
  WaitForLinkCapacity(coordinator.transaction, group, arguments.size());
  // A fetch can follow other statements and savepoints, and so can a call.
  if (call.acquires_locks && (coordinator.plan->locks_after_calls ||
                              (coordinator.plan->locks_on_demand && !coordinator.lock_command_id)))
    coordinator.lock_command_id = coordinator.transaction.StartCommand();
  const CommandId command_id = call.acquires_locks
                                   ? coordinator.lock_command_id.value_or(coordinator.command_id)
                                   : coordinator.command_id;
  return coordinator.transaction.Execute(
      {.group = group,
       .code = call.code,
       .arguments = std::move(arguments),
       .command_id = command_id,
       .read_command_offset = command_id - coordinator.command_id,
       .acquires_locks = call.acquires_locks,
       .is_final = coordinator.is_last_statement && call.is_last && is_last_request,
       .uses_latest_snapshot = coordinator.uses_latest_snapshot,
       .accepts_any_replica = call.route.kind == RouteKind::kAnyReplica && !call.acquires_locks,
       .is_broadcast = call.route.kind == RouteKind::kAllGroups,
       .is_statement_locking = coordinator.plan->acquires_locks,
       .is_statement_non_waiting = call.acquires_locks && HasNonWaitingLock(*coordinator.plan),
       .is_statement_inserting = call.acquires_locks && LacksSearch(*coordinator.plan),
       .has_increment_plan = call.has_increment_plan,
       .is_shared_write = coordinator.is_shared_write,
       .retained_snapshot = coordinator.retained_snapshot,
       .map_version = coordinator.bucket_map->version,
       .source_groups = ListSourceGroups(call.route, coordinator)});
}

Result<ResultChunk> GroupStream::AcceptChunk(Result<ResultChunk> chunk, ExecutionState& state) {
  if (!chunk.IsOk()) return RemoveRowLocation(chunk.GetStatus(), *state.coordinator);
  if (chunk->is_last) stream_.reset();
  AddChunkCounts(*chunk, is_used_, state);
  if (!is_used_) return ResultChunk();
  return chunk;
}

Task<Status> GroupStream::ReadChunk(ExecutionState& state) {
  ResultChunk chunk;
  if (spilled_chunks_.empty()) {
    CO_ASSIGN_OR_RETURN(chunk, AcceptChunk(co_await stream_->ReadChunk(), state));
  } else {
    const SpilledChunk spilled = spilled_chunks_.front();
    spilled_chunks_.pop_front();
    chunk.row_count = spilled.row_count;
    CO_RETURN_IF_ERROR(spilled.file->Read(spilled.extent, chunk.bytes));
  }
  SetChunk(std::move(chunk));
  co_return {};
}

void GroupStream::SetChunk(ResultChunk chunk) {
  // A move assignment could keep the old allocation.
  chunk_.bytes.swap(chunk.bytes);
  chunk_.row_count = chunk.row_count;
  offset_ = 0;
  memory_charge_.SetSize(std::ssize(chunk_.bytes));
}

void GroupStream::SkipOrdinal() {
  Decoder decoder(GetRemainingBytes());
  decoder.ReadVarint();
  offset_ = chunk_.bytes.size() - decoder.GetRemainingBytes().size();
}

Status GroupStream::ReadRow(std::span<Value> row) {
  std::string_view bytes = GetRemainingBytes();
  RETURN_IF_ERROR(sql::ReadRow(bytes, row));
  offset_ = chunk_.bytes.size() - bytes.size();
  if (--chunk_.row_count == 0) SetChunk({});
  return {};
}

Task<Status> GroupStream::ReceiveAll(std::span<GroupStream> streams,
                                     std::unique_ptr<SpillFile>& file, ExecutionState& state) {
  // The groups run these first, and may be waiting for their chunks to be read.
  if (!state.coordinator->pending_writes.empty())
    CO_RETURN_IF_ERROR(co_await AwaitPendingWrites(state, 0));
  // In turn, so that all groups keep working.
  for (bool is_receiving = true; std::exchange(is_receiving, false);) {
    for (GroupStream& stream : streams) {
      if (!stream.stream_) continue;
      CO_ASSIGN_OR_RETURN(ResultChunk chunk,
                          stream.AcceptChunk(co_await stream.stream_->ReadChunk(), state));
      is_receiving |= stream.stream_ != nullptr;
      if (!stream.HasRow()) {
        stream.SetChunk(std::move(chunk));
      } else if (chunk.row_count > 0) {
        if (!file) file = std::make_unique<SpillFile>();
        CO_ASSIGN_OR_RETURN(const SpillFile::Extent extent, file->Append(chunk.bytes));
        stream.spilled_chunks_.push_back({file.get(), extent, chunk.row_count});
      }
    }
  }
  co_return {};
}

Task<Status> AwaitPendingWrites(ExecutionState& state, size_t max_pending_count) {
  CoordinatorState& coordinator = *state.coordinator;
  while (coordinator.pending_writes.size() > max_pending_count) {
    const PendingWrite& write = coordinator.pending_writes.front();
    const Result<ResultChunk> chunk = co_await write.stream->ReadChunk();
    if (!chunk.IsOk()) {
      const uint32_t position = chunk.GetStatus().GetError().position;
      if (position > 0) RecordFailedRow(*write.sender, write.first_row_index + position - 1, state);
      co_return RemoveRowLocation(chunk.GetStatus(), *state.coordinator);
    }
    AddChunkCounts(*chunk, write.is_counted, state);
    if (!chunk->is_last) continue;
    coordinator.pending_write_size_bytes -= write.size_bytes;
    coordinator.pending_writes.pop_front();
  }
  co_return {};
}

}  // namespace snapshard::sql
