#include "coordinator/transaction/id_pool.h"

#include <algorithm>
#include <utility>

namespace snapshard::coordinator {
namespace {

// The pool and its outstanding refills cover the demand of this many trips through the log.
constexpr int kCoveredRefillCount = 3;
constexpr std::chrono::nanoseconds kMinCoveredTime = std::chrono::milliseconds(25);
// Below this demand per interval, each begin goes through the log.
constexpr size_t kMinDemand = 16;
constexpr size_t kMinTargetCount = 8;
// A reply that has waited for a failover says nothing about the round trip.
constexpr std::chrono::nanoseconds kMaxLatencySample = std::chrono::milliseconds(60);
constexpr int kAveragedSampleCount = 8;

}  // namespace

void IdPool::RecordRefillLatency(std::chrono::nanoseconds latency) {
  refill_latency_ +=
      (std::min(latency, kMaxLatencySample) - refill_latency_) / kAveragedSampleCount;
}

size_t IdPool::GetTargetCount() const {
  const size_t demand = std::max(demand_, previous_demand_);
  if (demand < kMinDemand) return 0;
  const auto covered_time = std::max(kCoveredRefillCount * refill_latency_, kMinCoveredTime);
  return std::max<size_t>(demand * covered_time / kInterval, kMinTargetCount);
}

uint32_t IdPool::RequestRefill(uint32_t max_count) {
  const size_t target_count = GetTargetCount();
  const size_t missing_count = target_count - std::min(target_count, ids_.size() + refill_count_);
  const auto count = static_cast<uint32_t>(std::min<size_t>(missing_count, max_count));
  refill_count_ += count;
  return count;
}

void IdPool::Add(TransactionId first_id, uint32_t count, uint32_t refill_count) {
  refill_count_ -= refill_count;
  for (uint32_t index = 0; index < count; ++index) ids_.push_back(first_id + index);
}

std::optional<TransactionId> IdPool::Take(const Snapshot& latest) {
  while (!ids_.empty()) {
    const TransactionId id = ids_.front();
    ids_.pop_front();
    if (!latest.IsVisible(id)) return id;
  }
  return std::nullopt;
}

std::vector<TransactionId> IdPool::EndInterval() {
  previous_demand_ = std::exchange(demand_, 0);
  const auto unused_end = std::ranges::upper_bound(ids_, last_id_of_previous_interval_);
  std::vector<TransactionId> unused_ids(ids_.begin(), unused_end);
  ids_.erase(ids_.begin(), unused_end);
  if (!ids_.empty()) last_id_of_previous_interval_ = ids_.back();
  return unused_ids;
}

}  // namespace snapshard::coordinator
