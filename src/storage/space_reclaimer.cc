#include "storage/space_reclaimer.h"

#include <pthread.h>

#include <algorithm>
#include <ranges>

namespace snapshard {
namespace {

// More ranges of a column family are replaced by one that covers them all.
constexpr size_t kMaxPendingRangeCount = 256;

}  // namespace

SpaceReclaimer::SpaceReclaimer(rocksdb::DB& database)
    : database_(database), thread_([this](const std::stop_token& token) { CompactRanges(token); }) {
  pthread_setname_np(thread_.native_handle(), "reclaim");
}

SpaceReclaimer::~SpaceReclaimer() { is_canceled_ = true; }

void SpaceReclaimer::AddRange(rocksdb::ColumnFamilyHandle* family, const KeyRange& range) {
  const std::lock_guard lock(mutex_);
  Ranges& ranges = pending_ranges_[family];
  std::string& end = ranges[range.begin];
  end = std::max(end, range.end);
  if (ranges.size() > kMaxPendingRangeCount) {
    ranges = {{ranges.begin()->first, std::ranges::max(ranges | std::views::values)}};
  }
  work_added_.notify_one();
}

void SpaceReclaimer::SetJob(Function<void(std::atomic<bool>&)> job) {
  const std::lock_guard lock(mutex_);
  pending_job_ = std::move(job);
  work_added_.notify_one();
}

void SpaceReclaimer::CompactRanges(const std::stop_token& stop_token) {
  rocksdb::CompactRangeOptions options;
  options.canceled = &is_canceled_;
  while (!is_canceled_) {
    std::unique_lock lock(mutex_);
    if (!work_added_.wait(lock, stop_token,
                          [&] { return pending_job_ || !pending_ranges_.empty(); }))
      return;
    const auto ranges_by_family = std::exchange(pending_ranges_, {});
    auto job = std::exchange(pending_job_, nullptr);
    lock.unlock();
    if (job) job(is_canceled_);
    for (const auto& [family, ranges] : ranges_by_family) {
      for (const auto& range : ranges) {
        const rocksdb::Slice begin = range.first;
        const rocksdb::Slice end = range.second;
        // After a failure that matters, the next write fails too.
        database_.CompactRange(options, family, &begin, &end).PermitUncheckedError();
      }
    }
  }
}

}  // namespace snapshard
