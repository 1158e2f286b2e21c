#include "coordinator/session/cache/sample_cache.h"

#include <algorithm>

#include "runtime/concurrent_tasks.h"

namespace snapshard {
namespace {

constexpr uint32_t kTableRowQuota = 4096;
constexpr uint32_t kMinGroupRowQuota = 64;
constexpr size_t kMaxMemorySize = size_t{64} << 20;
constexpr size_t kEntryMemorySize = 1024;
constexpr Duration kFirstSampleTimeout = std::chrono::milliseconds(500);
// A sample lasts for the minimum and for as long as it takes a steady writer to replace its table.
constexpr double kWrittenRowsPerSecond = 1000;
constexpr Duration kMinLifetime = std::chrono::seconds(2);
constexpr std::chrono::duration<double> kMaxLifetime = std::chrono::minutes(5);
// After a pause of this length, a statement waits for a new sample.
constexpr Duration kMaxUsableAge = std::chrono::minutes(10);
constexpr double kMaxRowCountFactor = 3;

Duration ComputeLifetime(const sql::TableSample& sample) {
  const std::chrono::duration<double> duration(sample.GetRowCount() / kWrittenRowsPerSecond);
  return kMinLifetime + std::chrono::duration_cast<Duration>(std::min(duration, kMaxLifetime));
}

}  // namespace

SampleCache::SampleCache(EventLoop& loop, TransactionService& service)
    : loop_(loop), service_(service), sampling_task_(SampleQueuedTables()) {
  sampling_task_.Start();
}

const std::shared_ptr<const sql::TableSample>& SampleCache::GetSample(
    const sql::ScannedTable& table) {
  const TimePoint now = loop_.GetTime();
  const auto [position, is_new] = entries_.try_emplace(table.storage_id);
  Entry& entry = position->second;
  entry.use_time = now;
  if (is_new || now >= entry.expiry_time) {
    if (is_new || now - entry.expiry_time > kMaxUsableAge) {
      entry.sample = nullptr;
      entry.wait_deadline = now + kFirstSampleTimeout;
    }
    entry.expiry_time = TimePoint::max();
    entry.request_number = ++request_count_;
    queue_.emplace_back(table, entry.request_number);
    changed_.NotifyAll();
  }
  return entry.sample;
}

Task<> SampleCache::WaitForFirstSamples(std::span<const sql::ScannedTable> tables) {
  const TimePoint deadline = loop_.GetTime() + kFirstSampleTimeout;
  const auto timer = loop_.CreateTimer([this] { changed_.NotifyAll(); });
  for (const sql::ScannedTable& table : tables) {
    while (GetSample(table) == nullptr) {
      const Duration timeout =
          std::min(entries_[table.storage_id].wait_deadline, deadline) - loop_.GetTime();
      if (timeout <= Duration::zero()) break;
      timer->Start(timeout);
      co_await changed_.Wait();
    }
  }
}

void SampleCache::CompareRowCounts(const sql::ScannedTable& table,
                                   const sql::RowCounts& row_counts) {
  const auto position = entries_.find(table.storage_id);
  if (position == entries_.end() || table.is_replicated) return;
  Entry& entry = position->second;
  if (entry.sample == nullptr || entry.expiry_time == TimePoint::max()) return;
  double row_count = sql::kMinTableRowCount;
  for (const StorageId storage_id : table.row_storage_ids) {
    const auto count = row_counts.find(storage_id);
    if (count == row_counts.end() || count->second == 0) return;
    row_count += count->second - sql::kMinTableRowCount;
  }
  if (row_count >
      kMaxRowCountFactor * std::max(entry.sample->GetRowCount(), sql::kMinTableRowCount))
    entry.expiry_time = std::min(entry.expiry_time, entry.sample_time + kMinLifetime);
}

void SampleCache::ClearSamples(std::span<const StorageId> storage_ids) {
  if (storage_ids.empty()) entries_.clear();
  for (const StorageId storage_id : storage_ids) entries_.erase(storage_id);
  changed_.NotifyAll();
}

Task<Status> SampleCache::AddGroupSample(GroupId group, SampleRows command,
                                         SampleRows::Reply& blocks) {
  CO_ASSIGN_OR_RETURN(SampleRows::Reply reply,
                      co_await service_.RunGroupCommand(group, std::move(command)));
  std::ranges::move(reply, std::back_inserter(blocks));
  co_return Status();
}

Task<> SampleCache::SampleQueuedTables() {
  while (true) {
    while (queue_.empty()) co_await changed_.Wait();
    const sql::ScannedTable table = std::move(queue_.front().first);
    const auto is_awaited = [&, request_number = queue_.front().second] {
      const auto entry = entries_.find(table.storage_id);
      return entry != entries_.end() && entry->second.request_number == request_number;
    };
    queue_.pop_front();
    if (!is_awaited()) continue;
    const uint32_t group_count =
        table.is_replicated ? 1 : std::max<uint32_t>(service_.GetCachedGroupCount(), 1);
    const SampleRows command{table.row_storage_ids,
                             std::max(kTableRowQuota / group_count, kMinGroupRowQuota)};
    SampleRows::Reply blocks;
    const auto add_group = [&](size_t group) { return AddGroupSample(group, command, blocks); };
    const Status status = co_await RunConcurrently(loop_, group_count, add_group);
    if (!is_awaited()) continue;
    Entry& entry = entries_[table.storage_id];
    // After a failure, which is a failover, plans keep the previous sample or the guesses.
    if (status.IsOk()) entry.sample = std::make_shared<const sql::TableSample>(std::move(blocks));
    entry.wait_deadline = entry.sample_time = loop_.GetTime();
    entry.expiry_time =
        loop_.GetTime() + (status.IsOk() ? ComputeLifetime(*entry.sample) : kMinLifetime);
    EvictSamples();
    changed_.NotifyAll();
  }
}

void SampleCache::EvictSamples() {
  std::vector<std::pair<TimePoint, StorageId>> uses;
  for (const auto& [storage_id, entry] : entries_) {
    if (entry.expiry_time != TimePoint::max()) uses.emplace_back(entry.use_time, storage_id);
  }
  std::ranges::sort(uses, std::greater());
  size_t memory_size = 0;
  for (const auto& [use_time, storage_id] : uses) {
    const std::shared_ptr<const sql::TableSample>& sample = entries_[storage_id].sample;
    memory_size += kEntryMemorySize + (sample == nullptr ? 0 : sample->GetMemorySize());
    if (memory_size > kMaxMemorySize) entries_.erase(storage_id);
  }
}

}  // namespace snapshard
