#include "datanode/row_prefetch.h"

#include <algorithm>

#include "runtime/blocking_call.h"

namespace snapshard::datanode {
namespace {

constexpr size_t kProbedKeyCount = 4;
constexpr size_t kMaxJobCount = 4;
constexpr size_t kMinJobKeyCount = 8;

bool AreRowsCached(const RowStore& store, std::span<const std::string_view> keys) {
  std::string buffer;
  for (size_t index = 0; index < kProbedKeyCount; ++index) {
    const std::string_view key = keys[(2 * index + 1) * keys.size() / (2 * kProbedKeyCount)];
    if (IsWouldBlock(store.ReadNewest(key, ReadMode::kNonBlocking, buffer).GetStatus()))
      return false;
  }
  return true;
}

}  // namespace

Task<> LoadUncachedRows(EventLoop& loop, Worker& worker, const RowStore& store,
                        std::span<const std::string_view> keys) {
  if (keys.empty() || AreRowsCached(store, keys)) co_return;
  std::vector<std::string_view> sorted_keys(keys.begin(), keys.end());
  std::ranges::sort(sorted_keys);
  const size_t job_count = std::clamp<size_t>(keys.size() / kMinJobKeyCount, 1, kMaxJobCount);
  // A job outlives a cancelled request, so it owns its keys and shares the counter.
  struct Progress {
    Condition changed;
    size_t finished_count = 0;
  };
  const auto progress = std::shared_ptr<Progress>(new Progress{Condition(loop)});
  for (size_t index = 0; index < job_count; ++index) {
    RunBlockingCall(
        worker,
        [&store, batch = std::vector<std::string>(
                     sorted_keys.begin() + index * keys.size() / job_count,
                     sorted_keys.begin() + (index + 1) * keys.size() / job_count)] {
          std::string buffer;
          for (const std::string& key : batch)
            RETURN_IF_ERROR(store.ReadNewest(key, ReadMode::kBlocking, buffer).GetStatus());
          return Status();
        },
        [weak_progress = std::weak_ptr(progress)](const Status& /*status*/) {
          if (const auto current = weak_progress.lock()) {
            ++current->finished_count;
            current->changed.NotifyAll();
          }
        });
  }
  while (progress->finished_count < job_count) co_await progress->changed.Wait();
}

}  // namespace snapshard::datanode
