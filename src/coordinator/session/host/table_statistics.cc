#include "coordinator/session/host/table_statistics.h"

#include <algorithm>

#include "runtime/concurrent_tasks.h"

namespace snapshard {
namespace {

constexpr double kMinReplanningFactor = 1.5;

Task<Status> AddGroupSize(TransactionService& service, GroupId group, StorageId storage_id,
                          StorageSize& total) {
  CO_ASSIGN_OR_RETURN(const StorageSize size, co_await service.MeasureStorage(group, storage_id));
  total += size;
  co_return Status();
}

}  // namespace

void TableStatistics::PublishRowCounts(const StorageSizes& sizes, GroupId group_count,
                                       Source source) {
  const std::lock_guard lock(mutex_);
  State state = source == Source::kPoll ? State() : *state_;
  state.version = state_->version + 1;
  state.planner_counts.group_count = group_count;
  for (const auto& [storage_id, size] : sizes) {
    const auto count = static_cast<double>(size.entry_count);
    const double old_count = state_->planner_counts.GetRowCount(storage_id);
    const bool is_similar =
        std::max(count, old_count) < kMinReplanningFactor * std::min(count, old_count);
    state.sizes[storage_id] = size;
    state.planner_counts.by_storage_id[storage_id] =
        source == Source::kPoll && is_similar ? old_count : count;
  }
  state_ = std::make_shared<const State>(std::move(state));
  version_ = state_->version;
}

void TableStatistics::UpdateState(std::shared_ptr<const State>& state) const {
  if (state != nullptr && state->version == version_) return;
  const std::lock_guard lock(mutex_);
  state = state_;
}

Task<Result<StorageSize>> MeasureStorage(NodeEnvironment& environment, TransactionService& service,
                                         const sql::TableDefinition& table, StorageId storage_id) {
  StorageSize total;
  const auto add_group = [&](size_t group) {
    return AddGroupSize(service, group, storage_id, total);
  };
  CO_RETURN_IF_ERROR(
      co_await RunConcurrently(environment.loop, environment.group_count, add_group));
  if (table.IsReplicated()) total.entry_count /= environment.group_count;
  co_return total;
}

}  // namespace snapshard
