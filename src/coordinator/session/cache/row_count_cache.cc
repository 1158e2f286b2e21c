#include "coordinator/session/cache/row_count_cache.h"

#include <algorithm>

#include "runtime/concurrent_tasks.h"

namespace snapshard {
namespace {

constexpr size_t kMaxTableCount = 65536;  // Dropped tables are not removed one by one.
constexpr double kMinChangeFactor = 2;
constexpr Duration kFirstCountTimeout = std::chrono::milliseconds(100);
// A count expires after this multiple of the duration of its measurement, within the bounds.
constexpr int kLifetimeFactor = 1000;
constexpr Duration kMinLifetime = std::chrono::seconds(2);
constexpr Duration kMaxLifetime = std::chrono::minutes(1);
// A count lives kMinLifetime longer for each so many tables and partitions of a statement.
constexpr int kTableCountPerExtension = 32;

}  // namespace

RowCountCache::RowCountCache(EventLoop& loop, TransactionService& service)
    : loop_(loop),
      service_(service),

      measurement_task_(MeasureQueuedTables()) {
  measurement_task_.Start();
}

bool RowCountCache::CheckCounts(const sql::RowCounts& used_counts) {
  if (schedules_.size() > kMaxTableCount) ClearCounts();
  const TimePoint now = loop_.GetTime();
  const Duration lifetime_extension =
      kMinLifetime * (std::ssize(used_counts) / kTableCountPerExtension);
  bool is_current = true;
  for (const auto& [storage_id, used_count] : used_counts) {
    const auto entry = counts_.find(storage_id);
    is_current &= used_count == (entry == counts_.end() ? 0 : entry->second);
    Schedule& schedule =
        schedules_.try_emplace(storage_id, Schedule{now + kFirstCountTimeout, now}).first->second;
    if ((entry == counts_.end() ? now : now - lifetime_extension) < schedule.expiry_time) continue;
    schedule.expiry_time = TimePoint::max();
    queue_.push_back(storage_id);
    changed_.NotifyAll();
  }
  return is_current;
}

Task<> RowCountCache::WaitForFirstCounts(const sql::RowCounts& used_counts) {
  CheckCounts(used_counts);
  const auto timer = loop_.CreateTimer([this] { changed_.NotifyAll(); });
  for (const auto& [storage_id, used_count] : used_counts) {
    while (schedules_.contains(storage_id) &&
           loop_.GetTime() < schedules_[storage_id].wait_deadline) {
      timer->Start(schedules_[storage_id].wait_deadline - loop_.GetTime());
      co_await changed_.Wait();
    }
  }
}

void RowCountCache::ClearCounts() {
  counts_.clear();
  std::erase_if(schedules_,
                [](const auto& entry) { return entry.second.expiry_time != TimePoint::max(); });
}

Task<Status> RowCountCache::AddGroupCount(GroupId group, StorageId storage_id, double& total) {
  CO_ASSIGN_OR_RETURN(const uint64_t count, co_await service_.EstimateRowCount(group, storage_id));
  total += static_cast<double>(count);
  co_return Status();
}

Task<> RowCountCache::MeasureQueuedTables() {
  for (;; queue_.pop_front()) {
    while (queue_.empty()) co_await changed_.Wait();
    const StorageId storage_id = queue_.front();
    const TimePoint start_time = loop_.GetTime();
    double count = 0;
    const auto add_group = [&](size_t group) { return AddGroupCount(group, storage_id, count); };
    const Status status = co_await RunConcurrently(loop_, GetGroupCount(), add_group);
    // After a failure, which is a failover, plans keep the previous count or the guess.
    if (status.IsOk()) {
      count = std::max(count, sql::kMinTableRowCount);
      double& old_count = counts_[storage_id];
      if (std::max(count, old_count) >= kMinChangeFactor * std::min(count, old_count))
        old_count = count;
    }
    const TimePoint now = loop_.GetTime();
    schedules_[storage_id] = {now, now + std::clamp<Duration>((now - start_time) * kLifetimeFactor,
                                                              kMinLifetime, kMaxLifetime)};
    changed_.NotifyAll();
  }
}

}  // namespace snapshard
