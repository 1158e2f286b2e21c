#include "datanode/contention_estimator.h"

#include <xxhash.h>

#include <bit>
#include <cmath>

namespace snapshard::datanode {
namespace {

constexpr double kMinHotRate = 8;  // Requests per second.
constexpr Duration kMispredictionRetention = std::chrono::seconds(10);

uint64_t HashKey(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

ContentionEstimator::Level GetLevel(double rate) {
  return std::bit_width(static_cast<uint64_t>(rate));
}

}  // namespace

ContentionEstimator::Level ContentionEstimator::RecordRequest(std::string_view key) {
  const uint64_t key_hash = HashKey(key);
  Entry& entry = entries_[key_hash % entries_.size()];
  const double rate = GetCurrentRate(entry);
  entry.update_time = loop_.GetTime();
  // Of the rows that share an entry, the most requested one keeps it.
  entry.rate = entry.key_hash == key_hash ? rate + 1 : rate - 1;
  if (entry.rate < 1) entry = {key_hash, 1, entry.update_time};
  return entry.key_hash == key_hash ? GetLevel(entry.rate) : 1;
}

bool ContentionEstimator::IsHot(std::string_view key) const {
  const uint64_t key_hash = HashKey(key);
  const Entry& entry = entries_[key_hash % entries_.size()];
  return entry.key_hash == key_hash && GetCurrentRate(entry) >= kMinHotRate;
}

void ContentionEstimator::RecordMisprediction(std::string_view key) {
  const uint64_t key_hash = HashKey(key);
  Entry& entry = entries_[key_hash % entries_.size()];
  if (entry.key_hash == key_hash) entry.misprediction_time = loop_.GetTime();
}

bool ContentionEstimator::HasRecentMisprediction(std::string_view key) const {
  const uint64_t key_hash = HashKey(key);
  const Entry& entry = entries_[key_hash % entries_.size()];
  return entry.key_hash == key_hash && entry.misprediction_time &&
         loop_.GetTime() - *entry.misprediction_time < kMispredictionRetention;
}

double ContentionEstimator::GetCurrentRate(const Entry& entry) const {
  return entry.rate *
         std::exp(std::chrono::duration<double>(entry.update_time - loop_.GetTime()).count());
}

}  // namespace snapshard::datanode
